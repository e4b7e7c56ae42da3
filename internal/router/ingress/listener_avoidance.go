package ingress

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/discovery"
	"github.com/wirrin-logistics/holdfast/internal/score"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// scoringDuration is the time in which an egress finds a host slow that has just bound there.
	scoringDuration = 2 * time.Second
	// stallMemory is how long a listener that has answered after a silence is expected to do so again.
	stallMemory = 20 * time.Second
)

// listenerAvoidance lets a listener that was slow regain its dials gradually. Slowness orders listeners and routes, and refuses nothing.
type listenerAvoidance struct {
	// isSlow is discovery.Priority.IsSlow.
	isSlow bool
	// Until returnEndsAt some dials take the listener at rank, which it would have if it were still slow.
	returnEndsAt clock.Instant
	rank         uint32
	// Until stallsUntil the listener has recently answered after its first timeout.
	stallsUntil clock.Instant
}

// update delays a return by up to scoringDuration while hasSlowRecord: the egress that disagrees may have no samples,
// because it has restarted or the host has connected again.
func (a *listenerAvoidance) update(now clock.Instant, isSlow, hasSlowRecord bool) (hasChanged bool) {
	previous := *a
	if isSlow {
		a.returnEndsAt = 0
	} else if a.isSlow {
		a.returnEndsAt = now.Add(scoringDuration + score.ReturnDuration)
	}
	if a.isSlow = isSlow; !hasSlowRecord {
		a.returnEndsAt = min(a.returnEndsAt, now.Add(score.ReturnDuration))
	}
	return *a != previous
}

func (l *listener) hasSlowRecord() bool {
	return slices.ContainsFunc(l.terminators, func(each terminator) bool { return each.record.IsSlow })
}

func markSlow(priority discovery.Priority) discovery.Priority {
	priority.IsSlow = true
	return priority
}

// isReturning reports whether devices send the listener only a part of the dials that its rank calls for.
func (l *listener) isReturning(now clock.Instant) bool {
	return now < l.avoidance.returnEndsAt && l.computeRank() == l.rank
}

// describeReturn completes the offer of a listener that isReturning.
func (l *listener) describeReturn(now clock.Instant, offered *wirev1.OfferedListener) *wirev1.OfferedListener {
	if l.isReturning(now) {
		offered.AvoidedRank = l.avoidance.rank
		offered.ReturnElapsedMs = int32((score.ReturnDuration - l.avoidance.returnEndsAt.Sub(now)).Milliseconds())
	}
	return offered
}

// hasBetterListener reports whether every dial should prefer some listener to target.
func (s *service) hasBetterListener(now clock.Instant, target *listener) bool {
	rank := target.computeRank()
	return slices.ContainsFunc(s.listeners, func(other *listener) bool {
		return other.computeRank() < rank && (!other.isReturning(now) || other.avoidance.rank < rank)
	})
}

// avoidsRoute reports whether the route with index ends at a slow terminator, and the other one works and does not.
func (l *listener) avoidsRoute(now clock.Instant, index int) bool {
	routes := &l.routes.routes
	if routes[index].path.Len() == 0 || !l.routes.hasAlternative(now, index) {
		return false
	}
	own, other := l.findTerminator(routes[index].path), l.findTerminator(routes[1-index].path)
	if min(own, other) < 0 || !l.terminators[own].record.IsSlow {
		return false
	}
	return !l.terminators[other].record.IsSlow && !discovery.IsOffline(l.terminators[other].record)
}

// findHostRoundTrip returns the longest round trip between the listener and one of its egresses.
func (l *listener) findHostRoundTrip() (longest time.Duration) {
	for _, each := range l.terminators {
		longest = max(longest, min(time.Duration(each.record.HostRoundTripMs)*time.Millisecond, maxProbeInterval))
	}
	return longest
}

// isKnownLate reports whether the listener or all of its routes are slow or full, so that a late answer is no sign of its death.
func (l *listener) isKnownLate(now clock.Instant) bool {
	isFull := l.load != nil && l.load.host.IsActive(now)
	hasSlowRoutes := l.routes.isSlow(l.routes.selectRoute(now, 0)) && l.routes.isSlow(l.routes.selectRoute(now, 1))
	return l.avoidance.isSlow || isFull || hasSlowRoutes || now < l.avoidance.stallsUntil
}

// recordLateAnswer lengthens the listener's timeout if a false alarm would send its dials to a worse precedence, or if its
// egress is of v0.4.1 and measures no round trip. Otherwise its stalls only move dials to an equal listener.
func (l *listener) recordLateAnswer(now clock.Instant) {
	hasEqual, hasWorse := false, false
	for _, other := range l.service.listeners {
		if other != l && other.computeRank() < retainedRank {
			hasEqual, hasWorse = hasEqual || other.hedgeGroup <= l.hedgeGroup, hasWorse || other.hedgeGroup > l.hedgeGroup
		}
	}
	isUnmeasured := slices.ContainsFunc(l.terminators, func(each terminator) bool { return each.record.Version == 0 })
	if isUnmeasured || hasWorse && !hasEqual {
		l.avoidance.stallsUntil = now.Add(stallMemory)
	}
}
