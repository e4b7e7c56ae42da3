package apiclient

import (
	"context"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// quorumSearchTimeout is the time from the start of a request in which findQuorum may delay its refusal.
	quorumSearchTimeout = 800 * time.Millisecond
	// maxHealthyLeaseAge is an idle controller's renewal interval, and a round trip to its leader.
	maxHealthyLeaseAge = 750 * time.Millisecond
)

// findQuorum returns a controller that has not had the request and has proved quorum since its start, or nil.
// A NO_QUORUM describes one controller, which may only have lost its link to the leader.
func (f *failover[Response]) findQuorum(ctx context.Context) *endpoint {
	f.probeOthers()
	now := clock.ReadProcessClock()
	ctx, cancel := context.WithTimeout(ctx, f.startedAt.Add(quorumSearchTimeout+f.grace).Sub(now))
	defer cancel()
	probeTimeout := time.After(f.probedAt.Add(quorumWindow + f.grace).Sub(now))
	results := make(chan *endpoint, len(f.endpoints))
	for pollCount := 0; pollCount+len(f.probes) > 0 || f.pendingProbes > 0 && probeTimeout != nil; {
		select {
		case probe := <-f.probes:
			if f.pendingProbes--; probe.err == nil {
				pollCount++
				go func() { results <- probe.endpoint.waitForQuorumProof(ctx, f.startedAt) }()
			}
		case proven := <-results:
			if pollCount--; proven != nil {
				return proven
			}
		case <-probeTimeout:
			probeTimeout = nil
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// waitForQuorumProof returns e once the controller has renewed its lease after since, and nil once a renewal is overdue.
func (e *endpoint) waitForQuorumProof(ctx context.Context, since clock.Instant) *endpoint {
	for ; ; time.Sleep(monitorInterval) {
		sentAt := clock.ReadProcessClock()
		report, err := e.requestHealth(ctx)
		if err != nil || report.leaseAge < 0 || report.leaseAge > maxHealthyLeaseAge {
			return nil
		}
		if sentAt.Add(e.getRoundTrip()/2-report.leaseAge) > since {
			return e
		}
	}
}
