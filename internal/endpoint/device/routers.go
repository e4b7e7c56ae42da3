package device

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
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
	// forbiddenTime is how long a client that has another router avoids one that policy has refused.
	forbiddenTime = 5 * time.Minute
	// Round trips below nearRoundTrip rank equally, as do those within tierRatio of each other.
	nearRoundTrip = 5 * time.Millisecond
	tierRatio     = 1.5
	// A device whose routers are not near measures another every surveyInterval, and each again after maxSurveyAge.
	surveyInterval = time.Second
	maxSurveyAge   = time.Hour
)

// router is a candidate, and what this device has learned about it.
type router struct {
	pki.RouterAddress
	// attachment is nil while there is neither a connection nor an attempt.
	attachment *Attachment
	retry      retry
	// attemptCount counts the attempts since the last TCP connection, the last of them at attemptedAt.
	attemptCount int
	attemptedAt  clock.Instant
	// handshakeCount counts the handshakes since the last Welcome.
	handshakeCount int
	// roundTrip is 0 until the router has been reached.
	roundTrip time.Duration
	// forbidden spaces the uses of a router that policy has refused.
	forbidden retry
	// wasDraining keeps a host from polling a router that asked it to leave.
	wasDraining bool
}

// computeTier orders routers that were not named: by round trip, then untried, then unreachable.
func (r *router) computeTier() int {
	switch {
	case r.roundTrip != 0:
		return int(math.Ceil(math.Log(max(1, float64(r.roundTrip)/float64(nearRoundTrip))) / math.Log(tierRatio)))
	case r.retry.err == nil:
		return math.MaxInt - 1
	}
	return math.MaxInt
}

func (r *router) isForbidden(now clock.Instant) bool { return now < r.forbidden.backgroundAt }

// listRouters rebuilds the candidates from the credentials, and keeps what is known about unchanged ones.
func (m *Machine) listRouters() {
	s := &m.selection
	addresses := m.Credentials().Routers
	if len(m.config.Routers) > 0 {
		addresses = selectAddresses(addresses, m.listRouterNames())
	}
	previous := s.routers
	s.routers = make([]*router, len(addresses))
	for index, address := range addresses {
		if known := slices.IndexFunc(previous, func(r *router) bool { return r.RouterAddress == address }); known >= 0 {
			s.routers[index] = previous[known]
		} else {
			s.routers[index] = &router{RouterAddress: address}
		}
	}
	m.sortRouters()
}

// listRouterNames returns the routers that the application has named, best first.
func (m *Machine) listRouterNames() []string {
	if m.selection.pinned == "" {
		return m.config.Routers
	}
	return append([]string{m.selection.pinned}, m.config.Routers...)
}

// selectAddresses returns the known addresses of names, in their order.
func selectAddresses(addresses []pki.RouterAddress, names []string) []pki.RouterAddress {
	var selected []pki.RouterAddress
	for _, name := range names {
		index := slices.IndexFunc(addresses, func(address pki.RouterAddress) bool { return address.Name == name })
		if index >= 0 && !slices.Contains(selected, addresses[index]) {
			selected = append(selected, addresses[index])
		}
	}
	return selected
}

func (m *Machine) sortRouters() {
	if len(m.config.Routers) > 0 {
		return
	}
	computeRank := func(r *router) int {
		if r.Name == m.selection.pinned {
			return -1
		}
		return r.computeTier()
	}
	slices.SortStableFunc(m.selection.routers, func(a, b *router) int { return cmp.Compare(computeRank(a), computeRank(b)) })
}

func (m *Machine) recordRoundTrip(r *router, roundTrip time.Duration) {
	roundTrip = max(roundTrip, time.Microsecond)
	if roundTrip != r.roundTrip {
		r.roundTrip = roundTrip
		m.sortRouters()
	}
}

// forbidRouter avoids r for a while, and reports whether another router may be allowed.
// A host's bind tests the router harmlessly, but a client would have to move there.
func (m *Machine) forbidRouter(now clock.Instant, r *router) (hasAlternative bool) {
	if !r.isForbidden(now) {
		delay := forbiddenTime
		if m.listeners.Len() > 0 {
			delay = lingerTime
		}
		r.forbidden.postpone(m, now, &apierror.Error{Code: apierror.PermissionDenied, RetryAfter: delay})
		m.selection.forbiddenAt = now
		m.invalidate(now)
	}
	return m.selection.hasCandidate(now)
}

// hasCandidate reports whether some router is neither forbidden nor failing.
func (s *selection) hasCandidate(now clock.Instant) bool {
	return slices.ContainsFunc(s.routers, func(r *router) bool { return !r.isForbidden(now) && r.retry.err == nil })
}

