package decision

import (
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// filterBitCount keeps the filters of a Scope in the L1 cache.
const filterBitCount = 1 << 16

// filter is a set of IDs with false positives. It is nil if empty.
type filter[ID ~uint32] []uint64

func newFilter[ID ~uint32](members []ID) filter[ID] {
	if len(members) == 0 {
		return nil
	}
	set := make(filter[ID], filterBitCount/64)
	for _, id := range members {
		set[id%filterBitCount/64] |= 1 << (id % 64)
	}
	return set
}

func (f filter[ID]) mayContain(id ID) bool {
	return f != nil && f[id%filterBitCount/64]&(1<<(id%64)) != 0
}

// Scope selects the accesses whose Check may have changed to a denial, so that a sweep evaluates
// only those. The zero Scope is empty.
type Scope struct {
	// IsAll selects every access.
	IsAll      bool
	identities filter[ids.Identity]
	services   filter[ids.Service]
	routers    filter[ids.Router]
}

// NewScope covers everything that happened between two states, of which previous is the older.
func NewScope(previous, current *State) *Scope {
	revoked := current.Snapshot.RevocationsSince(previous.Snapshot.Index())
	if current.Blocks != previous.Blocks {
		revoked.Identities = append(revoked.Identities, current.Blocks.sorted...)
	}
	return &Scope{revoked.All || revoked.Lost != nil, newFilter(revoked.Identities), newFilter(revoked.Services), newFilter(revoked.Routers)}
}

// IsEmpty reports whether s selects nothing.
func (s *Scope) IsEmpty() bool {
	return !s.IsAll && len(s.identities)+len(s.services)+len(s.routers) == 0
}

// MayContain is false only if an access with these fields needs no new check.
func (s *Scope) MayContain(client, host ids.Identity, service ids.Service, ingress, egress ids.Router) bool {
	return s.IsAll || s.identities.mayContain(client) || s.identities.mayContain(host) ||
		s.services.mayContain(service) || s.routers.mayContain(ingress) || s.routers.mayContain(egress)
}
