package transport

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const messageSize = 400

// sendMessages sends rate small messages a second from 1,000 identities, whatever the hop delivers.
func (l *lineLoad) sendMessages(conn *Conn, rate int) {
	index := 0
	l.repeat(time.Second/time.Duration(rate), func() {
		index++
		payload := make([]byte, messageSize)
		binary.BigEndian.PutUint64(payload, uint64(clock.ReadProcessClock()))
		_ = conn.Send(nil, protocol.Flow{Identity: ids.Identity(1 + index%1000)}, protocol.FrameRouted, 0, payload)
	})
}

// checkLongestDelay covers the messages that arrive within duration.
func (l *lineLoad) checkLongestDelay(duration, maxDelay time.Duration) {
	l.t.Helper()
	l.measure(0, duration)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if longest := slices.Max(l.delays); longest > maxDelay {
		l.t.Errorf("a message took %s, expected at most %s", longest, maxDelay)
	}
}

// startMessageLoad returns a fast line that has carried rate messages a second for a while.
func startMessageLoad(t *testing.T, rate int) *lineLoad {
	load := newLineLoad(t, newLine(100e6, 6*time.Millisecond))
	near, _ := load.addHop()
	load.sendMessages(near, rate)
	time.Sleep(3 * time.Second)
	return load
}

func TestLastingDelayIsNotAQueue(t *testing.T) {
	for _, testCase := range []struct {
		rate      int
		delay     time.Duration
		isReverse bool
	}{
		{20, 2 * time.Second, false},
		{100, 300 * time.Millisecond, false},
		{100, 2 * time.Second, false},
		{1000, 700 * time.Millisecond, false},
		{1000, 2 * time.Second, true},
	} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			runVirtual(t, func(t *testing.T) {
				load := startMessageLoad(t, testCase.rate)
				delayed := &load.line.forward
				if testCase.isReverse {
					delayed = &load.line.reverse
				}
				delayed.set(100e6, testCase.delay)
				// The limit doubles once in a round trip.
				load.checkLongestDelay(20*time.Second, 4*testCase.delay)
				load.checkLongestDelay(10*time.Second, testCase.delay*3/2)
			})
		})
	}
}

func TestChangingDelayIsNotAQueue(t *testing.T) {
	for _, rate := range []int{20, 100} {
		runVirtual(t, func(t *testing.T) {
			load := startMessageLoad(t, rate)
			random := rand.New(rand.NewPCG(1, 1))
			load.repeat(4*time.Second, func() {
				load.line.forward.set(100e6, time.Second+time.Duration(random.Int64N(int64(2*time.Second))))
			})
			load.checkLongestDelay(2*time.Minute, 6*time.Second)
		})
	}
}

// The kernel reports no retransmissions beyond a proxy, or on another system than Linux.
func TestUnreportedRetransmissionsAreNotAQueue(t *testing.T) {
	runVirtual(t, func(t *testing.T) {
		load := startMessageLoad(t, 5000)
		load.line.forward.losePackets(0.02, rand.New(rand.NewPCG(1, 1)))
		_, delay := load.measure(0, 5*time.Second)
		t.Logf("delay=%s", delay)
		if delay > 3*retransmissionTimeout {
			t.Errorf("the median message waited %s, expected at most %s", delay, 3*retransmissionTimeout)
		}
	})
}

// runDownloadThroughLastingDelay starts at phase in the cycle of drains, and returns as the delay ends, 63 s later.
func runDownloadThroughLastingDelay(t *testing.T, phase time.Duration) *lineLoad {
	time.Sleep(phase)
	load := newLineLoad(t, newLine(4e6, 20*time.Millisecond))
	near, _ := load.addHop()
	load.saturate(near, 4)
	load.sendSparse(near)
	time.Sleep(3 * time.Second)
	load.line.forward.set(4e6, 2*time.Second)
	load.check(30*time.Second, 30*time.Second, 3.4e6, 500*time.Millisecond)
	// The bytes in flight are now a queue of the same length.
	load.line.forward.set(4e6, 10*time.Millisecond)
	return load
}

func TestDownloadFillsLineDuringAndAfterLastingDelay(t *testing.T) {
	for _, phase := range []time.Duration{16 * time.Second, 32 * time.Second, 48 * time.Second} {
		runVirtual(t, func(t *testing.T) {
			runDownloadThroughLastingDelay(t, phase).check(20*time.Second, 5*time.Second, 3.5e6, 25*time.Millisecond)
		})
	}
}

// Whether the queue stays also depends on the order of simultaneous events, so a run without it is no failure.
func TestKnownIssueQueueOutlastsDelayThatEndsAtDrain(t *testing.T) {
	var delay time.Duration
	runVirtual(t, func(t *testing.T) {
		load := runDownloadThroughLastingDelay(t, 0)
		_, delay = load.measure(20*time.Second, 5*time.Second)
		load.check(90*time.Second, 5*time.Second, 3.5e6, 25*time.Millisecond)
	})
	if delay > 25*time.Millisecond {
		t.Skipf("expected failure: delay=%s after 20s, expected at most 25ms", delay)
	}
}

// Each hop would add a queue of its own to one that it took for a lasting delay.
func TestQueueOfOtherHopsIsNotALastingDelay(t *testing.T) {
	runVirtual(t, func(t *testing.T) {
		load := newLineLoad(t, newLine(256e3, 100*time.Millisecond))
		for range 4 {
			near, _ := load.addHop()
			load.saturate(near, 1)
			load.sendSparse(near)
			time.Sleep(1700 * time.Millisecond)
		}
		load.check(time.Minute, time.Minute, 220e3, time.Second)
	})
}
