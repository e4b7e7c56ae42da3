package ingress

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A device cannot believe the refusal of an open with early data, so it must know beforehand which opens the ingress
// may refuse.

// watchOffer marks the listeners of offer whose next open may be refused. It promises the device an OfferOutdated.
func (c *Client) watchOffer(now clock.Instant, offer *wirev1.Offer, host string) {
	t := c.ingress
	offer.IsWatched = true
	for _, offered := range offer.Listeners {
		target := t.tickets.listeners[ids.Binding(offered.Binding)]
		offered.IsSuspect = target.shouldHoldOpens(now)
		t.sendLoad(now, c, target, protocol.Flow{}, protocol.FlagUrgent)
	}
	t.tickets.byID.Get(ticketKey{ids.Service(offer.ServiceId), host}).offerHolders.Set(c, c)
}

// outdateOffers follows a change of a listener. It costs at most one message for each offer that was sent.
func (s *service) outdateOffers() { s.outdateOffersOf(s.offerHolders.CloneValues()) }

// outdateHeldOffers follows the suspicion of the entry's egresses.
func (e *routeEntry) outdateHeldOffers(now clock.Instant) {
	for _, user := range e.users.Values() {
		if !user.isUnreachable() && user.shouldHoldOpens(now) {
			user.service.outdateOffers()
		}
	}
}

func (s *service) outdateOffersOf(holders []*Client) {
	for _, holder := range holders {
		s.offerHolders.Delete(holder)
		if !holder.isDetached {
			notice := &wirev1.EdgeMessage_OfferOutdated{OfferOutdated: &wirev1.OfferOutdated{ServiceId: uint32(s.id), Host: s.host}}
			holder.conn.SendMessage(protocol.Flow{}, protocol.FlagUrgent, &wirev1.EdgeMessage{Body: notice})
		}
	}
}
