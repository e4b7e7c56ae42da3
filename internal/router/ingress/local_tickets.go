package ingress

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// With no controller, a device may come to a router that has never needed a ticket of the service that it dials.
// If the service has a listener at that router, the router can do without a controller's ticket.

// StartLocalTicket gives a service that has no ticket an empty one, for ListLocally. statement is from a bind at index.
func (t *Ingress) StartLocalTicket(now clock.Instant, statement *wirev1.ListenerStatement, index uint64) {
	id := ids.Service(statement.ServiceId)
	if cached := t.tickets.getOrCreate(now, getStatementKey(statement)); cached.index == 0 {
		cached.store(now, &ticketAnswer{index: index, Ticket: &wirev1.Ticket{
			ServiceId: statement.ServiceId, ServiceName: statement.ServiceName, ExpiryMs: statement.ExpiryMs, IsAddressable: statement.HostName != "",
			CloseOnSessionExpiry: t.pool.Feed.FindService(id).ClosesOnSessionExpiry,
		}})
	}
}

// HasTicket reports whether the cache has the service with name. host is as in Resolve.
func (t *Ingress) HasTicket(name, host string) bool {
	return t.tickets.byName[ticketName{name, host}] != nil
}

// retainHostedTickets prefetches those of the terminators that the router hosts, which have no bind to take a statement from.
// It leaves half of the prefetched tickets to the router's devices.
func (t *Ingress) retainHostedTickets(now clock.Instant) {
	for _, hosted := range t.pool.Config().GetHosted() {
		t.tickets.retain(now, []uint32{hosted.ServiceId}, !t.DisableTicketCache && t.tickets.byID.Len() < maxPrefetchCount/2)
	}
}
