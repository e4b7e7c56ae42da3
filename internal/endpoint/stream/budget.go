package stream

import (
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/fifo"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
)

const (
	// minBufferSize is what a buffer may hold however full the budget is, so that every stream makes progress.
	minBufferSize = 1 << 10
	// segmentBufferCount is the number of buffers that the free memory must suffice for, for each to exceed minBufferSize.
	segmentBufferCount = 16 << 10
	// maxBufferSize bounds each direction's buffer at each end.
	maxBufferSize = 4 << 20

	// probeRate is the number of probes that each second pays for, up to probeBurst of them.
	probeRate  = 20
	probeBurst = 64
	// maxEarnedProbes bounds the probes that past traffic can pay for.
	maxEarnedProbes = 4096
	// endpointRefillFactor is how much more time pays to a whole endpoint than to one account.
	endpointRefillFactor = 16
	// A late client handles graceExemptionRate timeouts a second without grace, and graceExemptionBurst at once.
	graceExemptionRate  = 2
	graceExemptionBurst = 8
)

// Budget is what all streams of one endpoint share.
type Budget struct {
	Timers *clock.Queue
	// Limit bounds the buffers, in bytes.
	Limit int64
	// IsAckManual makes each stream withhold the acknowledgment of its peer's end until Machine.Acknowledge.
	IsAckManual bool

	used   int64
	probes liveness.Credit
	// tolerance follows the lateness that several peers share.
	tolerance liveness.Tolerance
	// graceExemptions counts the timeouts that were handled within a tolerance, or within the grace of Timers.Lateness.
	graceExemptions liveness.Credit
	// nextExemptionAt is the end of the last exemptionPause.
	nextExemptionAt clock.Instant
	// lingeringCount counts the streams that are closed and have not ended.
	lingeringCount int
	// lossCount counts the closed streams that have ended with undelivered data. lastLoss describes the last of them.
	lossCount int
	lastLoss  error
	// unknownCount counts those of them whose data may have been delivered after all.
	unknownCount int
}

// CheckShutdown counts the closed streams that have not ended. It returns an error if a closed
// stream has ever lost data, unless the application aborted it or got its failure from Read or Write.
// The error matches OUTCOME_UNKNOWN unless each loss is proven.
func (b *Budget) CheckShutdown() (lingeringCount int, err error) {
	if b.lossCount > 1 && b.unknownCount > 0 {
		return b.lingeringCount, fmt.Errorf("the last of connection_count=%d with unconfirmed data: %w; unknown_count=%d: %w",
			b.lossCount, b.lastLoss, b.unknownCount, errMayBeDelivered)
	}
	if b.lossCount > 1 {
		return b.lingeringCount, fmt.Errorf("the last of connection_count=%d with undelivered data: %w", b.lossCount, b.lastLoss)
	}
	return b.lingeringCount, b.lastLoss
}

// Used returns the bytes that buffers occupy.
func (b *Budget) Used() int64 { return b.used }

// isLate reports whether the lateness of the process, or of several peers, explains that an answer due at dueAt is missing.
func (b *Budget) isLate(now, dueAt clock.Instant) bool {
	return now.Sub(dueAt) < max(b.tolerance.Grace(now), b.Timers.Lateness.Grace(now))
}

// takeGraceExemption reports whether a timeout may ignore past lateness, and charges it.
func (b *Budget) takeGraceExemption(now clock.Instant) bool {
	if b.graceExemptions.ComputeDebt(now, graceExemptionRate)+1 > graceExemptionBurst {
		return false
	}
	b.graceExemptions.RecordProbe(now, graceExemptionRate)
	return true
}

// Account is one peer's use of a Budget, and its allowance of probes.
//
// No memory is reserved for an open window. A buffer may grow to a quarter of
// what the budget has free beyond the account's own use, and data past that is
// dropped and sent again. One account therefore holds about half of the budget at most,
// and busy accounts, and the streams of each, converge on equal shares.
type Account struct {
	Budget *Budget
	used   int64
	// flightSize is the bytes that the streams have in flight. waiters is a FIFO of those that maxAccountFlight stops, or nil before the first.
	flightSize int
	waiters    *fifo.Queue[*Machine]
	probes     liveness.Credit
	// late is nil before the peer's first late answer.
	late *lateAnswers
}

// lateAnswers follows the late answers of one peer.
type lateAnswers struct {
	lateness clock.Lateness
	// nextCountAt is as in liveness.Tolerance.RecordLateAnswer.
	nextCountAt clock.Instant
}

func (a *Account) countWaiters() int {
	if a.waiters == nil {
		return 0
	}
	return a.waiters.Len()
}

func (a *Account) charge(size int) {
	a.used += int64(size)
	a.Budget.used += int64(size)
}

// computeBufferLimit returns the size up to which one buffer may grow now.
func (a *Account) computeBufferLimit() int {
	free := a.Budget.Limit - a.Budget.used
	// A latecomer among thousands of busy streams should still fill a segment.
	floor := min(max(free/segmentBufferCount, minBufferSize), minSegmentSize)
	return int(min(max((free-a.used)/4, floor), maxBufferSize))
}

// TruncateData returns the prefix of data that a new stream may queue now.
func (a *Account) TruncateData(data []byte) []byte {
	return data[:min(len(data), a.computeBufferLimit())]
}

func (a *Account) recordTransmission() {
	a.probes.RecordSegment(maxEarnedProbes)
	a.Budget.probes.RecordSegment(maxEarnedProbes)
}

// recordLateAnswer takes an answer that has missed its timeout by excess, and that no repair has caused.
// An open also waits for a handshake and a decision, so one alone says nothing about the peer's other answers.
func (a *Account) recordLateAnswer(now clock.Instant, excess time.Duration, isOpen bool) {
	if a.late == nil {
		a.late = new(lateAnswers)
	}
	if !isOpen {
		liveness.RecordExcess(&a.late.lateness, now, excess)
	}
	a.Budget.tolerance.RecordLateAnswer(now, &a.late.nextCountAt, excess)
}

// computeTolerance returns how long after its timeout an answer from the peer is more likely late than lost.
func (a *Account) computeTolerance(now clock.Instant) time.Duration {
	if a.late == nil {
		return a.Budget.tolerance.Grace(now)
	}
	return max(a.late.lateness.Grace(now), a.Budget.tolerance.Grace(now))
}

// takeProbe reports whether both the account and the endpoint can pay for a probe, and charges them.
// A host with one stream from each of thousands of identities is bounded only by the endpoint's credit.
func (a *Account) takeProbe(now clock.Instant) bool {
	const endpointRate, endpointBurst = endpointRefillFactor * probeRate, endpointRefillFactor * probeBurst
	if a.probes.ComputeDebt(now, probeRate)+1 > probeBurst || a.Budget.probes.ComputeDebt(now, endpointRate)+1 > endpointBurst {
		return false
	}
	a.probes.RecordProbe(now, probeRate)
	a.Budget.probes.RecordProbe(now, endpointRate)
	return true
}
