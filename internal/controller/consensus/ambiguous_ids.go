package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// droppingMachine refuses the commands at droppedIndexes, which is ascending.
type droppingMachine struct {
	StateMachine
	droppedIndexes []uint64
}

// Apply implements StateMachine.
func (m droppingMachine) Apply(index uint64, clusterTime time.Time, command []byte) ([]byte, error) {
	if _, isDropped := slices.BinarySearch(m.droppedIndexes, index); isDropped {
		return nil, apierror.New(apierror.Conflict, "the previous release dropped the write at index=%d", index)
	}
	return m.StateMachine.Apply(index, clusterTime, command)
}

// loadFirstAmbiguousID follows replayed, which has restored the writes at restoredIndexes. Like saveDoubtReport, it must precede the first write of the log.
func (n *Node) loadFirstAmbiguousID(replayed core.Task, restoredIndexes []uint64) error {
	firstID, err := n.directory.ReadFirstAmbiguousID()
	if err != nil {
		return err
	}
	if len(restoredIndexes) > 0 && n.options.FindFirstAmbiguousID != nil {
		foundID, err := n.options.FindFirstAmbiguousID(func(machine StateMachine) error {
			previous := replica.New(n.options.Credentials.ClusterID, ids.Controller(n.options.Credentials.ID), droppingMachine{machine, restoredIndexes})
			_, err := n.applyTask(previous, replayed)
			return err
		})
		if err == nil && foundID != 0 && (firstID == 0 || foundID < firstID) {
			firstID = foundID
			err = n.directory.WriteFirstAmbiguousID(firstID)
		}
		if err != nil {
			return fmt.Errorf("record the IDs that the upgrade has changed: %w", err)
		}
	}
	n.firstAmbiguousID.Store(firstID)
	return nil
}

// HasWritesInDoubt reports whether the list of writes in doubt existed at the last check. It does not read the disk.
func (n *Node) HasWritesInDoubt() bool { return n.hasDoubtReport.Load() }

// GetFirstAmbiguousID returns the result of Options.FindFirstAmbiguousID until ClearFirstAmbiguousID, also after a restart. It takes no lock.
func (n *Node) GetFirstAmbiguousID() uint32 { return n.firstAmbiguousID.Load() }

// ClearFirstAmbiguousID makes GetFirstAmbiguousID return 0.
func (n *Node) ClearFirstAmbiguousID() {
	n.firstAmbiguousID.Store(0)
	if err := n.directory.RemoveFirstAmbiguousID(); err != nil {
		n.options.Logger.Warn("delete the record of ambiguous IDs", "error", err)
	}
}
