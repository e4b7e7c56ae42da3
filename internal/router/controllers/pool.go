// Package controllers is a router's view of its controllers: which of them
// answer, what they know, and which to ask. Apart from StateStore it is sans-I/O.
package controllers

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/fairqueue"
	"github.com/wirrin-logistics/holdfast/internal/container/fairtable"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/router/machine"
	"github.com/wirrin-logistics/holdfast/internal/version"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxIndexLag is how long an owner may stay behind another controller. It bounds
// how long a revocation that any reachable controller knows is unenforced.
const maxIndexLag = 2 * time.Second

var errConnected = errors.New("the controller is connected at another address")

// Handler is the rest of the router.
type Handler interface {
	// ReportPresence sends the full reports to a controller that has just answered Hello.
	ReportPresence(now clock.Instant, session *Session)
	// HandleConfig receives each configuration, and whether it is now the current one.
	HandleConfig(now clock.Instant, config *wirev1.RouterConfig, isCurrent bool)
	// HandleChanges receives each change to the configuration once, and each controller's news of presence.
	HandleChanges(now clock.Instant, changes *wirev1.Changes)
	// HandleAvailability is called when a controller starts or stops being responsive or lists other slow links, and at each heartbeat.
	HandleAvailability(now clock.Instant)
	HandleRevoke(now clock.Instant, sender ids.Controller, command *wirev1.Revoke)
	// HandleBlock is called when IsBlocked becomes true for identity.
	HandleBlock(now clock.Instant, identity ids.Identity)
	// HandleBlockEnd is called when IsBlocked becomes false for identity. The feed then has any block that was committed.
	HandleBlockEnd(now clock.Instant, identity ids.Identity)
	// HandleRemoval is called when IsRemoved becomes true.
	HandleRemoval(now clock.Instant)
	NewHeartbeat(now clock.Instant) *wirev1.Heartbeat
	// ExportCache adds the cached answers of controllers to saved, which is encoded before the next step.
	ExportCache(saved *wirev1.SavedCache)
	// RestoreCache takes ownership of what an earlier start has exported. Cluster time, the feed and blocks are restored before.
	RestoreCache(now clock.Instant, saved *wirev1.SavedCache)
}

// Pool holds the control connections.
type Pool struct {
	*machine.Environment
	*StateStore
	Feed *Feed
	// SavedRootID goes into each Hello.
	SavedRootID pki.RootID
	handler     Handler
	witness     Witness
	// memberships are the signed statements that lead from the configuration to later members.
	memberships []*wirev1.MembershipStatement

	sessions      []*Session
	lastRequestID uint64
	// retryBudget is the number of calls that may ask a second controller although the first is alive.
	retryBudget float64
	// lastCallID is the last RouterMessage.call_id.
	lastCallID uint64
	// pendingSizes holds the size of the unfinished calls of each key, by token.KeyPrefix.
	pendingSizes map[uint64]int
	// waitingCalls wait for a controller to answer, or logins for its level. Identities take turns. waitTimer runs releaseCalls.
	waitingCalls fairqueue.Queue[uint32, *call]
	waitTimer    clock.Timer
	subscription subscription
	reader       indexReader
	// heartbeatHooks run at each heartbeat.
	heartbeatHooks []func(now clock.Instant)

	// hasCurrent says that a responsive controller has renewed its lease within currentAge. hadCurrent is its value one heartbeat earlier.
	hasCurrent, hadCurrent bool
	// settledIndex is the greatest index of a responsive controller at the last heartbeat.
	settledIndex uint64
	// changesIndex is the index up to which every change has been heard, and
	// revocationIndex the last index that is known to have taken a permission away.
	changesIndex, revocationIndex uint64
	// hasAppliedSlowLinks says that a status has caused a HandleAvailability since the last heartbeat.
	hasAppliedSlowLinks bool
	// blockWaiters wait for the next request of JudgeBlocks, which follows the answer if isJudgingBlocks.
	blockWaiters    []func(now clock.Instant)
	isJudgingBlocks bool
	// availableAt is the last time at which a controller was responsive, or the router's start.
	availableAt clock.Instant
	// canLoginSince is when a controller that may issue sessions became responsive, or clock.Never.
	canLoginSince clock.Instant
	beacon        *wirev1.Beacon
	blocks        ordered.Map[string, *block]
	// blockCounts holds the number of enforced blocks of each identity.
	blockCounts map[ids.Identity]int
	identities  map[ids.Identity]connectedIdentity
	// endedBlocks holds each block that the log has settled, and its identity with no digest.
	endedBlocks *fairtable.Table[ids.Identity, endedBlock, blockOutcome]
	// committedBlocks holds the last of those blocks that have no proof, oldest first.
	committedBlocks []*block
	// serviceStatements has at most one of each service, oldest first.
	serviceStatements []ServiceStatement
	// removalIndex is the index at which a controller refused this router's key, or 0.
	removalIndex uint64
	// conflictAt holds when each controller last refused this process as a duplicate. isDuplicate is Hello.is_duplicate.
	conflictAt  map[ids.Controller]clock.Instant
	isDuplicate bool
	// unrestoredCache is from an earlier start, until it is restored or discarded. isCacheSaved is the last result of shouldSaveCache.
	unrestoredCache *wirev1.SavedCache
	isCacheSaved    bool
	neighborState
}

