// Package liveness holds the one latency estimator, failure detector, backoff and probe
// credit of the data plane. All are sans-I/O, and none is safe for concurrent use.
package liveness

import "time"

// Estimator follows a round trip as RFC 6298 does. The zero value has no sample.
type Estimator struct {
	smoothed  time.Duration
	deviation time.Duration
	// minimum is the least sample, and 0 before the first. It drifts up toward
	// later samples, so that it follows a change of route.
	minimum time.Duration
}

// Observe adds a sample.
func (e *Estimator) Observe(sample time.Duration) {
	sample = max(sample, time.Microsecond)
	if e.minimum == 0 {
		*e = Estimator{smoothed: sample, deviation: sample / 8, minimum: sample}
		return
	}
	if sample < e.minimum {
		// A lower minimum corrects the distance, and says nothing about the spread.
		e.smoothed = max(sample, e.smoothed-(e.minimum-sample))
		e.minimum = sample
	}
	if hasQueueEnded := sample <= 2*e.minimum && e.smoothed > 4*sample; hasQueueEnded {
		// On a connection with few samples, a spike would otherwise lengthen timeouts for minutes.
		e.smoothed /= 2
		e.deviation = min(e.deviation, e.smoothed) / 2
	}
	e.minimum += (sample - e.minimum) / 256
	e.deviation += ((e.smoothed - sample).Abs() - e.deviation) / 4
	e.smoothed += (sample - e.smoothed) / 8
}

// HasSample reports whether Observe was called.
func (e *Estimator) HasSample() bool { return e.minimum != 0 }

// Smoothed returns the mean of recent samples.
func (e *Estimator) Smoothed() time.Duration { return e.smoothed }

// Minimum returns the round trip without queueing.
func (e *Estimator) Minimum() time.Duration { return e.minimum }

// Timeout returns the time after which an answer is overdue: the mean, plus
// four deviations or minMargin, whichever is greater.
func (e *Estimator) Timeout(minMargin time.Duration) time.Duration {
	return e.smoothed + max(4*e.deviation, minMargin)
}
