package ingress

import (
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/ordered"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// serviceWatch tells devices about the listeners of one service that they cannot use, so that none of them polls.
type serviceWatch struct {
	id          ids.Service
	unreachable []*listener
	// watchers holds the clients that know of unreachable, or wait for a listener that the ticket lacks.
	watchers ordered.Map[*Client, *Client]
	// missingAt holds when a controller last found a listener offline that the ticket lacks. That answer serves every device for sweepInterval.
	missingAt map[ids.Binding]clock.Instant
}

func (t *Ingress) getOrCreateWatch(id ids.Service) *serviceWatch {
	watch := t.watches.Get(id)
	if watch == nil {
		watch = &serviceWatch{id: id, missingAt: map[ids.Binding]clock.Instant{}}
		t.watches.Set(id, watch)
	}
	return watch
}

func (t *Ingress) hasWatchers(cached *service) bool {
	watch := t.watches.Get(cached.id)
	return watch != nil && watch.watchers.Len() > 0
}

func (w *serviceWatch) describe() *wirev1.Reachability {
	described := &wirev1.Reachability{ServiceId: uint32(w.id)}
	for _, each := range w.unreachable {
		if each.monitor.state == listenerSilent {
			described.Silent = append(described.Silent, uint64(each.binding))
		} else {
			described.Gone = append(described.Gone, uint64(each.binding))
		}
	}
	return described
}

func (c *Client) sendReachability(notice *wirev1.Reachability) {
	c.conn.SendMessage(protocol.Flow{}, protocol.FlagUrgent, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Reachability{Reachability: notice}})
}

// notify sends the present state to every watcher. After an empty one they are no longer watchers.
func (w *serviceWatch) notify(hasNewTicket bool) {
	notice := w.describe()
	notice.HasNewTicket = hasNewTicket
	for _, client := range w.watchers.Values() {
		if !client.isDetached {
			client.sendReachability(notice)
		}
	}
	if len(w.unreachable) == 0 {
		w.watchers = ordered.Map[*Client, *Client]{}
	}
}

// warnClient tells client that target is unreachable, unless it knows.
func (t *Ingress) warnClient(client *Client, target *listener) {
	if watch := t.getOrCreateWatch(target.service.id); !watch.watchers.Has(client) {
		watch.watchers.Set(client, client)
		client.sendReachability(watch.describe())
	}
}

// watchOffer returns the Reachability of an offer to client, or nil.
func (t *Ingress) watchOffer(client *Client, cached *service) *wirev1.Reachability {
	watch := t.watches.Get(cached.id)
	if watch == nil || len(watch.unreachable) == 0 {
		return nil
	}
	watch.watchers.Set(client, client)
	return watch.describe()
}

// watchMissing records that client waits for binding, which a controller found offline at missingAt.
func (t *Ingress) watchMissing(client *Client, id ids.Service, binding ids.Binding, missingAt clock.Instant) *wirev1.Reachability {
	watch := t.getOrCreateWatch(id)
	watch.watchers.Set(client, client)
	if len(watch.missingAt) < maxBindingCount {
		watch.missingAt[binding] = missingAt
	}
	return watch.describe()
}

// findMissingAt returns the time of a controller's answer that binding is offline, or 0 if there is no recent one.
func (t *Ingress) findMissingAt(now clock.Instant, id ids.Service, binding ids.Binding) clock.Instant {
	if watch := t.watches.Get(id); watch != nil && now.Sub(watch.missingAt[binding]) < sweepInterval {
		return watch.missingAt[binding]
	}
	return 0
}

// announceReachability follows a change of target's state from previous.
func (t *Ingress) announceReachability(target *listener, previous reachability) {
	watch, state := t.getOrCreateWatch(target.service.id), target.monitor.state
	if previous == listenerCutOff && state == listenerExited {
		t.giveUpOpens(target)
		return
	}
	watch.unreachable = slices.DeleteFunc(watch.unreachable, func(other *listener) bool { return other == target })
	// A device with only idle streams is told when it next sends.
	if state != listenerReachable {
		watch.unreachable = append(watch.unreachable, target)
		for _, each := range t.listAwaitedCircuits(target) {
			watch.watchers.Set(each.client, each.client)
		}
	}
	watch.notify(false)
	t.giveUpOpens(target)
}

