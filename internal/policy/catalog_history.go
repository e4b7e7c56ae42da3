package policy

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxHistorySize bounds the estimated memory that only earlier versions of a Catalog use.
	maxHistorySize = 64 << 20
	// versionOverhead estimates the tree nodes and bitsets that one edit copies, and objectOverhead a decoded object without its text.
	versionOverhead = 32 << 10
	objectOverhead  = 256
	// namedIDSize covers an ID in a selector and its posting.
	namedIDSize = 64
	// historySlotCount exceeds the number of versions that fit in maxHistorySize.
	historySlotCount = 2 * maxHistorySize / versionOverhead
)

type retainedVersion struct {
	catalogVersion
	size int
}

// catalogHistory is a queue of the latest replaced versions. Copying the struct makes an independent queue.
type catalogHistory struct {
	versions persistent.Vector[*retainedVersion]
	// start and end are the sequence numbers of the oldest version, and of the next.
	start, end uint32
	size       int
}

// addVersion takes the size of what the successor of version does not share with it.
func (h *catalogHistory) addVersion(owner persistent.Owner, version catalogVersion, unsharedSize int) {
	added := &retainedVersion{version, versionOverhead + unsharedSize}
	h.versions.Set(owner, h.end%historySlotCount, added)
	h.end++
	for h.size += added.size; h.size > maxHistorySize; h.start++ {
		h.size -= h.versions.Get(h.start % historySlotCount).size
		h.versions.Set(owner, h.start%historySlotCount, nil)
	}
}

// findVersion returns the version that has digest, or nil.
func (c *Catalog) findVersion(digest uint64) *catalogVersion {
	if digest == c.digest {
		return &c.catalogVersion
	}
	for sequence := c.history.end; sequence != c.history.start; sequence-- {
		if retained := c.history.versions.Get((sequence - 1) % historySlotCount); retained.digest == digest {
			return &retained.catalogVersion
		}
	}
	return nil
}

// sumUnshared returns the terms of digest, and the estimated size, of the objects that other lacks.
func (c *catalogVersion) sumUnshared(other *catalogVersion) (hash uint64, size int) {
	for service := range c.services.NotSharedWith(&other.services) {
		serviceHash, encodedSize := hashMessage(newPageEntry(service))
		hash, size = hash+serviceHash, size+encodedSize+objectOverhead
	}
	for rule := range c.rules.rules.NotSharedWith(&other.rules.rules) {
		size += objectOverhead + namedIDSize*(len(rule.Identities.IDs)+len(rule.Targets.IDs))
		if rule.Action == apiv1.Action_ACTION_DIAL {
			ruleHash, _ := hashMessage(&wirev1.FeedRecord{Id: rule.ID, Identities: rule.Identities.Encode(), Targets: rule.Targets.Encode()})
			hash += ruleHash
		}
	}
	return hash, size
}

func hashMessage(message interface{ MarshalVT() ([]byte, error) }) (hash uint64, size int) {
	encoded, _ := message.MarshalVT() // The generated encoder has no failure case.
	sum := sha256.Sum256(encoded)
	return binary.BigEndian.Uint64(sum[:]), len(encoded)
}
