package core

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

const (
	// maxSlew is 0.1% of a tick: 1.2 s over both limits, which is within their slack.
	maxSlew = int64(TickInterval / 1000)
	// timeQueryInterval spaces the questions to witnesses, and bounds a reply's round trip.
	timeQueryInterval = 500 * time.Millisecond
	// maxRouterDisagreement is how far routers may move a cold start from three or more wall clocks.
	maxRouterDisagreement = int64(time.Minute)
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

	queryNonce      uint64
	querySentAt     clock.Instant
	queryingRouters bool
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
	if c.time.source != timeFromCluster {
		c.time.origin, c.time.source = lowest+(highest-lowest)/2, timeFromCluster
		c.resumeAfterReboot(highest + int64(c.now))
	}
	c.time.origin = min(max(c.time.origin, lowest), highest)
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
	if !c.time.queryingRouters && (c.time.source == timeUnknown || c.uptime < witnessWait) {
		c.time.queryingRouters, c.effects.QueryRouters = true, true
	}
}

func (c *Core) answerTimeRequest(sender *peer, request *peerv1.TimeRequest) {
	c.sendMessage(sender, &peerv1.Message{
		TimeNs: c.getClusterTime(),
		Body:   &peerv1.Message_TimeReply{TimeReply: &peerv1.TimeReply{Nonce: request.GetNonce(), WallMs: c.config.Clock.Wall().UnixMilli()}},
	})
}

func (c *Core) handleTimeReply(sender *peer, reply *peerv1.TimeReply, peerTime int64) {
	if c.time.source == timeFromCluster || reply.GetNonce() != c.time.queryNonce || c.now.Sub(c.time.querySentAt) > timeQueryInterval {
		return
	}
	if peerTime == 0 {
		sender.lacksTimeAt, sender.wallMs = c.now, reply.WallMs
		return
	}
	c.adjustTime(peerTime, c.time.querySentAt, c.now)
}

// HandleRouterTime completes Effects.QueryRouters. upperBound is at least the
// cluster time at answeredAt, or the zero Time if no router knows it.
func (c *Core) HandleRouterTime(upperBound time.Time, answeredAt clock.Instant) {
	c.readClock()
	c.time.queryingRouters = false
	if upperBound.IsZero() || c.time.source == timeFromCluster {
		return
	}
	origin := upperBound.UnixNano() - int64(answeredAt)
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

func (c *Core) slewTime() {
	walls := append(make([]int64, 0, 8), c.config.Clock.Wall().UnixNano())
	for _, peer := range c.peers {
		if c.isReachable(peer) {
			walls = append(walls, c.advanceWall(peer.status.WallMs, peer.heardAt))
		}
	}
	c.time.origin += min(max(selectMedian(walls)-c.getClusterTime(), -maxSlew), maxSlew)
}

// coldStartTime sets cluster time once no reachable controller knows it.
func (c *Core) coldStartTime() {
	// A cluster's first start has no witness to wait for.
	isRestart := c.witness.gap.Start != 0 || c.disk.metadata.Epoch != nil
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
	if routerTime := c.time.origin + int64(c.now); c.time.source == timeFromRouters &&
		(len(walls) < 3 || max(routerTime-start, start-routerTime) < maxRouterDisagreement) {
		start = routerTime
	}
	c.time.origin, c.time.source = max(start, c.disk.metadata.Renewal.GetTimeNs())-int64(c.now), timeFromCluster
	c.config.Logger.Info("cluster time started", "time", time.Unix(0, c.getClusterTime()).UTC())
}
