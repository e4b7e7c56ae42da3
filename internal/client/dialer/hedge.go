package dialer

import (
	"context"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/client/routerselect"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// A dial without exclusive data whose open is late also opens to another listener, and takes the stream that is
// accepted first. That covers the time until a slow host is avoided, and a host that is late too seldom for that.

// precedenceTimeout is how long a dial waits for a listener that the ingress still reaches, before it takes one with a
// worse precedence. That may be a passive replica. The ingress reports a silent listener sooner, even a slow one.
const precedenceTimeout = 2 * time.Second

// hedge is the second attempt of a dial.
type hedge struct {
	timer clock.Timer
	// attempt is nil until the timer has fired. A dial has at most one.
	attempt *dial
}

// scheduleHedge follows an open whose answer is expected after roundTrip.
func (d *dial) scheduleHedge(now clock.Instant, roundTrip time.Duration) {
	dialer := d.target.dialer
	if d.isHedge || d.hedge.attempt != nil || d.hasExclusiveData() || len(d.target.offered) < 2 || d.OnlyRoute != nil {
		return
	}
	dialer.hedges.RecordAttempt()
	d.hedge.timer.Fire = d.startHedge
	dialer.Timers.Schedule(&d.hedge.timer, now.Add(roundTrip*9/8+routerselect.OverdueMargin+dialer.Timers.Lateness.Grace(now)))
}

// startHedge sends nothing to a node that limits its load, or behind an open that the ingress may not have read.
func (d *dial) startHedge(now clock.Instant) {
	t, first := d.target, d.channel
	dialer := t.dialer
	if first == nil || first.stream.IsAnswered() || !d.mayOpen() || dialer.selector.Ingress().IsSuspect() {
		return
	}
	listener := t.selectListener(now, append(slices.Clip(d.excluded), first.remote.Binding))
	if !mayHedge(t.findOffered(first.remote.Binding), listener) || dialer.hasLevel(now, listener.Binding) || !dialer.hedges.TryHedge() {
		return
	}
	attempt := &dial{DialRequest: d.DialRequest, target: t, startedAt: now, isHedge: true}
	attempt.done = func(now clock.Instant, accepted *Channel, _ error) {
		d.mayHaveDelivered = d.mayHaveDelivered || attempt.mayHaveDelivered
		if accepted != nil {
			done := d.done
			d.done = func(now clock.Instant, _ *Channel, _ error) { done(now, accepted, nil) }
			d.cancel(now, context.Canceled)
		}
	}
	if attempt.open(now, listener) == nil {
		d.hedge.attempt = attempt
	}
}

// mayHedge reports whether second is online, and has no worse precedence than first. Either may be nil.
func mayHedge(first, second *offeredListener) bool {
	if first == nil || second == nil || second.IsRetained {
		return false
	}
	return second.Rank <= first.Rank || second.HedgeGroup != 0 && second.HedgeGroup == first.HedgeGroup
}

// hasOnlyWorsePrecedences reports whether the dial's listener has alternatives, all with a worse precedence.
func (d *dial) hasOnlyWorsePrecedences() bool {
	r := d.channel.remote
	own := d.target.findOffered(r.Binding)
	if own == nil || own.HedgeGroup == 0 {
		return false
	}
	excluded := slices.Clip(d.excluded)
	for _, other := range d.target.offered {
		if other.HedgeGroup > own.HedgeGroup {
			excluded = append(excluded, other.Binding)
		}
	}
	return r.hasAlternative(d.excluded) && !r.hasAlternative(excluded)
}

// endHedge runs when the dial is about to end.
func (d *dial) endHedge(now clock.Instant) {
	d.target.dialer.Timers.Cancel(&d.hedge.timer)
	if attempt := d.hedge.attempt; attempt != nil && !attempt.hasEnded() {
		attempt.cancel(now, context.Canceled)
	}
}
