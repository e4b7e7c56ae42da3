package overload

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// Lifetime is how long a Load holds after its arrival.
	Lifetime = 1500 * time.Millisecond
	// QuietInterval is the level beyond which a source that seldom starts work is affected.
	QuietInterval = time.Second
	// SourceTimeout is how long a dial waits for a level before it fails with OVERLOADED.
	SourceTimeout = 750 * time.Millisecond
	// BurstDuration is the unused time that a source may make up for at once.
	BurstDuration = 100 * time.Millisecond
	// MaxDelay bounds how long a peer's Load postpones a repeated request.
	MaxDelay = 5 * time.Second
	// maxNodeLength bounds the text that a peer can put in an error message.
	maxNodeLength = 300
)

// Report is the bounded content of a peer's Load. The zero value admits all, as does one that has expired.
type Report struct {
	// Process is shared by the listeners that share the level.
	Process         uint64
	node            string
	interval, delay time.Duration
	isTransient     bool
	expiresAt       clock.Instant
}

// NewReport returns the Report of a Load that arrives now.
func NewReport(now clock.Instant, load *wirev1.Load) Report {
	return Report{
		Process: load.GetProcess(), node: strings.ToValidUTF8(load.GetNode()[:min(len(load.GetNode()), maxNodeLength)], ""), expiresAt: now.Add(Lifetime), isTransient: load.GetIsTransient(),
		interval: min(time.Duration(load.GetIntervalUs())*time.Microsecond, maxInterval), delay: min(time.Duration(load.GetDelayUs())*time.Microsecond, MaxDelay),
	}
}

// Interval returns the level, or 0 if the peer admits all.
func (r Report) Interval(now clock.Instant) time.Duration {
	if now >= r.expiresAt {
		return 0
	}
	return r.interval
}

// IsActive reports whether the peer admits less than all.
func (r Report) IsActive(now clock.Instant) bool { return r.Interval(now) > 0 }

// IsFull reports whether the peer has a standing queue, so that work which it does not admit in time must fail.
func (r Report) IsFull(now clock.Instant) bool { return r.IsActive(now) && !r.isTransient }

// ExceedsBurst reports whether the level would need longer for waitingCount operations of one source than a stall or a burst explains.
func (r Report) ExceedsBurst(waitingCount int) bool {
	return time.Duration(waitingCount-1)*r.interval > 3*TransientTimeout
}

// Delay returns how much longer than usual an answer to new work may take.
func (r Report) Delay(now clock.Instant) time.Duration {
	if now >= r.expiresAt {
		return 0
	}
	return r.delay
}

// Scale returns the level for a source that sends only share of its work to the peer.
func (r Report) Scale(share float64) Report {
	r.interval = time.Duration(float64(r.interval) * share).Truncate(time.Microsecond)
	return r
}

// Tighten returns the Report with the level of load, if that is stricter. An active Report keeps its node, which is the cause of both.
func (r Report) Tighten(now clock.Instant, load *wirev1.Load) Report {
	if load == nil {
		return r
	}
	other := NewReport(now, load)
	if !r.IsActive(now) {
		return other
	}
	r.interval, r.isTransient = max(r.interval, other.interval), r.isTransient && !other.IsFull(now)
	return r
}

// Encode returns a Load that passes the Report on.
func (r Report) Encode(now clock.Instant) *wirev1.Load {
	return &wirev1.Load{DelayUs: uint32(r.Delay(now).Microseconds()), IntervalUs: uint32(r.Interval(now).Microseconds()), Node: r.node, Process: r.Process, IsTransient: r.isTransient}
}

// NewRefusal returns the error of an operation that may not start.
func (r Report) NewRefusal() error {
	message := fmt.Sprintf("%s is overloaded, and admits one request of each source in interval=%s", r.node, r.interval)
	if r.interval > QuietInterval {
		message = fmt.Sprintf("%s is overloaded, and admits share=%.2f of the new requests at once", r.node, QuietInterval.Seconds()/r.interval.Seconds())
	}
	return &apierror.Error{Code: apierror.Overloaded, Message: message, RetryAfter: min(r.interval, Lifetime)}
}

// Limit spaces this node's new work by a peer's last Load. The zero value admits all.
type Limit struct {
	Report
	// usedAt is the time from which the next operation waits for phase times interval. phase is under 1 only for the first.
	usedAt clock.Instant
	phase  float64
}

// Update replaces the Load. The source counts as having been idle for QuietInterval from a random phase,
// so its first operation starts at once with the probability QuietInterval/interval.
func (l *Limit) Update(now clock.Instant, load *wirev1.Load, random *rand.Rand) {
	wasActive := l.IsActive(now)
	if l.Report = NewReport(now, load); !wasActive {
		l.usedAt, l.phase = now.Add(-QuietInterval), random.Float64()
	}
}

func (l *Limit) computeDueTime() clock.Instant {
	return l.usedAt.Add(time.Duration(l.phase * float64(l.interval)))
}

// NextAllowedAt returns the earliest time, from now on, at which an operation may start.
func (l *Limit) NextAllowedAt(now clock.Instant) clock.Instant {
	if !l.IsActive(now) {
		return now
	}
	return max(now, min(l.computeDueTime(), l.expiresAt))
}

// Take records the start of an operation.
func (l *Limit) Take(now clock.Instant) {
	l.usedAt = min(max(l.computeDueTime(), now.Add(-BurstDuration)), now)
	if l.phase < 1 {
		// The second operation waits longer by the phase, so that the sources do not send together.
		l.phase++
	} else {
		l.phase = 1
	}
}
