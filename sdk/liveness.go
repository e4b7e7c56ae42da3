package sdk

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	clientKeepalive = 10 * time.Second
	hostKeepalive   = time.Second
	// After a ping, a router that stays silent for liveness.probeTimeout is
	// replaced if another one answers. It is disconnected only later, because
	// its circuits cannot be replaced while no controller is reachable.
	minProbeTimeout    = 500 * time.Millisecond
	maxProbeTimeout    = 1500 * time.Millisecond
	clientSilenceLimit = 5 * time.Second
	hostSilenceLimit   = 3 * time.Second
)

// liveness is guarded by connection.mutex. Its times are on clock.ReadProcessClock.
type liveness struct {
	timer *time.Timer
	// probeTimeout derives from the time to connect, which is three round trips.
	probeTimeout time.Duration
	// probeStart is when the oldest ping with no frame after it was sent, or 0.
	probeStart clock.Instant
	// silentChecks counts timer expiries since probeStart. Counting them, and
	// not elapsed time, keeps a pause of this process from condemning the router.
	silentChecks int
	// urgent means that the timer runs for probeTimeout.
	urgent  bool
	hosting bool
}

func (l *liveness) selectKeepaliveInterval() time.Duration {
	if l.hosting {
		return hostKeepalive
	}
	return clientKeepalive
}

func (c *connection) newPing() *wirev1.DeviceMessage {
	ping := &wirev1.Ping{KeepaliveMs: uint32(c.liveness.selectKeepaliveInterval().Milliseconds())}
	return &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Ping{Ping: ping}}
}

func (c *connection) isProbing() bool {
	return c.liveness.probeStart != 0 && c.frames.LastReceived() < c.liveness.probeStart
}

func (c *connection) isUnresponsive() bool { return c.isProbing() && c.liveness.silentChecks > 0 }

// sendPing requires mutex. If isUrgent, the answer is checked for after
// probeTimeout, and otherwise at the next keepalive.
func (c *connection) sendPing(isUrgent bool) {
	state := &c.liveness
	state.urgent = isUrgent
	if !c.isProbing() {
		state.probeStart, state.silentChecks = clock.ReadProcessClock(), 0
	}
	ping := c.newPing()
	c.lastRequest++
	ping.RequestId = c.lastRequest
	_ = c.frames.SendMessage(ping)
	if isUrgent {
		state.timer.Reset(state.probeTimeout)
	} else {
		state.timer.Reset(drawDuration(state.selectKeepaliveInterval(), 0.9, 1))
	}
}

// checkRouterNow checks the router at once, because something is overdue.
func (c *connection) checkRouterNow() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := &c.liveness
	if c.closed || state.urgent || clock.ReadProcessClock().Sub(c.frames.LastReceived()) < suspectDelay/2 {
		return
	}
	c.sendPing(true)
}

// startHosting shortens the keepalive, so that the router withdraws a dead host quickly.
func (c *connection) startHosting() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.liveness.hosting && !c.closed {
		c.liveness.hosting = true
		c.sendPing(true)
	}
}

// checkLiveness is the timer's callback. It also closes a connection that nothing uses.
func (c *connection) checkLiveness() {
	c.mutex.Lock()
	state := &c.liveness
	silenceLimit := clientSilenceLimit
	if state.hosting {
		silenceLimit = hostSilenceLimit
	}
	isSilent := c.isProbing()
	if isSilent {
		state.silentChecks++
	}
	isDead := isSilent && state.silentChecks >= int(silenceLimit/state.probeTimeout)
	isUnused := c.userCount == 0 && len(c.channels) == 0 && len(c.requests) == 0
	switch {
	case c.closed:
	case isDead || isUnused:
		c.frames.Close()
	default:
		c.sendPing(isSilent)
	}
	c.mutex.Unlock()
	if isSilent && !isDead {
		c.client.ingress.replace(c)
	}
}
