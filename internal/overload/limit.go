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
	// SourceTimeout is how long a dial waits for a level before it fails with OVERLOADED.
	SourceTimeout = 750 * time.Millisecond
	// FinalRetryDelay is the RetryAfter of a refusal that ends a dial at once.
	FinalRetryDelay = 2 * time.Second
	// BurstDuration is the unused time that a source may make up for at once.
	BurstDuration = 100 * time.Millisecond
	// MaxDelay bounds how long a peer's Load postpones a repeated request.
	MaxDelay = 5 * time.Second
	// maxNodeLength bounds the text that a peer can put in an error message.
	maxNodeLength = 300
)

// Limit holds a peer's last Load, and spaces this node's new work for it. The zero value admits all.
type Limit struct {
	node            string
	interval, delay time.Duration
	expiresAt       clock.Instant
	// usedAt is the time from which the next operation waits for interval.
	usedAt clock.Instant
}

// Update replaces the Load. The first operation gets a random phase, so that the sources do not send together.
func (l *Limit) Update(now clock.Instant, load *wirev1.Load, random *rand.Rand) {
	interval := min(time.Duration(load.GetIntervalUs())*time.Microsecond, maxInterval)
	if !l.IsActive(now) {
		l.usedAt = now.Add(-BurstDuration - time.Duration(random.Float64()*float64(interval)))
	}
	l.node = strings.ToValidUTF8(load.GetNode()[:min(len(load.GetNode()), maxNodeLength)], "")
	l.interval = interval
	l.delay = min(time.Duration(load.GetDelayUs())*time.Microsecond, MaxDelay)
	l.expiresAt = now.Add(Lifetime)
}

// Tighten is Update for one of several nodes in a row. It keeps the stricter Load of another node.
func (l *Limit) Tighten(now clock.Instant, load *wirev1.Load, random *rand.Rand) {
	if load.GetNode() == l.node || time.Duration(load.GetIntervalUs())*time.Microsecond >= l.Interval(now) {
		l.Update(now, load, random)
	}
}

// Interval returns the level, or 0 if the peer admits all.
func (l *Limit) Interval(now clock.Instant) time.Duration {
	if now >= l.expiresAt {
		return 0
	}
	return l.interval
}

// IsActive reports whether the peer admits less than all.
func (l *Limit) IsActive(now clock.Instant) bool { return l.Interval(now) > 0 }

// Delay returns how much longer than usual an answer to new work may take.
func (l *Limit) Delay(now clock.Instant) time.Duration {
	if now >= l.expiresAt {
		return 0
	}
	return l.delay
}

// NextAllowedAt returns the earliest time, from now on, at which an operation may start.
func (l *Limit) NextAllowedAt(now clock.Instant) clock.Instant {
	if !l.IsActive(now) {
		return now
	}
	return max(now, min(l.usedAt.Add(l.interval), l.expiresAt))
}

// Take records the start of an operation.
func (l *Limit) Take(now clock.Instant) {
	l.usedAt = min(max(l.usedAt.Add(l.interval), now.Add(-BurstDuration)), now)
}

// Load returns the bounded content of the last Load, to pass it on.
func (l *Limit) Load(now clock.Instant) *wirev1.Load {
	return &wirev1.Load{DelayUs: uint32(l.Delay(now).Microseconds()), IntervalUs: uint32(l.Interval(now).Microseconds()), Node: l.node}
}

// NewRefusal returns the error of an operation that may not start.
func (l *Limit) NewRefusal() error {
	message := fmt.Sprintf("%s is overloaded, and admits one request of each source in interval=%s", l.node, l.interval)
	return &apierror.Error{Code: apierror.Overloaded, Message: message, RetryAfter: min(l.interval, Lifetime)}
}
