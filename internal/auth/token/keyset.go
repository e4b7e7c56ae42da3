package token

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxKeySetChainLength bounds the certificates that VerifyKeySet parses.
const maxKeySetChainLength = 8

// HashKeySet returns the digest of the keys in their order, without the index.
// Controllers that list the same keys in the same order therefore agree on it.
func HashKeySet(keySet *wirev1.KeySet) []byte {
	digest := sha256.Sum256(Encode(&wirev1.KeySet{Keys: keySet.GetKeys()}))
	return digest[:]
}

// NewKeyResolver returns the resolver of the keys in keySet, which it retains.
func NewKeyResolver(keySet *wirev1.KeySet) KeyResolver {
	return func(id KeyID) ed25519.PublicKey {
		for _, key := range keySet.GetKeys() {
			if key.ControllerId == uint32(id.Controller) && key.KeyId == id.Key {
				return key.PublicKey
			}
		}
		return nil
	}
}

func digestKeySet(clusterID string, encoded []byte) []byte {
	digest := sha256.Sum256(encodeStatement(keySetDomain, clusterID, encoded))
	return digest[:]
}

// CertifyKeySet returns keySet under the TLS key of a controller.
func CertifyKeySet(controller *pki.Credentials, keySet *wirev1.KeySet) (*wirev1.CertifiedKeySet, error) {
	if controller.TLSKey == nil {
		return nil, fmt.Errorf("certify key set: role=%s has no TLS key", controller.Role)
	}
	encoded := Encode(keySet)
	signature, err := ecdsa.SignASN1(rand.Reader, controller.TLSKey, digestKeySet(controller.ClusterID, encoded))
	if err != nil {
		return nil, fmt.Errorf("certify key set: %w", err)
	}
	return &wirev1.CertifiedKeySet{KeySet: encoded, Chain: controller.Chain, Signature: signature}, nil
}

// VerifyKeySet returns the content of certified if a controller that verifier
// trusts signed it. The error is UNAUTHENTICATED.
func VerifyKeySet(verifier *pki.Credentials, certified *wirev1.CertifiedKeySet) (*wirev1.KeySet, error) {
	keySet := &wirev1.KeySet{}
	err := verifyKeySetSignature(verifier, certified)
	if err == nil {
		err = keySet.UnmarshalVT(certified.GetKeySet())
	}
	if err != nil {
		return nil, apierror.New(apierror.Unauthenticated, "key set is not certified: %v", err)
	}
	return keySet, nil
}

func verifyKeySetSignature(verifier *pki.Credentials, certified *wirev1.CertifiedKeySet) error {
	if length := len(certified.GetChain()); length > maxKeySetChainLength {
		return fmt.Errorf("chain length=%d limit=%d", length, maxKeySetChainLength)
	}
	var chain []*x509.Certificate
	for _, encoded := range certified.GetChain() {
		certificate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return err
		}
		chain = append(chain, certificate)
	}
	signer, err := verifier.VerifyPeer(tls.ConnectionState{PeerCertificates: chain})
	if err != nil {
		return err
	}
	isRemoved := slices.ContainsFunc(verifier.RevokedIssuers, func(issuer []byte) bool { return bytes.Equal(issuer, signer.IssuerKey) })
	if signer.Role != pki.RoleController || isRemoved {
		return fmt.Errorf("%s %q is not a current controller", signer.Role, signer.Name)
	}
	publicKey, isECDSA := chain[0].PublicKey.(*ecdsa.PublicKey)
	if !isECDSA || !ecdsa.VerifyASN1(publicKey, digestKeySet(verifier.ClusterID, certified.GetKeySet()), certified.GetSignature()) {
		return errors.New("the signature is invalid")
	}
	return nil
}
