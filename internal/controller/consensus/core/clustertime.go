package core

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

const (
	// maxSlew is 0.1% of a tick: 1.2 s over both limits, which is within their slack.
	maxSlew = int64(TickInterval / 1000)
	// timeQueryInterval spaces the questions to witnesses, and bounds a reply's round trip.
	timeQueryInterval = 500 * time.Millisecond
	// maxClockDisagreement is the greatest difference at which two clocks confirm each other.
	maxClockDisagreement = time.Minute
	// minTimeStep is the least offset that is stepped and not left to the slew.
	minTimeStep = time.Second
)

type timeSource uint8

const (
	timeUnknown timeSource = iota
	// timeFromRouters is used locally, but not handed to peers: routers are less trusted.
	timeFromRouters
	timeFromCluster
)

type timeState struct {
	// origin is the cluster time at clock.Instant 0, in Unix nanoseconds.
	origin int64
	source timeSource

	queryNonce  uint64
	querySentAt clock.Instant
	// hasWallConflict means that a cold start waits, because its only two wall clocks disagree.
	hasWallConflict bool
}

// getClusterTime returns the time to hand to peers in Unix nanoseconds, or 0.
func (c *Core) getClusterTime() int64 {
	if c.time.source != timeFromCluster {
		return 0
	}
	return c.time.origin + int64(c.now)
}

// adjustTime takes a peer's cluster time, read between sentAt and answeredAt.
// An estimate that is consistent with it does not move.
func (c *Core) adjustTime(peerTime int64, sentAt, answeredAt clock.Instant) {
	lowest, highest := peerTime-int64(answeredAt), peerTime-int64(sentAt)
	c.addMissedTime(min(c.renewal.missed, time.Duration(lowest-c.time.origin)))
	if c.time.source != timeFromCluster {
		c.time.origin, c.time.source = lowest+(highest-lowest)/2, timeFromCluster
		c.resumeAfterReboot(highest + int64(c.now))
		c.suspectLostTime()
	}
	c.time.origin = min(max(c.time.origin, lowest), highest)
	c.applyTimeStep()
}

// observePeerTime steps cluster time forward over what the monotonic clock did not count, before this member
// can hand it out as leader. A second peer, the wall clock or the sender's count of ticks must confirm the sender's time, so that no
// step of a single clock moves cluster time. A router cannot, because it may have its time from the sender.
func (c *Core) observePeerTime(sender *peer, peerTime int64, peerUptime time.Duration) {
	if sender.timeOrigin = 0; peerTime != 0 {
		sender.timeOrigin = peerTime - int64(c.now)
	}
	isAhead := sender.timeOrigin >= c.time.origin+int64(minTimeStep)
	if c.time.source == timeFromCluster && peerTime != 0 && !isAhead {
		sender.uptimeOrigin = peerTime - int64(peerUptime)
	}
	// An unapplied entry may be a step of cluster time, which is no missed time.
	if c.time.source != timeFromCluster || !isAhead || c.served.Index < c.disk.hardState.Commit {
		return
	}
	// Lost ticks and a restart of the sender only lower what its uptime confirms.
	confirmed := max(c.config.Clock.Wall().UnixNano(), sender.uptimeOrigin+int64(peerUptime)) - int64(c.now)
	for _, other := range c.peers {
		if other != sender && c.hasRecentStatus(other) {
			confirmed = max(confirmed, other.timeOrigin)
		}
	}
	missed := time.Duration(min(confirmed, sender.timeOrigin) - c.time.origin)
	if missed < minTimeStep {
		return
	}
	c.config.Logger.Warn("cluster time is behind that of the peers, and steps forward", "missed", missed.Round(time.Millisecond))
	c.addMissedTime(missed)
	// These rounds may be older than their sentAt says.
	c.renewal.rounds, c.renewal.unapplied, c.requests.needsRound = nil, nil, true
}

// confirmMissedTime hands peers the missed time that routers have shown, as far as the median wall
// clock confirms it. The next renewal would otherwise drop it, and step the served time back.
func (c *Core) confirmMissedTime() {
	if c.renewal.missed < minTimeStep {
		return
	}
	if confirmed := min(c.renewal.missed, -c.measureTimeOffset()); confirmed >= minTimeStep {
		c.addMissedTime(confirmed)
	}
}

