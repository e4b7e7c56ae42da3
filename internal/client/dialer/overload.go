package dialer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/client/routerselect"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// idleRepeatDelay is the age at which an idle stream first repeats its open. It repeats again whenever that age has doubled.
const idleRepeatDelay = 5 * time.Second

// backlogRepeatDelay replaces idleRepeatDelay for any resumption while the ingress answers pings late. It is within
// protocol.ResumeTimeout.
const backlogRepeatDelay = 15 * time.Second

// deferredDials holds the dials of a target that wait for the level of the ingress, or of every listener. The oldest
// goes first, so that a short overload fails none. While dials expire the newest does, so that the admitted ones are
// fast.
type deferredDials struct {
	// dials is in order of deferral, and may hold some that have ended.
	dials []*dial
	timer clock.Timer
	// firstAt and lastAt are when the first and the last dial were deferred since the target last had none. acceptedAt
	// is when one last succeeded.
	firstAt, lastAt, acceptedAt clock.Instant
	// newestFirstUntil follows the last time at which a dial had waited too long.
	newestFirstUntil clock.Instant
	// level is the one that last deferred a dial, at limitedAt. releasedAt is when a dial last left.
	level                 overload.Report
	limitedAt, releasedAt clock.Instant
	// isEveryChoiceFull says that no level was transient then.
	isEveryChoiceFull bool
}

// listenerLoad is the level of the listeners of one host's process, or of one listener if process is 0.
type listenerLoad struct {
	overload.Limit
	hostID  uint32
	process uint64
}

// getOrCreateListenerLoad returns the level that load updates.
func (t *circuitTable) getOrCreateListenerLoad(now clock.Instant, load *wirev1.Load) *listenerLoad {
	if known := t.listenerLoads[load.Binding]; known != nil && known.process == load.Process {
		return known
	}
	maps.DeleteFunc(t.listenerLoads, func(_ uint64, other *listenerLoad) bool { return !other.IsActive(now) })
	selected := &listenerLoad{hostID: load.HostId, process: load.Process}
	for _, other := range t.listenerLoads {
		if load.Process != 0 && other.hostID == load.HostId && other.process == load.Process {
			selected = other
		}
	}
	t.listenerLoads[load.Binding] = selected
	return selected
}

// findListenerLoad returns a Limit that admits all for a listener that has none.
func (t *circuitTable) findListenerLoad(binding uint64) *overload.Limit {
	if known := t.listenerLoads[binding]; known != nil {
		return &known.Limit
	}
	return new(overload.Limit)
}

// findQueueDelay returns the delay that the nodes on the way have reported. The channel has a circuit.
func (c *Channel) findQueueDelay(now clock.Instant) time.Duration {
	return c.attachment.Load().Delay(now) + c.dialer().getTable(c.attachment).findListenerLoad(c.remote.Binding).Delay(now)
}

// ComputeRepairDelay implements endpoint.Owner.
func (c *Channel) ComputeRepairDelay(now clock.Instant) time.Duration {
	switch {
	case c.attachment == nil:
		return 0
	case c.dial == nil && !c.isAnswered && c.attachment.IsBacklogged(now):
		// The resumption probably waits at the ingress, where a copy only lengthens the backlog.
		return backlogRepeatDelay << min(c.stream.PingCount(), routerselect.MaxDoublings)
	case c.isQueued:
		return idleRepeatDelay << min(c.stream.PingCount(), routerselect.MaxDoublings)
	case c.attachment.HasUnreadFrames(now):
		return overload.MaxDelay
	case c.isAnswered:
		// Only new work waits in those queues.
		return min(4*c.findQueueDelay(now), overload.RefusalTimeout)
	}
	return min(4*c.findQueueDelay(now), overload.MaxDelay)
}

// admit returns preferred, or else the best other listener whose level admits the dial, and charges the dial
// to that level and to the ingress's. If there is none, it defers the dial and returns nil.
func (d *dial) admit(now clock.Instant, preferred *offeredListener) *offeredListener {
	ingress := d.target.dialer.selector.Ingress()
	blocker := ingress.Load()
	isFull := blocker.IsFull(now)
	if blocker.NextAllowedAt(now) == now {
		isFull = true
		blocker = d.target.dialer.getTable(ingress).findListenerLoad(preferred.Binding)
		excluded := slices.Clip(d.excluded)
		for listener := preferred; listener != nil; listener = d.selectListener(now, excluded) {
			limit := d.target.dialer.getTable(ingress).findListenerLoad(listener.Binding)
			if limit.NextAllowedAt(now) == now {
				limit.Take(now)
				ingress.Load().Take(now)
				return listener
			}
			if limit.NextAllowedAt(now) < blocker.NextAllowedAt(now) {
				blocker = limit
			}
			excluded, isFull = append(excluded, listener.Binding), isFull && limit.IsFull(now)
		}
	} else {
		ingress.RecordDeferral(now)
	}
	d.err = blocker.NewRefusal()
	deferred := &d.target.deferred
	deferred.level, deferred.limitedAt, deferred.isEveryChoiceFull = blocker.Report, now, isFull
	d.postpone(now, blocker.NextAllowedAt(now))
	return nil
}

