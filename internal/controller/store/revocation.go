package store

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/policy"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Revocations bounds the access that was lost between two snapshots. A circuit
// needs no new check unless All is set or its identity, host or service is listed.
type Revocations struct {
	All bool
	// Both are in ascending order.
	Identities []ids.Identity
	Services   []ids.Service
}

// IsEmpty reports whether no access was lost.
func (r Revocations) IsEmpty() bool { return !r.All && len(r.Identities) == 0 && len(r.Services) == 0 }

// RevocationsSince compares s with an older snapshot. It skips the structure that
// both share. Access that was granted after old and lost before s is in neither
// snapshot, so callers must check what they authorized between the two themselves.
func (s *Snapshot) RevocationsSince(old *Snapshot) (revocations Revocations) {
	for before := range old.routers.rows.NotSharedWith(&s.routers.rows) {
		after := s.routers.rows.Get(before.Id)
		if after == nil || isKeyReplaced(before.PublicKey, after.PublicKey) || !policy.ContainsAll(after.Attributes, before.Attributes) {
			return Revocations{All: true}
		}
	}
	for before := range old.policies.rows.NotSharedWith(&s.policies.rows) {
		revocations.addRule(old, old.rules.Rule(before.Id), s.rules.Rule(before.Id))
		if revocations.All {
			return Revocations{All: true}
		}
	}
	for before := range old.services.rows.NotSharedWith(&s.services.rows) {
		if after := s.services.rows.Get(before.Id); after == nil || !policy.ContainsAll(after.Attributes, before.Attributes) ||
			after.CloseOnSessionExpiry && !before.CloseOnSessionExpiry {
			revocations.Services = append(revocations.Services, ids.Service(before.Id))
		}
	}
	for before := range old.terminators.rows.NotSharedWith(&s.terminators.rows) {
		if after := s.terminators.rows.Get(before.Id); after.GetServiceId() != before.ServiceId || after.GetRouterId() != before.RouterId {
			revocations.Services = append(revocations.Services, ids.Service(before.ServiceId))
		}
	}
	revocations.addIdentities(&old.identities, &s.identities)
	slices.Sort(revocations.Identities)
	slices.Sort(revocations.Services)
	revocations.Identities, revocations.Services = slices.Compact(revocations.Identities), slices.Compact(revocations.Services)
	return revocations
}

func isKeyReplaced(before, after []byte) bool {
	return len(before) > 0 && string(before) != string(after)
}

// maxListedServices bounds the cost of a transaction that removes many wide policies.
const maxListedServices = 1 << 16

func (r *Revocations) addRule(old *Snapshot, before, after *policy.Rule) {
	keepsTargets := after != nil && after.Action == before.Action && after.Targets.Covers(&before.Targets)
	switch {
	case keepsTargets && after.Identities.Covers(&before.Identities):
	case len(before.Identities.IDs) > 0:
		for _, id := range before.Identities.IDs {
			if !keepsTargets || !after.Identities.Matches(policy.Entity{ID: id}) {
				r.Identities = append(r.Identities, ids.Identity(id))
			}
		}
	case before.Action == apiv1.Action_ACTION_USE_ROUTER || before.Targets.All || len(r.Services) > maxListedServices:
		r.All = true
	default:
		for _, id := range old.selectIDs(apiv1.Kind_KIND_SERVICE, &before.Targets) {
			r.Services = append(r.Services, ids.Service(id))
		}
	}
}

func (r *Revocations) addIdentities(old, current *identityTable) {
	for firstID, page := range old.pages.NotSharedWith(&current.pages) {
		for offset := range page.rows {
			before := &page.rows[offset]
			if before.nameLength == 0 {
				continue
			}
			id := firstID + uint32(offset)
			_, after := current.findRow(id)
			if after == nil || after.has(flagBlocked) && !before.has(flagBlocked) ||
				before.has(flagEnrolled) && after.keyIndex != before.keyIndex ||
				current.staff.Get(id) != nil && old.staff.Get(id) == nil ||
				!policy.ContainsAll(current.attributes.findAttributes(after.attributeSet), old.attributes.findAttributes(before.attributeSet)) {
				r.Identities = append(r.Identities, ids.Identity(id))
			}
		}
	}
}
