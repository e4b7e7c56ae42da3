package routerselect

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/client/failure"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// Each router that cannot be reached lets staggerGrowth more be tried at once.
	staggerGrowth = 3
	// connectTimeout applies to a router whose round trip is unknown or may have grown.
	connectTimeout = 4 * time.Second
	// maxHandshakeTimeout is long, because an abandoned handshake only adds load to a busy router.
	maxHandshakeTimeout = 30 * time.Second
	// rebindInterval is the longest delay between a host's attempts at one of its preferred routers.
	rebindInterval = 120 * time.Millisecond
	// AttemptJitter spreads the attempts that nobody waits for.
	AttemptJitter = time.Second
)

// connectRouters tries, in order, the routers that rank ahead of the last
// needed one. An attempt that is late or has failed before delays no other.
func (s *Selector) connectRouters(now clock.Instant) {
	neededCount := s.needs.GetRouterCount()
	isUrgent := s.hasWaitingCall() || s.needs.IsHost()
	if s.ingress == nil && !isUrgent && !s.PollDeadline(now, s.attemptAt) {
		return
	}
	// While an attempt is likely to succeed, quick retries of a failed router would only compete with it.
	isForeground := isUrgent && !slices.ContainsFunc(s.attachments, func(a *Attachment) bool { return a.isExpected(now) || a.IsHealthy() })
	// The search widens once more routers than the needed ones have proved unreachable.
	width := neededCount
	unreachableCount := countFunc(s.routers, func(r *router) bool {
		return r.attemptCount > 0 && (r.attachment == nil || !r.attachment.isExpected(now))
	})
	if unreachableCount > neededCount && countFunc(s.attachments, func(a *Attachment) bool { return a.state > stateConnecting }) < neededCount {
		width += staggerGrowth * unreachableCount
	}
	healthyCount, expectedCount := 0, 0
	for _, r := range s.routers {
		if healthyCount >= neededCount || healthyCount+expectedCount >= width {
			break
		}
		isPolled := r.rank < neededCount && s.needs.IsHost() && !errors.Is(r.retry.Err, errUnsuitable)
		if r.attachment == nil && !r.isForbidden() && r.retry.IsDue(s.Loop, now, isPolled || isForeground) {
			s.connect(now, r, isPolled)
		}
		switch a := r.attachment; {
		case a == nil:
		case a.IsHealthy():
			healthyCount++
			a.usedAt = now
		case a.isExpected(now):
			expectedCount++
			s.WakeBy(a.expectedBy)
		case r.rank < neededCount && a.IsReady() && !a.IsDismissed():
			a.usedAt = now
		}
	}
	s.reportChange(expectedCount != s.expectedCount)
	s.expectedCount = expectedCount
	if healthyCount >= neededCount {
		s.saveOrder(neededCount)
		s.surveyRouters(now, neededCount)
	}
}

func countFunc[Element any](elements []Element, matches func(Element) bool) (count int) {
	for _, element := range elements {
		if matches(element) {
			count++
		}
	}
	return count
}

// findFunc returns the first element that matches, or nil.
func findFunc[Element any](elements []*Element, matches func(*Element) bool) *Element {
	if index := slices.IndexFunc(elements, matches); index >= 0 {
		return elements[index]
	}
	return nil
}

// isExpected reports whether a is an attempt that is likely to succeed soon.
func (a *Attachment) isExpected(now clock.Instant) bool {
	return !a.IsReady() && now < a.expectedBy && a.router.retry.Err == nil
}

// surveyRouters tries one more router for as long as the device has no standby. Only one on the LAN gets a handshake.
func (s *Selector) surveyRouters(now clock.Instant, neededCount int) {
	if s.hasStandby() && s.standby.IsHealthy() && s.routers[neededCount-1].isOnLAN() {
		return
	}
	next := findFunc(s.routers, func(r *router) bool {
		isMeasured := r.attemptedAt != 0 && now.Sub(r.attemptedAt) < s.selectRoundTripTTL(r)
		return r.attachment == nil && !r.isForbidden() && (!isMeasured || s.needsStandby(r) && r.retry.IsDue(s.Loop, now, false))
	})
	if next != nil && s.PollDeadline(now, s.attemptAt) {
		s.postponeAttempts(now)
		s.connect(now, next, false)
		s.WakeBy(s.attemptAt)
	}
}

// selectRoundTripTTL is short at first if a device on a LAN has no standby, and r may be nearer than it seemed.
func (s *Selector) selectRoundTripTTL(r *router) time.Duration {
	if !r.isSampleDoubtful || r.sampleCount > 3 || s.standby != nil || s.ingress == nil || !s.ingress.router.isOnLAN() {
		return roundTripTTL
	}
	return roundTripTTL >> (12 - 3*r.sampleCount)
}

// HandleCloseRoundTrip follows a HandleReachable that started no handshake. It reports how long the router took to
// answer the close of that connection, or 0 if that is unknown. Distance delays both samples equally, and a pause of
// the device or its radio does not.
func (a *Attachment) HandleCloseRoundTrip(roundTrip time.Duration) {
	r := a.router
	r.isSampleDoubtful = r.isSampleDoubtful || (roundTrip-r.roundTrip).Abs() > r.roundTrip/4
}

// needsStandby reports whether a connection to r would give the device the standby that it lacks.
func (s *Selector) needsStandby(r *router) bool {
	// The policy edit may have forbidden r too, so only a later lookup shows that it can replace a standby that refuses
	// the session.
	isUseful := s.standby == nil || s.standby.isSessionRefused && r.listedAt > s.standby.router.sessionRefusedAt
	return isUseful && s.ingress != nil && r.isOnLAN() && s.needs.HasToken()
}

