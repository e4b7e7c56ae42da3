package core

import (
	"cmp"
	"fmt"
	"slices"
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
	// maxCounterGaps bounds Metadata.CounterGaps for a member that keeps restarting unverified.
	maxCounterGaps = 64
)

// witnessState tracks whether this disk has lost writes that others have heard of.
type witnessState struct {
	// gaps outlives Metadata.CounterGaps, so that a late witness still counts. It is never empty.
	gaps []*peerv1.CounterGap
	// start is the counter with which this process found the disk.
	start *wirev1.DiskCounter
	// vouched means that the operator has attested that the disk is no old copy. No witness
	// can, because the member may have made later writes while that witness was cut off.
	vouched bool
	// isRolledBack means that a witness or the leader has heard of a write that this disk lacks.
	isRolledBack bool
	// verified means that the member may vote.
	verified bool
	// needsNoTestimony means that no peer can hold a write that the member has forgotten: it has none, or its Raft ID is new.
	needsNoTestimony bool
	// bareMajorityAt is the uptime at which enough peers for a quorum had been heard, if hasBareMajority.
	bareMajorityAt  time.Duration
	hasBareMajority bool
	// listeningSince is the uptime from which routers could connect. It is negative if they could during the replay.
	listeningSince time.Duration
}

// isFirstStart reports whether the disk has never been verified, and so holds no vote or acknowledgement.
func (w *witnessState) isFirstStart() bool { return w.gaps[0].Start == 0 }

// loadWitnesses skips a random range of counters. Otherwise new writes on an
// old disk would soon reach the value that a late witness shows.
func (c *Core) loadWitnesses() {
	metadata, hardState := c.disk.metadata, c.disk.hardState
	for _, counter := range metadata.Witnessed {
		c.findOrAddPeer(ids.Controller(counter.ControllerId)).counter = counter
	}
	metadata.Witnessed = nil
	gap := &peerv1.CounterGap{Start: hardState.DiskCounter, End: hardState.DiskCounter + minCounterGap + c.config.Random.Uint64N(minCounterGap)}
	if len(metadata.CounterGaps) >= maxCounterGaps {
		metadata.CounterGaps = slices.Delete(metadata.CounterGaps, 1, 2)
	}
	metadata.CounterGaps = append(metadata.CounterGaps, gap)
	c.witness = witnessState{gaps: metadata.CounterGaps}
	c.disk.counter = c.buildCounter()
	c.witness.start = c.disk.counter
	hardState.DiskCounter = gap.End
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

func compareCounters(a, b *wirev1.DiskCounter) int {
	return cmp.Or(compareIdentities(a, b), cmp.Compare(a.GetCounter(), b.GetCounter()))
}

func (c *Core) recordCounter(sender *peer, counter *wirev1.DiskCounter) {
	if ids.Controller(counter.GetControllerId()) != sender.id {
		return
	}
	if compareCounters(counter, sender.counter) > 0 {
		sender.counter = counter
		if member := c.findMember(sender.id); member != nil && !member.Learner {
			c.recordPeerWrite()
		}
	}
	if counter.Voting && compareCounters(counter, sender.votingCounter) > 0 {
		sender.votingCounter = counter
	}
}

// checkWitness takes the greatest counter that a witness has ever heard from this
// member, and the last voting counter that it has heard since its own start. Either may be nil.
func (c *Core) checkWitness(greatest, voting *wirev1.DiskCounter) {
	for _, heard := range []*wirev1.DiskCounter{greatest, voting} {
		if c.lacksCounter(heard) {
			c.witness.isRolledBack = true
			c.discardIdentity(fmt.Sprintf("a witness heard raft_id=%x counter=%d, but this disk started at raft_id=%x counter=%d",
				heard.RaftId, heard.Counter, c.disk.metadata.RaftId, c.witness.gaps[0].Start))
			return
		}
	}
}

// lacksCounter reports whether heard is of a write that this disk has lost.
func (c *Core) lacksCounter(heard *wirev1.DiskCounter) bool {
	if ids.Controller(heard.GetControllerId()) != c.config.Self {
		return false
	}
	own, gaps := c.buildCounter(), c.witness.gaps
	// In an epoch that this process has entered, its counter exceeds those that the disk has lost. Until it rejoins, its start is what counts.
	isOfThisProcess := gaps[len(gaps)-1].End <= heard.Counter && heard.Counter <= own.Counter
	if hasEnteredEpoch := own.RaftId == 0 && own.ClusterEpoch > c.witness.start.ClusterEpoch; hasEnteredEpoch && !isOfThisProcess {
		own = c.witness.start
	}
	isSkipped := func(gap *peerv1.CounterGap) bool { return gap.Start < heard.Counter && heard.Counter < gap.End }
	return compareCounters(heard, own) > 0 || compareIdentities(heard, own) == 0 && slices.ContainsFunc(gaps, isSkipped)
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

// SetListeningTime says for how long routers have been able to connect. ObserveRouter must have had all their reports.
func (c *Core) SetListeningTime(duration time.Duration) {
	c.witness.listeningSince = c.uptime - duration
}

// isReady reports whether the member serves. After a start, either a renewal
// proves that its state covers all that it served before, or routers have had
// time to object. Peers alone may not have heard the last counter.
func (c *Core) isReady() bool {
	metadata, renewal := c.disk.metadata, &c.renewal
	switch {
	case !metadata.Admitted || metadata.FenceReason != "" || c.awaitsKeyRevocation():
		return false
	case !renewal.renewed:
		return c.uptime >= unknownAgeWait
	case renewal.resumed:
		return c.uptime-c.witness.listeningSince >= witnessWait
	default:
		return true
	}
}

// DiskCounter returns the counter to announce, unsigned. The pointer changes with the value.
func (c *Core) DiskCounter() *wirev1.DiskCounter { return c.disk.counter }
