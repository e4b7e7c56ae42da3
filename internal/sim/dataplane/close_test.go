package dataplane

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// closeStream is the client's Close.
func (t *transfer) closeStream() {
	t.client.isWriteClosed = true
	t.client.owner.runStep(func(now clock.Instant) { t.client.stream.Close(now) })
}

// scheduleClose calls Close some time after the whole reply has been read, and sometimes Shutdown after that.
func (e *streamEnd) scheduleClose() {
	d := e.owner
	if e.isCloseScheduled || e.readSize < e.replySize || e.writtenSize < e.queuedSize {
		return
	}
	e.isCloseScheduled = true
	d.runAfter(d.drawDuration(0, drawItem(d.world, time.Millisecond, 3*time.Second)), func(now clock.Instant) {
		d.counts["closed streams"]++
		e.isWriteClosed = true
		e.stream.Close(now)
		if d.random.IntN(3) == 0 {
			d.runAfter(d.drawDuration(0, time.Second), e.stream.RequestImmediateAck)
		}
	})
}

func TestSimulationWithClose(t *testing.T) {
	runWorlds(t, 36, []string{"closed streams", "completed streams"}, func(seed uint64, isTraced bool) *world {
		return runSeed(t, runKinds, seed, isTraced, func(w *world) { w.closesAfterReply = true })
	})
}

var keptRequestPattern = pattern{earlySize: 256, replySize: 1000, isKeptOpen: true}

func TestCloseOfASoleStreamWaitsAtNoHop(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(keptRequestPattern)
	for range 20 {
		s.expectDelivery(opened.client, time.Second)
	}
	s.runFor(100 * time.Millisecond)
	opened.closeStream()
	s.waitUntil("both ends and the ingress have ended the stream", protocol.MaxBackgroundDelay/2, func() bool {
		return opened.hosts[0].hasReadEOF && opened.client.stream.HasEnded() && s.findRouter(1).node.Ingress.Stats().CircuitCount == 0
	})
}

// openStreamOnBusyHops returns an idle stream whose hops would delay a background frame.
func (s *script) openStreamOnBusyHops() *transfer {
	opened, other := s.openStream(keptRequestPattern), s.openStream(keptRequestPattern)
	for range 10 {
		s.expectDelivery(opened.client, time.Second)
		s.expectDelivery(other.client, time.Second)
	}
	s.runFor(100 * time.Millisecond)
	return opened
}

// A server may act only at EOF, or serve its next connection only then.
func TestCloseWaitsAtNoBusyHop(t *testing.T) {
	s := newScript(t)
	opened := s.openStreamOnBusyHops()
	opened.closeStream()
	s.waitUntil("the host reads EOF", protocol.MaxBackgroundDelay/4, func() bool { return opened.hosts[0].hasReadEOF })
}

func TestCloseReachesTheHostAfterItsClientExits(t *testing.T) {
	s := newScript(t)
	opened := s.openStreamOnBusyHops()
	// The report of the lost client also takes the other route, which is now faster.
	s.findHop(opened, 1).lineLatency += 20 * time.Millisecond
	opened.closeStream()
	s.client.crash(stateExited)
	s.waitUntil("the host reads EOF", protocol.MaxBackgroundDelay/2, func() bool { return opened.hosts[0].hasReadEOF })
}

// Shutdown repeats the close, which may reach the ingress after the acknowledgment has ended the circuit there.
func TestShutdownAfterCloseNeedsNoNewCircuit(t *testing.T) {
	for delay := time.Duration(0); delay < 5*protocol.MaxBackgroundDelay; delay += 150 * time.Millisecond {
		s := newScript(t)
		opened := s.openStreamOnBusyHops()
		before := s.countWork()
		opened.closeStream()
		s.runFor(delay)
		s.client.runStep(func(now clock.Instant) { opened.client.stream.RequestImmediateAck(now) })
		s.waitUntil("the client's stream ends", protocol.MaxBackgroundDelay/2, opened.client.stream.HasEnded)
		s.waitUntil("the ingress holds only the other circuit", time.Second, func() bool { return s.findRouter(1).node.Ingress.Stats().CircuitCount == 1 })
		if count, err := s.countWork().circuits-before.circuits, opened.client.stream.Err(); count != 0 || err != nil {
			t.Errorf("delay=%s: new_circuit_count=%d error=%v, expected 0 and nil", delay, count, err)
		}
	}
}

// A device of v0.4.1 ignores the flag, and would not learn that its circuit has ended.
func TestFinalFlagEndsNoCircuitThatItsClientHasNotClosed(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	s.runFor(time.Second)
	before := s.countWork()
	s.host.filter = func(conn *connection, sent frame) {
		if conn.classifyWrite(&sent) == causeSegment {
			sent.flags |= protocol.FlagFinal
		}
		conn.queue(sent)
	}
	for range 2 {
		s.expectDelivery(opened.hosts[0], 500*time.Millisecond)
	}
	if count := s.countWork().circuits - before.circuits; count != 0 {
		t.Errorf("new_circuit_count=%d, expected 0", count)
	}
}

func TestStreamResumesAfterAFalseFinalFlag(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	s.runFor(time.Second)
	before := s.countWork()
	ingress := s.findRouter(1)
	ingress.filter = func(conn *connection, sent frame) {
		if sent.kind == protocol.FrameChannel {
			sent.flags |= protocol.FlagFinal
			ingress.filter = nil
		}
		conn.queue(sent)
	}
	for range 2 {
		s.expectDelivery(opened.hosts[0], 500*time.Millisecond)
	}
	if count := s.countWork().circuits - before.circuits; count != 1 {
		t.Errorf("new_circuit_count=%d, expected 1", count)
	}
}

func TestDeviceClosesItsChannelAtAnIngressThatIgnoresTheFinalFlag(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(keptRequestPattern)
	s.findRouter(1).filter = func(conn *connection, sent frame) {
		message := new(wirev1.EdgeMessage)
		if conn.peer.owner == s.client.process && sent.kind == protocol.FrameMessage && message.UnmarshalVT(sent.payload) == nil && message.GetWelcome() != nil {
			message.GetWelcome().EndsFinalCircuits = false
			sent.payload = encode(message)
		}
		conn.queue(sent)
	}
	s.runFor(2 * protocol.DeviceKeepalive)
	s.writeCounts = map[writeCause]int{}
	opened.closeStream()
	s.runFor(time.Second)
	if count := s.writeCounts[causeCloseChannel]; count != 1 {
		t.Errorf("close_channel_count=%d, expected 1", count)
	}
}
