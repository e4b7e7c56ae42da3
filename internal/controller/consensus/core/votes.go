package core

// A candidate wins only with the votes of a majority whose members all held them at one instant. A member that is
// restored from a copy after that instant hears the term from a witness, and so neither votes in it again nor follows
// an earlier leader. One that was restored before it cannot confirm its vote.
//
// The candidate therefore collects the grants of one majority, asks exactly those voters again, and passes only their second
// grants to Raft. A request has at most one reply, so a second grant proves a vote that outlasted every first one.

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// confirmationContext marks a MsgVote that asks for no new vote. A controller of v0.4.1 answers it like any other.
const confirmationContext = "ConfirmVote"

// ballot holds the first grants of a campaign.
type ballot struct {
	term     uint64
	voterIDs []uint64
}

// admitVoteResponse reports whether Raft may count response.
func (c *Core) admitVoteResponse(response *raftpb.Message) bool {
	status, requiredCount := c.raft.BasicStatus(), c.countVoters(isAnyMember)/2
	isOfCampaign := status.RaftState == raft.StateCandidate && response.GetTerm() == status.GetTerm()
	// A single peer grants its vote while the candidate holds its own, so that majority needs no confirmation.
	if !isOfCampaign || response.GetReject() || requiredCount == 1 {
		return true
	}
	grants := &c.election.ballot
	if grants.term != response.GetTerm() {
		*grants = ballot{term: response.GetTerm()}
	}
	if len(grants.voterIDs) == requiredCount {
		return slices.Contains(grants.voterIDs, response.GetFrom())
	}
	if grants.voterIDs = append(grants.voterIDs, response.GetFrom()); len(grants.voterIDs) == requiredCount {
		c.requestConfirmations()
	}
	return false
}

func (c *Core) requestConfirmations() {
	grants, logEnd := c.election.ballot, c.log.getEnd()
	for _, voterID := range grants.voterIDs {
		c.sendRaftMessage(&raftpb.Message{
			Type: raftpb.MsgVote.Enum(), From: new(c.disk.metadata.RaftId), To: new(voterID), Term: new(grants.term),
			Index: new(logEnd.index), LogTerm: new(logEnd.term), Context: []byte(confirmationContext),
		})
	}
}

// admitVoteRequest reports whether Raft may answer request, which is a MsgVote or a MsgPreVote.
func (c *Core) admitVoteRequest(request *raftpb.Message) bool {
	if string(request.Context) == confirmationContext {
		status := c.raft.BasicStatus()
		return status.GetTerm() == request.GetTerm() && status.GetVote() == request.GetFrom()
	}
	return c.mayElect(position{request.GetIndex(), request.GetLogTerm()})
}
