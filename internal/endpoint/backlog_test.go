package endpoint

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func isPing(frame testFrame) bool { return frame.flags&protocol.FlagPing != 0 }

func TestHostPostponesPingsBehindItsBacklog(t *testing.T) {
	for flags, shouldWait := range map[protocol.Flags]bool{backlogFlags: true, backlogFlags &^ protocol.FlagMarked: false, backlogFlags &^ protocol.FlagUrgent: false} {
		n := newNetwork(t, 1, Config{})
		_, host := n.connect(DialOptions{})
		probe := protocol.Header{Path: n.routes[0].path, Kind: protocol.KindMessage, Binding: n.listener.Binding()}
		body := encodeMessage(&wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_Probe{Probe: &wirev1.Probe{}}})
		if err := n.host.HandleRouted(n.now, flags, append(probe.Append(nil), body...)); err != nil {
			t.Fatal(err)
		}
		frames := n.capture()
		n.setRouteDown(protocol.RouteFirst, true)
		must(host.Write(n.now, []byte("push")))
		elapsed := n.runUntil(time.Minute, func() bool { return slices.ContainsFunc(*frames, isPing) })
		if hasWaited := elapsed > time.Second; hasWaited != shouldWait || elapsed > 5*time.Second {
			t.Errorf("flags=%07b: the first ping left after elapsed=%s", flags, elapsed)
		}
	}
}

func TestMarkedRequestCostsNoExtraFrame(t *testing.T) {
	countFrames := func(mark protocol.Flags) (frameCount int) {
		n := newNetwork(t, 1, Config{})
		client, host := n.connect(DialOptions{})
		n.run(time.Second)
		n.intercept = func(frame *testFrame) bool {
			frame.flags |= mark
			frameCount++
			return true
		}
		must(client.Write(n.now, []byte("request")))
		n.runUntil(time.Second, host.IsReadable)
		must(host.Write(n.now, []byte("reply")))
		n.run(time.Second)
		return frameCount
	}
	if markedCount, plainCount := countFrames(protocol.FlagMarked), countFrames(0); markedCount != 2 || plainCount != 2 {
		t.Errorf("frame_count=%d with marks and %d without, expected 2", markedCount, plainCount)
	}
}
