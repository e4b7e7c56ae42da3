package auth

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/token"
)

const (
	// A refresh overlaps the token that it replaces, so an identity has up to two.
	slotsPerIdentity = 3
	minSlotCount     = 1 << 16
	// probeLength is how many consecutive slots can hold a given token.
	probeLength = 16
)

// sessionDigest covers a token and the identity and key that it was verified for.
type sessionDigest struct{ high, low uint64 }

type cachedSession struct {
	// expirySeconds is 0 in an empty slot.
	expirySeconds int64
	signerPrefix  uint64
	signer        token.KeyID
}

// sessionSlot holds no pointer, so the garbage collector does not scan the cache.
type sessionSlot struct {
	high, low, signerPrefix, signer atomic.Uint64
	expirySeconds                   atomic.Int64
}

func (s *sessionSlot) loadDigest() sessionDigest { return sessionDigest{s.high.Load(), s.low.Load()} }

func (s *sessionSlot) loadSession() cachedSession {
	signer := s.signer.Load()
	return cachedSession{s.expirySeconds.Load(), s.signerPrefix.Load(), token.KeyID{Controller: ids.Controller(signer >> 32), Key: uint32(signer)}}
}

func (s *sessionSlot) store(digest sessionDigest, session cachedSession) {
	s.high.Store(digest.high)
	s.low.Store(digest.low)
	s.signerPrefix.Store(session.signerPrefix)
	s.signer.Store(uint64(session.signer.Controller)<<32 | uint64(session.signer.Key))
	s.expirySeconds.Store(session.expirySeconds)
}

type sessionTable []sessionSlot

// findWindow returns the slots that can hold digest.
func (t sessionTable) findWindow(digest sessionDigest) []sessionSlot {
	start, _ := bits.Mul64(digest.high, uint64(len(t)-probeLength))
	return t[start:][:probeLength]
}

func (t sessionTable) find(digest sessionDigest) (cachedSession, bool) {
	window := t.findWindow(digest)
	for i := range window {
		if window[i].loadDigest() == digest {
			return window[i].loadSession(), true
		}
	}
	return cachedSession{}, false
}

// selectSlot returns the slot of digest or the first one that is empty or
// expired, whichever comes first, and otherwise the one that expires first.
func (t sessionTable) selectSlot(digest sessionDigest, nowSeconds int64) *sessionSlot {
	window := t.findWindow(digest)
	earliest := &window[0]
	for i := range window {
		slot := &window[i]
		if slot.expirySeconds.Load() <= max(0, nowSeconds) || slot.loadDigest() == digest {
			return slot
		}
		if slot.expirySeconds.Load() < earliest.expirySeconds.Load() {
			earliest = slot
		}
	}
	return earliest
}

// sessionCache holds verified tokens in one flat table, so a hit costs one
// cache miss and writes nothing. It is safe for concurrent use.
type sessionCache struct {
	table atomic.Pointer[sessionTable]
	// sequence is odd while a slot is being written. A reader that sees it change repeats under mutex.
	sequence atomic.Uint64
	// mutex is a leaf. It serializes writers.
	mutex     sync.Mutex
	usedCount atomic.Int64
}

func newSessionCache() *sessionCache {
	cache := &sessionCache{}
	cache.table.Store(new(make(sessionTable, minSlotCount)))
	return cache
}

func (c *sessionCache) get(digest sessionDigest) (cachedSession, bool) {
	if sequence := c.sequence.Load(); sequence%2 == 0 {
		if session, found := c.table.Load().find(digest); c.sequence.Load() == sequence {
			return session, found
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.table.Load().find(digest)
}

func (c *sessionCache) put(digest sessionDigest, session cachedSession, nowSeconds int64, identityCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slotCount := slotsPerIdentity * identityCount; slotCount > len(*c.table.Load()) {
		// The margin makes growth geometric.
		c.resize(slotCount+slotCount/8, nowSeconds)
	}
	slot := c.table.Load().selectSlot(digest, nowSeconds)
	if slot.expirySeconds.Load() == 0 {
		c.usedCount.Add(1)
	}
	c.sequence.Add(1)
	slot.store(digest, session)
	c.sequence.Add(1)
}

// resize requires mutex. Readers use the old table meanwhile.
func (c *sessionCache) resize(slotCount int, nowSeconds int64) {
	previous, resized := *c.table.Load(), make(sessionTable, slotCount)
	var usedCount int64
	for i := range previous {
		if digest, session := previous[i].loadDigest(), previous[i].loadSession(); session.expirySeconds > max(0, nowSeconds) {
			slot := resized.selectSlot(digest, nowSeconds)
			if slot.expirySeconds.Load() == 0 {
				usedCount++
			}
			slot.store(digest, session)
		}
	}
	c.table.Store(&resized)
	c.usedCount.Store(usedCount)
}
