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
	// holdDownInterval is how long a better router is healthy before it replaces a working
	// ingress, and how long a router with only idle streams or bindings is silent before it is replaced.
	holdDownInterval = 2 * time.Second
	// lingerTime is how long a connection stays open that nothing needs.
	lingerTime = 5 * time.Second
)

var errUnsuitable = errors.New("the router is draining, forbidden, isolated or without a controller")

// routerSelector ranks the routers, connects to them, and chooses the ingress and the standby.
type routerSelector struct {
	machine *Machine
	// routers holds the candidates, best first.
	routers []*router
	// attachments also holds connections to routers that are no longer candidates.
	attachments []*Attachment
	// ingress carries logins, lookups and new circuits. standby is another router on the LAN, which
	// holds the session and its tickets, and so can take over with no controller. Each is ready, or nil.
	ingress, standby *Attachment
	// leftAt is when the previous ingress was last heard, or 0 before there was one.
	leftAt clock.Instant
	// expectedCount counts the attempts that are likely to succeed soon.
	expectedCount int
	// err is the last failure of any router.
	err error
	// attemptAt is the earliest time at which an idle client replaces a lost ingress, or surveys the next router.
	attemptAt clock.Instant
	// forbiddenAt is when policy last refused a router, or 0.
	forbiddenAt clock.Instant
	// returnAt follows a move from an avoided ingress, and is the earliest return to a better router.
	// nextStallAt follows a move from a stalled one, by stallBackoff, and is the earliest further such move.
	returnAt, nextStallAt clock.Instant
	stallBackoff          liveness.Backoff
	// healthCheckService is the service of the last accepted dial, or else of the first dial.
	healthCheckService string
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
		s.listRouters()
	}
	budget := new(retry)
	if len(s.routers) > 0 && s.routers[0].Name == name {
		budget = &s.routers[0].retry
	}
	return m.addOperation(now, &s.roams, budget, func(err error) {
		if err != nil && name != previous {
			s.pinned = previous
			s.listRouters()
		}
		done(err)
	})
}

// findAttachment returns the best ready attachment that matches, or nil.
func (s *routerSelector) findAttachment(matches func(*Attachment) bool) *Attachment {
	for _, r := range s.routers {
		if a := r.attachment; a != nil && a.state == stateReady && matches(a) {
			return a
		}
	}
	return nil
}

func (s *routerSelector) findHealthy(now clock.Instant) *Attachment {
	return s.findAttachment(func(a *Attachment) bool { return a.isHealthy(now) })
}

// hasWorkingIngress reports whether the device can afford to pass over a saturated router.
func (s *routerSelector) hasWorkingIngress(now clock.Instant) bool {
	return s.ingress != nil && (s.ingress.isHealthy(now) || (now < s.ingress.avoidedUntil && !s.ingress.isSuspect))
}

func (s *routerSelector) reconcile(now clock.Instant) {
	for _, a := range s.attachments {
		if a.state == stateReady {
			a.reconcile(now)
		}
		if a != s.ingress && !s.hasWorkingIngress(now) {
			a.avoidedUntil, a.healthyAt = 0, min(a.healthyAt, now)
		}
	}
	s.retryForbiddenRouters(now)
	if next := s.selectIngress(now); next != nil && next != s.ingress {
		s.adoptIngress(now, next)
	}
	if s.ingress != nil && s.ingress.router.Name == s.pinned {
		s.roams.succeed()
	}
	if s.standby = s.selectStandby(now); s.standby != nil {
		s.standby.presentToken()
	}
	s.connectRouters(now)
	for _, a := range slices.Backward(s.attachments) {
		s.closeIfUnused(now, a)
	}
}

// selectIngress returns the attachment that should be the ingress now, or nil for no change.
func (s *routerSelector) selectIngress(now clock.Instant) *Attachment {
	if len(s.roams) > 0 {
		if target := s.findAttachment(func(a *Attachment) bool { return a.router.Name == s.pinned }); target != nil {
			return target
		}
	}
	current, best := s.ingress, s.findHealthy(now)
	if best == nil && (current == nil || current.isSuspect) {
		// At a site that is cut off no router is healthy.
		best = s.standby
	}
	switch {
	case current == nil:
		return s.selectFirstIngress(now, best)
	case best == nil || best == current:
		return nil
	case current.isHealthy(now):
		// The router confirms the session and fetches its tickets meanwhile.
		best.presentToken()
		isSettled := best.hasController() && !best.isSuspect && s.machine.pollDeadline(now, max(best.healthyAt.Add(holdDownInterval), s.returnAt))
		if !isSettled || !s.verifyRouter(now, best, maxRetryDelay) {
			return nil
		}
	case current.isSuspect || current.needsController:
		// A busy line delays both routers, and both may lack controllers. So the other must answer a later question than this one got.
		if best.router.attemptedAt < current.pingedAt && (best.pingID != 0 || best.pingedAt < current.pingedAt) {
			best.requestWelcome(now)
			return nil
		}
		// After a silence of both, the first to answer is no better.
		if best.suspectAt > current.detector.ReceivedAt() && !s.machine.pollDeadline(now, best.healthyAt.Add(probeMargin)) {
			return nil
		}
	case !current.isForwarding(now) && !s.verifyRouter(now, best, holdDownInterval):
		return nil
	}
	return best
}

