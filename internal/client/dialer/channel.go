package dialer

import (
	"cmp"
	"errors"
	"net"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/client/routerselect"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// minBurstLength is the number of segments in quick succession after which more are expected.
const minBurstLength = 3

// Channel carries one dialed stream, on one circuit at a time. It implements endpoint.Owner.
type Channel struct {
	stream *endpoint.Stream
	remote *remote
	// dial is nil once a host has accepted the stream.
	dial *dial
	circuit
	// writtenAt is when the application last sent something.
	writtenAt clock.Instant
	// lostAt is when the stream lost a circuit on which it was answered, or the start of the host's silence before that, or 0.
	lostAt clock.Instant
	route  Route

	// timer runs while the answer to a dial, on any circuit, or a segment is expected. period is the last pause between
	// two segments, and burstLength counts those since then, the last of them at receivedAt.
	timer      clock.Timer
	receivedAt clock.Instant
	period     time.Duration
	// writeDelay is how long after a segment the application first wrote. It is 0 from the next segment that is not urgent.
	writeDelay  time.Duration
	burstLength uint8

	// wasShed says that the previous open was refused for want of capacity at the ingress.
	wasShed bool
	// mayHaveReachedHost is false only if the ingress claims to have refused every earlier circuit unsent.
	mayHaveReachedHost bool
	// hasEarlyData says that the stream's open carries data, and hasSentEarlyData that it has left the device.
	hasEarlyData, hasSentEarlyData bool
}

// circuit is the part of a Channel that each new circuit replaces.
type circuit struct {
	// attachment is nil while the stream has no circuit. number names the circuit there.
	attachment *routerselect.Attachment
	number     uint64
	// overdueAt is when an answer became overdue, with nothing received since, or 0.
	attachedAt, overdueAt clock.Instant
	// isQueued says that the unanswered open may wait for spare capacity at the ingress.
	hasSentOpen, isAnswered, isQueued bool
	// openClass holds the flags that selected the queue of the first open.
	openClass protocol.Flags
	// isReportedUnreachable says that a former ingress, which still holds the circuit, does not reach the listener.
	isReportedUnreachable bool
	// hasEndedAtIngress says that the ingress has removed the circuit after a segment with protocol.FlagFinal.
	hasEndedAtIngress bool
}

// Route is sdk.Route in the form that a Channel stores, which needs no allocation.
type Route struct {
	// Ingress is nil until it has reported Path.
	Ingress         *pki.RouterAddress
	Path            protocol.Path
	HostID          uint32
	Sequence, Index uint64
	RoundTrip       time.Duration
}

// Stream returns the stream, or after its Abort possibly a successor.
func (c *Channel) Stream() *endpoint.Stream { return c.stream }

// Route describes the last circuit on which the host answered.
func (c *Channel) Route() Route { return c.route }

func (c *Channel) dialer() *Dialer { return c.remote.target.dialer }

// attach opens a circuit through a, and returns the expected round trip to the listener.
func (c *Channel) attach(now clock.Instant, a *routerselect.Attachment) time.Duration {
	c.closeCircuit(nil)
	table := c.dialer().getTable(a)
	table.lastChannel++
	c.dialer().attemptCount++
	table.channels.Set(table.lastChannel, c)
	a.CircuitCount++
	c.circuit = circuit{attachment: a, number: table.lastChannel, attachedAt: now, isQueued: c.canWait()}
	if a.IsSuspect() {
		a.Expect(now)
	}
	roundTrip := a.Latency().Smoothed() + c.remote.roundTrip
	c.stream.Attach(now, roundTrip)
	return roundTrip + c.findQueueDelay(now)
}

// closeCircuit tells the ingress that the stream has left its circuit. A nil cause is not passed on to the listener.
func (c *Channel) closeCircuit(cause error) {
	a := c.attachment
	if a == nil {
		return
	}
	flow := protocol.Flow{Circuit: c.number}
	flags := protocol.FlagBackground
	if cause != nil {
		flags = 0
		a.Conn().DropFlow(flow)
	}
	if !c.hasEndedAtIngress {
		c.sendClose(flags, cause)
	}
	c.forgetCircuit()
}

// sendClose queues the close behind an unanswered open. If it overtook that open, the ingress would keep the circuit.
func (c *Channel) sendClose(flags protocol.Flags, cause error) {
	if c.hasSentOpen && !c.isAnswered {
		flags = c.openClass
	}
	closed := &wirev1.CloseChannel{Channel: c.number, Error: apierror.ToProto(cause)}
	c.attachment.Conn().SendMessage(protocol.Flow{Circuit: c.number}, flags, &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Close{Close: closed}})
}

