// Package core is a controller's consensus logic, with no I/O and no
// goroutine. A driver passes it messages, ticks and completions, then calls
// Flush and performs the effects. Equal inputs give equal effects.
package core

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// TickInterval is how often the driver calls Tick.
const TickInterval = 50 * time.Millisecond

// never is earlier than any reading of a clock by more than every timeout.
const never = clock.Instant(-1 << 62)

// Config holds a Core's dependencies.
type Config struct {
	ClusterID string
	Self      ids.Controller
	Clock     clock.Clock
	// Random must differ between starts: it supplies nonces and join tokens.
	Random *rand.Rand
	Logger *slog.Logger
	// MinCheckpointSize is the least log growth, in bytes, between two snapshots.
	MinCheckpointSize int
	// DeletesController reports whether command asks to delete the named controller. It may be nil.
	DeletesController func(command []byte, name string) bool
	// SignEpoch sets the signature of a new cluster epoch.
	SignEpoch func(*wirev1.ClusterEpoch)
	// MaxRevision is the greatest revision of commands that the state machine can apply.
	MaxRevision uint32
	// SavedMembership is the last Effects.SaveMembership of an earlier process.
	SavedMembership MembershipRecord
	// DataDirectory is shown to the operator.
	DataDirectory string
}

// Message is a message to or from Peer. If Raft is set, Body has no body of its own.
type Message struct {
	Peer ids.Controller
	Body *peerv1.Message
	Raft *raftpb.Message
}

// Lane returns the connection that carries the message.
func (m Message) Lane() peerv1.Lane {
	switch m.Body.Body.(type) {
	case *peerv1.Message_Forward, *peerv1.Message_CatchUpReply, *peerv1.Message_TailReply:
		return peerv1.Lane_LANE_LOG
	}
	if m.Raft.GetType() == raftpb.MsgApp || m.Body.GetTimeRequest().GetBarrier() || m.Body.GetTimeReply().GetBarrier() {
		return peerv1.Lane_LANE_LOG
	}
	return peerv1.Lane_LANE_CONTROL
}

// Task is work for the replica. The driver performs its fields in order, then calls HandleApplied.
type Task struct {
	// RestoreIndex, if nonzero, is the snapshot that replaces the state.
	RestoreIndex uint64
	Entries      []*peerv1.Entry
	// Checkpoint starts writing a snapshot in the background, which ends with HandleCheckpoint.
	Checkpoint bool
	// PruneIndex, if nonzero, is the index below which snapshots are obsolete.
	PruneIndex uint64
}

// Effects are valid until the next input. The content of a Message is never modified.
type Effects struct {
	// Messages may be lost, but not duplicated.
	Messages []Message
	// Batch, if set, is written durably and answered with HandleWritten.
	Batch *peerv1.LogBatch
	// Tasks are performed in order.
	Tasks []Task
	// FetchFrom, if nonzero, is the peer whose snapshot is copied, which ends with HandleFetched.
	FetchFrom ids.Controller
	// QueryRouters asks routers for a report, and ends with HandleRouterReports.
	QueryRouters bool
	// Peers, if not nil, replaces the controllers that the transport accepts and dials.
	Peers []*wirev1.ControllerInfo
	// SaveMembership, if set, is stored durably outside the data directory, which ends with HandleMembershipSaved or HandleMembershipError.
	SaveMembership *MembershipRecord
	// RevokeKeys, if nonzero, asks for a write that revokes every signing key, which ends with HandleKeysRevoked. It replaces an earlier request.
	RevokeKeys uint64
}

