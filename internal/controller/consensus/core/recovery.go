package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// leaderGracePeriod covers the two election timeouts after which a surviving leader
	// steps down, and the two more after which its followers forget it.
	leaderGracePeriod = 5 * electionTimeout
	// recoveryTimeout bounds collecting the survivors' logs, unless a snapshot or entries are in transit, and then storing the epoch.
	recoveryTimeout = 10 * time.Second
	tailRetryDelay  = time.Second
	// maxTransferDuration bounds the wait for entries in transit. It covers the largest write at 1 Mbit/s.
	maxTransferDuration = 10 * time.Minute
	// routerRetryDelay spaces the questions while routers still report a leader.
	routerRetryDelay = 100 * time.Millisecond
)

// RecoveryOptions configures Recover.
type RecoveryOptions struct {
	// Survivors names the remaining controllers, this one included.
	Survivors []string
	// DryRun only reports what would be adopted.
	DryRun bool
	// IgnoreRouters recovers although a router reports a controller with quorum.
	IgnoreRouters bool
}

// RecoveryReport describes a forced recovery, or what one would do.
type RecoveryReport struct {
	// Epoch is the new cluster epoch, and Index its first index.
	Epoch, Index uint64
	// Source names the survivor whose log is adopted.
	Source string
	// The entries after CommittedIndex, up to AdoptedIndex, were not known to be committed.
	CommittedIndex, AdoptedIndex uint64
	UncommittedWriteCount        int
	// LastWrite is the zero value if there was none since genesis.
	LastWrite AdoptedWrite
	// Excluded names the controllers that are fenced at their first contact.
	// ReachableExcluded is the part of them that is running now.
	Excluded, ReachableExcluded []string
}

// AdoptedWrite identifies a write.
type AdoptedWrite struct {
	RequestID string
	Index     uint64
	Time      time.Time
}

type recoveryState struct {
	self *wirev1.ControllerInfo
	// survivors starts with this controller.
	survivors []ids.Controller
	dryRun    bool
	done      func(RecoveryReport, error)
	startedAt clock.Instant
	deadline  clock.Instant
	epochTag  uint64
	consent   routerConsent
	// isDiskWritable means that the whole log has been rewritten since startedAt, as the epoch will need.
	isDiskWritable bool

	// replies holds the other survivors' logs after the position after.
	nonce   uint64
	askedAt clock.Instant
	after   position
	replies map[ids.Controller]*peerv1.TailReply

	// polledPeer's lane has not answered pollMark since polledAt.
	polledPeer *peer
	pollMark   laneMark
	polledAt   clock.Instant
}

// Recover starts a new cluster epoch from the most up-to-date log among the
// named survivors, with this controller as its sole voter. The others then
// rejoin. done is called exactly once, like Request.Done.
func (c *Core) Recover(options RecoveryOptions, done func(RecoveryReport, error)) {
	c.readClock()
	survivors, err := c.resolveSurvivors(options.Survivors)
	if err != nil {
		done(RecoveryReport{}, err)
		return
	}
	recovery := &recoveryState{
		self:      findController(c.served.Controllers, c.config.Self),
		survivors: survivors, dryRun: options.DryRun, consent: routerConsent{isWaived: options.IgnoreRouters, givenAt: never, objectedAt: c.now}, done: done, epochTag: c.EpochTag(),
		startedAt: c.now, deadline: c.now.Add(recoveryTimeout), askedAt: never,
	}
	c.recovery = recovery
	// A member without quorum writes nothing, so it has not noticed a full or stalled disk.
	c.markRewrite()
	c.runAfterSync(func() { recovery.isDiskWritable = true })
	c.advanceRecovery()
}

// CancelRecovery ends the recovery in progress, unless its epoch is already being stored.
func (c *Core) CancelRecovery() {
	if !c.switchingEpoch {
		c.failRecovery(apierror.New(apierror.Unavailable, "the recovery was canceled"))
	}
}

// expireEpochWrite answers a recovery whose write is overdue. That write may have reached the disk, so it is still repeated.
func (c *Core) expireEpochWrite() {
	if c.switchingEpoch && c.recovery != nil && c.now >= c.recovery.deadline {
		c.failRecovery(apierror.New(apierror.OutcomeUnknown, "this controller's disk has not stored cluster_epoch=%d within timeout=%s. The recovery completes once it does: "+
			"repair the disk, or stop this controller and empty its data directory before you recover on another survivor", c.disk.metadata.Epoch.Number, recoveryTimeout))
	}
}

