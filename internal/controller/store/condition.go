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

// NormalizeExpectedIndex returns the least index that states the same condition as expectedIndex
// for every later entry. That is the index of a change, which a v0.4.0 member judges alike in any batch.
// Once no member can be of v0.4.0 it returns expectedIndex, because that release may have left different versions at the members.
func (s *Snapshot) NormalizeExpectedIndex(expectedIndex uint64) uint64 {
	if expectedIndex > s.index || s.ActiveRevision() >= revisionAuthorityHistory {
		return expectedIndex
	}
	lastChange := uint64(1)
	for _, kind := range dependencyOrder {
		if isConditionalKind(kind) {
			lastChange = max(lastChange, s.versions[kind])
		}
	}
	return min(expectedIndex, lastChange)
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