// addMissedTime adds missed, if positive, to timeState.origin and the lease's age, and deducts it from renewalState.missed.
func (c *Core) addMissedTime(missed time.Duration) {
	if missed <= 0 {
		return
	}
	renewal := &c.renewal
	c.time.origin += int64(missed)
	renewal.renewedAt, renewal.missed = renewal.renewedAt.Add(-missed), max(renewal.missed-missed, 0)
	if stored := c.disk.metadata.Renewal; stored != nil {
		stored.InstantNs, stored.MissedNs = stored.InstantNs-int64(missed), int64(renewal.missed)
		c.markMetadataDirty()
	}
}

func (c *Core) tickTime() {
	if c.time.source == timeFromCluster {
		if c.election.isLeader {
			c.slewTime()
		}
		return
	}
	if c.election.isLeader {
		c.coldStartTime()
	}
	if c.time.source == timeFromCluster || c.time.queryNonce != 0 && c.now.Sub(c.time.querySentAt) < timeQueryInterval {
		return
	}
	c.time.queryNonce, c.time.querySentAt = c.drawNonce(), c.now
	for _, peer := range c.peers {
		c.sendMessage(peer, &peerv1.Message{Body: &peerv1.Message_TimeRequest{TimeRequest: &peerv1.TimeRequest{Nonce: c.time.queryNonce}}})
	}
	// Later answers can only raise the age, so the question is repeated while more routers reconnect.
	if c.time.source == timeUnknown || c.uptime < witnessWait {
		c.queryRouters()
	}
}

func (c *Core) answerTimeRequest(sender *peer, request *peerv1.TimeRequest) {
	if request.GetBarrier() {
		sender.lane.receivedNonce = request.Nonce
		return
	}
	c.sendMessage(sender, &peerv1.Message{
		Body: &peerv1.Message_TimeReply{TimeReply: &peerv1.TimeReply{Nonce: request.GetNonce(), WallMs: c.config.Clock.Wall().UnixMilli()}},
	})
}

func (c *Core) handleTimeReply(sender *peer, reply *peerv1.TimeReply, peerTime int64) {
	sender.lane.observeReply(reply.GetNonce())
	if c.time.source == timeFromCluster || reply.GetNonce() != c.time.queryNonce || c.now.Sub(c.time.querySentAt) > timeQueryInterval {
		return
	}
	if peerTime == 0 {
		sender.lacksTimeAt, sender.wallMs = c.now, reply.WallMs
		return
	}
	c.adjustTime(peerTime, c.time.querySentAt, c.now)
}

// adoptRouterTime takes an upper bound on timeState.origin.
func (c *Core) adoptRouterTime(origin int64) {
	if c.time.source == timeFromCluster {
		return
	}
	current := origin + int64(c.now)
	if current < c.disk.metadata.Renewal.GetTimeNs() || c.time.source == timeFromRouters && origin <= c.time.origin {
		return
	}
	c.time.origin, c.time.source = origin, timeFromRouters
	c.resumeAfterReboot(current)
}

// selectMedian returns the lower median of wall clocks. A time too low is
// bounded by the stored renewal, while one too high would expire certificates.
func selectMedian(walls []int64) int64 {
	slices.Sort(walls)
	return walls[(len(walls)-1)/2]
}

// advanceWall returns, in Unix nanoseconds, what a wall clock that showed wallMs at readAt shows now.
func (c *Core) advanceWall(wallMs int64, readAt clock.Instant) int64 {
	return wallMs*int64(time.Millisecond) + int64(c.now.Sub(readAt))
}

// confirmEachOther compares two times in Unix nanoseconds.
func confirmEachOther(a, b int64) bool { return time.Duration(a-b).Abs() < maxClockDisagreement }

// listWalls returns the wall clocks of this member and its reachable peers, in Unix nanoseconds.
func (c *Core) listWalls() []int64 {
	walls := append(make([]int64, 0, 8), c.config.Clock.Wall().UnixNano())
	for _, peer := range c.peers {
		if c.hasRecentStatus(peer) {
			walls = append(walls, c.advanceWall(peer.status.WallMs, peer.heardAt))
		}
	}
	return walls
}

// measureTimeOffset returns cluster time minus the median wall clock, or 0 if cluster time is unknown.
func (c *Core) measureTimeOffset() time.Duration {
	if c.time.source != timeFromCluster {
		return 0
	}
	return time.Duration(c.getClusterTime() - selectMedian(c.listWalls()))
}

func (c *Core) slewTime() {
	c.time.origin -= min(max(int64(c.measureTimeOffset()), -maxSlew), maxSlew)
}

