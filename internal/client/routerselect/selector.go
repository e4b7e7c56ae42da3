// Package routerselect chooses a device's routers, and keeps the connections to them.
//
// The device has at most one ingress, which is ready. It leaves an ingress that works only for
// a router that has shown that it does as much, so a fault that all routers share moves no device.
package routerselect

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/client/failure"
	"github.com/wirrin-logistics/holdfast/internal/client/identity"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// holdDownInterval is how long a better router is healthy before it replaces a working
	// ingress, and how long a router with only idle streams or bindings is silent before it is replaced.
	holdDownInterval = 2 * time.Second
	// LingerTime is how long a connection stays open that nothing needs.
	LingerTime = 5 * time.Second
)

var errUnsuitable = errors.New("the router is draining, forbidden, isolated or without a controller")

// Config is what a Selector needs to start.
type Config struct {
	// Routers, if set, names the only routers to use, in order of preference.
	Routers []string
	// IsSaved says that the credentials came from a file, whose addresses may be old.
	IsSaved bool
	// IngressCheckInterval, if positive, is the longest silence of a router with streams that causes no ping.
	IngressCheckInterval time.Duration
	Output               Output
	Needs                Needs
	// HandleEvent is called as each event happens.
	HandleEvent func(now clock.Instant, event Event)
}

// Stats counts what a Selector has attempted.
type Stats struct {
	// Resolves counts the requests for a service's listeners.
	Resolves uint64
	// ConnectionAttempts counts the TCP connections started toward routers.
	ConnectionAttempts uint64
	// IngressChanges counts how often one ingress has replaced another.
	IngressChanges uint64
}

// Selector ranks the routers, connects to them, and chooses the ingress and the standby.
type Selector struct {
	*reconcile.Loop
	config    Config
	needs     Needs
	identity  *identity.Identity
	stats     Stats
	directory directory
	// routers holds the candidates, best first.
	routers []*router
	// attachments is in the same order, and ends with the connections to routers that are no longer candidates.
	attachments []*Attachment
	// ingress carries logins, lookups and new circuits. standby is another router on the LAN, which
	// holds the session and its tickets, and so can take over with no controller. Each is ready, or nil.
	ingress, standby *Attachment
	// leftAt is when the previous ingress was last heard, or 0 before there was one.
	leftAt clock.Instant
	// wokeAt is the end of the last sleep, or 0.
	wokeAt clock.Instant
	// activeUntil is the earliest time at which the device is idle.
	activeUntil clock.Instant
	// burstStartedAt is the start of the last burst, or 0. A burst is the streams that start within protocol.DeviceKeepalive.
	burstStartedAt clock.Instant
	// expectedCount counts the attempts that are likely to succeed soon.
	expectedCount int
	// err is the last failure of any router.
	err error
	// deferredDenial is the refusal of the last known router, or nil. It takes effect with the next directory, or at
	// denialDeadline.
	deferredDenial error
	denialDeadline clock.Instant
	// hasDeferredDenial says that deferredDenial has been set since a circuit was last answered.
	hasDeferredDenial bool
	// lastPermitted is the router of the last answered circuit, or nil once policy has refused it.
	lastPermitted *router
	// refusedAt is when policy last refused a router that it had not refused just before.
	refusedAt clock.Instant
	// hasRechecked says that endOutdatedProhibitions has ended one since a circuit was last answered or a refusal
	// was final, so that continuous writes cause no loop.
	hasRechecked bool
	// hasHadCircuit says that some circuit has been answered.
	hasHadCircuit bool
	// attemptAt is the earliest time at which an idle client replaces a lost ingress, or surveys the next router.
	attemptAt clock.Instant
	// returnAt follows a move from an avoided ingress, and is the earliest return to a better router.
	// nextStallAt follows a move from a stalled one, by stallBackoff, and is the earliest further such move.
	returnAt, nextStallAt clock.Instant
	stallBackoff          liveness.Backoff
	// healthCheckService and healthCheckHost are those of the last accepted dial, or else of the first dial.
	healthCheckService, healthCheckHost string
	// rounds holds the searches in progress. requirement is the query of the one that chose the ingress, or nil, and
	// requirementRetry spaces its repetitions.
	rounds           []*searchRound
	requirement      *Query
	requirementRetry reconcile.Retry
	reserve          reserveConnection
	// pinned is the target of the last Roam, and roams waits for it to be the ingress.
	pinned string
	roams  reconcile.WaitList
}

