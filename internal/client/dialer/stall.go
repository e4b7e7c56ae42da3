package dialer

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/client/failure"
	"github.com/wirrin-logistics/holdfast/internal/client/routerselect"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	// A failure lasts for searchDelay and a jitter before the first round, unless it is about to end a dial.
	searchDelay = time.Second
	// lateSearchDelay replaces that for streams while the ingress reaches another listener of their service and no
	// partition is likely. Their host has then probably died with many others, so the round waits until just before
	// absenceTimeout. An idle stream's device is told idleNoticeDelay later.
	lateSearchDelay = absenceTimeout - 2*time.Second
	idleNoticeDelay = 5 * time.Second
)

// superviseSearches starts the rounds that are due for the target's dials and streams.
func (t *target) superviseSearches(now clock.Instant) {
	s := t.dialer.selector
	// Each step runs this for every target, and most need no look at their offer.
	hasListener := func() bool { return slices.ContainsFunc(t.offered, t.isUsable) }
	if len(t.waiting)+t.openingCount > 0 && (failure.IsRouterSpecific(t.resolveErr) || t.offered != nil && !hasListener()) && !t.isHostOffline() {
		t.startSearch(now, &t.search, 0, searchDelay, failure.IsConclusive(t.resolveErr))
	}
	for _, r := range t.remotes.Values() {
		if !r.isStalledAtIngress() {
			r.search.Reset()
			r.egressSearch.Reset()
			continue
		}
		// Such an egress is dead, and then a connection attempt costs nobody anything, or it is in another partition.
		if t.reachability.GetSilentEgressNameHashes() != nil && s.HasSilentEgress(t) {
			t.startSearch(now, &r.egressSearch, r.Binding, searchDelay, false)
		}
		delay := searchDelay
		if !r.search.HasFailure() {
			r.wasIdle = now.Sub(r.writtenAt) >= searchDelay
		}
		isHostLikelyDead := (hasListener() || t.host != "") && !s.IsPartitionLikely()
		if isHostLikelyDead && r.wasIdle {
			delay = lateSearchDelay - idleNoticeDelay
		} else if isHostLikelyDead {
			delay = lateSearchDelay
		}
		// Only a late round follows a keepalive of each router, and so a Welcome from after the failure.
		r.search.OfflineReport = nil
		if isHostLikelyDead && slices.Contains(t.reachability.GetOffline(), r.Binding) {
			r.search.OfflineReport = t.reachability
		}
		t.startSearch(now, &r.search, r.Binding, delay, false)
	}
}

// isStalledAtIngress reports whether a stream depends on the ingress, which does not reach its listener.
func (r *remote) isStalledAtIngress() bool {
	return r.target.isUnreachable(r.Binding) && r.streamCount > r.moving.Len() || failure.IsRouterSpecific(r.retry.Err) &&
		slices.ContainsFunc(r.moving.Values(), func(c *Channel) bool {
			return c.isCircuitFailing() || c.attachment.IsCutOff()
		})
}

// startSearch asks other routers for the listener with binding, or for any if that is 0, if a round of search is due.
func (t *target) startSearch(now clock.Instant, search *routerselect.Search, binding uint64, delay time.Duration, isUrgent bool) {
	if t.dialer.canOpen() {
		t.dialer.selector.StartRound(now, search, routerselect.Query{Service: t.name, Host: t.host, Binding: binding, Source: t}, delay, isUrgent)
	}
}

// IsDialed implements routerselect.QuerySource.
func (t *target) IsDialed() bool { return t.dialer.targets.Get(t.targetKey) == t }

// IsSilentEgress implements routerselect.QuerySource.
func (t *target) IsSilentEgress(router string) bool {
	return slices.Contains(t.reachability.GetSilentEgressNameHashes(), protocol.HashName(router))
}

// HandleRecovery implements routerselect.QuerySource.
func (t *target) HandleRecovery() { t.clearFailure() }
