package simulation

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

var limits = lease.Limits{SessionTTL: lease.DefaultLimit, MaxIsolation: lease.DefaultLimit}

// timeTolerance is the slack inside each limit. Errors of ages and of cluster time must stay below it.
const timeTolerance = 3 * time.Second

type acknowledgement struct {
	command appliedCommand
	at      time.Duration
}

// epochHistory is the ground truth of one cluster epoch.
type epochHistory struct {
	// commands is the longest state that any controller has published, which is that of index.
	commands []appliedCommand
	index    uint64
	// applied maps a request ID to its one command, and outcomes to the first outcome that a client saw.
	applied  map[string]appliedCommand
	outcomes map[string]replica.Outcome
	// acknowledgements has increasing indexes and times.
	acknowledgements  []acknowledgement
	acknowledgedIndex uint64
	// adopted must be in the epoch's first state.
	adopted []appliedCommand
}

type history struct {
	// attempts[0] is the genesis command.
	attempts  []*attempt
	firstOpen int
	epochs    []*epochHistory
}

func newHistory() history {
	return history{attempts: []*attempt{{requestID: "genesis", response: &core.Response{}}}}
}

func (h *history) getEpoch(number uint64) *epochHistory {
	for uint64(len(h.epochs)) <= number {
		h.epochs = append(h.epochs, &epochHistory{applied: make(map[string]appliedCommand), outcomes: make(map[string]replica.Outcome)})
	}
	return h.epochs[number]
}

func (d disk) holdsCommand(command appliedCommand) bool {
	matches := func(entry *peerv1.Entry) bool {
		if entry.Index != command.Index {
			return false
		}
		proposal, _ := replica.DecodeProposal(entry) // An entry that does not decode holds no command.
		return bytes.HasSuffix(proposal.GetCommand(), binary.BigEndian.AppendUint64(nil, command.Attempt))
	}
	return d.log.GetMetadata().GetSnapshotIndex() >= command.Index ||
		slices.ContainsFunc(d.log.GetEntries(), matches) || slices.ContainsFunc(d.log.GetOverlay(), matches)
}

// hasFullMembership reports whether every machine is a voter, so that a majority is one of all machines.
func (w *world) hasFullMembership() bool {
	return !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.degraded || m.held || w.isRemovable(m) })
}

func (w *world) checkDurableMajority(command appliedCommand) {
	w.checkSecondDisk(command)
	if w.profile.placesVoters {
		w.checkDurableVoters(command)
		return
	}
	holderCount := 0
	for _, m := range w.machines {
		if m.disk.holdsCommand(command) {
			holderCount++
		}
	}
	if w.hasFullMembership() && holderCount <= len(w.machines)/2 {
		w.reportViolation("P1 durable majority", "%+v was acknowledged with holder_count=%d", command, holderCount)
	}
}

// checkSecondDisk requires two holders of an acknowledged write once two controllers had renewed a lease in its epoch, unless a disk was lost since.
func (w *world) checkSecondDisk(command appliedCommand) {
	epoch, submittedAt := core.GetEpochNumber(command.Index), w.history.attempts[command.Attempt].submittedAt
	hadCaughtUp := func(m *machine) bool {
		return !m.degraded && !w.isRemovable(m) && m.disk.readCounter().ClusterEpoch == epoch && m.joinedAt < submittedAt
	}
	holderCount := countMachines(w.machines, func(m *machine) bool { return m.disk.holdsCommand(command) })
	if countMachines(w.machines, hadCaughtUp) > 1 && holderCount < 2 && w.diskLostAt < submittedAt {
		w.reportViolation("P1 second disk", "%+v was acknowledged with holder_count=%d", command, holderCount)
	}
}

// expectAdoption records the acknowledged writes that a survivor's disk holds.
func (h *history) expectAdoption(survivors []*machine, epochNumber uint64) {
	next := h.getEpoch(epochNumber)
	next.adopted = nil
	for _, acknowledged := range h.getEpoch(epochNumber - 1).acknowledgements {
		command := acknowledged.command
		if slices.ContainsFunc(survivors, func(m *machine) bool { return m.disk.holdsCommand(command) }) {
			next.adopted = append(next.adopted, command)
		}
	}
}

func isRefusal(response *core.Response) bool {
	return response != nil && response.Err != nil && !errors.Is(response.Err, apierror.OutcomeUnknown)
}

