package ingress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/discovery"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Two kinds of listener join a ticket before a controller lists them: one that has bound at this router, and the
// successor of one that the ticket has. Each expires with the statement that it has got, and the feed judges it like any other.

// ListLocally adds a listener that has bound at this router to the cached ticket. statement is from its bind at index.
func (t *Ingress) ListLocally(now clock.Instant, statement *wirev1.ListenerStatement, listed *wirev1.TicketListener, index uint64) {
	cached := t.tickets.byID.Get(getStatementKey(statement))
	// Only the feed has the listener's settings.
	if cached == nil || cached.index == 0 || listed == nil || t.pool.Feed.Index() < index {
		return
	}
	if cached.cutoff != nil && t.pool.IsAvailable() {
		return
	}
	listed.Settings = t.pool.Feed.FindSettings(cached.id, ids.Identity(listed.HostId), 0)
	if cached.addUnlisted(now, listed, index, statement.ExpiryMs) != nil {
		local := []*wirev1.Route{{Routers: []uint32{uint32(t.Self)}}}
		t.routes.store(now, []*wirev1.RouteEntry{{Key: &wirev1.RouteKey{First: uint32(t.Self)}, Routes: local}}, false)
		cached.notifyClients(true, cached.watchers.Values()...)
	}
}

// addUnlisted returns nil if the ticket has the listener already, or has no room.
func (s *service) addUnlisted(now clock.Instant, listed *wirev1.TicketListener, index uint64, expiryMs int64) *listener {
	if held := s.cache.listeners[ids.Binding(listed.Binding)]; held != nil && held.isListed || s.cache.readTimeMs() >= expiryMs {
		return nil
	}
	if len(s.listeners) >= maxListenerCount {
		s.removeListeners(now, func(held *listener) bool {
			return held.successor != nil && held.isUnreachable() || s.cache.nowMs >= held.expiryMs
		})
	}
	if len(s.listeners) >= maxListenerCount {
		return nil
	}
	defer s.rankListeners(now)
	return s.storeListener(now, listed, &ticketAnswer{Ticket: &wirev1.Ticket{ExpiryMs: expiryMs}, index: index})
}

// handleSuccessor takes NoListener.successor, which may be nil, from one of the listener's egresses.
func (l *listener) handleSuccessor(now clock.Instant, successor *wirev1.Successor) {
	if successor == nil || !l.isListed {
		return
	}
	signed, err := token.ParseSigned(l.statement)
	statement := new(wirev1.ListenerStatement)
	if err != nil || statement.UnmarshalVT(signed.Content) != nil {
		return
	}
	binding := protocol.DeriveBinding(statement.HostKey, successor.HandshakeKey)
	if !slices.ContainsFunc(l.service.listeners, func(other *listener) bool { return other.binding == binding }) {
		// Devices verify it too. This keeps an egress from filling the ticket.
		if _, err := token.ApplySuccessor(statement, l.ClusterID, successor); err != nil {
			return
		}
		l.service.addUnlisted(now, l.describeSuccessor(binding, successor), l.index, l.expiryMs)
	}
	// Devices keep to the successor only once they know that the listeners before it are gone.
	for _, other := range slices.Clone(l.service.listeners) {
		if other.binding != binding && !other.isUnreachable() && slices.Equal(other.statement, l.statement) {
			other.probe(now)
		}
	}
}

// describeSuccessor returns the listing of l, for its successor with binding.
func (l *listener) describeSuccessor(binding ids.Binding, successor *wirev1.Successor) *wirev1.TicketListener {
	listed := l.exportListing()
	listed.Binding, listed.Successor = uint64(binding), successor
	for _, egress := range listed.Egresses {
		known := egress.Record
		egress.Record = &discovery.Record{
			Binding: listed.Binding, EgressId: known.EgressId, Incarnation: known.Incarnation, IsUnheard: true,
			IsEgressDraining: known.IsEgressDraining, RegionHash: known.RegionHash,
		}
	}
	return listed
}

// probePredecessor asks for the successor of a successor, which egresses know only by the binding that the statement names.
func (l *listener) probePredecessor(now clock.Instant) {
	for _, other := range l.service.listeners {
		if l.successor != nil && other.successor == nil && slices.Equal(other.statement, l.statement) {
			other.probe(now)
		}
	}
}
