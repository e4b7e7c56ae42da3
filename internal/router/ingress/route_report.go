package ingress

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A route that carries circuits fails only by what the ingress observes on it. A controller that reports the loss of
// a router or a link may be the one that is cut off, so its report only causes a probe. While the route answers,
// that controller's routes, which avoid it, do not replace it.

const (
	// disputeDuration is how long a route that has not failed is safe from replacement after a controller has reported
	// or omitted it.
	disputeDuration = 2 * rerouteInterval
	// verifyRetryDelay is the wait for the credit to probe a reported route.
	verifyRetryDelay = 500 * time.Millisecond
)

// isDisputed reports whether a controller has recently called the route lost, and the ingress has not found so.
func (r *route) isDisputed(now clock.Instant) bool {
	return now < r.disputedUntil && !r.hasFailed() && !r.isDraining
}

// crossesRouter reports whether one of routers is a transit router of path.
func crossesRouter(path protocol.Path, routers []uint32) bool {
	for index := 1; index < path.Len()-1; index++ {
		if slices.Contains(routers, uint32(path.At(index))) {
			return true
		}
	}
	return false
}

// handleLossReport takes a controller's report of lostLinks, and of the transit routers lostRouters. crossing holds the entries that may have one.
func (t *routeTable) handleLossReport(now clock.Instant, crossing *entrySet, lostLinks linkSet, lostRouters []uint32) {
	t.visitRoutes(now, crossing, func(entry *routeEntry, index int) {
		reported := &entry.routes[index]
		isAvoided := crossesRouter(reported.path, lostRouters)
		if isAvoided {
			reported.avoidedUntil = now.Add(downTime)
		}
		if !isAvoided && len(lostLinks.listLinksOf(reported.path)) == 0 {
			return
		}
		fail := func(now clock.Instant, index int) {
			t.recordLostLinks(now, lostLinks, entry.routes[index].path)
			entry.failRoute(now, index)
		}
		if entry.isInUse() && reported.isWorking() {
			reported.disputedUntil = now.Add(disputeDuration)
			entry.verifyRoute(now, routeReport{path: reported.path, reportedAt: now, fail: fail})
		} else {
			fail(now, index)
		}
	})
}

// routeReport is a controller's report that the route with path is lost.
type routeReport struct {
	path       protocol.Path
	reportedAt clock.Instant
	// probedAt is when the first unanswered probe left, or 0. The grace of a late router outlasts one probe.
	probedAt clock.Instant
	fail     func(now clock.Instant, index int)
}

// verifyRoute probes the route of report, and calls its fail if the route delivers nothing in time. Without credit it tries again.
func (e *routeEntry) verifyRoute(now clock.Instant, report routeReport) {
	index := e.findPath(report.path)
	if index < 0 || e.users.Len() == 0 || !e.routes[index].isDisputed(now) {
		return
	}
	tested := &e.routes[index]
	timeout := 2*(tested.roundTrip+answerMargin) + e.table.Timers.Lateness.Grace(now)
	switch {
	case tested.receivedAt > report.reportedAt:
		tested.avoidedUntil = 0
		return
	case tested.isSilent(now, timeout), report.probedAt != 0 && now.Sub(report.probedAt) >= timeout:
		report.fail(now, index)
		e.useSpareRoutes(now)
		return
	}
	e.probeRoute(now, index)
	dueAt := now.Add(verifyRetryDelay)
	if tested.probe.sentAt > tested.receivedAt {
		report.probedAt = cmp.Or(report.probedAt, tested.probe.sentAt)
		dueAt = report.probedAt.Add(timeout)
	}
	e.table.runAt(dueAt, func(now clock.Instant) { e.verifyRoute(now, report) })
}

// keepDisputedRoutes returns received with the disputed routes of the entry in place of the routes that would displace them.
func (e *routeEntry) keepDisputedRoutes(now clock.Instant, received []*wirev1.Route) []*wirev1.Route {
	var kept []*wirev1.Route
	isAnyOmitted := false
	for index, current := range e.routes {
		if !current.isDisputed(now) || !e.isInUse() || e.isSlow(index) {
			continue
		}
		kept = append(kept, current.encode())
		if !listsPath(received, current.path) {
			isAnyOmitted, e.routes[index].disputedUntil = true, now.Add(disputeDuration)
		}
	}
	if !isAnyOmitted {
		return received
	}
	// The best companion of a kept route shares the fewest routers with it.
	countShared := func(candidate *wirev1.Route) int {
		return len(slices.DeleteFunc(slices.Clone(candidate.Routers), func(id uint32) bool { return !slices.Contains(kept[0].Routers, id) }))
	}
	return append(kept, slices.MinFunc(received, func(a, b *wirev1.Route) int { return countShared(a) - countShared(b) }))
}

func listsPath(routes []*wirev1.Route, path protocol.Path) bool {
	return slices.ContainsFunc(routes, func(each *wirev1.Route) bool { return slices.Equal(each.Routers, path.IDs()) })
}
