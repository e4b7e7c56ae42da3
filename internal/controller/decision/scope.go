package decision

import (
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// filterBitCount keeps the filters of a Scope in the L1 cache.
const filterBitCount = 1 << 16

// filter is a set of IDs with false positives.
type filter [filterBitCount / 64]uint64

func (f *filter) add(id uint32)             { f[id%filterBitCount/64] |= 1 << (id % 64) }
func (f *filter) mayContain(id uint32) bool { return f[id%filterBitCount/64]&(1<<(id%64)) != 0 }

// Scope selects the accesses whose Check may have changed to a denial, so that a sweep evaluates
// only those. The zero Scope is empty.
type Scope struct {
	all        bool
	nonEmpty   bool
	identities filter
	services   filter
	routers    filter
}

// AddChanges extends s by everything that happened between two states, of which previous is the older.
func (s *Scope) AddChanges(previous, current *State) {
	revocations := current.Snapshot.RevocationsSince(previous.Snapshot.Index())
	if revocations.All || revocations.Lost != nil {
		s.AddAll()
	}
	for _, id := range revocations.Identities {
		s.add(&s.identities, uint32(id))
	}
	for _, id := range revocations.Services {
		s.add(&s.services, uint32(id))
	}
	for _, id := range revocations.Routers {
		s.add(&s.routers, uint32(id))
	}
	if current.Blocks != previous.Blocks {
		for id := range current.Blocks.All() {
			s.add(&s.identities, uint32(id))
		}
	}
}

func (s *Scope) add(set *filter, id uint32) {
	set.add(id)
	s.nonEmpty = true
}

// AddAll selects every access.
func (s *Scope) AddAll() {
	s.all = true
	s.nonEmpty = true
}

// IsAll reports whether s selects every access.
func (s *Scope) IsAll() bool { return s.all }

// IsEmpty reports whether s selects nothing.
func (s *Scope) IsEmpty() bool { return !s.nonEmpty }

// MayContain is false only if an access with these fields needs no new check.
func (s *Scope) MayContain(client, host ids.Identity, service ids.Service, ingress, egress ids.Router) bool {
	return s.all || s.identities.mayContain(uint32(client)) || s.identities.mayContain(uint32(host)) ||
		s.services.mayContain(uint32(service)) || s.routers.mayContain(uint32(ingress)) || s.routers.mayContain(uint32(egress))
}
