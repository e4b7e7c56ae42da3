package linkbench

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/testbed"
	"github.com/wirrin-logistics/holdfast/internal/sim/workload"
	"github.com/wirrin-logistics/holdfast/sdk"
)

const (
	// connectTimeout is the deadline that the application gives a connect.
	connectTimeout = 5 * time.Second
	// echoInterval is the time between two echoes on one of the probed streams, of which there are at most maxProbedCount.
	echoInterval   = time.Second
	maxProbedCount = 200
	// echoTimeout is the silence after which a stream counts as lost.
	echoTimeout = time.Minute
)

// outcome is one connect or echo. Its latency runs from dueAt, so that a slow generator hides none.
type outcome struct {
	dueAt time.Time
	// lag is the part of latency before the generator began.
	lag, latency time.Duration
	err          error
}

// loadPhase is a constant rate of Poisson arrivals.
type loadPhase struct {
	rate     float64
	duration time.Duration
}

// connectLoad opens, uses and closes streams from many clients.
type connectLoad struct {
	clients []*sdk.Client
	// With several services, a client dials each once and then logs in again, so that each connect needs a new session.
	services   []string
	dialCounts []atomic.Int64
	random     *rand.Rand
}

func newConnectLoad(clients []*sdk.Client, services []string, source rand.Source) *connectLoad {
	l := &connectLoad{clients: clients, services: services, dialCounts: make([]atomic.Int64, len(clients)), random: rand.New(source)}
	for index := range l.dialCounts {
		l.dialCounts[index].Store(int64(index)) // This spreads the logins.
	}
	return l
}

// offer runs phases back to back, whether or not earlier connects have ended, and returns the outcomes of each.
func (l *connectLoad) offer(ctx context.Context, phases ...loadPhase) [][]outcome {
	outcomes := make([][]outcome, len(phases))
	offsets := make([][]time.Duration, len(phases))
	var phaseEnd time.Duration
	for index, phase := range phases {
		offset := phaseEnd
		for phaseEnd += phase.duration; offset < phaseEnd; offset += time.Duration(l.random.ExpFloat64() / phase.rate * float64(time.Second)) {
			offsets[index] = append(offsets[index], offset)
		}
		outcomes[index] = make([]outcome, len(offsets[index]))
	}
	var running sync.WaitGroup
	startedAt := time.Now()
	for phaseIndex := range phases {
		for index := 0; index < len(offsets[phaseIndex]) && ctx.Err() == nil; index++ {
			result, clientIndex := &outcomes[phaseIndex][index], l.random.IntN(len(l.clients))
			result.dueAt = startedAt.Add(offsets[phaseIndex][index])
			time.Sleep(time.Until(result.dueAt))
			running.Go(func() { l.connect(ctx, clientIndex, index, result) })
		}
	}
	running.Wait()
	return outcomes
}

