package conversion

import (
	"cmp"
	"slices"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
)

func compareIndexes(a, b write) int { return cmp.Compare(a.index, b.index) }

// containsIndex requires writes in log order.
func containsIndex(writes []write, index uint64) bool {
	_, found := slices.BinarySearchFunc(writes, write{index: index}, compareIndexes)
	return found
}

// listDroppable returns the writes that may have been dropped.
// Dropping one can make a later one valid, so it needs a second replay.
func listDroppable(history *consensus.History, complete *replay) ([]write, error) {
	if len(complete.writes) == 0 {
		return nil, nil
	}
	restarted, err := replayHistory(history, dropAll, 0)
	if err != nil {
		return nil, err
	}
	writes := slices.DeleteFunc(slices.Concat(complete.writes, restarted.writes), func(w write) bool { return !w.isDroppable })
	slices.SortStableFunc(writes, compareIndexes)
	return slices.CompactFunc(writes, func(a, b write) bool { return a.index == b.index }), nil
}

// listGuesses returns the likely sets of dropped writes. A restart applied
// the log in one batch, and so dropped all before it. A catch-up dropped single ones.
func listGuesses(droppable []write) (guesses []func(index uint64) bool) {
	for offset, last := range droppable {
		guesses = append(guesses, func(index uint64) bool { return index <= last.index })
		if offset > 0 {
			guesses = append(guesses, func(index uint64) bool { return index == last.index })
		}
	}
	return guesses
}

// visitCandidates calls visit with each state that history may have served, starting with complete, until it returns false.
func visitCandidates(history *consensus.History, complete *replay, droppable []write, backupIndex uint64, visit func(*replay) bool) error {
	candidate := complete
	for _, guess := range listGuesses(droppable) {
		if !visit(candidate) {
			return nil
		}
		var err error
		if candidate, err = replayHistory(history, guess, backupIndex); err != nil {
			return err
		}
	}
	visit(candidate)
	return nil
}

// selectServed returns the state that the cluster served, or CONFLICT unless options leaves exactly one.
func selectServed(history *consensus.History, complete *replay, options Options) (served *replay, err error) {
	if err := checkBackupIndex(history, options.Backup); err != nil {
		return nil, err
	}
	droppable, err := listDroppable(history, complete)
	if err != nil {
		return nil, err
	}
	isAmbiguous := false
	selectCandidate := func(candidate *replay) bool {
		if options.Backup == nil || candidate.agreesWith(options.Backup) {
			served = cmp.Or(served, candidate)
			isAmbiguous = candidate.StateHash() != served.StateHash()
		}
		return !isAmbiguous
	}
	if options.Dropped == nil {
		err = visitCandidates(history, complete, droppable, options.getBackupIndex(), selectCandidate)
	} else {
		var stated *replay
		if stated, err = replayStated(history, droppable, options); err == nil {
			selectCandidate(stated)
		}
	}
	switch {
	case err != nil:
		return nil, err
	case served == nil:
		return nil, apierror.New(apierror.Conflict,
			"the backup at index=%d holds another state than this controller's log gives: "+
				"convert the controller that wrote the backup, or correct --dropped%s", options.Backup.Index, formatList(droppable))
	case isAmbiguous:
		return nil, apierror.New(apierror.Conflict,
			"the earlier release may have dropped these conditional writes, as it did at each restart. "+
				"Pass --backup with a backup that no write has followed, "+
				"or name those that the configuration lacked with --dropped all, none or INDEX,...%s", formatList(droppable))
	}
	return served, nil
}

// agreesWith reports whether r can be the last state of a cluster that had served backup. That includes
// a restart after the backup, if writes have followed it, because those got their IDs without the dropped ones.
func (r *replay) agreesWith(backup *Backup) bool {
	hasLaterWrite, dropsAllEarlier := false, true
	for _, w := range r.writes {
		if w.index > backup.Index {
			hasLaterWrite = hasLaterWrite || len(w.objects) > 0
		} else if w.isDroppable && !w.isDropped {
			dropsAllEarlier = false
		}
	}
	return r.backupHash == backup.StateHash || hasLaterWrite && dropsAllEarlier
}

func replayStated(history *consensus.History, droppable []write, options Options) (*replay, error) {
	for _, index := range options.Dropped.Indexes {
		if !containsIndex(droppable, index) {
			return nil, apierror.New(apierror.InvalidArgument, "index=%d is not a write that may have been dropped%s", index,
				formatList(droppable))
		}
	}
	return replayHistory(history, options.Dropped.contains, options.getBackupIndex())
}

func checkBackupIndex(history *consensus.History, backup *Backup) error {
	switch {
	case backup == nil:
		return nil
	case backup.Index > history.LastIndex():
		return apierror.New(apierror.Conflict,
			"the backup has index=%d, and this controller's log ends at index=%d: convert another controller",
			backup.Index, history.LastIndex())
	case backup.Index < history.SnapshotIndex():
		return apierror.New(apierror.Conflict,
			"the backup has index=%d, which precedes this controller's snapshot at index=%d: pass a later one, or none",
			backup.Index, history.SnapshotIndex())
	}
	return nil
}

// formatList puts each item on a new line.
func formatList[Item interface{ String() string }](items []Item) string {
	var text strings.Builder
	for _, item := range items {
		text.WriteString("\n  " + item.String())
	}
	return text.String()
}
