package ingress

import (
	"bytes"
	"cmp"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const maxBindingCount = 1 << 14

// bindingTimes holds a time for each of the last listeners, and is emptied at maxBindingCount of them.
type bindingTimes map[ids.Binding]clock.Instant

func (t *bindingTimes) record(now clock.Instant, binding ids.Binding) {
	if *t == nil || len(*t) >= maxBindingCount {
		*t = bindingTimes{}
	}
	(*t)[binding] = now
}

// isRecent reports whether binding was recorded in the last sweepInterval.
func (t bindingTimes) isRecent(now clock.Instant, binding ids.Binding) bool {
	return t[binding] != 0 && now.Sub(t[binding]) < sweepInterval
}

// open is the first segment of a channel.
type open struct {
	flags   protocol.Flags
	header  protocol.ChannelHeader
	segment []byte
}

// findUsableTicket returns cached if the client may open circuits with it without asking a controller, or nil.
func (c *Client) findUsableTicket(cached *service) *service {
	if cached == nil || !c.session.allowsService(cached) || c.pool.IsBlocked(c.identity) || c.pool.IsRemoved() {
		return nil
	}
	_, isDenied := c.pool.FindDenial(c.describeAccess(cached), c.session.index)
	if nowMs := cached.cache.readTimeMs(); isDenied || nowMs == 0 || nowMs >= min(cached.expiryMs, c.session.confirmation.ExpiryMs, c.session.expiryMs) {
		return nil
	}
	return cached
}

// Resolve answers a device's Resolve through reply.
func (c *Client) Resolve(now clock.Instant, request *wirev1.Resolve, reply func(*wirev1.Offer, *apiv1.Error)) {
	if request.Binding != 0 {
		c.resumedBindings.record(now, ids.Binding(request.Binding))
	}
	if request.Binding != 0 && !request.IsFallback {
		c.refreshedBindings.record(now, ids.Binding(request.Binding))
	}
	c.session.minIndex = max(c.session.minIndex, request.MinIndex)
	isUnconfirmed := c.session.hasNewToken && c.session.confirmation == nil
	if isUnconfirmed && c.ingress.tickets.byName[request.Service] != nil && !request.SkipCache && !c.ingress.DisableTicketCache {
		c.askController(now, dialKey{isFirstCheck: true}, func(now clock.Instant, _ *wirev1.ControllerMessage) { c.answerResolve(now, request, reply) })
	} else {
		c.answerResolve(now, request, reply)
	}
}

// answerResolve asks a controller unless the cache can answer.
func (c *Client) answerResolve(now clock.Instant, request *wirev1.Resolve, reply func(*wirev1.Offer, *apiv1.Error)) {
	t := c.ingress
	binding := ids.Binding(request.Binding)
	if cached := c.findUsableTicket(t.tickets.byName[request.Service]); cached != nil {
		cached.probeRetainedListeners(now)
		if canOffer := cached.canOffer(binding); !request.SkipCache && !t.DisableTicketCache && (canOffer || cached.missingAt.isRecent(now, binding)) {
			// The controller that answered last may not have noticed by then that it lacks some routers' reports.
			if canOffer && cached.findBestRank() >= unreachableRank {
				cached.requestAlternatives(now)
			}
			c.sendOffer(now, request, c.newOffer(now, cached, binding), reply)
			return
		}
	}
	c.askController(now, dialKey{name: request.Service, binding: binding, hasFailed: request.HasFailed, prefersLeader: request.PrefersLeader}, func(now clock.Instant, answer *wirev1.ControllerMessage) {
		granted, failure := c.readDialAnswer(answer)
		known := c.findUsableTicket(t.tickets.byName[request.Service])
		switch isAnswered := granted != nil || apierror.Code(failure.Code) == apierror.NoTerminator; {
		case known != nil && isAnswered && binding != 0 && !known.canOffer(binding):
			known.missingAt.record(now, binding)
			c.sendOffer(now, request, c.newOffer(now, known, binding), reply)
		case known != nil && !isAnswered && !controllers.IsDenial(failure) && !t.DisableTicketCache && known.canOffer(binding):
			c.sendOffer(now, request, c.newOffer(now, known, binding), reply)
		case granted == nil:
			reply(nil, failure)
		default:
			c.session.resolvedService = granted.id
			c.session.resolvedAt = now
			granted.probeRetainedListeners(now)
			offer := c.newOffer(now, granted, 0)
			offer.Grant = answer.GetDial().Grant
			c.sendOffer(now, request, offer, reply)
		}
	})
}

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
	offer := &wirev1.Offer{ServiceId: uint32(cached.id), Index: max(cached.index, c.session.index)}
	if len(cached.unreachable) > 0 || binding != 0 && !cached.canOffer(binding) {
		cached.watchers.Set(c, c)
		offer.Reachability = cached.describeReachability()
	}
	for _, listed := range cached.listeners {
		if listed.isOffered() {
			offer.Listeners = append(offer.Listeners, &wirev1.OfferedListener{
				Binding: uint64(listed.binding), Statement: listed.statement, Rank: listed.computeRank(), Weight: listed.weight,
				RoundTripUs: uint32(listed.routes.findLongestRoundTrip().Microseconds()), IsRetained: listed.isRetained,
			})
		}
	}
	return offer
}