// NewPool returns a Pool with no connections.
func NewPool(now clock.Instant, environment *machine.Environment, state *StateStore, handler Handler) *Pool {
	p := &Pool{
		Environment: environment, StateStore: state, handler: handler, conflictAt: map[ids.Controller]clock.Instant{},
		retryBudget: maxRetryBudget, availableAt: now, canLoginSince: clock.Never, blockCounts: map[ids.Identity]int{}, pendingSizes: map[uint64]int{},
	}
	p.waitingCalls.MaxSize, p.waitingCalls.Timeout = maxSessionSize, overload.RefusalTimeout
	p.waitTimer.Fire, p.reader.pool = p.releaseCalls, p
	p.subscription.timer.Fire = p.sendSubscription
	p.Feed = newFeed(now, p)
	p.identities = map[ids.Identity]connectedIdentity{}
	p.endedBlocks = fairtable.New[ids.Identity, endedBlock, blockOutcome](maxEndedBlockCount)
	p.currentAt = now
	p.loadCache(now)
	p.storeServiceStatements(p.state.ServiceStatements)
	p.RunAtHeartbeat(p.removeExpiredStatements)
	p.RunPeriodically(now, protocol.HeartbeatInterval, p.sendHeartbeats)
	return p
}

// Add starts a session over conn, whose other end has a certificate from issuerKey.
func (p *Pool) Add(now clock.Instant, id ids.Controller, issuerKey []byte, conn protocol.Conn) (*Session, error) {
	if !p.IsMember(id, issuerKey) {
		return nil, fmt.Errorf("controller_id=%d is not a member at log index %d", id, p.Config().GetIndex())
	}
	if other := p.findSession(id); other != nil && !other.isProxied {
		return nil, errConnected
	} else if other != nil {
		p.Remove(now, other)
	}
	added := &Session{
		pool: p, id: id, issuerKey: issuerKey, conn: conn, detector: liveness.NewDetector(&controlTimers, now), preference: p.Random.Uint64(), sampledAt: now,
	}
	added.timer.Fire = added.checkLiveness
	p.Timers.Schedule(&added.timer, added.detector.Deadline())
	p.sessions = append(p.sessions, added)
	added.Send(protocol.FlagUrgent, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Hello{Hello: &wirev1.Hello{
		Incarnation: uint64(p.Incarnation), Address: p.Address, Version: version.Number, IsDuplicate: p.isDuplicate,
		Witness: p.buildWitnessReport(id), ChangesIndex: p.changesIndex, SavedRootId: uint64(p.SavedRootID),
		Feed: &wirev1.FeedSubscription{FormatVersion: feed.FormatVersion, Index: p.Feed.Index()},
	}}})
	added.Send(protocol.FlagUrgent, p.subscription.newMessage(0))
	return added, nil
}

// Remove closes session and fails its requests. It is idempotent.
func (p *Pool) Remove(now clock.Instant, session *Session) {
	if session.isClosed {
		return
	}
	session.isClosed = true
	session.conn.Close()
	p.Timers.Cancel(&session.timer)
	p.sessions = slices.DeleteFunc(slices.Clone(p.sessions), func(other *Session) bool { return other == session })
	// The controller may have stopped, and its last counter is the one that detects an old disk.
	p.requestSave()
	p.feedFile.flush()
	p.handler.HandleAvailability(now)
	requests := session.requests
	session.requests = ordered.Map[uint64, pendingRequest]{}
	for _, request := range requests.Values() {
		request.handle(now, nil)
	}
}

