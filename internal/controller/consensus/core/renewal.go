package core

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

const (
	// renewalInterval spaces the ReadIndex rounds of an idle member, and the renewals that it stores.
	renewalInterval = 500 * time.Millisecond
	// busyRoundInterval applies while a request is open or the last round is unanswered.
	busyRoundInterval = 100 * time.Millisecond
	// minRoundInterval lets new requests share a round while another is in flight.
	minRoundInterval = 5 * time.Millisecond
	// batchingWriteCount is the number of writes in flight from which minRoundInterval always applies.
	// A round releases its writes together, so they then share fewer messages and fsyncs.
	batchingWriteCount = 32
	// roundTimeout is when an unanswered round is forgotten.
	roundTimeout       = 2 * time.Second
	maxUnappliedRounds = 64
)

// round is one ReadIndex. It proves that a quorum followed the leader after
// sentAt, and that every write acknowledged before sentAt is within required.
type round struct {
	sequence uint64
	sentAt   clock.Instant
	required position
	// leaderTime is the leader's cluster time between sentAt and answeredAt, or 0.
	leaderTime int64
	answeredAt clock.Instant
}

type renewalState struct {
	// nonce keeps a reply to an earlier process from matching a round of this one.
	nonce       uint64
	sequence    uint64
	roundSentAt clock.Instant
	// rounds are unanswered, and unapplied are confirmed. Both are in the order sent.
	rounds, unapplied []round
	// quorumAt is the sentAt of the latest confirmed round.
	quorumAt clock.Instant
	// majorityAt is the last tick at which a majority of voters was reachable, and minorityAt the last at which none was.
	majorityAt, minorityAt clock.Instant
	// roundDuration is how long that round took.
	roundDuration time.Duration

	renewedAt        clock.Instant
	renewed, resumed bool
	storedAt         clock.Instant
	// missed is the time since renewedAt that the monotonic clock did not count.
	missed time.Duration
	// hasRenewedSinceStart proves that the log has caught up with a leader.
	hasRenewedSinceStart bool
}

// loadRenewal resumes the stored lease if the monotonic clock has not restarted.
func (c *Core) loadRenewal() {
	c.renewal = renewalState{nonce: c.drawNonce(), roundSentAt: never, quorumAt: never, majorityAt: never, minorityAt: never, storedAt: never}
	stored := c.disk.metadata.Renewal
	if stored.GetIndex() > c.history.getTail().index {
		c.disk.metadata.Renewal = nil
	} else if stored != nil && stored.BootId == c.config.Clock.BootID() && clock.Instant(stored.InstantNs) <= c.now {
		c.time.origin, c.time.source = stored.TimeNs-stored.InstantNs, timeFromCluster
		c.renewal.renewedAt, c.renewal.renewed, c.renewal.resumed = clock.Instant(stored.InstantNs), true, true
		c.renewal.missed = time.Duration(stored.MissedNs)
	}
}

// resumeAfterReboot derives the stored lease's age from an upper bound on the
// current cluster time. Of several witnesses, the greatest age counts.
func (c *Core) resumeAfterReboot(upperBound int64) {
	renewal, stored := &c.renewal, c.disk.metadata.Renewal
	if stored == nil || upperBound < stored.TimeNs || renewal.renewed && !renewal.resumed {
		return
	}
	renewedAt := c.now.Add(-time.Duration(upperBound - stored.TimeNs))
	if !renewal.renewed || renewedAt < renewal.renewedAt {
		renewal.renewedAt, renewal.renewed, renewal.resumed = renewedAt, true, true
	}
}

func (c *Core) startRound() {
	renewal := &c.renewal
	if c.election.leader == raft.None || c.election.isLeader && c.time.source != timeFromCluster {
		return
	}
	interval := renewalInterval
	switch {
	case c.requests.needsRound && len(renewal.rounds) == 0 && len(c.requests.writes) < batchingWriteCount:
		interval = 0
	case c.requests.needsRound:
		interval = minRoundInterval
	case c.requests.openCount > 0 || len(renewal.rounds) > 0:
		interval = busyRoundInterval
	}
	if c.now.Sub(renewal.roundSentAt) < interval {
		return
	}
	renewal.sequence++
	renewal.roundSentAt, c.requests.needsRound = c.now, false
	renewal.rounds = slices.DeleteFunc(renewal.rounds, func(old round) bool { return c.now.Sub(old.sentAt) >= roundTimeout })
	renewal.rounds = append(renewal.rounds, round{sequence: renewal.sequence, sentAt: c.now})
	c.raft.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), renewal.nonce), renewal.sequence))
}

