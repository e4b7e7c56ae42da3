package promises

import (
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

// Result codes besides the API's error codes.
const (
	codeOK = "OK"
	// codeNotSent means that the TCP connection was refused.
	codeNotSent = "NOT_SENT"
	// codeNoAnswer means a timeout or a connection lost after sending.
	codeNoAnswer       = "NO_ANSWER"
	codeWrongReply     = "WRONG_REPLY"
	codeEOF            = "EOF"
	codeReset          = "RESET"
	codeCorrupt        = "CORRUPT"
	codeNoQuorum       = "NO_QUORUM"
	codeOutcomeUnknown = "OUTCOME_UNKNOWN"
	codeLeaseExpired   = "LEASE_EXPIRED"
)

// interval holds monotonic offsets from the start of the run.
type interval struct{ Start, End time.Duration }

func (i interval) overlaps(other interval) bool { return i.Start <= other.End && other.Start <= i.End }
func (i interval) contains(other interval) bool { return i.Start <= other.Start && other.End <= i.End }
func (i interval) length() time.Duration        { return i.End - i.Start }

// call is one request and its result. Controller is empty if the SDK or the CLI chose it.
type call struct {
	interval
	Client, Controller string
	Code, Message      string
	Index              uint64
}

// write sets both services of Register to ID and creates the identity ID, in one transaction with request ID ID.
type write struct {
	ID       string
	Register int
	Attempts []attempt
}

// attempt is an Apply, or a ResolveRequest if Resolve is set.
type attempt struct {
	call
	Resolve, Applied, RegionDurable bool
}

// read holds the value of each service of each register. One Client's reads are sequential.
type read struct {
	call
	Linearizable bool
	Values       [registerCount][2]string
}

// login is a login or a certificate renewal.
type login struct {
	call
	// Lifetime is exp minus iat, and Remaining is exp minus the wall clock at the reply.
	Lifetime, Remaining time.Duration
}

// dial is a DialEarly and the verification of its reply.
type dial struct {
	call
	ID        uint64
	Connected bool
}

// stream is the client's end of an echo stream. Code is codeEOF, codeReset or codeCorrupt.
type stream struct {
	call
	// IsFlow means that the counts are of datagrams, and that codeOK replaces codeEOF.
	IsFlow              bool
	ID                  uint64
	Service             string
	Ending              ending
	HalfClosed, Aborted bool
	// WriteConsumedReset means that the kernel reported the reset to the writer instead of the reader.
	WriteConsumedReset       bool
	SentCount, ReceivedCount uint64
	// Stalls are the periods of a second or more in which no byte arrived.
	Stalls []interval
}

// hostEvent is the arrival of a connection's header (codeOK) or the end of its input.
type hostEvent struct {
	ID            uint64
	Code          string
	ReceivedCount uint64
}

// revocation spans the command that revoked the identity Client.
type revocation struct {
	call
	Method string
	// Bound is how long the identity's circuits may outlive the command.
	Bound time.Duration
	// Uninformed is the period in which a controller may count as current without having applied the revocation.
	Uninformed interval
}

type ownership struct {
	Circuit, Owner string
	Epoch          uint64
}

// fault lasts from before the signal until the node is started or resumed.
type fault struct {
	interval
	Node, Kind string
	Role       role
}

// outage is a period in which no majority of the voters ran with intact disks.
type outage struct {
	interval
	// Survivors held a fresh lease at Start.
	Survivors []string
	// Partial means that a partition kept only Survivors from quorum.
	Partial bool
}

func (o outage) affectsCall(c call) bool {
	return !o.Partial || slices.Contains(o.Survivors, c.Controller)
}

// recovery is a forced recovery or a restore.
type recovery struct {
	interval
	LastAdoptedIndex, Epoch uint64
	// OneRegionLost means that every controller outside one region survived.
	OneRegionLost bool
}

// expectation is an outcome that the fault schedule observed directly.
type expectation struct {
	Check, Description string
	Met                bool
}

// history is all that the clients of one run sent and received, and the faults that were injected.
type history struct {
	// Limit is both session_ttl and max_isolation.
	Limit time.Duration
	// Duration is the length of the run.
	Duration    time.Duration
	Writes      []write
	Reads       []read
	Logins      []login
	Statuses    []call
	Dials       []dial
	Streams     []stream
	HostEvents  []hostEvent
	Revocations []revocation
	Ownerships  []ownership
	// FinalIdentities is a linearizable read after the last write was settled.
	FinalIdentities map[string]bool

	Faults       []fault
	Outages      []outage
	Recoveries   []recovery
	Expectations []expectation
	// Serving periods have a ready controller within its lease and intact routers and hosts.
	Serving []interval
	// Repairs last from a router fault that leaves a path until just before the router returns.
	Repairs []interval
	// Disruptions are the periods in which hosts and the proxy may fail, so that streams may be reset.
	Disruptions []interval
	// SchedulingDelays are the periods in which the test process got no CPU.
	SchedulingDelays []interval
}

// recorder guards a history while the workload runs.
type recorder struct {
	mutex     sync.Mutex
	startTime time.Time
	// runningTime is the elapsed time without scheduling delays. Timeouts use it.
	runningTime atomic.Int64
	history
}

func (r *recorder) readClock() time.Duration { return time.Since(r.startTime) }

func (r *recorder) measureSince(start time.Duration) interval { return interval{start, r.readClock()} }

// measureSchedulingDelays advances runningTime until ctx ends. A tick that is more than one period late is a delay.
func (r *recorder) measureSchedulingDelays(ctx context.Context) {
	const period = 10 * time.Millisecond
	for previous := r.readClock(); ctx.Err() == nil; {
		time.Sleep(period)
		elapsed := r.measureSince(previous)
		previous = elapsed.End
		if elapsed.length() > 2*period {
			appendEvent(r, &r.SchedulingDelays, interval{elapsed.Start + period, elapsed.End})
			elapsed.End = elapsed.Start + period
		}
		r.runningTime.Add(int64(elapsed.length()))
	}
}

// newTimeoutContext returns a context that ends after timeout of running time.
func (r *recorder) newTimeoutContext(timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.Background())
	deadline := r.runningTime.Load() + int64(timeout)
	go func() {
		defer cancel()
		for remaining := timeout; remaining > 0; remaining = time.Duration(deadline - r.runningTime.Load()) {
			select {
			case <-time.After(max(remaining, 10*time.Millisecond)):
			case <-ctx.Done():
				return
			}
		}
	}()
	return ctx, cancel
}