func (c *Channel) forgetCircuit() {
	c.mayHaveReachedHost = c.mayHaveReachedHost || c.hasSentOpen
	c.dialer().getTable(c.attachment).channels.Delete(c.number)
	c.attachment.CircuitCount--
	c.circuit = circuit{attachedAt: c.attachedAt}
}

// SendSegment implements endpoint.Owner.
func (c *Channel) SendSegment(route protocol.Route, isOpen bool, flags protocol.Flags, segment []byte) {
	a := c.attachment
	// The stream sends nothing while the ingress does not reach its listener.
	if a == nil || a == c.dialer().selector.Ingress() && c.remote.target.isUnreachable(c.remote.Binding) {
		return
	}
	header := protocol.ChannelHeader{Channel: c.number, Route: route}
	if isOpen {
		header.IsOpen = true
		header.IsRepeat = c.hasSentOpen
		header.Service = ids.Service(c.remote.ServiceId)
		header.Binding = ids.Binding(c.remote.Binding)
		if c.isQueued && !c.hasSentOpen {
			flags |= protocol.FlagBackground
		}
		if !c.hasSentOpen {
			c.openClass = flags & (protocol.FlagUrgent | protocol.FlagBackground)
		}
		c.hasSentOpen, c.hasSentEarlyData = true, c.hasEarlyData
		if c.dial != nil && c.dial.OnlyRoute != nil {
			header.Route = *c.dial.OnlyRoute
		}
	}
	a.Conn().Send(protocol.Flow{Circuit: c.number}, protocol.FrameChannel, flags, header.Append(c.dialer().headerBuffer[:0]), segment)
}

// HandleAccept implements endpoint.Owner.
func (c *Channel) HandleAccept(now clock.Instant) {
	d := c.dial
	c.dial = nil
	d.target.openingCount--
	d.target.retry.Reset()
	d.target.search.Reset()
	d.target.deferred.acceptedAt = now
	c.attachment.RecordAcceptance(now)
	c.dialer().selector.RecordDial(d.Service, d.Host, true)
	d.finish(now, c, nil)
}

// HandleWrite implements endpoint.Owner.
func (c *Channel) HandleWrite(now clock.Instant) {
	c.writtenAt, c.remote.writtenAt = now, now
	c.writeDelay = cmp.Or(c.writeDelay, now.Sub(c.receivedAt))
	if c.isQueued && !c.wasShed || c.attachment == nil && c.mayHostSleep() {
		c.requestCircuit(now)
	}
}

// canWait reports whether a resumption belongs in the background class: the stream had carried nothing for
// protocol.DeviceKeepalive when the previous ingress was last heard, or would otherwise be refused again and again.
func (c *Channel) canWait() bool {
	isIdle := c.dialer().selector.WasIdleAtMove(max(c.writtenAt, c.receivedAt))
	return c.dial == nil && (isIdle || c.wasShed)
}

// needsCircuit reports whether the stream has none through the ingress, or has data while its open waits for spare capacity.
func (c *Channel) needsCircuit() bool {
	return c.attachment == nil || c.attachment != c.dialer().selector.Ingress() || (c.isQueued && !c.canWait())
}

// HandleOverdue implements endpoint.Owner.
func (c *Channel) HandleOverdue(now clock.Instant) {
	if c.attachment != nil && c.isResumable() && now.Sub(c.stream.GetSilenceStart(now)) >= protocol.AuditTimeout {
		// The ingress has closed the circuit by now, but its notice may be lost. The stream's own timeout would follow.
		c.lostAt = cmp.Or(c.lostAt, c.stream.GetSilenceStart(now))
		c.sendClose(0, nil)
		c.handleLoss(now)
		return
	}
	if c.stream.IsTimeoutPostponed() && (c.attachment == nil || c.attachment.IsLate()) {
		return
	}
	if d := c.dial; d != nil && d.isDecisionOverdue() {
		c.dialer().Timers.ScheduleBy(&c.timer, now.Add(d.answerTimeout))
	}
	if t := c.remote.target; !t.isGone(c.remote.Binding) && c.isAnswerDue(now) {
		c.overdueAt = cmp.Or(c.overdueAt, now)
		c.attachment.Expect(now)
		// An offer can show that the listener, and not the ingress, has failed.
		listener := t.findOffered(c.remote.Binding)
		c.attachment.CheckForwarding(now, c.overdueAt, c.remote.absentAt == 0 && (listener == nil || !listener.IsRetained))
	}
}

// isAnswerDue is false while the stream has no circuit, or its open may still wait in a queue of the ingress.
func (c *Channel) isAnswerDue(now clock.Instant) bool {
	if c.attachment == nil || c.isQueued {
		return false
	}
	return c.isAnswered || now >= c.attachedAt.Add(c.attachment.FindAdmissionTimeout(now))
}

