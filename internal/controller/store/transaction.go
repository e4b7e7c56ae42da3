package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc"
	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// The bits of a log index from epochShift up hold the cluster epoch.
	epochShift = 40
	// A new epoch may have lost the log's tail, along with the IDs that it
	// assigned. Each epoch therefore skips more IDs than a tail plausibly holds.
	identityIDsPerEpoch = 1 << 24
	otherIDsPerEpoch    = 1 << 20
)

// edit is a transaction in progress. Its embedded Snapshot is private until it succeeds.
type edit struct {
	*Snapshot
	owner persistent.Owner
	// base is the state before the transaction, in the transaction's cluster epoch.
	base        *Snapshot
	transaction *apiv1.Transaction
	revision    uint32
	result      *apiv1.TransactionResult
	// touched may repeat an object.
	touched []objectID
	// deleted is indexed by kind.
	deleted [kindCount]map[uint32]bool
}

type objectID struct {
	kind apiv1.Kind
	id   uint32
}

// ComputeMaxEpoch returns the greatest cluster epoch that still leaves an epoch's share of identity IDs.
func (s *Snapshot) ComputeMaxEpoch() uint64 {
	shareCount := uint64(math.MaxUint32-s.lastIDs[apiv1.Kind_KIND_IDENTITY]) / identityIDsPerEpoch
	return s.index>>epochShift + max(shareCount, 1) - 1
}

// advance returns a copy of s at index.
func (s *Snapshot) advance(index uint64) *Snapshot {
	next := *s
	next.index = index
	if index>>epochShift > s.index>>epochShift {
		epochCount := index>>epochShift - s.index>>epochShift
		for _, kind := range dependencyOrder {
			skipCount := uint64(otherIDsPerEpoch)
			if kind == apiv1.Kind_KIND_IDENTITY {
				skipCount = identityIDsPerEpoch
			}
			next.lastIDs[kind] = uint32(min(uint64(s.lastIDs[kind])+epochCount*skipCount, math.MaxUint32))
		}
	}
	return &next
}

// Apply returns the state after transaction, at index. It modifies neither s nor
// transaction. Errors are *apierror.Error.
func (s *Snapshot) Apply(index uint64, transaction *apiv1.Transaction) (*Snapshot, *apiv1.TransactionResult, error) {
	finished, err := s.runTransaction(persistent.NewOwner(), index, s.cloneIfPrepared(transaction), max(MinRevision, transaction.Revision))
	if err != nil {
		return nil, nil, err
	}
	return finished.Snapshot, finished.result, nil
}

// DryRun returns the result that transaction would have, with its Changes.
func (s *Snapshot) DryRun(transaction *apiv1.Transaction) (*apiv1.TransactionResult, error) {
	_, result, err := s.preview(transaction)
	return result, err
}

// preview is DryRun, with the objects and policies that would result.
func (s *Snapshot) preview(transaction *apiv1.Transaction) (*Snapshot, *apiv1.TransactionResult, error) {
	if err := cmp.Or(validateProviders(transaction), validateAddressSyntax(transaction.Puts)); err != nil {
		return nil, nil, err
	}
	finished, err := s.runTransaction(persistent.NewOwner(), s.index+1, s.cloneIfPrepared(transaction), MinRevision)
	if err == nil {
		err = s.CheckNameClaims(transaction)
	}
	if err != nil {
		return nil, nil, err
	}
	finished.result.Changes = finished.listChanges(math.MaxInt)
	return finished.Snapshot, finished.result, nil
}

// canApplyInPlace reports whether transaction only creates one identity that is not staff. Every
// refusal of it precedes its first modification, and it revokes nothing, so it
// needs no intact earlier state.
func (s *Snapshot) canApplyInPlace(transaction *apiv1.Transaction) bool {
	if len(transaction.Puts) != 1 || transaction.Prune || len(transaction.Deletes)+len(transaction.Updates)+len(transaction.Assertions) > 0 {
		return false
	}
	identity := transaction.Puts[0].GetIdentity()
	return identity != nil && identity.Staff == nil && s.identities.findID(identity.Name) == 0
}

// runTransaction may modify transaction, and the nodes of s that owner owns. Unless canApplyInPlace holds, owner must be new.
func (s *Snapshot) runTransaction(owner persistent.Owner, index uint64, transaction *apiv1.Transaction, revision uint32) (*edit, error) {
	if err := Validate(transaction); err != nil {
		return nil, err
	}
	revision = max(revision, s.ActiveRevision())
	if err := cmp.Or(s.checkActor(transaction, revision), s.checkExpectedIndex(transaction, index)); err != nil {
		return nil, err
	}
	base := s
	if index>>epochShift > s.index>>epochShift {
		base = s.advance(index)
	}
	e := &edit{Snapshot: base.advance(index), owner: owner, base: base, transaction: transaction, revision: revision, result: &apiv1.TransactionResult{}}
	e.activateRevision()
	for _, step := range []func() error{
		e.prepareAndDelete, e.checkNameClaimsInLog, e.applyPuts, e.applyUpdates, e.checkEnrollments, e.updateAuthorityHistory, e.recordTimeStep, e.extendBlocksToSubjects,
		e.voidRevivedSecrets, e.revokeIssuers, e.checkInvariants, e.checkAddressableServices, e.checkPlacement, e.checkControllerRoots, e.checkAssertions,
	} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	e.recordChanges()
	return e, nil
}

