package protocol

import (
	"cmp"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// MaxAttributeCount bounds the attributes of an identity, and the hashes of a wirev1.AttributeRecord.
const MaxAttributeCount = 64

// unknownDigest stands for attributes that differ between streams, or that a host has not named.
const unknownDigest = 1

// HashAttribute returns the 64-bit FNV-1a hash of attribute. It does not allocate.
func HashAttribute(attribute string) uint64 {
	const fnvOffset, fnvPrime = 14695981039346656037, 1099511628211
	hash := uint64(fnvOffset)
	for index := range len(attribute) {
		hash = (hash ^ uint64(attribute[index])) * fnvPrime
	}
	return hash
}

// DigestAttribute returns the term of attribute in HeldAttributes.Digest. Sums of FNV hashes collide for similar names, so it mixes the bits.
func DigestAttribute(attribute string) uint64 { return HashCircuit(HashAttribute(attribute)) }

// HeldAttributes describes the attributes that a host holds for a caller. The zero value stands for none.
type HeldAttributes struct {
	// TokenIndex is the log index at which they were signed.
	TokenIndex uint64
	// Digest is the wrapping sum of their DigestAttribute.
	Digest uint64
}

// ReadHeldAttributes returns those of a circuit of audit. A host that names none is taken to hold those of the circuit's index.
func ReadHeldAttributes(audit *wirev1.Audit, audited *wirev1.AuditedCircuit) HeldAttributes {
	if !audit.HasAttributes {
		return HeldAttributes{TokenIndex: audited.Index, Digest: unknownDigest}
	}
	return HeldAttributes{TokenIndex: audited.TokenIndex, Digest: audited.AttributeDigest}
}

// Merge returns a value that is outdated whenever h or other is.
func (h HeldAttributes) Merge(other HeldAttributes) HeldAttributes {
	if h.TokenIndex == 0 || other.TokenIndex == 0 {
		return cmp.Or(h, other)
	}
	if h.Digest != other.Digest {
		h.Digest = unknownDigest
	}
	h.TokenIndex = min(h.TokenIndex, other.TokenIndex)
	return h
}
