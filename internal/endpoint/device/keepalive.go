package device

import (
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/version"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// reconcile brings a ready attachment's health and ping settings up to date.
func (a *Attachment) reconcile(now clock.Instant) {
	a.recordReceipt(now, a.conn.LastReceived())
	if a.announced != a.selectPingSettings() {
		a.sendPing(now)
		a.scheduleTimer()
	}
	a.machine.wakeBy(a.computeHealthDeadline(now))
}

func (a *Attachment) requestWelcome(now clock.Instant) {
	if a.pingID == 0 {
		a.sendPing(now)
	}
	a.expect(now)
}

func (a *Attachment) selectPingSettings() pingSettings {
	m := a.machine
	settings := pingSettings{keepalive: protocol.DeviceKeepalive, isWatching: len(m.view.watchers) > 0}
	if m.listeners.Len() > 0 {
		settings.keepalive = hostKeepalive
	}
	return settings
}

func (a *Attachment) sendPing(now clock.Instant) {
	a.announced = a.selectPingSettings()
	a.detectorConfig.IdleInterval = a.machine.drawDuration(a.announced.keepalive, 0.9, 1)
	ping := &wirev1.Ping{KeepaliveMs: uint32(a.announced.keepalive.Milliseconds()), Watch: a.announced.isWatching}
	if a.lastRequestID == 0 {
		ping.Version = version.Number
	}
	a.lastRequestID++
	a.pingID = a.lastRequestID
	a.pingedAt = now
	a.checksRepaidAt = max(now, a.checksRepaidAt).Add(checkInterval)
	a.sendMessage(&wirev1.DeviceMessage{RequestId: a.pingID, Body: &wirev1.DeviceMessage_Ping{Ping: ping}})
}

// computeNextCheckTime returns the earliest time of a ping for something overdue. Without a limit,
// the pings of the devices that wait for a saturated router take the processor time that they wait for.
func (a *Attachment) computeNextCheckTime() clock.Instant {
	if a.machine.config.IngressCheckInterval > 0 && a.load.Delay(a.pingedAt) == 0 {
		return 0
	}
	return a.checksRepaidAt.Add(-checkBurst * checkInterval)
}

// expect has the router checked, because something is overdue.
func (a *Attachment) expect(now clock.Instant) {
	a.recordReceipt(now, a.conn.LastReceived())
	a.expectBy(now, a.detector.ReceivedAt().Add(overdueMargin))
}

// expectBy has the router checked unless it is heard by deadline.
func (a *Attachment) expectBy(now, deadline clock.Instant) {
	if a.isSuspect && !a.isAwaited {
		a.machine.invalidate(now)
	}
	a.isAwaited = true
	a.detector.Expect(max(now, deadline, a.computeNextCheckTime()))
	a.scheduleTimer()
}

// recordReceipt records that a byte arrived at receivedAt.
func (a *Attachment) recordReceipt(now, receivedAt clock.Instant) {
	if receivedAt <= a.detector.ReceivedAt() {
		return
	}
	a.detector.Receive(receivedAt)
	a.isAwaited = false
	if a.requests.Len() == 0 {
		// An answered ping's timeout would otherwise wake an idle device.
		a.machine.config.Timers.Schedule(&a.timer, a.computeDeadline())
	} else {
		a.machine.config.Timers.ScheduleBy(&a.timer, a.computeCheckDeadline())
	}
	if a.isSuspect {
		a.isSuspect = false
		a.healthyAt = now
		a.machine.invalidate(now)
		a.scheduleTimer()
	}
}

// computePingDeadline returns when a ping is due although the router is heard.
// Only a ping keeps the beacon fresh and learns of new addresses.
func (a *Attachment) computePingDeadline() clock.Instant {
	return a.pingedAt.Add(a.announced.keepalive + protocol.KeepaliveGrace/3)
}

// computeCheckDeadline returns when the router's silence exceeds Config.IngressCheckInterval, or clock.Never.
func (a *Attachment) computeCheckDeadline() clock.Instant {
	m := a.machine
	if m.config.IngressCheckInterval <= 0 || a.isAwaited || a.channels.Len() == 0 || len(m.selection.routers) < 2 {
		return clock.Never
	}
	return a.detector.ReceivedAt().Add(min(max(m.config.IngressCheckInterval, probeMargin), protocol.DeviceKeepalive))
}

func (a *Attachment) computeDeadline() clock.Instant {
	return min(a.detector.Deadline(), a.computePingDeadline(), a.computeCheckDeadline())
}

func (a *Attachment) scheduleTimer() {
	a.machine.config.Timers.ScheduleBy(&a.timer, a.computeDeadline())
}

func (a *Attachment) handleTimer(now clock.Instant) {
	m := a.machine
	a.recordReceipt(now, a.conn.LastReceived())
	if now >= a.computeCheckDeadline() {
		a.expect(now)
	}
	if a.requests.Len() > 0 {
		a.isAwaited = true
		a.detector.Expect(max(now, a.detector.ReceivedAt().Add(replyMargin), a.computeNextCheckTime()))
	}
	a.detector.Grace = m.config.Timers.Lateness.Grace(now)
	if a.detector.Check(now) || now >= a.computePingDeadline() {
		a.sendPing(now)
	}
	state := a.detector.State()
	if state == liveness.Dead {
		m.disconnect(now, a, a.newSilenceError())
		return
	}
	if state == liveness.Suspect && !a.isSuspect {
		a.isSuspect = true
		a.suspectAt = now
		m.invalidate(now)
	}
	a.expireRequests(now)
	deadline := a.computeDeadline()
	if a.requests.Len() > 0 {
		deadline = min(deadline, now.Add(replyMargin))
	}
	m.config.Timers.Schedule(&a.timer, deadline)
}

func (a *Attachment) expireRequests(now clock.Instant) {
	expired := a.requests.Select(func(pending *request) bool { return now >= pending.deadline })
	if len(expired) == 0 {
		return
	}
	err := apierror.New(apierror.Unavailable, "router %q did not reply within %s", a.router.Name, requestTimeout<<a.timeoutDoublings)
	a.timeoutDoublings = min(a.timeoutDoublings+1, maxRequestDoublings)
	for _, pending := range expired {
		a.finishRequest(now, pending, nil, err)
	}
}

func (a *Attachment) newSilenceError() error {
	return apierror.New(apierror.Unavailable, "router %q does not answer", a.router.Name)
}
