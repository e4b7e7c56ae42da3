package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	bulkFrameSize = 8 << 10
	echoInterval  = 47 * time.Millisecond
)

var testLimits = Limits{MaxFrameSize: 4 << 20, MaxQueueSize: 16 << 20}

// lineLoad runs saturated hops over one line, in virtual time.
type lineLoad struct {
	t       *testing.T
	line    *line
	ctx     context.Context
	workers sync.WaitGroup
	// receivedSize counts the forward bulk payload.
	receivedSize atomic.Int64

	mutex sync.Mutex
	// delays holds the one-way times of the sparse flow.
	delays []time.Duration
}

func newLineLoad(t *testing.T, shared *line) *lineLoad {
	load := &lineLoad{t: t, line: shared, ctx: t.Context()}
	t.Cleanup(func() {
		load.workers.Wait()
		// This lets the timers of closed connections fire.
		time.Sleep(time.Minute)
	})
	return load
}

func (l *lineLoad) repeat(interval time.Duration, action func()) {
	l.workers.Go(func() {
		for ; l.ctx.Err() == nil; time.Sleep(interval) {
			action()
		}
	})
}

// addHop returns the ends of a new connection, whose handshake took the line's round trip.
func (l *lineLoad) addHop() (near, far *Conn) {
	nearEnd, farEnd := l.line.connect()
	near = NewConn(nearEnd, testLimits)
	far = NewConn(farEnd, testLimits)
	context.AfterFunc(l.ctx, near.Close)
	for _, conn := range []*Conn{near, far} {
		conn.window.limit.baseRoundTrip = l.line.forward.delay + l.line.reverse.delay
		l.workers.Go(func() {
			for frame, err := conn.ReadFrame(); err == nil; frame, err = conn.ReadFrame() {
				if conn == far {
					l.record(frame)
				}
			}
		})
	}
	return near, far
}

func (l *lineLoad) record(frame Frame) {
	if len(frame.Payload) == bulkFrameSize {
		l.receivedSize.Add(bulkFrameSize)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.delays = append(l.delays, clock.ReadProcessClock().Sub(clock.Instant(binary.BigEndian.Uint64(frame.Payload))))
}

// saturate keeps a backlog of flowCount flows of one identity on conn.
func (l *lineLoad) saturate(conn *Conn, flowCount int) {
	payload := make([]byte, bulkFrameSize)
	index := 0
	l.repeat(10*time.Millisecond, func() {
		for conn.QueueSize() < 1<<20 {
			index++
			if conn.Send(nil, protocol.Flow{Identity: 1, Circuit: uint64(1 + index%flowCount)}, protocol.FrameRouted, 0, payload) != nil {
				return
			}
		}
	})
}

// sendSparse sends small frames in the identity of the bulk flows.
func (l *lineLoad) sendSparse(conn *Conn) {
	l.repeat(max(echoInterval, 4*l.line.forward.delay), func() {
		_ = conn.Send(nil, protocol.Flow{Identity: 1}, protocol.FrameRouted, 0, binary.BigEndian.AppendUint64(nil, uint64(clock.ReadProcessClock())))
	})
}

// measure returns the goodput in bits per second, and the sparse flow's median wait in queues.
func (l *lineLoad) measure(warmUp, duration time.Duration) (goodput float64, queueDelay time.Duration) {
	time.Sleep(warmUp)
	l.receivedSize.Store(0)
	l.mutex.Lock()
	l.delays = nil
	l.mutex.Unlock()
	time.Sleep(duration)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.delays) == 0 {
		l.t.Fatal("no frame of the sparse flow arrived")
	}
	slices.Sort(l.delays)
	return float64(l.receivedSize.Load()) * 8 / duration.Seconds(), l.delays[len(l.delays)/2] - l.line.forward.getDelay()
}

func (l *lineLoad) check(warmUp, duration time.Duration, minGoodput float64, maxDelay time.Duration) {
	l.t.Helper()
	goodput, delay := l.measure(warmUp, duration)
	l.t.Logf("goodput=%.1f%% of the line, delay=%s", 100*goodput/l.line.forward.bitsPerSecond, delay)
	if goodput < minGoodput || delay > maxDelay {
		l.t.Errorf("goodput=%.0f bit/s delay=%s, expected at least %.0f and at most %s", goodput, delay, minGoodput, maxDelay)
	}
}

