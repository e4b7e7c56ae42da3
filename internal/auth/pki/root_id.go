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

// ReadRootID names the root that signed the intermediate CA of c.
func (c *Credentials) ReadRootID() RootID {
	if len(c.Chain) < 2 {
		return 0
	}
	intermediate, err := x509.ParseCertificate(c.Chain[1])
	if err != nil {
		return 0
	}
	return newRootID(intermediate.AuthorityKeyId)
}
