package controllers

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// requestTimeout is long, because a request on a live connection is late and
	// not lost, and repeating it would lengthen the queue.
	requestTimeout = 30 * time.Second
	minHedgeMargin = 20 * time.Millisecond
	// Each call adds retryRatio to the pool's retryBudget.
	retryRatio     = 0.1
	maxRetryBudget = 10
	// A request counts as its size plus requestOverhead. One key may have maxKeySize
	// unanswered. A controller with maxSessionSize unanswered gets no more, which keeps
	// its send queue from overflowing.
	requestOverhead = 256
	maxKeySize      = 1 << 20
	maxSessionSize  = 6 << 20
)

// Need is what a call requires of a controller's lease.
type Need uint8

// A controller that reports that it cannot meet the need is asked last.
const (
	NeedNothing Need = iota
	NeedDial
	NeedLogin
)

// Call is a request that any controller can answer.
type Call struct {
	Need Need
	// MinIndex prefers the controllers that have reached it.
	MinIndex uint64
	// IsLinearizable reads the index first, and accepts no answer below it. Without quorum it has no effect.
	IsLinearizable bool
	// IsAwaited says that frames wait for the answer. The request overtakes background work,
	// and goes first to the leader. A denial among its verdicts is confirmed as that of a dial is.
	IsAwaited bool
	// Device waits for the answer. If it is nil, the request's latency is not measured,
	// and unless IsAwaited is set it travels in the data class.
	Device  *wirev1.Device
	Request *wirev1.RouterMessage
	// Opinions, if set, excludes the controllers that it covers at the start, and gains the one whose answer Finish gets.
	Opinions *Opinions
	// HandleAllows, if set, gets each reply whose denials of held frames are not final yet, so that its allows need not wait.
	HandleAllows ReplyHandler
	// Finish is called once, with the reply or an error message, and never from within Pool.Call.
	Finish ReplyHandler
}

type attempt struct {
	target *Session
	// checkedAt is when the request was sent or last found overdue.
	checkedAt clock.Instant
	isPending bool
	// isPresenceOnly says that target may be behind a revocation, and only adds listeners to an informed controller's answer.
	isPresenceOnly bool
}

type call struct {
	Call
	pool      *Pool
	startedAt clock.Instant
	size      int
	attempts  []attempt
	timer     clock.Timer
	// failure is the most informative error so far, or nil.
	failure *apiv1.Error
	denialState
	// unaware holds the controllers that know of no listener or no path.
	unaware Opinions
	// allowedIndex is the greatest index at which one of them has allowed the request.
	allowedIndex uint64
	isFinished   bool
}

// Call asks the preferred controller. It asks another, in another region if
// possible, when the reply is late or another may know better. So a silent
// controller costs one hedge delay, and a denial is final only as denialState says.
func (p *Pool) Call(now clock.Instant, request Call) {
	if request.Device != nil {
		p.lastCallID++
		request.Request.CallId = p.lastCallID
	}
	started := &call{Call: request, pool: p, startedAt: now, size: requestOverhead + request.Request.SizeVT()}
	started.timer.Fire = started.handleTimer
	keyPrefix := token.KeyPrefix(request.Device.GetPublicKey())
	p.pendingSizes[keyPrefix] += started.size
	p.retryBudget = min(p.retryBudget+retryRatio, maxRetryBudget)
	if size := p.pendingSizes[keyPrefix]; request.Device != nil && size > maxKeySize {
		started.refuse(now, "the identity has too many unanswered requests at this router: size=%d limit=%d", size, maxKeySize)
	} else if request.IsLinearizable {
		p.reader.readIndex(now, func(now clock.Instant, result readResult) {
			started.readIndex = result.index
			started.start(now)
		})
	} else {
		started.start(now)
	}
}

// advance asks the next controller, waits for a reply or fails.
func (c *call) advance(now clock.Instant, mayAsk bool) {
	if IsDenial(c.failure) && c.awaitReadIndex(now) {
		c.pool.Timers.Cancel(&c.timer)
		return
	}
	target := c.selectTarget(now)
	switch {
	case now.Sub(c.startedAt) >= requestTimeout, IsDenial(c.failure) && c.isDenialConfirmed():
		c.fail(now)
	case target != nil && mayAsk:
		c.askController(now, target)
	case slices.ContainsFunc(c.attempts, c.shouldAwaitReply):
		c.pool.Timers.Schedule(&c.timer, now.Add(max(minHedgeMargin, now.Sub(c.startedAt)/2)))
	default:
		c.fail(now)
	}
}

