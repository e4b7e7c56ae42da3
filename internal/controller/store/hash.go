package store

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// StateHash returns a hash of every object and last ID in the working state. It is the sum of the
// objects' hashes, so a write updates it in constant time and the order of writes does not matter.
func (s *Store) StateHash() (sum uint64) {
	for _, kind := range dependencyOrder {
		sum += (2*uint64(kind) + 1) * (s.working.findTable(kind).getHashSum() + hashLastID(s.working.lastIDs[kind]))
	}
	if s.working.authority != nil {
		sum += hashBody(s.working.authority)
	}
	if s.working.activeRevision >= Revision3 {
		sum += uint64(s.working.activeRevision)
	}
	return sum
}

func hashLastID(id uint32) uint64 {
	var encoded [4]byte
	binary.BigEndian.PutUint32(encoded[:], id)
	return xxhash.Sum64(encoded[:])
}

// hashBody hashes an object in stored form. No object has a map field, so its encoding is deterministic.
func hashBody(body message) uint64 {
	return xxhash.Sum64(appendMessage(nil, body, body.SizeVT()))
}
