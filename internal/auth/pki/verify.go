package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// maxChainLength allows a leaf, an intermediate, a cross-signed root and a root.
const maxChainLength = 4

// ErrUntrusted means that a chain leads to none of the trusted roots.
var ErrUntrusted = errors.New("certificate is not signed by this cluster's CA")

// verifiedIssuers holds each issuerDigest that has passed verification. Only a
// trusted root's signature adds an entry, so remote input cannot grow it beyond
// the intermediates that the operator has signed.
var verifiedIssuers sync.Map

type issuerDigest [sha256.Size]byte

// verifyChain checks the signatures from chain[0] to one of roots. It costs one
// signature verification once the intermediate is known.
func verifyChain(chain []*x509.Certificate, roots [][]byte) error {
	if len(chain) < 2 || len(chain) > maxChainLength {
		return fmt.Errorf("%w: chain length=%d, expected 2 to %d", ErrUntrusted, len(chain), maxChainLength)
	}
	if err := verifyIssuer(chain[1:], roots); err != nil {
		return err
	}
	return verifyLeaf(chain)
}

func verifyLeaf(chain []*x509.Certificate) error {
	if err := chain[0].CheckSignatureFrom(chain[1]); err != nil {
		return fmt.Errorf("%w: %w", ErrUntrusted, err)
	}
	return nil
}

func verifyIssuer(issuers []*x509.Certificate, roots [][]byte) error {
	for _, root := range roots {
		if _, found := verifiedIssuers.Load(digestIssuer(issuers[0], root)); found {
			return nil
		}
	}
	for _, root := range roots {
		if chainsToRoot(issuers, root) {
			verifiedIssuers.Store(digestIssuer(issuers[0], root), struct{}{})
			return nil
		}
	}
	return ErrUntrusted
}

// digestIssuer covers the signed part only, because ECDSA signatures are malleable.
func digestIssuer(issuer *x509.Certificate, root []byte) issuerDigest {
	hash := sha256.New()
	hash.Write(root)
	hash.Write(issuer.RawTBSCertificate)
	return issuerDigest(hash.Sum(nil))
}

func chainsToRoot(issuers []*x509.Certificate, rootDER []byte) bool {
	root, err := x509.ParseCertificate(rootDER)
	if err != nil {
		return false
	}
	for index, certificate := range issuers {
		if certificate.CheckSignatureFrom(root) == nil {
			return true
		}
		if index+1 == len(issuers) {
			break
		}
		// An intermediate has MaxPathLenZero, so that a stolen one cannot
		// create issuers with other keys.
		parent := issuers[index+1]
		if parent.MaxPathLenZero || certificate.CheckSignatureFrom(parent) != nil {
			break
		}
	}
	return false
}

// isCrossSigned reports whether rootDER is self-signed, and chain holds a
// certificate in which one of trusted names its key as a root's.
func isCrossSigned(rootDER []byte, chain []*x509.Certificate, trusted [][]byte) bool {
	root, err := x509.ParseCertificate(rootDER)
	if err != nil || root.CheckSignatureFrom(root) != nil {
		return false
	}
	return slices.ContainsFunc(chain, func(cross *x509.Certificate) bool {
		return cross.IsCA && !cross.MaxPathLenZero && slices.Equal(cross.RawSubjectPublicKeyInfo, root.RawSubjectPublicKeyInfo) &&
			slices.ContainsFunc(trusted, func(signer []byte) bool { return chainsToRoot([]*x509.Certificate{cross}, signer) })
	})
}

func containsDER(list [][]byte, der []byte) bool {
	return slices.ContainsFunc(list, func(other []byte) bool { return slices.Equal(der, other) })
}

// Fingerprint is the SHA-256 digest of a CA's DER SubjectPublicKeyInfo. A
// cross-signed copy of a root has the same one.
type Fingerprint [sha256.Size]byte

// FingerprintKey returns the Fingerprint of a DER SubjectPublicKeyInfo.
func FingerprintKey(publicKey []byte) Fingerprint { return sha256.Sum256(publicKey) }

// FingerprintRoot returns the Fingerprint of a DER root certificate.
func FingerprintRoot(root []byte) (Fingerprint, error) {
	certificate, err := x509.ParseCertificate(root)
	if err != nil {
		return Fingerprint{}, fmt.Errorf("parse root certificate: %w", err)
	}
	return FingerprintKey(certificate.RawSubjectPublicKeyInfo), nil
}

// selectPinnedRoots returns the certificates of chain whose key is pinned.
func selectPinnedRoots(chain []*x509.Certificate, pins []Fingerprint) [][]byte {
	var roots [][]byte
	for _, certificate := range chain {
		if slices.Contains(pins, FingerprintKey(certificate.RawSubjectPublicKeyInfo)) {
			roots = append(roots, certificate.Raw)
		}
	}
	return roots
}

func parseChain(chain [][]byte) ([]*x509.Certificate, error) {
	certificates := make([]*x509.Certificate, len(chain))
	for index, der := range chain {
		certificate, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, fmt.Errorf("parse certificate %d of the chain: %w", index, err)
		}
		certificates[index] = certificate
	}
	return certificates, nil
}