// Broadcast sends a change of what ReportPresence reports. A controller that is starting
// gets none, because it would read them seconds later and announce each as news.
func (p *Pool) Broadcast(flags protocol.Flags, message *wirev1.RouterMessage) {
	for _, session := range p.sessions {
		if session.HasAnswered() {
			session.Send(flags, message)
		}
	}
}

func (p *Pool) newHeartbeat(now clock.Instant) *wirev1.RouterMessage {
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Heartbeat{Heartbeat: p.handler.NewHeartbeat(now)}}
}

func (p *Pool) sendHeartbeats(now clock.Instant) {
	p.rankKnowledge(now)
	runHooks(now, p.heartbeatHooks)
	p.offerBlocks(now)
	p.prefetchProofs(now)
	p.superviseSavedCache()
	p.hasAppliedSlowLinks = false
	p.handler.HandleAvailability(now)
	heartbeat := p.newHeartbeat(now)
	for _, session := range p.sessions {
		if session.IsResponsive() && session.isSampleDue(now) {
			session.sendProbe(now)
		} else {
			session.Send(protocol.FlagUrgent, heartbeat)
		}
	}
}

// RunAtHeartbeat calls run before each heartbeat, so that what it sends shares the heartbeat's packet.
func (p *Pool) RunAtHeartbeat(run func(now clock.Instant)) {
	p.heartbeatHooks = append(p.heartbeatHooks, run)
}

// rankKnowledge finds the controllers that are behind or outdated.
func (p *Pool) rankKnowledge(now clock.Instant) {
	var highestIndex uint64
	p.hadCurrent = p.hasCurrent
	p.hasCurrent = p.hasResponsive(func(session *Session) bool {
		// A busy controller may answer requests while its statuses are late, and its lease ages meanwhile.
		lateness := max(0, now.Sub(session.statusAt)-protocol.StatusInterval)
		return session.isYoungerThan(currentAge - lateness)
	})
	for _, session := range p.listResponsive() {
		highestIndex = max(highestIndex, session.status.Index)
		p.availableAt = now
	}
	for _, session := range p.sessions {
		if session.status.GetIndex() >= min(p.settledIndex, highestIndex) {
			session.behindSince = 0
		} else if session.behindSince == 0 {
			session.behindSince = now
		}
	}
	p.settledIndex = highestIndex
	if !p.hasResponsive(func(session *Session) bool { return session.status.CanLogin }) {
		p.canLoginSince = clock.Never
	} else {
		p.canLoginSince = min(p.canLoginSince, now)
	}
}

func (p *Pool) listResponsive() []*Session {
	return slices.DeleteFunc(slices.Clone(p.sessions), func(session *Session) bool { return !session.IsResponsive() })
}

// ListHeardIDs returns the IDs of the controllers that are responsive, or that are ready and were heard after since.
func (p *Pool) ListHeardIDs(since clock.Instant) (controllerIDs []uint32) {
	for _, session := range p.sessions {
		if session.IsResponsive() || session.status.GetReady() && session.conn.LastReceived() > since {
			controllerIDs = append(controllerIDs, uint32(session.id))
		}
	}
	return controllerIDs
}

func (p *Pool) hasResponsive(isMatch func(*Session) bool) bool {
	return slices.ContainsFunc(p.sessions, func(session *Session) bool { return session.IsResponsive() && isMatch(session) })
}

// HasIndex reports whether a responsive controller has reached index.
func (p *Pool) HasIndex(index uint64) bool {
	return p.hasResponsive(func(session *Session) bool { return session.status.Index >= index })
}

// HasHeardSince reports whether a responsive controller that serves dials has sent anything after start.
func (p *Pool) HasHeardSince(start clock.Instant) bool {
	return p.hasResponsive(func(session *Session) bool { return session.status.CanDial && session.conn.LastReceived() > start })
}

// HasCurrent reports whether a responsive controller had a fresh lease at the last heartbeat.
func (p *Pool) HasCurrent() bool { return p.hasCurrent }

// IsAvailable reports whether any controller is responsive.
func (p *Pool) IsAvailable() bool { return p.HasIndex(0) }

// CountResponsive returns the number of responsive controllers.
func (p *Pool) CountResponsive() int { return len(p.listResponsive()) }

