package ingress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// directPeer is an egress that an ingress which is cut off may reach without a transit router.
type directPeer struct {
	address string
	// The egress refuses a link until it has found that it is cut off too. Any link that comes up resets the backoff.
	backoff liveness.Backoff
	retryAt clock.Instant
}

func (t *routeTable) storeDirectPeers(routes []*wirev1.Route) {
	for _, received := range routes {
		if received.EgressAddress == "" || len(received.Routers) == 0 {
			continue
		}
		egress := ids.Router(received.Routers[len(received.Routers)-1])
		if known := t.directPeers[egress]; known == nil || known.address != received.EgressAddress {
			t.directPeers[egress] = &directPeer{address: received.EgressAddress, backoff: liveness.Backoff{Min: protocol.ReportInterval / 2, Max: protocol.CloseTimeout}}
		}
	}
}

// storeDirectRoutes fills the empty routes of an entry that has had none since before the line was cut.
func (e *routeEntry) storeDirectRoutes(now clock.Instant, routes []*wirev1.Route) {
	for _, received := range routes {
		path, err := protocol.NewPath(received.Routers...)
		if index := e.findPath(protocol.Path{}); err == nil && path.Source() == e.table.Self && index >= 0 && e.findPath(path) < 0 && e.table.links.IsCutOff() {
			e.routes[index] = route{path: path, displaced: &route{}}
			e.updateIndex()
			e.useDirectLinks(now)
		}
	}
}

// superviseDirectRoutes serves the idle circuits, whose hosts may speak first.
func (t *routeTable) superviseDirectRoutes(now clock.Instant) {
	if t.links.IsCutOff() {
		for _, entry := range t.entries.Select((*routeEntry).isInUse) {
			entry.useDirectLinks(now)
		}
	}
}

// useDirectLinks moves each route to a direct link, or dials its egress, if the router is cut off.
func (e *routeEntry) useDirectLinks(now clock.Instant) {
	t := e.table
	if !t.links.IsCutOff() {
		return
	}
	for index, current := range e.routes {
		// A shorter path is missing, or ends at a transit router.
		if current.path.Len() < 3 && current.displaced == nil {
			continue
		}
		egress := current.path.Destination()
		roundTrip, isUp := t.links.FindRoundTrip(egress)
		if path, err := protocol.NewPath(t.Self, egress); isUp && err == nil && e.findPath(path) < 0 {
			e.setDirectRoute(now, index, route{path: path, roundTrip: roundTrip, displaced: &current})
		} else if peer := t.directPeers[egress]; peer != nil && !t.links.HasLink(egress) && now >= peer.retryAt {
			peer.retryAt = now.Add(peer.backoff.Next(t.Random))
			t.DialRouter(egress, peer.address)
		}
	}
}

// restoreDisplacedRoutes follows the loss of the link to peer.
func (t *routeTable) restoreDisplacedRoutes(now clock.Instant, peer ids.Router) {
	for _, entry := range slices.Clone(t.byRouter[peer]) {
		for index, current := range entry.routes {
			if current.displaced != nil && current.path.Destination() == peer {
				entry.setDirectRoute(now, index, *current.displaced)
			}
		}
	}
}

// setDirectRoute starts or ends the use of a direct link. Its request is repeated until a controller answers.
func (e *routeEntry) setDirectRoute(now clock.Instant, index int, replacement route) {
	// The deadline of a probe passes unnoticed while its route is displaced.
	replacement.probe = routeProbe{}
	e.routes[index] = replacement
	e.handleChange(now)
	e.table.refreshes.Add(e, now)
}