// verifyRouter reports whether a has offered a listener of the last service that the device has reached, or has had timeout to.
// A router that has just started may lack links, and one at a site that is cut off may not yet know that it can confirm no session.
func (s *routerSelector) verifyRouter(now clock.Instant, a *Attachment, timeout time.Duration) (isVerified bool) {
	m := s.machine
	hasService := s.healthCheckService != ""
	if a.hasOffered || !hasService && s.ingress.isHealthy(now) || !m.hasToken() || m.pollDeadline(now, a.healthyAt.Add(timeout)) {
		return true
	}
	if hasService && a.healthCheck.isDue(m, now, false) {
		a.healthCheck.isPending = true
		a.presentToken()
		m.sendResolve(now, a, &wirev1.Resolve{Service: s.healthCheckService}, func(now clock.Instant, offer *wirev1.Offer, err error) {
			a.hasOffered = slices.ContainsFunc(offer.GetListeners(), func(listener *wirev1.OfferedListener) bool { return listener.Weight > 0 })
			a.healthCheck.finish(m, now, cmp.Or[error](err, apierror.NoPath))
		})
	}
	return false
}

// selectFirstIngress waits for a router ahead of best that is about to be ready. If best is nil it accepts any other last.
func (s *routerSelector) selectFirstIngress(now clock.Instant, best *Attachment) *Attachment {
	for _, r := range s.routers {
		if a := r.attachment; a != nil && (a == best || a.isExpected(now)) {
			if a != best {
				return nil
			}
			return best
		}
	}
	return s.findAttachment(func(*Attachment) bool { return true })
}

// needsStandby reports whether a connection to r would give the device the standby that it lacks.
func (s *routerSelector) needsStandby(r *router) bool {
	return s.standby == nil && s.ingress != nil && r.isOnLAN() && s.machine.hasToken()
}

// selectStandby keeps a router that holds the session through an outage, in which no other could get it.
func (s *routerSelector) selectStandby(now clock.Instant) *Attachment {
	isEligible := func(a *Attachment) bool { return a != s.ingress && a.router.isOnLAN() && !a.isDismissed(now) }
	return cmp.Or(
		s.findAttachment(func(a *Attachment) bool { return isEligible(a) && a.isHealthy(now) }),
		s.findAttachment(func(a *Attachment) bool { return isEligible(a) && a.tokenSerial != 0 }))
}

// leaveIngress runs when the ingress is lost or replaced. Only using an avoided router shows whether it has recovered.
func (s *routerSelector) leaveIngress(now clock.Instant) {
	previous := s.ingress
	s.ingress = nil
	previous.router.fallbackOrder = s.machine.config.Random.Int()
	s.leftAt = previous.detector.ReceivedAt()
	s.postponeAttempts(now)
	switch {
	case now >= previous.avoidedUntil:
	case previous.saturatedAt != 0:
		previous.saturatedAt = 0
		s.returnAt = now.Add(s.machine.drawDuration(forbiddenTime, 0.5, 1))
	default:
		if now.Sub(s.nextStallAt) >= s.stallBackoff.Max {
			s.stallBackoff = liveness.Backoff{Min: maxRetryDelay, Max: forbiddenTime}
		}
		s.nextStallAt = now.Add(s.stallBackoff.Next(s.machine.config.Random))
		s.returnAt = s.nextStallAt
	}
}

// adoptIngress repeats the open requests through next, and has every stream move there.
func (s *routerSelector) adoptIngress(now clock.Instant, next *Attachment) {
	m, previous := s.machine, s.ingress
	if previous != nil {
		s.leaveIngress(now)
	}
	s.ingress = next
	s.postponeAttempts(now)
	next.hasOffered = false
	next.router.fallbackOrder = -1
	s.sortRouters()
	if s.leftAt != 0 {
		m.stats.IngressChanges++
	}
	m.config.Logger.Info("connected to router", "router", next.router.Name)
	if previous != nil {
		for _, pending := range previous.requests.Select(func(pending *request) bool { return pending.followsIngress }) {
			previous.finishRequest(now, pending, nil, errMoved)
		}
		for _, channel := range previous.channels.Values() {
			channel.requestCircuit()
		}
	}
	m.session.retry.foregroundAt = now
	for _, moving := range m.movingRemotes.Values() {
		if moving.retry.foregroundAt = now; moving.absentAt != 0 {
			// Only the previous ingress would have announced the listener's return.
			moving.retry.backgroundAt = now
		}
	}
	for _, each := range m.targets.Values() {
		// Each ingress ranks the listeners by its own distance.
		each.offered = nil
		each.reachability = nil
		each.retry.foregroundAt = now
	}
}

func (s *routerSelector) closeIfUnused(now clock.Instant, a *Attachment) {
	switch m := s.machine; {
	case a.state != stateReady:
	// Such a router announces its return, which costs less than connecting again.
	case a.isInUse() || a.usedAt == now || (a.welcome.GetIsIsolated() || a.welcome.GetDraining()) && s.findHealthy(now) == nil:
		a.usedAt = now
	case a.usedAt != 0 && !m.pollDeadline(now, a.usedAt.Add(lingerTime)):
	case a.isHealthy(now) || !slices.Contains(s.routers, a.router):
		m.disconnect(now, a, nil)
	default:
		m.disconnect(now, a, errUnsuitable)
	}
}
