package token

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func requireStandardVerdict(t *testing.T, publicKey, message, signature []byte) (isValid bool) {
	t.Helper()
	isValid = len(publicKey) == ed25519.PublicKeySize && ed25519.Verify(publicKey, message, signature)
	if VerifySignature(publicKey, message, signature) != isValid {
		t.Fatalf("public_key=%x message=%x signature=%x: expected valid=%t", publicKey, message, signature, isValid)
	}
	return isValid
}

func TestVerifySignatureAgreesWithTheStandardLibraryOnAlteredInput(t *testing.T) {
	entropy := rand.NewChaCha8([32]byte{1})
	random := rand.New(entropy)
	for range 100 {
		seed, message := make([]byte, ed25519.SeedSize), make([]byte, 1+random.IntN(600))
		_, _ = entropy.Read(seed)
		_, _ = entropy.Read(message)
		key := ed25519.NewKeyFromSeed(seed)
		inputs := [3][]byte{key[ed25519.SeedSize:], message, ed25519.Sign(key, message)}
		if signature := SignMessage(key, message); !bytes.Equal(signature, inputs[2]) {
			t.Fatalf("seed=%x message=%x: signature=%x, expected %x", seed, message, signature, inputs[2])
		}
		if !requireStandardVerdict(t, inputs[0], inputs[1], inputs[2]) {
			t.Fatal("a valid signature is refused")
		}
		for index, input := range inputs {
			flipped := bytes.Clone(input)
			flipped[random.IntN(len(input))] ^= 1 << random.IntN(8)
			for _, replacement := range [][]byte{flipped, input[1:]} {
				altered := inputs
				altered[index] = replacement
				requireStandardVerdict(t, altered[0], altered[1], altered[2])
			}
		}
	}
}

// Implementations of Ed25519 differ on points of small order, on their noncanonical encodings, and on an unreduced scalar.
func TestVerifySignatureAgreesWithTheStandardLibraryOnSmallOrderPoints(t *testing.T) {
	decode := func(text string) []byte {
		decoded, _ := hex.DecodeString(text)
		return decoded
	}
	zeros, ones := strings.Repeat("00", 30), strings.Repeat("ff", 30)
	var points [][]byte
	for _, text := range []string{
		"00" + zeros + "00", "01" + zeros + "00", "ec" + ones + "7f", "ed" + ones + "7f", "ee" + ones + "7f",
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05", "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
	} {
		negated := decode(text)
		negated[31] ^= 0x80
		points = append(points, decode(text), negated)
	}
	groupOrder := decode("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
	validCount := 0
	for _, publicKey := range points {
		for _, commitment := range points {
			for _, scalar := range [][]byte{make([]byte, 32), groupOrder} {
				if requireStandardVerdict(t, publicKey, []byte("message"), slices.Concat(commitment, scalar)) {
					validCount++
				}
			}
		}
	}
	if validCount == 0 {
		t.Error("no case is valid, so the accepting side was not compared")
	}
}
