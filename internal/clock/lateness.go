package clock

import "time"

const (
	// normalLateness is above the lateness of a timer in a process that has CPU to spare.
	normalLateness = 15 * time.Millisecond
	// graceFactor covers an exchange that waits in the process twice, and whose peer is as late.
	graceFactor = 4
	// MaxGrace lets even a process that is always late find a dead peer.
	MaxGrace = 4 * time.Second
	// graceHalfLife is the time in which a process that is on time again halves its grace.
	graceHalfLife = time.Second
)

// Lateness remembers how late a process has recently been. The zero value has been on time.
type Lateness struct {
	grace      time.Duration
	recordedAt Instant
}

// Record adds the time by which a timer, and the input before it, were handled late.
func (l *Lateness) Record(now Instant, lateness time.Duration) {
	l.RecordGrace(now, graceFactor*(min(lateness, MaxGrace)-normalLateness))
}

// RecordGrace adds a Grace that a peer has reported.
func (l *Lateness) RecordGrace(now Instant, grace time.Duration) {
	if grace = min(grace, MaxGrace); grace > l.Grace(now) {
		l.grace, l.recordedAt = grace, now
	}
}

// Grace returns how much later than usual an answer may seem to come because of the process.
func (l *Lateness) Grace(now Instant) time.Duration {
	return l.grace >> max(now.Sub(l.recordedAt)/graceHalfLife, 0)
}

// Peak returns the lateness that Grace stands for, or 0.
func (l *Lateness) Peak(now Instant) time.Duration {
	if grace := l.Grace(now); grace > 0 {
		return grace/graceFactor + normalLateness
	}
	return 0
}

// Explains reports whether the process has recently been late by enough to cause an answer's delay itself.
func (l *Lateness) Explains(now Instant, delay time.Duration) bool {
	return delay > normalLateness && l.Grace(now) >= min(graceFactor/2*(delay-normalLateness), MaxGrace)
}
