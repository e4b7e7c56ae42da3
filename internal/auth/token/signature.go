package token

import (
	"crypto/ed25519"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// standardRules makes the library accept what crypto/ed25519 does, also for keys of small order and unusual encodings.
var standardRules = &voi.Options{Verify: voi.VerifyOptionsStdLib}

// VerifySignature accepts exactly what ed25519.Verify does, and is false for a key of the wrong size. It takes about
// 60% of that function's time, which would be 40% of a login and 25% of a host's handshake.
// journal/controller-floors.md and journal/busy-host.md have the figures.
func VerifySignature(publicKey ed25519.PublicKey, message, signature []byte) bool {
	return len(publicKey) == ed25519.PublicKeySize && voi.VerifyWithOptions(voi.PublicKey(publicKey), message, signature, standardRules)
}

// SignMessage returns what ed25519.Sign does, in about half of the time. It is for session tokens, whose signature would be 20% of a login.
func SignMessage(key ed25519.PrivateKey, message []byte) []byte {
	return voi.Sign(voi.PrivateKey(key), message)
}