func (e *edit) checkInvariants() error {
	if e.base.identities.usableAdminCount > 0 && e.identities.usableAdminCount == 0 {
		return newInvalid("the transaction would leave no enrolled, unblocked admin identity")
	}
	if e.base.controllers.size() > 0 && e.controllers.size() == 0 {
		return newInvalid("the transaction would remove the last controller")
	}
	for before := range e.base.routers.rows.NotSharedWith(&e.routers.rows) {
		if after := e.routers.rows.Get(before.Id); !before.Transit || after == nil || after.Transit {
			continue
		}
		for router := range e.routers.rows.All() {
			if slices.Contains(router.UplinkIds, before.Id) {
				return newInvalid("router %q must remain a transit router while it is an uplink of %q", before.Name, router.Name)
			}
		}
	}
	return nil
}

// recordChanges deduplicates touched, and sets the counts and the versions.
func (e *edit) recordChanges() {
	slices.SortFunc(e.touched, func(a, b objectID) int { return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.id, b.id)) })
	e.touched = slices.Compact(e.touched)
	for _, object := range e.touched {
		e.versions[object.kind] = e.index
		switch {
		case e.deleted[object.kind][object.id]:
			e.result.DeletedCount++
			if object.kind == apiv1.Kind_KIND_IDENTITY {
				name := e.base.identities.findName(object.id)
				e.recordDeletion(e.owner, &apiv1.IdentityDeletion{Id: e.lastDeletionID + 1, Name: name, TimeMs: e.transaction.TimeMs})
			}
		case object.id > e.base.lastIDs[object.kind]:
			e.result.CreatedCount++
		default:
			e.result.UpdatedCount++
			if object.kind == apiv1.Kind_KIND_IDENTITY {
				e.viewVersion = e.index
			}
		}
	}
	if e.versions[apiv1.Kind_KIND_SERVICE] == e.index || e.versions[apiv1.Kind_KIND_POLICY] == e.index {
		e.catalog = e.catalog.Update(e.services.rows, e.rules)
		e.viewVersion = e.index
	}
	if e.versions[apiv1.Kind_KIND_OIDC_PROVIDER] == e.index {
		e.unknownKeys = &oidc.UnknownKeys{}
	}
	e.recordRevocations()
}

// storeBody writes a body that is in stored form, and reports whether anything changed.
func (s *Snapshot) storeBody(owner persistent.Owner, kind apiv1.Kind, body Body) (bool, error) {
	isChanged := s.findTable(kind).putBody(owner, body)
	if value, isPolicy := body.(*apiv1.Policy); isPolicy && isChanged {
		rule, err := s.compileRule(value.Id, value)
		if err != nil {
			return false, err
		}
		s.rules.Remove(owner, rule.ID)
		s.rules.Add(owner, rule)
	}
	if token, isToken := body.(*apiv1.EnrollmentToken); isToken && token.Creator != nil {
		s.selectTokenIndex(token.TargetKind).Set(owner, token.TargetId, token.Id)
	}
	return isChanged, nil
}

// write stores a body and accounts for it in the result.
func (e *edit) write(kind apiv1.Kind, body Body) error {
	isChanged, err := e.storeBody(e.owner, kind, body)
	if isChanged {
		e.touched = append(e.touched, objectID{kind, body.GetId()})
	} else {
		e.result.UnchangedCount++
	}
	return err
}

func newInvalid(format string, arguments ...any) error {
	return apierror.New(apierror.InvalidArgument, format, arguments...)
}

// selectorError gives a more precise source than that of the enclosing object.
type selectorError struct {
	error
	source string
}

func (e selectorError) Unwrap() error { return e.error }

// locateError prefixes the message of err with the object that caused it.
func locateError(err error, source, kindName, name string) error {
	if inner, ok := errors.AsType[selectorError](err); ok {
		source = cmp.Or(inner.source, source)
	}
	if coded, ok := errors.AsType[*apierror.Error](err); ok {
		prefix := fmt.Sprintf("%s %.*q: ", kindName, maxNameLength, name)
		if source != "" {
			prefix = source + ": " + prefix
		}
		return &apierror.Error{Code: coded.Code, Message: prefix + coded.Message}
	}
	return err
}

func locateObjectError(err error, object *apiv1.Object) error {
	return locateError(err, object.GetSource(), KindName(ObjectKind(object)), ObjectName(object))
}
