package ingress

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// probeRetainedListeners finds a return that no controller is there to announce. It probes
// each listener once, and while no listener answers, at most once a heartbeat.
func (s *service) probeRetainedListeners(now clock.Instant) {
	for _, held := range s.listeners {
		if held.isRetained && held.isOffered() && (held.monitor.firstProbeAt == 0 || now.Sub(held.monitor.lastProbeAt) >= protocol.HeartbeatInterval && s.findBestRank() >= unreachableRank) {
			held.probe(now)
		}
	}
}

// canOffer reports whether the ticket has the listener with binding, or else one that answers. A cache never denies.
func (s *service) canOffer(binding ids.Binding) bool {
	return s.findListener(binding) != nil || binding == 0 && s.findBestRank() < unusableRank
}

// newOffer makes the client a watcher if a listener is unreachable, or the ticket lacks binding, which may be 0.
func (c *Client) newOffer(now clock.Instant, cached *service, binding ids.Binding) *wirev1.Offer {
	cached.recordDial(now)
	offer := &wirev1.Offer{ServiceId: uint32(cached.id), Index: max(cached.index, c.session.tokenIndex)}
	if len(cached.statement.encoded) > 0 {
		offer.ResumeTimeoutMs = new(cached.statement.resumeTimeoutMs)
	}
	if len(cached.unreachable) > 0 || binding != 0 && !cached.canOffer(binding) {
		cached.watchers.Set(c, c)
		offer.Reachability = cached.describeReachability()
		named := cached.cache.listeners[binding]
		offer.LacksRoute = named != nil && named.service == cached && !named.isOffline() && !named.hasRoute()
		if binding != 0 && cached.host != "" {
			cached.addStreamWatcher(now)
		}
	}
	for _, listed := range cached.listeners {
		if cached.host != "" {
			c.namedBindings.record(now, listed.binding)
		} else {
			delete(c.namedBindings, listed.binding)
		}
		if listed.isOffered() && (listed.successor == nil || c.acceptsSuccessors) {
			offer.Listeners = append(offer.Listeners, listed.describeReturn(now, &wirev1.OfferedListener{
				Binding: uint64(listed.binding), Statement: listed.statement, Rank: listed.computeRank(), Weight: listed.weight, HedgeGroup: listed.hedgeGroup,
				RoundTripUs: uint32((listed.routes.findLongestRoundTrip() + listed.findHostRoundTrip()).Microseconds()), IsRetained: listed.isRetained, Successor: listed.successor,
			}))
		}
	}
	return offer
}
