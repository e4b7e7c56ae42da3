package secure

import (
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"time"
)

// RenewalLifetime is how long after a handshake its session can be renewed. It bounds the use of a stolen RenewalSecret.
const RenewalLifetime = 8 * time.Hour

const (
	// renewalPrefix starts a renewal. An encapsulated key starts with 4.
	renewalPrefix     = 1
	saltSize          = 16
	renewalHeaderSize = 1 + 8 + saltSize
	expirySize        = 8
)

// renewalRequest precedes the grant in a hello, and asks the listener to keep a RenewalSecret.
// In a renewal it asks for a salt in the reply, which a listener of 817368fd omits.
// It encodes field 115 of wirev1.Signed, which a listener of v0.4.1 skips.
const renewalRequest = "\x98\x07\x01"

// RenewalSecret lets a device start one more session at a listener, with another token and no key exchange.
// Each end replaces it with a one-way function of that session's secret, so it opens no earlier session.
type RenewalSecret struct {
	// Handshake is the session in which the device has proven that it holds deviceKey.
	Handshake SessionID
	// ExpiryMs is in cluster time. A renewal does not change it.
	ExpiryMs  int64
	deviceKey [ed25519.PublicKeySize]byte
	secret    secret
}

// IsFor reports whether the handshake was signed by deviceKey.
func (r *RenewalSecret) IsFor(deviceKey ed25519.PublicKey) bool {
	return deviceKey.Equal(ed25519.PublicKey(r.deviceKey[:]))
}

// deriveSession returns the keys of the session that header starts, and the cipher of the rest of that one message.
func (r *RenewalSecret) deriveSession(header []byte) (SessionKeys, cipher.AEAD) {
	derived := mustSucceed(hkdf.Key(sha256.New, r.secret[:], header, renewalInfo, 3*secretSize))
	return SessionKeys{ID: computeSessionID(header), early: secret(derived), forward: secret(derived[secretSize:])}, newCipher(derived[2*secretSize:])
}

// saltForward makes a renewal's keys depend on the listener's randomness. A listener that is restored
// from a snapshot of its memory may accept a renewal again, and must not reuse its keys and nonces.
func (s *SessionKeys) saltForward(salt []byte) {
	s.forward = secret(mustSucceed(hkdf.Extract(sha256.New, s.forward[:], salt)))
}

// deriveSuccessor returns the RenewalSecret that follows r after the session of keys.
func (r RenewalSecret) deriveSuccessor(keys *SessionKeys) RenewalSecret {
	r.secret = secret(keys.forward.expand(labelRenewal, 0, secretSize))
	return r
}

// Renew is NewClientSession for the listener that shares r. The caller must discard r.
func (r *RenewalSecret) Renew(sessionToken string, grant []byte) (*ClientSession, error) {
	if err := checkPermissionSize(sessionToken, grant); err != nil {
		return nil, err
	}
	var header [renewalHeaderSize]byte
	binary.BigEndian.AppendUint64(append(header[:0], renewalPrefix), uint64(r.Handshake))
	rand.Read(header[renewalHeaderSize-saltSize:])
	keys, aead := r.deriveSession(header[:])
	hello := aead.Seal(header[:], make([]byte, nonceSize), appendPermission(nil, sessionToken, append([]byte(renewalRequest), grant...)), nil)
	return &ClientSession{SessionKeys: keys, pending: &pendingHandshake{hello: hello, origin: RenewalSecret{Handshake: r.Handshake, deviceKey: r.deviceKey}}}, nil
}

// ParseRenewal returns the RenewalSecret.Handshake that a first handshake message names, if that is a renewal.
func ParseRenewal(message []byte) (handshake SessionID, isRenewal bool) {
	if len(message) < renewalHeaderSize || message[0] != renewalPrefix {
		return 0, false
	}
	return SessionID(binary.BigEndian.Uint64(message[1:])), true
}

// OpenHello is ListenerKey.OpenHello for a renewal.
func (r RenewalSecret) OpenHello(session SessionID, message []byte) (*Hello, error) {
	if _, isRenewal := ParseRenewal(message); !isRenewal {
		return nil, ErrInvalidSegment
	}
	keys, aead := r.deriveSession(message[:renewalHeaderSize])
	plaintext, err := aead.Open(nil, make([]byte, nonceSize), message[renewalHeaderSize:], nil)
	hello := &Hello{Keys: keys, origin: r, IsRenewal: true}
	if err != nil || keys.ID != session || !hello.parsePermission(plaintext) {
		return nil, ErrInvalidSegment
	}
	return hello, nil
}

// DeriveRenewalSecret returns the secret of the next renewal. A hello that is no renewal must be verified and complete,
// and its secret lasts for RenewalLifetime from now.
func (h *Hello) DeriveRenewalSecret(now time.Time) RenewalSecret {
	next := h.origin.deriveSuccessor(&h.Keys)
	if !h.IsRenewal {
		next.Handshake, next.ExpiryMs = h.Keys.ID, now.Add(RenewalLifetime).UnixMilli()
	}
	return next
}

// PromiseRenewal tells the device that the listener keeps kept until its expiry.
func (r *Reply) PromiseRenewal(kept *RenewalSecret) {
	*r = binary.BigEndian.AppendUint64(*r, uint64(kept.ExpiryMs))
}