// checkCommittedPrefix requires that all published states of an epoch are
// prefixes of one history. An acknowledged write was published, so this finds its loss too.
func (w *world) checkCommittedPrefix(p *process) {
	index, commands := p.state.servedIndex, p.state.commands
	epoch := w.history.getEpoch(core.GetEpochNumber(index))
	commonIndex := min(index, epoch.index)
	cutAt := func(list []appliedCommand) []appliedCommand {
		return list[:sort.Search(len(list), func(i int) bool { return list[i].Index > commonIndex })]
	}
	if !slices.Equal(cutAt(commands), cutAt(epoch.commands)) {
		w.reportViolation("P1 committed prefix", "controller %d published another history up to index=%d", p.machine.id, commonIndex)
	}
	if index <= epoch.index {
		return
	}
	for _, command := range commands[len(epoch.commands):] {
		source := w.history.attempts[command.Attempt]
		if isRefusal(source.response) {
			w.reportViolation("P1 refused write", "attempt %d got %v and was applied at index=%d", source.number, source.response.Err, command.Index)
		}
		if _, repeated := epoch.applied[source.requestID]; repeated || epoch.outcomes[source.requestID].Index != 0 {
			w.reportViolation("P1 exactly once", "request %s was applied at index=%d after it had an outcome", source.requestID, command.Index)
		}
		epoch.applied[source.requestID] = command
	}
	for _, command := range epoch.adopted {
		w.counts["adopted write"]++
		if !slices.Contains(commands, command) {
			w.reportViolation("P1 recovery", "the recovery lost %+v, which a survivor held", command)
		}
	}
	epoch.commands, epoch.index, epoch.adopted = slices.Clone(commands), index, nil
}

func (w *world) checkResponse(submitted *attempt, response core.Response) {
	p, outcome := submitted.process, response.Outcome
	w.writeTrace("attempt %d kind=%d id=%s at %d: %+v", submitted.number, submitted.kind, submitted.requestID, p.machine.id, response)
	if submitted.response != nil {
		w.reportViolation("P1 one response", "attempt %d was answered twice", submitted.number)
	}
	submitted.response = &response
	epoch := w.history.getEpoch(core.GetEpochNumber(p.state.servedIndex))
	applied, isApplied := epoch.applied[submitted.requestID]
	switch {
	case response.Err != nil:
		w.counts[apierror.CodeOf(response.Err).Error()]++
		if !isRefusal(&response) && w.quorumLostAt >= 0 && w.quorumLostAt < submitted.submittedAt {
			w.reportViolation("P1 no quorum", "attempt %d arrived without quorum and got %v", submitted.number, response.Err)
		}
		if isRefusal(&response) && isApplied && applied.Attempt == submitted.number {
			w.reportViolation("P1 refused write", "attempt %d was applied and got %v", submitted.number, response.Err)
		}
		return
	case submitted.kind == core.KindRead:
		w.counts["linearizable read"]++
		if outcome.Index < submitted.minIndex || outcome.Index > p.state.servedIndex {
			w.reportViolation("P2 linearizable read", "attempt %d read index=%d, expected at least %d", submitted.number, outcome.Index, submitted.minIndex)
		}
		return
	}
	if first, found := epoch.outcomes[submitted.requestID]; found && first.Index != outcome.Index {
		w.reportViolation("P1 exactly once", "request %s has outcomes at index=%d and index=%d", submitted.requestID, first.Index, outcome.Index)
	}
	epoch.outcomes[submitted.requestID] = outcome
	if succeeded := outcome.Err == nil && !outcome.Aborted; succeeded != isApplied ||
		succeeded && applied != (appliedCommand{outcome.Index, binary.BigEndian.Uint64(outcome.Result)}) {
		w.reportViolation("P1 outcome", "request %s got %+v, but the state has %+v", submitted.requestID, outcome, applied)
	}
	if response.RegionDurable && !slices.ContainsFunc(w.machines, func(m *machine) bool { return w.mayDifferInRegion(m, p.machine) && m.appliedIndex >= outcome.Index }) {
		w.reportViolation("P1 region durability", "no other region has applied index=%d", outcome.Index)
	}
	if isApplied && outcome.Index > epoch.acknowledgedIndex {
		w.counts["acknowledged write"]++
		w.checkDurableMajority(applied)
		epoch.acknowledgedIndex = outcome.Index
		epoch.acknowledgements = append(epoch.acknowledgements, acknowledgement{applied, w.now})
	}
}

