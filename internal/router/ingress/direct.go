package ingress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// directLinks lets an ingress that is cut off reach the egresses of its own site, without a transit router.
type directLinks struct {
	dial func(peer ids.Router, address string)
	// addresses holds the egresses that may share the site. Only an attempt shows which of them do.
	addresses map[ids.Router]string
	// attempts is empty unless the router is cut off.
	attempts map[ids.Router]*directAttempt
}

// directAttempt spaces the attempts at a link to one egress.
type directAttempt struct {
	backoff liveness.Backoff
	retryAt clock.Instant
}

func (d *directLinks) storeAddresses(routes []*wirev1.Route) {
	for _, received := range routes {
		if received.EgressAddress != "" && len(received.Routers) > 0 {
			d.addresses[ids.Router(received.Routers[len(received.Routers)-1])] = received.EgressAddress
		}
	}
}

// storeDirectRoutes fills the empty routes of entry, which has had none since before the line was cut.
func (t *Ingress) storeDirectRoutes(now clock.Instant, entry *routeEntry, routes []*wirev1.Route) {
	t.direct.storeAddresses(routes)
	for _, received := range routes {
		path, err := protocol.NewPath(received.Routers...)
		index := entry.findPath(protocol.Path{})
		if err == nil && path.Source() == t.Self && index >= 0 && entry.findPath(path) < 0 && t.links.IsCutOff() {
			entry.routes[index] = route{path: path, displaced: &route{}}
			t.useDirectLinks(now, entry)
		}
	}
}

// superviseDirectRoutes serves the idle circuits, whose hosts may speak first.
func (t *Ingress) superviseDirectRoutes(now clock.Instant) {
	if !t.links.IsCutOff() {
		clear(t.direct.attempts)
		return
	}
	for _, entry := range t.routeEntries.Values() {
		if entry.isInUse() {
			t.useDirectLinks(now, entry)
		}
	}
}

// useDirectLinks moves each route of entry to a direct link, or dials its egress. The router must be cut off.
func (t *Ingress) useDirectLinks(now clock.Instant, entry *routeEntry) {
	if slices.Contains(entry.key[:], t.Self) {
		return
	}
	for index, current := range entry.routes {
		// A shorter path is missing, or ends at a transit router.
		if current.path.Len() < 3 && current.displaced == nil {
			continue
		}
		egress := current.path.Destination()
		roundTrip, isUp := t.links.FindRoundTrip(egress)
		path, err := protocol.NewPath(t.Self, egress)
		if !isUp {
			t.dialEgress(now, egress)
		} else if err == nil && entry.findPath(path) < 0 {
			delete(t.direct.attempts, egress)
			entry.routes[index] = route{path: path, roundTrip: roundTrip, displaced: &current}
			t.handleRouteChange(now, entry, true)
			// The request is repeated until a controller answers, and so ends the use of the link.
			t.routeRefreshes.Add(entry, now)
		}
	}
}

func (t *Ingress) dialEgress(now clock.Instant, egress ids.Router) {
	address := t.direct.addresses[egress]
	if address == "" || t.links.HasLink(egress) {
		return
	}
	attempt := t.direct.attempts[egress]
	if attempt == nil {
		// The egress refuses the link until it has found that it is cut off too.
		attempt = &directAttempt{backoff: liveness.Backoff{Min: protocol.ReportInterval / 2, Max: protocol.CloseTimeout}}
		t.direct.attempts[egress] = attempt
	}
	if now >= attempt.retryAt {
		attempt.retryAt = now.Add(attempt.backoff.Next(t.Random))
		t.direct.dial(egress, address)
	}
}

// restoreDisplacedRoutes follows the loss of the link to peer.
func (t *Ingress) restoreDisplacedRoutes(now clock.Instant, peer ids.Router) {
	for _, entry := range t.routeEntries.Values() {
		for index, current := range entry.routes {
			if current.displaced != nil && current.path.Destination() == peer {
				entry.routes[index] = *current.displaced
				t.handleRouteChange(now, entry, true)
				t.routeRefreshes.Add(entry, now)
			}
		}
	}
}