// retryForbiddenRouters lets a waiting call try them again once nothing else is left.
func (m *Machine) retryForbiddenRouters(now clock.Instant) {
	s := &m.selection
	if s.forbiddenAt == 0 || now.Sub(s.forbiddenAt) < settleTime || s.hasCandidate(now) || !m.hasWaitingCall() {
		return
	}
	s.forbiddenAt = 0
	for _, r := range s.routers {
		r.forbidden = retry{}
	}
}

// countNeededRouters returns how many healthy attachments the device should have.
func (m *Machine) countNeededRouters() int {
	count := 1
	for routerCount := range m.listeners.routerCounts {
		count = max(count, routerCount)
	}
	return count
}

// connectRouters tries, in order, the routers that rank ahead of the last
// needed one. An attempt that is late or has failed before delays no other.
func (m *Machine) connectRouters(now clock.Instant) {
	s := &m.selection
	neededCount := m.countNeededRouters()
	isUrgent := m.hasWaitingCall() || m.listeners.Len() > 0
	if !isUrgent && !m.hasReached(now, s.reconnectAt) {
		return
	}
	// While an attempt is likely to succeed, quick retries of a failed router would only compete with it.
	hasExpectedAttempt := slices.ContainsFunc(s.attachments, func(a *Attachment) bool { return a.state != stateReady && a.isExpected(now) })
	isForeground := isUrgent && !hasExpectedAttempt && s.findHealthy(now) == nil
	width := neededCount + m.countExtraAttempts(now, neededCount)
	healthyCount := 0
	s.expectedCount = 0
	for rank, r := range s.routers {
		if healthyCount >= neededCount || healthyCount+s.expectedCount >= width {
			break
		}
		isPreferred := rank < neededCount && !r.wasDraining
		if r.attachment == nil && m.hasReached(now, r.forbidden.backgroundAt) {
			isPolled := isPreferred && m.listeners.Len() > 0
			if r.retry.isDue(m, now, isPolled || isForeground) {
				m.connect(now, r, isPolled)
			}
		}
		switch a := r.attachment; {
		case a == nil:
		case a.isHealthy(now):
			healthyCount++
			a.usedAt = now
		case a.isExpected(now):
			s.expectedCount++
			m.wakeBy(a.expectedBy)
		case isPreferred && !a.isDraining && !r.isForbidden(now):
			a.usedAt = now
		}
	}
	if healthyCount >= neededCount {
		m.surveyRouters(now, neededCount)
	}
}

// isExpected reports whether a is an attempt that is likely to succeed soon.
func (a *Attachment) isExpected(now clock.Instant) bool {
	return now < a.expectedBy && a.router.retry.err == nil
}

// countExtraAttempts widens the search for as long as no router is reachable.
func (m *Machine) countExtraAttempts(now clock.Instant, neededCount int) int {
	respondingCount, unreachableCount := 0, 0
	for _, r := range m.selection.routers {
		switch a := r.attachment; {
		case a != nil && a.state != stateConnecting:
			respondingCount++
		case r.attemptCount > 0 && (a == nil || !a.isExpected(now)):
			unreachableCount++
		}
	}
	if respondingCount >= neededCount || unreachableCount < neededCount {
		return 0
	}
	return staggerGrowth * unreachableCount
}

// surveyRouters measures one more router, with a TCP connection alone.
func (m *Machine) surveyRouters(now clock.Instant, neededCount int) {
	s := &m.selection
	if len(m.config.Routers) > 0 {
		return
	}
	m.saveRouterOrder(neededCount)
	if s.routers[neededCount-1].roundTrip <= nearRoundTrip {
		return
	}
	for _, r := range s.routers {
		isMeasured := r.attemptedAt != 0 && now.Sub(r.attemptedAt) < maxSurveyAge
		if r.attachment != nil || isMeasured {
			continue
		}
		if m.hasReached(now, s.surveyAt) {
			s.surveyAt = now.Add(m.drawDuration(surveyInterval, 0.5, 1))
			m.connect(now, r, false)
			m.wakeBy(s.surveyAt)
		}
		return
	}
}

// saveRouterOrder makes the next start of the process try the best routers first.
func (m *Machine) saveRouterOrder(bestCount int) {
	s := &m.selection
	held := m.Credentials()
	isSaved := slices.EqualFunc(s.routers[:bestCount], held.Routers[:bestCount], func(r *router, address pki.RouterAddress) bool {
		return r.RouterAddress == address
	})
	if isSaved || s.pinned != "" || !m.config.IsSaved {
		return
	}
	updated := *held
	updated.Routers = make([]pki.RouterAddress, len(s.routers))
	for index, r := range s.routers {
		updated.Routers[index] = r.RouterAddress
	}
	m.replaceCredentials(&updated)
}

