package device

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// connectStagger is how long a router may take, beyond its round trips, before others are tried beside it.
	connectStagger = 250 * time.Millisecond
	// firstStagger replaces it for a TCP connection while the device has no router that may only be paused.
	firstStagger = 100 * time.Millisecond
	// Each router that cannot be reached lets staggerGrowth more be tried at once.
	staggerGrowth = 3
	// connectTimeout applies to a router whose round trip is unknown or may have grown.
	connectTimeout = 4 * time.Second
	// maxHandshakeTimeout is long, because an abandoned handshake only adds load to a busy router.
	maxHandshakeTimeout = 30 * time.Second
	// rebindInterval is the longest delay between a host's attempts at one of its preferred routers.
	rebindInterval = 120 * time.Millisecond
	// attemptJitter spreads the attempts that nobody waits for.
	attemptJitter = time.Second
)

// countNeeded returns how many healthy attachments the device should have, apart from a standby.
func (s *routerSelector) countNeeded() int {
	count := 1
	for routerCount := range s.machine.listeners.routerCounts {
		count = max(count, routerCount)
	}
	return count
}

// connectRouters tries, in order, the routers that rank ahead of the last
// needed one. An attempt that is late or has failed before delays no other.
func (s *routerSelector) connectRouters(now clock.Instant) {
	m := s.machine
	neededCount := s.countNeeded()
	isUrgent := m.hasWaitingCall() || m.listeners.Len() > 0
	if s.ingress == nil && !isUrgent && !m.pollDeadline(now, s.attemptAt) {
		return
	}
	// While an attempt is likely to succeed, quick retries of a failed router would only compete with it.
	hasExpectedAttempt := slices.ContainsFunc(s.attachments, func(a *Attachment) bool { return a.isExpected(now) })
	isForeground := isUrgent && !hasExpectedAttempt && s.findHealthy(now) == nil
	width := neededCount + s.countExtraAttempts(now, neededCount)
	healthyCount := 0
	s.expectedCount = 0
	for rank, r := range s.routers {
		if healthyCount >= neededCount || healthyCount+s.expectedCount >= width {
			break
		}
		isPreferred := rank < neededCount
		isPolled := isPreferred && m.listeners.Len() > 0 && !errors.Is(r.retry.err, errUnsuitable)
		if r.attachment == nil && m.pollDeadline(now, r.forbidden.backgroundAt) && r.retry.isDue(m, now, isPolled || isForeground) {
			s.connect(now, r, isPolled)
		}
		switch a := r.attachment; {
		case a == nil:
		case a.isHealthy(now):
			healthyCount++
			a.usedAt = now
		case a.isExpected(now):
			s.expectedCount++
			m.wakeBy(a.expectedBy)
		case isPreferred && a.state == stateReady && !a.isDismissed(now):
			a.usedAt = now
		}
	}
	if healthyCount >= neededCount {
		s.saveOrder(neededCount)
		s.surveyRouters(now)
	}
}

// isExpected reports whether a is an attempt that is likely to succeed soon.
func (a *Attachment) isExpected(now clock.Instant) bool {
	return a.state != stateReady && now < a.expectedBy && a.router.retry.err == nil
}

// countExtraAttempts widens the search once more routers than the needed ones have proved unreachable.
func (s *routerSelector) countExtraAttempts(now clock.Instant, neededCount int) int {
	respondingCount, unreachableCount := 0, 0
	for _, r := range s.routers {
		switch a := r.attachment; {
		case a != nil && a.state != stateConnecting:
			respondingCount++
		case r.attemptCount > 0 && (a == nil || !a.isExpected(now)):
			unreachableCount++
		}
	}
	if respondingCount >= neededCount || unreachableCount <= neededCount {
		return 0
	}
	return staggerGrowth * unreachableCount
}

// surveyRouters tries one more router for as long as the device has no standby. Only one on the LAN gets a handshake.
func (s *routerSelector) surveyRouters(now clock.Instant) {
	m := s.machine
	if s.standby != nil && s.standby.isHealthy(now) && s.routers[s.countNeeded()-1].isOnLAN() {
		return
	}
	for _, r := range s.routers {
		isMeasured := r.attemptedAt != 0 && now.Sub(r.attemptedAt) < roundTripTTL
		if r.attachment != nil || r.isForbidden(now) || (isMeasured && (!s.needsStandby(r) || !r.retry.isDue(m, now, false))) {
			continue
		}
		if m.pollDeadline(now, s.attemptAt) {
			s.postponeAttempts(now)
			s.connect(now, r, false)
			m.wakeBy(s.attemptAt)
		}
		return
	}
}

func (s *routerSelector) postponeAttempts(now clock.Instant) {
	s.attemptAt = now.Add(s.machine.drawDuration(attemptJitter, 0.1, 1))
}

func (s *routerSelector) connect(now clock.Instant, r *router, isPolled bool) {
	m := s.machine
	window := firstStagger + r.roundTrip
	if slices.ContainsFunc(s.attachments, func(a *Attachment) bool { return a.isSuspect }) {
		window = stretchWindow(connectStagger+r.roundTrip, s.countLate(now, stateConnecting)-1)
	}
	r.attachment = &Attachment{machine: m, router: r, isPolled: isPolled, expectedBy: now.Add(window)}
	r.attemptCount++
	r.attemptedAt = max(now, 1)
	s.attachments = append(s.attachments, r.attachment)
	m.stats.ConnectionAttempts++
	isOptional := m.listeners.Len() == 0 && len(s.roams) == 0 && s.findHealthy(now) != nil
	m.output.Connect(r.attachment, r.selectConnectTimeout(isPolled || isOptional))
}

