package pki

import (
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

// RouterAddress says where a device reaches a router.
type RouterAddress struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

// RaftMembership is the last Raft membership that a controller has stored in its log.
type RaftMembership struct {
	Index   uint64   `json:"index"`
	RaftIDs []uint64 `json:"raft_ids"`
}

// Credentials is what a node or device needs to join its cluster. It is
// immutable once shared: to change a field, copy the struct.
type Credentials struct {
	ClusterID string
	Role      Role
	ID        uint32
	Name      string
	Key       ed25519.PrivateKey
	// Chain is DER, leaf first.
	Chain [][]byte
	// Roots is DER. It has several entries during a rotation of the CA.
	Roots [][]byte
	// RootsIndex is the log index of the last list that Roots was updated from, or 0.
	RootsIndex uint64
	// RevokedIssuers holds the DER SubjectPublicKeyInfo of removed controllers'
	// intermediate CAs. ClientTLS refuses controllers that they signed. Routers
	// and devices keep their certificates, whose keys are in committed state.
	RevokedIssuers [][]byte
	// RevocationEpoch is the greatest cluster epoch from which RevokedIssuers was updated.
	RevocationEpoch uint64
	// Controllers holds HOST:PORT addresses.
	Controllers []string
	// ControllersIndex is a log index at which Controllers listed every member, or 0.
	ControllersIndex uint64
	Routers          []RouterAddress

	// TLSKey is the key of Chain[0], and is set for a controller only.
	TLSKey *ecdsa.PrivateKey
	// Issuer is set for a controller only.
	Issuer *Issuer
	// MemberIssuers holds the DER SubjectPublicKeyInfo of the members' intermediate CAs, and is set for a controller
	// only. VerifyPeer accepts these members under any root, because only the log tells them of a rotation.
	MemberIssuers [][]byte
	// RaftMembership is set for a controller only. It exposes a data directory that was restored from an earlier copy.
	RaftMembership RaftMembership
}

// GenerateKey returns a new key for a node or device.
func GenerateKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return ed25519.NewKeyFromSeed(seed)
}

// NewCredentials returns the credentials that chain grants to key, after
// verifying chain against roots.
func NewCredentials(key ed25519.PrivateKey, chain, roots [][]byte) (*Credentials, error) {
	certificates, err := parseChain(chain)
	if err != nil {
		return nil, err
	}
	if err := verifyChain(certificates, roots); err != nil {
		return nil, err
	}
	leaf, err := parseLeaf(certificates[0])
	if err != nil {
		return nil, err
	}
	if !leaf.PublicKey.Equal(key.Public()) {
		return nil, fmt.Errorf("certificate %q is for another key", leaf.Name)
	}
	return &Credentials{ClusterID: leaf.ClusterID, Role: leaf.Role, ID: leaf.ID, Name: leaf.Name, Key: key, Chain: chain, Roots: roots}, nil
}

// WithChain returns a copy of c that holds a renewed certificate for the same subject.
func (c *Credentials) WithChain(chain, roots [][]byte) (*Credentials, error) {
	renewed, err := NewCredentials(c.Key, chain, roots)
	if err != nil {
		return nil, err
	}
	if renewed.ClusterID != c.ClusterID || renewed.Role != c.Role || renewed.ID != c.ID {
		return nil, fmt.Errorf("renewed certificate names %s %d in cluster %q, expected %s %d in %q",
			renewed.Role, renewed.ID, renewed.ClusterID, c.Role, c.ID, c.ClusterID)
	}
	result := *c
	result.Chain, result.Roots = chain, roots
	return &result, nil
}

// staleIssuerWindow exceeds the time after a rotation for which a controller that missed it may still issue.
const staleIssuerWindow = time.Hour

// WithRenewal is WithChain for a controller's answer to a renewal. It refuses to go back
// to the previous root, unless so much time has passed that a restore must be the cause.
func (c *Credentials) WithRenewal(chain, roots [][]byte) (*Credentials, error) {
	renewed, err := c.WithChain(chain, roots)
	if err != nil {
		return nil, err
	}
	held, err := parseChain(c.Chain)
	if err != nil {
		return nil, err
	}
	_, expiry, err := renewed.ReadValidity()
	if len(held) > 2 && newRootID(held[2].AuthorityKeyId) == renewed.ReadRootID() && expiry.Sub(held[0].NotAfter) < staleIssuerWindow {
		return nil, errors.New("the controller has missed a rotation of the CA, and issued under the previous root")
	}
	return renewed, err
}

// UpdateRevokedIssuers adds the list of a controller in cluster epoch, which may be stale. The list of a
// greater epoch replaces the held one, because a restore undoes removals. c must not be shared yet.
func (c *Credentials) UpdateRevokedIssuers(epoch uint64, issuers [][]byte) {
	if epoch > c.RevocationEpoch {
		c.RevocationEpoch, c.RevokedIssuers = epoch, nil
	}
	c.RevokedIssuers = MergeDER(c.RevokedIssuers, issuers)
}

// WithRelayedChain is WithRenewal for a renewal that a router has relayed, and so
// may have altered. It keeps only the roots that c trusts or that one of those has cross-signed.
func (c *Credentials) WithRelayedChain(chain, roots [][]byte) (*Credentials, error) {
	certificates, err := parseChain(chain)
	if err != nil {
		return nil, err
	}
	return c.WithRenewal(chain, slices.DeleteFunc(slices.Clone(roots), func(root []byte) bool {
		return !containsDER(c.Roots, root) && !isCrossSigned(root, certificates, c.Roots)
	}))
}

// PublicKey returns the public half of Key.
func (c *Credentials) PublicKey() ed25519.PublicKey { return c.Key.Public().(ed25519.PublicKey) }

// ReadValidity returns the leaf certificate's validity period.
func (c *Credentials) ReadValidity() (notBefore, notAfter time.Time, err error) {
	if len(c.Chain) == 0 {
		return time.Time{}, time.Time{}, errors.New("credentials hold no certificate")
	}
	leaf, err := x509.ParseCertificate(c.Chain[0])
	if err != nil {
		return time.Time{}, time.Time{}, fmt.Errorf("parse leaf certificate: %w", err)
	}
	return leaf.NotBefore, leaf.NotAfter, nil
}

// ExchangeKey derives the X25519 key for tickets.
func (c *Credentials) ExchangeKey() *ecdh.PrivateKey { return DeriveExchangeKey(c.Key) }

// SigningKey derives a controller's token signing key. A rotation commits the
// public half for a new keyID, so no secret has to reach the data directory.
func (c *Credentials) SigningKey(keyID uint32) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(deriveSecret(c.Key, fmt.Sprintf("holdfast signing key v1 %d", keyID)))
}

// CheckpointKey derives the HMAC key of the files that a host saves for its next process.
func (c *Credentials) CheckpointKey() []byte {
	return deriveSecret(c.Key, "holdfast checkpoint key v1")
}

// DeriveExchangeKey derives the X25519 key that belongs to key.
func DeriveExchangeKey(key ed25519.PrivateKey) *ecdh.PrivateKey {
	exchangeKey, err := ecdh.X25519().NewPrivateKey(deriveSecret(key, "holdfast exchange key v1"))
	if err != nil {
		panic("X25519 refused a 32-byte key: " + err.Error())
	}
	return exchangeKey
}

func deriveSecret(key ed25519.PrivateKey, purpose string) []byte {
	secret, err := hkdf.Key(sha256.New, key.Seed(), nil, purpose, 32)
	if err != nil {
		panic("HKDF refused a 32-byte output: " + err.Error())
	}
	return secret
}