// HandleEnd implements endpoint.Owner.
func (c *Channel) HandleEnd(now clock.Instant, err error) {
	a := c.attachment
	r := c.remote
	if c.stream.IsDeliveringReset() {
		// With CIRCUIT_LOST as the cause, the host would wait for a resumption.
		err = net.ErrClosed
	}
	c.closeCircuit(err)
	c.dialer().Timers.Cancel(&c.timer)
	if a != nil && !a.IsInUse() {
		c.dialer().Invalidate(now)
	}
	r.moving.Delete(c)
	r.streamCount--
	if r.streamCount == 0 {
		r.target.remotes.Delete(r.Binding)
		r.target.scheduleRemoval(now)
	}
	if d := c.dial; d != nil {
		c.leaveDial()
		d.handleFailure(now, err)
	}
}

// leaveDial separates the channel from a dial that it has not completed.
func (c *Channel) leaveDial() {
	c.dialer().Timers.Cancel(&c.timer)
	c.remote.moving.Delete(c)
	c.dial.target.openingCount--
	c.dial = nil
}

// handleNotice takes a message from the ingress about the circuit.
func (c *Channel) handleNotice(now clock.Instant, message *wirev1.EdgeMessage) {
	switch body := message.Body.(type) {
	case *wirev1.EdgeMessage_Routed:
		if path, err := protocol.NewPath(body.Routed.Path...); err == nil {
			c.route.Ingress = c.attachment.RouterAddress()
			c.route.Path = path
			c.route.Sequence = body.Routed.Sequence
			c.route.Index = body.Routed.Index
		}
	case *wirev1.EdgeMessage_RouteFailed:
		// protocol.RouteBoth is the ingress's verdict that the listener is gone.
		route := protocol.Route(min(body.RouteFailed.Route, uint32(protocol.RouteBoth)))
		c.recordForwarding(now)
		c.stream.HandleRouteFailed(now, route)
		if c.dial != nil && route == protocol.RouteBoth {
			c.dial.leaveListener(now)
		}
	case *wirev1.EdgeMessage_Close:
		c.handleClose(now, body.Close)
	}
}

// recordForwarding records that something has arrived for the channel from beyond its ingress.
func (c *Channel) recordForwarding(now clock.Instant) {
	c.overdueAt = 0
	c.attachment.RecordForwarding(now)
}

func (c *Channel) handleSegment(now clock.Instant, route protocol.Route, flags protocol.Flags, segment []byte) {
	if !c.isAnswered {
		c.isAnswered, c.isQueued, c.wasShed = true, false, false
		c.lostAt = 0
		c.route.RoundTrip = max(now.Sub(c.attachedAt)-c.attachment.Latency().Minimum(), time.Microsecond)
		c.remote.retry.Reset()
		c.attachment.RecordAnswer()
	} else if pause := now.Sub(c.receivedAt); pause >= routerselect.OverdueMargin && flags&protocol.FlagUrgent == 0 {
		c.period = pause
		c.burstLength = 0
	}
	c.receivedAt, c.remote.absentAt = now, 0
	c.recordForwarding(now)
	// Answers to probes, such as those to both copies of a resumption, announce no further segment.
	if flags&protocol.FlagUrgent == 0 {
		c.burstLength = min(c.burstLength+1, minBurstLength)
		if c.writeDelay > c.period/2 {
			// The write was a request, not an answer to the previous segment. The timeout of the next request covers the next reply.
			c.period = 0
		}
		c.writeDelay = 0
	}
	c.hasEndedAtIngress = flags&protocol.FlagFinal != 0 && c.attachment.Welcome().GetEndsFinalCircuits()
	c.stream.HandleSegment(now, route, flags, segment)
	if c.hasEndedAtIngress {
		// No router is trusted with the flag, so a stream that the segment has not ended resumes.
		c.handleLoss(now)
	}
	if c.dial != nil && c.stream.IsAnswered() {
		c.dialer().Timers.Cancel(&c.timer)
	}
	c.scheduleCheck(now)
}

// scheduleCheck predicts the next segment: within a burst, or after one or two more
// periods. Nothing else shows a device that only receives that its ingress has died.
func (c *Channel) scheduleCheck(now clock.Instant) {
	if c.dial != nil || c.attachment == nil {
		return
	}
	deadline := clock.Never
	for periodCount := range time.Duration(3) {
		isExpected := periodCount == 0 && c.burstLength >= minBurstLength || periodCount > 0 && c.period > 0 && c.period < protocol.DeviceKeepalive
		if expectedBy := c.receivedAt.Add(routerselect.OverdueMargin + periodCount*c.period); isExpected && expectedBy > now {
			deadline = min(deadline, expectedBy)
		}
	}
	c.dialer().Timers.Schedule(&c.timer, deadline)
}

