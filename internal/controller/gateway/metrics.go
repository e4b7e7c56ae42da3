package gateway

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

type operation uint8

const (
	operationLogin operation = iota
	operationLookup
	operationDial
	operationBind
	operationRenew
	operationKeys
	operationPath
	operationConfirm
	operationRoutes
	operationTickets
	operationReport
	operationRevalidate
	operationBlocks
	operationCount
)

// LatencyBounds holds the inclusive upper bounds of OperationStats.Buckets.
var LatencyBounds = latencyBounds[:]

var latencyBounds = [...]time.Duration{
	100 * time.Microsecond, 250 * time.Microsecond, 500 * time.Microsecond,
	time.Millisecond, 2500 * time.Microsecond, 5 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond,
	50 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond, time.Second,
}

// codeCount exceeds every apierror.Code.
const codeCount = 32

type metrics struct {
	operations                                                           [operationCount]operationCounters
	openedCircuits, delegatedCircuits, reroutedCircuits, revokedCircuits atomic.Uint64
}

type operationCounters struct {
	buckets  [len(latencyBounds) + 1]atomic.Uint64
	sum      atomic.Int64
	outcomes [codeCount]atomic.Uint64
}

func (m *metrics) observe(kind operation, err error, latency time.Duration) {
	counters := &m.operations[kind]
	bucket, _ := slices.BinarySearch(LatencyBounds, latency)
	counters.buckets[bucket].Add(1)
	counters.sum.Add(int64(latency))
	counters.outcomes[apierror.CodeOf(err)%codeCount].Add(1)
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

// Stats takes time proportional to the number of routers.
func (g *Gateway) Stats() Stats {
	stats := Stats{
		CachedTokens:      g.CachedTokenCount(),
		QueuedRequests:    g.scheduler.QueuedCount(),
		OpenedCircuits:    g.metrics.openedCircuits.Load(),
		DelegatedCircuits: g.metrics.delegatedCircuits.Load(),
		ReroutedCircuits:  g.metrics.reroutedCircuits.Load(),
		RevokedCircuits:   g.metrics.revokedCircuits.Load(),
	}
	for _, router := range g.listIngresses() {
		router.mutex.Lock()
		stats.Circuits += router.table.Len()
		if router.conn != nil {
			stats.ConnectedRouters++
		}
		router.mutex.Unlock()
	}
	for kind := range operationCount {
		stats.Operations = append(stats.Operations, g.metrics.readOperation(kind))
	}
	return stats
}

func (m *metrics) readOperation(kind operation) OperationStats {
	counters := &m.operations[kind]
	stats := OperationStats{Name: handlings[kind].name, Outcomes: map[apierror.Code]uint64{0: 0}, Sum: time.Duration(counters.sum.Load())}
	for index := range counters.buckets {
		stats.Buckets = append(stats.Buckets, counters.buckets[index].Load())
	}
	for code := range counters.outcomes {
		if count := counters.outcomes[code].Load(); count > 0 {
			stats.Outcomes[apierror.Code(code)] = count
		}
	}
	return stats
}