// New returns a Selector that needs Start.
func New(loop *reconcile.Loop, owner *identity.Identity, config Config) *Selector {
	return &Selector{Loop: loop, config: config, needs: config.Needs, identity: owner}
}

// Start takes the routers of the credentials as the candidates. It may use Config.Needs and Config.HandleEvent.
func (s *Selector) Start() {
	s.directory.postponeFetch(s)
	s.listRouters()
}

// Stats returns the counters.
func (s *Selector) Stats() Stats { return s.stats }

// Ingress returns the ready attachment that carries logins, lookups and new circuits, or nil.
func (s *Selector) Ingress() *Attachment { return s.ingress }

// Standby returns the ready attachment that holds the session beside the ingress, or nil.
func (s *Selector) Standby() *Attachment { return s.standby }

// Attachments returns the connections and the attempts, best first. The caller must not change the slice.
func (s *Selector) Attachments() []*Attachment { return s.attachments }

// HasAlternative reports whether the device knows more than one router.
func (s *Selector) HasAlternative() bool { return len(s.routers) > 1 }

// ExpectedCount returns the number of attempts that are likely to succeed soon.
func (s *Selector) ExpectedCount() int { return s.expectedCount }

// FindFailure returns why the device has no ingress that answers, or nil.
func (s *Selector) FindFailure() error {
	switch {
	case s.ingress == nil:
		return s.err
	case s.ingress.IsSuspect():
		return s.ingress.newSilenceError()
	}
	return nil
}

// WasIdleAtMove reports whether a stream that was last used at usedAt was idle when the previous ingress was last heard.
func (s *Selector) WasIdleAtMove(usedAt clock.Instant) bool {
	return s.config.IngressCheckInterval <= 0 && !s.hasLeftAtWake() && s.leftAt.Sub(usedAt) >= protocol.DeviceKeepalive
}

// RecordDial takes the service of a dial that starts, or that a host has accepted. Other routers are tested with it.
func (s *Selector) RecordDial(service, host string, isAccepted bool) {
	if isAccepted || s.healthCheckService == "" {
		s.healthCheckService, s.healthCheckHost = service, host
	}
}

// FailRoams ends the waiting calls of Roam with err, if that is final.
func (s *Selector) FailRoams(now clock.Instant, err error) { s.roams.Fail(now, now, err) }

// hasWaitingCall reports whether an application waits for something that needs a router.
func (s *Selector) hasWaitingCall() bool {
	return s.needs.NeedsSessionNow() || len(s.roams) > 0 || s.needs.HasStartingListener()
}

// Router returns the name of the ingress, or "".
func (s *Selector) Router() string {
	if s.ingress == nil {
		return ""
	}
	return s.ingress.router.Name
}

// Roam makes the named router the ingress. An earlier Roam that is still waiting fails.
// explain returns the error of a cancellation with cause, after the router has failed with routerErr.
func (s *Selector) Roam(now clock.Instant, name string, explain func(cause, routerErr error) error, done func(error)) reconcile.Cancel {
	previous := s.pinned
	if name != previous {
		s.roams.Fail(now, now, apierror.New(apierror.InvalidArgument, "a later Roam chose router %q", name))
		// That failure has restored the router from before the earlier Roam.
		previous = s.pinned
		s.pinRouter(name)
	}
	budget := new(reconcile.Retry)
	if target := s.findRouter(name); target != nil {
		budget = &target.retry
	}
	return s.roams.Add(s.Loop, now, func(cause error) error { return explain(cause, budget.Err) }, func(err error) {
		if err != nil && name != previous {
			s.pinRouter(previous)
		}
		done(err)
	})
}

// FindAttachment returns the ready attachment of the best rank that matches, or nil.
func (s *Selector) FindAttachment(matches func(*Attachment) bool) *Attachment {
	return findFunc(s.attachments, func(a *Attachment) bool { return a.IsReady() && matches(a) })
}

func (s *Selector) HasHealthy() bool { return s.FindAttachment((*Attachment).IsHealthy) != nil }

