package store

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// checkExpectedIndex judges the condition of the entry at entryIndex. It must not read s.index,
// which lags behind the entries that changed nothing until the next Publish.
func (s *Snapshot) checkExpectedIndex(transaction *apiv1.Transaction, entryIndex uint64) error {
	expectedIndex := transaction.ExpectedIndex
	if expectedIndex == 0 {
		return nil
	}
	if expectedIndex >= entryIndex {
		return apierror.New(apierror.Conflict, "expected_index=%d is greater than index=%d", expectedIndex, entryIndex-1)
	}
	for _, kind := range dependencyOrder {
		if s.versions[kind] > expectedIndex && s.isConditionalKind(transaction, kind) {
			return apierror.New(apierror.Conflict, "an object of kind %s changed at index=%d, after expected_index=%d", KindName(kind), s.versions[kind], expectedIndex)
		}
	}
	return nil
}

// isConditionalKind reports whether the expected_index of transaction covers the objects of kind.
func (s *Snapshot) isConditionalKind(transaction *apiv1.Transaction, kind apiv1.Kind) bool {
	if !transaction.HasNarrowCondition || s.activeRevision < Revision4 {
		return kind != apiv1.Kind_KIND_TERMINATOR_RECORD
	}
	if kind == apiv1.Kind_KIND_IDENTITY {
		return slices.ContainsFunc(transaction.Puts, func(object *apiv1.Object) bool {
			return object.GetIdentity() != nil && s.identities.findID(object.GetIdentity().Name) != 0
		})
	}
	// These are the other kinds that the effect of an edit of a service, a policy or a device depends on.
	return slices.Contains([]apiv1.Kind{apiv1.Kind_KIND_SERVICE, apiv1.Kind_KIND_POLICY, apiv1.Kind_KIND_ROUTER, apiv1.Kind_KIND_TERMINATOR, apiv1.Kind_KIND_HOST_SETTINGS}, kind)
}

// RestateCondition judges the expected_index of transaction for the proposer, whose state s must be current. It returns CONFLICT, or a later
// index that states the same condition. Members with equal objects may have different versions, if one of them
// dropped a write that was then repeated, so they agree only about later changes.
func (s *Snapshot) RestateCondition(transaction *apiv1.Transaction) (uint64, error) {
	return s.index, s.checkExpectedIndex(transaction, s.index+1)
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
