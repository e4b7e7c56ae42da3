package core

// A token expires by cluster time, so it outlives its lifetime if that time stands still or steps back. A member that
// cannot rule this out has every signing key revoked. Until then it serves nothing, and gives no peer its time.
// A revocation needs quorum, so a member without a leader postpones it: one wrong clock must not silence a survivor.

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
	// stepBack is the last step back of servedOrigin for which no revocation has been required yet.
	stepBack time.Duration
	// wallSuspicion is how far this member's wall clock found cluster time behind after a reboot, until the peers' clocks have had their say.
	wallSuspicion time.Duration
}

func (c *Core) awaitsKeyRevocation() bool { return c.disk.metadata.KeyRevocation != 0 }

func (c *Core) requireKeyRevocation(reason string, attributes ...any) {
	c.config.Logger.Warn("earlier sessions could outlive their lifetime, so the signing keys are revoked and devices log in again",
		append([]any{"reason", reason}, attributes...)...)
	c.disk.metadata.KeyRevocation = c.drawNonce()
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
	state, origin := &c.tokenExpiry, c.LeaseRecord().TimeOrigin
	if !origin.IsZero() {
		if lost := state.servedOrigin.Sub(origin); exceedsClockError(lost, c.now.Sub(state.renewedAt)) {
			state.stepBack = lost
		}
		if state.servedOrigin, state.renewedAt = origin, c.now; c.renewal.renewed {
			state.renewedAt = c.renewal.renewedAt
		}
	}
	if state.stepBack != 0 && c.election.leader != raft.None {
		c.requireKeyRevocation("this controller's cluster time has stepped back", "step", state.stepBack.Round(time.Millisecond))
		state.stepBack = 0
	}
}

// requestKeyRevocation runs at each tick.
func (c *Core) requestKeyRevocation() {
	if request := c.disk.metadata.KeyRevocation; request != 0 && request != c.tokenExpiry.requested {
		c.tokenExpiry.requested, c.effects.RevokeKeys = request, request
	}
}

// suspectLostTime compares the first cluster time after a reboot with what the wall clock has counted since the stored renewal.
func (c *Core) suspectLostTime() {
	stored := c.disk.metadata.Renewal
	if stored.GetWallNs() == 0 {
		return
	}
	wallAge, age := time.Duration(c.config.Clock.Wall().UnixNano()-stored.WallNs), time.Duration(c.getClusterTime()-stored.TimeNs)
	if exceedsClockError(wallAge-age, wallAge) {
		c.tokenExpiry.wallSuspicion = wallAge - age
	}
}

// judgeLostTime acts on suspectLostTime, unless most wall clocks contradict this member's.
func (c *Core) judgeLostTime() {
	suspicion := c.tokenExpiry.wallSuspicion
	if suspicion == 0 || c.uptime < witnessWait || c.election.leader == raft.None {
		return
	}
	c.tokenExpiry.wallSuspicion = 0
	walls, aheadCount := c.listWalls(), 0
	for _, wall := range walls {
		if time.Duration(wall-c.getClusterTime()) > maxLostTime {
			aheadCount++
		}
	}
	if 2*aheadCount >= len(walls) {
		c.requireKeyRevocation("cluster time has counted less than this controller's wall clock since its reboot", "difference", suspicion.Round(time.Millisecond))
	}
}
