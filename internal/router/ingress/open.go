package ingress

import (
	"bytes"
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxWaitingSize bounds the segments of one connection's opens that wait for a controller.
	maxWaitingSize = 8 << 20
	// maxBindingCount bounds Client.resumedBindings.
	maxBindingCount = 1 << 14
)

// waitingOpen is an open that missed the cache.
type waitingOpen struct {
	flags   protocol.Flags
	header  protocol.ChannelHeader
	segment []byte
}

// findUsableTicket returns cached if client may open circuits with it without asking a controller, or nil.
func (t *Ingress) findUsableTicket(client *Client, cached *service) *service {
	if cached == nil || !client.session.allowsService(cached.id) || t.pool.IsBlocked(client.identity) {
		return nil
	}
	nowMs := t.tickets.readTimeMs()
	if nowMs == 0 || nowMs >= min(cached.expiryMs, client.session.confirmedUntilMs, client.session.expiryMs) {
		return nil
	}
	if _, isDenied := t.pool.Denials.Find(t.describeClient(client, cached), client.session.index); isDenied {
		return nil
	}
	return cached
}

// Resolve answers a device's Resolve through reply.
func (t *Ingress) Resolve(now clock.Instant, client *Client, request *wirev1.Resolve, reply func(*wirev1.Offer, *apiv1.Error)) {
	if binding := ids.Binding(request.Binding); binding != 0 {
		if client.resumedBindings == nil || len(client.resumedBindings) >= maxBindingCount {
			client.resumedBindings = map[ids.Binding]clock.Instant{}
		}
		client.resumedBindings[binding] = now
	}
	client.session.minIndex = max(client.session.minIndex, request.MinIndex)
	isUnconfirmed := client.session.hasNewToken && client.session.services == nil
	if isUnconfirmed && t.tickets.byName[request.Service] != nil && !request.SkipCache && !t.isCacheOff {
		t.dialController(now, client, dialKey{isFirstCheck: true}, func(now clock.Instant, _ *wirev1.ControllerMessage) {
			t.answerResolve(now, client, request, reply)
		})
	} else {
		t.answerResolve(now, client, request, reply)
	}
}

// answerResolve asks a controller unless the cache can answer.
func (t *Ingress) answerResolve(now clock.Instant, client *Client, request *wirev1.Resolve, reply func(*wirev1.Offer, *apiv1.Error)) {
	binding := ids.Binding(request.Binding)
	cached := t.findUsableTicket(client, t.tickets.byName[request.Service])
	if cached != nil && t.findBestRank(cached) >= unreachableRank {
		t.probeRetainedListeners(now, cached)
	}
	if cached != nil && !request.SkipCache && !t.isCacheOff {
		if t.canOffer(cached, binding) {
			// The controller that answered last may not have noticed by then that it lacks some routers' reports.
			if t.findBestRank(cached) >= unreachableRank {
				t.tickets.requestAlternatives(now, cached)
			}
			reply(t.newOffer(now, client, cached), nil)
			return
		}
		if missingAt := t.findMissingAt(now, cached.id, binding); missingAt != 0 {
			reply(t.newOfferWithout(now, client, cached, binding, missingAt), nil)
			return
		}
	}
	t.dialController(now, client, dialKey{name: request.Service, binding: binding, hasFailed: request.HasFailed}, func(now clock.Instant, answer *wirev1.ControllerMessage) {
		granted := t.tickets.byID.Get(ids.Service(answer.GetDial().GetTicket().GetServiceId()))
		known := t.findUsableTicket(client, t.tickets.byName[request.Service])
		isAnswered := granted != nil || apierror.Code(answer.GetError().GetCode()) == apierror.NoTerminator
		if binding != 0 && known != nil && isAnswered && t.findListener(known, binding) == nil {
			reply(t.newOfferWithout(now, client, known, binding, now), nil)
			return
		}
		if isUnanswered := !isAnswered && !controllers.IsDenial(answer.GetError()); isUnanswered && known != nil && !t.isCacheOff && t.canOffer(known, binding) {
			reply(t.newOffer(now, client, known), nil)
			return
		}
		if granted == nil {
			reply(nil, readDialError(answer))
			return
		}
		client.session.resolvedService = granted.id
		client.session.resolvedAt = now
		offer := t.newOffer(now, client, granted)
		offer.Grant = answer.GetDial().Grant
		reply(offer, nil)
	})
}

