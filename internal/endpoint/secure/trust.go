// Package secure authenticates two endpoints to each other and encrypts their
// segments, without trusting any router. docs/internals/encryption.md describes the protocol.
//
// The package performs no I/O. Unless a comment says otherwise, its types are
// not safe for concurrent use.
package secure

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const challengeSize = 16

// Trust holds an endpoint's cluster time and signing keys. Both come from a
// controller's signed answer to the endpoint's own nonce, so a router can
// withhold them but cannot replay older ones.
type Trust struct {
	credentials func() *pki.Credentials
	clock       clock.Clock
	// keys is nil before the first answer.
	keys *keySet
	// keysConfirmedAt is the challenge of the last answer that had keys.
	keysConfirmedAt clock.Instant
	// answeredAt is the cluster time of the last answer, whose challenge was made at challengedAt.
	answeredAt   time.Time
	challengedAt clock.Instant
}

// keySet is immutable.
type keySet struct {
	// index is as in wirev1.KeySet.
	index     uint64
	hash      []byte
	resolve   token.KeyResolver
	certified *wirev1.CertifiedKeySet
}

// Challenge holds the fields of one LoginRequest or KeysRequest.
type Challenge struct {
	Nonce      []byte
	KeySetHash []byte

	// keys is the set that KeySetHash names.
	keys      *keySet
	createdAt clock.Instant
}

// NewTrust returns a Trust that is not yet valid. source must count suspend.
func NewTrust(credentials func() *pki.Credentials, source clock.Clock) *Trust {
	return &Trust{credentials: credentials, clock: source}
}

// NewChallenge returns a challenge for a request that is about to be sent.
func (t *Trust) NewChallenge() Challenge {
	challenge := Challenge{Nonce: make([]byte, challengeSize), keys: t.keys, createdAt: t.clock.Now()}
	rand.Read(challenge.Nonce)
	if t.keys != nil {
		challenge.KeySetHash = t.keys.hash
	}
	return challenge
}

// AcceptLogin verifies that encoded is this device's token and answers
// challenge, and takes time and keys from it. certified may be nil.
func (t *Trust) AcceptLogin(challenge Challenge, encoded string, certified *wirev1.CertifiedKeySet) (token.Session, error) {
	keys, err := t.selectKeys(challenge, certified)
	if err != nil {
		return token.Session{}, err
	}
	credentials := t.credentials()
	session, err := token.VerifySession(encoded, credentials.ClusterID, keys.resolve)
	if err != nil {
		return token.Session{}, err
	}
	if !session.PublicKey.Equal(credentials.PublicKey()) {
		return token.Session{}, apierror.New(apierror.Unauthenticated, "session token of identity=%q is for another key", session.IdentityName)
	}
	if err := t.adoptAnswer(challenge, keys, session.Nonce, session.KeySetHash, session.IssuedAt); err != nil {
		return token.Session{}, err
	}
	return session, nil
}

// AcceptKeys verifies that reply answers challenge, and takes time and keys from it.
func (t *Trust) AcceptKeys(challenge Challenge, reply *wirev1.KeysReply) error {
	keys, err := t.selectKeys(challenge, reply.GetKeySet())
	if err != nil {
		return err
	}
	statement, err := token.VerifyTimeStatement(reply.GetTime(), t.credentials().ClusterID, keys.resolve)
	if err != nil {
		return err
	}
	return t.adoptAnswer(challenge, keys, statement.Nonce, statement.KeySetHash, time.UnixMilli(statement.TimeMs))
}

func (t *Trust) selectKeys(challenge Challenge, certified *wirev1.CertifiedKeySet) (*keySet, error) {
	if certified == nil && challenge.keys != nil {
		return challenge.keys, nil
	}
	verified, err := token.VerifyKeySet(t.credentials(), certified)
	if err != nil {
		return nil, err
	}
	return &keySet{index: verified.Index, hash: token.HashKeySet(verified), resolve: token.NewKeyResolver(verified), certified: certified}, nil
}