// Core is not safe for concurrent use.
type Core struct {
	config Config
	// now is read at the start of each input.
	now clock.Instant
	// uptime counts ticks, so a pause does not shorten the time that others get to connect.
	uptime time.Duration
	// tickedAt is the last Tick, and resumedAt the last one that followed a pause of this process.
	tickedAt, resumedAt clock.Instant
	// tickDelay measures how late the recent ticks were.
	tickDelay time.Duration
	effects   Effects

	disk    diskState
	history history
	log     raftLog
	// raft is nil unless the member has a Raft ID and has verified its disk.
	raft     *raft.RawNode
	election electionState
	witness  witnessState
	record   membershipRecordState
	routers  routerState
	time     timeState
	renewal  renewalState
	requests requestState
	catchUp  catchUpState
	logCopy  logCopyState
	recovery *recoveryState

	tokenExpiry     tokenExpiryState
	nextSigningKeys *peerv1.NextSigningKeys

	// region is the last one that this controller had, also once it is deleted.
	region       string
	peers        []*peer
	nextStatusAt clock.Instant
	// attested are the members at a later index than the served one, as far as signed statements prove them.
	attested []*wirev1.MemberKeys
	// joinToken identifies this attempt to obtain a Raft ID.
	joinToken         uint64
	nextReconcileAt   clock.Instant
	nextHashRestartAt clock.Instant

	// served is the latest report of the replica.
	served replica.Report
	// afterTasks holds one function, or nil, for each unfinished Task.
	afterTasks []func()
	// switchingEpoch suspends all communication until a new epoch is durable.
	switchingEpoch bool
	previousEpoch  *wirev1.ClusterEpoch
}

// New returns a Core for the merged batches in state, which is nil for an
// empty directory. Its first effects replay that state.
func New(config Config, state *peerv1.LogBatch) (*Core, error) {
	if state == nil {
		state = &peerv1.LogBatch{
			Base:      &peerv1.LogBase{},
			HardState: &peerv1.HardState{},
			Metadata:  &peerv1.Metadata{ClusterId: config.ClusterID, ControllerId: uint32(config.Self)},
		}
	}
	metadata := state.Metadata.CloneVT()
	if metadata.ClusterId != config.ClusterID || ids.Controller(metadata.ControllerId) != config.Self {
		return nil, fmt.Errorf("the data belongs to cluster_id=%s controller_id=%d, but the credentials to cluster_id=%s controller_id=%d",
			metadata.ClusterId, metadata.ControllerId, config.ClusterID, config.Self)
	}
	c := &Core{config: config, now: config.Clock.Now()}
	c.disk = diskState{metadata: metadata, hardState: state.HardState.CloneVT(), needsRewrite: true}
	if err := c.Err(); err != nil {
		return nil, err
	}
	c.record.saved = config.SavedMembership
	c.nextStatusAt = c.now
	c.tickedAt = c.now
	c.resumedAt = never
	c.routers = routerState{queriedAt: never, timeOrigins: make(map[ids.Router]int64)}
	c.election.leaderContactAt = never
	c.joinToken = c.drawNonce()
	if err := c.loadLog(state); err != nil {
		return nil, err
	}
	if err := c.loadHistory(state); err != nil {
		return nil, err
	}
	c.loadWitnesses()
	c.loadRenewal()
	return c, nil
}

// Err returns why the member must stop, once it is fenced.
func (c *Core) Err() error {
	if reason := c.disk.metadata.FenceReason; reason != "" {
		return fmt.Errorf("%w: %s; the data directory is kept for inspection, and the controller rejoins once it is empty", ErrFenced, reason)
	}
	return nil
}

func (c *Core) isSuspended() bool { return c.switchingEpoch || c.disk.metadata.FenceReason != "" }

func (c *Core) drawNonce() uint64 { return c.config.Random.Uint64() | 1 }

func (c *Core) readClock() { c.now = c.config.Clock.Now() }

