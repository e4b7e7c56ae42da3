package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
)

const (
	// ratePerSender is well below what one goroutine can send.
	ratePerSender = 12_500
	// minSendPause bounds a sender's timer wake-ups. It adds up to that much latency.
	minSendPause = 200 * time.Microsecond
	drainTimeout = 30 * time.Second
)

// stream starts one operation without blocking. It is safe for concurrent use.
type stream func(random *rand.Rand, started operation)

type backgroundStream struct {
	name   string
	stream stream
	rate   float64
}

// load is a measured stream and others that run beside it at fixed rates.
type load struct {
	measured   stream
	background []backgroundStream
	// initialRate is where a search starts, per processor of the server.
	initialRate float64
	// statusGap, if set, is the longest time between two Status messages on one connection.
	statusGap *atomic.Int64
}

type phase struct {
	rate     float64
	duration time.Duration
}

// offerLoad runs phases back to back, and waits for every answer. The caller has called prepareHeap.
func (b *benchmark) offerLoad(ctx context.Context, offered load, phases ...phase) (*recorder, error) {
	var duration time.Duration
	for _, next := range phases {
		duration += next.duration
	}
	var senders sync.WaitGroup
	var recorders []*recorder
	startedAt := clock.ReadProcessClock().Add(10 * time.Millisecond)
	startStream := func(issue stream, phases []phase) *recorder {
		outcomes := &recorder{startedAt: startedAt, windows: make([]window, duration/windowLength+1)}
		recorders = append(recorders, outcomes)
		senderCount := 1 + int(phases[0].rate/ratePerSender)
		for range senderCount {
			b.senderCount++
			random := b.cluster.plan.NewRandom("arrivals", b.senderCount)
			senders.Go(func() { runSender(ctx, issue, outcomes, random, phases, senderCount) })
		}
		return outcomes
	}
	measured := startStream(offered.measured, phases)
	background := map[string]*recorder{}
	for _, other := range offered.background {
		background[other.name] = startStream(other.stream, []phase{{other.rate, duration}})
	}
	measured.background = background
	senders.Wait()
	deadline := time.Now().Add(drainTimeout)
	for _, outcomes := range recorders {
		for outcomes.pendingCount.Load() > 0 && process.Sleep(ctx, 5*time.Millisecond) {
			if time.Now().After(deadline) {
				return nil, fmt.Errorf("%d requests have no answer after %s", outcomes.pendingCount.Load(), drainTimeout)
			}
		}
		if err := outcomes.wrongAnswer.Load(); err != nil {
			return nil, *err
		}
	}
	return measured, ctx.Err()
}

// runSender issues one of senderCount independent Poisson processes.
func runSender(ctx context.Context, issue stream, outcomes *recorder, random *rand.Rand, phases []phase, senderCount int) {
	phaseEnd := outcomes.startedAt
	for _, current := range phases {
		dueAt, meanGap := phaseEnd, float64(time.Second)*float64(senderCount)/current.rate
		phaseEnd = phaseEnd.Add(current.duration)
		for ctx.Err() == nil {
			if dueAt = dueAt.Add(time.Duration(random.ExpFloat64() * meanGap)); dueAt >= phaseEnd {
				break
			}
			now := clock.ReadProcessClock()
			if now < dueAt {
				time.Sleep(max(dueAt.Sub(now), minSendPause))
				now = clock.ReadProcessClock()
			}
			issue(random, outcomes.startOperation(dueAt, now))
		}
	}
}
