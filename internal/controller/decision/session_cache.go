package decision

import (
	"maps"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

const sessionShardCount = 256

// sessionDigest covers a token and the keys that it was verified with.
type sessionDigest [16]byte

// cachedSession holds no pointer, so the garbage collector does not scan the cache.
type cachedSession struct {
	digest sessionDigest
	// These are Unix times, and 0 in an unused entry.
	issuedAtSeconds, expirySeconds uint32
	// servicesHash is hashServices of the services that the token lists.
	servicesHash uint64
}

func newCachedSession(digest sessionDigest, claims *token.Session, servicesHash uint64) cachedSession {
	return cachedSession{digest, uint32(claims.IssuedAt.Unix()), uint32(claims.ExpiresAt.Unix()), servicesHash}
}

// sessionCache holds the two latest verified tokens of each identity, because a refresh overlaps
// the token that it replaces. No identity can evict another's. It is safe for concurrent use.
type sessionCache [sessionShardCount]sessionShard

type sessionShard struct {
	// mutex is a leaf.
	mutex      sync.Mutex
	byIdentity map[ids.Identity][2]cachedSession
	// purgeAtSeconds is the cluster time after which the next put deletes the expired entries.
	purgeAtSeconds int64
}

func (c *sessionCache) get(identity ids.Identity, digest sessionDigest) (cachedSession, bool) {
	shard := &c[identity%sessionShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	for _, session := range shard.byIdentity[identity] {
		if session.digest == digest {
			return session, true
		}
	}
	return cachedSession{}, false
}

func (c *sessionCache) put(identity ids.Identity, session cachedSession, nowSeconds int64) {
	shard := &c[identity%sessionShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.byIdentity == nil {
		shard.byIdentity = map[ids.Identity][2]cachedSession{}
	}
	if nowSeconds > shard.purgeAtSeconds {
		shard.purgeAtSeconds = nowSeconds + int64(token.MaxSessionLifetime.Seconds())
		maps.DeleteFunc(shard.byIdentity, func(_ ids.Identity, sessions [2]cachedSession) bool {
			return int64(max(sessions[0].expirySeconds, sessions[1].expirySeconds)) <= nowSeconds
		})
	}
	shard.byIdentity[identity] = [2]cachedSession{session, shard.byIdentity[identity][0]}
}

func (c *sessionCache) countIdentities() (count int) {
	for i := range c {
		c[i].mutex.Lock()
		count += len(c[i].byIdentity)
		c[i].mutex.Unlock()
	}
	return count
}
