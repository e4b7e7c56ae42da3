package link

import (
	"cmp"
	"encoding/binary"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/score"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// sampleInterval is the time after which a link that is never idle measures its round trip.
	sampleInterval = 30 * time.Second
	// silenceMargin is the time beyond the round trip after which an answer is late, although the link stays up.
	silenceMargin      = 50 * time.Millisecond
	maxLongSampleCount = 8
	// A heartbeat is the sender's incarnation, its clock in a probe or else 0, and the answered probe's clock or 0.
	// A sender that is late appends its grace in milliseconds. The controllers' addresses may follow a grace.
	heartbeatSize = 24
	graceSize     = 2
	// maxAddressesSize bounds the controllers' addresses that a router reads from a heartbeat.
	maxAddressesSize = 4 << 10
)

// Endpoints move their own traffic off a dead link, so these timers only bound
// how soon its routes are replaced. Transit routers watch each other closely,
// which finds a dead one at a cost that does not grow with the edge routers.
var (
	meshTimers = liveness.Config{IdleInterval: 500 * time.Millisecond, MinMargin: 300 * time.Millisecond, CloseTimeout: protocol.CloseTimeout}
	edgeTimers = liveness.Config{IdleInterval: 3 * time.Second, MinMargin: meshTimers.MinMargin, CloseTimeout: protocol.CloseTimeout}
)

// Link is one connection to a neighbor. It is up from the first answered probe, while its detector says Alive and the peer hears its probes.
type Link struct {
	table     *Table
	peer      ids.Router
	publicKey []byte
	conn      protocol.Conn
	detector  liveness.Detector
	timer     clock.Timer
	// successor is nil until another connection has taken over.
	successor *Link
	// peerIncarnation is 0 until the first heartbeat.
	peerIncarnation ids.Incarnation
	// peerLateness is from the peer's heartbeats.
	peerLateness clock.Lateness
	// probedAt is when the last probe was sent.
	probedAt clock.Instant
	// answerDueAt is when the oldest probe since the last answer is overdue although the peer is heard, or 0.
	answerDueAt clock.Instant
	// hasLostProbe says that answerDueAt has passed or the peer was suspected since its last answer, so the link may work in one direction only.
	hasLostProbe bool
	// sampleFrom is the time of the oldest probe that measures the round trip and not an outage.
	// It is clock.Never from an outage to the next answer, and 0 once the next probe has given a sample.
	sampleFrom clock.Instant
	// longSampleCount counts the samples in a row that were far above roundTrip, and all close to longSample.
	longSampleCount int
	longSample      time.Duration
	// monitor is shared by the successive connections to peer. sampleAt is when it needs a probe, or clock.Never.
	monitor  *score.Monitor
	sampleAt clock.Instant
	// unsampledCount counts the frames that have arrived since the last probe.
	unsampledCount int
	// transferredSize counts the bytes that Send and Receive have passed since the last probe.
	transferredSize int
	// markedSilentAt is when MarkSilentLinks last marked the link.
	markedSilentAt clock.Instant
	// sentAddresses is the last Table.controllerAddresses that a heartbeat on conn has carried.
	sentAddresses string
	// isUp and roundTrip are the values that the controllers were told.
	isUp      bool
	roundTrip time.Duration
}

// moveTo returns the link's continuation on conn, so that new TLS keys cause no outage. The old
// connection still delivers frames for CloseTimeout, by when the peer has moved too.
func (l *Link) moveTo(now clock.Instant, conn protocol.Conn) *Link {
	timers := &l.table.Timers
	timers.Cancel(&l.timer)
	next := new(*l)
	next.conn, next.sentAddresses = conn, ""
	next.timer.Fire = next.checkLiveness
	l.successor = next
	l.timer.Fire = func(clock.Instant) { l.conn.Close() }
	timers.Schedule(&l.timer, now.Add(protocol.CloseTimeout))
	l.table.links.Set(l.peer, next)
	next.publishHop()
	next.sendProbe(now)
	next.updateState(now)
	return next
}

func (l *Link) sendHeartbeat(now, probe, answer clock.Instant) {
	payload := binary.BigEndian.AppendUint64(l.table.scratch[:0], uint64(l.table.Incarnation))
	payload = binary.BigEndian.AppendUint64(payload, uint64(probe))
	payload = binary.BigEndian.AppendUint64(payload, uint64(answer))
	var addresses []byte
	if l.sentAddresses != l.table.controllerAddresses {
		l.sentAddresses = l.table.controllerAddresses
		addresses = []byte(l.sentAddresses)
	}
	if graceMs := l.table.Timers.Lateness.Grace(now).Milliseconds(); graceMs > 0 || len(addresses) > 0 {
		payload = binary.BigEndian.AppendUint16(payload, uint16(graceMs))
	}
	l.conn.Send(protocol.Flow{}, protocol.FrameHeartbeat, protocol.FlagUrgent, payload, addresses)
}

func (l *Link) sendProbe(now clock.Instant) {
	l.probedAt, l.sampleAt, l.unsampledCount, l.transferredSize = now, clock.Never, 0, 0
	if l.answerDueAt == 0 {
		l.answerDueAt = now.Add(3 * l.detector.Latency.Timeout(edgeTimers.MinMargin))
		l.table.Timers.ScheduleBy(&l.timer, l.answerDueAt)
	}
	l.sendHeartbeat(now, max(now, 1), 0)
}

