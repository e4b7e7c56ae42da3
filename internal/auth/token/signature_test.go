package token

import (
	"crypto/ed25519"
	"testing"
)

func TestKeyOfTheWrongSizeVerifiesNothing(t *testing.T) {
	key, message := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), []byte("message")
	publicKey := key.Public().(ed25519.PublicKey)
	for _, size := range []int{0, ed25519.PublicKeySize - 1, ed25519.PublicKeySize} {
		if isValid := verifySignature(publicKey[:size], message, ed25519.Sign(key, message)); isValid != (size == ed25519.PublicKeySize) {
			t.Errorf("key_size=%d: is_valid=%t", size, isValid)
		}
	}
}