func TestFastHopKeepsAShortQueueForAnotherIdentity(t *testing.T) {
	const bitsPerSecond = 400e6
	runVirtual(t, func(t *testing.T) {
		load := newLineLoad(t, newLine(bitsPerSecond, 40*time.Microsecond))
		conn, _ := load.addHop()
		load.saturate(conn, 64)
		load.repeat(echoInterval, func() {
			_ = conn.Send(nil, protocol.Flow{Identity: 2}, protocol.FrameRouted, 0, binary.BigEndian.AppendUint64(nil, uint64(clock.ReadProcessClock())))
		})
		load.check(300*time.Millisecond, time.Second, 0.9*bitsPerSecond, 2*time.Millisecond)
	})
}

func TestSaturatedLineStaysFullWithAShortQueue(t *testing.T) {
	for _, testCase := range []struct {
		bitsPerSecond       float64
		roundTrip           time.Duration
		hopCount, flowCount int
		isBidirectional     bool
		maxDelay            time.Duration
	}{
		{2e6, 20 * time.Millisecond, 1, 100, false, 25 * time.Millisecond},
		{2e6, 20 * time.Millisecond, 3, 100, false, 45 * time.Millisecond},
		{2e6, 20 * time.Millisecond, 1, 1, true, 30 * time.Millisecond},
		{20e6, 2 * time.Millisecond, 1, 64, false, 15 * time.Millisecond},
		{20e6, 20 * time.Millisecond, 3, 64, false, 15 * time.Millisecond},
		{20e6, 20 * time.Millisecond, 1, 64, true, 30 * time.Millisecond},
		{50e6, 70 * time.Millisecond, 1, 1, false, 20 * time.Millisecond},
		{7e6, 40 * time.Millisecond, 1, 64, true, 30 * time.Millisecond},
		{10e6, 20 * time.Millisecond, 3, 64, true, 30 * time.Millisecond},
		{1e6, 600 * time.Millisecond, 1, 4, false, 150 * time.Millisecond},
	} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			t.Parallel()
			runVirtual(t, func(t *testing.T) {
				load := newLineLoad(t, newLine(testCase.bitsPerSecond, testCase.roundTrip))
				for range testCase.hopCount {
					near, far := load.addHop()
					load.saturate(near, testCase.flowCount)
					load.sendSparse(near)
					if testCase.isBidirectional {
						load.saturate(far, testCase.flowCount)
					}
					time.Sleep(700 * time.Millisecond)
				}
				duration := max(4*time.Second, 20*testCase.roundTrip)
				// Packet headers take 3.5% of the line, and the other direction's acknowledgments up to 5%.
				// The rest is a margin for the order in which goroutines run.
				minShare := 0.9
				if testCase.isBidirectional {
					minShare = 0.8
				}
				load.check(2*duration, duration, minShare*testCase.bitsPerSecond, testCase.maxDelay)
			})
		})
	}
}

func TestLimitFollowsTheLine(t *testing.T) {
	runVirtual(t, func(t *testing.T) {
		load := newLineLoad(t, newLine(20e6, 20*time.Millisecond))
		near, _ := load.addHop()
		load.saturate(near, 4)
		load.sendSparse(near)
		time.Sleep(2 * time.Second)
		load.line.forward.set(2e6, 10*time.Millisecond)
		load.check(2*time.Second, 3*time.Second, 1.75e6, 25*time.Millisecond)
		load.line.forward.set(30e6, 10*time.Millisecond)
		load.check(time.Second, 2*time.Second, 26e6, 15*time.Millisecond)
		// A longer route looks like a queue that no drain removes.
		load.line.forward.set(30e6, 40*time.Millisecond)
		load.check(3*time.Second, 2*time.Second, 24e6, 40*time.Millisecond)
	})
}

// Wi-Fi and a busy processor delay packets without any queue that the hop could shorten.
func TestStallsAreNotAQueue(t *testing.T) {
	checkStalls(t, 100*time.Millisecond, 25*time.Millisecond, 16e6, 100*time.Millisecond)
	checkStalls(t, 5*time.Millisecond, 40*time.Millisecond, 12e6, 500*time.Millisecond)
}