func (l *Link) handleHeartbeat(now clock.Instant, payload []byte) {
	incarnation := ids.Incarnation(binary.BigEndian.Uint64(payload))
	if l.isUp && incarnation != l.peerIncarnation {
		// The connection that took over is from a new start of the peer.
		l.announce(now, false)
	}
	l.peerIncarnation = incarnation
	if len(payload) >= heartbeatSize+graceSize {
		l.peerLateness.RecordGrace(now, time.Duration(binary.BigEndian.Uint16(payload[heartbeatSize:]))*time.Millisecond)
		if addresses := payload[heartbeatSize+graceSize:]; len(addresses) > 0 && len(addresses) <= maxAddressesSize && l.table.IsNeighbor(l.peer) {
			l.table.handler.HandleControllerAddresses(strings.Fields(string(addresses)))
		}
	}
	if probe := clock.Instant(binary.BigEndian.Uint64(payload[8:])); probe != 0 {
		l.sendHeartbeat(now, 0, probe)
	}
	if answer := clock.Instant(binary.BigEndian.Uint64(payload[16:])); answer != 0 {
		l.answerDueAt = 0
		l.hasLostProbe = false
		if l.sampleFrom == clock.Never {
			l.sampleFrom = now
			l.sendProbe(now)
		} else if answer >= l.sampleFrom {
			l.sampleFrom = 0
			l.observeRoundTrip(min(now.Sub(answer), protocol.CloseTimeout))
		}
		l.scoreAnswer(now, answer)
	}
}

// observeRoundTrip restarts the estimate of a line that has become much longer, which its minimum would follow only in hours.
func (l *Link) observeRoundTrip(sample time.Duration) {
	switch l.longSampleCount++; {
	case sample <= l.roundTrip*3/2+silenceMargin:
		l.longSampleCount, l.longSample = 0, 0
	case (sample - l.longSample).Abs() > sample/4:
		// Stalls and retransmissions vary, and distance does not.
		l.longSampleCount, l.longSample = 1, sample
	case l.longSampleCount == maxLongSampleCount:
		l.longSampleCount = 0
		l.detector.Latency = liveness.Estimator{}
	}
	l.detector.Latency.Observe(sample)
}

// checkLiveness is the link's timer.
func (l *Link) checkLiveness(now clock.Instant) {
	l.detector.Receive(l.conn.LastReceived())
	l.detector.Grace = max(l.table.Timers.Lateness.Grace(now), l.peerLateness.Grace(now))
	if l.detector.Check(now) || now >= min(l.sampleAt, l.probedAt.Add(sampleInterval)) {
		l.sendProbe(now)
	}
	l.checkAnswer(now)
	// Only an answer ends a suspicion, since a peer that hears nothing still sends probes.
	l.hasLostProbe = l.hasLostProbe || l.detector.State() == liveness.Suspect
	if l.sampleFrom == 0 && l.hasLostProbe {
		l.sampleFrom = clock.Never
	}
	if l.detector.State() == liveness.Dead {
		l.table.Remove(now, l)
		return
	}
	l.updateState(now)
}

// checkAnswer repeats a probe that is overdue. While either end is late, that proves nothing.
func (l *Link) checkAnswer(now clock.Instant) {
	if l.answerDueAt == 0 || now < l.answerDueAt {
		return
	}
	l.hasLostProbe = l.hasLostProbe || l.detector.Grace < edgeTimers.MinMargin
	l.answerDueAt = 0
	l.sendProbe(now)
}

// updateState schedules the next check, and reports a change to the handler.
func (l *Link) updateState(now clock.Instant) {
	l.table.Timers.Schedule(&l.timer, min(l.detector.Deadline(), l.sampleAt, cmp.Or(l.answerDueAt, clock.Never)))
	isUp := l.detector.State() == liveness.Alive && l.detector.Latency.HasSample() && !l.hasLostProbe
	roundTrip := l.detector.Latency.Minimum()
	if isLate := l.monitor.IsAvoided() || l.peerLateness.Grace(now) > 0; isLate && l.roundTrip != 0 {
		// Late answers raise the minimum too, until the next one that is in time.
		roundTrip = min(roundTrip, l.roundTrip)
	}
	hasMoved := isUp && (roundTrip-l.roundTrip).Abs() > max(3*time.Millisecond, l.roundTrip/4)
	if isUp != l.isUp || hasMoved {
		l.roundTrip = roundTrip
		l.announce(now, isUp)
	}
}

func (l *Link) announce(now clock.Instant, isUp bool) {
	if isUp != l.isUp {
		l.table.Logger.Info("link state changed", "peer_id", l.peer, "up", isUp)
	}
	l.isUp = isUp
	l.publishHop()
	l.table.handler.HandleLinkState(now, l.describe())
}

func (l *Link) describe() *wirev1.LinkState {
	return &wirev1.LinkState{
		PeerId: uint32(l.peer), Up: l.isUp,
		RoundTripUs: uint32(max(1, l.roundTrip.Microseconds())), PeerIncarnation: uint64(l.peerIncarnation), DelayMs: l.monitor.AvoidedDelayMs(),
	}
}
