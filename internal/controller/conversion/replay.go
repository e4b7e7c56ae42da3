package conversion

import (
	"fmt"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxDescribedChanges bounds the objects that the description of one write names.
const maxDescribedChanges = 10

type objectKey struct {
	kind apiv1.Kind
	name string
}

// changeSet is the effect of one write.
type changeSet struct {
	objects     map[objectKey]bool
	description string
}

func newChangeSet(changes []*apiv1.Change) changeSet {
	set := changeSet{objects: map[objectKey]bool{}}
	var parts []string
	for _, change := range changes {
		// Controllers commit these again by themselves.
		if change.Kind == apiv1.Kind_KIND_TERMINATOR_RECORD {
			continue
		}
		if set.objects[objectKey{change.Kind, change.Name}] = true; len(parts) < maxDescribedChanges {
			parts = append(parts, fmt.Sprintf("%s %s %s", getChangeVerb(change), store.KindName(change.Kind), change.Name))
		}
	}
	if omittedCount := len(set.objects) - len(parts); omittedCount > 0 {
		parts = append(parts, fmt.Sprintf("%d more", omittedCount))
	}
	set.description = strings.Join(parts, ", ")
	return set
}

func getChangeVerb(change *apiv1.Change) string {
	switch {
	case change.Before == nil:
		return "create"
	case change.After == nil:
		return "delete"
	}
	return "update"
}

func (s changeSet) overlaps(other changeSet) bool {
	for object := range other.objects {
		if s.objects[object] {
			return true
		}
	}
	return false
}

// write is a command that the current rules accept at its index in one replay.
type write struct {
	changeSet
	index   uint64
	time    time.Time
	command []byte
	// isDroppable means that a release up to v0.4.0 refused the write unless a batch had ended at or after its expected_index.
	isDroppable bool
	isDropped   bool
}

func (w write) String() string {
	return fmt.Sprintf("index=%d time=%s: %s", w.index, w.time.UTC().Format(time.RFC3339), w.description)
}

// replay is the state machine for one guess of which writes were dropped.
type replay struct {
	*store.Store
	log *consensus.Replay
	// isDropped is nil if the log's writer dropped no write.
	isDropped func(index uint64) bool
	// appliedIndex is that of the last accepted write, or of the snapshot.
	appliedIndex uint64
	// writes starts at the first droppable one.
	writes []write
	// backupHash is the StateHash at the index of the backup.
	backupHash uint64
}

func dropNone(uint64) bool { return false }
func dropAll(uint64) bool  { return true }

func replayHistory(history *consensus.History, isDropped func(index uint64) bool, backupIndex uint64) (*replay, error) {
	r := &replay{Store: store.New(), appliedIndex: history.SnapshotIndex()}
	if !history.HasDeterministicOutcomes() {
		r.isDropped = isDropped
	}
	var err error
	if r.log, err = history.StartReplay(r); err != nil {
		return nil, err
	}
	if err := r.log.ApplyThrough(backupIndex); err != nil {
		return nil, err
	}
	r.backupHash = r.StateHash()
	err = r.log.ApplyThrough(history.LastIndex())
	// What a draft appends later is not part of the history.
	r.isDropped = nil
	return r, err
}

// Apply implements consensus.StateMachine.
func (r *replay) Apply(index uint64, clusterTime time.Time, command []byte) ([]byte, error) {
	if r.isDropped != nil {
		if err := r.recordWrite(write{index: index, time: clusterTime, command: command}); err != nil {
			return nil, err
		}
	}
	result, err := r.Store.Apply(index, clusterTime, command)
	if err == nil {
		r.appliedIndex = index
	}
	return result, err
}

// recordWrite returns the refusal of a write that is invalid or dropped.
func (r *replay) recordWrite(current write) error {
	transaction, err := store.DecodeCommand(current.command)
	if err != nil {
		return err
	}
	if current.isDroppable = transaction.ExpectedIndex > r.appliedIndex; !current.isDroppable && len(r.writes) == 0 {
		return nil
	}
	changes, err := r.PreviewChanges(current.index, current.time, current.command)
	if err != nil {
		return err
	}
	current.changeSet, current.isDropped = newChangeSet(changes), current.isDroppable && r.isDropped(current.index)
	if r.writes = append(r.writes, current); current.isDropped {
		return apierror.New(apierror.Conflict,
			"an earlier release dropped this write, and the conversion did not repeat it")
	}
	return nil
}
