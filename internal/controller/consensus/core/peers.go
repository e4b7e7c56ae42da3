package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	statusInterval = 250 * time.Millisecond
	// peerTimeout is how long a Status keeps its sender reachable.
	peerTimeout = time.Second
)

type peer struct {
	id     ids.Controller
	region string
	// isRegionKnown is false for a member that only a signed statement names.
	isRegionKnown bool
	// status is the latest one in this cluster epoch and process, or nil.
	status  *peerv1.Status
	heardAt clock.Instant
	// currentAt is the uptime at the last Status with quorum and a working disk.
	currentAt time.Duration
	// observedAt is the uptime at the last Status that the peer sent, or whose sender had a recent message from it.
	observedAt time.Duration
	// messageAt is when the last message of any kind arrived.
	messageAt clock.Instant
	// uptime is that of the peer's process in that message.
	uptime time.Duration
	// index is the peer's served index, which Applied raises between two Statuses.
	index uint64
	// counter is the greatest heard, in any process.
	counter *wirev1.DiskCounter
	// votingCounter is the greatest with Voting set that this process has heard.
	votingCounter *wirev1.DiskCounter
	testimony     testimony

	// isDisconnected means that the peer's control connection has ended since its last Status.
	isDisconnected bool
	// respondedAt is the uptime at the peer's last answer to a heartbeat, or its last request for a Raft ID.
	respondedAt time.Duration
	// sentIndex is the end of the last entries that sendUncommittedEntries has sent to the peer in this cluster epoch.
	sentIndex uint64
	// rival means that the peer's last Status had another epoch of the same number.
	rival bool

	lane logLane
	// timeOrigin is the lower bound on timeState.origin that the last message gave, or 0.
	timeOrigin int64
	// uptimeOrigin is the cluster time at the peer's uptime 0, from its last message that was not ahead of this member's time, or 0.
	uptimeOrigin int64

	// snapshotTo is the Raft ID of an unanswered MsgSnap, or 0.
	snapshotTo     uint64
	snapshotSentAt clock.Instant
	// catchUpAskedAt is when the peer was asked for entries without result, or never.
	catchUpAskedAt clock.Instant
	// lacksTimeAt is when the peer last said that it does not know cluster time, and wallMs is its wall clock then.
	lacksTimeAt clock.Instant
	wallMs      int64
}

// hasRecentStatus reports whether peer.status describes a running peer. That peer may receive nothing from this member.
func (c *Core) hasRecentStatus(peer *peer) bool {
	return peer != nil && peer.status != nil && c.now.Sub(peer.heardAt) < peerTimeout
}

// isReachable reports whether messages pass in both directions. Every step that needs an answer from peer requires that.
func (c *Core) isReachable(peer *peer) bool {
	return c.hasRecentStatus(peer) && !slices.Contains(peer.status.SilentIds, uint32(c.config.Self))
}

// listSilentIDs returns Status.silent_ids.
func (c *Core) listSilentIDs() (silentIDs []uint32) {
	for _, peer := range c.peers {
		if peer.status == nil || c.now.Sub(peer.messageAt) >= peerTimeout {
			silentIDs = append(silentIDs, uint32(peer.id))
		}
	}
	return silentIDs
}

func (c *Core) findPeer(id ids.Controller) *peer {
	for _, peer := range c.peers {
		if peer.id == id {
			return peer
		}
	}
	return nil
}

func (c *Core) findOrAddPeer(id ids.Controller) *peer {
	found := c.findPeer(id)
	if found == nil {
		found = &peer{id: id, catchUpAskedAt: never, lacksTimeAt: never}
		c.peers = append(c.peers, found)
	}
	return found
}

func findController(controllers []*wirev1.ControllerInfo, id ids.Controller) *wirev1.ControllerInfo {
	for _, controller := range controllers {
		if ids.Controller(controller.Id) == id {
			return controller
		}
	}
	return nil
}

func equalControllers(a, b []*wirev1.ControllerInfo) bool {
	return slices.EqualFunc(a, b, (*wirev1.ControllerInfo).EqualVT)
}

// listControllers returns the desired members and those that Raft still has, sorted by ID.
func (c *Core) listControllers() []*wirev1.ControllerInfo {
	controllers := append([]*wirev1.ControllerInfo{}, c.served.Controllers...)
	for _, member := range c.log.membership.GetMembers() {
		if findController(controllers, getController(member.RaftId)) == nil {
			controllers = append(controllers, member.Controller)
		}
	}
	slices.SortFunc(controllers, func(a, b *wirev1.ControllerInfo) int { return cmp.Compare(a.Id, b.Id) })
	return controllers
}

// SetAttestedMembers takes the members of a later committed state, whose signatures the driver has verified.
func (c *Core) SetAttestedMembers(members []*wirev1.MemberKeys) {
	if !slices.EqualFunc(c.attested, members, (*wirev1.MemberKeys).EqualVT) {
		c.attested = members
		c.updatePeers()
	}
}