func (t *Ingress) listAwaitedCircuits(target *listener) []*circuit {
	if target.circuitCount == 0 {
		return nil
	}
	return t.circuits.Select(func(c *circuit) bool { return c.listener == target && c.isAwaited })
}

// shouldGiveUpOpens reports whether a dial gains from OUTCOME_UNKNOWN. An egress that answers may have restarted, and
// the host is about to bind again. A listener behind the same silent egresses is no alternative.
func (t *Ingress) shouldGiveUpOpens(target *listener) bool {
	monitor := &target.monitor
	hasAnsweringEgress := max(monitor.absentAt[0], monitor.absentAt[1]) >= monitor.firstProbeAt
	if monitor.state < listenerCutOff || hasAnsweringEgress && !target.isOffline() {
		return false
	}
	return slices.ContainsFunc(target.service.listeners, func(other *listener) bool {
		return t.rankListener(other) < retainedRank && (other.routes != target.routes || monitor.state == listenerExited)
	})
}

// giveUpOpens tells each device whose open is unanswered that both routes have failed, if shouldGiveUpOpens.
func (t *Ingress) giveUpOpens(target *listener) {
	if !t.shouldGiveUpOpens(target) {
		return
	}
	for _, each := range t.listAwaitedCircuits(target) {
		if !each.isRouted {
			each.reportRouteFailure(int(protocol.RouteBoth))
		}
	}
}

// handleListingChange follows a ticket or an announcement that adds or removes the listener, or changes isRetained.
func (t *Ingress) handleListingChange(now clock.Instant, target *listener) {
	if !target.isOffline() {
		if target.routes.hasFailedRoute() {
			t.requestRoutes(now, target.routes)
		}
		t.reprobeListener(now, target)
	} else if target.offlineAt = now; target.circuitCount > 0 && target.monitor.firstProbeAt == 0 {
		// It may be draining, or gone.
		t.probeListener(now, target)
	} else if target.isRetained && target.monitor.firstProbeAt != 0 && target.monitor.state < listenerCutOff {
		// The margin of earlier false alarms no longer applies.
		t.Timers.ScheduleBy(&target.monitor.timer, max(now, target.monitor.firstProbeAt.Add(target.routes.findLongestRoundTrip()+answerMargin)))
	}
	if watch := t.watches.Get(target.service.id); watch != nil {
		delete(watch.missingAt, target.binding)
		if target.isOffline() {
			t.giveUpOpens(target)
		}
		if !target.isOffline() || t.findBestRank(target.service) >= unreachableRank {
			watch.notify(true)
		}
	}
}

// forgetReachability ends the monitor of a listener that is being deleted.
func (t *Ingress) forgetReachability(now clock.Instant, target *listener) {
	t.Timers.Cancel(&target.monitor.timer)
	if watch := t.watches.Get(target.service.id); watch != nil && target.monitor.state != listenerReachable {
		watch.unreachable = slices.DeleteFunc(watch.unreachable, func(other *listener) bool { return other == target })
		watch.notify(true)
	}
	if len(target.monitor.heldOpens) > 0 {
		// The ticket that removes the listener is still being stored.
		t.Timers.Schedule(&clock.Timer{Fire: func(now clock.Instant) { t.releaseOpens(now, target) }}, now)
	}
}

func (t *Ingress) sweepWatches(now clock.Instant) {
	for _, watch := range t.watches.CloneValues() {
		for _, detached := range watch.watchers.Select(func(client *Client) bool { return client.isDetached }) {
			watch.watchers.Delete(detached)
		}
		maps.DeleteFunc(watch.missingAt, func(_ ids.Binding, missingAt clock.Instant) bool { return now.Sub(missingAt) >= protocol.AuditInterval })
		if len(watch.unreachable)+len(watch.missingAt) == 0 {
			t.watches.Delete(watch.id)
		}
	}
}
