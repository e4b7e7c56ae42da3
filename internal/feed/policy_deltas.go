package feed

import (
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/policy"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxDeltaIDCount keeps a delta below fragmentSize.
const maxDeltaIDCount = 1 << 16

// A delta says which IDs a policy names afterwards, and not which it named before. So repeating the deltas since some
// index on any later version gives the last version, as the scan of a snapshot and overlapping notices require.

// findPolicyDelta returns nil unless before and after are policies that differ only in the IDs that they name,
// and in fewer than after has. Every controller therefore chooses alike.
func findPolicyDelta(before, after *row) *wirev1.FeedPolicyDelta {
	if before == nil || after == nil || after.rule == nil {
		return nil
	}
	old, current := before.rule, after.rule
	hasEqualSelectors := hasEqualAttributes(&old.Identities, &current.Identities) && hasEqualAttributes(&old.Targets, &current.Targets)
	if old.Action != current.Action || !hasEqualSelectors {
		return nil
	}
	delta := &wirev1.FeedPolicyDelta{
		AddedIdentities: policy.Subtract(current.Identities.IDs, old.Identities.IDs), RemovedIdentities: policy.Subtract(old.Identities.IDs, current.Identities.IDs),
		AddedTargets: policy.Subtract(current.Targets.IDs, old.Targets.IDs), RemovedTargets: policy.Subtract(old.Targets.IDs, current.Targets.IDs),
	}
	changedCount := len(delta.AddedIdentities) + len(delta.RemovedIdentities) + len(delta.AddedTargets) + len(delta.RemovedTargets)
	if changedCount >= min(maxDeltaIDCount, len(current.Identities.IDs)+len(current.Targets.IDs)) {
		return nil
	}
	return delta
}

func hasEqualAttributes(a, b *policy.Selector) bool {
	return a.All == b.All && slices.Equal(a.AnyOf, b.AnyOf) && slices.Equal(a.AllOf, b.AllOf)
}

// namedChanges maps an ID to whether a selector names it after a series of deltas.
type namedChanges map[uint32]bool

func (c namedChanges) addChanges(added, removed []uint32) {
	for _, id := range added {
		c[id] = true
	}
	for _, id := range removed {
		c[id] = false
	}
}

// applyTo does not modify named, which is sorted.
func (c namedChanges) applyTo(named []uint32) []uint32 {
	changed := slices.DeleteFunc(slices.Clone(named), func(id uint32) bool {
		_, isChanged := c[id]
		return isChanged
	})
	for id, isNamed := range c {
		if isNamed {
			changed = append(changed, id)
		}
	}
	slices.Sort(changed)
	return changed
}

type policyChanges struct{ identities, targets namedChanges }

// addRecords applies the deltas of each policy together, so that a page rebuilds a long policy only once.
func (t *transfer) addRecords(records []*wirev1.FeedRecord) error {
	changes := map[uint32]policyChanges{}
	for _, record := range records {
		if delta := record.PolicyDelta; delta != nil {
			if _, isKnown := changes[record.Id]; !isKnown {
				changes[record.Id] = policyChanges{namedChanges{}, namedChanges{}}
			}
			changes[record.Id].identities.addChanges(delta.AddedIdentities, delta.RemovedIdentities)
			changes[record.Id].targets.addChanges(delta.AddedTargets, delta.RemovedTargets)
		} else if err := t.addRecord(record); err != nil {
			return err
		}
	}
	// No page has a delta before a whole record of its policy. If the policy is missing, the digest shows it.
	for _, id := range slices.Sorted(maps.Keys(changes)) {
		if held := t.records.rules.Rule(id); held != nil {
			rule := *held
			rule.Identities.IDs, rule.Targets.IDs = changes[id].identities.applyTo(held.Identities.IDs), changes[id].targets.applyTo(held.Targets.IDs)
			if err := t.addRecord(EncodeRule(&rule)); err != nil {
				return err
			}
		}
	}
	return nil
}