// countLate counts the routers that are silent, or late with a first attempt that has reached minState.
func (s *routerSelector) countLate(now clock.Instant, minState attachmentState) (count int) {
	for _, a := range s.attachments {
		if a.isSuspect || (a.state >= minState && a.state != stateReady && a.router.retry.err == nil && now >= a.expectedBy) {
			count++
		}
	}
	return count
}

// stretchWindow gives an attempt four times as long for each router that is late.
// Several late routers have a common cause, which more attempts would only make worse.
func stretchWindow(window time.Duration, lateCount int) time.Duration {
	return window << (2 * min(lateCount, 3))
}

// selectConnectTimeout gives a probe one SYN, so that the device's backoff alone times the attempts.
// The kernel's repeats would delay a host's return, and bring all clients back at once.
// Every few attempts it allows for a path that has become slower.
func (r *router) selectConnectTimeout(isProbe bool) time.Duration {
	const longAttemptPeriod = 16
	switch {
	case !isProbe:
		return connectTimeout << ((r.attemptCount - 1) % 3)
	case r.roundTrip != 0 && r.attemptCount%longAttemptPeriod != 0:
		return connectStagger + 2*r.roundTrip
	}
	return connectTimeout
}

// HandleReachable reports that the TCP connection took roundTrip. It returns the timeout of
// the TLS handshake, or 0 for none to start: a slow line cannot carry many at once.
func (m *Machine) HandleReachable(now clock.Instant, a *Attachment, roundTrip time.Duration) (handshakeTimeout time.Duration) {
	if a.state != stateConnecting {
		return 0
	}
	s, r := &m.selection, a.router
	r.attemptCount = 0
	s.recordRoundTrip(now, r, roundTrip)
	if s.needsHandshake(now, r) {
		handshakeTimeout = maxHandshakeTimeout
		if a.isPolled {
			// A router that restarts during a handshake sends no reset.
			handshakeTimeout = stretchWindow(connectStagger+4*roundTrip, r.handshakeCount)
		}
		r.handshakeCount++
		a.expectedBy = now.Add(stretchWindow(connectStagger+3*roundTrip, s.countLate(now, stateHandshaking)))
		a.state = stateHandshaking
	} else {
		m.disconnect(now, a, nil)
		r.retry = retry{foregroundAt: now.Add(connectStagger), backgroundAt: now.Add(connectStagger)}
	}
	m.invalidate(now)
	m.finishInput(now)
	return handshakeTimeout
}

// needsHandshake reports whether r could serve the device, beside the routers that are healthy or soon will be.
func (s *routerSelector) needsHandshake(now clock.Instant, r *router) bool {
	betterCount, handshakeCount := 0, 0
	rank := slices.Index(s.routers, r)
	for index, other := range s.routers {
		rival := other.attachment
		isHandshaking := rival != nil && rival.state == stateHandshaking && now < rival.expectedBy
		if isHandshaking {
			handshakeCount++
		}
		if index < rank && (isHandshaking || (rival != nil && rival.isHealthy(now))) {
			betterCount++
		}
	}
	neededCount := s.countNeeded()
	return (betterCount < neededCount && handshakeCount <= neededCount) || (handshakeCount == 0 && s.needsStandby(r))
}

// removeAttachment records why a ends, and when its router may be tried again.
func (s *routerSelector) removeAttachment(now clock.Instant, a *Attachment, cause error) {
	m, r := s.machine, a.router
	r.attachment = nil
	s.attachments = slices.DeleteFunc(s.attachments, func(other *Attachment) bool { return other == a })
	if s.standby == a {
		s.standby = nil
		s.postponeAttempts(now)
	}
	if s.ingress == a {
		s.leaveIngress(now)
	}
	if a.state == stateReady && now.Sub(a.healthyAt) >= lingerTime && a.hasController() && !a.isDismissed(now) {
		r.retry.reset()
	}
	if cause == nil || errors.Is(cause, ErrClosed) {
		return
	}
	s.err = apierror.New(apierror.Unavailable, "router %q at %s: %v", r.Name, r.Address, cause)
	if errors.Is(cause, errUnsuitable) {
		s.err = fmt.Errorf("%w: router %q at %s: %w", apierror.Unavailable, r.Name, r.Address, cause)
	} else if a.state == stateReady {
		m.config.Logger.Warn("router connection lost", "router", r.Name, "error", cause)
	} else if s.ingress == nil && r.retry.err == nil {
		m.config.Logger.Warn("cannot connect to router", "router", r.Name, "error", cause)
	}
	r.retry.postpone(m, now, s.err)
	if a.state == stateConnecting && a.isPolled {
		r.retry.foregroundAt = min(r.retry.foregroundAt, now.Add(m.drawDuration(rebindInterval, 0.5, 1)))
	}
	s.sortRouters()
}