// IsComplete reports whether every member of the cluster has a direct connection.
func (p *Pool) IsComplete() bool {
	memberCount := len(p.Config().GetControllers())
	return memberCount > 0 && len(p.sessions) >= memberCount && !slices.ContainsFunc(p.sessions, func(session *Session) bool { return session.isProxied })
}

// SelectOwner returns the controller that should own the circuits that current owns, or nil
// if none is responsive. isNearer says that current is fit to stay, although another is nearer.
func (p *Pool) SelectOwner(now clock.Instant, current *Session) (best *Session, isNearer bool) {
	if candidates := p.listResponsive(); len(candidates) > 0 {
		best = slices.MinFunc(candidates, func(a, b *Session) int {
			return cmp.Or(compareKnowledge(a, b), preferTrue(!a.isOverdue(), !b.isOverdue()), compareDistance(a, b))
		})
	}
	if best == nil || current == nil || !current.IsResponsive() {
		return best, false
	}
	isLagging := current.behindSince != 0 && now.Sub(current.behindSince) >= maxIndexLag
	// When quorum returns, the owner's status may be the last to say so.
	if (isLagging || p.hadCurrent && current.isOutdated()) && compareKnowledge(best, current) < 0 {
		return best, false
	}
	if best.measureDistance(best.detector.Latency.Minimum()) < current.measureDistance(current.detector.Latency.Minimum()) {
		return best, true
	}
	return current, false
}

// IsOutdatedAnswer reports whether a permission may have been taken away since an answer at index.
func (p *Pool) IsOutdatedAnswer(index uint64) bool { return index < p.revocationIndex }

// IsSessionRequired reports whether a staff identity with no valid session must lose everything:
// whether a controller has been able to issue sessions for long enough that it could have logged in.
func (p *Pool) IsSessionRequired(now clock.Instant) bool {
	return p.canLoginSince != clock.Never && now.Sub(p.canLoginSince) >= protocol.DeviceKeepalive
}

// IsRemoved reports whether the cluster has deleted this router or replaced its key.
func (p *Pool) IsRemoved() bool { return p.removalIndex != 0 }

// ClusterTimeMs returns cluster time, or 0 if neither a controller nor, after a reboot, a neighbor has told it.
func (p *Pool) ClusterTimeMs() int64 { return p.readClusterTimeMs(p.Clock.Now()) }

// readClusterTimeMs takes a reading of the boot clock.
func (p *Pool) readClusterTimeMs(now clock.Instant) int64 {
	if timeMs := p.witness.ReadTimeMs(now); timeMs != 0 || p.borrowedOrigin.IsZero() {
		return timeMs
	}
	return p.borrowedOrigin.Add(time.Duration(now)).UnixMilli()
}

// FindCatalogIndex returns the greatest Status.catalog_index of the responsive controllers.
func (p *Pool) FindCatalogIndex() (index uint64) {
	for _, session := range p.listResponsive() {
		index = max(index, *cmp.Or(session.status.CatalogIndex, &session.status.ViewIndex))
	}
	return index
}

// Summarize returns the best of the responsive controllers' statuses: what devices are told, and the expiry of a new ticket.
func (p *Pool) Summarize() (summary *wirev1.Welcome, ticketExpiryMs int64) {
	summary = &wirev1.Welcome{Beacon: p.beacon, ControllerIds: p.ListHeardIDs(clock.Never)}
	var digests []uint64
	for _, session := range p.listResponsive() {
		// Any one controller may have missed a change of address, so each different digest counts.
		if digest := session.status.DirectoryDigest; !slices.Contains(digests, digest) {
			digests = append(digests, digest)
			summary.DirectoryDigest += digest
		}
		summary.ViewIndex = max(summary.ViewIndex, session.status.ViewIndex)
		if session.status.KeySet.GetIndex() > summary.KeySet.GetIndex() {
			summary.KeySet = session.status.KeySet
		}
		ticketExpiryMs = max(ticketExpiryMs, session.status.TicketExpiryMs)
	}
	if p.IsAvailable() {
		summary.HasController = true
		summary.IsLoginLeaseExpired = !p.hasResponsive(func(session *Session) bool { return session.status.CanLogin })
		summary.IsDialLeaseExpired = !p.hasResponsive(func(session *Session) bool { return session.status.CanDial })
	}
	return summary, ticketExpiryMs
}
