package secure

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
)

const (
	secretSize = sha256.Size
	tagSize    = 16
	nonceSize  = 12
	// epochShift gives each 2^20 segments of a direction their own AES key, which
	// keeps a stream of any length far below the usage limit of AES-GCM.
	epochShift = 20
)

// Direction is part of each nonce, so a reflected segment is not authentic.
type Direction uint8

// The two directions of a stream.
const (
	FromClient Direction = iota
	FromHost
)

// Labels separate the keys that one secret yields.
const (
	labelStream  = 's'
	labelRefusal = 'r'
	labelEpoch   = 'e'
	labelRenewal = 'n'
)

type secret [secretSize]byte

func (s *secret) expand(label byte, number uint64, size int) []byte {
	info := binary.BigEndian.AppendUint64([]byte{label}, number)
	return mustSucceed(hkdf.Expand(sha256.New, s[:], string(info), size))
}

func newCipher(key []byte) cipher.AEAD {
	return mustSucceed(cipher.NewGCM(mustSucceed(aes.NewCipher(key))))
}

// mustSucceed is for library calls that fail only for sizes or algorithms that are constants here.
func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// StreamKey encrypts both directions of one stream. It is not safe for concurrent use.
type StreamKey struct {
	// first is the AES key of epoch 0, which most streams never leave. secret yields those of the others.
	first, secret secret
	// expanded is indexed by Direction, since each has its own epoch. It is nil until the key is used, and after Evict.
	expanded *[2]expandedKey
}

// expandedKey takes 1.3 KB, twice as much as the rest of an idle stream, and under 1 µs to rebuild.
type expandedKey struct {
	epoch uint64
	aead  cipher.AEAD
}

func (k *StreamKey) getOrCreateCipher(direction Direction, counter uint64) cipher.AEAD {
	if k.expanded == nil {
		k.expanded = new([2]expandedKey)
	}
	own, other := &k.expanded[direction], k.expanded[1-direction]
	switch epoch := counter >> epochShift; {
	case own.aead != nil && own.epoch == epoch:
	case other.aead != nil && other.epoch == epoch:
		*own = other
	case epoch == 0:
		*own = expandedKey{epoch, newCipher(k.first[:])}
	default:
		*own = expandedKey{epoch, newCipher(k.secret.expand(labelEpoch, epoch, secretSize))}
	}
	return own.aead
}

// Expand does the work of the key's first use.
func (k *StreamKey) Expand() { k.getOrCreateCipher(FromClient, 0) }

// Evict releases the memory that an idle stream does not need.
func (k *StreamKey) Evict() { k.expanded = nil }

// Workspace is the memory in which one segment is sealed or opened.
type Workspace struct {
	nonce [nonceSize]byte
	// Buffer is reused from one segment to the next.
	Buffer []byte
}

func (w *Workspace) buildNonce(direction Direction, counter uint64) []byte {
	w.nonce[0] = byte(direction)
	binary.BigEndian.PutUint64(w.nonce[nonceSize-8:], counter)
	return w.nonce[:]
}

// Seal encrypts w.Buffer after its first headerSize bytes, which hold an
// envelope's header with counter. A counter is never used twice in a direction.
func (k *StreamKey) Seal(w *Workspace, direction Direction, counter uint64, headerSize int) {
	w.Buffer = append(w.Buffer, make([]byte, tagSize)...)
	plaintext := w.Buffer[headerSize : len(w.Buffer)-tagSize]
	k.getOrCreateCipher(direction, counter).Seal(plaintext[:0], w.buildNonce(direction, counter), plaintext, w.Buffer[:headerSize])
}

// Open replaces w.Buffer with the plaintext of a parsed envelope, and reports whether it is authentic.
func (k *StreamKey) Open(w *Workspace, direction Direction, envelope *Envelope) bool {
	plaintext, err := k.getOrCreateCipher(direction, envelope.Counter).Open(w.Buffer[:0], w.buildNonce(direction, envelope.Counter), envelope.Body, envelope.header)
	if err != nil {
		return false
	}
	w.Buffer = plaintext
	return true
}

// SessionKeys holds the result of one handshake.
type SessionKeys struct {
	ID SessionID
	// early is known to whoever holds the listener's key.
	early secret
	// forward also depends on two keys that the handshake discarded.
	forward secret
}

func (s *secret) deriveStreamKey(number uint32) StreamKey {
	expanded := s.expand(labelStream, uint64(number), 2*secretSize)
	return StreamKey{first: secret(expanded), secret: secret(expanded[secretSize:])}
}

// DeriveEarlyKey returns the key of a stream's FormHello segments.
func (s *SessionKeys) DeriveEarlyKey(number uint32) StreamKey { return s.early.deriveStreamKey(number) }

// DeriveKey returns the key of a stream's other segments. The handshake must be complete.
func (s *SessionKeys) DeriveKey(number uint32) StreamKey { return s.forward.deriveStreamKey(number) }

// SealRefusal returns a FormRefusal segment. Its nonce is random, because a
// listener keeps no counter for a stream that it has refused.
func (s *SessionKeys) SealRefusal(number uint32, content []byte) []byte {
	segment := make([]byte, 1+nonceSize, 1+nonceSize+len(content)+tagSize)
	segment[0] = byte(FormRefusal)
	rand.Read(segment[1:])
	return newCipher(s.early.expand(labelRefusal, uint64(number), secretSize)).Seal(segment, segment[1:], content, nil)
}

// OpenRefusal returns the content of a parsed FormRefusal, and whether it is authentic.
func (s *SessionKeys) OpenRefusal(number uint32, envelope *Envelope) ([]byte, bool) {
	if len(envelope.Body) < nonceSize {
		return nil, false
	}
	aead := newCipher(s.early.expand(labelRefusal, uint64(number), secretSize))
	content, err := aead.Open(nil, envelope.Body[:nonceSize], envelope.Body[nonceSize:], nil)
	return content, err == nil
}
