package store

import (
	"cmp"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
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
		return cmp.Or(e.checkNameClaims(), s.checkAdoptionHasEffect(transaction))
	}
	return nil
}

// checkAdoptionHasEffect refuses puts that only state the keys of objects which an enrollment key created. Before Revision4
// the log keeps such an object self_enrolled, so its keys count only in the transaction that grants it something.
func (s *Snapshot) checkAdoptionHasEffect(transaction *apiv1.Transaction) error {
	puts := transaction.Puts
	for _, object := range puts {
		if !s.isAdoption(object) {
			return nil
		}
	}
	finished, err := s.runTransaction(persistent.NewOwner(), s.index+1, transaction.CloneVT(), MinRevision)
	if isUnchanged := err == nil && len(finished.listChanges(1)) == 0; !isUnchanged {
		return nil
	}
	const message = "an enrollment key created this object, and stating its keys has no lasting effect until every controller is upgraded; " +
		"put them in the same apply as the attribute or policy that needs them, or repeat this after the upgrade"
	return locateObjectError(apierror.New(apierror.Conflict, message), puts[0])
}

// isAdoption reports whether object states the key of an identity or a router that an enrollment key created.
func (s *Snapshot) isAdoption(object *apiv1.Object) bool {
	return len(object.GetIdentity().GetPublicKey())+len(object.GetRouter().GetPublicKey()) > 0 && s.findKeyCreatedID(ObjectKind(object), ObjectName(object)) != 0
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
