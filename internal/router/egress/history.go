package egress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxGenerationSize bounds each half of a revocationHistory.
const maxGenerationSize = 2048

type subjectKind uint8

const (
	subjectIdentity subjectKind = iota
	subjectService
	subjectRouter
)

// subject is something that Changes can name.
type subject struct {
	kind subjectKind
	id   uint32
}

// revocationHistory holds the index at which each subject last lost a permission. It lets an egress
// recognize the first open of an access that a stale ingress still allows. The zero value is empty.
type revocationHistory struct {
	// When current is full it replaces previous, whose greatest index is previousIndex.
	current, previous           map[subject]uint64
	currentIndex, previousIndex uint64
	// floor applies to every subject. It covers Changes.Everything and the forgotten entries.
	floor uint64
	// lost holds the indexes that each forced recovery has undone.
	lost []*wirev1.IndexRange
}

func (h *revocationHistory) record(changes *wirev1.Changes) {
	index := changes.RevocationIndex
	if changes.Everything {
		h.floor = max(h.floor, index)
	}
	if changes.Lost != nil {
		h.lost = append(h.lost, changes.Lost)
	}
	for kind, named := range [...][]uint32{subjectIdentity: changes.Identities, subjectService: changes.Services, subjectRouter: changes.Routers} {
		for _, id := range named {
			if h.current == nil || len(h.current) >= maxGenerationSize {
				h.floor = max(h.floor, h.previousIndex)
				h.previous = h.current
				h.previousIndex = h.currentIndex
				h.current = map[subject]uint64{}
			}
			key := subject{subjectKind(kind), id}
			h.current[key] = max(h.current[key], index)
			h.currentIndex = max(h.currentIndex, index)
		}
	}
}

// isOutdated reports whether the access may have been revoked since a controller allowed it at index.
func (h *revocationHistory) isOutdated(entry *access, index uint64) bool {
	revokedIndex := h.floor
	for _, key := range [...]subject{
		{subjectIdentity, uint32(entry.identity)}, {subjectService, entry.terminator.presence.ServiceId}, {subjectRouter, uint32(entry.ingress)},
	} {
		revokedIndex = max(revokedIndex, h.current[key], h.previous[key])
	}
	return index < revokedIndex || slices.ContainsFunc(h.lost, func(lost *wirev1.IndexRange) bool { return protocol.ContainsIndex(lost, index) })
}