// Reconcile chooses the ingress and the standby, and opens and closes connections.
func (s *Selector) Reconcile(now clock.Instant) {
	if s.deferredDenial != nil && s.PollDeadline(now, s.denialDeadline) {
		s.applyDeferredDenial(now)
	}
	s.replaceUnanswered(now)
	s.expireProhibitions(now)
	s.advanceRounds(now)
	var best *Attachment
	for _, a := range s.attachments {
		if a.IsReady() {
			a.updateState(now)
			if best == nil || a.state > best.state {
				best = a
			}
		}
	}
	if target := s.FindAttachment(func(a *Attachment) bool { return len(s.roams) > 0 && a.router.Name == s.pinned }); target != nil {
		s.adoptIngress(now, target)
		s.roams.Succeed()
	} else if best != nil && s.shouldAdopt(now, best) && s.verifyReplacement(now, best) {
		s.adoptIngress(now, best)
	}
	// A router that holds the session stays the standby through an outage, in which no other could get it.
	isEligible := func(a *Attachment) bool { return a != s.ingress && a.router.isOnLAN() && !a.IsDismissed() }
	mayAcceptSession := func(a *Attachment) bool { return !a.isSessionRefused && !s.directory.omitsRouter(a.router) }
	s.standby = cmp.Or(
		s.FindAttachment(func(a *Attachment) bool { return isEligible(a) && a.IsHealthy() && mayAcceptSession(a) }),
		s.FindAttachment(func(a *Attachment) bool { return isEligible(a) && a.IsHealthy() }),
		s.FindAttachment(func(a *Attachment) bool { return isEligible(a) && a.welcome.GetHasSession() }),
		s.FindAttachment(func(a *Attachment) bool { return isEligible(a) && a.tokenSerial != 0 }))
	s.connectRouters(now)
	s.maintainReserve(now)
	for _, a := range slices.Backward(s.attachments) {
		s.closeIfUnused(now, a)
	}
}

// shouldAdopt reports whether best, which has the greatest state and the best rank in that state, should become the
// ingress now.
func (s *Selector) shouldAdopt(now clock.Instant, best *Attachment) bool {
	current := s.ingress
	healthyAt := best.recoveredAt
	if best.IsHealthy() {
		healthyAt = max(healthyAt, best.avoidedUntil)
	}
	switch {
	case current == nil && best.isOutperformed(now) && !s.PollDeadline(now, best.recoveredAt.Add(probeMargin)):
		// connectRouters starts an attempt at another router meanwhile.
		return false
	case current == nil:
		// The device waits for a better router that is about to be ready.
		isGood := best.IsHealthy() || best == s.standby
		return !slices.ContainsFunc(s.attachments, func(a *Attachment) bool { return a.isExpected(now) && (!isGood || a.router.rank < best.router.rank) })
	case best == current || best.state < stateIsolated:
		return false
	case current.IsHealthy() && best.router.isSlow(now):
		return false
	case current.IsHealthy():
		// The router confirms the session and fetches its tickets meanwhile.
		best.PresentToken()
		isSettled := best.hasController() && !best.IsSuspect() && s.PollDeadline(now, max(healthyAt.Add(holdDownInterval), s.returnAt))
		return isSettled && s.verifyRouter(now, best, healthyAt.Add(reconcile.MaxRetryDelay))
	case best.state == current.state:
		return false
	case current.IsSuspect() || current.needsController:
		// A busy line delays both routers, and both may lack controllers. So the other must answer a later question
		// than this one got.
		if best.router.attemptedAt < current.pingedAt && (best.pingID != 0 || best.pingedAt < current.pingedAt) {
			best.RequestWelcome(now)
			return false
		}
		// After a silence of both, the first to answer is no better.
		return best.suspectAt <= current.detector.ReceivedAt() || s.PollDeadline(now, best.recoveredAt.Add(probeMargin))
	}
	return current.IsDismissed() || best.isProvenFaster(now, current) && s.verifyRouter(now, best, healthyAt.Add(holdDownInterval))
}

// verifyReplacement reports whether the ingress does not work, or next has shown that it does as much.
// A router takes seconds to notice that it has lost its controllers, so only a confirmed session counts.
func (s *Selector) verifyReplacement(now clock.Instant, next *Attachment) (isVerified bool) {
	current := s.ingress
	if current == nil || current.state <= stateUnusable || current.IsSuspect() || !s.needs.HasToken() {
		return true
	}
	if next.lacksSession() && !current.lacksSession() {
		next.PresentToken()
		if next.confirmBy = cmp.Or(next.confirmBy, now.Add(protocol.DeviceCloseTimeout)); s.PollDeadline(now, next.confirmBy) {
			// Policy may forbid the router, so the device tries others before it presents the token again.
			next.confirmBy, next.tokenSerial = 0, 0
			if next.BindingCount == 0 {
				next.avoid(now, 2*LingerTime)
			}
		}
		return false
	}
	next.confirmBy = 0
	return current.needsController && !current.hasController() && next.hasController() || s.verifyRequirement(now, next)
}

