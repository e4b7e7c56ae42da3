package token

import "crypto/ed25519"

// verifySignature is ed25519.Verify, but is false for a key of the wrong size.
func verifySignature(publicKey ed25519.PublicKey, message, signature []byte) bool {
	return len(publicKey) == ed25519.PublicKeySize && ed25519.Verify(publicKey, message, signature)
}
