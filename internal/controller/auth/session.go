package auth

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/token"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// clockSkewAllowance is how far an issuer's cluster time may be ahead of this controller's.
	clockSkewAllowance = 2 * time.Second

	cacheShardCount = 256
	// A refresh overlaps the token that it replaces, so the cache holds two
	// tokens for each identity, and at least minShardCapacity in each shard.
	tokensPerIdentity = 2
	minShardCapacity  = 256
	evictionSample    = 8
)

// sessionDigest covers a token and the identity and key that it was verified for.
type sessionDigest [16]byte

type cachedSession struct {
	expirySeconds int64
	signerPrefix  uint64
	signer        token.KeyID
}

// sessionCache holds no pointers, so the garbage collector does not scan it.
type sessionCache struct {
	shards [cacheShardCount]cacheShard
}

type cacheShard struct {
	// mutex is a leaf.
	mutex    sync.Mutex
	sessions map[sessionDigest]cachedSession
	_        [48]byte // Keeps each shard in its own cache line.
}

func newSessionCache() *sessionCache {
	cache := &sessionCache{}
	for i := range cache.shards {
		cache.shards[i].sessions = map[sessionDigest]cachedSession{}
	}
	return cache
}

func digestSession(identity *store.Identity, encoded string) sessionDigest {
	input := binary.BigEndian.AppendUint32(make([]byte, 0, 768), uint32(identity.ID))
	digest := sha256.Sum256(append(append(input, identity.PublicKey[:]...), encoded...))
	return sessionDigest(digest[:])
}

// verifySession returns the expiry of a token that is bound to identity's
// current key. A cached token stays valid only while its signing key is committed.
func (a *Authority) verifySession(state *State, identity *store.Identity, encoded string) (time.Time, error) {
	digest := digestSession(identity, encoded)
	cached, found := a.sessions.get(digest)
	if !found || token.KeyPrefix(state.Snapshot.SigningKey(cached.signer.Controller, cached.signer.Key)) != cached.signerPrefix {
		session, err := token.VerifySession(encoded, a.clusterID, func(key token.KeyID) ed25519.PublicKey {
			return state.Snapshot.SigningKey(key.Controller, key.Key)
		})
		if coded, ok := errors.AsType[*apierror.Error](err); ok {
			return time.Time{}, coded.WithIndex(state.Snapshot.Index())
		}
		if err != nil || session.IdentityID != identity.ID || !identity.HasKey(session.PublicKey) {
			return time.Time{}, state.NewError(apierror.Unauthenticated, "the session token is not bound to the key of identity %q", identity.Name)
		}
		cached = a.cacheSession(state, digest, &session)
	}
	expiry := time.Unix(cached.expirySeconds, 0)
	maxLifetime := min(state.Snapshot.SessionTTL()+clockSkewAllowance, token.MaxSessionLifetime)
	return expiry, token.CheckExpiry(expiry, state.Status.ClusterTime, maxLifetime)
}

func (a *Authority) cacheSession(state *State, digest sessionDigest, session *token.Session) cachedSession {
	cached := cachedSession{
		expirySeconds: session.ExpiresAt.Unix(),
		signerPrefix:  token.KeyPrefix(state.Snapshot.SigningKey(session.KeyID.Controller, session.KeyID.Key)),
		signer:        session.KeyID,
	}
	capacity := minShardCapacity + tokensPerIdentity*state.Snapshot.Count(apiv1.Kind_KIND_IDENTITY)/cacheShardCount
	a.sessions.put(digest, cached, capacity)
	return cached
}

// CachedTokenCount returns the number of verified tokens in memory.
func (a *Authority) CachedTokenCount() int {
	count := 0
	for i := range a.sessions.shards {
		shard := &a.sessions.shards[i]
		shard.mutex.Lock()
		count += len(shard.sessions)
		shard.mutex.Unlock()
	}
	return count
}

func (c *sessionCache) get(digest sessionDigest) (cachedSession, bool) {
	shard := &c.shards[digest[0]]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	cached, found := shard.sessions[digest]
	return cached, found
}

// put evicts, from a full shard, the entry of a random sample that expires first.
func (c *sessionCache) put(digest sessionDigest, session cachedSession, capacity int) {
	shard := &c.shards[digest[0]]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if len(shard.sessions) >= capacity {
		var evicted sessionDigest
		var earliestSeconds int64
		sampleCount := 0
		for candidate, cached := range shard.sessions {
			if sampleCount == 0 || cached.expirySeconds < earliestSeconds {
				evicted, earliestSeconds = candidate, cached.expirySeconds
			}
			if sampleCount++; sampleCount == evictionSample {
				break
			}
		}
		delete(shard.sessions, evicted)
	}
	shard.sessions[digest] = session
}
