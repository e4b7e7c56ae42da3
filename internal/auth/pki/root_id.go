package pki

import (
	"crypto/x509"
	"encoding/binary"
	"slices"
	"sync/atomic"
)

// RootID names a root by the start of its key identifier, which each intermediate CA repeats.
// It tells who has yet to renew, and authenticates nothing. Zero means unknown.
type RootID uint64

func newRootID(keyIdentifier []byte) RootID {
	var prefix [8]byte
	copy(prefix[:], keyIdentifier)
	return RootID(binary.BigEndian.Uint64(prefix[:]))
}

// lastIdentifiedRoot spares IdentifyRoot the parsing of the same certificate for each request.
var lastIdentifiedRoot atomic.Pointer[x509.Certificate]

// IdentifyRoot returns the RootID of a DER root certificate.
func IdentifyRoot(root []byte) RootID {
	certificate := lastIdentifiedRoot.Load()
	if certificate == nil || !slices.Equal(certificate.Raw, root) {
		var err error
		if certificate, err = x509.ParseCertificate(root); err != nil {
			return 0
		}
		lastIdentifiedRoot.Store(certificate)
	}
	return newRootID(certificate.SubjectKeyId)
}

// IdentifyRequiredRoot returns the newest of the committed roots during a rotation, and otherwise 0.
func IdentifyRequiredRoot(roots [][]byte) RootID {
	if len(roots) < 2 {
		return 0
	}
	return IdentifyRoot(roots[0])
}

// IsSupersededBy reports whether a certificate under id must be renewed. required is from IdentifyRequiredRoot.
func (id RootID) IsSupersededBy(required RootID) bool { return required != 0 && id != required }

// IdentifyIssuerRoot names the root that signed the first certificate of a DER issuer chain.
func IdentifyIssuerRoot(issuerChain [][]byte) RootID {
	if len(issuerChain) == 0 {
		return 0
	}
	intermediate, err := x509.ParseCertificate(issuerChain[0])
	if err != nil {
		return 0
	}
	return newRootID(intermediate.AuthorityKeyId)
}

// ReadRootID names the root that signed the intermediate CA of c.
func (c *Credentials) ReadRootID() RootID { return IdentifyIssuerRoot(c.Chain[min(1, len(c.Chain)):]) }

// HasNewerRoot reports whether the controller c is under a root that succeeds all of committed.
// That state then predates a rotation: it is from an old disk or an old backup.
func (c *Credentials) HasNewerRoot(committed [][]byte) bool {
	if containsDER(committed, c.Roots[0]) || len(c.Chain) < maxChainLength || IdentifyRoot(c.Roots[0]) != c.ReadRootID() {
		return false
	}
	roots, err := parseChain(append([][]byte{c.Roots[0]}, committed...))
	return err == nil && !slices.ContainsFunc(roots[1:], func(other *x509.Certificate) bool { return !other.NotBefore.Before(roots[0].NotBefore) })
}

// SelectRoots returns the roots that the controller c trusts in a state with committed, newest first.
func (c *Credentials) SelectRoots(committed [][]byte) [][]byte {
	if len(committed) == 0 || c.HasNewerRoot(committed) {
		return MergeDER(c.Roots, committed)
	}
	return committed
}
