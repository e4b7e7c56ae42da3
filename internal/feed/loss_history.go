package feed

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// A lossHistory has at most maxSpanCount spans of maxLostRowCount rows. Past either it names every access.
const (
	maxSpanCount    = 64
	maxLostRowCount = 256
)

// maxFilteredLosses is the number of changes beyond which a NewLossFilter would cost more than it spares.
const maxFilteredLosses = 32

// lostRow is a record as it was before a change that removed access.
type lostRow struct {
	key    recordKey
	before *row
}

// lostRows holds those of one transfer.
type lostRows struct {
	rows []lostRow
	// isUnknown says that rows is incomplete.
	isUnknown bool
}

func (l *lostRows) add(key recordKey, before *row) {
	if l.isUnknown = l.isUnknown || len(l.rows) >= maxLostRowCount; !l.isUnknown {
		l.rows = append(l.rows, lostRow{key, before})
	}
}

// lossSpan holds the losses after afterIndex. The last of them was at lossIndex.
type lossSpan struct {
	afterIndex, lossIndex uint64
	lostRows
}

// lossHistory tells which accesses a change of records may concern, without the records of their identities.
type lossHistory struct {
	// spans is in ascending order of index. Those up to floor have been dropped.
	spans []lossSpan
	floor uint64
}

func (h *lossHistory) addSpan(afterIndex, lossIndex uint64, lost lostRows) {
	if lossIndex <= afterIndex {
		return
	}
	if h.spans = append(h.spans, lossSpan{afterIndex, lossIndex, lost}); len(h.spans) > maxSpanCount {
		h.floor = h.spans[0].lossIndex
		h.spans = slices.Delete(h.spans, 0, 1)
	}
}

// MayHaveLost is false only if no change that r knows of has removed access after access.Index.
// It needs no record of an identity, and costs less than Evaluate.
func (r *Replica) MayHaveLost(access *policy.Access) bool {
	switch index := access.Index; {
	case index >= r.LossIndex():
		return false
	case index < max(r.pending.index, r.applied.floor, r.changes.horizon):
		return true
	}
	for _, span := range slices.Backward(r.applied.spans) {
		if span.lossIndex <= access.Index {
			break
		}
		// A transfer skips the states inside its span, and one of those may have had another grant.
		isInside := access.Index > span.afterIndex
		if isInside || span.isUnknown || slices.ContainsFunc(span.rows, func(lost lostRow) bool { return r.mayNeedRow(access, lost) }) {
			return true
		}
	}
	return r.changes.hasLoss(uint32(access.Client.ID), access.Index) || r.changes.hasLoss(uint32(access.Host.ID), access.Index)
}

// NewLossFilter returns a function that is false for an identity only if MayHaveLost is false for its every access from exactly
// afterIndex. Most losses concern a few identities, and the function then spares a scan the rest of each access. It is valid until r changes.
func (r *Replica) NewLossFilter(afterIndex uint64) (mayHaveLost func(ids.Identity) bool) {
	isBroad := afterIndex < max(r.pending.index, r.applied.floor, r.changes.horizon) || slices.ContainsFunc(r.applied.spans, func(span lossSpan) bool {
		return span.lossIndex > afterIndex && span.mayConcernAny(afterIndex)
	})
	losses := r.changes.listLosses(afterIndex)
	return func(id ids.Identity) bool {
		return isBroad || len(losses) > maxFilteredLosses || slices.ContainsFunc(losses, func(loss *heldChange) bool { return loss.members.contains(uint32(id)) })
	}
}

// mayConcernAny reports whether the span may have removed an access from afterIndex, whichever identity has it.
func (s *lossSpan) mayConcernAny(afterIndex uint64) bool {
	return afterIndex > s.afterIndex || s.isUnknown || len(s.rows) > 0
}

// listLosses returns the changes after afterIndex that may have removed access.
func (c *identityChanges) listLosses(afterIndex uint64) (losses []*heldChange) {
	if c.overflow != nil && c.overflow.Index > afterIndex {
		losses = append(losses, c.overflow)
	}
	for index := len(c.queue) - 1; index >= 0 && c.queue[index].Index > afterIndex; index-- {
		if c.queue[index].IsLoss {
			losses = append(losses, c.queue[index])
		}
	}
	return losses
}

// mayNeedRow reports whether lost may have been among the records that allowed access.
func (r *Replica) mayNeedRow(access *policy.Access, lost lostRow) bool {
	switch id := lost.key.id(); lost.key.kind() {
	case serviceKind:
		return id == uint32(access.Service)
	case routerKind:
		return id == uint32(access.Ingress) || id == uint32(access.Egress)
	case terminatorKind:
		return id == access.Terminator
	case policyKind:
		return mayGrant(lost.before.rule, view{records: &r.records}, access)
	default:
		return false
	}
}

// mayGrant reports whether rule grants a part of access, for some attributes of its identities.
func mayGrant(rule *policy.Rule, records view, access *policy.Access) bool {
	selects := func(party policy.Party, target policy.Entity) bool {
		return party.ID != 0 && rule.Identities.MayMatch(uint32(party.ID)) && rule.Targets.Matches(target)
	}
	switch rule.Action {
	case apiv1.Action_ACTION_DIAL:
		return selects(access.Client, records.FindService(access.Service).Entity)
	case apiv1.Action_ACTION_BIND:
		return selects(access.Host, records.FindService(access.Service).Entity)
	default:
		return selects(access.Client, records.FindRouter(access.Ingress)) || selects(access.Host, records.FindRouter(access.Egress))
	}
}

// hasLoss reports whether a change after afterIndex may have removed access of id, which may be 0.
func (c *identityChanges) hasLoss(id uint32, afterIndex uint64) bool {
	return id != 0 && slices.ContainsFunc(c.listChanges(id, afterIndex), func(change *heldChange) bool { return change.IsLoss })
}
