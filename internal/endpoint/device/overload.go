package device

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// idleRepeatDelay is the age at which an idle stream first repeats its open. It repeats again whenever that age has doubled.
const idleRepeatDelay = 5 * time.Second

// deferredDials holds the dials of a target that wait for the level of the ingress, or of every listener.
// The newest goes first, so that under a lasting overload the admitted dials are fast.
type deferredDials struct {
	// dials is in order of deferral, and may hold some that have ended.
	dials []*dial
	timer clock.Timer
	// firstAt and lastAt are when the first and the last dial were deferred since the target last had none. acceptedAt is when one last succeeded.
	firstAt, lastAt, acceptedAt clock.Instant
	// interval is the level that last deferred a dial, at limitedAt. releasedAt is when a dial last left.
	interval              time.Duration
	limitedAt, releasedAt clock.Instant
}

// listenerLoad is the level of the listeners of one host's process, or of one listener if process is 0.
type listenerLoad struct {
	overload.Limit
	hostID  uint32
	process uint64
}

// getOrCreateListenerLoad returns the level that load updates.
func (a *Attachment) getOrCreateListenerLoad(now clock.Instant, load *wirev1.Load) *listenerLoad {
	binding := ids.Binding(load.Binding)
	if known := a.listenerLoads[binding]; known != nil && known.process == load.Process {
		return known
	}
	maps.DeleteFunc(a.listenerLoads, func(_ ids.Binding, other *listenerLoad) bool { return !other.IsActive(now) })
	selected := &listenerLoad{hostID: load.HostId, process: load.Process}
	for _, other := range a.listenerLoads {
		if load.Process != 0 && other.hostID == load.HostId && other.process == load.Process {
			selected = other
		}
	}
	if a.listenerLoads == nil {
		a.listenerLoads = map[ids.Binding]*listenerLoad{}
	}
	a.listenerLoads[binding] = selected
	return selected
}

// handleLoad records the level of a's router, or of a listener.
func (a *Attachment) handleLoad(now clock.Instant, load *wirev1.Load) {
	limit := &a.load
	if load.GetBinding() != 0 {
		limit = &a.getOrCreateListenerLoad(now, load).Limit
	}
	limit.Update(now, load, a.machine.config.Random)
	a.applyLoad(now)
}

// findListenerLoad returns a Limit that admits all for a listener that has none.
func (a *Attachment) findListenerLoad(binding ids.Binding) *overload.Limit {
	if known := a.listenerLoads[binding]; known != nil {
		return &known.Limit
	}
	return new(overload.Limit)
}

// findQueueDelay returns the delay that the nodes on the way have reported. The channel has a circuit.
func (c *Channel) findQueueDelay(now clock.Instant) time.Duration {
	return c.attachment.load.Delay(now) + c.attachment.findListenerLoad(c.remote.binding).Delay(now)
}

// ComputeRepairDelay implements endpoint.Owner.
func (c *Channel) ComputeRepairDelay(now clock.Instant) time.Duration {
	switch {
	case c.attachment == nil:
		return 0
	case c.isQueued:
		return idleRepeatDelay << min(c.stream.PingCount(), maxRequestDoublings)
	}
	return min(4*c.findQueueDelay(now), overload.MaxDelay)
}

// admit returns preferred, or else the best other listener whose level admits the dial, and charges the dial
// to that level and to the ingress's. If there is none, it defers the dial and returns nil.
func (d *dial) admit(now clock.Instant, preferred *offeredListener) *offeredListener {
	ingress := d.target.machine.selection.ingress
	blocker := &ingress.load
	if blocker.NextAllowedAt(now) == now {
		blocker = ingress.findListenerLoad(preferred.binding)
		excluded := slices.Clip(d.excluded)
		for listener := preferred; listener != nil; listener = d.target.selectListener(excluded) {
			limit := ingress.findListenerLoad(listener.binding)
			if limit.NextAllowedAt(now) == now {
				limit.Take(now)
				ingress.load.Take(now)
				return listener
			}
			if limit.NextAllowedAt(now) < blocker.NextAllowedAt(now) {
				blocker = limit
			}
			excluded = append(excluded, listener.binding)
		}
	} else {
		ingress.recordDeferral(now)
	}
	d.err = blocker.NewRefusal()
	d.target.deferred.interval, d.target.deferred.limitedAt = blocker.Interval(now), now
	d.postpone(now, blocker.NextAllowedAt(now))
	return nil
}

