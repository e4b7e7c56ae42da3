package routerselect

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/version"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// probeMargin is the least time beyond the round trip that the answer to a ping or a SYN may take.
	// It can be short, because a device moves only if another router answers first.
	probeMargin = 100 * time.Millisecond
	// ReplyMargin is the least time after which the reply to a handshake, a request or an open is late.
	ReplyMargin = 250 * time.Millisecond
	// OverdueMargin is the least silence of a router that causes a ping.
	OverdueMargin = 60 * time.Millisecond
	// A router that passes nothing on gets checkBurst such pings, and then one in each checkInterval.
	checkInterval = 2 * time.Second
	checkBurst    = 3
)

// keepalive is the part of an Attachment that finds out whether its router answers.
type keepalive struct {
	timer          clock.Timer
	detector       liveness.Detector
	detectorConfig liveness.Config
	// isAwaited says that something that the router should have sent is overdue.
	isAwaited bool
	// suspectAt is when the detector last began to suspect the router, and recoveredAt when that ended or the first
	// Welcome arrived.
	suspectAt, recoveredAt clock.Instant
	// ping is the newest, sent at pingedAt. pingID is its request ID, or 0 once it is answered.
	ping     *wirev1.Ping
	pingID   uint64
	pingedAt clock.Instant
	// silenceBeforePing is for how long the router had not been heard at pingedAt.
	silenceBeforePing time.Duration
	// backlogEndsAt is when the router can have read what was sent while its last late ping waited.
	backlogEndsAt clock.Instant
	// checksRepaidAt is when the router may again get checkBurst pings.
	checksRepaidAt clock.Instant
	// replaceAt is when the connection is replaced, unless the newest ping is answered before. It is 0 except after a sleep or idleness.
	replaceAt clock.Instant
}

// Latency returns the round trips that pings have measured.
func (k *keepalive) Latency() *liveness.Estimator { return &k.detector.Latency }

// ReceivedAt returns when the router was last heard.
func (k *keepalive) ReceivedAt() clock.Instant { return k.detector.ReceivedAt() }

// HasPendingPing reports whether the newest ping is unanswered.
func (k *keepalive) HasPendingPing() bool { return k.pingID != 0 }

// HasUnreadFrames reports whether the newest ping has missed its round trip, and so still waits in the connection or at the router.
// Neither loses a frame, so a copy or a probe would only wait behind it.
func (k *keepalive) HasUnreadFrames(now clock.Instant) bool {
	return k.pingID != 0 && now.Sub(k.pingedAt) > k.detector.Latency.Minimum()+testMargin
}

// IsSuspect reports whether the router has left a ping unanswered for too long.
func (k *keepalive) IsSuspect() bool { return k.detector.State() != liveness.Alive }

// isPingLate reports whether the newest ping is unanswered for longer than the line explains.
func (k *keepalive) isPingLate(now clock.Instant) bool {
	return k.pingID != 0 && now.Sub(k.pingedAt) > k.detector.Latency.Minimum()+ReplyMargin
}

// recordBacklog runs when the newest ping is answered, or is replaced by another.
func (k *keepalive) recordBacklog(now clock.Instant) {
	if k.isPingLate(now) {
		k.backlogEndsAt = now.Add(now.Sub(k.pingedAt))
	}
}

// IsBacklogged reports whether the router may not have read what the device has sent.
func (k *keepalive) IsBacklogged(now clock.Instant) bool {
	return k.isPingLate(now) || now < k.backlogEndsAt
}

// IsLate reports whether the router was short of processor time at its last Welcome.
func (a *Attachment) IsLate() bool { return a.welcome.GetIsLate() }

func (a *Attachment) sendPing(now clock.Instant) {
	a.recordBacklog(now)
	a.ping = &wirev1.Ping{KeepaliveMs: uint32(a.selectKeepalive(now).Milliseconds()), Watch: a.selector.needs.WatchesViews()}
	a.ping.SavedRootId = uint64(a.selector.needs.GetSavedRootID())
	if a.lastRequestID == 0 {
		a.ping.Version = version.Number
	}
	a.drawIdleInterval()
	a.lastRequestID++
	a.pingID = a.lastRequestID
	a.pingedAt, a.silenceBeforePing = now, now.Sub(a.detector.ReceivedAt())
	a.checksRepaidAt = max(now, a.checksRepaidAt).Add(checkInterval)
	a.sendMessage(&wirev1.DeviceMessage{RequestId: a.pingID, Body: &wirev1.DeviceMessage_Ping{Ping: a.ping}})
	a.scheduleTimer()
}

