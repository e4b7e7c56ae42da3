package controllers

import (
	"cmp"
	"hash/fnv"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A controller knows only the listeners of the routers that it hears, so any two routers need one in common. Each therefore
// keeps connections to a majority of current controllers or, failing that, to every controller that one of its neighbors
// reaches, with or without quorum. A neighbor may lie, so its answer only
// offers a path to a controller, which TLS authenticates, and a time that no endpoint and no controller relies on.

// NeighborInterval is how long a router goes without a majority of current controllers before it asks its neighbors, and again.
const NeighborInterval = protocol.CloseTimeout

// neighborState is a Pool's part in that.
type neighborState struct {
	// currentAt is the last heartbeat with a majority of current controllers, or the router's start.
	currentAt clock.Instant
	// proxies holds the offered paths that have not been tried.
	proxies []Proxy
	// offeredAt holds the first heartbeat with an offer of each controller in proxies.
	offeredAt map[ids.Controller]clock.Instant
	// borrowedOrigin is cluster time at Instant 0 of the boot clock, as the neighbors have told it, or the zero Time.
	borrowedOrigin time.Time
	// borrowedAt is when it was first set, on the boot clock.
	borrowedAt clock.Instant
	// maxBorrowedMs is when all of the saved cache has expired. A later time would change nothing, and could overflow.
	maxBorrowedMs int64
}

// Proxy is a neighbor, and a controller to which that has a connection.
type Proxy struct {
	Neighbor   ids.Router
	Controller ids.Controller
	isCurrent  bool
}

// NeedsProxy must be called at each heartbeat.
func (p *Pool) NeedsProxy(now clock.Instant) bool {
	if p.isMajority(p.countSessions(isCurrentSession)) {
		p.currentAt = now
	}
	return now.Sub(p.currentAt) >= NeighborInterval
}

func (p *Pool) countSessions(isMatch func(*Session) bool) (sessionCount int) {
	for _, session := range p.sessions {
		if isMatch(session) {
			sessionCount++
		}
	}
	return sessionCount
}

func isCurrentSession(session *Session) bool {
	return session.IsResponsive() && session.isYoungerThan(currentAge)
}

func (p *Pool) isMajority(controllerCount int) bool {
	return controllerCount > len(p.Config().GetControllers())/2
}

// HasProxiedSession reports whether a connection to a current controller leads through a neighbor.
func (p *Pool) HasProxiedSession() bool {
	return slices.ContainsFunc(p.sessions, func(session *Session) bool { return session.isProxied && isCurrentSession(session) })
}

// NewProxyQuery returns the query for the controllers that the router lacks.
func (p *Pool) NewProxyQuery() *wirev1.NeighborQuery {
	return &wirev1.NeighborQuery{ReachedControllerIds: p.ListHeardIDs(clock.Never), AcceptsStaleControllers: true}
}

// IsQueryOutdated reports whether the connection to a controller that query excludes has ended. query may be nil.
func (p *Pool) IsQueryOutdated(query *wirev1.NeighborQuery) bool {
	return slices.ContainsFunc(query.GetReachedControllerIds(), func(id uint32) bool { return p.findSession(ids.Controller(id)) == nil })
}

// OfferProxies returns the controllers that query asks for and to which the router has a direct connection, or nil if there are none.
// query may be nil.
func (p *Pool) OfferProxies(query *wirev1.NeighborQuery) *wirev1.NeighborStatus {
	if query == nil {
		return nil
	}
	var currentIDs, staleIDs []uint32
	for _, session := range p.sessions {
		switch id := uint32(session.id); {
		case session.isProxied || !session.IsResponsive() || slices.Contains(query.ReachedControllerIds, id):
		case isCurrentSession(session):
			currentIDs = append(currentIDs, id)
		case query.AcceptsStaleControllers && session.status.CanDial:
			staleIDs = append(staleIDs, id)
		}
	}
	if currentIDs == nil && staleIDs == nil {
		return nil
	}
	return &wirev1.NeighborStatus{CurrentControllerIds: currentIDs, StaleControllerIds: staleIDs}
}

// RecordProxies takes the result of a neighbor's OfferProxies.
func (p *Pool) RecordProxies(neighbor ids.Router, offer *wirev1.NeighborStatus) {
	for _, member := range p.Config().GetControllers() {
		offered := Proxy{neighbor, ids.Controller(member.Id), slices.Contains(offer.CurrentControllerIds, member.Id)}
		if (offered.isCurrent || slices.Contains(offer.StaleControllerIds, member.Id)) && !slices.Contains(p.proxies, offered) {
			p.proxies = append(p.proxies, offered)
		}
	}
}

// DescribeForNeighbor passes on nothing that the router has from another neighbor.
func (p *Pool) DescribeForNeighbor() *wirev1.NeighborStatus {
	status := &wirev1.NeighborStatus{LossIndex: p.Feed.LossIndex()}
	if p.Feed.Index() != 0 {
		status.TimeMs = p.witness.ReadTimeMs(p.Clock.Now())
	}
	for _, pending := range p.blocks.Values() {
		status.BlockDigest += hashBlock(pending.relayed)
	}
	return status
}

func hashBlock(block *wirev1.RelayedBlock) uint64 {
	hash := fnv.New64a()
	hash.Write(block.GetSignedBlock())
	return hash.Sum64()
}

// HandleNeighborStatus takes the answer to a query for the time that left at askedAt, on the boot clock.
func (p *Pool) HandleNeighborStatus(askedAt clock.Instant, status *wirev1.NeighborStatus) {
	switch isRebooted := p.NeedsTime(); {
	case isRebooted && p.lacksKnowledgeOf(status):
		p.unrestoredCache = nil
	case isRebooted && status.TimeMs >= p.unrestoredCache.TimeMs, !p.borrowedOrigin.IsZero():
		p.borrowTime(status.TimeMs, askedAt)
	}
}

// borrowTime keeps the latest time, so that no neighbor extends what another would let expire.
func (p *Pool) borrowTime(timeMs int64, readAt clock.Instant) {
	if p.borrowedOrigin.IsZero() {
		p.borrowedAt = p.Clock.Now()
	}
	if origin := time.UnixMilli(min(timeMs, p.maxBorrowedMs)).Add(-time.Duration(readAt)); origin.After(p.borrowedOrigin) {
		p.borrowedOrigin = origin
	}
}

// IsTimeBorrowed reports whether the router's cluster time is from neighbors alone.
func (p *Pool) IsTimeBorrowed() bool {
	return !p.borrowedOrigin.IsZero() && p.witness.ReadTimeMs(p.Clock.Now()) == 0
}

// hasBorrowedTime reports whether one neighbor has told the time, and the others have had a heartbeat to answer.
func (p *Pool) hasBorrowedTime() bool {
	return !p.borrowedOrigin.IsZero() && p.Clock.Now().Sub(p.borrowedAt) >= protocol.HeartbeatInterval
}

// lacksKnowledgeOf reports whether the neighbor may have heard of a revocation or a block while this router was down.
func (p *Pool) lacksKnowledgeOf(status *wirev1.NeighborStatus) bool {
	var digest uint64
	for _, saved := range p.unrestoredCache.Blocks {
		digest += hashBlock(saved.Block)
	}
	lossIndex := max(p.Feed.LossIndex(), p.unrestoredCache.FeedLease.GetLosses().GetIndex())
	return status.LossIndex > lossIndex || status.BlockDigest != 0 && status.BlockDigest != digest
}

// TakeProxy returns one of the offered paths at random, if the router still lacks a majority. It is called at each heartbeat.
func (p *Pool) TakeProxy(now clock.Instant) (_ Proxy, isFound bool) {
	directCount := p.countSessions(func(session *Session) bool { return isCurrentSession(session) && !session.isProxied })
	for _, session := range p.sessions {
		if session.isProxied && p.isMajority(directCount) {
			p.Remove(now, session)
		}
	}
	isNeeded := p.NeedsProxy(now) && !p.IsDuplicate()
	p.proxies = slices.DeleteFunc(p.proxies, func(proxy Proxy) bool {
		// An offer outlasts a silent connection, which may be about to end.
		return !isNeeded || p.hasResponsive(func(session *Session) bool { return session.id == proxy.Controller })
	})
	if len(p.proxies) == 0 {
		p.offeredAt = nil
		return Proxy{}, false
	}
	offeredAt := map[ids.Controller]clock.Instant{}
	var candidates []Proxy
	for _, proxy := range p.proxies {
		offeredAt[proxy.Controller] = cmp.Or(p.offeredAt[proxy.Controller], now)
		// A controller that has just returned would otherwise get two connections from many routers.
		isDue := directCount == 0 && proxy.isCurrent || now.Sub(offeredAt[proxy.Controller]) >= NeighborInterval
		if isDue && p.findSession(proxy.Controller) == nil {
			candidates = append(candidates, proxy)
		}
	}
	if p.offeredAt = offeredAt; len(candidates) == 0 {
		return Proxy{}, false
	}
	taken := candidates[p.Random.IntN(len(candidates))]
	p.proxies = slices.DeleteFunc(p.proxies, func(proxy Proxy) bool { return proxy.Controller == taken.Controller })
	delete(p.offeredAt, taken.Controller)
	return taken, true
}

// findSession returns nil if the controller has no connection.
func (p *Pool) findSession(id ids.Controller) *Session {
	if index := slices.IndexFunc(p.sessions, func(session *Session) bool { return session.id == id }); index >= 0 {
		return p.sessions[index]
	}
	return nil
}

// AddProxied is Add for a connection through a neighbor. A direct connection to the same controller replaces it.
func (p *Pool) AddProxied(now clock.Instant, id ids.Controller, issuerKey []byte, conn protocol.Conn) (*Session, error) {
	if p.findSession(id) != nil {
		return nil, errConnected
	}
	added, err := p.Add(now, id, issuerKey, conn)
	if err == nil {
		added.isProxied = true
	}
	return added, err
}
