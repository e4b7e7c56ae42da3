package apiclient

import (
	"context"
	"math"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// quorumSearchTimeout is the time from the start of a request in which findQuorum may delay its refusal.
	quorumSearchTimeout = 800 * time.Millisecond
	// maxHealthyLeaseAge is an idle controller's renewal interval, and a round trip to its leader.
	maxHealthyLeaseAge = 750 * time.Millisecond
)

// findQuorum returns a controller that has proved quorum since the request's start, and has not had the request or is in f.retryable.
// It returns nil if there is none. A NO_QUORUM describes one controller, which may only have lost its link to the leader, or whose leader may resume.
func (f *failover[Response]) findQuorum(ctx context.Context) *endpoint {
	f.probeOthers()
	now := clock.ReadProcessClock()
	ctx, cancel := context.WithTimeout(ctx, f.computeSearchDeadline(now).Sub(now))
	defer cancel()
	probeTimeout := time.After(f.probedAt.Add(quorumWindow + f.grace).Sub(now))
	results := make(chan *endpoint, len(f.endpoints))
	since := f.startedAt
	if f.refusal.Code == apierror.OutcomeUnknown {
		// The write was forwarded on an earlier proof.
		since = max(since, now.Add(-hedgeSilence))
	}
	pollCount := len(f.retryable)
	for _, e := range f.retryable {
		go func() { results <- e.waitForQuorumProof(ctx, since, math.MaxInt64) }()
	}
	f.retryable = nil
	for pollCount+len(f.probes) > 0 || f.pendingProbes > 0 && probeTimeout != nil {
		select {
		case probe := <-f.probes:
			if f.pendingProbes--; probe.err == nil {
				pollCount++
				go func() { results <- probe.endpoint.waitForQuorumProof(ctx, since, maxHealthyLeaseAge) }()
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

// computeSearchDeadline counts quorumSearchTimeout from the start of the request. For a write that was in flight
// for longer, as behind one controller's stalled disk, it counts from the last proof of quorum.
func (f *failover[Response]) computeSearchDeadline(now clock.Instant) clock.Instant {
	deadline := f.startedAt.Add(quorumSearchTimeout + f.grace)
	if now >= deadline && f.refusal.Code == apierror.OutcomeUnknown && f.attemptCount <= len(f.endpoints) {
		return f.deadline.Add(quorumSearchTimeout - quorumTimeout)
	}
	return deadline
}

// waitForQuorumProof returns e once the controller has renewed its lease after since, and nil once the lease is older than maxLeaseAge.
func (e *endpoint) waitForQuorumProof(ctx context.Context, since clock.Instant, maxLeaseAge time.Duration) *endpoint {
	for ; ; time.Sleep(monitorInterval) {
		sentAt := clock.ReadProcessClock()
		report, err := e.requestHealth(ctx)
		if err != nil || report.leaseAge < 0 || report.leaseAge > maxLeaseAge {
			return nil
		}
		if sentAt.Add(e.getRoundTrip()/2-report.leaseAge) > since {
			return e
		}
	}
}