// hasStandby is false for a standby that refuses the session. It is kept until another replaces it, since policy may
// permit it again.
func (s *Selector) hasStandby() bool { return s.standby != nil && !s.standby.isSessionRefused }

func (s *Selector) postponeAttempts(now clock.Instant) {
	s.attemptAt = now.Add(s.DrawDuration(AttemptJitter, 0.1, 1))
}

func (s *Selector) connect(now clock.Instant, r *router, isPolled bool) {
	window := probeMargin + r.roundTrip
	// A router that is silent may only be paused.
	if slices.ContainsFunc(s.attachments, (*Attachment).IsSuspect) {
		window = stretchWindow(ReplyMargin+r.roundTrip, s.countLate(now, stateConnecting)-1)
	}
	r.attachment = &Attachment{selector: s, router: r, state: stateConnecting, expectedBy: now.Add(window)}
	r.isPolled = isPolled
	r.attemptedAt = max(now, 1)
	r.attemptCount++
	s.attachments = append(s.attachments, r.attachment)
	s.sortAttachments()
	s.stats.ConnectionAttempts++
	isOptional := !s.needs.IsHost() && len(s.roams) == 0 && s.HasHealthy()
	s.config.Output.Connect(r.attachment, r.selectConnectTimeout(isPolled || isOptional))
}

// countLate counts the routers that are silent, or late with a first attempt that has reached minState.
func (s *Selector) countLate(now clock.Instant, minState attachmentState) int {
	return countFunc(s.attachments, func(a *Attachment) bool {
		return a.IsSuspect() || a.state >= minState && !a.IsReady() && a.router.retry.Err == nil && now >= a.expectedBy
	})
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
		return ReplyMargin + 2*r.roundTrip
	}
	return connectTimeout
}

// HandleReachable reports that the TCP connection took roundTrip. It returns the timeout of
// the TLS handshake, or 0 for none to start: a slow line cannot carry many at once.
func (a *Attachment) HandleReachable(now clock.Instant, roundTrip time.Duration) (handshakeTimeout time.Duration) {
	if a.state != stateConnecting {
		return 0
	}
	s := a.selector
	defer s.Run(now)
	r := a.router
	r.attemptCount = 0
	r.sampleCount++
	// The jitter of a wireless LAN can double its round trip.
	r.isSampleDoubtful = roundTrip <= 2*MaxLANRoundTrip
	s.recordRoundTrip(now, r, roundTrip)
	if !s.needsHandshake(now, r) {
		a.Disconnect(now, nil)
		r.retry = reconcile.Retry{ForegroundAt: now.Add(ReplyMargin), BackgroundAt: now.Add(ReplyMargin)}
		return 0
	}
	a.expectedBy = now.Add(stretchWindow(ReplyMargin+3*roundTrip, s.countLate(now, stateHandshaking)))
	a.state = stateHandshaking
	a.certificateExpiry = s.needs.GetCertificateExpiry()
	r.handshakeCount++
	if r.isPolled {
		// A router that restarts during a handshake sends no reset.
		return stretchWindow(ReplyMargin+4*roundTrip, r.handshakeCount-1)
	}
	return maxHandshakeTimeout
}

// needsHandshake reports whether r could serve the device, beside the routers that are healthy or soon will be.
func (s *Selector) needsHandshake(now clock.Instant, r *router) bool {
	isHandshaking := func(a *Attachment) bool { return a.state == stateHandshaking && now < a.expectedBy }
	betterCount := countFunc(s.attachments, func(a *Attachment) bool { return a.router.rank < r.rank && (isHandshaking(a) || a.IsHealthy()) })
	handshakeCount := countFunc(s.attachments, isHandshaking)
	neededCount := s.needs.GetRouterCount()
	return (betterCount < neededCount && handshakeCount <= neededCount) || (handshakeCount == 0 && s.needsStandby(r)) || s.isSearching(r)
}

// removeAttachment records why a ends, and when its router may be tried again.
func (s *Selector) removeAttachment(now clock.Instant, a *Attachment, cause error) {
	r := a.router
	r.attachment = nil
	r.slowUntil = min(r.slowUntil, now.Add(slownessTTL))
	s.attachments = slices.DeleteFunc(s.attachments, func(other *Attachment) bool { return other == a })
	if s.standby == a {
		s.standby = nil
		s.postponeAttempts(now)
	}
	if s.ingress == a {
		s.leaveIngress(now)
	}
	if a.IsReady() && now.Sub(a.recoveredAt) >= LingerTime && a.hasController() && !a.IsDismissed() {
		r.retry.Reset()
	}
	if cause == nil || errors.Is(cause, failure.ErrClosed) {
		return
	}
	r.natTimeout.recordLoss(now, a)
	s.err = apierror.New(apierror.Unavailable, "router %q at %s: %v", r.Name, r.Address, cause)
	if errors.Is(cause, errUnsuitable) {
		s.err = fmt.Errorf("%w: router %q at %s: %w", apierror.Unavailable, r.Name, r.Address, cause)
	} else if a.IsReady() {
		s.Logger.Warn("router connection lost", "router", r.Name, "error", cause)
	} else if s.ingress == nil && r.retry.Err == nil {
		s.Logger.Warn("cannot connect to router", "router", r.Name, "error", cause)
	}
	r.retry.Record(s.Loop, now, s.err)
	if a.state == stateConnecting && r.isPolled {
		r.retry.ForegroundAt = min(r.retry.ForegroundAt, now.Add(s.DrawDuration(rebindInterval, 0.5, 1)))
	}
	s.SortRouters()
}
