// Package conversion brings a data directory from before store.MinRevision to the current revision.
//
// Invariant: the converted state gives every object the ID with which the cluster served it, and holds every
// acknowledged write that is still in the log, unless the operator declines it.
//
// A release up to v0.4.0 could drop a conditional write, depending on the batches in which it applied the log. One log
// therefore stands for several states, and its members need not agree. So one controller decides, offline, which state
// was served, and starts a new cluster epoch from it. The others discard their logs and copy its snapshot.
package conversion

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// ErrRequired is in the error of a controller that cannot run until its data is converted.
var ErrRequired = errors.New("the data is from before v0.4.1 and needs conversion")

// Options holds the operator's evidence and decisions. The zero value suffices if no write may have been dropped.
type Options struct {
	// Backup, if set, is a state that the cluster served.
	Backup *Backup
	// Dropped, if set, names the conditional writes that the served state lacked.
	Dropped *Dropped
	// Repeat and Skip hold the indexes of the missing writes to append and to omit.
	Repeat, Skip []uint64
	// DryRun leaves the directory as it is.
	DryRun bool
}

// Dropped selects among the writes that may have been dropped. The zero value selects none.
type Dropped struct {
	All     bool
	Indexes []uint64
}

func (d *Dropped) contains(index uint64) bool { return d.All || slices.Contains(d.Indexes, index) }

// Backup identifies the state in a backup.
type Backup struct{ Index, StateHash uint64 }

// Report describes a conversion.
type Report struct {
	// Index is that of the last entry of the former log.
	Index uint64 `json:"index"`
	Epoch uint64 `json:"cluster_epoch"`
	// MissingWrites are the writes of the log that the served state lacked.
	MissingWrites []MissingWrite `json:"missing_writes"`
	// Fingerprint is the input of Join at the other controllers. It is empty if there are none.
	Fingerprint string `json:"fingerprint"`
}

func hasPeers(state *store.Snapshot) bool { return state.Count(apiv1.Kind_KIND_CONTROLLER) > 1 }

// CheckState refuses a current state that needs conversion. A sole controller needs none, because
// no other member can disagree with it, and its first write activates store.MinRevision.
func CheckState(state *store.Snapshot) error {
	if state.ActiveRevision() >= store.MinRevision || !hasPeers(state) {
		return nil
	}
	return fmt.Errorf("%w: stop every controller, run `holdfast controller convert --config FILE --source NAME --confirm` "+
		"at one of them, and run the command that it prints at the others", ErrRequired)
}

// CheckHistory refuses to start from history, whose replay has given state, if it needs conversion.
func CheckHistory(history *consensus.History, state *store.Snapshot) error {
	// A member that was stopped while it joined may hold only the older part of its peers' log.
	isJoining := history.HasDeterministicOutcomes() && !history.IsAdmitted()
	if state.ActiveRevision() >= store.MinRevision || isJoining {
		return nil
	}
	if err := CheckState(state); err != nil {
		return err
	}
	complete, err := replayHistory(history, dropNone, 0)
	if err != nil {
		return err
	}
	if _, err = selectServed(history, complete, Options{}); errors.Is(err, apierror.Conflict) {
		return fmt.Errorf("%w, because a conditional write may have been dropped: "+
			"run `holdfast controller convert --config FILE --source NAME --confirm`", ErrRequired)
	}
	return err
}

// replayUnconverted replays history without dropping a write, and refuses one that needs no conversion.
func replayUnconverted(history *consensus.History, backupIndex uint64) (*replay, error) {
	complete, err := replayHistory(history, dropNone, backupIndex)
	if err != nil {
		return nil, err
	}
	if revision := complete.Current().ActiveRevision(); revision >= store.MinRevision {
		return nil, apierror.New(apierror.Conflict,
			"the data already has revision=%d and needs no conversion: start the controller", revision)
	}
	return complete, nil
}

// Convert replaces history with a new cluster epoch that holds the served state and the writes which it lacked.
// If it needs evidence or a decision, it changes nothing, and returns a CONFLICT that says which.
func Convert(history *consensus.History, options Options) (*Report, error) {
	complete, err := replayUnconverted(history, options.getBackupIndex())
	if err != nil {
		return nil, err
	}
	served, err := selectServed(history, complete, options)
	if err != nil {
		return nil, err
	}
	report := &Report{Index: history.LastIndex()}
	if hasPeers(served.Current()) {
		report.Fingerprint = fingerprint{history.FindLastWrite(), served.StateHash(), complete.StateHash()}.String()
	}
	draft, err := served.log.DraftEpoch()
	if err != nil {
		return nil, err
	}
	report.Epoch = draft.Epoch()
	if report.MissingWrites, err = repeatMissingWrites(draft, served, complete, options); err != nil {
		return nil, err
	}
	if err := draft.Append(store.EncodeValidCommand(store.BuildActivation())); err != nil || options.DryRun {
		return report, err
	}
	return report, history.Replace(draft)
}

func (o Options) getBackupIndex() uint64 {
	if o.Backup == nil {
		return 0
	}
	return o.Backup.Index
}
