package store

import (
	"cmp"
	"slices"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// NeedsNameCheck reports whether the proposer of transaction must call CheckNameClaims. From Revision4 the log makes that check.
func (s *Snapshot) NeedsNameCheck(transaction *apiv1.Transaction) bool {
	return s.activeRevision < Revision4 && slices.ContainsFunc(transaction.Puts, canClaimName)
}

func canClaimName(object *apiv1.Object) bool {
	return slices.Contains([]apiv1.Kind{apiv1.Kind_KIND_IDENTITY, apiv1.Kind_KIND_ROUTER, apiv1.Kind_KIND_SERVICE, apiv1.Kind_KIND_POLICY, apiv1.Kind_KIND_TERMINATOR}, ObjectKind(object))
}

// CheckNameClaims returns the refusal that Revision4 would add for a valid transaction, which it does not modify.
func (s *Snapshot) CheckNameClaims(transaction *apiv1.Transaction) error {
	if !s.NeedsNameCheck(transaction) {
		return nil
	}
	resolved := (&apiv1.Transaction{Deletes: transaction.Deletes}).CloneVT()
	resolved.Puts, resolved.Prune, resolved.ActorId, resolved.ActorKey = transaction.Puts, transaction.Prune, transaction.ActorId, transaction.ActorKey
	if e := s.simulateDeletes(resolved); e != nil {
		return e.checkNameClaims()
	}
	return nil
}

// checkNameClaims refuses puts that would give a name's traffic or permissions to an unintended holder. It runs between
// the deletes and the puts, and judges only what the transaction adds, because earlier revisions stored what it refuses.
func (e *edit) checkNameClaims() error {
	return cmp.Or(e.checkSelfEnrolledGains(), e.checkAddressableNames())
}

func (e *edit) checkNameClaimsInLog() error {
	if e.revision < Revision4 {
		return nil
	}
	return e.checkNameClaims()
}