func appendEvent[Event any](r *recorder, events *[]Event, event Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*events = append(*events, event)
}

// measureLatency returns the length of span without the scheduling delays in it.
func (h *history) measureLatency(span interval) time.Duration {
	latency := span.length()
	for _, delay := range h.SchedulingDelays {
		latency -= max(0, min(span.End, delay.End)-max(span.Start, delay.Start))
	}
	return latency
}

func (h *history) measureExcludedTime() time.Duration {
	return h.Duration - h.measureLatency(interval{0, h.Duration})
}

// addRunningTime returns the time at which duration has passed since start, not counting scheduling delays.
func (h *history) addRunningTime(start, duration time.Duration) time.Duration {
	end := start + duration
	first := sort.Search(len(h.SchedulingDelays), func(index int) bool { return h.SchedulingDelays[index].End > start })
	for _, delay := range h.SchedulingDelays[first:] {
		if delay.Start >= end {
			break
		}
		end += delay.End - max(start, delay.Start)
	}
	return end
}

// restartAllowance covers a controller's 2 s wait for witnesses, and a router's reconnection.
const restartAllowance = 3 * time.Second

// hasFault reports whether a matching node was down or restarting during span.
func (h *history) hasFault(span interval, matches func(fault) bool) bool {
	return slices.ContainsFunc(h.Faults, func(f fault) bool {
		return matches(f) && span.overlaps(interval{f.Start, h.addRunningTime(f.End, restartAllowance)})
	})
}

func (h *history) isNodeFaulty(name string, span interval) bool {
	return h.hasFault(span, func(f fault) bool { return f.Node == name })
}

// findDiscardingRecovery returns the recovery that dropped index from the log, or nil.
func (h *history) findDiscardingRecovery(index uint64) *recovery {
	for position, r := range h.Recoveries {
		if r.LastAdoptedIndex < index && index < r.Epoch<<40 {
			return &h.Recoveries[position]
		}
	}
	return nil
}
