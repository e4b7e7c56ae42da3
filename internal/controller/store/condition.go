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

// RestateCondition judges expectedIndex for the proposer, whose state s must be current. It returns CONFLICT, or a later
// index that states the same condition. Members with equal objects may have different versions, if one of them
// dropped a write that was then repeated, so they agree only about later changes.
func (s *Snapshot) RestateCondition(expectedIndex uint64) (uint64, error) {
	return s.index, s.checkExpectedIndex(expectedIndex, s.index+1)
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
