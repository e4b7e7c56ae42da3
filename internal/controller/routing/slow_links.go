package routing

import (
	"cmp"
	"slices"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxSlowLinkCount bounds Status.slow_links, which keeps routers before links.
const maxSlowLinkCount = 128

// trackSlowness follows each new view of router.
func (n *Network) trackSlowness(router *routerState, view *routerView) {
	if view.isSlow || slices.ContainsFunc(view.uplinks, func(link uplink) bool { return link.isSlow }) {
		n.slowRouters[router.id] = router
	} else {
		delete(n.slowRouters, router.id)
	}
}

// listSlowLinksOf returns the router if it is slow, or else its slow uplinks whose transit routers are not. Of two transit routers, the lesser ID lists their link.
func (n *Network) listSlowLinksOf(router *routerView) (links []*wirev1.SlowLink) {
	if router.isSlow {
		return []*wirev1.SlowLink{{To: uint32(router.id)}}
	}
	for _, link := range router.uplinks {
		peer, isMirror := n.readRouter(link.transit), router.isTransit && link.transit < router.id
		if key := newLinkKey(router.id, link.transit); link.isSlow && !isMirror && peer.isLive() && !peer.isSlow {
			links = append(links, &wirev1.SlowLink{From: uint32(key.first), To: uint32(key.second)})
		}
	}
	return links
}

// areMostTransitRoutersSlow suggests a common cause. Moving all traffic to the few others would make those slow too.
func (n *Network) areMostTransitRoutersSlow() bool {
	balance := 0
	for _, router := range n.transitRouters {
		if view := router.view.Load(); view.isSlow {
			balance++
		} else if view.isLive() {
			balance--
		}
	}
	return balance > 0
}

// publishSlowLinks leaves out the edge routers that end no route. Each of those knows its own links.
func (n *Network) publishSlowLinks() {
	var links []*wirev1.SlowLink
	for id, router := range n.slowRouters {
		if n.findRouter(id) != router {
			delete(n.slowRouters, id)
		} else if router.isTransit || len(router.terminators) > 0 {
			links = append(links, n.listSlowLinksOf(router.view.Load())...)
		}
	}
	if n.areMostTransitRoutersSlow() {
		links = nil
	}
	slices.SortFunc(links, func(a, b *wirev1.SlowLink) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To)) })
	n.slowLinks.Store(new(links[:min(len(links), maxSlowLinkCount)]))
}

// ListSlowLinks returns Status.slow_links. The result is immutable.
func (n *Network) ListSlowLinks() []*wirev1.SlowLink {
	if links := n.slowLinks.Load(); links != nil {
		return *links
	}
	return nil
}
