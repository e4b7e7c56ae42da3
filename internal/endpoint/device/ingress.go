package device

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// reconnectJitter spreads the idle clients of a failed router.
	reconnectJitter = time.Second
	// settleTime is how long a better router is healthy before it replaces a working
	// ingress, and how long a router with only idle streams or bindings is silent before it is replaced.
	settleTime = 2 * time.Second
	// lingerTime is how long a connection stays open that nothing needs.
	lingerTime = 5 * time.Second
)

var errUnsuitable = errors.New("the router is draining, forbidden, isolated or without a controller")

// selection holds the routers, and the one that is the ingress.
type selection struct {
	// routers holds the candidates, best first.
	routers []*router
	// attachments also holds connections to routers that are no longer candidates.
	attachments []*Attachment
	// ingress carries logins, lookups and new circuits. It is ready, or nil.
	ingress *Attachment
	// hasHadIngress says that ingress has been non-nil.
	hasHadIngress bool
	// expectedCount counts the attempts that are likely to succeed soon.
	expectedCount int
	// err is the last failure of any router.
	err error
	// reconnectAt is when an idle client replaces a lost ingress, and surveyAt when it measures the next router.
	reconnectAt, surveyAt clock.Instant
	// forbiddenAt is when policy last refused a router, or 0.
	forbiddenAt clock.Instant
	// returnAt follows a move from a stalled ingress, by returnBackoff. Until then the device makes no other such move, and does not return.
	returnAt      clock.Instant
	returnBackoff liveness.Backoff
	// trialService is the service of the last accepted dial.
	trialService string
	// pinned is the target of the last Roam, and roams waits for it to be the ingress.
	pinned string
	roams  waitList
}

// Router returns the name of the ingress, or "".
func (m *Machine) Router() string {
	if m.selection.ingress == nil {
		return ""
	}
	return m.selection.ingress.router.Name
}

// Roam makes the named router the ingress. An earlier Roam that is still waiting fails.
func (m *Machine) Roam(now clock.Instant, name string, done func(error)) Cancel {
	s := &m.selection
	previous := s.pinned
	if name != previous {
		s.roams.fail(now, apierror.New(apierror.InvalidArgument, "a later Roam chose router %q", name))
		s.pinned = name
		m.listRouters()
	}
	budget := new(retry)
	if len(s.routers) > 0 && s.routers[0].Name == name {
		budget = &s.routers[0].retry
	}
	return m.addOperation(now, &s.roams, budget, func(err error) {
		if err != nil && name != previous {
			s.pinned = previous
			m.listRouters()
		}
		done(err)
	})
}

// isHealthy reports whether a counts toward the routers that the device needs.
// A router that is in use may lose its controllers, because its cache still serves.
func (a *Attachment) isHealthy(now clock.Instant) bool {
	m := a.machine
	if a.state != stateReady || a.isDraining || !a.isForwarding(now) || !m.hasReached(now, a.router.forbidden.backgroundAt) {
		return false
	}
	if a.isSuspect && (a.isAwaited || (a.channels.Len()+a.bindingCount > 0 && m.hasReached(now, a.suspectAt.Add(settleTime)))) {
		return false
	}
	return a.hasController || (a.isInUse() && !a.needsController)
}

func (a *Attachment) isInUse() bool {
	return a == a.machine.selection.ingress || a.channels.Len() > 0 || a.bindingCount > 0
}

// findHealthy returns the best healthy attachment, or nil.
func (s *selection) findHealthy(now clock.Instant) *Attachment {
	for _, r := range s.routers {
		if r.attachment != nil && r.attachment.isHealthy(now) {
			return r.attachment
		}
	}
	return nil
}

func (m *Machine) reconcileRouters(now clock.Instant) {
	s := &m.selection
	for _, a := range s.attachments {
		if a.state != stateReady {
			continue
		}
		a.recordReceipt(now, a.conn.LastReceived())
		if a.announced != a.selectPingSettings() {
			a.sendPing(now)
			a.scheduleTimer()
		}
	}
	m.retryForbiddenRouters(now)
	if next := m.selectIngress(now); next != nil && next != s.ingress {
		m.adoptIngress(now, next)
	}
	if s.ingress != nil && s.ingress.router.Name == s.pinned {
		s.roams.succeed()
	}
	m.connectRouters(now)
	for index := len(s.attachments) - 1; index >= 0; index-- {
		m.closeIfUnused(now, s.attachments[index])
	}
}

