package device

import (
	"errors"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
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
	// attachment is nil while the stream has no circuit. number names the circuit there.
	attachment *Attachment
	number     uint64
	attachedAt clock.Instant
	// writtenAt is when the application last sent something.
	writtenAt clock.Instant
	// lostAt is when the stream lost a circuit on which it was answered, or 0.
	lostAt clock.Instant

	// overdueAt is when an answer became overdue on this circuit, with nothing received since, or 0.
	overdueAt clock.Instant
	// These describe the last circuit that was answered.
	ingress         *router
	path            protocol.Path
	sequence, index uint64
	roundTrip       time.Duration

	// timer runs while a segment is expected. period is the last pause between two of them,
	// and burstLength counts those since then, the last of them at receivedAt.
	timer       clock.Timer
	receivedAt  clock.Instant
	period      time.Duration
	burstLength uint8

	// tokenSerial numbers the token of the open.
	tokenSerial uint32
	// hasSentOpen and isAnswered describe this circuit.
	hasSentOpen, isAnswered bool
	// isQueued says that the unanswered open may wait for spare capacity at the ingress, and wasShed that the previous one was refused for want of it.
	isQueued, wasShed bool
	// mayHaveReachedHost is false only if the ingress refused every earlier circuit as unsent.
	mayHaveReachedHost bool
}

// Route describes the circuit that a dialed connection uses.
type Route struct {
	// Ingress is the name of the first router.
	Ingress string
	// Path holds the router IDs of the route that the host last answered on, ingress first and egress last.
	Path []uint32
	// HostID is the host's identity, or 0 for a service that a router hosts.
	HostID uint32
	// Sequence numbers the circuit at its ingress.
	Sequence uint64
	// Index is the log index at which the circuit was authorized.
	Index uint64
	// RoundTrip is how long the host took to answer the opening of the circuit, as seen from the ingress.
	RoundTrip time.Duration
}

// Stream returns the stream.
func (c *Channel) Stream() *endpoint.Stream { return c.stream }

// Route describes the last circuit on which the host answered.
func (c *Channel) Route() Route {
	route := Route{Path: c.path.IDs(), HostID: c.remote.hostID, Sequence: c.sequence, Index: c.index, RoundTrip: c.roundTrip}
	if c.ingress != nil {
		route.Ingress = c.ingress.Name
	}
	return route
}

func (c *Channel) machine() *Machine { return c.remote.target.machine }

func (c *Channel) isDetached() bool { return c.attachment == nil }

// isSuspended reports whether the stream sends nothing, because the ingress does not reach its listener.
func (c *Channel) isSuspended() bool {
	return c.attachment == c.machine().selection.ingress && c.remote.target.isUnreachable(c.remote.binding)
}

// attach opens a circuit through a, and returns the expected round trip to the listener.
func (c *Channel) attach(now clock.Instant, a *Attachment) time.Duration {
	c.closeCircuit(nil)
	a.lastChannel++
	a.machine.stats.DialAttempts++
	a.channels.Set(a.lastChannel, c)
	c.attachment = a
	c.number = a.lastChannel
	c.attachedAt = now
	c.overdueAt = 0
	c.isAnswered = false
	c.isQueued = c.canWait()
	if a.isSuspect {
		a.expect(now)
	}
	roundTrip := a.detector.Latency.Smoothed() + c.remote.roundTrip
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
		a.conn.DropFlow(flow)
	}
	closed := &wirev1.CloseChannel{Channel: c.number, Error: apierror.ToProto(cause)}
	a.conn.SendMessage(flow, flags, &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Close{Close: closed}})
	c.forgetCircuit()
}

func (c *Channel) forgetCircuit() {
	c.mayHaveReachedHost = c.mayHaveReachedHost || c.hasSentOpen
	c.hasSentOpen, c.isQueued = false, false
	c.attachment.channels.Delete(c.number)
	c.attachment = nil
	c.machine().config.Timers.Cancel(&c.timer)
}

