package routerselect

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// forbiddenTime is how long a client that has another router avoids one that policy has refused.
	forbiddenTime = 5 * time.Minute
	// denialDirectoryTimeout is how long the refusal of the last known router waits for a directory, or for a router
	// that has failed before. It is below holdDownInterval, after which that router is no longer forbidden.
	denialDirectoryTimeout = 1500 * time.Millisecond
	// Round trips below nearRoundTrip rank equally, as do those within tierRatio of each other.
	nearRoundTrip = 5 * time.Millisecond
	tierRatio     = 1.5
	// MaxLANRoundTrip is the greatest round trip to a router of the device's own site.
	MaxLANRoundTrip = 2 * nearRoundTrip
	// maxFallbackDetour is how much farther than its nearest router a displaced client may go before distance counts.
	maxFallbackDetour = 100 * time.Millisecond
	// roundTripTTL is how long a router's round trip stays valid without a new connection.
	roundTripTTL = time.Hour
	// unlistedRank is the rank of a router that is no longer a candidate.
	unlistedRank = math.MaxInt
)

// router is a candidate, and what this device has learned about it.
type router struct {
	pki.RouterAddress
	// rank is the index in Selector.routers, and index that in the credentials. fallbackOrder is random, so that
	// displaced clients spread, and -1 for the ingress.
	rank, index, fallbackOrder int
	// attachment is nil while there is neither a connection nor an attempt. isPolled says that a host wanted the router
	// back at once when it started the last one.
	attachment *Attachment
	isPolled   bool
	retry      reconcile.Retry
	natTimeout natTimeout
	// attemptCount counts the attempts since the last TCP connection, and handshakeCount the handshakes since the last Welcome.
	attemptCount, handshakeCount int
	// attemptedAt is when the last attempt started, and reachedAt when the router was last known to be reachable.
	attemptedAt, reachedAt clock.Instant
	// roundTrip is 0 until the router has been reached. sampleCount counts the TCP connections that have measured it.
	roundTrip   time.Duration
	sampleCount int
	// isSampleDoubtful says that a delay at the device may explain the last of them.
	isSampleDoubtful bool
	// forbiddenAt is when policy refused the router, or 0 once it may be used again. A client avoids it until forbiddenUntil.
	forbiddenAt, forbiddenUntil clock.Instant
	// forbiddenIndex is the log index of the last refusal, or 0 if it had none.
	forbiddenIndex uint64
	// slowUntil is clock.Never while the attachment is slow. After its end, it is when the router is worth another try.
	slowUntil clock.Instant
	// sessionRefusedAt is when Attachment.isSessionRefused was last set, or 0.
	sessionRefusedAt clock.Instant
	// listedAt is when the last lookup whose answer listed the router was sent, or 0.
	listedAt clock.Instant
}

func (r *router) isForbidden() bool { return r.forbiddenAt != 0 }

func (r *router) endProhibition() {
	r.forbiddenAt = 0
	r.retry.Reset()
}

// forgetRefusals follows a new circuit through r, after which a refusal is no repetition.
func (s *Selector) forgetRefusals(r *router) {
	s.hasRechecked, s.hasDeferredDenial, s.hasHadCircuit = false, false, true
	if !r.isForbidden() {
		r.forbiddenUntil = 0
		s.lastPermitted = r
	}
}

// isCandidate reports whether r is neither forbidden nor failing.
func (r *router) isCandidate() bool { return !r.isForbidden() && r.retry.Err == nil }

// isImpaired reports whether r is connected, but silent, isolated, dismissed or without a controller that the device needs.
func (r *router) isImpaired() bool {
	return r.attachment != nil && r.attachment.IsReady() && r.attachment.state < stateAvoided
}

// isOnLAN reports whether r is near enough to stay reachable when the site's line fails.
func (r *router) isOnLAN() bool { return r.roundTrip != 0 && r.roundTrip <= MaxLANRoundTrip }

// listRouters rebuilds the candidates from the credentials, and keeps what is known about unchanged ones.
func (s *Selector) listRouters() {
	addresses := s.identity.Credentials().Routers
	if len(s.config.Routers) > 0 {
		addresses = selectAddresses(addresses, s.listNames())
	}
	previous := map[pki.RouterAddress]*router{}
	for _, r := range s.routers {
		previous[r.RouterAddress] = r
		r.rank = unlistedRank
	}
	s.routers = make([]*router, len(addresses))
	for index, address := range addresses {
		s.routers[index] = cmp.Or(previous[address], &router{RouterAddress: address, fallbackOrder: s.Random.Int()})
		s.routers[index].index = index
	}
	s.SortRouters()
}

