package core

// A token expires by cluster time, so it outlives its lifetime if that time stands still or steps back. A member that
// cannot rule this out has every signing key revoked. Until then it serves nothing, and gives no peer its time.
// A revocation needs quorum, so a member without a leader postpones it: one wrong clock must not silence a survivor.
// The cause is stored, so that it outlasts a restart.

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
)

const (
	// maxLostTime is the step back that the slack of a token's lifetime covers.
	maxLostTime = 2 * time.Second
)

type tokenExpiryState struct {
	// servedOrigin is lease.Record.TimeOrigin at the last Flush, and renewedAt the last renewal then.
	servedOrigin time.Time
	renewedAt    clock.Instant
	// requested is the last Effects.RevokeKeys of this process.
	requested uint64
}

// awaitsKeyRevocation reports whether an open revocation keeps this member from serving. If quorum is lost before it commits, it is postponed again.
func (c *Core) awaitsKeyRevocation() bool {
	metadata := c.disk.metadata
	if metadata.KeyRevocation == 0 {
		return false
	}
	return !metadata.IsKeyRevocationPostponable || c.election.leader != raft.None && !c.isCommitBlocked()
}

func (c *Core) requireKeyRevocation(reason string, attributes ...any) {
	c.config.Logger.Warn("earlier sessions could outlive their lifetime, so the signing keys are revoked and devices log in again",
		append([]any{"reason", reason}, attributes...)...)
	metadata := c.disk.metadata
	// After a cold start no other member serves, so this one would be the first to accept the earlier tokens.
	isColdStart := c.election.isLeader && c.time.source != timeFromCluster
	metadata.IsKeyRevocationPostponable = !isColdStart && (metadata.KeyRevocation == 0 || metadata.IsKeyRevocationPostponable)
	metadata.KeyRevocation = c.drawNonce()
	c.markMetadataDirty()
}

// HandleKeysRevoked completes Effects.RevokeKeys.
func (c *Core) HandleKeysRevoked(request uint64) {
	if c.disk.metadata.KeyRevocation == request {
		c.disk.metadata.KeyRevocation = 0
		c.markMetadataDirty()
	}
}

// getSharedTime is getClusterTime for a message to a peer.
func (c *Core) getSharedTime() int64 {
	if c.awaitsKeyRevocation() {
		return 0
	}
	return c.getClusterTime()
}

func exceedsClockError(lost, age time.Duration) bool {
	return lost > maxLostTime+age/lease.DriftDivisor
}

// checkTokenExpiry runs at each Flush, before the driver reads LeaseRecord.
func (c *Core) checkTokenExpiry() {
	state, metadata, origin := &c.tokenExpiry, c.disk.metadata, c.LeaseRecord().TimeOrigin
	if !origin.IsZero() {
		if lost := state.servedOrigin.Sub(origin); exceedsClockError(lost, c.now.Sub(state.renewedAt)) {
			metadata.TimeStepBackNs = int64(lost)
			c.markMetadataDirty()
		}
		if state.servedOrigin, state.renewedAt = origin, c.now; c.renewal.renewed {
			state.renewedAt = c.renewal.renewedAt
		}
	}
	if metadata.TimeStepBackNs != 0 && c.election.leader != raft.None {
		c.requireKeyRevocation("this controller's cluster time has stepped back", "step", time.Duration(metadata.TimeStepBackNs).Round(time.Millisecond))
		metadata.TimeStepBackNs = 0
	}
}

// requestKeyRevocation runs at each tick.
func (c *Core) requestKeyRevocation() {
	if request := c.disk.metadata.KeyRevocation; request != 0 && request != c.tokenExpiry.requested {
		c.tokenExpiry.requested, c.effects.RevokeKeys = request, request
	}
}

// measureLostTime returns how much more this member's wall clock has counted since the stored renewal
// than a cluster time that is now clusterTime, or 0 if clock error explains that.
func (c *Core) measureLostTime(clusterTime int64) time.Duration {
	stored := c.disk.metadata.Renewal
	wallAge, age := time.Duration(c.config.Clock.Wall().UnixNano()-stored.GetWallNs()), time.Duration(clusterTime-stored.GetTimeNs())
	if stored.GetWallNs() == 0 || !exceedsClockError(wallAge-age, wallAge) {
		return 0
	}
	return wallAge - age
}

func isAheadOf(wall, clusterTime int64) bool { return time.Duration(wall-clusterTime) > maxLostTime }

// contradictsTime reports whether walls are ahead of clusterTime, other than one that two others outvote.
func contradictsTime(walls []int64, clusterTime int64) bool {
	aheadCount := 0
	for _, wall := range walls {
		if isAheadOf(wall, clusterTime) {
			aheadCount++
		}
	}
	return aheadCount > 1 || aheadCount == 1 && len(walls) <= 2
}

// confirmsOutageDuration reports whether walls show that a cold start at their median loses no time. floor is the last known cluster time.
func (c *Core) confirmsOutageDuration(walls []int64, median, floor int64) bool {
	if len(walls) < 2 || median < floor || contradictsTime(walls, median) {
		return false
	}
	// If a clock that is not fast has counted more, cluster time was ahead of the wall clocks before the outage.
	return isAheadOf(c.config.Clock.Wall().UnixNano(), median) || c.measureLostTime(median) == 0
}

// suspectLostTime takes the first cluster time after a reboot.
func (c *Core) suspectLostTime() {
	if lost := c.measureLostTime(c.getClusterTime()); lost != 0 {
		c.disk.metadata.SuspectedLostTimeNs = int64(lost)
		c.markMetadataDirty()
	}
}

// judgeLostTime acts on suspectLostTime, unless the other wall clocks outvote this member's.
func (c *Core) judgeLostTime() {
	suspicion := time.Duration(c.disk.metadata.SuspectedLostTimeNs)
	if suspicion == 0 || c.uptime < witnessWait || c.election.leader == raft.None {
		return
	}
	c.disk.metadata.SuspectedLostTimeNs = 0
	c.markMetadataDirty()
	if contradictsTime(c.listWalls(), c.getClusterTime()) {
		c.requireKeyRevocation("cluster time has counted less than this controller's wall clock since its reboot", "difference", suspicion.Round(time.Millisecond))
	}
}