// SendSegment implements endpoint.Owner.
func (c *Channel) SendSegment(route protocol.Route, isOpen bool, flags protocol.Flags, segment []byte) {
	a := c.attachment
	if a == nil || c.isSuspended() {
		return
	}
	header := protocol.ChannelHeader{Channel: c.number, Route: route}
	if isOpen {
		header.IsOpen = true
		header.IsRepeat = c.hasSentOpen
		header.Service = c.remote.serviceID
		header.Binding = c.remote.binding
		if c.isQueued && !c.hasSentOpen {
			flags |= protocol.FlagBackground
		}
		c.hasSentOpen = true
		if c.dial != nil && c.dial.OnlyRoute != nil {
			header.Route = *c.dial.OnlyRoute
		}
	}
	a.conn.Send(protocol.Flow{Circuit: c.number}, protocol.FrameChannel, flags, header.Append(a.machine.headerBuffer[:0]), segment)
}

// HandleAccept implements endpoint.Owner.
func (c *Channel) HandleAccept(now clock.Instant) {
	d := c.dial
	c.dial = nil
	d.channel = nil
	d.target.retry.reset()
	d.target.deferred.acceptedAt = now
	if !c.attachment.load.IsActive(now) {
		c.attachment.saturatedAt = 0
	}
	d.target.machine.selection.healthCheckService = d.Service
	d.finish(c, nil)
}

// HandleWrite implements endpoint.Owner.
func (c *Channel) HandleWrite(now clock.Instant) {
	c.writtenAt = now
	if c.isQueued && !c.wasShed {
		c.requestCircuit()
		c.machine().wakeBy(now)
	}
}

// canWait reports whether a resumption belongs in the background class: the stream had carried nothing for
// protocol.DeviceKeepalive when the previous ingress was last heard, or would otherwise be refused again and again.
func (c *Channel) canWait() bool {
	m := c.machine()
	isIdle := m.config.IngressCheckInterval <= 0 && m.selection.leftAt.Sub(max(c.writtenAt, c.receivedAt)) >= protocol.DeviceKeepalive
	return c.dial == nil && (isIdle || c.wasShed)
}

// needsCircuit reports whether the stream has none through the ingress, or has data while its open waits for spare capacity.
func (c *Channel) needsCircuit() bool {
	return c.attachment != c.machine().selection.ingress || (c.isQueued && !c.canWait())
}

// HandleOverdue implements endpoint.Owner.
func (c *Channel) HandleOverdue(now clock.Instant) {
	if c.attachment != nil && !c.isQueued && !c.remote.target.isGone(c.remote.binding) {
		c.attachment.expect(now)
		c.checkForwarding(now)
	}
}

// HandleEnd implements endpoint.Owner.
func (c *Channel) HandleEnd(now clock.Instant, err error) {
	m := c.machine()
	if a := c.attachment; a != nil {
		c.closeCircuit(err)
		if a != m.selection.ingress && a.channels.Len() == 0 {
			m.invalidate(now)
		}
	}
	c.remote.removeStream(c)
	if d := c.dial; d != nil {
		c.dial = nil
		d.handleFailure(now, err)
	}
}

func (c *Channel) handleRouted(routed *wirev1.Routed) {
	path, err := protocol.NewPath(routed.Path...)
	if err != nil {
		return
	}
	c.ingress = c.attachment.router
	c.path = path
	c.sequence = routed.Sequence
	c.index = routed.Index
}

