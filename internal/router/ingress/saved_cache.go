package ingress

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// ExportCache adds the tickets and routes to saved. They share memory with the ingress.
func (t *Ingress) ExportCache(saved *wirev1.SavedCache) {
	for _, cached := range t.tickets.byID.Values() {
		if saved.TimeMs < cached.expiryMs {
			saved.Tickets = append(saved.Tickets, cached.exportTicket())
		}
	}
	for _, entry := range t.routes.entries.Values() {
		saved.Routes = append(saved.Routes, entry.exportRoutes())
	}
}

func (s *service) exportTicket() *wirev1.SavedTicket {
	saved := &wirev1.SavedTicket{Index: s.index, Ticket: &wirev1.Ticket{
		ServiceId: uint32(s.id), ServiceName: s.name, Host: s.host, IsAddressable: s.isAddressable, ExpiryMs: s.expiryMs,
		CloseOnSessionExpiry: s.closesOnSessionExpiry, ServiceStatement: s.statement.encoded,
	}}
	for hash, distanceUs := range s.cache.distancesUs {
		saved.Ticket.Distances = append(saved.Ticket.Distances, &wirev1.RegionDistance{RegionHash: hash, RoundTripUs: distanceUs})
	}
	for _, held := range s.listeners {
		// A ticket has the setting only for the whole service, and one egress's word must not extend to other listeners.
		if s.closeOnExpiryIndexes[held.binding] != 0 {
			continue
		}
		saved.Listeners = append(saved.Listeners, &wirev1.SavedListener{Listener: held.exportListing(), Index: held.index, ExpiryMs: held.expiryMs})
	}
	return saved
}

// exportListing returns the listener as a ticket lists it.
func (l *listener) exportListing() *wirev1.TicketListener {
	listed := &wirev1.TicketListener{
		HostId: uint32(l.host), HostKeyPrefix: l.hostKeyPrefix, HostNameHash: l.hostNameHash, TerminatorId: l.terminatorID,
		Binding: uint64(l.binding), Statement: l.statement, Settings: l.settings, Successor: l.successor,
	}
	for _, each := range l.terminators {
		listed.Egresses = append(listed.Egresses, &wirev1.TicketEgress{RouterId: uint32(each.egress), Pass: each.pass, Record: each.record, NameHash: each.nameHash})
	}
	return listed
}

// exportRoutes returns the routes that direct links have displaced, because those links end with the process.
func (e *routeEntry) exportRoutes() *wirev1.RouteEntry {
	saved := &wirev1.RouteEntry{Key: &wirev1.RouteKey{First: uint32(e.key[0]), Second: uint32(e.key[1])}, IsRedundant: e.isRedundant}
	for _, current := range e.routes {
		if current.path.Len() == 0 {
			continue
		}
		egress := current.path.Destination()
		encoded := &wirev1.Route{Routers: current.path.IDs(), EgressUplinks: e.table.egressUplinks[egress]}
		if peer := e.table.directPeers[egress]; peer != nil {
			encoded.EgressAddress = peer.address
		}
		if current.displaced != nil {
			current = *current.displaced
		}
		if current.path.Len() == 0 {
			saved.DirectRoutes = append(saved.DirectRoutes, encoded)
			continue
		}
		encoded.Routers, encoded.RoundTripUs = current.path.IDs(), uint32(current.roundTrip.Microseconds())
		saved.Routes = append(saved.Routes, encoded)
	}
	return saved
}

// RestoreCache applies the result of an earlier start's ExportCache to an ingress that no controller has answered.
func (t *Ingress) RestoreCache(now clock.Instant, saved *wirev1.SavedCache) {
	for _, ticket := range saved.Tickets {
		cached := t.tickets.getOrCreate(now, getTicketKey(ticket.Ticket))
		cached.store(now, &ticketAnswer{Ticket: ticket.Ticket, index: ticket.Index})
		for _, listed := range ticket.Listeners {
			deriveListedRecords(&wirev1.Ticket{Listeners: []*wirev1.TicketListener{listed.Listener}})
			cached.storeListener(now, listed.Listener, &ticketAnswer{Ticket: &wirev1.Ticket{ExpiryMs: listed.ExpiryMs}, index: listed.Index})
		}
		cached.removeListeners(now, (*listener).applyDenials)
		cached.rankListeners(now)
	}
	t.routes.store(now, saved.Routes, false)
	t.reviewSessions(now)
}