// probeRetainedListeners finds a return that no controller is there to announce. It probes each listener at most once a heartbeat.
func (t *Ingress) probeRetainedListeners(now clock.Instant, cached *service) {
	for _, held := range cached.listeners {
		if held.isRetained && t.isOffered(held) && now.Sub(held.monitor.lastProbeAt) >= protocol.HeartbeatInterval {
			t.probeListener(now, held)
		}
	}
}

// canOffer reports whether the ticket has the listener with binding, or else one that answers. A cache never denies.
func (t *Ingress) canOffer(cached *service, binding ids.Binding) bool {
	if binding != 0 {
		return t.findListener(cached, binding) != nil
	}
	return t.findBestRank(cached) < unusableRank
}

func (t *Ingress) newOffer(now clock.Instant, client *Client, cached *service) *wirev1.Offer {
	t.tickets.recordDial(now, cached)
	offer := &wirev1.Offer{ServiceId: uint32(cached.id), Index: max(cached.index, client.session.index), Reachability: t.watchOffer(client, cached)}
	for _, offered := range cached.listeners {
		if !t.isOffered(offered) {
			continue
		}
		if offered.isRetained && offered.monitor.firstProbeAt == 0 {
			t.probeListener(now, offered)
		}
		entry := &wirev1.OfferedListener{
			Binding: uint64(offered.binding), Statement: offered.statement, Rank: t.rankListener(offered), Weight: offered.weight,
			RoundTripUs: uint32(offered.routes.findLongestRoundTrip().Microseconds()), IsRetained: offered.isRetained,
		}
		offer.Listeners = append(offer.Listeners, entry)
	}
	return offer
}

// newOfferWithout answers a Resolve for a listener that a controller found offline at missingAt. The client is told of its return.
func (t *Ingress) newOfferWithout(now clock.Instant, client *Client, cached *service, binding ids.Binding, missingAt clock.Instant) *wirev1.Offer {
	offer := t.newOffer(now, client, cached)
	offer.Reachability = t.watchMissing(client, cached.id, binding, missingAt)
	return offer
}

func readDialError(answer *wirev1.ControllerMessage) *apiv1.Error {
	if failure := answer.GetError(); failure != nil {
		return failure
	}
	return newError(apierror.Internal, "the controller's answer to a dial has no ticket")
}

func (t *Ingress) handleOpen(now clock.Instant, client *Client, flags protocol.Flags, header *protocol.ChannelHeader, segment []byte) {
	if refusal := client.checkOpenLimits(len(segment)); refusal != nil {
		client.SendClose(header.Channel, refusal, true)
		return
	}
	key := dialKey{service: header.Service}
	if _, isResumed := client.resumedBindings[header.Binding]; isResumed {
		key.binding = header.Binding
	}
	cached := t.findUsableTicket(client, t.tickets.byID.Get(header.Service))
	isListed := cached != nil && (key.binding == 0 || t.findListener(cached, key.binding) != nil)
	isDenied := t.findRefusal(client, header.Binding, client.session.index) != nil
	if isListed && !isDenied && (!t.isCacheOff || client.session.takeResolved(now, header.Service)) {
		t.hitCount++
		t.openCircuit(now, client, cached, flags, header, segment)
		return
	}
	t.missCount++
	channel, binding := header.Channel, header.Binding
	client.addWaitingOpen(&waitingOpen{flags: flags, header: *header, segment: bytes.Clone(segment)})
	t.dialController(now, client, key, func(now clock.Instant, answer *wirev1.ControllerMessage) {
		open := client.takeWaitingOpen(channel)
		granted := t.tickets.byID.Get(ids.Service(answer.GetDial().GetTicket().GetServiceId()))
		switch denial := t.findRefusal(client, binding, answer.GetDial().GetIndex()); {
		case open == nil:
		case granted == nil:
			client.SendClose(channel, readDialError(answer), true)
		case denial != nil && !t.pool.HasCurrent():
			client.SendClose(channel, denial, true)
		default:
			t.pool.Denials.Forget(controllers.Access{Party: client.getParty(), Binding: binding})
			t.openCircuit(now, client, granted, open.flags, &open.header, open.segment)
		}
	})
}

