package dataplane

import (
	"testing"
	"time"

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

// A route has 4 hops. The open takes two routes, and the reply and the close one each. The close's acknowledgment shares other writes, except on the device's hop.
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
		causeOpen: 7, causeSegment: 8.5, causeProbe: 0.7, causeAcknowledgment: 1, causeCloseChannel: 0, causeOther: 9,
	} {
		average := float64(s.writeCounts[cause]) / connectCount
		t.Logf("%s: %.2f", cause, average)
		if average > limit {
			t.Errorf("cause=%s writes_per_connect=%.2f, expected at most %.2f", cause, average, limit)
		}
	}
}