func (t *Trust) adoptAnswer(challenge Challenge, keys *keySet, nonce, keySetHash []byte, answeredAt time.Time) error {
	if len(nonce) == 0 || !bytes.Equal(nonce, challenge.Nonce) {
		return apierror.New(apierror.Unauthenticated, "the controller's answer has nonce=%x, expected %x", nonce, challenge.Nonce)
	}
	if !bytes.Equal(keySetHash, keys.hash) {
		return apierror.New(apierror.Unauthenticated, "the controller's answer has key_set_hash=%x, expected %x", keySetHash, keys.hash)
	}
	if t.keys == nil || challenge.createdAt >= t.challengedAt {
		// A controller that is behind neither removes a newer key nor restores a removed one.
		if t.keys == nil || keys.index >= t.keys.index || challenge.createdAt.Sub(t.keysConfirmedAt) >= protocol.KeySetLifetime {
			t.keys, t.keysConfirmedAt = keys, challenge.createdAt
		}
		t.answeredAt = answeredAt
		t.challengedAt = challenge.createdAt
	}
	return nil
}

// IsBehind reports whether announced, which may be nil, names other and newer keys than the held ones.
func (t *Trust) IsBehind(announced *wirev1.KeySetVersion) bool {
	return t.keys != nil && announced.GetIndex() > t.keys.index && !bytes.HasPrefix(t.keys.hash, announced.HashPrefix)
}

// IsRevoked reports whether the held keys are newer than signedIndex, and lack the key that signed at that index.
func (t *Trust) IsRevoked(key token.KeyID, signedIndex uint64) bool {
	return t.keys != nil && t.keys.index > signedIndex && t.keys.resolve(key) == nil
}

// Age returns the time since the keys were confirmed, or protocol.KeySetLifetime if they never were.
func (t *Trust) Age() time.Duration {
	if t.keys == nil {
		return protocol.KeySetLifetime
	}
	return t.clock.Now().Sub(t.challengedAt)
}

// IsValid reports whether the keys were confirmed within protocol.KeySetLifetime.
func (t *Trust) IsValid() bool { return t.Age() < protocol.KeySetLifetime }

// ClusterTime returns an upper bound of cluster time, so a delayed answer never
// extends a lifetime. Before the first answer it is far in the past.
func (t *Trust) ClusterTime() time.Time { return t.answeredAt.Add(t.Age()) }

// Verifier is a Trust at one moment. It is immutable, and safe for concurrent use.
type Verifier struct {
	ClusterID string
	// Now is an upper bound of cluster time.
	Now time.Time
	// Err is UNKNOWN_KEY if the Trust was not valid. Every check then fails with it.
	Err  error
	keys *keySet
}

// NewVerifier returns the present state.
func (t *Trust) NewVerifier() Verifier {
	// Each reading of the clock is a system call.
	age := t.Age()
	now := t.answeredAt.Add(age)
	if age >= protocol.KeySetLifetime {
		return Verifier{Now: now, Err: apierror.New(apierror.UnknownKey, "no controller has confirmed the signing keys within %s", protocol.KeySetLifetime)}
	}
	return Verifier{ClusterID: t.credentials().ClusterID, Now: now, keys: t.keys}
}

// HasKey reports whether id is a committed signing key.
func (v Verifier) HasKey(id token.KeyID) bool { return v.Err == nil && v.keys.resolve(id) != nil }

// VerifyListener returns the content of an encoded, signed statement about a
// listener of service. It does not check the expiry.
func (t *Trust) VerifyListener(service string, encoded []byte) (*wirev1.ListenerStatement, error) {
	statement, err := VerifyStatement(t, encoded, token.VerifyListenerStatement)
	if err == nil && statement.ServiceName != service {
		return nil, apierror.New(apierror.Unauthenticated, "the listener's statement is for service=%q, expected %q", statement.ServiceName, service)
	}
	return statement, err
}

// VerifyStatement returns the content of an encoded, signed statement. verify is the function of package token for its kind.
func VerifyStatement[Content any](t *Trust, encoded []byte, verify func(*wirev1.Signed, string, token.KeyResolver) (*Content, error)) (*Content, error) {
	verifier := t.NewVerifier()
	signed, err := token.ParseSigned(encoded)
	if err = cmp.Or(verifier.Err, err); err != nil {
		return nil, err
	}
	return verify(signed, verifier.ClusterID, verifier.keys.resolve)
}

// ParseUnverified decodes what an encoded, signed statement claims, and reports whether it is well formed.
func ParseUnverified(encoded []byte, claimed interface{ UnmarshalVT([]byte) error }) bool {
	signed, err := token.ParseSigned(encoded)
	return len(encoded) > 0 && err == nil && claimed.UnmarshalVT(signed.Content) == nil
}