func checkStalls(t *testing.T, meanRunTime, meanStallTime time.Duration, minGoodput float64, maxDelay time.Duration) {
	runVirtual(t, func(t *testing.T) {
		stalling := newLine(20e6, 20*time.Millisecond)
		for index, direction := range []*bottleneck{&stalling.forward, &stalling.reverse} {
			direction.meanRunTime = meanRunTime
			direction.meanStallTime = meanStallTime
			direction.stalls = rand.New(rand.NewPCG(1, uint64(index)))
			direction.stallEnd = time.Now()
		}
		load := newLineLoad(t, stalling)
		near, _ := load.addHop()
		load.saturate(near, 4)
		load.sendSparse(near)
		load.check(4*time.Second, 10*time.Second, minGoodput, maxDelay)
	})
}

func TestHopCompetesWithTrafficThatKeepsAQueue(t *testing.T) {
	runVirtual(t, func(t *testing.T) {
		load := newLineLoad(t, newLine(10e6, 20*time.Millisecond))
		near, _ := load.addHop()
		load.saturate(near, 4)
		load.sendSparse(near)
		time.Sleep(2 * time.Second)

		// The competitor is a TCP connection with 50 packets in flight, which is three times what the line holds.
		var isCompeting atomic.Bool
		isCompeting.Store(true)
		for range 50 {
			load.workers.Go(func() {
				for isCompeting.Load() {
					time.Sleep(time.Until(load.line.forward.schedule(packetSize)) + load.line.reverse.delay)
				}
			})
		}
		load.check(3*time.Second, 4*time.Second, 2.5e6, 150*time.Millisecond)
		isCompeting.Store(false)
		load.check(3*time.Second, 2*time.Second, 8.7e6, 20*time.Millisecond)
	})
}

// The sender's liveness probes wait behind its data, so it must hear from the receiver meanwhile.
func TestSenderHearsFromPeerOnAThinLine(t *testing.T) {
	runVirtual(t, func(t *testing.T) {
		load := newLineLoad(t, newLine(64e3, 100*time.Millisecond))
		near, _ := load.addHop()
		load.saturate(near, 1)
		load.sendSparse(near)
		for range 300 {
			time.Sleep(100 * time.Millisecond)
			if silence := clock.ReadProcessClock().Sub(near.LastReceived()); silence > 700*time.Millisecond {
				t.Fatalf("the sender heard nothing for %s", silence)
			}
		}
		load.check(0, 30*time.Second, 54e3, time.Second)
	})
}

func TestWaitForTheReadersCPUIsNotAQueue(t *testing.T) {
	const wait = 200 * time.Millisecond
	computeSize := func(lateness queueDelays) int {
		limit := newInFlightLimit(time.Millisecond)
		for now := clock.Instant(time.Second); now < clock.Instant(20*time.Second); now = now.Add(wait / 4) {
			limit.recordIdentity(now, 1)
			limit.recordIdentity(now, 2)
			sample := &delaySample{probe: probe{inFlight: limit.size, sentAt: now.Add(-wait)}, answeredAt: now, arrivalUs: toMicroseconds(now), lateness: lateness}
			limit.observe(sample, func() (kernelState, bool) { return kernelState{}, false })
		}
		return limit.size
	}
	if late, queued := computeSize(queueDelays{forward: wait}), computeSize(queueDelays{}); late < 256<<10 || queued > 16<<10 {
		t.Errorf("the limit is %d with a late reader and %d with a queue, expected over 256 KiB and under 16 KiB", late, queued)
	}
}

func TestRecoveryFromLossIsNotAQueue(t *testing.T) {
	const roundTrip = 70 * time.Millisecond
	computeSize := func(isRetransmitting bool) int {
		limit := newInFlightLimit(roundTrip)
		limit.size = 1 << 20
		var kernel kernelState
		for now := clock.Instant(time.Second); now < clock.Instant(2*time.Second); now = now.Add(10 * time.Millisecond) {
			if isRetransmitting {
				kernel.retransmissionCount++
			}
			sample := &delaySample{probe: probe{inFlight: min(limit.size, 1<<20), sentAt: now.Add(-2 * roundTrip)}, answeredAt: now, arrivalUs: toMicroseconds(now)}
			limit.observe(sample, func() (kernelState, bool) { return kernel, true })
		}
		return limit.size
	}
	if lossy, queued := computeSize(true), computeSize(false); lossy < 1<<20 || queued > 1<<19 {
		t.Errorf("the limit is %d with loss and %d with a queue, expected it to fall from %d only with the queue", lossy, queued, 1<<20)
	}
}
