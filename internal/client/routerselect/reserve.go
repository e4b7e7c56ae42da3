package routerselect

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
)

// A search has maxConclusiveDelay before a dial fails, which is too short for a handshake with a distant router.
// So while its ingress seems to be on the smaller side of a partition, a client holds a connection to the other side.

// maxReserveDelay spreads the first attempts of a partition's clients.
const maxReserveDelay = 10 * time.Second

// reserveConnection is that connection. The zero value says that none is needed.
type reserveConnection struct {
	// router has the connection or the attempt, or is nil.
	router *router
	// dueAt is the earliest time of the next attempt.
	dueAt   clock.Instant
	backoff liveness.Backoff
}

func (s *Selector) isIngressInMinority() bool {
	return s.ingress != nil && s.ingress.welcome.GetHasLostMostLinks()
}

func (a *Attachment) isInMajority() bool { return a.IsHealthy() && !a.welcome.GetHasLostMostLinks() }

// maintainReserve tries one router at a time. connectRouters already does so for an ingress that is not healthy.
func (s *Selector) maintainReserve(now clock.Instant) {
	reserve := &s.reserve
	if !s.isIngressInMinority() || !s.ingress.IsHealthy() || !s.needs.HasToken() {
		*reserve = reserveConnection{}
		return
	}
	if reserve.dueAt == 0 {
		reserve.dueAt = now.Add(s.DrawDuration(maxReserveDelay, 0.2, 1))
		reserve.backoff = liveness.Backoff{Min: minSearchInterval, Max: forbiddenTime}
	}
	if connected := s.FindAttachment((*Attachment).isInMajority); connected != nil {
		reserve.router = connected.router
		return
	}
	if r := reserve.router; r != nil && r.attachment != nil && !r.attachment.IsReady() {
		return
	}
	reserve.router = nil
	if !s.PollDeadline(now, reserve.dueAt) {
		return
	}
	reserve.dueAt = now.Add(reserve.backoff.Next(s.Random))
	s.WakeBy(reserve.dueAt)
	unconnected := slices.DeleteFunc(slices.Clone(s.routers), func(r *router) bool { return r.attachment != nil || r.isForbidden() })
	if len(unconnected) > 0 {
		reserve.router = slices.MinFunc(unconnected, func(a, b *router) int {
			return cmp.Or(ordered.CompareBools(a.isOnLAN(), b.isOnLAN()), cmp.Compare(a.attemptedAt, b.attemptedAt))
		})
		s.connect(now, reserve.router, false)
	}
}
