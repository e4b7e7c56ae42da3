package routerselect

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/client/failure"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// What the ingress says about a service holds only for its side of a partition. So while it cannot serve a dial or a
// stream, the device has other routers probe the listeners. It moves only if one gets an answer and the ingress then
// still gets none, so a service that is dead, or has just returned, moves no device.

const (
	// searchJitter is the longest random delay that is added before the first round.
	searchJitter = time.Second
	// Rounds that open connections are minSearchInterval apart at first, and MaxRetryDelay later. Others are
	// searchSpacing apart.
	minSearchInterval = 8 * time.Second
	searchSpacing     = time.Second
	// searchWidth is the number of routers up to which a round adds connections.
	searchWidth = 2
)

// Query asks whether a router reaches the listener with Binding or, if that is 0, any listener of Service.
type Query struct {
	// Host is as in Resolve.
	Service, Host string
	Binding       uint64
	Source        QuerySource
}

// QuerySource holds the dials and streams for which a query is asked.
type QuerySource interface {
	// IsDialed reports whether the device still uses the service.
	IsDialed() bool
	// IsSilentEgress reports whether the named router has a listener of the service, and does not answer the ingress.
	IsSilentEgress(router string) bool
	// HandleRecovery says that the ingress has answered the query after all.
	HandleRecovery()
}

// HasSilentEgress reports whether one of the device's routers is a silent egress of source.
func (s *Selector) HasSilentEgress(source QuerySource) bool {
	return slices.ContainsFunc(s.routers, func(r *router) bool { return source.IsSilentEgress(r.Name) })
}

// HasSearchedIngress reports whether a search has chosen the ingress, which may then be in another partition than the
// previous one.
func (s *Selector) HasSearchedIngress() bool { return s.requirement != nil }

// send calls handle with nil if the listener has answered a.
func (q Query) send(now clock.Instant, a *Attachment, budget *reconcile.Retry, handle func(now clock.Instant, err error)) {
	a.PresentToken()
	resolve := &wirev1.Resolve{Service: q.Service, Host: q.Host, Binding: q.Binding, NeedsProbe: true}
	a.SendResolve(now, budget, resolve, func(now clock.Instant, offer *wirev1.Offer, err error) {
		if err == nil && !offer.GetIsProbeAnswered() {
			err = apierror.NoPath
		}
		handle(now, err)
	})
}

// Search schedules the rounds for the dials of one target, or for the streams of one remote.
type Search struct {
	// failedAt is when the failure began plus the jitter, or 0. startedAt is when the last round started, and dueAt
	// when the next does.
	failedAt, startedAt, dueAt clock.Instant
	backoff                    liveness.Backoff
	// AsksOnlyEgresses limits the rounds to the routers for which QuerySource.IsSilentEgress holds.
	AsksOnlyEgresses bool
	// OfflineReport is nil, or the ingress's report that the listener is offline. A round asks no router that is on the
	// ingress's side of any partition, as far as that report shows.
	OfflineReport *wirev1.Reachability
	// round is nil between rounds.
	round *searchRound
}

// HasFailure reports whether a round has been asked for since the last reset.
func (s *Search) HasFailure() bool { return s.failedAt != 0 }

// IsAsking reports whether a round is in progress.
func (s *Search) IsAsking() bool { return s.round != nil }

// Reset follows the end of the failure. A round in progress goes on.
func (s *Search) Reset() {
	*s = Search{round: s.round, AsksOnlyEgresses: s.AsksOnlyEgresses}
}

// searchRound puts one query to some routers.
type searchRound struct {
	Query
	search   *Search
	ingress  *Attachment
	deadline clock.Instant
	// candidates holds the attachments that may still succeed, and unasked those of them that are not yet ready.
	candidates, unasked []*Attachment
	// selected is the first that succeeded, or nil. isConfirmed says that the ingress has failed since.
	selected    *Attachment
	isConfirmed bool
}

// IsPartitionLikely reports whether the ingress or the standby has lost most of its links. The loss of a region leaves
// both with most.
func (s *Selector) IsPartitionLikely() bool {
	return s.isIngressInMinority() || s.standby != nil && s.standby.welcome.GetHasLostMostLinks()
}

