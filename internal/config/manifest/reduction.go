package manifest

import (
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

type objectName struct {
	kind apiv1.Kind
	name string
}

// Reduction derives from a manifest's transaction a smaller one with the same effect on one snapshot.
// That one omits the identities that would not change, and names what prune would delete.
type Reduction struct {
	whole *apiv1.Transaction
	scope store.PruneScope
	// putIndexes holds the index of each object in whole.Puts, and isOmitted follows those.
	putIndexes map[objectName]int
	isOmitted  []bool
	deletes    []*apiv1.Reference
	// storedProviders is keyed by name. unlistedBlocked holds the blocked staff identities that a pruning whole omits.
	storedProviders map[string]*apiv1.OidcProvider
	unlistedBlocked []*apiv1.Object
}

// NewReduction does not modify whole. It refuses an object that is defined twice, of which one might be omitted.
func NewReduction(whole *apiv1.Transaction) (*Reduction, error) {
	r := &Reduction{whole: whole, scope: store.NewPruneScope(whole.Puts), putIndexes: make(map[objectName]int, len(whole.Puts)), isOmitted: make([]bool, len(whole.Puts))}
	r.storedProviders = map[string]*apiv1.OidcProvider{}
	for index, object := range whole.Puts {
		key := objectName{store.ObjectKind(object), store.ObjectName(object)}
		if first, isRepeated := r.putIndexes[key]; isRepeated {
			return nil, store.ValidatePuts([]*apiv1.Object{whole.Puts[first], object})
		}
		r.putIndexes[key] = index
	}
	return r, nil
}

// ListKinds returns the kinds whose stored objects AddStored needs.
func (r *Reduction) ListKinds() []apiv1.Kind {
	if r.whole.Prune {
		return store.PrunedKinds
	}
	return []apiv1.Kind{apiv1.Kind_KIND_IDENTITY}
}

// AddStored takes the next objects of the snapshot.
func (r *Reduction) AddStored(objects []*apiv1.Object) {
	for _, stored := range objects {
		key := objectName{store.ObjectKind(stored), store.ObjectName(stored)}
		index, isPut := r.putIndexes[key]
		if isPut && key.kind == apiv1.Kind_KIND_IDENTITY {
			r.isOmitted[index] = store.KeepsIdentity(r.whole.Puts[index].GetIdentity(), stored.GetIdentity())
		} else if !isPut && r.whole.Prune && r.scope.Covers(stored) {
			r.deletes = append(r.deletes, &apiv1.Reference{Kind: key.kind, Name: key.name})
		}
		if identity := stored.GetIdentity(); !isPut && r.whole.Prune && isBlockedStaff(identity) {
			r.unlistedBlocked = append(r.unlistedBlocked, stored)
		} else if provider := stored.GetOidcProvider(); provider != nil {
			r.storedProviders[provider.Name] = provider
		}
	}
}

func isBlockedStaff(identity *apiv1.Identity) bool {
	return identity.GetBlocked() && identity.Staff != nil
}

// checkBlocksRemain has the one refusal that the store applies to a prune, and not to the same explicit deletes.
func (r *Reduction) checkBlocksRemain() error {
	isTrusted := map[string]bool{}
	for _, object := range r.whole.Puts {
		if provider := object.GetOidcProvider(); provider != nil {
			isTrusted[oidc.GetIssuer(provider)] = true
		}
	}
	for _, stored := range r.unlistedBlocked {
		identity := stored.GetIdentity()
		_, keepsProvider := r.putIndexes[objectName{apiv1.Kind_KIND_OIDC_PROVIDER, identity.Staff.Provider}]
		if isDeleted := !keepsProvider || r.scope.Covers(stored); isDeleted && !isTrusted[oidc.GetIssuer(r.storedProviders[identity.Staff.Provider])] {
			return store.NewPrunedBlockError(identity.Name, identity.Staff)
		}
	}
	return nil
}

// Finish returns the transaction, which has no expected_index, and the number of puts that it omits.
func (r *Reduction) Finish() (reduced *apiv1.Transaction, omittedCount int, err error) {
	if err := r.checkBlocksRemain(); err != nil {
		return nil, 0, err
	}
	reduced = &apiv1.Transaction{Deletes: r.deletes, Assertions: r.whole.Assertions}
	for index, object := range r.whole.Puts {
		if !r.isOmitted[index] {
			reduced.Puts = append(reduced.Puts, object)
		}
	}
	return reduced, len(r.whole.Puts) - len(reduced.Puts), nil
}