// hasLevel reports whether the ingress, or the listener with binding, limits new dials.
func (dialer *Dialer) hasLevel(now clock.Instant, binding uint64) bool {
	ingress := dialer.selector.Ingress()
	return ingress != nil && (ingress.Load().IsActive(now) || dialer.getTable(ingress).findListenerLoad(binding).IsActive(now))
}

// postpone makes the dial try again by allowedAt, or fail with err.
func (d *dial) postpone(now, allowedAt clock.Instant) {
	deferred := &d.target.deferred
	if d.deferredAt == 0 {
		if len(deferred.dials) == 0 {
			deferred.firstAt = now
		}
		d.deferredAt, deferred.lastAt = now, now
	}
	if d.awaitAdmission(now, allowedAt) {
		index, _ := slices.BinarySearchFunc(deferred.dials, d.deferredAt+1, func(other *dial, at clock.Instant) int { return cmp.Compare(other.deferredAt, at) })
		deferred.dials = slices.Insert(deferred.dials, index, d)
	}
}

// awaitAdmission runs releaseDials by allowedAt, or fails a dial that has waited too long. It reports whether the dial
// still waits.
func (d *dial) awaitAdmission(now, allowedAt clock.Instant) bool {
	deferred := &d.target.deferred
	// A dial that a node has shed has already waited there.
	waitsSince := min(d.deferredAt, d.startedAt.Add(overload.RefusalTimeout))
	// The dials of one burst wait for as long as the burst is being served. It adds no load meanwhile.
	if isBurst := deferred.lastAt.Sub(deferred.firstAt) < overload.SourceTimeout; isBurst {
		waitsSince = max(waitsSince, deferred.acceptedAt)
	}
	if deadline := waitsSince.Add(overload.SourceTimeout); now < deadline {
		d.target.dialer.Timers.ScheduleBy(&deferred.timer, min(allowedAt, deadline))
		return true
	}
	deferred.newestFirstUntil = now.Add(overload.Lifetime)
	if !deferred.shouldFailLateDials(now) {
		d.target.dialer.Timers.ScheduleBy(&deferred.timer, min(allowedAt, now.Add(overload.BurstDuration)))
		return true
	}
	d.fail(now, deferred.level.NewRefusal())
	return false
}

// shouldFailLateDials reports whether waiting longer is unlikely to get the dials admitted.
func (d *deferredDials) shouldFailLateDials(now clock.Instant) bool {
	return d.level.IsActive(now) && (d.isEveryChoiceFull || d.level.ExceedsBurst(len(d.dials)))
}

// releaseDials opens the dials that are admitted now, and then fails those that have waited too long.
func (t *target) releaseDials(now clock.Instant) {
	dialer, deferred := t.dialer, &t.deferred
	for len(deferred.dials) > 0 && !deferred.timer.IsScheduled() {
		// The backlog of all sources would overload the node again if it left at once when the level falls.
		spacing := min(deferred.level.Interval(deferred.limitedAt), overload.SourceTimeout) >> (1 + now.Sub(deferred.limitedAt)/overload.BurstDuration)
		if releaseAt := deferred.releasedAt.Add(spacing); now < releaseAt {
			dialer.Timers.Schedule(&deferred.timer, releaseAt)
			break
		}
		deferred.releasedAt = max(deferred.releasedAt.Add(spacing), now.Add(-time.Millisecond))
		d := deferred.dials[0]
		if lastIndex := len(deferred.dials) - 1; now < deferred.newestFirstUntil {
			d = deferred.dials[lastIndex]
			deferred.dials = slices.Delete(deferred.dials, lastIndex, lastIndex+1)
		} else {
			deferred.dials = deferred.dials[1:]
		}
		if !d.hasEnded() && !d.tryOpen(now) {
			d.wait(now)
		}
	}
	for ; len(deferred.dials) > 0; deferred.dials = deferred.dials[1:] {
		if d := deferred.dials[0]; !d.hasEnded() && d.awaitAdmission(now, clock.Never) {
			return
		}
	}
	deferred.dials = nil
}
