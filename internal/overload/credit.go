package overload

import (
	"cmp"
	"math"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// initialCredit is the number of unanswered requests that a Credit allows at first, and minCredit behind a standing queue.
	initialCredit = 64
	minCredit     = 16
	// standingGrowth is the credit that an answer adds while the server is full, or has just reported a queue. At other times it adds 1.
	standingGrowth = 0.25
	// maxRemoteDelay is the wait in a queue beyond this node at which the credit shrinks.
	maxRemoteDelay = 200 * time.Millisecond
	// maxAnswerTime is the answer time that no distance explains. A queue that never drains would otherwise become the base delay.
	maxAnswerTime = 2 * time.Second
	// maxReportedDelay is that wait as a node on the way reports it. One stall does not reach it.
	maxReportedDelay = maxRoundGap + targetDelay
	// maxAnswerGap is the pause between two answers that shows a stall or a lost packet. A full queue delivers evenly.
	maxAnswerGap = 20 * time.Millisecond
	// standingDuration is how long one answer with such a wait counts as evidence of the queue.
	standingDuration = time.Second
	// baseDelayWindow is the least time for which the shortest answer time is remembered.
	baseDelayWindow = 5 * time.Second
	// creditProbeInterval is the time without a start after which one task starts without credit.
	creditProbeInterval = 100 * time.Millisecond
	// refusalFeedbackDelay is the mean time until a refused source obeys a lower level: it sends nothing, so it keeps its Load for Lifetime.
	// A Credit's level waits that long before it ends, because the tasks of a second onset would wait for seconds, and cannot be refused.
	refusalFeedbackDelay = Lifetime / 2
)

// Credit bounds the unanswered requests to one server, and so every queue on the way to it, also one that no node measures.
// Each answer grants the credit for one more request, or for two while answers do not queue. Tasks without credit wait
// here, and their queue has a level. A server that stalls, or a line that loses packets, makes answers late without a
// standing queue, so their credit grows until it covers a stall.
type Credit struct {
	queue
	// path names the way to the server.
	path            string
	limit           float64
	unansweredCount int
	// heldCounts holds each key's part of unansweredCount.
	heldCounts map[uint64]int
	baseDelay  windowMinimum
	// startedAt is when a request was last sent, and queuedAnswerAt when an answer that had queued last arrived, or 0.
	startedAt, queuedAnswerAt clock.Instant
	// queueReportedAt is when a node last reported more than maxReportedDelay, or 0.
	queueReportedAt clock.Instant
}

// Request is one unanswered request of a Credit.
type Request struct {
	sentAt, sentAtProgress clock.Instant
}

// ExcludeDelay returns the request as if it had been sent delay later, so that requests to servers at different distances are comparable.
func (r Request) ExcludeDelay(delay time.Duration) Request {
	return Request{r.sentAt.Add(delay), r.sentAtProgress.Add(delay)}
}

// NewCredit returns an idle Credit. path names the way to the server in refusals and in its Load.
func NewCredit(path string) *Credit {
	created := &Credit{queue: newQueue(path, maxAnswerGap), path: path, limit: initialCredit, heldCounts: map[uint64]int{}}
	// Only answers advance the progress clock, so it stops when the server goes silent.
	created.maxWait = LateOpenTimeout
	created.level.refusalIdleDelay = refusalFeedbackDelay
	return created
}

// RecordReport takes the level of a node on the way, which knows its own queue better than the answers show it, and which refusals name.
func (c *Credit) RecordReport(now clock.Instant, report Report) {
	if report.delay > maxReportedDelay {
		c.queueReportedAt, c.level.queuedAt = now, now
	}
	if report.IsActive(now) {
		c.level.Node = c.path + ", on which " + report.node + " was last full,"
	}
}

// isWithinShare reports whether key holds less than an equal share. Requests that a server ignores thus delay no other key.
func (c *Credit) isWithinShare(key uint64) bool {
	return float64((c.heldCounts[key]+1)*(len(c.heldCounts)+1)) <= c.limit
}

// TryStart reports whether the caller may send one request of key now. Otherwise it must call Enqueue, and Advance at Deadline.
func (c *Credit) TryStart(now clock.Instant, key uint64) bool {
	c.TakeLoad(now)
	c.level.RecordArrival(key)
	hasCredit := c.countTasks() == 0 && float64(c.unansweredCount) < c.limit
	if !hasCredit && !c.isWithinShare(key) {
		return false
	}
	c.level.RecordStarts(1)
	return true
}

// Take records that a request of key is sent. The caller must pass the result to RecordAnswer, or else call Release.
func (c *Credit) Take(now clock.Instant, key uint64) Request {
	if c.unansweredCount == 0 {
		c.progress.advancedAt = now
	}
	c.unansweredCount++
	c.heldCounts[key]++
	c.startedAt = now
	return Request{now, c.progress.now}
}

