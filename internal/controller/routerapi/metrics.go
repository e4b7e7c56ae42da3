package routerapi

import (
	"maps"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// LatencyBounds holds the inclusive upper bounds of OperationStats.Buckets.
var LatencyBounds = []time.Duration{
	100 * time.Microsecond, 250 * time.Microsecond, 500 * time.Microsecond,
	time.Millisecond, 2500 * time.Microsecond, 5 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond,
	50 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond, time.Second,
}

// Stats holds gauges, and counters since the gateway started.
type Stats struct {
	ConnectedRouters, Circuits, CachedTokens, QueuedRequests int
	// OpenedCircuits counts reported opens, whether the ingress had a ticket or dialed for one.
	OpenedCircuits                                       uint64
	DelegatedCircuits, ReroutedCircuits, RevokedCircuits uint64
	Operations                                           []OperationStats
}

// OperationStats counts one kind of request. Latency runs from its arrival to its reply.
type OperationStats struct {
	Name string
	// Outcomes counts successes under code 0.
	Outcomes map[apierror.Code]uint64
	// Buckets is not cumulative, and has one more entry than LatencyBounds.
	Buckets []uint64
	Sum     time.Duration
}

func newStats() (stats Stats) {
	for _, kind := range operations {
		stats.Operations = append(stats.Operations, OperationStats{Name: kind.name, Outcomes: map[apierror.Code]uint64{0: 0}, Buckets: make([]uint64, len(LatencyBounds)+1)})
	}
	return stats
}

func (g *Gateway) updateStats(change func(stats *Stats)) {
	g.statsMutex.Lock()
	defer g.statsMutex.Unlock()
	change(&g.stats)
}

func (g *Gateway) countRequest(operation string, err error, arrivedAt clock.Instant) {
	latency, code := g.options.ReadClock().Sub(arrivedAt), apierror.CodeOf(err)
	bucket, _ := slices.BinarySearch(LatencyBounds, latency)
	g.updateStats(func(stats *Stats) {
		counted := &stats.Operations[slices.IndexFunc(stats.Operations, func(other OperationStats) bool { return other.Name == operation })]
		counted.Buckets[bucket]++
		counted.Outcomes[code]++
		counted.Sum += latency
	})
}

// Stats takes time proportional to the number of routers.
func (g *Gateway) Stats() (stats Stats) {
	g.updateStats(func(current *Stats) {
		stats = *current
		stats.Operations = nil
		for _, counted := range current.Operations {
			stats.Operations = append(stats.Operations, OperationStats{counted.Name, maps.Clone(counted.Outcomes), slices.Clone(counted.Buckets), counted.Sum})
		}
	})
	stats.CachedTokens, stats.QueuedRequests = g.CachedTokenCount(), g.scheduler.QueuedCount()
	for _, router := range g.listIngresses() {
		router.mutex.Lock()
		stats.Circuits += router.table.Len()
		if router.conn.Load() != nil {
			stats.ConnectedRouters++
		}
		router.mutex.Unlock()
	}
	return stats
}