// IsSeekingController reports whether the ingress lacks a controller that another router may soon supply.
func (s *Selector) IsSeekingController(now clock.Instant) bool {
	return s.ingress != nil && s.ingress.needsController && slices.ContainsFunc(s.attachments, func(a *Attachment) bool {
		return a != s.ingress && (a.isExpected(now) || a.hasController())
	})
}

// verifyRouter reports whether a has offered a reachable listener of the last service that the device has reached, or
// deadline has passed. A router that has just started may lack links, and one at a site that is cut off may not yet
// know that it can confirm no session.
func (s *Selector) verifyRouter(now clock.Instant, a *Attachment, deadline clock.Instant) (isVerified bool) {
	hasService := s.healthCheckService != ""
	if a.hasOffered || !hasService && s.ingress.IsHealthy() || !s.needs.HasToken() || s.PollDeadline(now, deadline) {
		return true
	}
	if hasService && a.healthCheck.IsDue(s.Loop, now, false) {
		a.PresentToken()
		resolve := &wirev1.Resolve{Service: s.healthCheckService, Host: s.healthCheckHost}
		a.SendResolve(now, &a.healthCheck, resolve, func(now clock.Instant, offer *wirev1.Offer, err error) {
			a.hasOffered = slices.ContainsFunc(offer.GetListeners(), func(listener *wirev1.OfferedListener) bool {
				return listener.Weight > 0 && !slices.Contains(offer.Reachability.GetGone(), listener.Binding)
			})
			a.healthCheck.Record(s.Loop, now, cmp.Or[error](err, apierror.NoPath))
		})
	}
	return false
}

// leaveIngress runs when the ingress is lost or replaced. Only using an avoided router shows whether it has recovered.
func (s *Selector) leaveIngress(now clock.Instant) {
	previous := s.ingress
	s.ingress = nil
	s.requirement = nil
	previous.router.fallbackOrder = s.Random.Int()
	s.leftAt = previous.detector.ReceivedAt()
	s.postponeAttempts(now)
	switch {
	case now >= previous.avoidedUntil:
	case previous.saturatedAt != 0:
		previous.saturatedAt = 0
		s.returnAt = now.Add(s.DrawDuration(forbiddenTime, 0.5, 1))
	default:
		if now.Sub(s.nextStallAt) >= s.stallBackoff.Max {
			s.stallBackoff = liveness.Backoff{Min: reconcile.MaxRetryDelay, Max: forbiddenTime}
		}
		s.nextStallAt = now.Add(s.stallBackoff.Next(s.Random))
		s.returnAt = s.nextStallAt
	}
}

// adoptIngress repeats the open requests through next, and has every stream move there.
func (s *Selector) adoptIngress(now clock.Instant, next *Attachment) {
	previous := s.ingress
	if next == previous {
		return
	} else if previous != nil {
		s.leaveIngress(now)
		for _, pending := range previous.requests.Select(func(pending *request) bool { return pending.followsIngress }) {
			pending.finish(now, nil, failure.ErrMoved)
		}
	}
	s.ingress = next
	s.postponeAttempts(now)
	next.hasOffered = false
	next.avoidedUntil = 0
	next.router.fallbackOrder = -1
	next.updateState(now)
	s.SortRouters()
	if s.leftAt != 0 {
		s.stats.IngressChanges++
	}
	s.Logger.Info("connected to router", "router", next.router.Name)
	s.config.HandleEvent(now, IngressChanged{Previous: previous})
}

func (s *Selector) closeIfUnused(now clock.Instant, a *Attachment) {
	switch {
	case !a.IsReady():
	// Such a router announces its return, which costs less than connecting again.
	case a.IsInUse() || s.isSearching(a.router) || a.usedAt == now || (a.welcome.GetIsIsolated() || a.welcome.GetDraining()) && !s.HasHealthy():
		a.usedAt = now
	case a.usedAt != 0 && !s.PollDeadline(now, a.usedAt.Add(LingerTime)):
	case a.IsHealthy() || a.router.rank == unlistedRank:
		a.Disconnect(now, nil)
	default:
		a.Disconnect(now, errUnsuitable)
	}
}
