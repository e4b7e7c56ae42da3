package replica

// ReassignLastOutcome exchanges the request IDs of the last applied proposal and of the one at originalIndex, whose effect it has
// repeated. It does nothing if that record has expired. It is only for a replica that has no peer yet, and no Snapshot in use.
func (r *Replica) ReassignLastOutcome(originalIndex uint64) {
	records := &r.requests.records
	lastOrdinal := records.nextOrdinal - 1
	for ordinal := records.firstOrdinal; ordinal < lastOrdinal; ordinal++ {
		if original, last := records.getElement(ordinal), records.getElement(lastOrdinal); original.index == originalIndex {
			original.key, last.key = last.key, original.key
			original.contentHash, last.contentHash = last.contentHash, original.contentHash
			original.unscopedHash, last.unscopedHash = last.unscopedHash, original.unscopedHash
			r.requests.ordinals[original.key], r.requests.ordinals[last.key] = ordinal, lastOrdinal
			return
		}
	}
}