func (c *Core) resolveSurvivors(names []string) ([]ids.Controller, error) {
	if c.recovery != nil || c.isSuspended() {
		return nil, apierror.New(apierror.Conflict, "another recovery is in progress, or this controller is fenced")
	}
	own := findController(c.served.Controllers, c.config.Self)
	if own == nil {
		return nil, apierror.New(apierror.NotReady, "this controller holds no configuration that includes it; run the recovery on another survivor")
	}
	if !slices.Contains(names, own.Name) {
		return nil, apierror.New(apierror.InvalidArgument, "survivors=%q must include this controller, %q", names, own.Name)
	}
	survivors := []ids.Controller{c.config.Self}
	for _, name := range names {
		i := slices.IndexFunc(c.served.Controllers, func(controller *wirev1.ControllerInfo) bool { return controller.Name == name })
		if i < 0 {
			return nil, apierror.New(apierror.InvalidArgument, "survivor %q is not a controller of this cluster", name)
		}
		id := ids.Controller(c.served.Controllers[i].Id)
		if c.differsFrom(id) {
			return nil, apierror.New(apierror.Conflict, "survivor %q has another committed history than this controller; name the controllers of one side", name)
		}
		if !slices.Contains(survivors, id) {
			survivors = append(survivors, id)
		}
	}
	return survivors, nil
}

// listBlockingVoters returns the intact voters with a stalled disk, if the intact voters are a majority only with them.
// That majority can neither elect a leader nor commit.
func (c *Core) listBlockingVoters() (stalled []*wirev1.ControllerInfo) {
	for _, member := range c.log.membership.GetMembers() {
		if !member.Learner && c.isIntact(member) && c.hasStalledDisk(member) {
			stalled = append(stalled, member.Controller)
		}
	}
	if spareCount := c.countSpareVoters(nil); spareCount < 0 || spareCount >= len(stalled) {
		return nil
	}
	return stalled
}

// isCommitBlocked reports whether the reachable voters are a majority, but lack the disks for a commit.
func (c *Core) isCommitBlocked() bool { return len(c.listBlockingVoters()) > 0 || c.lacksSecondDisk() }

// hasBlockedLeader reports whether there is a leader, and both it and this member find that nothing can commit.
func (c *Core) hasBlockedLeader() bool {
	if c.election.leader == raft.None || !c.isCommitBlocked() {
		return false
	}
	leader := c.findPeer(getController(c.election.leader))
	return c.election.isLeader || c.isReachable(leader) && leader.status.NeedsStalledDisk
}

// listLogSources returns the survivors, this controller first. It adds the blocking voters and their leader, which may be the last holders of a write.
func (c *Core) listLogSources() []ids.Controller {
	sources := slices.Clone(c.recovery.survivors)
	addSource := func(id ids.Controller) {
		if !slices.Contains(sources, id) {
			sources = append(sources, id)
		}
	}
	for _, voter := range c.listBlockingVoters() {
		addSource(ids.Controller(voter.Id))
	}
	if c.hasBlockedLeader() {
		addSource(getController(c.election.leader))
	}
	return sources
}

// checkQuorumLost returns an error while the cluster can still commit by itself.
func (c *Core) checkQuorumLost() error {
	if c.hasBlockedLeader() {
		return nil
	}
	reportsLeader := func(peer *peer) bool {
		return c.hasRecentStatus(peer) && (peer.status.Quorum || peer.status.FollowsLeader)
	}
	if c.election.leader != raft.None || c.hasQuorum() || slices.ContainsFunc(c.peers, reportsLeader) {
		return apierror.New(apierror.Conflict, "recovery is refused because a leader is reachable")
	}
	if c.isCommitBlocked() || c.findLaterVoters().GetLacksMajority() {
		return nil
	}
	if c.countSpareVoters(nil) >= 0 {
		return apierror.New(apierror.Conflict, "recovery is refused because a majority of voters is reachable and will elect a leader")
	}
	if c.hasReachableMajority() {
		return apierror.New(apierror.Conflict, "recovery is refused because a majority of voters is reachable; run `holdfast cluster trust-disk` on each that "+
			"`cluster status` shows as NOT VOTING, or empty its data directory if that was restored from a copy")
	}
	return nil
}

