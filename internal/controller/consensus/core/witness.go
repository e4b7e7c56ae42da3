package core

import (
	"cmp"
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// witnessWait is how long routers get to reconnect to a restarted member.
	witnessWait = 2 * time.Second
	// unknownAgeWait is how long a rebooted member answers NOT_READY, which callers
	// retry, before LEASE_EXPIRED. It covers an election and a cold start of cluster time.
	unknownAgeWait = 8 * time.Second
	// minCounterGap exceeds the batches of one process lifetime.
	minCounterGap = 1 << 36
)

// witnessState tracks whether this disk has lost writes that others have heard of.
type witnessState struct {
	// gap outlives Metadata.CounterGap, so that a late witness still counts.
	gap *peerv1.CounterGap
	// verified means that the member may vote.
	verified bool
	// bareMajorityAt is the uptime at which enough peers for a quorum had been heard.
	bareMajorityAt time.Duration
	bareMajority   bool
}

// loadWitnesses skips a random range of counters. Otherwise new writes on an
// old disk would soon reach the value that a late witness shows.
func (c *Core) loadWitnesses() {
	metadata, hardState := c.disk.metadata, c.disk.hardState
	for _, counter := range metadata.Witnessed {
		c.findOrAddPeer(ids.Controller(counter.ControllerId)).counter = counter
	}
	metadata.Witnessed = nil
	c.disk.counter = c.buildCounter()
	if metadata.CounterGap == nil {
		start := hardState.DiskCounter
		hardState.DiskCounter += minCounterGap + c.config.Random.Uint64N(minCounterGap)
		metadata.CounterGap = &peerv1.CounterGap{Start: start, End: hardState.DiskCounter}
	}
	c.witness = witnessState{gap: metadata.CounterGap}
}

func (c *Core) listWitnessed() []*wirev1.DiskCounter {
	var counters []*wirev1.DiskCounter
	for _, peer := range c.peers {
		if peer.counter != nil {
			counters = append(counters, peer.counter)
		}
	}
	return counters
}

func compareIdentities(a, b *wirev1.DiskCounter) int {
	return cmp.Or(cmp.Compare(a.GetClusterEpoch(), b.GetClusterEpoch()), cmp.Compare(a.GetRaftId(), b.GetRaftId()))
}

func (c *Core) recordCounter(sender *peer, counter *wirev1.DiskCounter) {
	if ids.Controller(counter.GetControllerId()) == sender.id &&
		cmp.Or(compareIdentities(counter, sender.counter), cmp.Compare(counter.Counter, sender.counter.GetCounter())) > 0 {
		sender.counter = counter
	}
}

// ObserveRouter takes a router's evidence, whose signatures the driver has verified. Either may be nil.
func (c *Core) ObserveRouter(counter *wirev1.DiskCounter, epoch *wirev1.ClusterEpoch) {
	c.readClock()
	if c.isSuspended() {
		return
	}
	c.observeEpoch(epoch)
	if !c.isSuspended() && !c.isRivalEpoch(epoch) {
		c.checkWitness(counter)
	}
}

func (c *Core) checkWitness(heard *wirev1.DiskCounter) {
	if ids.Controller(heard.GetControllerId()) != c.config.Self {
		return
	}
	own, gap := c.buildCounter(), c.witness.gap
	order := compareIdentities(heard, own)
	if order > 0 || order == 0 && (heard.Counter > own.Counter || gap.Start < heard.Counter && heard.Counter < gap.End) {
		c.discardIdentity(fmt.Sprintf("a witness heard raft_id=%x counter=%d, but this disk started at raft_id=%x counter=%d",
			heard.RaftId, heard.Counter, own.RaftId, gap.Start))
	}
}

// discardIdentity stops voting and serving until the member has rejoined under
// a new Raft ID. The log is kept until then, for a forced recovery.
func (c *Core) discardIdentity(reason string) {
	metadata := c.disk.metadata
	if metadata.RaftId == 0 && !metadata.Admitted {
		return
	}
	c.config.Logger.Warn("this member stops voting and serving until it has rejoined", "reason", reason)
	c.stopRaft()
	metadata.RaftId, metadata.Admitted, metadata.Renewal = 0, false, nil
	c.renewal.renewed = false
	c.joinToken = c.drawNonce()
	c.markMetadataDirty()
}

// verifyDisk starts Raft once enough witnesses have not objected: more peers
// than a bare majority needs, or a bare majority and time for routers.
func (c *Core) verifyDisk() {
	witness := &c.witness
	if witness.verified || c.disk.metadata.RaftId == 0 {
		return
	}
	heardCount := 0
	for _, peer := range c.peers {
		if peer.status.GetRaftId() != 0 {
			heardCount++
		}
	}
	voterCount := c.countVoters(func(*peerv1.Member) bool { return true })
	majority := voterCount/2 + 1
	if heardCount+1 >= majority && !witness.bareMajority {
		witness.bareMajority, witness.bareMajorityAt = true, c.uptime
	}
	// A sole voter has only routers as witnesses, and none on its first start.
	heardAll := heardCount+1 >= voterCount && (heardCount > 0 || witness.gap.Start == 0)
	if heardAll || heardCount >= majority || witness.bareMajority && c.uptime-witness.bareMajorityAt >= witnessWait {
		c.markVerified()
		c.startRaft()
	}
}

func (c *Core) markVerified() {
	c.witness.verified = true
	c.disk.metadata.CounterGap = nil
	c.markMetadataDirty()
}

// isReady reports whether the member serves. After a start, either a renewal
// proves that its state covers all that it served before, or routers have had
// time to object. Peers alone may not have heard the last counter.
func (c *Core) isReady() bool {
	metadata, renewal := c.disk.metadata, &c.renewal
	switch {
	case !metadata.Admitted || metadata.FenceReason != "":
		return false
	case !renewal.renewed:
		return c.uptime >= unknownAgeWait
	case renewal.resumed:
		return c.uptime >= witnessWait
	default:
		return true
	}
}

// DiskCounter returns the counter to announce, unsigned. The pointer changes with the value.
func (c *Core) DiskCounter() *wirev1.DiskCounter { return c.disk.counter }
