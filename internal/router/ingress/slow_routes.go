package ingress

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/score"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A route is slow if it crosses a link or a router that has scored as slow where it is measured, or if its own probes are late.
// It is avoided while the entry's other route is not slow and not much longer. Slowness never fails a route.
// Listeners that have only slow routes rank as slow ones.

const (
	// maxNoticeCount bounds routeTable.noticedAt.
	maxNoticeCount = 64
	// detourDelay lets the other reports of a common cause arrive, while the entry's other route serves.
	detourDelay = 2 * time.Second
	// demotionDelay lets the answer to a request for a detour arrive, which keeps the dials at their listeners.
	demotionDelay = 250 * time.Millisecond
	// avoidedProbeInterval is the least time between two probes of an avoided route.
	avoidedProbeInterval = 4 * score.ProbeInterval
)

// newSlowLink returns the key of the link between a and b. If a is 0, it stands for every link of b.
func newSlowLink(a, b ids.Router) protocol.Hop { return protocol.Hop{From: min(a, b), To: max(a, b)} }

// handleSlowNotice takes a router's verdict on itself or one of its links. It can only move traffic away from reporter.
func (t *Ingress) handleSlowNotice(now clock.Instant, reporter ids.Router, notice *wirev1.SlowLink) {
	link := newSlowLink(ids.Router(notice.From), ids.Router(notice.To))
	_, isKnown := t.routes.noticedAt[link]
	isOwn := link.From == reporter || link.To == reporter
	if isOwn && (isKnown || len(t.routes.noticedAt) < maxNoticeCount) {
		if t.routes.noticedAt[link] = now; t.routes.slowLinks[link] != clock.Never {
			t.UpdateSlowLinks(now)
		}
	}
}

// UpdateSlowLinks joins the verdicts on this router's own links, those that controllers relay, and the notices of routers.
func (t *Ingress) UpdateSlowLinks(now clock.Instant) {
	current := linkSet{}
	for _, peer := range t.links.ListSlowPeers() {
		current[newSlowLink(t.Self, peer)] = true
	}
	for _, link := range t.pool.ListSlowLinks() {
		current[protocol.UnpackHop(link)] = true
	}
	for link, noticedAt := range t.routes.noticedAt {
		if now.Sub(noticedAt) < downTime {
			current[link] = true
		} else {
			delete(t.routes.noticedAt, link)
		}
	}
	t.routes.setSlowLinks(now, current)
}

// setSlowLinks costs the entries that cross a slow link or one that has just changed.
func (t *routeTable) setSlowLinks(now clock.Instant, current linkSet) {
	var changed []protocol.Hop
	for link := range current {
		if t.slowLinks[link] != clock.Never {
			t.slowLinks[link] = clock.Never
			changed = append(changed, link)
		}
	}
	for link, recoveredAt := range t.slowLinks {
		if recoveredAt == clock.Never && !current[link] {
			t.slowLinks[link] = now
			changed = append(changed, link)
		} else if now.Sub(recoveredAt) >= score.ReturnDuration {
			delete(t.slowLinks, link)
		}
	}
	slices.SortFunc(changed, func(a, b protocol.Hop) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To)) })
	for _, link := range changed {
		t.collectEntries(&t.detours, link)
	}
	for _, entry := range t.detours.CloneValues() {
		if isPending := entry.superviseRank(now); !entry.superviseDetour(now) && !isPending {
			t.detours.Delete(entry)
		}
	}
}

// detour is the state of an entry's requests for routes around slow links.
type detour struct {
	// isNeeded says that the last check found hasAvoidableDelay. dueAt is the earliest time of the next request.
	isNeeded bool
	dueAt    clock.Instant
	// formerPath is the route that was last replaced. While awaitsReturn it crosses a link that is slow, or is returning.
	formerPath   protocol.Path
	awaitsReturn bool
	// allSlowSince is when a check first found hasOnlySlowRoutes, or 0. While isDemoted the entry's listeners rank as slow ones.
	allSlowSince clock.Instant
	isDemoted    bool
}

// superviseDetour asks for routes around a slow link at most once in rerouteInterval, and for the former ones after its recovery.
// A router that is late itself asks for none: the cause is likely common, and the requests would add to it.
// It reports whether the entry needs a further call although its paths and their verdicts stay the same.
func (e *routeEntry) superviseDetour(now clock.Instant) (isPending bool) {
	t, d := e.table, &e.detour
	if recoveredAt := t.findRecoveryTime(d.formerPath); recoveredAt == clock.Never {
		d.awaitsReturn = true
	} else if recoveredAt == 0 && d.awaitsReturn {
		d.awaitsReturn = false
		t.refreshes.AddOptional(e)
	}
	wasNeeded, hasDelay := d.isNeeded, e.hasAvoidableDelay()
	if d.isNeeded = hasDelay && !t.IsLate && t.DelayMs == 0; !d.isNeeded {
		return hasDelay || d.awaitsReturn
	}
	hasFastRoute := e.isAvoided(now, 0) || e.isAvoided(now, 1)
	if !wasNeeded && hasFastRoute {
		d.dueAt = max(d.dueAt, now.Add(detourDelay))
	}
	if now < d.dueAt {
		return true
	}
	if d.dueAt = now.Add(rerouteInterval); hasFastRoute {
		t.refreshes.AddOptional(e)
	} else {
		e.requestRoutes(now)
	}
	return true
}

