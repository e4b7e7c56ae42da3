package core

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// epochShift places the first index of each cluster epoch above all earlier ones.
	epochShift = ids.ClusterEpochShift
	// MaxEpochNumber is the greatest epoch whose indexes fit in an int64.
	MaxEpochNumber = 1<<(63-epochShift) - 1
)

// ErrFenced means that the cluster has continued without this data directory.
var ErrFenced = errors.New("this controller is fenced")

// GetEpochNumber returns the cluster epoch in which index was assigned.
func GetEpochNumber(index uint64) uint64 { return index >> epochShift }

// Epoch returns the cluster epoch, which is nil before the first recovery. An
// epoch that a crash could still erase is withheld: routers would keep it, and
// fence the cluster with an epoch that has no leader.
func (c *Core) Epoch() *wirev1.ClusterEpoch {
	if c.switchingEpoch {
		return c.previousEpoch
	}
	return c.disk.metadata.Epoch
}

// EpochTag identifies the cluster epoch in messages.
func (c *Core) EpochTag() uint64 {
	if id := c.disk.metadata.Epoch.GetId(); len(id) >= 8 {
		return binary.BigEndian.Uint64(id)
	}
	return 0
}

// NewEpoch returns an unsigned epoch.
func NewEpoch(number uint64, signer ids.Controller, survivors []ids.Controller, random *rand.Rand) *wirev1.ClusterEpoch {
	id := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, random.Uint64()|1), random.Uint64())
	for _, survivor := range survivors {
		id = binary.BigEndian.AppendUint32(id, uint32(survivor))
	}
	return &wirev1.ClusterEpoch{Number: number, Id: id, SignerId: uint32(signer)}
}

func (c *Core) isRivalEpoch(epoch *wirev1.ClusterEpoch) bool {
	own := c.disk.metadata.Epoch
	return epoch.GetNumber() == own.GetNumber() && !bytes.Equal(epoch.GetId(), own.GetId())
}

// reportRival warns about two recoveries that excluded each other. Neither side yields.
func (c *Core) reportRival(id ids.Controller, epoch *wirev1.ClusterEpoch) {
	sender, rival := c.findOrAddPeer(id), !c.isSuspended() && c.isRivalEpoch(epoch)
	if rival && !sender.rival {
		c.config.Logger.Error("a peer runs a rival cluster epoch; stop one side and empty its data directories", "peer_id", id, "cluster_epoch", epoch.GetNumber())
	}
	sender.rival = rival
}

// ObserveEpoch takes an epoch that a member has sent or signed.
func (c *Core) ObserveEpoch(epoch *wirev1.ClusterEpoch) {
	c.readClock()
	c.observeEpoch(epoch)
}

// observeEpoch follows a newer epoch if this controller is a named survivor or
// holds no data, and fences it otherwise.
func (c *Core) observeEpoch(epoch *wirev1.ClusterEpoch) {
	metadata := c.disk.metadata
	// No other node has heard of an epoch that is still being stored, so it can yield.
	if c.switchingEpoch && metadata.FenceReason == "" && epoch.GetNumber() >= metadata.Epoch.Number {
		c.fence(fmt.Sprintf("controller_id=%d started cluster_epoch=%d before this controller had stored its own recovery", epoch.SignerId, epoch.Number))
	}
	if c.isSuspended() || epoch.GetNumber() <= metadata.Epoch.GetNumber() {
		return
	}
	if c.history.getTail().index > 0 && (epoch.Number != metadata.Epoch.GetNumber()+1 || !protocol.IsSurvivor(epoch, c.config.Self)) {
		c.fence(fmt.Sprintf("its data is of cluster_epoch=%d, and controller_id=%d has started cluster_epoch=%d without it",
			metadata.Epoch.GetNumber(), epoch.SignerId, epoch.Number))
		return
	}
	// A survivor's state is a prefix of the new history, so it keeps serving under its lease.
	c.config.Logger.Warn("following a new cluster epoch", "cluster_epoch", epoch.Number)
	c.enterEpoch(epoch, 0, position{}, nil)
}

func (c *Core) enterEpoch(epoch *wirev1.ClusterEpoch, raftID uint64, base position, membership *peerv1.Membership) {
	c.disk.metadata.Epoch, c.disk.metadata.RaftId = epoch, raftID
	c.disk.metadata.DivergedIds = nil
	c.disk.metadata.ReplacedRaftId = 0
	c.joinToken, c.catchUp.retryAt, c.nextStatusAt = c.drawNonce(), c.now, c.now
	c.replaceLog(base, membership)
	for _, peer := range c.peers {
		peer.status, peer.index, peer.sentIndex = nil, 0, 0
		peer.testimony = testimony{}
	}
}

func (c *Core) fence(reason string) {
	c.stopRaft()
	c.disk.metadata.FenceReason = reason
	c.failRecovery(c.Err())
	c.markMetadataDirty()
}

func buildMembership(voters ...*wirev1.ControllerInfo) *peerv1.Membership {
	membership := &peerv1.Membership{NextGeneration: 2}
	for _, voter := range voters {
		membership.Members = append(membership.Members, &peerv1.Member{RaftId: buildRaftID(1, ids.Controller(voter.Id)), Controller: voter})
	}
	return membership
}

func buildEpochEntry(epoch *wirev1.ClusterEpoch, previous position) *peerv1.Entry {
	return &peerv1.Entry{
		Index: epoch.Number << epochShift, Term: previous.term + 1,
		Type: peerv1.EntryType_ENTRY_TYPE_EPOCH, PreviousIndex: previous.index,
	}
}

// BuildFirstBatch returns the log of a directory that holds only the snapshot
// of header, whose desired members are controllers. With a nil epoch they are
// all voters of a new cluster. Otherwise self starts epoch as the sole voter.
func BuildFirstBatch(header *peerv1.SnapshotHeader, self ids.Controller, controllers []*wirev1.ControllerInfo, epoch *wirev1.ClusterEpoch) (*peerv1.LogBatch, error) {
	own := findController(controllers, self)
	if own == nil {
		return nil, fmt.Errorf("controller_id=%d is not in the configuration", self)
	}
	batch := &peerv1.LogBatch{
		Base: &peerv1.LogBase{Index: header.Index, Term: header.Term, Membership: buildMembership(controllers...)},
		Metadata: &peerv1.Metadata{
			ClusterId: header.ClusterId, ControllerId: uint32(self), Epoch: epoch, RaftId: buildRaftID(1, self),
			SnapshotIndex: header.Index, SnapshotTerm: header.Term,
		},
	}
	if epoch != nil {
		entry := buildEpochEntry(epoch, position{header.Index, header.Term})
		batch.Base = &peerv1.LogBase{Index: entry.Index, Term: entry.Term, Membership: buildMembership(own)}
		batch.Overlay = []*peerv1.Entry{entry}
	}
	batch.HardState = &peerv1.HardState{Term: batch.Base.Term, Commit: batch.Base.Index}
	return batch, nil
}
