package routing

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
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
func (n *Network) listSlowLinksOf(router *routerView) (links []uint64) {
	if router.isSlow {
		return []uint64{protocol.Hop{To: router.id}.Pack()}
	}
	for _, link := range router.uplinks {
		peer, isMirror := n.readRouter(link.transit), router.isTransit && link.transit < router.id
		if key := newLinkKey(router.id, link.transit); link.isSlow && !isMirror && peer.isLive() && !peer.isSlow {
			links = append(links, protocol.Hop{From: key.first, To: key.second}.Pack())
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
	var links []uint64
	for id, router := range n.slowRouters {
		if n.findRouter(id) != router {
			delete(n.slowRouters, id)
		} else if router.isTransit || router.isAnnouncedEgress && len(router.terminators) > 0 {
			links = append(links, n.listSlowLinksOf(router.view.Load())...)
		}
	}
	if n.areMostTransitRoutersSlow() {
		links = nil
	}
	slices.Sort(links)
	n.slowLinks.Store(new(links[:min(len(links), maxSlowLinkCount)]))
}

// ListSlowLinks returns Status.slow_links. The result is immutable.
func (n *Network) ListSlowLinks() []uint64 {
	if links := n.slowLinks.Load(); links != nil {
		return *links
	}
	return nil
}
