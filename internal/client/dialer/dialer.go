// Package dialer opens a device's streams, and gives each a new circuit when it loses one.
//
// A dial ends exactly once. Its early data, unless that is idempotent, reaches at most one host whatever
// the routers do. All dials of one service share one offer and one retry budget, so their requests do not multiply.
package dialer

import (
	"cmp"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/client/routerselect"
	"github.com/wirrin-logistics/holdfast/internal/client/session"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/score"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Dialer holds a device's dials, and the circuits of the streams that they have opened.
type Dialer struct {
	*reconcile.Loop
	selector *routerselect.Selector
	session  *session.Session
	endpoint *endpoint.Endpoint
	targets  ordered.Map[targetKey, *target]
	// steppedTargets holds those that each step visits: all but the named hosts that need nothing.
	steppedTargets ordered.Map[*target, *target]
	// activeTargets holds those that were waiting when the present step began.
	activeTargets []*target
	tables        map[*routerselect.Attachment]*circuitTable
	// scheduler starts dials in turns with the input, so that they leave CPU for established streams.
	scheduler    overload.Scheduler
	hedges       score.HedgeBudget
	attemptCount uint64
	// headerBuffer is scratch space for one protocol.ChannelHeader.
	headerBuffer [24]byte
}

// circuitTable is what a Dialer holds for one attachment.
type circuitTable struct {
	lastChannel uint64
	channels    ordered.Map[uint64, *Channel]
	// listenerLoads holds the levels of the listeners behind the router.
	listenerLoads map[uint64]*listenerLoad
}

// New returns a Dialer whose streams end at local. afterInput is as in overload.Config.
func New(
	loop *reconcile.Loop, selector *routerselect.Selector, current *session.Session,
	local *endpoint.Endpoint, afterInput overload.AfterInput,
) *Dialer {
	return &Dialer{
		Loop: loop, selector: selector, session: current, endpoint: local, tables: map[*routerselect.Attachment]*circuitTable{},
		scheduler: overload.NewScheduler(overload.Config{Node: "the client", MinTurnLength: minDialTurnLength, AfterInput: afterInput}),
	}
}

// AttemptCount returns the number of circuits requested, for new streams and for resumed ones.
func (dialer *Dialer) AttemptCount() uint64 { return dialer.attemptCount }

// getTable takes an attachment that is not closed.
func (dialer *Dialer) getTable(a *routerselect.Attachment) *circuitTable {
	table := dialer.tables[a]
	if table == nil {
		table = &circuitTable{listenerLoads: map[uint64]*listenerLoad{}}
		dialer.tables[a] = table
	}
	return table
}

// listChannels returns a copy of the channels through a, which may be nil.
func (dialer *Dialer) listChannels(a *routerselect.Attachment) []*Channel {
	if table := dialer.tables[a]; table != nil {
		return table.channels.CloneValues()
	}
	return nil
}

// canOpen reports whether the device has what every open needs.
func (dialer *Dialer) canOpen() bool {
	return dialer.selector.Ingress() != nil && dialer.session.HasToken() && dialer.endpoint.Trust().IsValid()
}

// BeginStep must precede the other parts' share of each step, which reads HasWaitingDial.
func (dialer *Dialer) BeginStep() {
	dialer.activeTargets = dialer.steppedTargets.Select((*target).isWaiting)
}

// HasWaitingDial implements session.Needs.
func (dialer *Dialer) HasWaitingDial() bool {
	return slices.ContainsFunc(dialer.activeTargets, (*target).isWaiting)
}

// Reconcile opens the waiting dials, moves the streams that need a circuit, and starts the searches that are due.
func (dialer *Dialer) Reconcile(now clock.Instant) {
	for _, active := range dialer.activeTargets {
		active.reconcile(now)
	}
	for _, each := range dialer.steppedTargets.Values() {
		each.superviseSearches(now)
	}
	dialer.suspendIdleHosts(now)
}

// HandleSegment takes the payload of a FrameChannel from a, and does not retain it.
func (dialer *Dialer) HandleSegment(now clock.Instant, a *routerselect.Attachment, flags protocol.Flags, payload []byte) error {
	var header protocol.ChannelHeader
	segment, err := header.Parse(payload)
	if channel := dialer.getTable(a).channels.Get(header.Channel); err == nil && channel != nil {
		channel.handleSegment(now, header.Route, flags, segment)
	}
	return err
}

// HandleMessage takes a message from a, and ignores one that concerns no circuit or offer.
func (dialer *Dialer) HandleMessage(now clock.Instant, a *routerselect.Attachment, message *wirev1.EdgeMessage) {
	switch body := message.Body.(type) {
	case *wirev1.EdgeMessage_Routed, *wirev1.EdgeMessage_RouteFailed, *wirev1.EdgeMessage_Close:
		number := cmp.Or(message.GetRouted().GetChannel(), message.GetRouteFailed().GetChannel(), message.GetClose().GetChannel())
		if channel := dialer.getTable(a).channels.Get(number); channel != nil {
			channel.handleNotice(now, message)
		}
	case *wirev1.EdgeMessage_Reachability:
		if a != dialer.selector.Ingress() {
			dialer.markUnreachableCircuits(now, a, body.Reachability)
		}
		for _, t := range dialer.listOfferedTargets(a, body.Reachability.GetServiceId(), body.Reachability.GetHost()) {
			t.setReachability(now, body.Reachability, true)
			dialer.Invalidate(now)
		}
	case *wirev1.EdgeMessage_OfferOutdated:
		for _, t := range dialer.listOfferedTargets(a, body.OfferOutdated.GetServiceId(), body.OfferOutdated.GetHost()) {
			t.offerState = offerOutdated
		}
	case *wirev1.EdgeMessage_ResumeTimeoutChanged:
		changed := body.ResumeTimeoutChanged
		for _, t := range dialer.listOfferedTargets(a, changed.GetServiceId(), changed.GetHost()) {
			t.setResumeTimeout(new(changed.GetResumeTimeoutMs()))
		}
	case *wirev1.EdgeMessage_Load:
		if body.Load.GetBinding() != 0 {
			dialer.getTable(a).getOrCreateListenerLoad(now, body.Load).Update(now, body.Load, dialer.Random)
		}
	}
}

// listOfferedTargets returns the targets with serviceID and host if a is the ingress, from which all offers come.
func (dialer *Dialer) listOfferedTargets(a *routerselect.Attachment, serviceID uint32, host string) []*target {
	return dialer.targets.Select(func(t *target) bool {
		return a == dialer.selector.Ingress() && uint32(t.serviceID) == serviceID && t.host == host
	})
}

// HandleIngressChange has every stream move from previous, which may be nil, to the ingress.
func (dialer *Dialer) HandleIngressChange(now clock.Instant, previous *routerselect.Attachment) {
	for _, channel := range dialer.listChannels(previous) {
		channel.requestCircuit(now)
	}
	for _, each := range dialer.targets.Values() {
		// Each ingress ranks the listeners by its own distance, and only the previous one would have announced their return.
		each.reachability = nil
		each.discardOffer(now)
		for _, r := range each.remotes.Values() {
			r.retry.ForegroundAt = now
		}
	}
	if !dialer.canOpen() {
		return
	}
	// A former ingress does not repeat what it has said about the listeners of the circuits that it still holds.
	for _, channel := range dialer.listChannels(dialer.selector.Ingress()) {
		channel.remote.target.resolve(now, false)
	}
}

// HandleDisconnect lets the streams through a resume elsewhere.
func (dialer *Dialer) HandleDisconnect(now clock.Instant, a *routerselect.Attachment) {
	for _, channel := range dialer.listChannels(a) {
		channel.handleLoss(now)
	}
	delete(dialer.tables, a)
}

// HandleLoginSent asks for the offers of the waiting dials, which saves them a round trip.
func (dialer *Dialer) HandleLoginSent(now clock.Instant) {
	for _, active := range dialer.activeTargets {
		if len(active.waiting) > 0 && len(active.offered) == 0 && !dialer.session.HasToken() {
			active.resolve(now, false)
		}
	}
}

// HandleNewToken forgets the grants, and the services that have not been dialed since the previous login.
func (dialer *Dialer) HandleNewToken() {
	for _, each := range dialer.targets.CloneValues() {
		if each.useCount < 0 {
			each.removeIfUnused()
		}
		each.useCount = -1
		each.grant = nil
	}
}

// FailCalls ends the dials for which err, the outcome of a request from requestedAt, is final, and
// the streams without a circuit if waiting cannot cure it.
func (dialer *Dialer) FailCalls(now, requestedAt clock.Instant, err error) {
	for _, each := range dialer.targets.Values() {
		each.failDials(now, requestedAt, err)
		for _, r := range each.remotes.CloneValues() {
			r.failDetached(now, err)
		}
	}
}

// FailDeferredDials ends the dials that wait for a level.
func (dialer *Dialer) FailDeferredDials(now clock.Instant, err error) {
	for _, each := range dialer.targets.Values() {
		dialer.Timers.Cancel(&each.deferred.timer)
		for _, deferred := range each.deferred.dials {
			deferred.fail(now, err)
		}
	}
}

// PrepareShutdown is stream.Machine.PrepareShutdown for each stream, with or without a circuit.
func (dialer *Dialer) PrepareShutdown(now clock.Instant) {
	var channels []*Channel
	for _, a := range dialer.selector.Attachments() {
		channels = append(channels, dialer.listChannels(a)...)
	}
	for _, each := range dialer.targets.Values() {
		for _, r := range each.remotes.Values() {
			channels = append(channels, r.moving.Values()...)
		}
	}
	for _, channel := range channels {
		channel.stream.PrepareShutdown(now)
	}
}

// VisitStreams calls visit, which may end the stream, for each stream with a circuit through a.
func (dialer *Dialer) VisitStreams(a *routerselect.Attachment, visit func(*endpoint.Stream)) {
	for _, channel := range dialer.listChannels(a) {
		visit(channel.stream)
	}
}
