package feed

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Verdict is what a replica can say about an access.
type Verdict uint8

const (
	// Unknown means that only a controller can decide, or that the one which has allowed the access knew as much.
	Unknown Verdict = iota
	// Allowed means that a committed state allows the access, and the replica knows of none later that denies it.
	Allowed
	// Suspected means that a change which the replica lacks may deny the access. It opens nothing new, and ends nothing.
	Suspected
	// Denied means that the committed state at Decision.Index denies the access.
	Denied
)

// Decision is the result of Evaluate.
type Decision struct {
	Verdict Verdict
	// Index is the least at which a controller's allow overrides Suspected or Denied. For Allowed it is the replica's.
	Index uint64
	// Denial is the cause of Suspected or Denied.
	Denial policy.Denial
	// ExpiryMs is the cluster time at which Allowed ends.
	ExpiryMs int64
}

// Evaluate applies policy.Check to the replica. It returns Unknown at once if access.Index is not 0 and no
// loss follows it. It knows nothing of pending blocks.
// claimed may be nil. Its one record is the client's, for this call and only if the replica has none.
func (r *Replica) Evaluate(access *policy.Access, claimed *wirev1.IdentityRecords) Decision {
	if access.Index != 0 && access.Index >= r.LossIndex() {
		return Decision{}
	}
	if r.head == nil {
		if r.pending.namesSubject(access) {
			return Decision{Verdict: Suspected, Index: r.pending.index, Denial: policy.ClientUnknown}
		}
		return Decision{}
	}
	best := view{records: &r.records}
	best.client, best.host = r.findParty(access.Client, access.Index, claimed), r.findParty(access.Host, access.Index, nil)
	decision := Decision{}
	if access.Index == 0 || access.Index < r.head.LossIndex {
		decision = r.evaluateAtIndex(best, access)
	}
	if r.pending.index != 0 && decision.Verdict != Denied {
		if denial := policy.Check(best.withoutLosses(&r.pending), access); denial != policy.NotDenied {
			return Decision{Verdict: Suspected, Index: r.pending.index, Denial: denial}
		}
	}
	return decision
}

// findParty returns a valid state for an absent party, of which Check asks nothing.
func (r *Replica) findParty(party policy.Party, allowedIndex uint64, claimed *wirev1.IdentityRecords) identityState {
	if party.ID == 0 {
		return identityState{hasAttributes: true}
	}
	id := uint32(party.ID)
	known := r.known.findIdentity(id)
	if head := r.acceptHead(claimed.GetHead()); known == nil && head != nil {
		known = &knownIdentity{ahead: answeredRecord{claimed.Records[0], head}}
	}
	return r.findState(id, known, allowedIndex)
}

// evaluateAtIndex ignores the pending losses.
func (r *Replica) evaluateAtIndex(best view, access *policy.Access) Decision {
	denial := policy.Check(best, access)
	isValid := best.client.isValid() && best.host.isValid()
	switch {
	case denial == policy.NotDenied && isValid:
		return Decision{Verdict: Allowed, Index: r.head.Index, ExpiryMs: r.expiryMs}
	case denial == policy.NotDenied:
		return Decision{}
	case isValid:
		return Decision{Verdict: Denied, Index: r.head.LossIndex, Denial: denial}
	}
	certain := best
	for _, party := range [...]*identityState{&certain.client, &certain.host} {
		if !party.isValid() {
			*party = r.changes.deriveCertainState(party.ID)
		}
	}
	if certainDenial := policy.Check(certain, access); certainDenial != policy.NotDenied {
		return Decision{Verdict: Denied, Index: r.head.LossIndex, Denial: certainDenial}
	}
	return Decision{Verdict: Suspected, Index: r.head.LossIndex, Denial: denial}
}

// view implements policy.Records for one access.
type view struct {
	records      *indexedTable
	client, host identityState
	// lost names the records that count as absent, or is nil.
	lost *losses
}

// withoutLosses returns a view that allows nothing which the state at lost.index denies.
func (v view) withoutLosses(lost *losses) view {
	for _, party := range [...]*identityState{&v.client, &v.host} {
		if party.laterRecord != nil {
			*party = newKnownState(party.laterRecord)
		}
	}
	v.lost = lost
	return v
}

func (v view) selectParty(id uint32) identityState {
	if id == v.client.ID {
		return v.client
	}
	return v.host
}

func (v view) FindIdentity(party policy.Party) policy.Identity {
	state := v.selectParty(uint32(party.ID))
	if state.isSuspected || v.lost != nil && v.lost.identities.contains(state.ID) {
		return policy.Identity{}
	}
	if !state.hasKey {
		state.KeyPrefix = party.KeyPrefix
	}
	return state.Identity
}

// findRow returns nil for a record that is absent, or counts as absent.
func (v view) findRow(kind wirev1.FeedKind, id uint32) *row {
	if v.lost != nil && v.lost.records[kind].contains(id) {
		return nil
	}
	return v.records.findRow(newKey(kind, id))
}

func (v view) FindService(id ids.Service) (service policy.Service) {
	if found := v.findRow(serviceKind, uint32(id)); found != nil {
		service.Entity = policy.Entity{ID: uint32(id), Attributes: found.attributes}
		service.NameHash, service.ClosesOnSessionExpiry = found.nameHash, found.closesOnSessionExpiry
	}
	return service
}

func (v view) FindRouter(id ids.Router) policy.Entity {
	if found := v.findRow(routerKind, uint32(id)); found != nil {
		return policy.Entity{ID: uint32(id), Attributes: found.attributes}
	}
	return policy.Entity{}
}

func (v view) Allows(action apiv1.Action, identity, target policy.Entity) bool {
	rules, hasAttributes := &v.records.rules, v.selectParty(identity.ID).hasAttributes
	if hasAttributes && v.lost == nil {
		return rules.Allows(action, identity, target)
	}
	return slices.ContainsFunc(rules.FindRules(action, policy.TargetSide, target), func(id uint32) bool {
		found := v.findRow(policyKind, id)
		if found == nil || hasAttributes {
			return found != nil && found.rule.Identities.Matches(identity)
		}
		return found.rule.Identities.MayMatch(identity.ID)
	})
}