// shouldAwaitReply reports whether the attempt may still improve the call's result.
// A call that has an error waits for a silent controller only if that error is a missing lease,
// or a denial that the controller must confirm.
func (c *call) shouldAwaitReply(sent attempt) bool {
	needsLease := apierror.Code(c.failure.GetCode()) == apierror.LeaseExpired && c.isCapable(sent.target)
	needsConfirmation := IsDenial(c.failure) && (c.readIndex != 0 || c.defersToLeader && sent.target.status.IsLeader)
	mayBeAlive := c.failure == nil || needsLease || needsConfirmation || !sent.target.isOverdue()
	return sent.isPending && sent.target.IsResponsive() && mayBeAlive && c.mayOverruleDenial(sent.target)
}

func (c *call) askController(now clock.Instant, target *Session) {
	if c.Request.GetLogin() != nil {
		target.load.Take(now)
	}
	index := len(c.attempts)
	c.attempts = append(c.attempts, attempt{target: target, checkedAt: now, isPending: true, isPresenceOnly: !c.pool.isInformed(target) && c.hasInformedOpinion()})
	var flags protocol.Flags
	margin := protocol.ReportInterval
	if c.Device != nil || c.IsAwaited {
		flags = protocol.FlagUrgent
		margin = minHedgeMargin
	}
	target.sendRequest(protocol.Flow{Identity: ids.Identity(c.Device.GetIdentityId())}, flags, c.Request, pendingRequest{
		sentAt: now, size: c.size, isTimed: c.Device != nil,
		handle: func(now clock.Instant, reply *wirev1.ControllerMessage) { c.handleReply(now, index, reply) },
	})
	// However slow a controller is, it sends a status within IdleInterval.
	latency := &target.detector.Latency
	c.pool.Timers.Schedule(&c.timer, now.Add(min(latency.Timeout(margin), latency.Minimum()+controlTimers.IdleInterval)))
}

// isInformed reports whether candidate knows of every revocation that the router has heard of.
// A current controller's reported index may be one status old.
func (p *Pool) isInformed(candidate *Session) bool {
	return candidate.getAppliedIndex() >= p.revocationIndex || candidate.isYoungerThan(currentAge)
}

// selectTarget asks no controller that could allow what is revoked, while an informed one can answer and has not.
func (c *call) selectTarget(now clock.Instant) *Session {
	needsInformed := !c.hasInformedOpinion() && c.pool.hasResponsive(func(other *Session) bool { return c.pool.isInformed(other) && c.isCapable(other) && !other.isOverdue() })
	var best *Session
	for _, candidate := range c.pool.sessions {
		wasAsked := slices.ContainsFunc(c.attempts[c.staleAttemptCount:], func(sent attempt) bool { return sent.target == candidate })
		if wasAsked || !candidate.IsResponsive() || candidate.pendingSize >= maxSessionSize || !c.mayOverruleDenial(candidate) {
			continue
		}
		if needsInformed && !c.pool.isInformed(candidate) || c.Opinions != nil && c.Opinions.covers(candidate) {
			continue
		}
		if best == nil || cmp.Or(
			preferTrue(c.isCapable(candidate), c.isCapable(best)),
			preferTrue(!candidate.isOverdue(), !best.isOverdue()),
			preferTrue(c.IsAwaited && candidate.status.IsLeader, c.IsAwaited && best.status.IsLeader),
			preferTrue(!c.unaware.covers(candidate), !c.unaware.covers(best)),
			compareKnowledge(candidate, best),
			preferTrue(!candidate.status.IsWarmingUp, !best.status.IsWarmingUp),
			preferTrue(!c.isRegionSilent(candidate), !c.isRegionSilent(best)),
			preferTrue(c.isAdmitted(now, candidate), c.isAdmitted(now, best)),
			compareDistance(candidate, best),
		) < 0 {
			best = candidate
		}
	}
	return best
}

func (c *call) isCapable(candidate *Session) bool {
	status := candidate.status
	hasLease := c.Need == NeedNothing || c.Need == NeedDial && status.CanDial || status.CanLogin
	// A current controller's reported index may be one status old.
	return hasLease && (status.Index >= c.MinIndex || candidate.isYoungerThan(currentAge))
}

