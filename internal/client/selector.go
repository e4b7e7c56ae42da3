package client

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
	// attachments is in the same order, and ends with the connections to routers that are no longer candidates.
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
	// deferredDenial is the refusal of the last known router, or nil. It takes effect with the next directory, or at denialDeadline.
	deferredDenial error
	denialDeadline clock.Instant
	// hasDeferredDenial says that deferredDenial has been set since a circuit was last answered.
	hasDeferredDenial bool
	// lastPermitted is the router of the last answered circuit, or nil once policy has refused it.
	lastPermitted *router
	// refusedAt is when policy last refused a router that it had not refused just before.
	refusedAt clock.Instant
	// recheckAt is the earliest time of endOutdatedProhibitions. It is clock.Never from then until a circuit
	// is answered or a refusal is final, so that continuous writes cause no loop.
	recheckAt clock.Instant
	// attemptAt is the earliest time at which an idle client replaces a lost ingress, or surveys the next router.
	attemptAt clock.Instant
	// returnAt follows a move from an avoided ingress, and is the earliest return to a better router.
	// nextStallAt follows a move from a stalled one, by stallBackoff, and is the earliest further such move.
	returnAt, nextStallAt clock.Instant
	stallBackoff          liveness.Backoff
	// healthCheckService is the service of the last accepted dial, or else of the first dial.
	healthCheckService string
	// rounds holds the searches in progress. requirement is the query of the one that chose the ingress, or nil, and requirementRetry spaces its repetitions.
	rounds           []*searchRound
	requirement      *probeQuery
	requirementRetry retry
	reserve          reserveConnection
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
		s.roams.fail(now, now, apierror.New(apierror.InvalidArgument, "a later Roam chose router %q", name))
		// That failure has restored the router from before the earlier Roam.
		previous = s.pinned
		s.pinRouter(name)
	}
	budget := new(retry)
	if target := s.findRouter(name); target != nil {
		budget = &target.retry
	}
	return m.addOperation(now, &s.roams, budget, func(err error) {
		if err != nil && name != previous {
			s.pinRouter(previous)
		}
		done(err)
	})
}

// findAttachment returns the ready attachment of the best rank that matches, or nil.
func (s *routerSelector) findAttachment(matches func(*Attachment) bool) *Attachment {
	return findFunc(s.attachments, func(a *Attachment) bool { return a.isReady() && matches(a) })
}

func (s *routerSelector) hasHealthy() bool { return s.findAttachment((*Attachment).isHealthy) != nil }

func (s *routerSelector) reconcile(now clock.Instant) {
	if s.deferredDenial != nil && s.machine.pollDeadline(now, s.denialDeadline) {
		s.applyDeferredDenial(now)
	}
	s.expireProhibitions(now)
	s.advanceRounds(now)
	var best *Attachment
	for _, a := range s.attachments {
		if a.isReady() {
			a.updateState(now)
			if best == nil || a.state > best.state {
				best = a
			}
		}
	}
	if target := s.findAttachment(func(a *Attachment) bool { return len(s.roams) > 0 && a.router.Name == s.pinned }); target != nil {
		s.adoptIngress(now, target)
		s.roams.succeed()
	} else if best != nil && s.shouldAdopt(now, best) && s.verifyReplacement(now, best) {
		s.adoptIngress(now, best)
	}
	// A router that holds the session stays the standby through an outage, in which no other could get it.
	isEligible := func(a *Attachment) bool { return a != s.ingress && a.router.isOnLAN() && !a.isDismissed() }
	mayAcceptSession := func(a *Attachment) bool { return !a.isSessionRefused && !s.machine.directory.omitsRouter(a.router) }
	s.standby = cmp.Or(
		s.findAttachment(func(a *Attachment) bool { return isEligible(a) && a.isHealthy() && mayAcceptSession(a) }),
		s.findAttachment(func(a *Attachment) bool { return isEligible(a) && a.isHealthy() }),
		s.findAttachment(func(a *Attachment) bool { return isEligible(a) && a.welcome.GetHasSession() }),
		s.findAttachment(func(a *Attachment) bool { return isEligible(a) && a.tokenSerial != 0 }))
	s.connectRouters(now)
	s.maintainReserve(now)
	for _, a := range slices.Backward(s.attachments) {
		s.closeIfUnused(now, a)
	}
}

// shouldAdopt reports whether best, which has the greatest state and the best rank in that state, should become the ingress now.
func (s *routerSelector) shouldAdopt(now clock.Instant, best *Attachment) bool {
	m := s.machine
	current := s.ingress
	healthyAt := best.recoveredAt
	if best.isHealthy() {
		healthyAt = max(healthyAt, best.avoidedUntil)
	}
	switch {
	case current == nil:
		// The device waits for a better router that is about to be ready.
		isGood := best.isHealthy() || best == s.standby
		return !slices.ContainsFunc(s.attachments, func(a *Attachment) bool { return a.isExpected(now) && (!isGood || a.router.rank < best.router.rank) })
	case best == current || best.state < stateIsolated:
		return false
	case current.isHealthy():
		// The router confirms the session and fetches its tickets meanwhile.
		best.presentToken()
		isSettled := best.hasController() && !best.isSuspect() && m.pollDeadline(now, max(healthyAt.Add(holdDownInterval), s.returnAt))
		return isSettled && s.verifyRouter(now, best, healthyAt.Add(maxRetryDelay))
	case best.state == current.state:
		return false
	case current.isSuspect() || current.needsController:
		// A busy line delays both routers, and both may lack controllers. So the other must answer a later question than this one got.
		if best.router.attemptedAt < current.pingedAt && (best.pingID != 0 || best.pingedAt < current.pingedAt) {
			best.requestWelcome(now)
			return false
		}
		// After a silence of both, the first to answer is no better.
		return best.suspectAt <= current.detector.ReceivedAt() || m.pollDeadline(now, best.recoveredAt.Add(probeMargin))
	}
	return current.isDismissed() || s.verifyRouter(now, best, healthyAt.Add(holdDownInterval))
}