// superviseRank demotes the entry's listeners while it has only slow routes. A router that is late itself begins no demotion, since
// the cause is likely common. It reports whether the entry needs a further call.
func (e *routeEntry) superviseRank(now clock.Instant) (isPending bool) {
	t, d := e.table, &e.detour
	wasDemoted := d.isDemoted
	switch {
	case !e.hasOnlySlowRoutes():
		d.allSlowSince, d.isDemoted = 0, false
	case d.allSlowSince == 0:
		d.allSlowSince = now
	case now.Sub(d.allSlowSince) >= demotionDelay && !t.IsLate && t.DelayMs == 0:
		d.isDemoted = true
	}
	if d.isDemoted != wasDemoted {
		t.runAt(now, e.rankUsers)
	}
	return d.allSlowSince != 0
}

// hasOnlySlowRoutes ignores a route's own score, which only the opens of a preferred listener would renew.
func (e *routeEntry) hasOnlySlowRoutes() (isAnySlow bool) {
	for index := range e.routes {
		if each := &e.routes[index]; e.table.crossesSlowLink(each.path) {
			isAnySlow = true
		} else if each.isWorking() {
			return false
		}
	}
	return isAnySlow
}

// findRecoveryTime returns the latest value of slowLinks on path, or 0.
func (t *routeTable) findRecoveryTime(path protocol.Path) (recoveredAt clock.Instant) {
	for index := 1; index < path.Len() && len(t.slowLinks) > 0; index++ {
		router := path.At(index)
		recoveredAt = max(recoveredAt, t.slowLinks[newSlowLink(0, router)], t.slowLinks[newSlowLink(path.At(index-1), router)])
	}
	return recoveredAt
}

func (t *routeTable) crossesSlowLink(path protocol.Path) bool {
	return t.findRecoveryTime(path) == clock.Never
}

// hasAvoidableDelay reports whether other routes to the same egresses may be faster.
func (e *routeEntry) hasAvoidableDelay() bool {
	t := e.table
	for index := range e.routes {
		if path := e.routes[index].path; t.crossesSlowLink(path) && t.slowLinks[newSlowLink(0, path.Destination())] != clock.Never {
			return true
		}
	}
	return false
}

func (e *routeEntry) isSlow(index int) bool {
	return e.routes[index].probe.monitor.IsAvoided() || e.table.crossesSlowLink(e.routes[index].path)
}

// isOpenOverdue reports whether nothing has arrived in the round trip after an open. The route may be dead, long before a link says so.
func (r *route) isOpenOverdue(now clock.Instant) bool {
	return r.awaitedAt > r.receivedAt && now.Sub(r.awaitedAt) >= r.roundTrip+answerMargin
}

// hasAlternative reports whether the other route is better than a slow one at index.
func (e *routeEntry) hasAlternative(now clock.Instant, index int) bool {
	other := &e.routes[1-index]
	isSound := other.isPreferred(now) && other.isWorking() && !other.isOpenOverdue(now)
	return isSound && !e.isSlow(1-index) && other.roundTrip < e.routes[index].roundTrip+score.MaxDelay
}

func (e *routeEntry) isAvoided(now clock.Instant, index int) bool {
	return e.isSlow(index) && e.hasAlternative(now, index)
}

// drawAvoided reports whether a new open should leave out the route at index, which regains its share gradually.
func (e *routeEntry) drawAvoided(now clock.Instant, index int) bool {
	candidate := &e.routes[index]
	share := candidate.probe.monitor.ComputeShare(now)
	if recoveredAt := e.table.findRecoveryTime(candidate.path); recoveredAt != 0 {
		share = min(share, score.ComputeReturnShare(now.Sub(recoveredAt)))
	}
	// Only answers end the route's own avoidance, and with no controller only probes renew a notice. An entry that is not used needs neither.
	needsProbes := candidate.probe.monitor.IsAvoided() || share == 0 && !e.table.pool.IsAvailable()
	if needsProbes && now.Sub(candidate.probe.answeredAt) >= avoidedProbeInterval {
		e.probeRoute(now, index)
	}
	return share < 1 && e.hasAlternative(now, index) && e.table.Random.Float64() >= share
}

// scoreProbe follows the answer to the probe of the route at index. A delay that nothing explains makes the route's transit routers hints.
func (e *routeEntry) scoreProbe(now clock.Instant, index int, hasLevel bool) {
	t, probed := e.table, &e.routes[index]
	probe, expected := &probed.probe, probed.roundTrip*3/2
	if hasLevel || t.crossesSlowLink(probed.path) || t.Timers.Lateness.Explains(now, now.Sub(probe.sentAt)-expected) {
		expected = now.Sub(probe.sentAt)
	}
	probe.monitor.RecordProbe(now, probe.sentAt, expected)
	if probe.monitor.IsAvoided() && now >= probe.nextRerouteAt && !t.crossesSlowLink(probed.path) {
		probe.nextRerouteAt = now.Add(rerouteInterval)
		t.avoidRouters(now, probed.path)
		e.requestRoutes(now)
	}
	if probe.monitor.IsInBurst() && t.allowsProbe(now, false) {
		t.runAt(probe.monitor.DrawProbeTime(now, t.Random), func(now clock.Instant) { e.probeRoute(now, index) })
	}
}

// leaveSlowRoute follows a segment on the avoided route at index. The device avoids a route that it has left for downTime.
func (c *circuit) leaveSlowRoute(now clock.Instant, index int) {
	isDue := c.movedAt == 0 || now.Sub(c.movedAt) >= downTime
	if level, _ := c.client.ingress.findRouteLoad(now, c.path); isDue && c.listener.monitor.absentAt[1-index] == 0 && !level.IsActive(now) {
		c.movedAt = now
		c.reportRouteFailure(index)
	}
}
