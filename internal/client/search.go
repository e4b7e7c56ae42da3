package client

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// What the ingress says about a service holds only for its side of a partition. So while it cannot serve a dial or a
// stream, the device has other routers probe the listeners. It moves only if one gets an answer and the ingress then
// still gets none, so a service that is dead, or has just returned, moves no device.

const (
	// A failure lasts for searchDelay and up to searchJitter before the first round, unless it is about to end a dial.
	searchDelay  = time.Second
	searchJitter = time.Second
	// lateSearchDelay replaces that for streams while the ingress reaches another listener of their service and no partition is likely. Their host has then
	// probably died with many others, so the round waits until just before absenceTimeout. An idle stream's device is told idleNoticeDelay later.
	lateSearchDelay = absenceTimeout - 2*time.Second
	idleNoticeDelay = 5 * time.Second
	// Rounds that open connections are minSearchInterval apart at first, and maxRetryDelay later. Others are searchSpacing apart.
	minSearchInterval = 8 * time.Second
	searchSpacing     = time.Second
	// searchWidth is the number of routers up to which a round adds connections.
	searchWidth = 2
)

// probeQuery asks whether a router reaches the listener with binding or, if that is 0, any listener of target.
type probeQuery struct {
	target  *target
	binding uint64
}

// send calls handle with nil if the listener has answered a.
func (q probeQuery) send(now clock.Instant, a *Attachment, budget *retry, handle func(now clock.Instant, err error)) {
	a.presentToken()
	a.sendResolve(now, budget, &wirev1.Resolve{Service: q.target.name, Binding: q.binding, NeedsProbe: true}, func(now clock.Instant, offer *wirev1.Offer, err error) {
		if err == nil && !offer.GetIsProbeAnswered() {
			err = apierror.NoPath
		}
		handle(now, err)
	})
}

// routerSearch schedules the rounds for the dials of one target, or for the streams of one remote.
type routerSearch struct {
	// failedAt is when the failure began plus the jitter, or 0. startedAt is when the last round started, and dueAt when the next does.
	failedAt, startedAt, dueAt clock.Instant
	backoff                    liveness.Backoff
	// wasIdle says that no stream had just been written to when the failure began.
	wasIdle bool
	// asksOnlyEgresses limits the rounds to the routers for which target.isSilentEgress holds.
	asksOnlyEgresses bool
	// round is nil between rounds.
	round *searchRound
}

func (s *routerSearch) reset() {
	*s = routerSearch{round: s.round, asksOnlyEgresses: s.asksOnlyEgresses}
}

// searchRound puts one query to some routers.
type searchRound struct {
	probeQuery
	search   *routerSearch
	ingress  *Attachment
	deadline clock.Instant
	// candidates holds the attachments that may still succeed, and unasked those of them that are not yet ready.
	candidates, unasked []*Attachment
	// selected is the first that succeeded, or nil. isConfirmed says that the ingress has failed since.
	selected    *Attachment
	isConfirmed bool
}

// isRouterSpecific reports whether another router may not share err. Overload has its own rules.
func isRouterSpecific(err error) bool {
	return err != nil && !isDenial(err) && !errors.Is(err, apierror.Overloaded)
}

// superviseSearches starts the rounds that are due for the target's dials and streams.
func (t *target) superviseSearches(now clock.Instant) {
	s := &t.machine.selection
	hasListener := slices.ContainsFunc(t.offered, t.isUsable)
	if len(t.waiting)+t.openingCount > 0 && (isRouterSpecific(t.resolveErr) || t.offered != nil && !hasListener) {
		s.startRound(now, &t.search, probeQuery{target: t}, searchDelay, isConclusive(t.resolveErr))
	}
	for _, r := range t.remotes.Values() {
		if !r.isStalledAtIngress() {
			r.search.reset()
			r.egressSearch.reset()
			continue
		}
		// Such an egress is dead, and then a connection attempt costs nobody anything, or it is in another partition.
		if t.reachability.GetSilentEgressNameHashes() != nil && slices.ContainsFunc(s.routers, t.isSilentEgress) {
			s.startRound(now, &r.egressSearch, probeQuery{t, r.Binding}, searchDelay, false)
		}
		delay := searchDelay
		if r.search.failedAt == 0 {
			r.search.wasIdle = now.Sub(r.writtenAt) >= searchDelay
		}
		if isHostLikelyDead := hasListener && !s.isPartitionLikely(); isHostLikelyDead && r.search.wasIdle {
			delay = lateSearchDelay - idleNoticeDelay
		} else if isHostLikelyDead {
			delay = lateSearchDelay
		}
		s.startRound(now, &r.search, probeQuery{t, r.Binding}, delay, false)
	}
}

// isPartitionLikely reports whether the ingress or the standby has lost most of its links. The loss of a region leaves both with most.
func (s *routerSelector) isPartitionLikely() bool {
	return s.isIngressInMinority() || s.standby != nil && s.standby.welcome.GetHasLostMostLinks()
}

// isStalledAtIngress reports whether a stream depends on the ingress, which does not reach its listener.
func (r *remote) isStalledAtIngress() bool {
	return r.target.isUnreachable(r.Binding) && r.streamCount > r.moving.Len() || isRouterSpecific(r.retry.err) &&
		slices.ContainsFunc(r.moving.Values(), func(c *Channel) bool {
			return c.isCircuitFailing() || c.attachment.state <= stateIsolated
		})
}

