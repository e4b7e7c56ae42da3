package store

import "github.com/wirrin-logistics/holdfast/internal/ids"

// maxRemovalCount bounds RemovalsSince, so that it fits a router's table of denials. The feed has the rest.
const maxRemovalCount = 100_000

// Removal is a subject that a transaction has deleted, blocked or rekeyed. It has one ID.
type Removal struct {
	Identity ids.Identity
	Service  ids.Service
	Router   ids.Router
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
