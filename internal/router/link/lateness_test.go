package link

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

func TestLinkOutlastsTheLatenessOfEitherEnd(t *testing.T) {
	const lateness = time.Second
	for name, testCase := range map[string]struct {
		prepare    func(f *fixture)
		isExpected bool
	}{
		"both are on time":    {func(*fixture) {}, false},
		"this router is late": {func(f *fixture) { f.Timers.Lateness.Record(f.now, lateness) }, true},
		"the peer is late": {func(f *fixture) {
			heartbeat := binary.BigEndian.AppendUint16(make([]byte, heartbeatSize), uint16(4*lateness.Milliseconds()))
			f.Receive(f.now, f.neighbors[4].link, protocol.FrameHeartbeat, 0, heartbeat)
		}, true},
	} {
		f := newFixture(t, false)
		peer := f.neighbors[4]
		peer.isSilent = true
		testCase.prepare(f)
		peer.link.probeIfSilent(f.now)
		if f.runFor(lateness); peer.link.isUp != testCase.isExpected {
			t.Errorf("%s: is_up=%t after %s of silence, expected %t", name, peer.link.isUp, lateness, testCase.isExpected)
		}
		if f.runFor(4 * lateness); peer.link.isUp {
			t.Errorf("%s: the link is up after %s of silence", name, 5*lateness)
		}
	}
}

func TestQueueOfOwnTransferMakesNoLinkSlow(t *testing.T) {
	for name, testCase := range map[string]struct {
		delay                  time.Duration
		sentSize, receivedSize int
		isSlow                 bool
	}{
		"upload":                  {delay: 80 * time.Millisecond, sentSize: 16 << 10},
		"download":                {delay: 80 * time.Millisecond, receivedSize: 16 << 10},
		"queue of other traffic":  {delay: 80 * time.Millisecond, sentSize: 100, receivedSize: 100, isSlow: true},
		"retransmission timeouts": {delay: 200 * time.Millisecond, sentSize: 16 << 10, isSlow: true},
	} {
		f := newFixture(t, false)
		f.Random = rand.New(rand.NewPCG(1, 1))
		peer := f.neighbors[4]
		peer.queueDelay = testCase.delay
		outbound, outboundErr := protocol.NewPath[uint32](2, 4)
		inbound, inboundErr := protocol.NewPath[uint32](4, 2)
		if outboundErr != nil || inboundErr != nil {
			t.Fatal(outboundErr, inboundErr)
		}
		received := protocol.Header{Path: inbound, Kind: protocol.KindMessage}
		for range 10 {
			peer.link.sendProbe(f.now)
			f.Send(f.now, 0, &protocol.Header{Path: outbound, Kind: protocol.KindMessage}, make([]byte, testCase.sentSize))
			f.Receive(f.now, peer.link, protocol.FrameRouted, 0, append(received.Append(nil), make([]byte, testCase.receivedSize)...))
			f.runFor(testCase.delay + time.Millisecond)
		}
		if isSlow := len(f.ListSlowPeers()) > 0; isSlow != testCase.isSlow {
			t.Errorf("%s: is_slow=%t, expected %t", name, isSlow, testCase.isSlow)
		}
	}
}
