package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

// hashRestartInterval spaces the proposals that give all members the same hash base.
const hashRestartInterval = 5 * time.Second

// isDiverged reports whether a peer has committed another history in this cluster epoch.
func (c *Core) isDiverged() bool { return len(c.disk.metadata.DivergedIds) > 0 }

func (c *Core) differsFrom(id ids.Controller) bool {
	return slices.Contains(c.disk.metadata.DivergedIds, uint32(id))
}

// compareHistories checks a peer's Status against the served state. State from before
// a forced recovery is exempt, because the operator has chosen what survives.
func (c *Core) compareHistories(sender *peer, status *peerv1.Status) {
	epoch := c.disk.metadata.Epoch.GetNumber()
	isComparable := GetEpochNumber(status.Index) == epoch && GetEpochNumber(c.served.Index) == epoch
	hasHashes := status.StateHash != 0 && c.served.StateHash != 0
	statesDiffer := hasHashes && status.Index == c.served.Index && status.StateHash != c.served.StateHash
	if status.YourHistoryDiffers || isComparable && (statesDiffer || c.served.Digest.Contradicts(status.Digest)) {
		c.recordDivergence(sender)
	}
}

// recordDivergence stops Raft until a forced recovery chooses a side. Either side may
// hold acknowledged writes, so neither is fenced, and neither copies from the other.
func (c *Core) recordDivergence(other *peer) {
	if c.differsFrom(other.id) {
		return
	}
	c.stopRaft()
	c.disk.metadata.DivergedIds = append(c.disk.metadata.DivergedIds, uint32(other.id))
	c.markMetadataDirty()
	c.nextStatusAt = c.now
	c.config.Logger.Error(c.describeDivergence(), "log_index", c.served.Index, "peer_id", other.id, "peer_log_index", other.index)
}

// describeDivergence returns "" unless the member is diverged.
func (c *Core) describeDivergence() string {
	if !c.isDiverged() {
		return ""
	}
	var ownSide, otherSide []string
	for _, controller := range c.listControllers() {
		switch id := ids.Controller(controller.Id); {
		case c.differsFrom(id):
			otherSide = append(otherSide, controller.Name)
		case id == c.config.Self || c.isReachable(c.findPeer(id)):
			ownSide = append(ownSide, controller.Name)
		}
	}
	return fmt.Sprintf("writes have stopped, because the committed history of %q differs from that of %q. Both sides may hold acknowledged writes: "+
		"back up one controller of each, compare them, and run `cluster recover` on the side to keep", ownSide, otherSide)
}

func (c *Core) explainDivergence() *apierror.Error {
	return apierror.New(apierror.NoQuorum, "%s", c.describeDivergence())
}

// alignHashBase makes the leader restart the running hash while a member's has
// another base, as after a version 1 snapshot.
func (c *Core) alignHashBase() {
	if !c.election.isLeader || c.now < c.nextHashRestartAt || c.time.source != timeFromCluster || !c.hasApplied(position{term: c.getTerm()}) {
		return
	}
	baseIndex := c.served.Digest.BaseIndex()
	needsRestart := baseIndex == 0
	for _, peer := range c.peers {
		if !c.isReachable(peer) {
			continue
		}
		needsRestart = needsRestart || peer.status.Index >= baseIndex && peer.status.Digest.GetBaseIndex() < baseIndex
	}
	if needsRestart {
		c.nextHashRestartAt = c.now.Add(hashRestartInterval)
		c.Submit(Request{Kind: kindRestartHash, ID: fmt.Sprintf("hash/%x", c.drawNonce()), Done: func(Response) {}})
	}
}