// isRegionSilent reports whether a controller of candidate's region has left a
// call unanswered in silence, and candidate has not been heard since.
func (c *call) isRegionSilent(candidate *Session) bool {
	return slices.ContainsFunc(c.pool.sessions, func(other *Session) bool {
		return other.isOverdue() && other.status.GetRegion() == candidate.status.Region && candidate.conn.LastReceived() < other.overdueAt
	})
}

func (c *call) handleTimer(now clock.Instant) {
	mayAsk := true
	if count := len(c.attempts); count > 0 && c.attempts[count-1].isPending {
		late := &c.attempts[count-1]
		if target := late.target; target.conn.LastReceived() < late.checkedAt {
			target.overdueAt = now
			target.expectAnswer(now)
		} else {
			// The controller is slow and not silent, so a hedge adds load.
			mayAsk = c.pool.spendRetry()
		}
		late.checkedAt = now
	}
	c.advance(now, mayAsk)
}

func (p *Pool) spendRetry() bool {
	if p.retryBudget < 1 {
		return false
	}
	p.retryBudget--
	return true
}

func (c *call) handleReply(now clock.Instant, index int, reply *wirev1.ControllerMessage) {
	answered := &c.attempts[index]
	answered.isPending = false
	if c.isFinished {
		return
	}
	if answered.isPresenceOnly {
		c.handlePresenceReply(now, answered.target, reply)
		return
	}
	answerIndex := getAnswerIndex(reply)
	reply = c.pool.screenReply(now, &c.Call, reply, 0)
	failure := reply.GetError()
	code := apierror.Code(failure.GetCode())
	switch {
	case reply == nil || c.isAnswerOutdated(answered.target, answerIndex):
	case IsDenial(failure):
		c.failure, c.deniedIndex, c.verdicts = failure, answerIndex, nil
	case c.IsAwaited && len(reply.GetRevalidate().GetDenied()) > 0:
		c.failure, c.deniedIndex, c.verdicts = Denial{Index: answerIndex}.NewError(), answerIndex, reply
		if c.HandleAllows != nil {
			c.HandleAllows(now, reply)
		}
	case failure == nil || code == apierror.InvalidArgument:
		if c.Opinions != nil {
			c.Opinions.add(answered.target)
		}
		c.finish(now, reply)
		return
	case rankFailure(failure) >= rankFailure(c.failure):
		c.failure = failure
	}
	mayAsk := true
	switch code {
	case apierror.NoTerminator, apierror.NoPath:
		// Asking a controller that hears other routers is no retry. One that hears the same seldom improves on the answer.
		c.unaware.add(answered.target)
		c.allowedIndex = max(c.allowedIndex, failure.Index)
		mayAsk = c.pool.HasOtherOpinion(&c.unaware) || c.pool.spendRetry()
	case apierror.Overloaded:
		if answered.target.status.IsLeader || c.readIndex != 0 {
			c.overload = failure
		}
		mayAsk = c.pool.spendRetry()
	}
	c.advance(now, mayAsk)
}

// rankFailure prefers the error of a controller that could evaluate the request.
// Among equals the later wins, since only a better informed controller is asked after a denial.
func rankFailure(failure *apiv1.Error) int {
	switch apierror.Code(failure.GetCode()) {
	case 0, apierror.NotReady:
		return 0
	case apierror.LeaseExpired:
		return 1
	case apierror.StaleReplica, apierror.UnknownKey, apierror.Overloaded:
		return 2
	default:
		return 3
	}
}

func (c *call) fail(now clock.Instant) {
	if c.verdicts != nil {
		c.finish(now, c.verdicts)
		return
	}
	c.replaceUnconfirmedDenial()
	if c.failure == nil {
		c.failure = apierror.ToProto(apierror.New(apierror.Unavailable, "no controller answers the router in time: asked_count=%d", len(c.attempts)))
	}
	c.finish(now, NewErrorReply(c.failure))
}

// NewErrorReply returns failure in the form of a controller's answer.
func NewErrorReply(failure *apiv1.Error) *wirev1.ControllerMessage {
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Error{Error: failure}}
}

func (c *call) finish(now clock.Instant, reply *wirev1.ControllerMessage) {
	c.isFinished = true
	keyPrefix := token.KeyPrefix(c.Device.GetPublicKey())
	if c.pool.pendingSizes[keyPrefix] -= c.size; c.pool.pendingSizes[keyPrefix] == 0 {
		delete(c.pool.pendingSizes, keyPrefix)
	}
	c.pool.Timers.Cancel(&c.timer)
	c.Finish(now, reply)
}