func (c *Core) advanceRecovery() {
	recovery := c.recovery
	if recovery == nil || c.switchingEpoch {
		return
	}
	if c.catchUp.fetching {
		recovery.deadline = c.now.Add(recoveryTimeout)
	}
	if c.EpochTag() != recovery.epochTag {
		c.failRecovery(apierror.New(apierror.Conflict, "another controller has started cluster_epoch=%d", c.Epoch().GetNumber()))
		return
	}
	if err := c.checkQuorumLost(); err != nil {
		recovery.replies = nil
		if c.renewal.quorumAt > recovery.startedAt || c.now.Sub(recovery.startedAt) >= leaderGracePeriod {
			c.failRecovery(err)
		}
		return
	}
	missing := c.collectTails()
	if c.isLaneBusy(c.findPeer(missing)) && c.now.Sub(recovery.startedAt) < maxTransferDuration {
		recovery.deadline = c.now.Add(recoveryTimeout)
	}
	// A process that has just started cannot yet tell whether a leader exists, and routers may not have connected.
	hasWaited := c.uptime >= witnessWait
	// The renewals that routers hear are then those of this leader, beside which no other majority exists.
	isLeaseExplained := c.hasBlockedLeader() && c.hasQuorum()
	switch {
	case hasWaited && !c.hasRouterConsent() && !isLeaseExplained:
		if c.now.Sub(c.routers.queriedAt) >= routerRetryDelay {
			c.queryRouters()
		}
	case hasWaited && missing == 0 && c.served.Index == recovery.after.index && recovery.isDiskWritable && !c.isDiskStalled():
		c.finishRecovery()
	case c.now < recovery.deadline:
	case missing != 0 && !c.isDiskStalled():
		c.failRecovery(apierror.New(apierror.Unavailable, "survivor %q did not supply its log within timeout=%s",
			findController(c.served.Controllers, missing).GetName(), recoveryTimeout))
	default:
		c.failRecovery(apierror.New(apierror.Unavailable, "this controller's disk is full or stalled, and nothing has changed; repair it, or recover on another survivor"))
	}
}

// isLaneBusy reports whether source, which may be nil, is reachable while a barrier has waited for tailRetryDelay behind its entries.
func (c *Core) isLaneBusy(source *peer) bool {
	recovery := c.recovery
	if !c.isReachable(source) {
		return false
	}
	if source != recovery.polledPeer || c.pollLane(source, recovery.pollMark) {
		recovery.polledPeer, recovery.pollMark, recovery.polledAt = source, source.lane.getMark(), c.now
	}
	return c.now.Sub(recovery.polledAt) >= tailRetryDelay
}

func (c *Core) failRecovery(err error) {
	if recovery := c.recovery; recovery != nil {
		c.recovery = nil
		recovery.done(RecoveryReport{}, err)
	}
}

// collectTails returns a survivor whose log is still needed, or 0. One that
// has committed more stays missing until catch-up has copied that.
func (c *Core) collectTails() (missing ids.Controller) {
	recovery, tail := c.recovery, c.history.getTail()
	if recovery.replies == nil || recovery.after != tail {
		recovery.nonce, recovery.after, recovery.askedAt = c.drawNonce(), tail, never
		recovery.replies = make(map[ids.Controller]*peerv1.TailReply)
	}
	shouldAsk := c.now.Sub(recovery.askedAt) >= tailRetryDelay
	for _, id := range c.listLogSources()[1:] {
		if reply := recovery.replies[id]; reply != nil && reply.CommittedIndex <= tail.index {
			continue
		}
		missing = id
		if shouldAsk {
			recovery.askedAt = c.now
			c.sendMessage(c.findOrAddPeer(id), &peerv1.Message{Body: &peerv1.Message_TailRequest{
				TailRequest: &peerv1.TailRequest{Nonce: recovery.nonce, AfterIndex: tail.index, AfterTerm: tail.term},
			}})
		}
	}
	return missing
}

// readTail returns the Raft log after a committed position, or nil if the log
// lacks that position and so holds nothing later that can have been committed.
func (c *Core) readTail(after position) []*peerv1.Entry {
	if term, err := c.log.Term(after.index); err != nil || term != after.term {
		return nil
	}
	return c.readLogAfter(after.index)
}

func (c *Core) answerTailRequest(sender *peer, request *peerv1.TailRequest) {
	committed := c.history.getTail()
	reply := &peerv1.TailReply{Nonce: request.GetNonce(), CommittedIndex: committed.index, RaftCommitIndex: c.disk.hardState.Commit}
	// Catch-up copies only what is served, and a full disk serves nothing new. The later committed entries go with the Raft log.
	if term, err := c.log.Term(committed.index); err == nil && term == committed.term && !request.GetIncludesCommitted() {
		reply.CommittedIndex = min(committed.index, c.served.Index)
	}
	if reply.CommittedIndex <= request.GetAfterIndex() || request.GetIncludesCommitted() {
		reply.Entries = c.readTail(position{request.GetAfterIndex(), request.GetAfterTerm()})
	}
	if len(reply.Entries) == 0 || c.admitReply(sender, &sender.lane.tailReply, position{request.GetAfterIndex(), request.GetAfterTerm()}) {
		c.sendMessage(sender, &peerv1.Message{Body: &peerv1.Message_TailReply{TailReply: reply}})
	}
}