// isFinalRefusal reports whether repeating a dial would defeat the refusal err.
func isFinalRefusal(err error) bool {
	coded, isCoded := errors.AsType[*apierror.Error](err)
	return isCoded && coded.Code == apierror.Overloaded && coded.RetryAfter >= overload.FinalRetryDelay
}

// isShed reports whether err, with which the open to binding failed, follows from a level.
func (d *dial) isShed(now clock.Instant, binding ids.Binding, err error) bool {
	ingress := d.target.machine.selection.ingress
	return errors.Is(err, apierror.Overloaded) && ingress != nil && (ingress.load.IsActive(now) || ingress.findListenerLoad(binding).IsActive(now))
}

// postpone makes the dial try again by allowedAt, or fail with err.
func (d *dial) postpone(now, allowedAt clock.Instant) {
	t := d.target
	deferred := &t.deferred
	if d.deferredAt == 0 {
		if len(deferred.dials) == 0 {
			deferred.firstAt = now
		}
		d.deferredAt, deferred.lastAt = now, now
	}
	if deferred.timer.Fire == nil {
		deferred.timer.Fire = t.releaseDials
	}
	if deadline := deferred.findDeadline(d); now < deadline {
		deferred.dials = append(deferred.dials, d)
		t.machine.config.Timers.ScheduleBy(&deferred.timer, min(allowedAt, deadline))
	} else {
		d.finish(nil, d.err)
	}
}

// findDeadline lets the dials of one burst wait for as long as the burst is being served. It adds no load meanwhile.
func (q *deferredDials) findDeadline(d *dial) clock.Instant {
	if isBurst := q.lastAt.Sub(q.firstAt) < overload.SourceTimeout; isBurst {
		return max(d.deferredAt, q.acceptedAt).Add(overload.SourceTimeout)
	}
	return d.deferredAt.Add(overload.SourceTimeout)
}

// releaseDials opens the dials that are admitted now, and then fails those that have waited too long.
func (t *target) releaseDials(now clock.Instant) {
	m, deferred := t.machine, &t.deferred
	for lastIndex := len(deferred.dials) - 1; lastIndex >= 0 && !deferred.timer.IsScheduled(); lastIndex = len(deferred.dials) - 1 {
		// The backlog of all sources would overload the node again if it left at once when the level falls.
		spacing := min(deferred.interval, overload.SourceTimeout) >> (1 + now.Sub(deferred.limitedAt)/overload.BurstDuration)
		if releaseAt := deferred.releasedAt.Add(spacing); now < releaseAt {
			m.config.Timers.Schedule(&deferred.timer, releaseAt)
			break
		}
		deferred.releasedAt = max(deferred.releasedAt.Add(spacing), now.Add(-time.Millisecond))
		d := deferred.dials[lastIndex]
		deferred.dials = slices.Delete(deferred.dials, lastIndex, lastIndex+1)
		if d.done != nil && (!m.canOpen() || !t.isAuthorized() || !d.tryOpen(now)) {
			t.addWaiting(d)
			m.invalidate(now)
		}
	}
	for ; len(deferred.dials) > 0; deferred.dials = deferred.dials[1:] {
		if d := deferred.dials[0]; d.done != nil {
			if deadline := deferred.findDeadline(d); now < deadline {
				m.config.Timers.ScheduleBy(&deferred.timer, deadline)
				return
			}
			d.finish(nil, d.err)
		}
	}
	deferred.dials = nil
}

// failDeferredDials ends every deferred dial with err.
func (t *target) failDeferredDials(err error) {
	for _, d := range t.deferred.dials {
		if d.done != nil {
			d.finish(nil, err)
		}
	}
	t.deferred.dials = nil
	t.machine.config.Timers.Cancel(&t.deferred.timer)
}