// PlanTimeStep returns how far a KindStepTime request would move cluster time, and the
// resulting time. The caller's wall clock and a majority of the controllers' must confirm it.
func (c *Core) PlanTimeStep(callerWall time.Time) (step time.Duration, target time.Time, err error) {
	c.readClock()
	for _, controller := range c.served.Controllers {
		peer := c.findPeer(ids.Controller(controller.Id))
		// A member that missed the step would judge tokens and expire request IDs by the old time.
		if peer != nil && !c.isReachable(peer) {
			return 0, time.Time{}, apierror.New(apierror.Conflict, "a step needs every controller, and %q is unreachable", controller.Name)
		}
	}
	walls := c.listWalls()
	median, controllerCount := selectMedian(walls), len(walls)
	confirmingCount := len(slices.DeleteFunc(walls, func(wall int64) bool { return !confirmEachOther(wall, median) }))
	target = time.Unix(0, median).UTC()
	step = -c.measureTimeOffset()
	switch {
	case confirmingCount <= controllerCount/2:
		err = apierror.New(apierror.Conflict, "only %d of %d wall clocks are within %s of their median=%s; synchronize them first",
			confirmingCount, controllerCount, maxClockDisagreement, target.Format(time.RFC3339))
	case callerWall.Sub(target).Abs() >= maxClockDisagreement:
		err = apierror.New(apierror.Conflict, "the caller's wall clock shows %s and the controllers' %s, expected a difference below %s",
			callerWall.UTC().Format(time.RFC3339), target.Format(time.RFC3339), maxClockDisagreement)
	case step.Abs() < minTimeStep:
		step = 0
	case step < 0:
		err = apierror.New(apierror.Conflict, "cluster time is ahead of the wall clocks by offset=%s, and a step back would extend sessions; "+
			"it slews back by 3.6s an hour", -step.Round(time.Second))
	}
	return step, target, err
}

// applyTimeStep keeps cluster time at or after the last committed step.
func (c *Core) applyTimeStep() {
	if c.time.source == timeFromCluster && c.served.SteppedToMs != 0 {
		c.time.origin = max(c.time.origin, c.served.SteppedToMs*int64(time.Millisecond)-int64(c.now))
	}
}

// coldStartTime sets cluster time once no reachable controller knows it.
func (c *Core) coldStartTime() {
	// A cluster's first start has no witness to wait for.
	isRestart := !c.witness.isFirstStart() || c.disk.metadata.Epoch != nil
	if isRestart && c.uptime < witnessWait || c.countSpareVoters(nil) < 0 {
		return
	}
	walls, mayKnowTime := []int64{c.config.Clock.Wall().UnixNano()}, false
	for _, peer := range c.peers {
		if c.now.Sub(peer.lacksTimeAt) <= 2*timeQueryInterval {
			walls = append(walls, c.advanceWall(peer.wallMs, peer.lacksTimeAt))
		} else if c.isReachable(peer) {
			mayKnowTime = true
		}
	}
	// More answers can prevent a step, but a peer that gives none delays the start only briefly.
	if c.uptime-c.election.electedAt < witnessWait && (mayKnowTime || isRestart && len(walls) < min(3, len(c.served.Controllers))) {
		return
	}
	start := selectMedian(walls)
	// Where a third wall clock exists, a single wrong one must not decide.
	isUnconfirmed := len(walls) == 1 && c.countVoters(isAnyMember) > 1 || len(walls) == 2 && !confirmEachOther(walls[0], walls[1])
	c.time.hasWallConflict = isUnconfirmed && c.time.source == timeUnknown && len(c.served.Controllers) >= 3
	if c.time.hasWallConflict {
		return
	}
	// A restored directory holds no renewal.
	floor := max(c.disk.metadata.Renewal.GetTimeNs(), c.served.LastWrite.GetTimeMs()*int64(time.Millisecond))
	isWitnessed := !isUnconfirmed && c.confirmsOutageDuration(walls, start, floor)
	// A clock below floor is wrong. One that confirms it can move the start forward by less than maxClockDisagreement.
	if i, _ := slices.BinarySearch(walls, floor); start < floor && i < len(walls) && confirmEachOther(walls[i], start) {
		start = walls[i]
	}
	if routerTime := c.time.origin + int64(c.now); c.time.source == timeFromRouters &&
		(len(walls) < 3 || confirmEachOther(routerTime, start)) {
		start = routerTime
	}
	if isRestart && !isWitnessed && c.time.source != timeFromRouters {
		c.requireKeyRevocation("no router or second wall clock confirms how long the cluster was off")
	}
	c.time.origin, c.time.source = max(start, floor)-int64(c.now), timeFromCluster
	c.config.Logger.Info("cluster time started", "time", time.Unix(0, c.getClusterTime()).UTC())
}