// startRound starts a round if one is due. isUrgent says that the failure is about to end a dial.
func (s *routerSelector) startRound(now clock.Instant, search *routerSearch, query probeQuery, delay time.Duration, isUrgent bool) {
	m := s.machine
	if search.round != nil || len(s.routers) < 2 || !m.canOpen() {
		return
	}
	if search.failedAt == 0 {
		search.backoff = liveness.Backoff{Min: minSearchInterval, Max: maxRetryDelay}
		search.failedAt = now.Add(m.drawDuration(searchJitter, 0, 1))
	}
	isFirst := search.startedAt == 0
	if isFirst {
		search.dueAt = search.failedAt.Add(delay)
	}
	isDue := isUrgent && isFirst || m.pollDeadline(now, search.dueAt)
	if !isDue && (!isUrgent || now.Sub(search.startedAt) < searchSpacing) {
		return
	}
	round := &searchRound{probeQuery: query, search: search, ingress: s.ingress, deadline: now.Add(requestTimeout)}
	var unconnected []*router
	for _, r := range s.routers {
		switch a := r.attachment; {
		// Policy may have permitted the router again, and otherwise it refuses the query.
		case a == s.ingress || r.isForbidden() && (a != nil || now.Sub(r.forbiddenAt) < 2*lingerTime) || search.asksOnlyEgresses && !query.target.isSilentEgress(r):
		case a == nil && now >= r.retry.foregroundAt:
			unconnected = append(unconnected, r)
		case a != nil && (a.isExpected(now) || a.isReady() && !a.isSuspect()):
			round.candidates = append(round.candidates, a)
		}
	}
	if isDue {
		search.dueAt = now.Add(search.backoff.Next(m.config.Random))
		count := searchWidth - len(round.candidates)
		if !isFirst {
			count = max(count, 1)
		}
		// The routers of the device's own site are the most likely to share the ingress's partition, and a silent egress the least.
		slices.SortStableFunc(unconnected, func(a, b *router) int {
			return cmp.Or(
				ordered.CompareBools(isFirst && !query.target.isSilentEgress(a), isFirst && !query.target.isSilentEgress(b)),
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
	round.unasked = slices.Clone(round.candidates)
	search.round, search.startedAt = round, now
	s.rounds = append(s.rounds, round)
	m.invalidate(now)
}

// isSearching reports whether a round needs the connection to r, or soon may.
func (s *routerSelector) isSearching(r *router) bool {
	return r == s.reserve.router || slices.ContainsFunc(s.rounds, func(round *searchRound) bool { return slices.Contains(round.candidates, r.attachment) })
}

// advanceRounds asks the routers that have become ready, and ends the rounds that have an outcome.
func (s *routerSelector) advanceRounds(now clock.Instant) {
	for _, round := range slices.Clone(s.rounds) {
		round.candidates = slices.DeleteFunc(round.candidates, func(a *Attachment) bool { return a.state == stateClosed })
		if round.ingress == s.ingress && round.isConfirmed && round.selected.isReady() {
			round.search.dueAt = now.Add(searchDelay)
			round.selected.needsController = false
			s.adoptIngress(now, round.selected)
			s.requirement, s.requirementRetry = &round.probeQuery, retry{}
		}
		if round.ingress != s.ingress || round.isConfirmed || len(round.candidates) == 0 || s.machine.pollDeadline(now, round.deadline) {
			round.search.round = nil
			if round.ingress != s.ingress && (!round.isConfirmed || round.selected != s.ingress) {
				// The device has moved for another reason. The backoff would let the searches that keep succeeding starve this one.
				round.search.dueAt = now
				round.search.backoff.Reset()
			}
			s.rounds = slices.DeleteFunc(s.rounds, func(other *searchRound) bool { return other == round })
			continue
		}
		for _, a := range round.unasked {
			if a.isReady() {
				round.ask(now, a)
			}
		}
		round.unasked = slices.DeleteFunc(round.unasked, (*Attachment).isReady)
	}
}

func (r *searchRound) ask(now clock.Instant, a *Attachment) {
	r.send(now, a, new(retry), func(now clock.Instant, err error) {
		if err != nil || r.selected != nil || r.search.round != r || !r.ingress.isReady() {
			r.candidates = slices.DeleteFunc(r.candidates, func(other *Attachment) bool { return other == a })
			return
		}
		r.selected = a
		r.send(now, r.ingress, new(retry), func(_ clock.Instant, err error) {
			if r.isConfirmed = isRouterSpecific(err); !r.isConfirmed {
				r.candidates = nil
			}
			if err == nil {
				r.target.clearFailure()
			}
		})
	})
}

// verifyRequirement reports whether nothing that a search has found keeps the device from moving to next:
// next reaches those listeners too, or the ingress no longer does, or the device no longer dials them.
func (s *routerSelector) verifyRequirement(now clock.Instant, next *Attachment) (isVerified bool) {
	m, query := s.machine, s.requirement
	if query == nil || m.targets.Get(query.target.name) != query.target {
		return true
	}
	if !s.requirementRetry.isDue(m, now, false) {
		return false
	}
	query.send(now, next, &s.requirementRetry, func(now clock.Instant, err error) {
		switch {
		case s.requirement != query:
		case err == nil:
			s.requirement = nil
		default:
			s.requirementRetry.record(m, now, apierror.NoPath)
			query.send(now, s.ingress, new(retry), func(_ clock.Instant, err error) {
				if err != nil && s.requirement == query {
					s.requirement = nil
				}
			})
		}
	})
	return false
}