// Tick advances every timer.
func (c *Core) Tick() {
	c.readClock()
	c.uptime += TickInterval
	if c.now.Sub(c.tickedAt) >= minPauseDuration {
		c.observePause()
	}
	c.recordTickGap(c.now.Sub(c.tickedAt))
	c.tickedAt = c.now
	c.expireRequests()
	c.expireEpochWrite()
	if c.isSuspended() {
		return
	}
	c.verifyDisk()
	c.tickRaft()
	c.observeMajority()
	c.requestLogCopy()
	c.checkSoleVoterLog()
	c.tickTime()
	c.checkMissedTime()
	c.confirmMissedTime()
	c.judgeLostTime()
	c.requestKeyRevocation()
	c.saveMembership()
	c.reconcileMembers()
	c.alignHashBase()
	c.requestCatchUp()
	c.advanceRecovery()
	// A recovery may have just started an epoch that is not durable yet.
	if c.now >= c.nextStatusAt && !c.isSuspended() {
		c.broadcastStatus()
	}
}

// Receive handles a message from an authenticated peer.
func (c *Core) Receive(message Message) {
	c.readClock()
	if message.Peer == c.config.Self {
		return
	}
	body := message.Body
	if status := body.GetStatus(); status != nil {
		c.observeEpoch(status.Epoch)
		c.reportRival(message.Peer, status.Epoch)
	}
	if c.isSuspended() || body.EpochTag != c.EpochTag() {
		return
	}
	sender := c.findOrAddPeer(message.Peer)
	sender.messageAt, sender.uptime = c.now, time.Duration(body.UptimeMs)*time.Millisecond
	c.observePeerTime(sender, body.TimeNs, sender.uptime)
	c.recordCounter(sender, body.DiskCounter)
	if status := body.GetStatus(); status != nil {
		c.handleStatus(sender, status)
		return
	}
	// A peer's Status may prove that this disk is old, so it precedes everything else.
	if sender.status == nil || c.differsFrom(sender.id) {
		return
	}
	switch content := body.Body.(type) {
	case nil:
		c.handleRaftMessage(message)
	case *peerv1.Message_Forward:
		c.proposeForwarded(content.Forward)
	case *peerv1.Message_Applied:
		c.observePeerIndex(sender, content.Applied.GetIndex())
	case *peerv1.Message_CatchUpRequest:
		c.answerCatchUp(sender, content.CatchUpRequest)
	case *peerv1.Message_CatchUpReply:
		c.handleCatchUpReply(sender, content.CatchUpReply)
	case *peerv1.Message_TimeRequest:
		c.answerTimeRequest(sender, content.TimeRequest)
	case *peerv1.Message_TimeReply:
		c.handleTimeReply(sender, content.TimeReply, body.TimeNs)
	case *peerv1.Message_TailRequest:
		c.answerTailRequest(sender, content.TailRequest)
	case *peerv1.Message_TailReply:
		c.handleTailReply(sender, content.TailReply)
	}
}

// HandleApplied completes the oldest unfinished Task.
func (c *Core) HandleApplied(report replica.Report) {
	c.readClock()
	controllersChanged := !equalControllers(c.served.Controllers, report.Controllers)
	c.served = report
	c.history.applyDuration += report.ApplyDuration
	if controllersChanged {
		c.updatePeers()
	}
	continuation := c.afterTasks[0]
	c.afterTasks = c.afterTasks[1:]
	if continuation != nil {
		continuation()
	}
	c.applyTimeStep()
	c.notifyOrigins(report.Origins)
	c.renewLease()
	c.resolveWrites(report.Outcomes)
	c.resolveReads()
	c.startCheckpoint()
	c.requestCatchUp()
}

// submitTask queues task, and runs continuation, if any, once it is finished.
func (c *Core) submitTask(task Task, continuation func()) {
	c.effects.Tasks = append(c.effects.Tasks, task)
	c.afterTasks = append(c.afterTasks, continuation)
}

// Flush returns the effects of the inputs since the last Flush.
func (c *Core) Flush() Effects {
	c.readClock()
	c.acknowledgeOwnAppend()
	for c.raft != nil {
		c.startRound()
		c.forwardWrites()
		if !c.raft.HasReady() {
			break
		}
		c.handleReady(c.raft.Ready())
	}
	c.answerBarriers()
	c.checkTokenExpiry()
	c.startBatch()
	effects := c.effects
	c.effects = Effects{Messages: effects.Messages[:0]}
	return effects
}
