package ingress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// A router keeps the tickets of the listeners that are bound at it, although none of its devices may dial them.
// So when its site is cut off, a device that comes to it with a valid token reaches them.

// HandleBind asks for a ticket that lacks a listener which has just bound at this router, before a controller announces it.
func (t *Ingress) HandleBind(now clock.Instant, id ids.Service, binding ids.Binding) {
	cached, held := t.tickets.byID.Get(id), t.tickets.listeners[binding]
	if cached == nil {
		t.tickets.retainLocal(now, id)
	} else if held == nil || held.service != cached {
		t.tickets.refreshes.AddIfIdle(cached, now)
	}
}

// retainHostedTickets covers the terminators that the router hosts itself.
func (t *Ingress) retainHostedTickets(now clock.Instant) {
	for _, hosted := range t.pool.Config().GetHosted() {
		t.tickets.retainLocal(now, ids.Service(hosted.ServiceId))
	}
}

// retainLocal leaves half of the prefetched tickets to the router's own devices.
func (c *ticketCache) retainLocal(now clock.Instant, id ids.Service) {
	c.retain(now, []uint32{uint32(id)}, !c.DisableTicketCache && c.byID.Len() < maxPrefetchCount/2)
}

func (s *service) hasLocalListener() bool {
	return slices.ContainsFunc(s.listeners, func(listed *listener) bool { return slices.Contains(listed.routes.key[:], s.cache.Self) })
}
