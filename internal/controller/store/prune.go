package store

import (
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// PrunedKinds lists the kinds that Transaction.prune deletes.
var PrunedKinds = []apiv1.Kind{
	apiv1.Kind_KIND_IDENTITY, apiv1.Kind_KIND_SERVICE, apiv1.Kind_KIND_POLICY, apiv1.Kind_KIND_ROUTER,
	apiv1.Kind_KIND_TERMINATOR, apiv1.Kind_KIND_HOST_SETTINGS, apiv1.Kind_KIND_OIDC_PROVIDER,
}

// PruneScope records which protected classes of object a transaction manages.
// Pruning them by omission would lock administrators out or disconnect every device.
type PruneScope struct {
	admins, routers, routerPolicies bool
}

// NewPruneScope returns the scope of a transaction with puts.
func NewPruneScope(puts []*apiv1.Object) (scope PruneScope) {
	for _, object := range puts {
		scope.admins = scope.admins || object.GetIdentity().GetAdmin()
		scope.routers = scope.routers || object.GetRouter() != nil
		scope.routerPolicies = scope.routerPolicies || object.GetPolicy().GetAction() == apiv1.Action_ACTION_USE_ROUTER
	}
	return scope
}

// Covers reports whether the transaction deletes a stored object of PrunedKinds that it omits.
func (s PruneScope) Covers(object *apiv1.Object) bool {
	switch _, body := UnwrapObject(object); body := body.(type) {
	case *apiv1.Identity:
		return s.coversIdentity(body.GetSelfEnrolled(), body.GetAdmin())
	case *apiv1.Policy:
		return s.routerPolicies || body.Action != apiv1.Action_ACTION_USE_ROUTER
	case *apiv1.Router:
		return s.routers && !body.SelfEnrolled
	}
	return true
}

func (s PruneScope) coversIdentity(isSelfEnrolled, isAdmin bool) bool {
	return !isSelfEnrolled && (s.admins || !isAdmin)
}

// NewPrunedBlockError refuses a prune that deletes the blocked identity name, and leaves no provider of its issuer.
func NewPrunedBlockError(name string, staff *apiv1.Staff) error {
	return apierror.New(apierror.Conflict, "pruning would drop the block of identity %q; keep OIDC provider %q in the files, or delete that provider first", name, staff.Provider)
}

func (e *edit) pruneObjects() {
	scope, listed := NewPruneScope(e.transaction.Puts), make(map[objectID]bool, len(e.transaction.Puts))
	for _, object := range e.transaction.Puts {
		kind := ObjectKind(object)
		listed[objectID{kind, e.base.findTable(kind).findID(ObjectName(object))}] = true
	}
	for _, kind := range PrunedKinds {
		for id := range e.base.findTable(kind).allIDs() {
			if !listed[objectID{kind, id}] && e.base.isPrunable(kind, id, scope) {
				e.removeObject(kind, id)
			}
		}
	}
}

// isPrunable builds no message of an identity, because millions may be self-enrolled.
func (s *Snapshot) isPrunable(kind apiv1.Kind, id uint32, scope PruneScope) bool {
	if kind != apiv1.Kind_KIND_IDENTITY {
		return scope.Covers(s.findTable(kind).findObject(id))
	}
	_, row := s.identities.findRow(id)
	return scope.coversIdentity(row.has(flagSelfEnrolled), row.has(flagAdmin))
}
