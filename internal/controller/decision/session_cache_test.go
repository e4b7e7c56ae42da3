package decision

import "testing"

func TestSessionCacheKeepsTwoTokensOfEachIdentityUntilTheyExpire(t *testing.T) {
	const flooder, neighbor = 1, 1 + sessionShardCount
	var cache sessionCache
	cache.put(neighbor, cachedSession{digest: sessionDigest{1}, expirySeconds: 600}, 1)
	for serial := range byte(100) {
		cache.put(flooder, cachedSession{digest: sessionDigest{2, serial}, expirySeconds: 600}, 1)
	}
	for serial, expected := range map[byte]bool{97: false, 98: true, 99: true} {
		if _, found := cache.get(flooder, sessionDigest{2, serial}); found != expected {
			t.Errorf("token %d: found=%t, expected %t", serial, found, expected)
		}
	}
	if _, found := cache.get(neighbor, sessionDigest{1}); !found {
		t.Error("one identity evicted the token of another")
	}
	cache.put(flooder, cachedSession{digest: sessionDigest{3}, expirySeconds: 1300}, 700)
	if count := cache.countIdentities(); count != 1 {
		t.Errorf("identity_count=%d after the expiry, expected 1", count)
	}
}
