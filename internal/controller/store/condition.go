package store

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// checkExpectedIndex judges the condition of the entry at entryIndex. It must not read s.index,
// which lags behind the entries that changed nothing until the next Publish.
func (s *Snapshot) checkExpectedIndex(expectedIndex, entryIndex uint64) error {
	if expectedIndex == 0 {
		return nil
	}
	if expectedIndex >= entryIndex {
		return apierror.New(apierror.Conflict, "expected_index=%d is greater than index=%d", expectedIndex, entryIndex-1)
	}
	for _, kind := range dependencyOrder {
		if isConditionalKind(kind) && s.versions[kind] > expectedIndex {
			return apierror.New(apierror.Conflict, "an object of kind %s changed at index=%d, after expected_index=%d", KindName(kind), s.versions[kind], expectedIndex)
		}
	}
	return nil
}

func isConditionalKind(kind apiv1.Kind) bool { return kind != apiv1.Kind_KIND_TERMINATOR_RECORD }

// RestateCondition judges expectedIndex for the proposer, whose published state must be current. It returns CONFLICT, or a
// later index that states the same condition. v0.4.0 may have left different versions at members with equal
// objects, so they agree only about later changes.
//
// A v0.4.0 member may refuse any index after its last applied transaction. While there can be one,
// the result is that of commitBarrier, which must commit and publish an empty transaction.
func (s *Store) RestateCondition(expectedIndex uint64, commitBarrier func() (uint64, error)) (uint64, error) {
	snapshot := s.Current()
	if err := snapshot.checkExpectedIndex(expectedIndex, snapshot.index+1); err != nil {
		return 0, err
	}
	if snapshot.ActiveRevision() >= revisionAuthorityHistory {
		return snapshot.index, nil
	}
	barrierIndex, err := commitBarrier()
	if err != nil {
		return 0, err
	}
	return barrierIndex, s.Current().checkExpectedIndex(expectedIndex, barrierIndex)
}

// ReadExpectedIndex returns the expected_index of a command, or 0 if it has none or cannot be decoded.
func ReadExpectedIndex(command []byte) uint64 {
	transaction := &apiv1.Transaction{}
	if decodeMessage(command, transaction) != nil {
		return 0
	}
	return transaction.ExpectedIndex
}

// DeletesController reports whether command asks to delete the named controller.
func DeletesController(command []byte, name string) bool {
	transaction := &apiv1.Transaction{}
	return decodeMessage(command, transaction) == nil && slices.ContainsFunc(transaction.Deletes, func(reference *apiv1.Reference) bool {
		return reference.Kind == apiv1.Kind_KIND_CONTROLLER && reference.Name == name
	})
}

// SetExpectedIndex replaces the nonzero expected_index of a command, and may modify command. Concatenated messages merge.
func SetExpectedIndex(command []byte, expectedIndex uint64) []byte {
	condition := &apiv1.Transaction{ExpectedIndex: expectedIndex}
	return appendMessage(command, condition, condition.SizeVT())
}
