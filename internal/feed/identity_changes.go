package feed

import (
	"cmp"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// heldChange is immutable.
type heldChange struct {
	*wirev1.IdentityChange
	members   idRanges
	expiresAt clock.Instant
}

// findOnlyMember returns 0 if the change has several members.
func (c *heldChange) findOnlyMember() uint32 {
	if len(c.members) == 1 && c.members[0].end == c.members[0].start+1 {
		return uint32(c.members[0].start)
	}
	return 0
}

func (c *heldChange) mayRemoveAttribute() bool {
	return len(c.RemovedAttributes) > 0 || c.IsOpaque && c.IsLoss
}

func (c *heldChange) measureSize() int { return changeOverhead + c.SizeVT() }

// identityChanges holds every change of an identity after horizon and up to a replica's index, and some earlier ones.
type identityChanges struct {
	// queue is in ascending order of index, and so is each list of byMember.
	queue []*heldChange
	// byMember is keyed by findOnlyMember.
	byMember map[uint32][]*heldChange
	size     int
	horizon  uint64
	// attributeLossIndex is that of the last change that may have removed an attribute, or 0.
	attributeLossIndex uint64
	// overflow stands for the losses that were dropped for want of space, or is nil.
	overflow *heldChange
}

func (c *identityChanges) addChange(now clock.Instant, change *wirev1.IdentityChange) {
	if c.byMember == nil {
		c.byMember = map[uint32][]*heldChange{}
	}
	held := &heldChange{change, decodeRanges(change.Ranges), now.Add(changeRetention)}
	c.queue = append(c.queue, held)
	if held.mayRemoveAttribute() {
		c.attributeLossIndex = change.Index
	}
	c.byMember[held.findOnlyMember()] = append(c.byMember[held.findOnlyMember()], held)
	for c.size += held.measureSize(); c.size > maxHistorySize; {
		if dropped := c.dropFirst(); dropped.IsLoss {
			c.overflow = &heldChange{newOverflowChange(dropped.Index), everyID, dropped.expiresAt}
		}
	}
}

func (c *identityChanges) dropFirst() *heldChange {
	dropped := c.queue[0]
	c.queue[0], c.queue = nil, c.queue[1:]
	member := dropped.findOnlyMember()
	list := c.byMember[member]
	if list[0], c.byMember[member] = nil, list[1:]; len(list) == 1 {
		delete(c.byMember, member)
	}
	c.size -= dropped.measureSize()
	c.horizon = max(c.horizon, dropped.Index)
	return dropped
}

func (c *identityChanges) removeExpired(now clock.Instant) {
	for len(c.queue) > 0 && now >= c.queue[0].expiresAt {
		c.dropFirst()
	}
	if c.overflow != nil && now >= c.overflow.expiresAt {
		c.overflow = nil
	}
}

// listChanges returns the changes of id after afterIndex, in ascending order of index.
func (c *identityChanges) listChanges(id uint32, afterIndex uint64) (listed []*heldChange) {
	if c.overflow != nil && c.overflow.Index > afterIndex {
		listed = append(listed, c.overflow)
	}
	for _, member := range [...]uint32{id, 0} {
		for _, change := range slices.Backward(c.byMember[member]) {
			if change.Index <= afterIndex {
				break
			}
			if change.members.contains(id) {
				listed = append(listed, change)
			}
		}
	}
	slices.SortStableFunc(listed, func(a, b *heldChange) int { return cmp.Compare(a.Index, b.Index) })
	return listed
}

// identityState is what a replica knows of one identity. Whatever is unknown is taken to allow.
type identityState struct {
	policy.Identity
	hasKey, hasAttributes bool
	// isUnproven says that a change may be missing, and isSuspected that one is, which may have removed access.
	isUnproven, isSuspected bool
	// laterRecord may be set if the attributes are unknown. It is from after the replica's index.
	laterRecord *wirev1.IdentityRecord
}

func newKnownState(record *wirev1.IdentityRecord) identityState {
	entity := policy.Entity{ID: record.Id, Attributes: record.Attributes}
	identity := policy.Identity{Entity: entity, KeyPrefix: record.KeyPrefix, IsBlocked: record.IsDisabled, RequiresSession: record.IsStaff}
	return identityState{Identity: identity, hasKey: true, hasAttributes: true}
}

func newUnknownState(id uint32) identityState {
	return identityState{Identity: policy.Identity{Entity: policy.Entity{ID: id}}}
}

// isValid reports whether s is the identity's record at the replica's index.
func (s *identityState) isValid() bool { return s.hasAttributes && !s.isUnproven }

func (s *identityState) applyChange(change *heldChange) {
	if change.IsOpaque {
		s.isUnproven, s.isSuspected = true, s.isSuspected || change.IsLoss
		return
	}
	s.IsBlocked, s.RequiresSession = change.IsDisabled, change.IsStaff
	if change.KeyPrefix != 0 {
		s.KeyPrefix, s.hasKey = change.KeyPrefix, true
	}
	if s.hasAttributes && len(change.AddedAttributes)+len(change.RemovedAttributes) > 0 {
		attributes := append(policy.Subtract(s.Attributes, change.RemovedAttributes), change.AddedAttributes...)
		slices.Sort(attributes)
		s.Attributes = slices.Compact(attributes)
	}
}

// deriveCertainState returns what the changes alone prove about id.
func (c *identityChanges) deriveCertainState(id uint32) identityState {
	state := newUnknownState(id)
	for _, change := range c.listChanges(id, c.horizon) {
		if state.applyChange(change); change.IsOpaque {
			state = newUnknownState(id)
		}
	}
	return state
}

// advanceState applies the changes after stateIndex.
func (c *identityChanges) advanceState(state *identityState, stateIndex uint64) {
	state.isUnproven = state.isUnproven || stateIndex < c.horizon
	for _, change := range c.listChanges(state.ID, stateIndex) {
		state.applyChange(change)
	}
}
