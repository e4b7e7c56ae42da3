package dataplane

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// writeCause classifies the first frame of a socket write.
type writeCause string

const (
	causeOpen           writeCause = "open"
	causeSegment        writeCause = "segment"
	causeProbe          writeCause = "probe"
	causeAcknowledgment writeCause = "acknowledgment"
	causeCloseChannel   writeCause = "CloseChannel"
	causeOther          writeCause = "other"
)

// countWrite counts a write unless an earlier frame of the same batch has caused one.
func (c *connection) countWrite(sent *frame) {
	if c.owner.writeCounts != nil && c.writtenBatch != c.owner.batchCount {
		c.writtenBatch = c.owner.batchCount
		c.owner.writeCounts[c.classifyWrite(sent)]++
	}
}

func (c *connection) classifyWrite(sent *frame) writeCause {
	var channel protocol.ChannelHeader
	var header protocol.Header
	switch sent.kind {
	case protocol.FrameChannel:
		if must(channel.Parse(sent.payload)); channel.IsOpen {
			return causeOpen
		}
		return causeSegment
	case protocol.FrameRouted:
		return classifyRoutedWrite(&header, must(header.Parse(sent.payload)))
	case protocol.FrameMessage:
		if message := new(wirev1.DeviceMessage); c.owner.device != nil && message.UnmarshalVT(sent.payload) == nil && message.GetClose() != nil {
			return causeCloseChannel
		}
	}
	return causeOther
}

func classifyRoutedWrite(header *protocol.Header, body []byte) writeCause {
	message := new(wirev1.CircuitMessage)
	switch {
	case header.Kind == protocol.KindOpen:
		return causeOpen
	case header.Kind == protocol.KindSegment:
		return causeSegment
	case message.UnmarshalVT(body) != nil:
	case message.GetProbe() != nil:
		return causeProbe
	case message.GetAcknowledgment() != nil:
		return causeAcknowledgment
	}
	return causeOther
}

// closeStream is the client's Close.
func (t *transfer) closeStream() {
	t.client.isWriteClosed = true
	t.client.owner.runStep(func(now clock.Instant) { t.client.stream.Close(now) })
}

var keptRequestPattern = pattern{earlySize: 256, replySize: 1000, isKeptOpen: true}

// A route has 4 hops. The open takes two routes, and the reply one. The close and its acknowledgment share other writes, except on the device's hop.
func TestWritesForEachConnect(t *testing.T) {
	const connectCount, interval = 400, 50 * time.Millisecond
	s := newScript(t, addClients(maxDeviceCount-2))
	for _, client := range s.clients {
		client.dial("alpha", requestPattern)
	}
	s.runFor(5 * time.Second)
	s.writeCounts = map[writeCause]int{}
	for index := range connectCount {
		started := s.clients[index%len(s.clients)].dial("alpha", keptRequestPattern)
		s.schedule(s.drawDuration(time.Second, 2*time.Second), started.closeStream)
		s.runFor(interval)
	}
	s.runFor(4 * time.Second)
	if count := s.findRouter(1).node.Ingress.Stats().CircuitCount; count != 0 {
		t.Errorf("circuit_count=%d, expected 0", count)
	}
	for cause, limit := range map[writeCause]float64{
		causeOpen: 7, causeSegment: 5.5, causeProbe: 0.7, causeAcknowledgment: 1, causeCloseChannel: 0, causeOther: 9,
	} {
		average := float64(s.writeCounts[cause]) / connectCount
		t.Logf("%s: %.2f", cause, average)
		if average > limit {
			t.Errorf("cause=%s writes_per_connect=%.2f, expected at most %.2f", cause, average, limit)
		}
	}
}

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

func TestCloseReachesTheHostAfterItsClientExits(t *testing.T) {
	s := newScript(t)
	opened, other := s.openStream(keptRequestPattern), s.openStream(keptRequestPattern)
	// Two streams make each hop busy.
	for range 10 {
		s.expectDelivery(opened.client, time.Second)
		s.expectDelivery(other.client, time.Second)
	}
	s.runFor(100 * time.Millisecond)
	opened.closeStream()
	s.client.crash(stateExited)
	if elapsed := s.waitUntil("the host reads EOF", 3*time.Second, func() bool { return opened.hosts[0].hasReadEOF }); elapsed > 4*protocol.MaxBackgroundDelay {
		t.Errorf("elapsed=%s, expected at most one background delay for each hop", elapsed)
	}
}

func TestStreamResumesAfterAFalseFinalFlag(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	s.runFor(time.Second)
	before := s.countWork()
	s.host.filter = func(conn *connection, sent frame) {
		if conn.classifyWrite(&sent) == causeSegment {
			sent.flags |= protocol.FlagFinal
			s.host.filter = nil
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
