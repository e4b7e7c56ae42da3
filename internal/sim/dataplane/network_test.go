package dataplane

import (
	"errors"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// These frame types stand for TLS and TCP.
const (
	frameHandshake protocol.FrameType = 0xfe
	frameClose     protocol.FrameType = 0xff
)

var (
	errTimeout = errors.New("timeout")
	errRefused = errors.New("connection refused")
	errReset   = errors.New("connection reset")
	errClosed  = errors.New("connection closed locally")
)

type frame struct {
	kind    protocol.FrameType
	flags   protocol.Flags
	flow    protocol.Flow
	payload []byte
	// arrivesAt is set when the frame is sent.
	arrivesAt clock.Instant
}

// direction is the way from one process to another.
type direction struct{ from, to *process }

// condition holds the faults of one direction.
type condition struct {
	// cutCount is the number of partitions that hold back every frame.
	cutCount int
	// lossRate applies to the frames that a scheduler may drop, and queueDelay to all but urgent ones.
	lossRate   float64
	queueDelay time.Duration
	// packetLoss is the fraction of packets that TCP must repeat.
	packetLoss float64
}

func (w *world) findCondition(from, to *process) *condition {
	key := direction{from, to}
	if w.conditions[key] == nil {
		w.conditions[key] = new(condition)
	}
	return w.conditions[key]
}

func (w *world) isCut(a, b *process) bool {
	return w.findCondition(a, b).cutCount+w.findCondition(b, a).cutCount > 0
}

// findLatency returns the one-way delay. Devices are near every router, so that any may serve them.
func (w *world) findLatency(a, b *process) time.Duration {
	if a.region == b.region || a.device != nil && !a.device.hasRegion || b.device != nil && !b.device.hasRegion {
		return time.Millisecond + a.lineLatency + b.lineLatency
	}
	return w.regionLatency + a.lineLatency + b.lineLatency
}

// connection is one end of a reliable connection. It implements protocol.Conn.
type connection struct {
	owner *process
	peer  *connection
	// condition is that of the frames that this end sends.
	condition *condition
	// handleFrame and handleClose run as steps of owner. handleClose is called once.
	handleFrame func(now clock.Instant, received frame)
	handleClose func(now clock.Instant, cause error)
	// urgent and data are the frames on their way to this end, each in order of arrival.
	urgent, data []frame
	arrivalTimer clock.Timer
	// background waits for the next frame, or for backgroundTimer.
	background      []frame
	backgroundTimer clock.Timer
	frameRate       protocol.FrameRate
	lastReceived    clock.Instant
	// writtenBatch is the owner's batchCount at the last write.
	writtenBatch int
	// blockedUntil is when the last lost packet that this end has sent arrives.
	blockedUntil clock.Instant
	// isClosed says that this end is gone, and hasSentClose that its peer will learn of that.
	isClosed, hasSentClose bool
}

func newConnection(owner, remote *process) *connection {
	c := &connection{owner: owner, condition: owner.findCondition(owner, remote), lastReceived: owner.readProcessClock()}
	c.handleClose = func(clock.Instant, error) {}
	c.arrivalTimer.Fire = c.deliverFrames
	c.backgroundTimer.Fire = func(clock.Instant) {
		owner.batchCount++
		c.flushBackground()
	}
	owner.connections = append(owner.connections, c)
	return c
}

func (c *connection) Send(flow protocol.Flow, kind protocol.FrameType, flags protocol.Flags, header, body []byte) {
	c.submit(frame{kind: kind, flags: flags, flow: flow, payload: slices.Concat(header, body)})
}

func (c *connection) SendMessage(flow protocol.Flow, flags protocol.Flags, message protocol.Message) {
	c.owner.observeMessage(c, message)
	c.submit(frame{kind: protocol.FrameMessage, flags: flags, flow: flow, payload: encode(message)})
}

func encode(message protocol.Message) []byte {
	encoded := make([]byte, message.SizeVT())
	must(message.MarshalToSizedBufferVT(encoded))
	return encoded
}

// DropFlow discards what still waits in a queue, which takes longer than the line's own delay.
func (c *connection) DropFlow(flow protocol.Flow) {
	sentBy := c.owner.now.Add(2 * c.owner.findLatency(c.owner, c.peer.owner))
	isDroppable := func(queued frame) bool { return queued.flow == flow && queued.kind != protocol.FrameMessage }
	c.background = slices.DeleteFunc(c.background, isDroppable)
	c.peer.data = slices.DeleteFunc(c.peer.data, func(queued frame) bool { return isDroppable(queued) && queued.arrivesAt > sentBy })
}

func (c *connection) LastReceived() clock.Instant { return c.lastReceived }

func (c *connection) Close() {
	if !c.isClosed {
		c.release(true)
		c.owner.runAfter(0, func(now clock.Instant) { c.handleClose(now, errClosed) })
	}
}

func (c *connection) release(shouldNotify bool) {
	c.isClosed = true
	c.background = nil
	c.owner.connections = slices.DeleteFunc(c.owner.connections, func(other *connection) bool { return other == c })
	if shouldNotify {
		c.sendClose()
	}
}

func (c *connection) sendClose() {
	if !c.hasSentClose {
		c.hasSentClose = true
		c.transmit(frame{kind: frameClose})
	}
}

func (c *connection) submit(sent frame) {
	c.owner.spendCPU(1)
	switch {
	case c.isClosed:
	case c.owner.filter != nil:
		c.owner.filter(c, sent)
	default:
		c.queue(sent)
	}
}

func (c *connection) queue(sent frame) {
	if c.isClosed {
		return
	}
	c.owner.observeFrame(c, &sent)
	isDroppable := sent.kind == protocol.FrameChannel || sent.kind == protocol.FrameRouted
	backgroundDelay := c.frameRate.RecordFrame(c.owner.now, sent.flow)
	switch {
	case isDroppable && c.condition.lossRate > 0 && c.owner.random.Float64() < c.condition.lossRate:
		c.owner.creditLoss(sent.payload)
	case sent.flags&protocol.FlagBackground != 0 && backgroundDelay > 0:
		c.background = append(c.background, sent)
		c.owner.events.ScheduleBy(&c.backgroundTimer, c.owner.now.Add(backgroundDelay))
	case sent.flags&protocol.FlagBackground != 0:
		c.background = append(c.background, sent)
		c.flushBackground()
	default:
		c.countWrite(&sent)
		c.transmit(sent)
		c.flushBackground()
	}
}

func (c *connection) flushBackground() {
	for _, waiting := range c.background {
		c.countWrite(&waiting)
		c.transmit(waiting)
	}
	c.background = nil
	c.owner.events.Cancel(&c.backgroundTimer)
}

// transmit lets an urgent frame overtake only data that is queued.
func (c *connection) transmit(sent frame) {
	w, receiver := c.owner.world, c.peer
	sent.arrivesAt = w.now.Add(w.findLatency(c.owner, receiver.owner) + w.drawDuration(0, 200*time.Microsecond))
	if receiver.owner.router != nil {
		sent.arrivesAt = sent.arrivesAt.Add(c.owner.line.reserve(w.now, sent.flags))
	}
	queue := &receiver.urgent
	if sent.flags&protocol.FlagUrgent == 0 {
		queue = &receiver.data
		sent.arrivesAt = sent.arrivesAt.Add(c.condition.queueDelay)
	}
	sent.arrivesAt = c.delayForLoss(&sent)
	for _, earlier := range [][]frame{receiver.urgent, *queue} {
		if len(earlier) > 0 {
			sent.arrivesAt = max(sent.arrivesAt, earlier[len(earlier)-1].arrivesAt)
		}
	}
	*queue = append(*queue, sent)
	w.events.ScheduleBy(&receiver.arrivalTimer, sent.arrivesAt)
}

// deliverFrames is arrivalTimer. Frames that cannot arrive wait for retransmit.
func (c *connection) deliverFrames(clock.Instant) {
	owner := c.owner
	for len(c.urgent)+len(c.data) > 0 && c.peer.condition.cutCount == 0 && owner.state != stateSilent && owner.state != statePaused {
		queue := &c.urgent
		if len(c.urgent) == 0 || len(c.data) > 0 && c.data[0].arrivesAt < c.urgent[0].arrivesAt {
			queue = &c.data
		}
		received := (*queue)[0]
		if received.arrivesAt > owner.now {
			owner.events.ScheduleBy(&c.arrivalTimer, received.arrivesAt)
			return
		}
		*queue = (*queue)[1:]
		switch {
		case c.isClosed:
			c.sendClose()
		case received.kind == frameClose:
			c.release(false)
			owner.runInput(func(now clock.Instant) { c.handleClose(now, errReset) })
		case owner.cpu.linkReaderDelay > 0 && c.peer.owner.router != nil:
			delay := owner.cpu.linkReaderDelay
			owner.schedule(delay, func() { c.queueFrame(received, delay) })
		default:
			c.queueFrame(received, 0)
		}
	}
}

// queueFrame handles a frame that the owner has read readerDelay earlier.
func (c *connection) queueFrame(received frame, readerDelay time.Duration) {
	c.owner.runInput(func(now clock.Instant) {
		if c.owner.spendCPU(1); !c.isClosed {
			c.lastReceived = now.Add(-readerDelay)
			c.handleFrame(now, received)
		}
	})
}

// retransmit delivers what a pause, a partition or a power loss has held back.
func (w *world) retransmit() {
	for _, p := range w.processes {
		for _, conn := range p.connections {
			for _, end := range []*connection{conn, conn.peer} {
				if len(end.urgent)+len(end.data) > 0 {
					w.events.ScheduleBy(&end.arrivalTimer, w.now.Add(w.drawDuration(0, 2*time.Millisecond)))
				}
			}
		}
	}
}

// dialer holds the steps of one connection attempt. Exactly one of handleConnected and handleFailure follows.
type dialer struct {
	from, to *process
	timeout  time.Duration
	// condition, if set, replaces those between from and to.
	condition *condition
	// handleReachable, if set, returns the handshake's timeout. After 0 nothing follows.
	handleReachable func(now clock.Instant, roundTrip time.Duration) time.Duration
	handleConnected func(now clock.Instant, conn *connection)
	handleFailure   func(now clock.Instant, cause error)
}

// sendSYN repeats with the kernel's backoff. elapsed is the time since the first.
func (d dialer) sendSYN(elapsed time.Duration) {
	roundTrip := 2 * d.from.findLatency(d.from, d.to)
	d.from.runAfter(roundTrip, func(now clock.Instant) {
		next := 2*elapsed + time.Second
		switch isAnswered := d.to.state != stateSilent && !d.from.isCut(d.from, d.to); {
		case !isAnswered && next < d.timeout:
			d.from.runAfter(next-elapsed, func(clock.Instant) { d.sendSYN(next) })
		case !isAnswered:
			d.from.runAfter(d.timeout-elapsed, func(now clock.Instant) { d.handleFailure(now, errTimeout) })
		case d.to.state == stateExited:
			d.handleFailure(now, errRefused)
		case d.handleReachable == nil:
			d.startHandshake(transport.HandshakeTimeout)
		default:
			if timeout := d.handleReachable(now, roundTrip); timeout != 0 {
				d.startHandshake(timeout)
			}
		}
	})
}

func (d dialer) startHandshake(timeout time.Duration) {
	client, server := newConnection(d.from, d.to), newConnection(d.to, d.from)
	client.peer = server
	server.peer = client
	if d.condition != nil {
		client.condition, server.condition = d.condition, d.condition
	}
	handshake := frame{kind: frameHandshake, flags: protocol.FlagUrgent}
	server.handleFrame = func(now clock.Instant, _ frame) {
		server.transmit(handshake)
		d.to.accept(now, server)
	}
	isConnected := false
	client.handleClose = d.handleFailure
	client.handleFrame = func(now clock.Instant, _ frame) {
		isConnected = true
		client.handleClose = func(clock.Instant, error) {}
		d.handleConnected(now, client)
	}
	client.transmit(handshake)
	d.from.runAfter(timeout, func(clock.Instant) {
		if !isConnected {
			client.Close()
		}
	})
}
