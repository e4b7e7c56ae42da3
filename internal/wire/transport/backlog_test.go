package transport

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// countAdmitted offers ten times shedRatio frames with flags.
func (s *testScheduler) countAdmitted(flags protocol.Flags) (admittedCount, markedCount int) {
	for range 10 * shedRatio {
		if frame := (queuedFrame{flags: flags}); s.backlog.admitFrame(s.now, &frame) {
			admittedCount++
			markedCount += int(frame.flags & protocol.FlagMarked / protocol.FlagMarked)
		}
	}
	return admittedCount, markedCount
}

func TestOnlyLastingBacklogOfManyIdentitiesSheds(t *testing.T) {
	for name, testCase := range map[string]struct {
		identityCount, frameSize int
		wait                     time.Duration
		flags                    protocol.Flags
		isShed                   bool
	}{
		"backlog":                 {minBacklogCount, 100, standingDuration, protocol.FlagSheddable, true},
		"frame without the flag":  {minBacklogCount, 100, time.Second, protocol.FlagRepair | protocol.FlagUrgent, false},
		"burst":                   {minBacklogCount, 100, standingDuration - 1, protocol.FlagSheddable, false},
		"flood of few identities": {minBacklogCount - 1, 100, time.Second, protocol.FlagSheddable, false},
		"uploads":                 {100, 16 << 10, time.Second, protocol.FlagSheddable, false},
	} {
		s := newTestScheduler()
		for index := range 2 * testCase.identityCount {
			s.add(protocol.Flow{Identity: ids.Identity(1 + index/2), Circuit: uint64(index)}, 0, testCase.frameSize, 3)
		}
		s.now = s.now.Add(testCase.wait)
		expectedAdmitted, expectedMarked := 10*shedRatio, 0
		if testCase.isShed {
			expectedAdmitted, expectedMarked = 10, 10
		}
		if admittedCount, markedCount := s.countAdmitted(testCase.flags); admittedCount != expectedAdmitted || markedCount != expectedMarked {
			t.Errorf("%s: admitted_count=%d marked_count=%d, expected %d and %d", name, admittedCount, markedCount, expectedAdmitted, expectedMarked)
		}
	}
}

func TestBacklogEndsWithItsLastFrame(t *testing.T) {
	s := newTestScheduler()
	for identity := range ids.Identity(minBacklogCount) {
		s.add(protocol.Flow{Identity: identity}, 0, 100, 1)
	}
	s.now = s.now.Add(time.Second)
	s.run((minBacklogCount - 1) * (headerSize + 100))
	if admittedCount, _ := s.countAdmitted(protocol.FlagSheddable); admittedCount != 10 {
		t.Errorf("with one frame left: admitted_count=%d, expected 10", admittedCount)
	}
	s.dropCircuit(newCircuitPath(s.flows[minBacklogCount-1], 0))
	if admittedCount, _ := s.countAdmitted(protocol.FlagSheddable); admittedCount != 10*shedRatio {
		t.Errorf("with none left: admitted_count=%d, expected %d", admittedCount, 10*shedRatio)
	}
}

func TestSendShedsWhilePeerDoesNotRead(t *testing.T) {
	socket, peer := net.Pipe()
	defer peer.Close()
	conn := NewConn(socket, Limits{MaxFrameSize: 1 << 10, MaxQueueSize: 16 << 20})
	defer conn.Close()
	for identity := range ids.Identity(500) {
		mustSucceed(t, conn.Send(nil, protocol.Flow{Identity: identity}, protocol.FrameRouted, 0, make([]byte, 1000)))
	}
	time.Sleep(standingDuration)
	if err := conn.Send(nil, protocol.Flow{Identity: 1}, protocol.FrameRouted, protocol.FlagUrgent|protocol.FlagSheddable, []byte{1}); !errors.Is(err, ErrQueueFull) {
		t.Errorf("Send returned %v, expected %v", err, ErrQueueFull)
	}
	mustSucceed(t, conn.Send(nil, protocol.Flow{Identity: 1}, protocol.FrameRouted, protocol.FlagUrgent, []byte{1}))
}
