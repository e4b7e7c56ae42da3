package pki

import (
	"crypto"
	"crypto/ed25519"
)

// PendingKey is the secret of an enrollment that has not finished. It is saved
// before a token is spent, so that a repeated enrollment presents the same key.
type PendingKey struct{ secret ed25519.PrivateKey }

// GeneratePendingKey returns a random PendingKey.
func GeneratePendingKey() *PendingKey { return &PendingKey{GenerateKey()} }

// LoadPendingKey reads a file that PendingKey.Save wrote.
func LoadPendingKey(path string) (*PendingKey, error) {
	return loadFile(path, "pending key", func(content []byte) (*PendingKey, error) {
		blocks, _, err := decodeBundle(content)
		if err != nil {
			return nil, err
		}
		secret, err := parseKey[ed25519.PrivateKey](blocks, blockPendingKey)
		return &PendingKey{secret}, err
	})
}

// Save replaces the file at path atomically, with mode 0600.
func (p *PendingKey) Save(path string) error {
	return bundle{}.save(path, fileHeader{}, map[string]crypto.Signer{blockPendingKey: p.secret})
}

// DeriveKey returns the key to enroll. Different enrollments never share a key.
func (p *PendingKey) DeriveKey(enrollment string) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(deriveSecret(p.secret, "holdfast enrollment key v1 "+enrollment))
}
