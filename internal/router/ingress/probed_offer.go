package ingress

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// sendOffer calls reply at once, unless request needs a probe. A cached listener counts as reachable
// until it is used, so only a new answer shows that a device gains from moving to this router.
func (c *Client) sendOffer(now clock.Instant, request *wirev1.Resolve, offer *wirev1.Offer, reply func(*wirev1.Offer, *apiv1.Error)) {
	if request.WatchesOffer && !request.NeedsProbe {
		c.watchOffer(now, offer, request.Host)
	}
	pendingCount := 0
	for _, offered := range offer.Listeners {
		isCandidate := request.NeedsProbe && (offered.Binding == request.Binding || request.Binding == 0 && offered.Weight > 0)
		if !isCandidate || c.repeatsEgressDenial(ids.Binding(offered.Binding)) || !c.allowsProbe(now, false) || c.waitingSize >= maxWaitingSize {
			continue
		}
		probed := c.ingress.tickets.listeners[ids.Binding(offered.Binding)]
		pendingCount++
		c.waitingSize += waiterOverhead
		probed.monitor.heldOpens = append(probed.monitor.heldOpens, func(clock.Instant) {
			c.waitingSize -= waiterOverhead
			if pendingCount--; offer.IsProbeAnswered || c.isDetached {
				return
			}
			offer.IsProbeAnswered = !probed.isUnreachable() && !probed.isDeleted()
			if offer.IsProbeAnswered || pendingCount == 0 {
				reply(offer, nil)
			}
		})
		probed.probe(now)
	}
	if pendingCount == 0 {
		reply(offer, nil)
	}
}
