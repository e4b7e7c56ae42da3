package circuit

import "github.com/wirrin-logistics/holdfast/internal/ids"

// filterBitCount keeps the filters of a Scope in the L1 cache.
const filterBitCount = 1 << 16

// filter is a set of IDs with false positives.
type filter [filterBitCount / 64]uint64

func (f *filter) add(id uint32)             { f[id%filterBitCount/64] |= 1 << (id % 64) }
func (f *filter) mayContain(id uint32) bool { return f[id%filterBitCount/64]&(1<<(id%64)) != 0 }

// Scope selects the circuits that a configuration change may have revoked, so
// that a sweep evaluates policy for those only. The zero Scope is empty.
type Scope struct {
	all        bool
	nonEmpty   bool
	identities filter
	services   filter
	indexes    filter
}

// AddAll selects every circuit.
func (s *Scope) AddAll() { s.all, s.nonEmpty = true, true }

// AddIdentity selects the circuits that id dialed or hosts.
func (s *Scope) AddIdentity(id ids.Identity) {
	s.identities.add(uint32(id))
	s.nonEmpty = true
}

// AddService selects the circuits to id.
func (s *Scope) AddService(id ids.Service) {
	s.services.add(uint32(id))
	s.nonEmpty = true
}

// AddAuthorizedBetween selects the circuits that were authorized at an index
// greater than after and less than before.
func (s *Scope) AddAuthorizedBetween(after, before uint64) {
	for index := after + 1; index < before && index-after <= filterBitCount; index++ {
		s.indexes.add(uint32(index))
		s.nonEmpty = true
	}
}

// IsAll reports whether s selects every circuit.
func (s *Scope) IsAll() bool { return s.all }

// IsEmpty reports whether s selects nothing.
func (s *Scope) IsEmpty() bool { return !s.nonEmpty }

func (s *Scope) mayContain(entry *record) bool {
	return s.all || s.indexes.mayContain(uint32(entry.index)) || s.identities.mayContain(uint32(entry.identity)) ||
		s.identities.mayContain(uint32(entry.host)) || s.services.mayContain(uint32(entry.service))
}
