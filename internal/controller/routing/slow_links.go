package routing

import (
	"cmp"
	"slices"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxSlowLinkCount bounds Status.slow_links, which keeps routers before links.
const maxSlowLinkCount = 128

func (u uplink) isSlow() bool { return u.delayMs != 0 }

// trackSlowness follows each new view of router.
func (n *Network) trackSlowness(router *routerState, view *routerView) {
	if view.isSlow || slices.ContainsFunc(view.uplinks, uplink.isSlow) {
		n.slowRouters[router.id] = router
	} else {
		delete(n.slowRouters, router.id)
	}
}

// visitSlowLinks calls visit for each slow router with a nil link, and once for each slow link whose routers are not slow.
func (n *Network) visitSlowLinks(visit func(router *routerState, link *uplink)) {
	for id, router := range n.slowRouters {
		view := router.view.Load()
		switch {
		case n.findRouter(id) != router:
			delete(n.slowRouters, id)
		case view.isSlow:
			visit(router, nil)
		case !view.usesLastUplinks:
			for _, link := range view.uplinks {
				peer, isMirror := n.readRouter(link.transit), router.isTransit && link.transit < id
				if link.isSlow() && !isMirror && peer != nil && !peer.isSlow {
					visit(router, &link)
				}
			}
		}
	}
}

// publishSlowLinks leaves out the edge routers that end no route. Each of those knows its own links.
func (n *Network) publishSlowLinks() {
	var links []*wirev1.SlowLink
	n.visitSlowLinks(func(router *routerState, link *uplink) {
		switch {
		case !router.isTransit && len(router.terminators) == 0:
		case link == nil:
			links = append(links, &wirev1.SlowLink{To: uint32(router.id)})
		default:
			key := newLinkKey(router.id, link.transit)
			links = append(links, &wirev1.SlowLink{From: uint32(key.first), To: uint32(key.second)})
		}
	})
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