// Release returns the credit of a request of key that no longer awaits an answer.
func (c *Credit) Release(key uint64) {
	c.unansweredCount--
	if c.heldCounts[key]--; c.heldCounts[key] == 0 {
		delete(c.heldCounts, key)
	}
}

// RecordAnswer is Release for a request that was answered. It reports whether that has waited in a standing queue.
// Up to localDelay of its wait may have been for this node's processor, which is no evidence of a queue beyond it.
func (c *Credit) RecordAnswer(now clock.Instant, key uint64, answered Request, localDelay time.Duration) (hasQueued bool) {
	c.progress.advance(now)
	c.baseDelay.recordSample(now, max(now.Sub(answered.sentAt), 1))
	baseDelay := c.baseDelay.getMinimum()
	if now.Sub(answered.sentAt) > maxAnswerTime {
		baseDelay = 0
	}
	hasQueued = c.progress.now.Sub(answered.sentAtProgress) > baseDelay+localDelay+maxRemoteDelay || isRecent(now, c.queueReportedAt, 2*updateInterval)
	growth := 1.0
	if c.level.isFull || isRecent(now, c.queueReportedAt, standingDuration) {
		growth = standingGrowth
	}
	if hasQueued {
		c.limit, c.queuedAnswerAt = max(c.limit-0.5, minCredit), now
	} else {
		c.limit = max(c.limit, min(c.limit+growth, float64(max(2*c.unansweredCount, initialCredit))))
	}
	c.Release(key)
	return hasQueued
}

// Deadline returns when Advance is due, or clock.Never.
func (c *Credit) Deadline(now clock.Instant) clock.Instant {
	switch {
	case c.countTasks() == 0:
		return clock.Never
	case float64(c.unansweredCount) < c.limit:
		return now
	}
	// An answer that has queued shows that the others are not lost. More requests would keep their queue from draining.
	probeAt := c.startedAt.Add(creditProbeInterval)
	if c.HasStandingQueue(now) {
		probeAt = max(probeAt, min(c.queuedAnswerAt, c.startedAt).Add(standingDuration))
	}
	return max(now, probeAt)
}

// Advance starts the tasks that have credit. The unanswered requests may all be lost, so it starts one in each
// creditProbeInterval in any case, or in each standingDuration behind a standing queue.
func (c *Credit) Advance(now clock.Instant) {
	c.TakeLoad(now)
	for shedBudget := math.MaxInt; c.Deadline(now) == now && c.startTask(now, &shedBudget); {
		c.startedAt = now
	}
}

// TakeLoad returns what to tell a peer that starts new work, or nil. The result must not be modified.
func (c *Credit) TakeLoad(now clock.Instant) *wirev1.Load {
	if !c.HasStandingQueue(now) {
		// Tasks only wait for the credit to grow.
		c.level.spareAt = now
	}
	// The rates within a stall say nothing about the capacity.
	isStalled := c.unansweredCount > 0 && c.progress.advancedAt <= c.level.updatedAt
	if !isStalled || now.Sub(c.level.updatedAt) >= idleDuration {
		c.updateLevel(now, 0, 0)
	}
	return c.level.Load()
}

// HasLevel reports whether the last TakeLoad returned a Load.
func (c *Credit) HasLevel() bool { return c.level.Load() != nil }

// HasStandingQueue reports whether requests wait in a queue beyond this node, to which a copy of one would only add.
func (c *Credit) HasStandingQueue(now clock.Instant) bool {
	return isRecent(now, c.queuedAnswerAt, standingDuration)
}

// isRecent reports whether at is set, and less than maxAge before now.
func isRecent(now, at clock.Instant, maxAge time.Duration) bool {
	return at != 0 && now.Sub(at) < maxAge
}

// IsIdle reports whether the Credit holds nothing that a new one would lack.
func (c *Credit) IsIdle(now clock.Instant) bool {
	return c.unansweredCount+c.countTasks() == 0 && now.Sub(c.startedAt) >= baseDelayWindow
}

// windowMinimum is the least sample of the last one or two baseDelayWindow.
type windowMinimum struct {
	// current covers the samples since startedAt, and previous those of the window before. Each is 0 without a sample.
	current, previous time.Duration
	startedAt         clock.Instant
}

func (m *windowMinimum) recordSample(now clock.Instant, sample time.Duration) {
	if now.Sub(m.startedAt) >= baseDelayWindow {
		*m = windowMinimum{previous: m.current, startedAt: now}
	}
	m.current = min(cmp.Or(m.current, sample), sample)
}

func (m *windowMinimum) getMinimum() time.Duration {
	return min(m.current, cmp.Or(m.previous, m.current))
}