// verifyReplacement reports whether the ingress does not work, or next has shown that it does as much.
// A router takes seconds to notice that it has lost its controllers, so only a confirmed session counts.
func (s *routerSelector) verifyReplacement(now clock.Instant, next *Attachment) (isVerified bool) {
	m, current := s.machine, s.ingress
	if current == nil || current.state <= stateUnusable || current.isSuspect() || !m.hasToken() {
		return true
	}
	if next.lacksSession() && !current.lacksSession() {
		next.presentToken()
		if next.confirmBy = cmp.Or(next.confirmBy, now.Add(closeTimeout)); m.pollDeadline(now, next.confirmBy) {
			// Policy may forbid the router, so the device tries others before it presents the token again.
			next.confirmBy, next.tokenSerial = 0, 0
			if next.bindingCount == 0 {
				next.avoid(now, 2*lingerTime)
			}
		}
		return false
	}
	next.confirmBy = 0
	return current.needsController && !current.hasController() && next.hasController() || s.verifyRequirement(now, next)
}

// isSeekingController reports whether the ingress lacks a controller that another router may soon supply.
func (s *routerSelector) isSeekingController(now clock.Instant) bool {
	return s.ingress != nil && s.ingress.needsController && slices.ContainsFunc(s.attachments, func(a *Attachment) bool {
		return a != s.ingress && (a.isExpected(now) || a.hasController())
	})
}

// verifyRouter reports whether a has offered a reachable listener of the last service that the device has reached, or deadline has passed.
// A router that has just started may lack links, and one at a site that is cut off may not yet know that it can confirm no session.
func (s *routerSelector) verifyRouter(now clock.Instant, a *Attachment, deadline clock.Instant) (isVerified bool) {
	m := s.machine
	hasService := s.healthCheckService != ""
	if a.hasOffered || !hasService && s.ingress.isHealthy() || !m.hasToken() || m.pollDeadline(now, deadline) {
		return true
	}
	if hasService && a.healthCheck.isDue(m, now, false) {
		a.presentToken()
		a.sendResolve(now, &a.healthCheck, &wirev1.Resolve{Service: s.healthCheckService}, func(now clock.Instant, offer *wirev1.Offer, err error) {
			a.hasOffered = slices.ContainsFunc(offer.GetListeners(), func(listener *wirev1.OfferedListener) bool {
				return listener.Weight > 0 && !slices.Contains(offer.Reachability.GetGone(), listener.Binding)
			})
			a.healthCheck.record(m, now, cmp.Or[error](err, apierror.NoPath))
		})
	}
	return false
}

// leaveIngress runs when the ingress is lost or replaced. Only using an avoided router shows whether it has recovered.
func (s *routerSelector) leaveIngress(now clock.Instant) {
	previous := s.ingress
	s.ingress = nil
	s.requirement = nil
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
	if next == previous {
		return
	} else if previous != nil {
		s.leaveIngress(now)
		for _, pending := range previous.requests.Select(func(pending *request) bool { return pending.followsIngress }) {
			pending.finish(now, nil, errMoved)
		}
		for _, channel := range previous.channels.Values() {
			channel.requestCircuit(now)
		}
	}
	s.ingress = next
	s.postponeAttempts(now)
	next.hasOffered = false
	next.avoidedUntil = 0
	next.router.fallbackOrder = -1
	next.updateState(now)
	s.sortRouters()
	if s.leftAt != 0 {
		m.stats.IngressChanges++
	}
	m.config.Logger.Info("connected to router", "router", next.router.Name)
	m.session.retry.foregroundAt = now
	for _, each := range m.targets.Values() {
		// Each ingress ranks the listeners by its own distance, and only the previous one would have announced their return.
		each.reachability = nil
		each.discardOffer(now)
		for _, r := range each.remotes.Values() {
			r.retry.foregroundAt = now
		}
	}
	// A former ingress does not repeat what it has said about the listeners of the circuits that it still holds.
	for _, channel := range next.channels.Select(func(*Channel) bool { return m.canOpen() }) {
		channel.remote.target.resolve(now, false)
	}
}

func (s *routerSelector) closeIfUnused(now clock.Instant, a *Attachment) {
	switch {
	case !a.isReady():
	// Such a router announces its return, which costs less than connecting again.
	case a.isInUse() || s.isSearching(a.router) || a.usedAt == now || (a.welcome.GetIsIsolated() || a.welcome.GetDraining()) && !s.hasHealthy():
		a.usedAt = now
	case a.usedAt != 0 && !s.machine.pollDeadline(now, a.usedAt.Add(lingerTime)):
	case a.isHealthy() || a.router.rank == unlistedRank:
		a.disconnect(now, nil)
	default:
		a.disconnect(now, errUnsuitable)
	}
}