// appendAttested appends the attested members that controllers lacks. They announce their own addresses.
func (c *Core) appendAttested(controllers []*wirev1.ControllerInfo) []*wirev1.ControllerInfo {
	for _, member := range c.attested {
		if findController(controllers, ids.Controller(member.Id)) == nil {
			controllers = append(slices.Clip(controllers), &wirev1.ControllerInfo{
				Id: member.Id, Name: fmt.Sprintf("#%d", member.Id), NodeKey: member.NodeKey, IssuerKey: member.IssuerKey,
			})
		}
	}
	return controllers
}

func (c *Core) updatePeers() {
	committed := c.listControllers()
	c.effects.Peers = c.appendAttested(committed)
	for i, controller := range c.effects.Peers {
		if id := ids.Controller(controller.Id); id != c.config.Self {
			peer := c.findOrAddPeer(id)
			peer.region, peer.isRegionKnown = controller.Region, i < len(committed)
		} else if i < len(committed) {
			c.region = controller.Region
		}
	}
}

func (c *Core) sendMessage(receiver *peer, body *peerv1.Message) { c.sendEnvelope(receiver, body, nil) }

func (c *Core) sendEnvelope(receiver *peer, body *peerv1.Message, raftMessage *raftpb.Message) {
	body.EpochTag, body.TimeNs = c.EpochTag(), c.getSharedTime()
	body.UptimeMs = uint64(c.uptime.Milliseconds())
	// A new counter would overwrite the evidence that the peer has not shown yet.
	if receiver.status != nil {
		body.DiskCounter = c.disk.counter
	}
	c.effects.Messages = append(c.effects.Messages, Message{Peer: receiver.id, Body: body, Raft: raftMessage})
}

func (c *Core) broadcastStatus() {
	c.nextStatusAt = c.now.Add(statusInterval)
	for _, peer := range c.peers {
		c.sendStatus(peer)
	}
}

func (c *Core) sendStatus(receiver *peer) {
	metadata, member := c.disk.metadata, c.findMember(receiver.id)
	status := &peerv1.Status{
		Epoch:          metadata.Epoch,
		RaftId:         metadata.RaftId,
		Index:          c.served.Index,
		Ready:          c.isReady(),
		Quorum:         c.hasQuorum(),
		DiskStalled:    c.isDiskStalled(),
		DiskFailed:     c.hasDiskFailed(),
		WallMs:         c.config.Clock.Wall().UnixMilli(),
		YourCounter:    receiver.counter,
		YourRaftId:     member.GetRaftId(),
		YourJoinToken:  member.GetJoinToken(),
		NextGeneration: c.log.membership.GetNextGeneration(),

		YourVotingCounter:  receiver.votingCounter,
		YourHistoryDiffers: c.differsFrom(receiver.id),
		Digest:             c.served.Digest.Summarize(),
		StateHash:          c.served.StateHash,
		Term:               c.disk.hardState.Term,
		Suspension:         c.getSuspension(),
		MaxRevision:        c.config.MaxRevision,
		NeedsStalledDisk:   c.isCommitBlocked(),

		HasRenewedSinceStart: c.renewal.hasRenewedSinceStart || c.leadsAsSoleVoter(),
		Voters:               c.describeVoters(),
		Starved:              c.isStarved(),
		SilentIds:            c.listSilentIDs(),
		CommittedVoters:      c.describeCommittedVoters(),
		FollowsLeader:        c.raft != nil && c.LeaseRecord().StatusAt(c.now).FollowsLeader(),
		IsSoleVoter:          c.isSoleVoter(),
		IsVerifyingDisk:      c.isVerifyingDisk(),
		NextSigningKeys:      c.nextSigningKeys,
	}
	status.MembershipIndex, status.MemberIds = c.getLatestMembership()
	if !status.Quorum {
		status.DataDirectory = c.config.DataDirectory
	}
	// A learner may not know of its promotion.
	if metadata.RaftId != 0 {
		logEnd := c.log.getEnd()
		status.LastLogIndex = logEnd.index
		status.LastLogTerm = logEnd.term
	}
	if c.canJoin() {
		status.JoinToken = c.joinToken
	}
	c.sendMessage(receiver, &peerv1.Message{Body: &peerv1.Message_Status{Status: status}})
}

func (c *Core) handleStatus(sender *peer, status *peerv1.Status) {
	hadRecentStatus := c.hasRecentStatus(sender)
	sender.recordTestimony(status)
	sender.status, sender.heardAt, sender.index = status, c.now, status.Index
	sender.isDisconnected = false
	if status.Quorum && !status.DiskStalled && c.isReachable(sender) {
		sender.currentAt = c.uptime
	}
	if status.JoinToken != 0 {
		sender.respondedAt = c.uptime
	}
	for _, other := range c.peers {
		if other == sender || !slices.Contains(status.SilentIds, uint32(other.id)) {
			other.observedAt = c.uptime
		}
	}
	c.recordNextSigningKeys(sender, status.NextSigningKeys)
	c.compareHistories(sender, status)
	if !c.isDiverged() {
		c.checkWitness(status.YourCounter, status.YourVotingCounter)
		c.observeMembership(status)
		c.verifyDisk()
		c.observePeerIndex(sender, status.Index)
		c.sendUncommittedEntries(sender)
	}
	if !hadRecentStatus || !c.isReachable(sender) {
		c.sendStatus(sender)
	}
}
