package store

import "github.com/wirrin-logistics/holdfast/internal/ids"

// maxRemovalCount bounds RemovalsSince, so that it fits a router's table of denials. The feed has the rest.
const maxRemovalCount = 100_000

// Removal is a subject that a transaction has deleted, blocked or rekeyed. It has one ID.
// One from ListLostPermissions has Identity and another ID, and is the permission on that service or router.
type Removal struct {
	Identity ids.Identity
	Service  ids.Service
	Router   ids.Router
	// IsHost says that the permission was to bind Service. Otherwise it was to dial.
	IsHost bool
}

// RemovalsSince returns the removals of each transaction after index, newest first.
// A later one may have restored them. The inner slices are shared and immutable.
func (s *Snapshot) RemovalsSince(index uint64) (batches [][]Removal) {
	if index < s.EpochStartIndex() {
		index = min(index, s.history.commonIndex)
	}
	remainingCount := maxRemovalCount
	for entry := range s.history.listSince(index) {
		if count := min(len(entry.removals), remainingCount); count > 0 {
			batches = append(batches, entry.removals[:count])
			remainingCount -= count
		}
	}
	return batches
}
