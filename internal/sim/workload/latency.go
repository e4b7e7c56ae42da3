package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	messageBytes = 64
	// RequestTimeout is the time after which an echo or a connect has failed.
	RequestTimeout = 10 * time.Second
)

// Milliseconds is a latency. It is infinite, and null in JSON, if its rank falls on a failure.
type Milliseconds float64

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 0) {
		return []byte("null"), nil
	}
	return fmt.Appendf(nil, "%.3f", float64(m)), nil
}

func (m Milliseconds) String() string {
	switch {
	case math.IsInf(float64(m), 0):
		return "failed"
	case m < 10:
		return fmt.Sprintf("%.2f", float64(m))
	}
	return fmt.Sprintf("%.0f", float64(m))
}

// Latencies summarizes requests. A failure counts as an infinite latency.
type Latencies struct {
	AttemptedCount int          `json:"attempted"`
	FailedCount    int          `json:"failed"`
	P50            Milliseconds `json:"p50_ms"`
	P99            Milliseconds `json:"p99_ms"`
	Max            Milliseconds `json:"max_ms"`
	FirstError     string       `json:"first_error,omitempty"`
}

// SummarizeLatencies needs at least one sample or failure. It returns an error if a failure is ErrCorrupt.
func SummarizeLatencies(samples []time.Duration, failures []error) (Latencies, error) {
	slices.Sort(samples)
	summary := Latencies{AttemptedCount: len(samples) + len(failures), FailedCount: len(failures)}
	findPercentile := func(quantile float64) Milliseconds {
		rank := int(math.Ceil(quantile * float64(summary.AttemptedCount)))
		if rank > len(samples) {
			return Milliseconds(math.Inf(1))
		}
		return Milliseconds(samples[rank-1].Seconds() * 1000)
	}
	summary.P50 = findPercentile(0.5)
	summary.P99 = findPercentile(0.99)
	summary.Max = findPercentile(1)
	if len(failures) > 0 {
		summary.FirstError = failures[0].Error()
	}
	return summary, findCorruption(failures)
}

// Schedule is an open-loop series of requests. Duration is at least Period.
type Schedule struct{ Period, Duration time.Duration }

func (s Schedule) countRequests() int { return int(s.Duration / s.Period) }

// MeasureRequests calls request on schedule, whether or not earlier calls have returned.
func MeasureRequests(ctx context.Context, schedule Schedule, request func(context.Context) error) (Latencies, error) {
	var (
		mutex    sync.Mutex
		samples  []time.Duration
		failures []error
		running  sync.WaitGroup
	)
	startedAt := time.Now()
	for index := 0; index < schedule.countRequests() && ctx.Err() == nil; index++ {
		time.Sleep(time.Until(startedAt.Add(time.Duration(index) * schedule.Period)))
		running.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
			defer cancel()
			sentAt := time.Now()
			err := request(ctx)
			latency := time.Since(sentAt)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures = append(failures, err)
			} else {
				samples = append(samples, latency)
			}
		})
	}
	running.Wait()
	if ctx.Err() != nil {
		return Latencies{}, ctx.Err()
	}
	return SummarizeLatencies(samples, failures)
}

// Echo is an open connection in ModeEcho.
type Echo struct{ net.Conn }

// OpenEcho connects, and returns after the first reply.
func OpenEcho(ctx context.Context, dial DialFunc) (Echo, error) {
	conn, err := dial(ctx)
	if err != nil {
		return Echo{}, err
	}
	defer context.AfterFunc(ctx, func() { abortConnection(conn) })()
	if _, err = conn.Write(append([]byte{byte(ModeEcho)}, makeMessage(0)...)); err == nil {
		err = receiveMessage(conn, 0)
	}
	if err != nil {
		abortConnection(conn)
		return Echo{}, fmt.Errorf("first echo: %w", errors.Join(ctx.Err(), err))
	}
	return Echo{conn}, nil
}

// Connect opens a connection, exchanges one message and closes it.
func (dial DialFunc) Connect(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	echo, err := OpenEcho(ctx, dial)
	if err == nil {
		echo.Close()
	}
	return err
}

// NewRequest returns the bytes with which a connection in ModeReply begins.
func NewRequest(index int) []byte { return append([]byte{byte(ModeReply)}, makeMessage(index)...) }

// ReceiveReply reads and verifies the reply to NewRequest(index).
func ReceiveReply(reader io.Reader, index int) error { return receiveMessage(reader, index) }

// Exchange sends one message, and returns when its reply has arrived.
func (e Echo) Exchange(timeout time.Duration) error {
	if err := e.SetDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	if _, err := e.Write(makeMessage(1)); err != nil {
		return err
	}
	return receiveMessage(e, 1)
}

// Measure sends messages on schedule without waiting for replies. Those that
// have no reply within timeout of the schedule's end fail, and break the connection.
func (e Echo) Measure(ctx context.Context, schedule Schedule, timeout time.Duration) (Latencies, error) {
	defer context.AfterFunc(ctx, func() { e.Close() })()
	startedAt := time.Now()
	if err := e.SetDeadline(startedAt.Add(schedule.Duration + timeout)); err != nil {
		return Latencies{}, err
	}
	sendTimes := make(chan time.Time, schedule.countRequests())
	go func() {
		defer close(sendTimes)
		for index := range schedule.countRequests() {
			time.Sleep(time.Until(startedAt.Add(time.Duration(index) * schedule.Period)))
			sendTimes <- time.Now()
			if _, err := e.Write(makeMessage(index)); err != nil {
				return
			}
		}
	}()
	var samples []time.Duration
	var failures []error
	for index := range schedule.countRequests() {
		if err := receiveMessage(e, index); err != nil {
			failures = slices.Repeat([]error{err}, schedule.countRequests()-index)
			break
		}
		samples = append(samples, time.Since(<-sendTimes))
	}
	if ctx.Err() != nil {
		return Latencies{}, ctx.Err()
	}
	return SummarizeLatencies(samples, failures)
}

func makeMessage(index int) []byte {
	return loadPattern()[index*messageBytes%patternBytes:][:messageBytes]
}

func receiveMessage(reader io.Reader, index int) error {
	var reply [messageBytes]byte
	if _, err := io.ReadFull(reader, reply[:]); err != nil {
		return err
	}
	if !bytes.Equal(reply[:], makeMessage(index)) {
		return fmt.Errorf("%w: echo index=%d", ErrCorrupt, index)
	}
	return nil
}
