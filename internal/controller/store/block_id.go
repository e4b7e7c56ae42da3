package store

// An emergency block may reach the log many times, and long after it was decided. From revision 3 on it has an ID, and
// each identity lists the IDs that the log has committed or lifted. A listed ID never applies again, and any other does,
// so no clock orders a block with an unblock.

import (
	"encoding/binary"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// maxBlockIDCount is the number of latest IDs that an identity lists.
	maxBlockIDCount = 1024
	blockIDSize     = 8
)

// blockIDList is an immutable and comparable form of Identity.BlockIds, oldest first.
type blockIDList string

func encodeBlockIDs(blockIDs []uint64) blockIDList {
	var encoded []byte
	for _, id := range blockIDs {
		encoded = binary.BigEndian.AppendUint64(encoded, id)
	}
	return blockIDList(encoded)
}

func (l blockIDList) decode() (blockIDs []uint64) {
	for encoded := range slices.Chunk([]byte(l), blockIDSize) {
		blockIDs = append(blockIDs, binary.BigEndian.Uint64(encoded))
	}
	return blockIDs
}

// HasRecordedBlock reports whether the log has committed or lifted blockID for the identity, or for another of its staff subject.
func (s *Snapshot) HasRecordedBlock(id ids.Identity, blockID uint64) bool {
	return slices.ContainsFunc(s.expandIdentity(id, s.listStaffIdentities), func(identity Identity) bool {
		return slices.Contains(identity.blockIDs.decode(), blockID)
	})
}

// isBlockInForce reports whether flag, whose value is true, still blocks identity.
func (e *edit) isBlockInForce(identity *apiv1.Identity, flag *apiv1.SetFlag) bool {
	if e.revision < Revision3 || len(flag.BlockIds) == 0 {
		return flag.DecidedMs == 0 || identity.UnblockedMs < flag.DecidedMs
	}
	return identity.GetBlocked() || !e.HasRecordedBlock(ids.Identity(identity.Id), flag.BlockIds[0])
}

// recordBlockIDs lists blockIDs at every identity of the subject, so that they outlive the deletion of one device.
func (e *edit) recordBlockIDs(id ids.Identity, blockIDs []uint64) error {
	if e.revision < Revision3 || len(blockIDs) == 0 {
		return nil
	}
	blockIDs = blockIDs[:min(len(blockIDs), maxBlockIDCount)]
	for _, member := range e.expandIdentity(id, e.listStaffIdentities) {
		identity := e.identities.findMessage(uint32(member.ID))
		for _, blockID := range blockIDs {
			if !slices.Contains(identity.BlockIds, blockID) {
				identity.BlockIds = append(identity.BlockIds, blockID)
			}
		}
		identity.BlockIds = identity.BlockIds[max(0, len(identity.BlockIds)-maxBlockIDCount):]
		if err := e.write(apiv1.Kind_KIND_IDENTITY, identity); err != nil {
			return err
		}
	}
	return nil
}
