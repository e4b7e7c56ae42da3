package decision

import (
	"crypto/ed25519"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/wirrin-logistics/holdfast/internal/token"
)

// standardRules makes the library accept what crypto/ed25519 does, also for keys of small order and unusual encodings.
var standardRules = &voi.Options{Verify: voi.VerifyOptionsStdLib}

// VerifySignature takes about 60% of the time of ed25519.Verify, which would be 40% of a login.
// No private key passes through the library. journal/controller-floors.md has the figures.
var VerifySignature token.Verifier = func(publicKey ed25519.PublicKey, message, signature []byte) bool {
	return len(publicKey) == ed25519.PublicKeySize && voi.VerifyWithOptions(voi.PublicKey(publicKey), message, signature, standardRules)
}
