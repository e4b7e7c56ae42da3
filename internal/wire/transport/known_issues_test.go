package transport

import "testing"

// See journal/bugs/many-sources-fill-handshakes.md.
func TestKnownIssueManySourcesExcludeOthers(t *testing.T) {
	limiter := newHandshakeLimiter(maxPendingHandshakes)
	fillLimiter(limiter, formatDistinctAddress)
	if len(fillLimiter(limiter, func(int) string { return "192.0.2.1" })) > 0 {
		t.Fatal("the known issue no longer shows: a source with no pending handshake was admitted")
	}
	t.Skipf("expected failure: %d sources with one pending handshake each exclude another", maxPendingHandshakes)
}