// selectIngress returns the attachment that should be the ingress now, or nil for no change.
func (m *Machine) selectIngress(now clock.Instant) *Attachment {
	s := &m.selection
	if len(s.roams) > 0 && len(s.routers) > 0 && s.routers[0].Name == s.pinned {
		if target := s.routers[0].attachment; target != nil && target.state == stateReady {
			return target
		}
	}
	current := s.ingress
	best := s.findHealthy(now)
	switch {
	case current == nil:
		return s.selectFirstIngress(now, best)
	case best == nil || best == current:
		return nil
	case current.isHealthy(now):
		// The router confirms the session and fetches its tickets meanwhile.
		best.presentToken()
		if !best.hasController || best.isSuspect || !m.hasReached(now, max(best.healthyAt.Add(settleTime), s.returnAt)) || !m.runTrial(now, best) {
			return nil
		}
	case current.isSuspect && best.detector.ReceivedAt() < current.suspectAt:
		// A busy line delays both routers, so the other must answer while this one does not.
		best.expect(now)
		return nil
	case !current.isSuspect && !current.isForwarding(now) && !m.awaitConfirmation(now, best):
		return nil
	}
	return best
}

// runTrial reports whether a has offered a listener of the last service that the device has
// reached. A router that has just started may lack links. After maxRetryDelay the service is blamed.
func (m *Machine) runTrial(now clock.Instant, a *Attachment) (hasPassed bool) {
	if a.hasPassedTrial || m.selection.trialService == "" || !m.hasToken() || m.hasReached(now, a.healthyAt.Add(maxRetryDelay)) {
		return true
	}
	m.sendTrial(now, a)
	return false
}

// awaitConfirmation reports whether a has confirmed the session. If the whole site is cut off, it may
// not know that yet, and the device would give up the only ingress that serves it without a controller.
func (m *Machine) awaitConfirmation(now clock.Instant, a *Attachment) (isConfirmed bool) {
	a.presentToken()
	a.confirmedBy = cmp.Or(a.confirmedBy, now.Add(settleTime))
	if a.hasPassedTrial || !m.hasToken() || m.hasReached(now, a.confirmedBy) {
		return true
	}
	m.sendTrial(now, a)
	return false
}

func (m *Machine) sendTrial(now clock.Instant, a *Attachment) {
	service := m.selection.trialService
	if service == "" || !a.trial.isDue(m, now, false) {
		return
	}
	a.trial.isPending = true
	m.sendResolve(now, a, &wirev1.Resolve{Service: service}, func(now clock.Instant, offer *wirev1.Offer, err error) {
		a.hasPassedTrial = slices.ContainsFunc(offer.GetListeners(), func(listener *wirev1.OfferedListener) bool { return listener.Weight > 0 })
		a.trial.finish(m, now, cmp.Or[error](err, apierror.NoPath))
	})
}

// selectFirstIngress waits for a better router that is about to be ready, and accepts an unhealthy one last.
func (s *selection) selectFirstIngress(now clock.Instant, best *Attachment) *Attachment {
	var fallback *Attachment
	for _, r := range s.routers {
		switch a := r.attachment; {
		case a == nil:
		case a == best:
			return best
		case a.state == stateReady && fallback == nil:
			fallback = a
		case a.state != stateReady && a.isExpected(now):
			return nil
		}
	}
	return fallback
}

// adoptIngress repeats the open requests through next, and moves every stream there.
func (m *Machine) adoptIngress(now clock.Instant, next *Attachment) {
	s := &m.selection
	previous := s.ingress
	s.ingress = next
	next.hasPassedTrial = false
	if s.hasHadIngress {
		m.stats.IngressChanges++
	}
	s.hasHadIngress = true
	m.config.Logger.Info("connected to router", "router", next.router.Name)
	if previous != nil {
		m.delayReturn(now, previous)
		for _, pending := range previous.requests.Select(func(pending *request) bool { return pending.followsIngress }) {
			previous.finishRequest(now, pending, nil, errMoved)
		}
		for _, channel := range previous.channels.Values() {
			channel.requestCircuit()
		}
	}
	m.session.retry.foregroundAt = now
	for _, moving := range m.movingRemotes.Values() {
		moving.retry.foregroundAt = now
	}
	for _, each := range m.targets.Values() {
		// Each ingress ranks the listeners by its own distance.
		each.offered = nil
		each.retry.foregroundAt = now
	}
}

func (m *Machine) closeIfUnused(now clock.Instant, a *Attachment) {
	switch {
	case a.state != stateReady:
	// An isolated router announces its return, which costs less than connecting again.
	case a.isInUse() || a.usedAt == now || a.isIsolated && m.selection.findHealthy(now) == nil:
		a.usedAt = now
	case !m.hasReached(now, a.usedAt.Add(lingerTime)):
	case a.isHealthy(now) || !slices.Contains(m.selection.routers, a.router):
		m.disconnect(now, a, nil)
	default:
		m.disconnect(now, a, errUnsuitable)
	}
}
