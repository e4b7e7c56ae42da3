package egress

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// The listener is withdrawn while a frame waits for its verdict, and binds again long after the sender has given up.
func TestFrameHeldForEarlierBindReachesNoHost(t *testing.T) {
	e := startEgress(t, &judgingController{status: &wirev1.Status{Ready: true, Index: 2}, delay: time.Millisecond})
	host := &countingHost{}
	bind := func() { e.terminators.Set(7, &terminator{presence: &wirev1.Presence{Binding: 7}, host: NewHost(host)}) }
	header := &protocol.Header{Kind: protocol.KindSegment, Binding: 7, Identity: 5, Index: 2}
	bind()
	e.HandleFrame(e.now, 0, header, nil)
	e.terminators.Delete(7)
	e.runFor(30 * time.Second)
	bind()
	e.HandleFrame(e.now, 0, header, nil)
	if e.runFor(time.Second); host.frameCount != 1 {
		t.Errorf("frame_count=%d, expected only the frame that followed the second bind", host.frameCount)
	}
}
