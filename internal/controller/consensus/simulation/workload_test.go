package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
)

// attempt is one submitted request.
type attempt struct {
	number      uint64
	process     *process
	kind        core.RequestKind
	requestID   string
	command     commandKind
	submittedAt time.Duration
	// minIndex is the last acknowledged index of the process's cluster epoch at submittedAt.
	minIndex uint64
	response *core.Response
}

func (p *process) readLease() lease.Status { return p.core.LeaseRecord().StatusAt(p.machine.Now()) }

func (w *world) submitRandomRequest() {
	p := choose(w, w.machines...).process
	if !w.faulty || !p.isRunning() {
		return
	}
	attempts := w.history.attempts
	requestID := fmt.Sprint(len(attempts))
	recent := fmt.Sprint(max(len(attempts)-1-w.random.IntN(8), 1))
	switch draw := w.random.IntN(20); {
	case draw < 4:
		w.submit(p, core.KindRead, requestID, commandPut)
	case draw < 6:
		w.submit(p, core.KindWrite, recent, commandPut)
	case draw < 7:
		w.submit(p, core.KindAbort, recent, commandPut)
	case draw < 8:
		w.submit(p, core.KindWrite, requestID, commandReject)
	case draw < 9 && w.profile.changesMembership:
		w.submit(p, core.KindWrite, requestID, choose(w, commandRemoveLast, commandAddLast))
	case draw < 10 && w.profile.changesPlacement:
		w.submit(p, core.KindWrite, requestID, choose(w, commandVoteAll, commandVotePerRegion, commandVotePerRegion, commandMoveSecond))
	default:
		w.submit(p, core.KindWrite, requestID, commandPut)
	}
}

func (w *world) submit(p *process, kind core.RequestKind, requestID string, command commandKind) *attempt {
	return w.submitAndNotify(p, kind, requestID, command, func(core.Response) {})
}

func (w *world) submitAndNotify(p *process, kind core.RequestKind, requestID string, command commandKind, notify func(core.Response)) *attempt {
	history := &w.history
	submitted := &attempt{
		number: uint64(len(history.attempts)), command: command, process: p, kind: kind, requestID: requestID,
		submittedAt: w.now, minIndex: history.getEpoch(p.core.Epoch().GetNumber()).acknowledgedIndex,
	}
	history.attempts = append(history.attempts, submitted)
	request := core.Request{Kind: kind, ID: requestID, Done: func(response core.Response) {
		w.checkResponse(submitted, response)
		notify(response)
	}}
	if kind == core.KindWrite {
		request.Command = encodeCommand(command, submitted.number)
		request.Command = append(request.Command, slices.Repeat(request.Command[1:], w.commandPadding/8)...)
	}
	p.deliver(func() { p.core.Submit(request) })
	return submitted
}

// probe runs the periodic checkers, the router's heartbeats and the operator's disk backups.
func (w *world) probe() {
	for _, m := range w.machines {
		if w.drawChance(0.03) {
			m.oldDisk = m.disk.clone()
		}
		p := m.process
		if !p.isRunning() {
			continue
		}
		// The driver publishes its lease and counter only with a Flush.
		if p.flush(); !p.isRunning() {
			continue
		}
		w.router.receiveStatus(p)
		w.checkLease(p)
		if diverged := m.disk.log.GetMetadata().GetDivergedIds(); len(diverged) > 0 {
			w.reportViolation("P1 false divergence", "controller %d has stopped because of controllers %d", m.id, diverged)
		}
		// A peer that is still off may yet expose an old disk.
		isUnreachable := func(member core.MemberStatus) bool { return !member.Reachable }
		mayBeExposed := m.undetectable && slices.ContainsFunc(p.core.Status().Members, isUnreachable)
		if m.degraded && !mayBeExposed && w.recovery == nil && p.heardByRouter && w.isMemberWithQuorum(p) {
			w.counts["rejoined"]++
			m.degraded, m.undetectable, m.joinedAt = false, false, w.now
		}
	}
	w.checkOpenRequests()
}

func (w *world) isMemberWithQuorum(p *process) bool {
	if !p.readLease().Quorum || p.core.Epoch().GetNumber() != w.getLatestEpoch() {
		return false
	}
	members := p.core.Status().Members
	return int(p.machine.id) <= len(members) && slices.Contains([]core.Role{core.RoleVoter, core.RoleStandby}, members[p.machine.id-1].Role)
}