// StartRound starts a round if one is due. The device must have an ingress and a token.
// isUrgent says that the failure is about to end a dial.
func (s *Selector) StartRound(now clock.Instant, search *Search, query Query, delay time.Duration, isUrgent bool) {
	if search.round != nil || len(s.routers) < 2 {
		return
	}
	if search.failedAt == 0 {
		search.backoff = liveness.Backoff{Min: minSearchInterval, Max: reconcile.MaxRetryDelay}
		search.failedAt = now.Add(s.DrawDuration(searchJitter, 0, 1))
	}
	isUseless := func(a *Attachment) bool { return a != nil && a.reachesNoMoreThan(search.OfflineReport) }
	if !slices.ContainsFunc(s.routers, func(r *router) bool { return r.attachment != s.ingress && !isUseless(r.attachment) }) {
		// An empty round would still wake the device twice for each listener.
		return
	}
	isFirst := search.startedAt == 0
	if isFirst {
		search.dueAt = search.failedAt.Add(delay)
	}
	isDue := isUrgent && isFirst || s.PollDeadline(now, search.dueAt)
	if !isDue && (!isUrgent || now.Sub(search.startedAt) < searchSpacing) {
		return
	}
	round := &searchRound{Query: query, search: search, ingress: s.ingress, deadline: now.Add(requestTimeout)}
	var unconnected []*router
	for _, r := range s.routers {
		switch a := r.attachment; {
		case a == s.ingress, search.AsksOnlyEgresses && !query.Source.IsSilentEgress(r.Name):
		// Policy may have permitted the router again, and otherwise it refuses the query.
		case r.isForbidden() && (a != nil || now.Sub(r.forbiddenAt) < 2*LingerTime):
		case a == nil && now >= r.retry.ForegroundAt:
			unconnected = append(unconnected, r)
		case a != nil && (a.isExpected(now) || a.IsReady() && !a.IsSuspect()):
			round.candidates = append(round.candidates, a)
		}
	}
	if isDue {
		search.dueAt = now.Add(search.backoff.Next(s.Random))
		count := searchWidth - len(round.candidates)
		if !isFirst {
			count = max(count, 1)
		}
		// The routers of the device's own site are the most likely to share the ingress's partition, and a silent
		// egress the least.
		slices.SortStableFunc(unconnected, func(a, b *router) int {
			return cmp.Or(
				ordered.CompareBools(isFirst && !query.Source.IsSilentEgress(a.Name), isFirst && !query.Source.IsSilentEgress(b.Name)),
				ordered.CompareBools(isFirst && a.isOnLAN(), isFirst && b.isOnLAN()), cmp.Compare(a.attemptedAt, b.attemptedAt))
		})
		for _, next := range unconnected[:min(max(count, 0), len(unconnected))] {
			if next.isForbidden() {
				next.endProhibition()
			}
			s.connect(now, next, false)
			round.candidates = append(round.candidates, next.attachment)
		}
	}
	round.candidates = slices.DeleteFunc(round.candidates, isUseless)
	round.unasked = slices.Clone(round.candidates)
	search.round, search.startedAt = round, now
	s.rounds = append(s.rounds, round)
	s.Invalidate(now)
}

// reachesNoMoreThan reports whether the router's last Welcome lists a controller, no controller that report lacks, and no
// neighbor that the sender of report has lost. report may be nil.
func (a *Attachment) reachesNoMoreThan(report *wirev1.Reachability) bool {
	controllerIDs := a.welcome.GetControllerIds()
	hasOtherController := slices.ContainsFunc(controllerIDs, func(id uint32) bool { return !slices.Contains(report.GetControllerIds(), id) })
	hasLostNeighbor := slices.ContainsFunc(a.welcome.GetLinkedNeighborIds(), func(id uint32) bool { return slices.Contains(report.GetLostNeighborIds(), id) })
	return len(controllerIDs) > 0 && !hasOtherController && !hasLostNeighbor
}

// isSearching reports whether a round needs the connection to r, or soon may.
func (s *Selector) isSearching(r *router) bool {
	return r == s.reserve.router || slices.ContainsFunc(s.rounds, func(round *searchRound) bool { return slices.Contains(round.candidates, r.attachment) })
}

// advanceRounds asks the routers that have become ready, and ends the rounds that have an outcome.
func (s *Selector) advanceRounds(now clock.Instant) {
	for _, round := range slices.Clone(s.rounds) {
		round.candidates = slices.DeleteFunc(round.candidates, func(a *Attachment) bool { return a.state == stateClosed })
		if round.ingress == s.ingress && round.isConfirmed && round.selected.IsReady() {
			round.search.dueAt = now.Add(searchSpacing)
			round.selected.needsController = false
			s.adoptIngress(now, round.selected)
			s.requirement, s.requirementRetry = &round.Query, reconcile.Retry{}
		}
		if round.ingress != s.ingress || round.isConfirmed || len(round.candidates) == 0 || s.PollDeadline(now, round.deadline) {
			round.search.round = nil
			if round.ingress != s.ingress && (!round.isConfirmed || round.selected != s.ingress) {
				// The device has moved for another reason. The backoff would let the searches that keep succeeding
				// starve this one.
				round.search.dueAt = now
				round.search.backoff.Reset()
			}
			s.rounds = slices.DeleteFunc(s.rounds, func(other *searchRound) bool { return other == round })
			continue
		}
		for _, a := range round.unasked {
			if a.IsReady() {
				round.ask(now, a)
			}
		}
		round.unasked = slices.DeleteFunc(round.unasked, (*Attachment).IsReady)
	}
}

func (r *searchRound) ask(now clock.Instant, a *Attachment) {
	r.send(now, a, new(reconcile.Retry), func(now clock.Instant, err error) {
		if err != nil || r.selected != nil || r.search.round != r || !r.ingress.IsReady() {
			r.candidates = slices.DeleteFunc(r.candidates, func(other *Attachment) bool { return other == a })
			return
		}
		r.selected = a
		r.send(now, r.ingress, new(reconcile.Retry), func(_ clock.Instant, err error) {
			if r.isConfirmed = failure.IsRouterSpecific(err); !r.isConfirmed {
				r.candidates = nil
			}
			if err == nil {
				r.Source.HandleRecovery()
			}
		})
	})
}

// verifyRequirement reports whether nothing that a search has found keeps the device from moving to next:
// next reaches those listeners too, or the ingress no longer does, or the device no longer dials them.
func (s *Selector) verifyRequirement(now clock.Instant, next *Attachment) (isVerified bool) {
	query := s.requirement
	if query == nil || !query.Source.IsDialed() {
		return true
	}
	if !s.requirementRetry.IsDue(s.Loop, now, false) {
		return false
	}
	query.send(now, next, &s.requirementRetry, func(now clock.Instant, err error) {
		switch {
		case s.requirement != query:
		case err == nil:
			s.requirement = nil
		default:
			s.requirementRetry.Record(s.Loop, now, apierror.NoPath)
			query.send(now, s.ingress, new(reconcile.Retry), func(_ clock.Instant, err error) {
				if err != nil && s.requirement == query {
					s.requirement = nil
				}
			})
		}
	})
	return false
}
