package conversion

import (
	"fmt"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
)

const fingerprintFormat = "hc1.%d.%d.%016x.%016x"

// fingerprint identifies the history from which a controller was converted.
type fingerprint struct {
	lastWrite consensus.Position
	// servedHash is the hash of the served state, and completeHash that of the state without a dropped write.
	servedHash, completeHash uint64
}

// String returns the input of parseFingerprint.
func (f fingerprint) String() string {
	return fmt.Sprintf(fingerprintFormat, f.lastWrite.Term, f.lastWrite.Index, f.servedHash, f.completeHash)
}

func parseFingerprint(text string) (f fingerprint, err error) {
	_, err = fmt.Sscanf(text, fingerprintFormat, &f.lastWrite.Term, &f.lastWrite.Index, &f.servedHash, &f.completeHash)
	if err != nil || f.String() != text {
		return f, apierror.New(apierror.InvalidArgument, "fingerprint=%.100q is not one that a conversion has printed", text)
	}
	return f, nil
}

// JoinOptions configures Join.
type JoinOptions struct {
	// Fingerprint is that of the converted controller's Report.
	Fingerprint string
	// Force discards writes that the converted controller lacks.
	Force  bool
	DryRun bool
}

// Join discards history, so that its controller copies the converted one's snapshot.
// It returns CONFLICT if history may hold a write that the converted controller lacks.
func Join(history *consensus.History, options JoinOptions) error {
	converted, err := parseFingerprint(options.Fingerprint)
	if err != nil {
		return err
	}
	complete, err := replayUnconverted(history, 0)
	if err != nil {
		return err
	}
	if !options.Force {
		err = checkIncluded(history, complete, converted)
	}
	if err != nil || options.DryRun {
		return err
	}
	return history.Discard()
}

func checkIncluded(history *consensus.History, complete *replay, converted fingerprint) error {
	lastWrite := history.FindLastWrite()
	if lastWrite.Compare(converted.lastWrite) < 0 {
		return nil
	}
	droppable, err := listDroppable(history, complete)
	if err != nil {
		return err
	}
	isEqual := false
	err = visitCandidates(history, complete, droppable, 0, func(candidate *replay) bool {
		isEqual = candidate.StateHash() == converted.servedHash || candidate.StateHash() == converted.completeHash
		return !isEqual
	})
	if err != nil || isEqual {
		return err
	}
	return apierror.New(apierror.Conflict,
		"this controller's configuration, with its last write at index=%d, differs from the converted one, "+
			"with its last write at index=%d. To keep this one, start no controller, move the files in %s/ of each data directory back, "+
			"and convert this controller. To discard it, pass --force", lastWrite.Index, converted.lastWrite.Index, consensus.ArchiveName)
}