func (c *Channel) handleSegment(now clock.Instant, route protocol.Route, flags protocol.Flags, segment []byte) {
	if !c.isAnswered {
		c.isAnswered, c.isQueued, c.wasShed = true, false, false
		c.lostAt = 0
		c.roundTrip = max(now.Sub(c.attachedAt)-c.attachment.detector.Latency.Minimum(), time.Microsecond)
		c.remote.recordAnswer()
	} else if pause := now.Sub(c.receivedAt); pause >= overdueMargin && flags&protocol.FlagUrgent == 0 {
		c.period = pause
		c.burstLength = 0
	}
	c.receivedAt = now
	c.recordForwarding(now)
	// Answers to probes, such as those to both copies of a resumption, announce no further segment.
	if flags&protocol.FlagUrgent == 0 {
		c.burstLength = min(c.burstLength+1, minBurstLength)
	}
	c.stream.HandleSegment(now, route, flags, segment)
	c.scheduleCheck(now)
}

// scheduleCheck predicts the next segment: within a burst, or after one or two more
// periods. Nothing else shows a device that only receives that its ingress has died.
func (c *Channel) scheduleCheck(now clock.Instant) {
	if deadline := c.computeCheckDeadline(now); deadline != clock.Never && c.attachment != nil {
		if c.timer.Fire == nil {
			c.timer.Fire = c.handleTimer
		}
		c.machine().config.Timers.ScheduleBy(&c.timer, deadline)
	}
}

func (c *Channel) computeCheckDeadline(after clock.Instant) clock.Instant {
	deadline := c.receivedAt.Add(overdueMargin)
	if c.burstLength >= minBurstLength && deadline > after {
		return deadline
	}
	if c.period == 0 || c.period >= protocol.DeviceKeepalive {
		return clock.Never
	}
	for range 2 {
		if deadline = deadline.Add(c.period); deadline > after {
			return deadline
		}
	}
	return clock.Never
}

func (c *Channel) handleTimer(now clock.Instant) {
	if deadline := c.computeCheckDeadline(c.receivedAt); deadline <= now {
		c.attachment.expect(now)
	}
	c.scheduleCheck(now)
}

// handleRouteFailed takes protocol.RouteBoth as the ingress's verdict that the listener is gone.
func (c *Channel) handleRouteFailed(now clock.Instant, route protocol.Route) {
	c.recordForwarding(now)
	c.stream.HandleRouteFailed(now, route)
	if c.dial != nil && route == protocol.RouteBoth {
		c.dial.leaveListener(now)
	}
}

func (c *Channel) handleClose(now clock.Instant, closed *wirev1.CloseChannel) {
	a := c.attachment
	err := a.machine.convertError(now, a, closed.Error)
	if err == nil {
		err = apierror.New(apierror.CircuitLost, "router %q closed the circuit", a.router.Name)
	}
	a.conn.DropFlow(protocol.Flow{Circuit: c.number})
	isUnsent := closed.IsUnsent && !c.isAnswered
	if isUnsent {
		c.hasSentOpen = false
	}
	// convertError turns a stale denial into UNAVAILABLE.
	canResume := isUnsent || errors.Is(err, apierror.CircuitLost) || errors.Is(err, apierror.Unavailable)
	isRefusedDial := isUnsent && c.dial != nil && !c.mayHaveReachedHost
	if canResume && !isRefusedDial {
		if !c.isAnswered {
			c.remote.recordFailure(now, err)
			c.wasShed = errors.Is(err, apierror.Overloaded)
		}
		c.handleLoss(now, err)
		return
	}
	c.forgetCircuit()
	c.stream.Detach(now)
	c.stream.Fail(now, err)
}

// handleLoss runs when the circuit is gone and the stream may resume.
func (c *Channel) handleLoss(now clock.Instant, cause error) {
	c.forgetCircuit()
	c.stream.Detach(now)
	if c.stream.HasEnded() {
		return
	}
	if c.lostAt == 0 {
		c.lostAt = now
	}
	c.remote.lossCause = cause
	c.requestCircuit()
	// Circuits end in bursts, which the timer turns into one reconcile.
	c.machine().wakeBy(now)
}

// requestCircuit adds the stream to the next batch that moves to the ingress.
func (c *Channel) requestCircuit() {
	c.remote.moving.Set(c, c)
	c.machine().movingRemotes.Set(c.remote, c.remote)
}
