package dialer

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/client/routerselect"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// isUnreachable reports whether the ingress has said that it does not reach the listener, and so will say when it does.
func (t *target) isUnreachable(binding uint64) bool {
	return slices.Contains(t.reachability.GetSilent(), binding) || t.isGone(binding)
}

// isSilent reports whether the listener is unreachable, and may only be paused.
func (t *target) isSilent(binding uint64) bool { return t.isUnreachable(binding) && !t.isGone(binding) }

// isGone reports whether the ingress has also ruled out itself as the cause.
func (t *target) isGone(binding uint64) bool {
	return slices.Contains(t.reachability.GetGone(), binding)
}

// awaitsReturn reports whether the waiting dials have had an offer of their own, whose listeners are all unreachable.
// Dials to a named host keep asking instead, because nobody announces that it has gone offline.
func (t *target) awaitsReturn() bool {
	return t.host == "" && t.hasOnlyUnreachable() && !slices.ContainsFunc(t.waiting, func(d *dial) bool { return d.awaitsOffer || d.startedAt > t.offeredAt })
}

func (t *target) hasOnlyUnreachable() bool {
	return !slices.ContainsFunc(t.offered, t.isUsable) && slices.ContainsFunc(t.offered, func(listener *offeredListener) bool { return listener.Weight > 0 })
}

// setReachability restarts the streams through the ingress whose listener has returned, and ends the dials that another
// listener can serve. isNotice says that reachability is newer than the offer, whose ranks may then be out of date.
func (t *target) setReachability(now clock.Instant, reachability *wirev1.Reachability, isNotice bool) {
	previous := slices.Concat(t.reachability.GetSilent(), t.reachability.GetGone())
	t.reachability = reachability
	if len(previous) == 0 && reachability == nil {
		return
	}
	t.resumeSteps()
	returned := slices.DeleteFunc(previous, t.isUnreachable)
	ingress := t.dialer.selector.Ingress()
	channels := t.dialer.getTable(ingress).channels.Select(func(c *Channel) bool { return c.remote.target == t })
	for _, c := range channels {
		switch binding := c.remote.Binding; {
		case c.attachment != ingress:
		case slices.Contains(returned, binding):
			if c.dial != nil {
				c.dial.isLeaving = false
			}
			c.stream.Retransmit(now)
		case c.dial != nil && (c.dial.isLeaving || !c.dial.isCommitted()) && t.isUnreachable(binding):
			c.dial.leaveListener(now)
		}
	}
	if isNotice && (len(returned) > 0 || reachability.HasNewTicket) {
		t.discardOffer(now)
		if slices.ContainsFunc(channels, func(c *Channel) bool { return c.dial != nil && c.dial.isLeaving }) && t.dialer.canOpen() {
			t.resolve(now, false)
		}
	}
}

// markUnreachableCircuits takes a notice from a router that is no longer the ingress.
func (dialer *Dialer) markUnreachableCircuits(now clock.Instant, a *routerselect.Attachment, notice *wirev1.Reachability) {
	for _, c := range dialer.getTable(a).channels.CloneValues() {
		if c.remote.ServiceId == notice.GetServiceId() && c.remote.HostName == notice.GetHost() {
			isGone := slices.Contains(notice.GetGone(), c.remote.Binding)
			c.isReportedUnreachable = isGone || slices.Contains(notice.GetSilent(), c.remote.Binding)
			// The dial asks the present ingress where its named host is, as after needsNewLocation.
			if isGone && c.dial != nil && c.dial.Host != "" {
				c.stream.Fail(now, c.remote.newSilenceError())
			}
			dialer.Invalidate(now)
		}
	}
}
