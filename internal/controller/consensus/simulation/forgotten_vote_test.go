package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
)

// forgottenVote is a cluster of five in which restored has lost its vote for candidate, and follows leader again.
// The vote request to lateVoter, which completes the candidate's majority, arrives at requestArrivesAt.
type forgottenVote struct {
	*world
	leader, restored, candidate, lateVoter, follower *machine
	requestArrivesAt                                 time.Duration
}

// startForgottenVote restarts the voter with its own disk if isRestored is false.
func startForgottenVote(t *testing.T, isRestored, hearsCandidate bool) forgottenVote {
	t.Helper()
	w := startMembers(5)
	w.advance(time.Second)
	s := forgottenVote{
		world: w, leader: w.machines[0], candidate: w.machines[1], lateVoter: w.machines[2],
		restored: w.machines[3], follower: w.machines[4], requestArrivesAt: w.now + 900*time.Millisecond,
	}
	s.restored.oldDisk = s.restored.disk.clone()
	for _, receiver := range []*machine{s.leader, s.lateVoter, s.follower} {
		w.network.cuts[s.candidate.id][receiver.id].active = true
		w.network.cuts[s.restored.id][receiver.id].active = true
	}
	w.network.cuts[s.candidate.id][s.lateVoter.id].heldUntil = s.requestArrivesAt
	s.requestTransfer(s.candidate)
	w.advance(60 * time.Millisecond)
	if vote := s.restored.disk.log.HardState.Vote; vote != s.candidate.disk.log.Metadata.RaftId {
		t.Fatalf("vote = %x, expected the candidate", vote)
	}
	// A transfer to the leader itself cancels the first one, so that it accepts writes again.
	s.requestTransfer(s.leader)
	if s.restored.crash(); isRestored {
		s.restored.restoreOldDisk()
	}
	w.network.cuts[s.restored.id] = [idLimit]cut{}
	w.network.cuts[s.candidate.id][s.restored.id].active = true
	if hearsCandidate {
		w.network.cuts[s.candidate.id][s.restored.id].heldUntil = s.requestArrivesAt
	}
	w.network.cuts[s.leader.id][s.lateVoter.id].active = true
	s.restored.start()
	w.advance(600 * time.Millisecond)
	return s
}

func (s forgottenVote) requestTransfer(target *machine) {
	s.leader.process.deliver(func() { s.leader.process.core.TransferLeader(target.id) })
}

func (s forgottenVote) deliverVoteRequest() {
	s.advance(s.requestArrivesAt + 300*time.Millisecond - s.now)
}

func (s forgottenVote) electsTwoLeadersInOneTerm() bool {
	s.network.cuts[s.follower.id][s.lateVoter.id].active = true
	s.network.cuts[s.follower.id][s.candidate.id].active = true
	s.requestTransfer(s.follower)
	s.deliverVoteRequest()
	first, second := s.candidate.process.core.Status(), s.follower.process.core.Status()
	return first.Leader == s.candidate.id && second.Leader == s.follower.id && first.Term == second.Term
}

func (s forgottenVote) electsLeaderWithoutAcknowledgedWrite() bool {
	write := s.submit(s.leader.process, core.KindWrite, "write", commandPut)
	s.deliverVoteRequest()
	if write.response == nil || write.response.Err != nil {
		return false
	}
	command := s.history.getEpoch(0).applied["write"]
	return s.candidate.process.core.Status().Leader == s.candidate.id && !s.candidate.disk.holdsCommand(command)
}

func TestRestoreDuringAnElectionViolatesNoSafety(t *testing.T) {
	for name, violatesSafety := range map[string]func(forgottenVote) bool{
		"one term has two leaders":               forgottenVote.electsTwoLeadersInOneTerm,
		"the leader lacks an acknowledged write": forgottenVote.electsLeaderWithoutAcknowledgedWrite,
	} {
		for _, isRestored := range []bool{false, true} {
			// The restored member is cut off from the candidate, or receives the request to confirm a vote that it has lost.
			for _, hearsCandidate := range []bool{false, true} {
				s := startForgottenVote(t, isRestored, hearsCandidate)
				if violatesSafety(s) {
					t.Errorf("isRestored=%t hearsCandidate=%t: %s", isRestored, hearsCandidate, name)
				}
				s.network.cuts = [idLimit][idLimit]cut{}
				s.advance(15 * time.Second)
				s.requireWrite(t, s.candidate)
			}
		}
	}
}

// restoreVoterDuringElection lets target vote for a candidate whose other requests are delayed, and restores target's disk meanwhile.
func (w *world) restoreVoterDuringElection(target *machine, duration time.Duration) {
	leader := w.findLeader()
	others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == target || m == leader })
	if leader == nil || leader == target || len(others) < 2 {
		return
	}
	w.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	candidate, lateVoter, copied := others[0], others[1], target.disk.clone()
	voteDuration, delay := 150*time.Millisecond+2*w.profile.diskLatency, 700*time.Millisecond+w.drawDuration(time.Second)
	w.setCuts(voteDuration, cut{active: true}, func(from, to *machine) bool { return from == target && to != candidate })
	w.setCuts(delay+duration, cut{active: true}, func(from, to *machine) bool { return from == candidate && to != target && to != lateVoter })
	w.setCuts(delay, cut{active: true, heldUntil: w.now + delay}, func(from, to *machine) bool { return from == candidate && to == lateVoter })
	p := leader.process
	p.deliver(func() { p.core.TransferLeader(candidate.id) })
	w.schedule(voteDuration, func() {
		p.deliver(func() { p.core.TransferLeader(leader.id) })
		hasVoted := target.disk.log.GetHardState().GetVote() == candidate.disk.readCounter().RaftId && target.disk.log.GetHardState().GetTerm() > copied.log.GetHardState().GetTerm()
		if !w.faulty || !hasVoted || !w.restoreDisk(target, copied, 0) {
			return
		}
		w.counts["forgotten vote"]++
		w.router.restart()
		w.setCuts(delay+duration, cut{active: true}, func(from, to *machine) bool {
			return from == candidate && to == target || from != candidate && to == lateVoter && from != target
		})
	})
}