func (a *Attachment) drawIdleInterval() {
	a.detectorConfig.IdleInterval = a.selector.DrawDuration(a.computeKeepalive(), 0.9, 1)
}

// RequestWelcome pings the router, unless a ping is unanswered.
func (a *Attachment) RequestWelcome(now clock.Instant) {
	if a.pingID == 0 {
		a.sendPing(now)
	}
	a.Expect(now)
}

// computeNextCheckTime returns the earliest time of a ping for something overdue. Without a limit,
// the pings of the devices that wait for a saturated router take the processor time that they wait for.
func (a *Attachment) computeNextCheckTime() clock.Instant {
	if a.selector.config.IngressCheckInterval > 0 && a.load.Delay(a.pingedAt) == 0 {
		return 0
	}
	return max(a.checksRepaidAt.Add(-checkBurst*checkInterval), min(a.backlogEndsAt, a.pingedAt.Add(2*checkInterval)))
}

// Expect has the router checked, because something is overdue.
func (a *Attachment) Expect(now clock.Instant) {
	a.RecordReceipt(now, a.conn.LastReceived())
	a.expectBy(now, a.detector.ReceivedAt().Add(OverdueMargin))
}

// expectBy has the router checked unless it is heard by deadline.
func (a *Attachment) expectBy(now, deadline clock.Instant) {
	if a.IsSuspect() && !a.isAwaited {
		a.selector.Invalidate(now)
	}
	a.isAwaited = true
	a.detector.Expect(max(now, deadline, a.computeNextCheckTime()))
	a.scheduleTimer()
}

// RecordReceipt records that a byte arrived at receivedAt.
func (a *Attachment) RecordReceipt(now, receivedAt clock.Instant) {
	if receivedAt <= a.detector.ReceivedAt() {
		return
	}
	if a.IsSuspect() {
		a.recoveredAt = now
		a.selector.invalidateRouters(now)
	}
	a.detector.Receive(receivedAt)
	a.isAwaited = false
	a.scheduleTimer()
}

// computePingDeadline returns when a ping is due although the router is heard.
// Only a ping keeps the beacon fresh and learns of new addresses.
func (a *Attachment) computePingDeadline() clock.Instant {
	return a.pingedAt.Add(a.computeKeepalive() + protocol.KeepaliveGrace/3)
}

// computeCheckDeadline returns when the router's silence is too long for a pending request or for
// Config.IngressCheckInterval, or clock.Never.
func (a *Attachment) computeCheckDeadline() clock.Instant {
	deadline := clock.Never
	heardAt := a.detector.ReceivedAt()
	if interval := a.selector.config.IngressCheckInterval; !a.isAwaited && interval > 0 && a.CircuitCount > 0 && len(a.selector.routers) > 1 {
		deadline = heardAt.Add(min(max(interval, probeMargin), protocol.DeviceKeepalive))
	}
	if !a.isAwaited && a.requests.Len() > 0 {
		deadline = min(deadline, heardAt.Add(ReplyMargin))
	}
	return deadline
}

func (a *Attachment) scheduleTimer() {
	a.selector.Timers.Schedule(&a.timer, min(a.detector.Deadline(), a.computePingDeadline(), a.computeCheckDeadline()))
}

func (a *Attachment) handleTimer(now clock.Instant) {
	a.RecordReceipt(now, a.conn.LastReceived())
	if now >= a.computeCheckDeadline() {
		a.Expect(now)
	}
	wasSuspect := a.IsSuspect()
	a.detector.Grace = a.selector.Timers.Lateness.Grace(now)
	// A ping that has just left serves the detector too.
	isPinging := a.pingID != 0 && !a.isPingLate(now)
	if a.detector.Check(now) && !isPinging || now >= a.computePingDeadline() {
		a.sendPing(now)
		a.selector.alignIdlePings(now)
	}
	a.scheduleTimer()
	if a.detector.State() == liveness.Dead {
		a.Disconnect(now, a.newSilenceError())
	} else if a.IsSuspect() && !wasSuspect {
		a.suspectAt = now
		a.selector.invalidateRouters(now)
	}
}

func (a *Attachment) newSilenceError() error {
	return apierror.New(apierror.Unavailable, "router %q does not answer", a.router.Name)
}