// findRound returns the index in rounds of a ReadIndex context, or -1.
func (c *Core) findRound(context []byte) int {
	if len(context) != 16 || binary.BigEndian.Uint64(context) != c.renewal.nonce {
		return -1
	}
	sequence := binary.BigEndian.Uint64(context[8:])
	return slices.IndexFunc(c.renewal.rounds, func(candidate round) bool { return candidate.sequence == sequence })
}

func (c *Core) recordLeaderTime(response *raftpb.Message, leaderTime int64) {
	if len(response.Entries) != 1 {
		return
	}
	if i := c.findRound(response.Entries[0].GetData()); i >= 0 {
		c.renewal.rounds[i].leaderTime, c.renewal.rounds[i].answeredAt = leaderTime, c.now
	}
}

func (c *Core) confirmRound(state raft.ReadState) {
	renewal := &c.renewal
	i := c.findRound(state.RequestCtx)
	if i < 0 {
		return
	}
	confirmed := renewal.rounds[i]
	renewal.rounds = slices.Delete(renewal.rounds, 0, i+1)
	if c.now.Sub(confirmed.sentAt) >= roundTimeout {
		return
	}
	if confirmed.leaderTime != 0 {
		c.adjustTime(confirmed.leaderTime, confirmed.sentAt, confirmed.answeredAt)
	}
	confirmed.required = position{state.Index, c.getTerm()}
	renewal.quorumAt = confirmed.sentAt
	renewal.roundDuration = c.now.Sub(confirmed.sentAt)
	renewal.unapplied = append(renewal.unapplied[:min(len(renewal.unapplied), maxUnappliedRounds-1)], confirmed)
	c.observeOutageEnd()
	c.renewLease()
	c.releaseRequests(confirmed)
}

// renewLease restarts the age from the sending of the latest round whose result is served.
func (c *Core) renewLease() {
	renewal, metadata := &c.renewal, c.disk.metadata
	count := 0
	for count < len(renewal.unapplied) && c.hasApplied(renewal.unapplied[count].required) {
		count++
	}
	if count == 0 {
		return
	}
	latest := renewal.unapplied[count-1]
	renewal.unapplied = slices.Delete(renewal.unapplied, 0, count)
	renewal.renewedAt, renewal.renewed, renewal.resumed = latest.sentAt, true, false
	renewal.missed = 0
	renewal.hasRenewedSinceStart = true
	clear(c.routers.timeOrigins)
	if !metadata.Admitted || latest.sentAt.Sub(renewal.storedAt) >= renewalInterval {
		renewal.storedAt, metadata.Admitted = latest.sentAt, true
		metadata.Renewal = &peerv1.Renewal{
			BootId: c.config.Clock.BootID(), InstantNs: int64(latest.sentAt),
			TimeNs: c.time.origin + int64(latest.sentAt), Index: latest.required.index,
			WallNs: c.config.Clock.Wall().UnixNano() - int64(c.now.Sub(latest.sentAt)),
		}
		c.markMetadataDirty()
	}
}

// LeaseRecord returns the input of the local path's decisions.
func (c *Core) LeaseRecord() lease.Record {
	record := lease.Record{Ready: c.isReady(), RenewedAt: c.renewal.renewedAt.Add(-c.renewal.missed), Renewed: c.renewal.renewed, Resumed: c.renewal.resumed}
	if c.time.source != timeUnknown {
		record.TimeOrigin = time.Unix(0, c.time.origin).Add(c.renewal.missed)
	}
	renewal := &c.renewal
	quorumAt := renewal.quorumAt.Add(-renewal.missed)
	record.MajorityUntil = max(renewal.majorityAt, quorumAt).Add(peerTimeout)
	// A stalled disk applies nothing, however long it follows the leader.
	if !c.isDiskStalled() {
		record.ConfirmedUntil = quorumAt.Add(lease.QuorumWindow)
	}
	if renewal.minorityAt < quorumAt {
		record.ElectingUntil = min(record.MajorityUntil, quorumAt.Add(leaderGracePeriod))
	}
	return record
}

// observeMajority runs at each tick.
func (c *Core) observeMajority() {
	if c.hasReachableMajority() {
		c.renewal.majorityAt = c.now
	} else {
		c.renewal.minorityAt = c.now
	}
}

func (c *Core) hasQuorum() bool { return c.raft != nil && c.LeaseRecord().StatusAt(c.now).Quorum }
