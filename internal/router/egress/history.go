package egress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// historySlotCount bounds the subjects of each kind in a revocationHistory. Those that share a slot cost each other only a check.
const historySlotCount = 4096

// revocationHistory holds the index at which each subject last lost a permission. It lets an egress
// recognize the first open of an access that a stale ingress still allows. The zero value is empty.
type revocationHistory struct {
	// slots holds the indexes of an identity, a service and a router, by their ID modulo historySlotCount.
	slots [3]map[uint32]uint64
	// floor is the index of the last Changes.Everything.
	floor uint64
	// lost holds the indexes that each forced recovery has undone.
	lost []*wirev1.IndexRange
}

func (h *revocationHistory) record(changes *wirev1.Changes) {
	if changes.Everything {
		h.floor = max(h.floor, changes.RevocationIndex)
	}
	if changes.Lost != nil {
		h.lost = append(h.lost, changes.Lost)
	}
	for kind, named := range [...][]uint32{changes.Identities, changes.Services, changes.Routers} {
		if h.slots[kind] == nil {
			h.slots[kind] = map[uint32]uint64{}
		}
		for _, id := range named {
			h.slots[kind][id%historySlotCount] = max(h.slots[kind][id%historySlotCount], changes.RevocationIndex)
		}
	}
}

// isOutdated reports whether the access may have been revoked since a controller allowed it at index.
func (h *revocationHistory) isOutdated(entry *access, index uint64) bool {
	revokedIndex := h.floor
	for kind, id := range [...]uint32{uint32(entry.identity), entry.terminator.presence.ServiceId, uint32(entry.ingress)} {
		revokedIndex = max(revokedIndex, h.slots[kind][id%historySlotCount])
	}
	return index < revokedIndex || slices.ContainsFunc(h.lost, func(lost *wirev1.IndexRange) bool { return protocol.ContainsIndex(lost, index) })
}

// RestoreHistory takes every subject as revoked at revocationIndex. No controller repeats the changes that an earlier start has heard.
func (e *Egress) RestoreHistory(revocationIndex uint64) {
	e.history.record(&wirev1.Changes{Everything: true, RevocationIndex: revocationIndex})
}
