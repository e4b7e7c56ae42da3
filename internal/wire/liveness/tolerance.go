package liveness

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// AnswersPerLateAnswer is the number of answers in time that outweigh one late answer.
	AnswersPerLateAnswer = 16
	// lateAnswerBurst late answers, and lateAnswerRate a second, are the trouble of single peers.
	lateAnswerBurst = 2
	lateAnswerRate  = 1
	// minLateness is added to the time by which an answer has missed its timeout, so that a near miss counts too.
	minLateness = 35 * time.Millisecond
)

// Tolerance is the time that a node adds to all of its timeouts while many answers miss them.
//
// A probe is wasted unless something has failed. A failure loses answers and a queue only delays them, so late answers
// raise the Tolerance and lost ones never do. It rises until the timeouts of at most one answer in AnswersPerLateAnswer
// expire, and halves each second. The zero value adds nothing. See journal/repair-budget.md.
type Tolerance struct {
	// debt counts the late answers that are not yet outweighed, as of updatedAt.
	debt      float64
	updatedAt clock.Instant
	lateness  clock.Lateness
}

// RecordAnswer counts an answer that has met its timeout.
func (t *Tolerance) RecordAnswer() { t.debt = max(t.debt-1.0/AnswersPerLateAnswer, 0) }

// RecordLateAnswer counts an answer that has missed its usual timeout by excess. nextCountAt belongs to the peer.
// It limits that peer to lateAnswerRate, so that a single slow peer does not delay the repair of the others' streams.
func (t *Tolerance) RecordLateAnswer(now clock.Instant, nextCountAt *clock.Instant, excess time.Duration) {
	if now < *nextCountAt {
		return
	}
	*nextCountAt = now.Add(time.Second / lateAnswerRate)
	t.debt = min(max(t.debt-now.Sub(t.updatedAt).Seconds()*lateAnswerRate, 0)+1, 2*lateAnswerBurst)
	if t.updatedAt = now; t.debt > lateAnswerBurst {
		RecordExcess(&t.lateness, now, excess)
	}
}

// Grace returns the time to add to a timeout.
func (t *Tolerance) Grace(now clock.Instant) time.Duration { return t.lateness.Grace(now) }

// RecordExcess adds an answer that has missed its usual timeout by excess to the lateness of one peer.
func RecordExcess(lateness *clock.Lateness, now clock.Instant, excess time.Duration) {
	lateness.Record(now, excess+minLateness)
}