func (c *Client) checkOpenLimits(size int) *apiv1.Error {
	switch count := c.shared.channelCounts[c.keyPrefix]; {
	case size > protocol.MaxOpenSize:
		return newError(apierror.InvalidArgument, "the open is too large: size=%d limit=%d", size, protocol.MaxOpenSize)
	case count >= MaxCircuitCount || c.waitingSize+size > maxWaitingSize:
		return apierror.ToProto(&apierror.Error{Code: apierror.Overloaded, RetryAfter: time.Second, Message: fmt.Sprintf(
			"the identity is over its budget at this router: circuit_count=%d limit=%d, waiting_size=%d limit=%d",
			count, MaxCircuitCount, c.waitingSize, maxWaitingSize)})
	}
	return nil
}

func (c *Client) addWaitingOpen(open *waitingOpen) {
	if c.waitingOpens == nil {
		c.waitingOpens = map[uint64]*waitingOpen{}
	}
	c.waitingOpens[open.header.Channel] = open
	c.waitingSize += len(open.segment)
	c.shared.channelCounts[c.keyPrefix]++
}

// takeWaitingOpen removes and returns the open of channel, or nil.
func (c *Client) takeWaitingOpen(channel uint64) *waitingOpen {
	open := c.waitingOpens[channel]
	if open != nil {
		delete(c.waitingOpens, channel)
		c.waitingSize -= len(open.segment)
		c.shared.channelCounts[c.keyPrefix]--
	}
	if len(c.waitingOpens) == 0 {
		c.waitingOpens = nil
	}
	return open
}

// openCircuit opens a circuit that policy allows, unless the device should choose another listener.
func (t *Ingress) openCircuit(now clock.Instant, client *Client, granted *service, flags protocol.Flags, header *protocol.ChannelHeader, segment []byte) {
	t.tickets.recordDial(now, granted)
	target := t.findListener(granted, header.Binding)
	resolvedAt, isResumed := client.resumedBindings[header.Binding]
	isResumption := isResumed && now.Sub(resolvedAt) < sweepInterval
	// A new dial looks like a resumption. If the listener may be dead, only a recent Resolve excuses the open.
	mayBeDead := target != nil && (target.isRetained || target.monitor.state != listenerReachable || target.routes.isSuspect)
	isResumed = isResumed && (!mayBeDead || isResumption)
	var refusal *apiv1.Error
	switch {
	case t.pool.IsBlocked(client.identity):
		refusal = newBlockedError(client.identity)
	case target == nil || target.isRetained && target.monitor.state == listenerExited:
		refusal = newError(apierror.Rejected, "binding=%x of service %q is not online", header.Binding, granted.name)
	case !isResumed && target.monitor.state != listenerReachable:
		t.warnClient(client, target)
		refusal = newError(apierror.Rejected, "binding=%x of service %q does not answer", header.Binding, granted.name)
	case !isResumed && t.shouldHoldOpen(target):
		t.holdOpen(now, client, target, &waitingOpen{flags: flags, header: *header, segment: bytes.Clone(segment)})
		return
	case !isResumed && (target.weight == 0 || t.rankListener(target) > t.findBestRank(granted)):
		refusal = newError(apierror.Rejected, "service %q has a better listener than binding=%x", granted.name, header.Binding)
	case !isResumption && t.drawThrottled(now, target):
		refusal = t.newCongestionRefusal(target)
	default:
		refusal = t.refuseUninformedOpen(now, client, target, header.Channel)
	}
	if refusal != nil {
		client.SendClose(header.Channel, refusal, true)
		return
	}
	opened := t.addCircuit(now, client, target, header.Channel)
	opened.isResumption = isResumption
	t.watchOpen(opened)
	t.sendForward(now, opened, flags, header, segment)
}