func (c *Core) handleTailReply(sender *peer, reply *peerv1.TailReply) {
	if recovery := c.recovery; recovery != nil && recovery.replies != nil && reply.GetNonce() == recovery.nonce {
		recovery.replies[sender.id] = reply
		c.advanceRecovery()
	} else if c.logCopy.nonce != 0 && reply.GetNonce() == c.logCopy.nonce {
		c.adoptLog(sender, reply)
	}
}

// selectTail returns the most up-to-date log by Raft's rule, its holder and its end.
func (c *Core) selectTail() (tail []*peerv1.Entry, source ids.Controller, end position) {
	recovery := c.recovery
	source, end = c.config.Self, recovery.after
	for _, id := range c.listLogSources() {
		candidate := recovery.replies[id].GetEntries()
		if id == c.config.Self {
			candidate = c.readTail(recovery.after)
		}
		if len(candidate) == 0 {
			continue
		}
		if last := getPosition(candidate[len(candidate)-1]); end.isBehind(last) {
			tail, source, end = candidate, id, last
		}
	}
	return tail, source, end
}

// deletesSelf reports whether entry asks to delete the controller that runs the recovery.
func (c *Core) deletesSelf(entry *peerv1.Entry) bool {
	proposal, err := replica.DecodeProposal(entry)
	return err == nil && len(proposal.GetCommand()) > 0 && c.config.DeletesController != nil && c.config.DeletesController(proposal.Command, c.recovery.self.Name)
}

func (c *Core) finishRecovery() {
	recovery := c.recovery
	tail, source, end := c.selectTail()
	if slices.ContainsFunc(tail, c.deletesSelf) {
		c.failRecovery(apierror.New(apierror.Conflict, "a write in flight removes this controller, which would be the only voter; run the recovery on another survivor. "+
			"If there is none, back up this controller and restore that backup, which drops the writes in flight"))
		return
	}
	report := c.describeRecovery(tail, source, end)
	if recovery.dryRun {
		c.recovery = nil
		recovery.done(report, nil)
		return
	}
	c.config.Logger.Warn("forced recovery", "cluster_epoch", report.Epoch, "source", report.Source, "log_index", end.index)
	if c.isDiverged() {
		recovery.survivors = append(recovery.survivors, protocol.DivergenceMarker)
	}
	epoch := NewEpoch(report.Epoch, c.config.Self, recovery.survivors, c.config.Random)
	c.config.SignEpoch(epoch)
	first := buildEpochEntry(epoch, end)
	membership := buildMembership(recovery.self)
	// One batch holds the adopted entries and the epoch, so a crash leaves all or nothing.
	c.switchingEpoch, c.previousEpoch = true, c.Epoch()
	recovery.deadline = c.now.Add(recoveryTimeout)
	c.enterEpoch(epoch, membership.Members[0].RaftId, getPosition(first), membership)
	c.adoptNewIdentity()
	c.appendOverlay(append(slices.Clip(tail), first), func() {
		if c.Err() != nil {
			return
		}
		c.switchingEpoch = false
		c.startRaft()
		_ = c.raft.Campaign()
		if c.recovery == recovery {
			c.recovery = nil
			recovery.done(report, nil)
		}
	})
}

func (c *Core) describeRecovery(tail []*peerv1.Entry, source ids.Controller, end position) RecoveryReport {
	controllers, number := c.listControllers(), c.disk.metadata.Epoch.GetNumber()+1
	report := RecoveryReport{
		Epoch: number, Index: number << epochShift, Source: findController(controllers, source).GetName(),
		CommittedIndex: c.recovery.after.index, AdoptedIndex: end.index,
	}
	if last := c.served.LastWrite; last != nil {
		report.LastWrite = AdoptedWrite{last.RequestId, last.Index, time.UnixMilli(last.TimeMs)}
	}
	for _, entry := range tail {
		if proposal, err := replica.DecodeProposal(entry); err == nil && proposal != nil && !proposal.Abort {
			report.UncommittedWriteCount++
			report.LastWrite = AdoptedWrite{proposal.RequestId, entry.Index, time.UnixMilli(proposal.TimeMs)}
		}
	}
	for _, controller := range controllers {
		if id := ids.Controller(controller.Id); !slices.Contains(c.recovery.survivors, id) {
			report.Excluded = append(report.Excluded, controller.Name)
			if c.hasRecentStatus(c.findPeer(id)) {
				report.ReachableExcluded = append(report.ReachableExcluded, controller.Name)
			}
		}
	}
	return report
}