// updateQuorumState notes when a minority of the full membership is left running.
func (w *world) updateQuorumState() {
	isMinority := countMachines(w.machines, func(m *machine) bool { return m.process != nil }) <= len(w.machines)/2
	if w.profile.placesVoters {
		isMinority = w.lacksRunningVoters()
	}
	if !w.hasFullMembership() || !isMinority {
		w.quorumLostAt = -1
	} else if w.quorumLostAt < 0 {
		w.quorumLostAt = w.now
	}
}

// checkOpenRequests requires an answer within 1 s without quorum, and within the hard deadline with it.
func (w *world) checkOpenRequests() {
	w.updateQuorumState()
	history := &w.history
	isOpen := func(a *attempt) bool { return a.response == nil && a.process.machine.process == a.process }
	for history.firstOpen < len(history.attempts) && !isOpen(history.attempts[history.firstOpen]) {
		history.firstOpen++
	}
	for _, open := range history.attempts[history.firstOpen:] {
		if !isOpen(open) {
			continue
		}
		since := max(open.submittedAt, open.process.pausedUntil)
		if w.quorumLostAt >= 0 && w.now-max(since, w.quorumLostAt) >= time.Second || w.now-since > core.MaxWriteDuration+time.Second {
			w.reportViolation("P1 deadline", "attempt %d has been open for %s", open.number, w.now-since)
		}
	}
}

func (w *world) checkMonotonicIndex(p *process) {
	m := p.machine
	if p.state.servedIndex < m.servedIndex && !m.undetectable {
		w.reportViolation("P2 monotonic index", "controller %d serves index=%d after index=%d", m.id, p.state.servedIndex, m.servedIndex)
	}
	m.servedIndex = max(m.servedIndex, p.state.servedIndex)
}

// checkLease compares what a controller may do with how long it has truly lacked an acknowledged write.
func (w *world) checkLease(p *process) {
	m, status := p.machine, p.readLease()
	acknowledgements := w.history.getEpoch(p.core.Epoch().GetNumber()).acknowledgements
	var staleness time.Duration
	if i := sort.Search(len(acknowledgements), func(i int) bool { return acknowledgements[i].command.Index > p.state.servedIndex }); i < len(acknowledgements) {
		staleness = w.now - acknowledgements[i].at
	}
	mayLogin, mayDial := lease.Check(lease.Login, status, limits) == nil, lease.Check(lease.Dial, status, limits) == nil
	if staleness >= 10*time.Minute {
		w.counts["state older than 10 minutes"]++
		if mayLogin {
			w.reportViolation("P4 login", "controller %d issues sessions %s after a write that it lacks", m.id, staleness)
		}
	}
	if staleness >= 20*time.Minute {
		w.counts["state older than 20 minutes"]++
		if mayDial {
			w.reportViolation("P4 dial", "controller %d opens circuits %s after a write that it lacks", m.id, staleness)
		}
	}
	if status.AgeKnown && status.Age+timeTolerance < staleness {
		w.reportViolation("P4 age", "controller %d reports age=%s but has lacked a write for %s", m.id, status.Age, staleness)
	}
	if offset := status.ClusterTime.Sub(w.getTrueTime()); mayDial && offset.Abs() > timeTolerance {
		w.reportViolation("P4 cluster time", "controller %d has a cluster time with offset=%s", m.id, offset)
	}
	stored := m.disk.log.GetMetadata().GetRenewal()
	// P4 takes precedence while a revocation is open. TestOneWrongClockStopsNoLoginsWithoutQuorum checks that none begins without a leader.
	if stored != nil && !p.core.Status().AwaitsKeyRevocation && !m.degraded && !w.isRemovable(m) && (stored.BootId == m.BootID() || w.router.knowsTime) &&
		w.now-max(p.startedAt, p.pausedUntil, w.router.learnedTimeAt) > 3*time.Second && w.getTrueTime().Sub(time.Unix(0, stored.TimeNs)) < 9*time.Minute+50*time.Second {
		if !status.Quorum {
			w.counts["login without quorum"]++
		}
		if !mayLogin {
			w.reportViolation("P3 login", "controller %d refuses logins within its lease: %+v", m.id, status)
		}
	}
}
