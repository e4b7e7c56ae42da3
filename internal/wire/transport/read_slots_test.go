package transport

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

func TestReadSlotsBoundReadersAndOutlastNone(t *testing.T) {
	const slotCount, connectionCount = 2, 10
	slots, release := make(ReadSlots, slotCount), make(chan struct{})
	limits := Limits{MaxFrameSize: 1 << 10, MaxQueueSize: 1 << 20}
	var handledCount atomic.Int32
	var readers sync.WaitGroup
	for range connectionCount {
		near, far := net.Pipe()
		sender, receiver := NewConn(near, limits), NewConn(far, limits)
		defer sender.Close()
		receiver.UseReadSlots(slots)
		readers.Go(func() {
			_ = receiver.ReadFrames(func(Frame) error {
				handledCount.Add(1)
				<-release
				return net.ErrClosed
			})
		})
		if err := sender.Send(nil, protocol.Flow{}, protocol.FrameChannel, 0, []byte("frame")); err != nil {
			t.Fatal(err)
		}
	}
	for handledCount.Load() < slotCount {
		time.Sleep(time.Millisecond)
	}
	if time.Sleep(50 * time.Millisecond); handledCount.Load() != slotCount {
		t.Errorf("handled_count=%d at once, expected %d", handledCount.Load(), slotCount)
	}
	close(release)
	if readers.Wait(); len(slots) != 0 || handledCount.Load() != connectionCount {
		t.Errorf("held_count=%d handled_count=%d after the readers' end, expected 0 and %d", len(slots), handledCount.Load(), connectionCount)
	}
}

func TestBusyReaderGivesUpSlotWithinOneRead(t *testing.T) {
	const frameCount = 8 * maxSlotFrameCount
	slots, limits := make(ReadSlots, 1), Limits{MaxFrameSize: 1 << 10, MaxQueueSize: 1 << 20}
	sender, receiver := connectPair(t, limits)
	receiver.UseReadSlots(slots)
	var batch Batch
	for range frameCount {
		mustSucceed(t, sender.Send(&batch, protocol.Flow{}, protocol.FrameChannel, 0, []byte("frame")))
	}
	batch.Flush()

	// Each frame gives another reader the time to ask for the slot.
	handledCount, overtakenAt := 0, make(chan int, 1)
	_ = receiver.ReadFrames(func(Frame) error {
		if handledCount++; handledCount == 1 {
			go func() {
				slots <- struct{}{}
				overtakenAt <- handledCount
				<-slots
			}()
		}
		if handledCount == frameCount {
			return net.ErrClosed
		}
		time.Sleep(2 * time.Millisecond)
		return nil
	})
	if count := <-overtakenAt; count == frameCount {
		t.Errorf("the other reader waited for all of frame_count=%d", count)
	}
}
