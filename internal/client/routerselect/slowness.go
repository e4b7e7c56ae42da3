package routerselect

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/score"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A router is slow if its Welcome says so, since a device that seldom dials has no samples of its own, or if the device's pings are late.
// The device leaves it only for one that is faster, so a sole router is always used.

const (
	// maxLeaveDelay spreads the moves of the devices that a router tells at once.
	maxLeaveDelay = 300 * time.Millisecond
	// retestInterval is how long a ping shows whether a router can replace a slow one.
	retestInterval = 2 * time.Second
	// A test has testPingCount pings at random intervals. One that is later than testMargin starts a burst.
	testPingCount = 3
	testMargin    = 15 * time.Millisecond
	// slownessTTL is how long a router that was slow is no alternative after its connection has ended.
	slownessTTL = time.Minute
	// maxSlowDetour is how much farther a router may be that replaces a slow one.
	maxSlowDetour = score.MaxDelay / 2
)

// slowness is the part of an Attachment that scores its router.
type slowness struct {
	// monitor scores the pings. probeAt is when it needs one, or 0.
	monitor score.Monitor
	probeAt clock.Instant
	// slowAt is when the router last became slow, and leaveAt when the device acts on that. returnAt is when it acts on the last recovery.
	slowAt, leaveAt, returnAt clock.Instant
	// testedAt is when the last test of the router as a replacement began, which needs remainingTestCount more answers.
	testedAt           clock.Instant
	remainingTestCount int
}

func (r *router) isSlow(now clock.Instant) bool { return now < r.slowUntil }

// scorePing follows the answer to the newest ping. It scores the way to the router, which scores its own lateness.
func (a *Attachment) scorePing(now clock.Instant, answer *wirev1.Welcome) {
	s := a.selector
	roundTrip := a.detector.Latency.Minimum()
	// The first ping also waits for the router's side of the handshake.
	isSample := a.IsReady() && s.HasAlternative()
	if a.remainingTestCount > 0 && now.Sub(a.pingedAt) > roundTrip+testMargin {
		a.monitor.StartBurst(now)
	}
	if answer.GetIsLate() || a.load.IsActive(now) || s.Timers.Lateness.Explains(now, now.Sub(a.pingedAt)-roundTrip) {
		roundTrip = now.Sub(a.pingedAt)
	}
	if isSample {
		a.monitor.RecordProbe(now, a.pingedAt, roundTrip)
	}
	// The keepalive alone samples a router that is slow, and each answer in time earns the next probe until it has recovered.
	a.probeAt = 0
	isDue := a.monitor.IsInBurst() || a.monitor.IsRecovering() && now.Sub(a.pingedAt) < a.detector.Latency.Minimum()+OverdueMargin
	if answer.GetIsLate() || answer.GetDelayMs() != 0 {
		// The router has said what the probes would find.
		isDue, a.remainingTestCount = false, 0
	}
	// A standby is tested when it is needed.
	isNeeded := a != s.standby || a.BindingCount > 0 || a.monitor.IsAvoided() || s.ingress != nil && s.ingress.router.isSlow(now)
	if isDue && isNeeded && !a.load.IsActive(now) {
		a.probeAt = a.monitor.DrawProbeTime(now, s.Random)
		s.WakeBy(a.probeAt)
	}
	if a.remainingTestCount = max(0, a.remainingTestCount-1); a.remainingTestCount > 0 && a.probeAt == 0 {
		// The next ping must meet another phase of a CPU quota, whose usual period is score.ProbeInterval.
		a.probeAt = now.Add(s.DrawDuration(score.ProbeInterval, 0.25, 0.75))
		s.WakeBy(a.probeAt)
	}
}

func (a *Attachment) sendDueProbe(now clock.Instant) {
	if a.probeAt != 0 && a.pingID == 0 && a.selector.PollDeadline(now, a.probeAt) {
		a.probeAt = 0
		a.sendPing(now)
	}
}

// updateSlowness follows each Welcome.
func (a *Attachment) updateSlowness(now clock.Instant) {
	s, r := a.selector, a.router
	switch isSlow := a.welcome.GetDelayMs() != 0 || a.monitor.IsAvoided(); {
	case isSlow == (r.slowUntil == clock.Never):
		if !isSlow {
			r.slowUntil = 0
		}
	case isSlow:
		r.slowUntil, a.slowAt = clock.Never, now
		if a == s.ingress {
			a.leaveAt = now.Add(s.DrawDuration(maxLeaveDelay, 0, 1))
			s.Logger.Info("the router is slow", "router", r.Name, "reported_delay_ms", a.welcome.GetDelayMs(), "ping_delay_ms", a.monitor.AvoidedDelayMs())
		}
	default:
		r.slowUntil = 0
		a.returnAt = now.Add(s.DrawDuration(score.ReturnDuration, 0.5, 1.5))
	}
}

// isOutperformed reports whether the router is slow, or has only just recovered, and another is faster or may be.
// More slow routers than the device needs suggest a common cause, such as its own network, so it then tries no further one.
func (a *Attachment) isOutperformed(now clock.Instant) bool {
	s := a.selector
	if !a.router.isSlow(now) {
		return a != s.ingress && !s.PollDeadline(now, a.returnAt)
	}
	maySearch := countFunc(s.routers, func(r *router) bool { return r.isSlow(now) }) <= s.needs.GetRouterCount()
	return s.PollDeadline(now, a.leaveAt) && slices.ContainsFunc(s.routers, func(r *router) bool {
		isReachable := maySearch && r.isCandidate()
		if other := r.attachment; other != nil && other.IsReady() {
			isReachable = other.state >= stateAvoided && now >= other.returnAt
		}
		return isReachable && !r.isSlow(now) && r.roundTrip < a.router.roundTrip+maxSlowDetour
	})
}

// isProvenFaster reports whether a may replace current, if that is slow. Machines that share a host are late together, and report it
// a moment apart: an idle one has few timers that could be late. So a must just have answered a few pings in time, and have said that
// it is on time. Unless it is on the LAN and current reports its own delay, the cause may be on the way to both, so that takes a burst.
func (a *Attachment) isProvenFaster(now clock.Instant, current *Attachment) bool {
	s := a.selector
	if current.state != stateAvoided || !current.router.isSlow(now) {
		return true
	}
	if current.welcome.GetDelayMs() == 0 && current.monitor.IsAvoided() && !current.monitor.IsRecovering() {
		// It answers in time again, and only waits for the end of its hold time.
		return false
	}
	isTesting := a.probeAt != 0 || a.pingID != 0
	isFresh := a.testedAt >= current.slowAt && now.Sub(a.pingedAt) < retestInterval
	if !isTesting && !isFresh {
		a.testedAt, a.remainingTestCount = now, testPingCount
		if current.welcome.GetDelayMs() == 0 || !a.router.isOnLAN() {
			a.monitor.StartBurst(now)
		}
		a.sendPing(now)
		return false
	}
	s.WakeBy(max(a.pingedAt.Add(retestInterval), now.Add(probeMargin)))
	return !isTesting && !a.welcome.GetIsLate()
}
