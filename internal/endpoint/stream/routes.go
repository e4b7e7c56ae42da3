package stream

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
)

// MaxRouteCount is the size of Routes.
const MaxRouteCount = 4

// routeFailureTTL is how long streams avoid a failed route. An ingress replaces one within 2 s.
const routeFailureTTL = 3 * time.Second

// Route is an index into Routes.
type Route uint8

// Routes holds the health of the routes to one peer. Streams share it, so that
// one stream's finding spares the others a probe.
type Routes [MaxRouteCount]routeHealth

type routeHealth struct {
	isUsable bool
	// isRetired says that the ingress has replaced the route, which has delivered nothing since.
	isRetired bool
	// seenAt is when the route last delivered a segment, or was announced.
	seenAt clock.Instant
	// provenAt is when the newest segment was sent that is known to have crossed the route.
	provenAt clock.Instant
	// failedAt is when the route last failed, or 0 if it has delivered a segment since.
	failedAt clock.Instant
}

// Announce records that route exists. It does not undo a failure.
func (r *Routes) Announce(now clock.Instant, route Route) {
	r[route].isUsable = true
	r[route].isRetired = false
	r[route].seenAt = now
}

// RetireUnseen makes idle streams leave the routes that were last seen before since.
func (r *Routes) RetireUnseen(since clock.Instant) {
	for index := range r {
		r[index].isRetired = r[index].seenAt < since
	}
}

// Forget clears route, so that its index can name another path.
func (r *Routes) Forget(route Route) { r[route] = routeHealth{} }

// SetUsable says whether the route's first hop exists.
func (r *Routes) SetUsable(route Route, isUsable bool) { r[route].isUsable = isUsable }

// RecordFailure makes streams leave route before they next send.
func (r *Routes) RecordFailure(now clock.Instant, route Route) { r[route].failedAt = now }

// HasFailed reports whether route is unusable or has failed recently.
func (r *Routes) HasFailed(now clock.Instant, route Route) bool {
	health := &r[route]
	return !health.isUsable || (health.failedAt != 0 && now.Sub(health.failedAt) < routeFailureTTL)
}

// hasFailureSince reports whether a route has failed at or after since, and has delivered nothing after that.
func (r *Routes) hasFailureSince(since clock.Instant) bool {
	return slices.ContainsFunc(r[:], func(health routeHealth) bool { return health.failedAt != 0 && health.failedAt >= since })
}

// IsHeardSince reports whether route has delivered a segment, or was announced, at or after since.
func (r *Routes) IsHeardSince(route Route, since clock.Instant) bool { return r[route].seenAt >= since }

func (r *Routes) recordArrival(now clock.Instant, route Route) {
	r.Announce(now, route)
	r[route].failedAt = 0
}

func (r *Routes) recordDelivery(route Route, sentAt clock.Instant) {
	r[route].provenAt = max(r[route].provenAt, sentAt)
}

// Rank returns the routes, most promising first.
func (r *Routes) Rank() [MaxRouteCount]Route {
	ranked := [MaxRouteCount]Route{0, 1, 2, 3}
	slices.SortStableFunc(ranked[:], func(a, b Route) int {
		return cmp.Or(ordered.CompareBools(r[b].isUsable, r[a].isUsable), cmp.Compare(r[a].failedAt, r[b].failedAt), cmp.Compare(r[b].seenAt, r[a].seenAt))
	})
	return ranked
}

// Select returns the usable route of rank attempt, counted cyclically, without
// excluded. It returns excluded if there is no other.
func (r *Routes) Select(excluded Route, attempt int) Route {
	ranked := r.Rank()
	candidates := slices.DeleteFunc(ranked[:], func(route Route) bool { return route == excluded || !r[route].isUsable })
	if len(candidates) == 0 {
		return excluded
	}
	return candidates[attempt%len(candidates)]
}