func (s *Selector) pinRouter(name string) {
	s.pinned = name
	s.listRouters()
}

// findRouter returns the named candidate, or nil.
func (s *Selector) findRouter(name string) *router {
	return findFunc(s.routers, func(r *router) bool { return r.Name == name })
}

// listNames returns the routers that the application has named, best first.
func (s *Selector) listNames() []string {
	if s.pinned == "" {
		return s.config.Routers
	}
	return append([]string{s.pinned}, s.config.Routers...)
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

func computeTier(roundTrip time.Duration) int {
	return int(math.Ceil(math.Log(max(1, float64(roundTrip)/float64(nearRoundTrip))) / math.Log(tierRatio)))
}

// SortRouters must follow a change of Needs.IsHost. It orders routers that were not named: the nearest tier, a client's
// fallbacks in random order, the others by round trip, then untried ones, then unreachable ones.
func (s *Selector) SortRouters() {
	var nearest time.Duration
	for _, r := range s.routers {
		if r.roundTrip != 0 && r.attemptedAt.Sub(r.reachedAt) < roundTripTTL {
			nearest = min(cmp.Or(nearest, r.roundTrip), r.roundTrip)
		}
	}
	nearestTier := computeTier(nearest)
	hasFallbacks := nearest != 0 && !s.needs.IsHost()
	computeRank := func(r *router) []int {
		tier := computeTier(r.roundTrip)
		switch {
		case r.Name == s.pinned || len(s.config.Routers) > 0:
			return []int{-1, r.index}
		case r.roundTrip == 0 && r.retry.Err != nil:
			return []int{math.MaxInt, r.index}
		case hasFallbacks && (r.roundTrip == 0 || tier > nearestTier) && r.roundTrip <= nearest+maxFallbackDetour:
			return []int{nearestTier + 1, r.fallbackOrder}
		case r.roundTrip == 0:
			return []int{math.MaxInt - 1, r.index}
		}
		return []int{tier, r.index}
	}
	slices.SortFunc(s.routers, func(a, b *router) int { return slices.Compare(computeRank(a), computeRank(b)) })
	for rank, r := range s.routers {
		s.reportChange(r.rank != rank)
		r.rank = rank
	}
	s.sortAttachments()
}

func (s *Selector) sortAttachments() {
	slices.SortStableFunc(s.attachments, func(a, b *Attachment) int { return cmp.Compare(a.router.rank, b.router.rank) })
}

func (s *Selector) recordRoundTrip(now clock.Instant, r *router, roundTrip time.Duration) {
	r.reachedAt = now
	if roundTrip = max(roundTrip, time.Microsecond); roundTrip != r.roundTrip {
		r.roundTrip = roundTrip
		s.SortRouters()
	}
}

// forbidRouter avoids r, which has answered cause, for a while, and reports whether another router may be allowed.
func (s *Selector) forbidRouter(now clock.Instant, r *router, cause error) (hasAlternative bool) {
	isRepeated := now < r.forbiddenUntil
	if r == s.lastPermitted {
		s.lastPermitted = nil
	}
	if !r.isForbidden() {
		r.forbiddenAt = now
		r.forbiddenUntil = now.Add(s.DrawDuration(forbiddenTime, 1, 1.5))
		s.invalidateRouters(now)
	}
	if !isRepeated {
		s.retryFailedRouters(now)
		s.directory.scheduleSearch(s, now)
	}
	if coded, isCoded := errors.AsType[*apierror.Error](cause); isCoded {
		r.forbiddenIndex = coded.Index
	}
	if !s.hasRechecked && s.isEveryRouterForbidden() {
		s.endOutdatedProhibitions()
	}
	// The credentials may lack a router that was permitted within the last minute.
	nameCount := len(s.config.Routers)
	mayLackRouter := nameCount == 0 || len(s.routers) < nameCount
	// An old refusal may no longer hold. expireProhibitions ends it while a call waits.
	hasOldRefusal := slices.ContainsFunc(s.routers, func(other *router) bool { return now.Sub(other.forbiddenAt) >= holdDownInterval })
	if (!isRepeated || !s.hasDeferredDenial) && (mayLackRouter || hasOldRefusal) && s.isEveryRouterForbidden() {
		s.hasDeferredDenial = true
		s.deferredDenial, s.denialDeadline = cause, now.Add(denialDirectoryTimeout)
		s.directory.fetch.Reset()
	}
	if s.deferredDenial == nil && s.isEveryRouterForbidden() {
		s.hasRechecked = false
	}
	return s.deferredDenial != nil || slices.ContainsFunc(s.routers, func(other *router) bool { return s.mayServe(now, other) })
}

// retryFailedRouters follows a new refusal. A device that has the routers that it needs tries no other, so a failure
// may be an hour old.
func (s *Selector) retryFailedRouters(now clock.Instant) {
	s.refusedAt = now
	for _, r := range s.routers {
		if !r.isForbidden() && r.retry.Err != nil {
			r.retry.RestartBackoff()
		}
	}
}

// mayServe reports whether r is a candidate, or its attempt after the last new refusal may still succeed in time.
// It also holds for lastPermitted, because a refusal by its substitute has revoked nothing that the device was using.
// Before its first circuit, the device must take any router that has not refused it for that one.
func (s *Selector) mayServe(now clock.Instant, r *router) bool {
	awaitsAttempt := r.attachment != nil || r.attemptedAt < s.refusedAt
	isBeingTried := awaitsAttempt && now.Sub(s.refusedAt) < denialDirectoryTimeout
	mayBePermitted := !s.hasHadCircuit && !s.directory.omitsRouter(r)
	return r.isCandidate() || r == s.lastPermitted || !r.isForbidden() && (isBeingTried || mayBePermitted)
}

// endOutdatedProhibitions ends those from before the newest refusal, since the write that caused it may have permitted
// their routers.
func (s *Selector) endOutdatedProhibitions() {
	var newestIndex uint64
	for _, r := range s.routers {
		newestIndex = max(newestIndex, r.forbiddenIndex)
	}
	for _, r := range s.routers {
		if r.forbiddenIndex < newestIndex {
			r.endProhibition()
			s.hasRechecked = true
		}
	}
}

// isEveryRouterForbidden is false if a router is only failing, since that may still return.
func (s *Selector) isEveryRouterForbidden() bool {
	return !slices.ContainsFunc(s.routers, func(r *router) bool { return !r.isForbidden() })
}

// applyDeferredDenial fails the calls and the detached streams, unless the directory has supplied another router.
func (s *Selector) applyDeferredDenial(now clock.Instant) {
	cause := s.deferredDenial
	if s.deferredDenial = nil; cause != nil && s.isEveryRouterForbidden() {
		s.hasRechecked = false
		s.config.HandleEvent(now, RoutersFailed{RequestedAt: s.denialDeadline.Add(-denialDirectoryTimeout), Err: cause})
	}
}

// handleRemoval forbids r if cause, with which it has ended its connection, says that the cluster has removed it.
func (s *Selector) handleRemoval(now clock.Instant, r *router, cause error) {
	if !apierror.HasReason(cause, apiv1.ErrorReason_ERROR_REASON_ROUTER_FORBIDDEN) {
		return
	}
	if !s.forbidRouter(now, r, cause) && s.isEveryRouterForbidden() {
		s.config.HandleEvent(now, RoutersFailed{RequestedAt: now, Err: cause})
	}
}

// expireProhibitions lets the device try forbidden routers again: soon if nothing else is left that works.
// A host's bind tests the router harmlessly, but a client would have to move there.
func (s *Selector) expireProhibitions(now clock.Instant) {
	limit := 2 * forbiddenTime
	isStranded := !slices.ContainsFunc(s.routers, func(r *router) bool { return r.isCandidate() && !r.isImpaired() })
	if isStranded && s.hasWaitingCall() {
		limit = holdDownInterval
	} else if s.needs.IsHost() || isStranded && s.ingress != nil && !s.ingress.router.isForbidden() {
		limit = 2 * LingerTime
	}
	for _, r := range s.routers {
		if r.isForbidden() && s.PollDeadline(now, min(r.forbiddenAt.Add(limit), r.forbiddenUntil)) {
			r.endProhibition()
		}
	}
}

// saveOrder makes the next start of the process try the best routers first.
func (s *Selector) saveOrder(bestCount int) {
	isSaved := !slices.ContainsFunc(s.routers[:bestCount], func(r *router) bool { return r.index >= bestCount })
	if isSaved || s.pinned != "" || !s.config.IsSaved || len(s.config.Routers) > 0 {
		return
	}
	updated := *s.identity.Credentials()
	updated.Routers = make([]pki.RouterAddress, len(s.routers))
	for index, r := range s.routers {
		updated.Routers[index] = r.RouterAddress
		r.index = index
	}
	s.identity.ReplaceCredentials(&updated)
}