func (c *Channel) handleTimer(now clock.Instant) {
	switch d := c.dial; {
	case d == nil && c.attachment == nil:
	case d == nil:
		c.attachment.Expect(now)
		c.scheduleCheck(now)
	case !d.isCommitted() && now < c.attachedAt.Add(precedenceTimeout) && d.hasOnlyWorsePrecedences():
		c.dialer().Timers.Schedule(&c.timer, c.attachedAt.Add(precedenceTimeout))
	case !d.isCommitted():
		// This covers a host that answers probes and no opens. Exclusive data waits, since the host may have it.
		d.leaveListener(now)
	case !c.stream.IsAnswered():
		d.err = c.remote.newSilenceError()
	}
}

func (c *Channel) handleClose(now clock.Instant, closed *wirev1.CloseChannel) {
	a := c.attachment
	err := a.ConvertError(now, closed.Error)
	if err == nil {
		err = apierror.New(apierror.CircuitLost, "router %q closed the circuit", a.Router().Name)
	}
	a.Conn().DropFlow(protocol.Flow{Circuit: c.number})
	isUnsent := closed.IsUnsent && !c.isAnswered
	c.hasSentOpen = c.hasSentOpen && !isUnsent
	if isUnsent {
		c.seekOtherRouter(now, err)
	}
	if c.hasSentOpen && !c.isAnswered && errors.Is(err, apierror.CircuitLost) {
		// The ingress may be answering a segment that overtook the open, which has created a circuit since.
		c.sendClose(c.openClass, nil)
	}
	// ConvertError turns a stale denial into UNAVAILABLE.
	canResume := isUnsent || errors.Is(err, apierror.CircuitLost) || errors.Is(err, apierror.Unavailable)
	if errors.Is(err, apierror.NoTerminator) && c.mayHostSleep() {
		canResume = canResume || !apierror.HasReason(err, apiv1.ErrorReason_ERROR_REASON_HOST_CLOSED)
	}
	if isRefusedDial := isUnsent && c.dial != nil && !c.mayHaveReachedHost; isRefusedDial || !canResume {
		c.forgetCircuit()
		c.stream.Detach(now)
		if isRefusedDial && c.dial.isCommitted() && c.hasSentEarlyData {
			c.dial.holdChannel(now, err)
		} else {
			c.stream.Fail(now, err)
		}
		return
	}
	c.wasShed = !c.isAnswered && errors.Is(err, apierror.Overloaded)
	// The next batch is delayed once, however many circuits of the last one fail.
	if !c.isAnswered && c.remote.moving.Len() == 0 {
		c.remote.retry.Record(c.dialer().Loop, now, err)
	}
	// The ingress was reachable, so the time for which the host has left pings unanswered counts toward maxDetachedTime.
	c.lostAt = cmp.Or(c.lostAt, c.stream.GetSilenceStart(now))
	c.handleLoss(now)
}

// seekOtherRouter runs when the ingress has refused the open with err. Its cache answers resolves, so only an open
// shows that it lacks a controller, or that it repeats an egress's denial, of the client or of itself, and has no
// current controller to judge that.
func (c *Channel) seekOtherRouter(now clock.Instant, err error) {
	t := c.remote.target
	c.attachment.RequireController(now, err)
	// A dial's first denial is followed by a resolve, which a denial that the ingress's controller knows would have failed.
	contradictsOffer := errors.Is(err, apierror.PermissionDenied) && c.dial != nil && (c.dial.denialCount > 0 || isHostDenial(c.dial.err))
	if c.attachment == t.dialer.selector.Ingress() && (contradictsOffer || errors.Is(err, apierror.CircuitLost)) {
		t.startSearch(now, &t.search, c.remote.Binding, searchDelay, true)
	}
}

// handleLoss runs when the circuit is gone and the stream may resume.
func (c *Channel) handleLoss(now clock.Instant) {
	c.forgetCircuit()
	c.stream.Detach(now)
	if !c.stream.HasEnded() {
		c.lostAt = cmp.Or(c.lostAt, now)
		c.requestCircuit(now)
	}
}

// requestCircuit adds the stream to the next batch that moves to the ingress. Circuits end in bursts, which the timer
// turns into one reconcile.
func (c *Channel) requestCircuit(now clock.Instant) {
	if r := c.remote; r.absentAt != 0 && !r.isMoving() && c.dial == nil {
		// Only waiting streams follow the listener's state, so it may have returned since.
		r.absentAt = 0
		r.retry.Reset()
	}
	c.remote.moving.Set(c, c)
	c.remote.target.resumeSteps()
	c.dialer().WakeBy(now)
}
