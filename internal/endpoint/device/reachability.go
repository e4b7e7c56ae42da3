package device

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// isUnreachable reports whether the ingress has said that it does not reach the listener, and so will say when it does.
func (t *target) isUnreachable(binding ids.Binding) bool {
	return slices.Contains(t.reachability.GetSilent(), uint64(binding)) || t.isGone(binding)
}

// isGone reports whether the ingress has also ruled out itself as the cause.
func (t *target) isGone(binding ids.Binding) bool {
	return slices.Contains(t.reachability.GetGone(), uint64(binding))
}

// awaitsReturn reports whether the waiting dials have had an offer of their own, whose listeners are all unreachable.
func (t *target) awaitsReturn() bool {
	return t.hasOnlyUnreachable() && !slices.ContainsFunc(t.waiting, func(d *dial) bool { return d.awaitsOffer || d.startedAt > t.offeredAt })
}

func (t *target) hasOnlyUnreachable() bool {
	return t.selectListener(nil) == nil && slices.ContainsFunc(t.offered, func(listener offeredListener) bool {
		return listener.weight > 0 && t.isUnreachable(listener.binding)
	})
}

// handleReachability applies a notice from a's router.
func (m *Machine) handleReachability(now clock.Instant, a *Attachment, notice *wirev1.Reachability) {
	if a != m.selection.ingress {
		return
	}
	for _, t := range m.targets.Select(func(t *target) bool { return uint32(t.serviceID) == notice.GetServiceId() }) {
		if hasReturn := t.setReachability(now, a, notice); hasReturn || notice.HasNewTicket {
			// The offer's ranks are out of date.
			t.offered = nil
			t.retry.foregroundAt = now
			for _, waiting := range t.remotes.Select(func(r *remote) bool { return !t.isUnreachable(r.binding) && r.absentAt != 0 }) {
				waiting.retry.reset()
			}
			for _, c := range a.channels.Select(func(c *Channel) bool { return c.remote.target == t && c.dial != nil && c.dial.isLeaving }) {
				c.dial.leaveListener(now)
			}
		}
	}
	m.invalidate(now)
}

// setReachability restarts the streams through a whose listener has returned, and ends the dials
// that another listener can serve. It reports whether any listener has returned.
func (t *target) setReachability(now clock.Instant, a *Attachment, notice *wirev1.Reachability) (hasReturn bool) {
	previous := slices.Concat(t.reachability.GetSilent(), t.reachability.GetGone())
	if t.reachability = notice; len(previous) == 0 && notice == nil {
		return false
	}
	returned := slices.DeleteFunc(previous, func(binding uint64) bool { return t.isUnreachable(ids.Binding(binding)) })
	for _, c := range a.channels.Select(func(c *Channel) bool { return c.remote.target == t }) {
		switch binding := c.remote.binding; {
		case c.attachment != a:
		case slices.Contains(returned, uint64(binding)):
			if c.dial != nil {
				c.dial.isLeaving = false
			}
			c.stream.Retransmit(now)
		case c.dial != nil && (c.dial.isLeaving || len(c.dial.EarlyData) == 0) && t.isUnreachable(binding):
			c.dial.leaveListener(now)
		}
	}
	return len(returned) > 0
}