func (l *connectLoad) connect(ctx context.Context, clientIndex, messageIndex int, result *outcome) {
	result.lag = time.Since(result.dueAt)
	deadline := result.dueAt.Add(connectTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	client, serviceIndex := l.clients[clientIndex], int(l.dialCounts[clientIndex].Add(1))%len(l.services)
	conn, err := client.DialEarly(ctx, l.services[serviceIndex], workload.NewRequest(messageIndex))
	if err == nil {
		err = errors.Join(conn.SetDeadline(deadline), workload.ReceiveReply(conn, messageIndex))
	}
	result.latency = time.Since(result.dueAt)
	result.err = err
	if conn != nil {
		// The server closes first, so that the host keeps no port in TIME_WAIT.
		_, _ = io.Copy(io.Discard, conn)
		conn.Close()
	}
	if len(l.services) > 1 && serviceIndex == 0 {
		_ = client.Reauthenticate(ctx) // A failure shows in the next connect.
	}
}

// establishedStreams are open throughout a measurement, and some of them carry echoes.
type establishedStreams struct {
	streams []workload.Echo
	probes  sync.WaitGroup
	stop    context.CancelFunc

	mutex  sync.Mutex
	echoes []outcome
}

// openStreams opens count streams to service, spread over clients, and starts the echoes on the first probedCount.
func openStreams(ctx context.Context, bed *testbed.Testbed, clients []*sdk.Client, service string, count, probedCount int) (*establishedStreams, error) {
	s := &establishedStreams{streams: make([]workload.Echo, count)}
	err := runForEach(count, func(index int) error {
		return bed.WaitUntilReady(ctx, func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, connectTimeout)
			defer cancel()
			s.streams[index], err = workload.OpenEcho(ctx, func(ctx context.Context) (net.Conn, error) { return clients[index%len(clients)].Dial(ctx, service) })
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	ctx, s.stop = context.WithCancel(ctx)
	probed := s.streams[:min(count, probedCount)]
	for index, stream := range probed {
		firstDueAt := time.Now().Add(echoInterval * time.Duration(index) / time.Duration(len(probed)))
		s.probes.Go(func() { s.probe(ctx, stream, firstDueAt) })
	}
	return s, nil
}

// probe sends echoes until ctx ends or the stream fails.
func (s *establishedStreams) probe(ctx context.Context, stream workload.Echo, dueAt time.Time) {
	for err := error(nil); err == nil && testbed.SleepFor(ctx, time.Until(dueAt)) == nil; dueAt = dueAt.Add(echoInterval) {
		lag := time.Since(dueAt)
		if err = stream.Exchange(echoTimeout); err != nil {
			stream.Close()
		}
		s.mutex.Lock()
		s.echoes = append(s.echoes, outcome{dueAt: dueAt, lag: lag, latency: time.Since(dueAt), err: err})
		s.mutex.Unlock()
	}
}

// finish ends the echoes and closes the streams. It counts those that could no longer carry an echo.
func (s *establishedStreams) finish() (lostCount int) {
	s.stop()
	s.probes.Wait()
	var count atomic.Int64
	deadline := time.Now().Add(echoTimeout)
	_ = runForEach(len(s.streams), func(index int) error {
		if s.streams[index].Exchange(time.Until(deadline)) != nil {
			count.Add(1)
		}
		s.streams[index].Close()
		return nil
	})
	return int(count.Load())
}

// selectDue returns the outcomes that were due within duration after start.
func selectDue(outcomes []outcome, start time.Time, duration time.Duration) (selected []outcome) {
	for _, candidate := range outcomes {
		if offset := candidate.dueAt.Sub(start); offset >= 0 && offset < duration {
			selected = append(selected, candidate)
		}
	}
	return selected
}

// summarize returns an error if a reply was wrong.
func summarize(outcomes []outcome) (workload.Latencies, error) {
	if len(outcomes) == 0 {
		return workload.Latencies{}, nil
	}
	var samples []time.Duration
	var failures []error
	for _, result := range outcomes {
		if result.err != nil {
			failures = append(failures, result.err)
		} else {
			samples = append(samples, result.latency)
		}
	}
	return workload.SummarizeLatencies(samples, failures)
}

// summarizeRefusals returns the time that the outcomes with ErrOverloaded took to fail.
func summarizeRefusals(outcomes []outcome) workload.Latencies {
	var refusals []outcome
	for _, result := range outcomes {
		if errors.Is(result.err, sdk.ErrOverloaded) {
			refusals = append(refusals, outcome{latency: result.latency})
		}
	}
	summary, _ := summarize(refusals) // Only a failure causes an error.
	return summary
}

// countReplies counts the outcomes that succeeded within limit.
func countReplies(outcomes []outcome, limit time.Duration) (count int) {
	for _, result := range outcomes {
		if result.err == nil && result.latency < limit {
			count++
		}
	}
	return count
}

// findLagP99 returns the 99th percentile of the generator's own delay.
func findLagP99(outcomes []outcome) workload.Milliseconds {
	lags := make([]time.Duration, len(outcomes))
	for index, result := range outcomes {
		lags[index] = result.lag
	}
	summary, _ := workload.SummarizeLatencies(lags, nil) // Only a failure causes an error.
	return summary.P99
}
