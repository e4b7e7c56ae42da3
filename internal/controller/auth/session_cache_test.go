package auth

import (
	"math/rand/v2"
	"sync"
	"testing"
)

func drawDigest(random *rand.Rand) sessionDigest {
	return sessionDigest{random.Uint64(), random.Uint64()}
}

func TestSessionCacheKeepsLiveTokensAsItGrowsAndReplacesExpiredOnes(t *testing.T) {
	const identityCount, generationCount, lifetimeSeconds = 50_000, 6, 2
	cache := newSessionCache()
	// Two generations are live at a time, as during a refresh.
	for generation := range int64(generationCount) {
		random := rand.New(rand.NewPCG(1, uint64(generation)))
		for id := range identityCount {
			digest := drawDigest(random)
			cache.put(digest, cachedSession{expirySeconds: generation + lifetimeSeconds, signerPrefix: digest.low}, generation, id+1)
		}
		random, missCount := rand.New(rand.NewPCG(1, uint64(generation))), 0
		for range identityCount {
			digest := drawDigest(random)
			if session, found := cache.get(digest); !found {
				missCount++
			} else if session.signerPrefix != digest.low || session.expirySeconds != generation+lifetimeSeconds {
				t.Fatalf("digest=%v has session=%v of another token", digest, session)
			}
			if _, found := cache.get(sessionDigest{digest.high, ^digest.low}); found {
				t.Fatalf("half of digest=%v was enough for a hit", digest)
			}
		}
		if missCount > identityCount/1000 {
			t.Errorf("generation=%d: miss_count=%d, expected at most %d", generation, missCount, identityCount/1000)
		}
	}
}

func TestSessionCacheNeverMixesTwoEntries(t *testing.T) {
	const digestCount, roundCount = 2 * probeLength, 100_000
	cache := newSessionCache()
	// The digests share one window that holds half of them, so most writes evict.
	var workers sync.WaitGroup
	workers.Go(func() {
		for round := range uint64(roundCount) {
			low := 1 + round%digestCount
			cache.put(sessionDigest{1, low}, cachedSession{expirySeconds: int64(1 + round), signerPrefix: low}, 0, 1)
		}
	})
	for round := range uint64(roundCount) {
		low := 1 + round%digestCount
		if session, found := cache.get(sessionDigest{1, low}); found && (session.signerPrefix != low || 1+uint64(session.expirySeconds-1)%digestCount != low) {
			t.Errorf("low=%d has session=%v of another token", low, session)
			break
		}
	}
	workers.Wait()
}