func (m *Machine) connect(now clock.Instant, r *router, isPolled bool) {
	window := firstStagger + r.roundTrip
	if slices.ContainsFunc(m.selection.attachments, func(a *Attachment) bool { return a.isSuspect }) {
		window = stretchWindow(connectStagger+r.roundTrip, m.countLate(now)-1)
	}
	r.attachment = &Attachment{machine: m, router: r, isPolled: isPolled, expectedBy: now.Add(window)}
	r.attemptCount++
	r.attemptedAt = max(now, 1)
	m.selection.attachments = append(m.selection.attachments, r.attachment)
	m.stats.ConnectionAttempts++
	s := &m.selection
	isOptional := m.listeners.Len() == 0 && len(s.roams) == 0 && s.findHealthy(now) != nil
	m.output.Connect(r.attachment, r.selectConnectTimeout(isPolled || isOptional))
}

// countLate counts the routers that are silent, or late with a first attempt.
func (m *Machine) countLate(now clock.Instant) (count int) {
	for _, a := range m.selection.attachments {
		if a.isSuspect || (a.state != stateReady && a.router.retry.err == nil && now >= a.expectedBy) {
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
	if isProbe && r.roundTrip != 0 && r.attemptCount%longAttemptPeriod != 0 {
		return connectStagger + 2*r.roundTrip
	}
	if isProbe {
		return connectTimeout
	}
	return connectTimeout << ((r.attemptCount - 1) % 3)
}

// HandleReachable reports that the TCP connection took roundTrip. It returns the timeout of
// the TLS handshake, or 0 for none to start: a slow line cannot carry many at once.
func (m *Machine) HandleReachable(now clock.Instant, a *Attachment, roundTrip time.Duration) (handshakeTimeout time.Duration) {
	if a.state != stateConnecting {
		return 0
	}
	r := a.router
	r.attemptCount = 0
	m.recordRoundTrip(r, roundTrip)
	betterCount, expectedCount, lateCount := 0, 0, 0
	isBetter := true
	for _, other := range m.selection.routers {
		isBetter = isBetter && other != r
		rival := other.attachment
		if rival == nil || rival.state == stateConnecting {
			continue
		}
		isExpected := rival.state == stateHandshaking && now < rival.expectedBy
		if isExpected {
			expectedCount++
		} else if rival.state == stateHandshaking || rival.isSuspect {
			lateCount++
		}
		if isBetter && (isExpected || rival.isHealthy(now)) {
			betterCount++
		}
	}
	neededCount := m.countNeededRouters()
	if betterCount < neededCount && expectedCount <= neededCount {
		handshakeTimeout = maxHandshakeTimeout
		if a.isPolled {
			// A router that restarts during a handshake sends no reset.
			handshakeTimeout = stretchWindow(connectStagger+4*roundTrip, r.handshakeCount)
		}
		r.handshakeCount++
		a.state = stateHandshaking
		a.expectedBy = now.Add(stretchWindow(connectStagger+3*roundTrip, lateCount))
	} else {
		m.disconnect(now, a, nil)
		r.retry = retry{foregroundAt: now.Add(connectStagger), backgroundAt: now.Add(connectStagger)}
	}
	m.invalidate(now)
	m.finishInput(now)
	return handshakeTimeout
}

// removeAttachment records why a ends, and when its router may be tried again.
func (m *Machine) removeAttachment(now clock.Instant, a *Attachment, cause error) {
	s := &m.selection
	r := a.router
	r.attachment = nil
	s.attachments = slices.DeleteFunc(s.attachments, func(other *Attachment) bool { return other == a })
	if s.ingress == a {
		s.ingress = nil
		s.reconnectAt = now.Add(m.drawDuration(reconnectJitter, 0.1, 1))
	}
	if a.state == stateReady {
		r.wasDraining = a.isDraining
		wasStable := now.Sub(a.healthyAt) >= lingerTime && a.hasController && !a.isDraining
		if wasStable {
			r.retry.reset()
		}
	}
	if cause == nil || errors.Is(cause, ErrClosed) {
		return
	}
	if a.state == stateReady && !errors.Is(cause, errUnsuitable) {
		m.config.Logger.Warn("router connection lost", "router", r.Name, "error", cause)
	}
	s.err = apierror.New(apierror.Unavailable, "router %q at %s: %v", r.Name, r.Address, cause)
	r.retry.postpone(m, now, s.err)
	if a.state == stateConnecting && a.isPolled {
		r.retry.foregroundAt = min(r.retry.foregroundAt, now.Add(m.drawDuration(rebindInterval, 0.5, 1)))
	}
	m.sortRouters()
}
