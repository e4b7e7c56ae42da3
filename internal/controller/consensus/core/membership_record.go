package core

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

const recordRetryDelay = time.Second

// MembershipRecord is a committed Raft membership that is stored outside the data directory, so that a copy of that
// directory cannot hide the members that were added later. It also tells a restore which cluster epoch was in use.
type MembershipRecord struct {
	// Index is a log index at which the members were RaftIDs, or 0 if nothing is recorded.
	Index   uint64
	RaftIDs []uint64
}

type membershipRecordState struct {
	saved MembershipRecord
	// isSaving is set until HandleMembershipSaved or HandleMembershipError.
	isSaving bool
	// err is the error of the last attempt, which is repeated at retryAt.
	err     error
	retryAt clock.Instant
}

func (c *Core) listRaftIDs() []uint64 {
	var raftIDs []uint64
	for _, member := range c.listEligibleMembers() {
		raftIDs = append(raftIDs, member.RaftId)
	}
	return raftIDs
}

func (c *Core) isMembershipSaved() bool {
	return slices.Equal(c.record.saved.RaftIDs, c.listRaftIDs()) && GetEpochNumber(c.record.saved.Index) >= GetEpochNumber(c.log.scheduled.index)
}

// hasUnrecordedGrowth reports whether a cluster of one has members that its record lacks. A copy of its disk would lead without them.
// The copy of any other cluster names further controllers, for which it waits, and which keep their own records.
func (c *Core) hasUnrecordedGrowth() bool {
	return c.countVoters(isAnyMember) == 1 && c.disk.metadata.Epoch == nil && !c.isMembershipSaved()
}

// allowsPromotion reports whether the leader has stored its record, or has failed to and may go on without.
func (c *Core) allowsPromotion() bool {
	return c.isMembershipSaved() || c.record.err != nil && !c.hasUnrecordedGrowth()
}

// isRecordAhead reports whether the record has a later membership than the log. A renewal proves the log to be current.
func (c *Core) isRecordAhead() bool {
	return !c.renewal.hasRenewedSinceStart && c.record.saved.Index > c.log.scheduled.index && !c.isMembershipSaved()
}

// hasOldMembership reports whether the log holds a membership that this controller had already replaced.
func (c *Core) hasOldMembership() bool {
	return c.isRecordAhead() && c.findMember(c.config.Self) != nil
}

// saveMembership runs at each tick. The record follows the log's sync, so that it is never ahead of an intact disk.
func (c *Core) saveMembership() {
	isOutdated := !c.isMembershipSaved() && !c.isRecordAhead()
	if c.raft == nil || c.record.isSaving || c.now < c.record.retryAt || !isOutdated {
		return
	}
	c.record.isSaving = true
	record := &MembershipRecord{Index: c.log.scheduled.index, RaftIDs: c.listRaftIDs()}
	c.runAfterSync(func() { c.effects.SaveMembership = record })
}

// HandleMembershipSaved completes Effects.SaveMembership.
func (c *Core) HandleMembershipSaved(record MembershipRecord) {
	c.record = membershipRecordState{saved: record}
}

// HandleMembershipError completes an Effects.SaveMembership that has failed.
func (c *Core) HandleMembershipError(err error) {
	c.readClock()
	c.record = membershipRecordState{saved: c.record.saved, err: err, retryAt: c.now.Add(recordRetryDelay)}
}

// getLatestMembership returns the members of the log or of the record, whichever is later.
func (c *Core) getLatestMembership() (index uint64, memberIDs []uint32) {
	if !c.isRecordAhead() {
		return c.log.scheduled.index, c.listMemberIDs()
	}
	for _, raftID := range c.record.saved.RaftIDs {
		memberIDs = append(memberIDs, uint32(getController(raftID)))
	}
	return c.record.saved.Index, memberIDs
}

func convertControllerIDs(memberIDs []uint32) []ids.Controller {
	controllers := make([]ids.Controller, len(memberIDs))
	for i, id := range memberIDs {
		controllers[i] = ids.Controller(id)
	}
	return controllers
}
