package link

import (
	"encoding/binary"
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