func (c *Client) handleOpen(now clock.Instant, request *open) {
	t := c.ingress
	channel := request.header.Channel
	binding := request.header.Binding
	if refusal := c.checkOpenLimits(len(request.segment)); refusal != nil {
		c.SendClose(channel, refusal, true)
		return
	}
	key := dialKey{service: request.header.Service}
	if _, isResumed := c.resumedBindings[binding]; isResumed {
		key.binding = binding
	}
	// An egress's refusal is remembered under this access. See handleDenied.
	access := controllers.Access{Party: c.getParty(), Binding: binding}
	_, isDenied := c.pool.Denials.Find(access, c.session.index)
	cached := c.findUsableTicket(t.tickets.byID.Get(key.service))
	isAllowed := cached != nil && !isDenied && !cached.findListener(binding).hasDeniedPass()
	if isAllowed && (key.binding == 0 || cached.canOffer(binding)) && (!t.DisableTicketCache || c.session.takeResolved(now, key.service)) {
		t.hitCount++
		c.openCircuit(now, cached, request)
		return
	}
	t.missCount++
	c.addWaitingOpen(*request)
	c.askController(now, key, func(now clock.Instant, answer *wirev1.ControllerMessage) {
		granted, failure := c.readDialAnswer(answer)
		denial, isDenied := c.pool.Denials.Find(access, answer.GetDial().GetIndex())
		switch waiting := c.takeWaitingOpen(channel); {
		case waiting == nil:
		case granted == nil:
			c.SendClose(channel, failure, true)
		case isDenied && !c.pool.HasCurrent():
			c.SendClose(channel, denial.NewCloseReason(), true)
		default:
			c.pool.Denials.Forget(access)
			c.openCircuit(now, granted, waiting)
		}
	})
}

// checkOpenLimits counts the channels of each key, because one that the identity no longer has must not use up the budget of its successor.
func (c *Client) checkOpenLimits(size int) *apiv1.Error {
	if size > protocol.MaxOpenSize {
		return newError(apierror.InvalidArgument, "the open is too large: size=%d limit=%d", size, protocol.MaxOpenSize)
	}
	count := 1
	for _, other := range c.shared.clients {
		if other.keyPrefix == c.keyPrefix {
			count += other.circuits.Len() + other.waitingOpens.Len()
		}
	}
	return cmp.Or(checkBudget("circuit_count", count, MaxCircuitCount), checkBudget("waiting_size", c.waitingSize+size, maxWaitingSize))
}

func (c *Client) addWaitingOpen(request open) {
	request.segment = bytes.Clone(request.segment)
	c.waitingOpens.Set(request.header.Channel, &request)
	c.waitingSize += len(request.segment)
}

// takeWaitingOpen removes and returns the open of channel. It returns nil if the channel or the connection has closed.
func (c *Client) takeWaitingOpen(channel uint64) *open {
	waiting := c.waitingOpens.Get(channel)
	if waiting == nil || c.isDetached {
		return nil
	}
	c.waitingOpens.Delete(channel)
	c.waitingSize -= len(waiting.segment)
	return waiting
}

// openCircuit opens a circuit that policy allows, unless the device should choose another listener.
func (c *Client) openCircuit(now clock.Instant, granted *service, request *open) {
	granted.recordDial(now)
	t := c.ingress
	channel := request.header.Channel
	binding := request.header.Binding
	target := granted.findListener(binding)
	// A new dial looks like a resumption, and only a recent Resolve excuses the open. An earlier one
	// excuses an open that has waited in the background, as no dial does, unless the listener may be dead.
	mayBeDead := target != nil && (target.isRetained || target.isUnreachable() || target.routes.isSuspect)
	isResumption := c.resumedBindings.isRecent(now, binding)
	isResumed := isResumption || !mayBeDead && c.resumedBindings[binding] != 0 && request.flags&protocol.FlagBackground != 0
	var refusal *apiv1.Error
	switch {
	case c.pool.IsBlocked(c.identity):
		refusal = newBlockedError(c.identity)
	case target == nil || target.isRetained && target.monitor.state == listenerAbsent:
		refusal = newError(apierror.Rejected, "binding=%x of service %q is not online", binding, granted.name)
	case !isResumed && target.isUnreachable():
		granted.warnClient(c)
		refusal = newError(apierror.Rejected, "binding=%x of service %q does not answer", binding, granted.name)
	case !isResumed && target.shouldHoldOpens(now):
		c.addWaitingOpen(*request)
		target.monitor.heldOpens = append(target.monitor.heldOpens, func(now clock.Instant) {
			if held := c.takeWaitingOpen(channel); held != nil {
				c.handleOpen(now, held)
			}
		})
		target.probe(now)
		return
	case !isResumed && (target.weight == 0 || target.computeRank() > granted.findBestRank()),
		target.weight == 0 && c.refreshedBindings[binding] <= target.disabledAt:
		refusal = newError(apierror.Rejected, "service %q has a better listener than binding=%x", granted.name, binding)
	case !isResumption && !c.takeAdmission(now, target) && t.drawDialThrottled(now, target):
		refusal = t.newCongestionRefusal(now, target)
	default:
		if refusal = t.refuseUninformedOpen(now, c, target, channel); refusal == nil && !isResumed {
			refusal = target.refuseExcessOpen(now, c)
		}
	}
	if refusal != nil {
		c.SendClose(channel, refusal, true)
		return
	}
	opened := c.addCircuit(now, target, channel)
	opened.isResumption = isResumption
	t.watchOpen(opened)
	opened.sendForward(now, request.flags, &request.header, request.segment)
}
