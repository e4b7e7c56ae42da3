package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	callTimeout = 3 * time.Second
	// connectWait is the least polling interval of a call that has no controller left to ask.
	connectWait = 20 * time.Millisecond
	// Each call earns hedgeRatio, and a hedge away from a responsive controller costs 1.
	hedgeRatio     = 0.1
	maxHedgeBudget = 5
	maxCallCount   = 1 << 15
)

// Need is what a call requires of a controller's lease.
type Need uint8

// A controller that reports that it cannot meet the need is asked last.
const (
	NeedNothing Need = iota
	NeedDial
	NeedLogin
)

// Call is a request that any controller can answer. Its functions run with no
// lock of the Pool held.
type Call struct {
	Need Need
	// MinIndex prefers the controllers that have reached it.
	MinIndex uint64
	// NewRequest builds one attempt, or returns nil to end the call.
	NewRequest func(controller ids.Controller) *wirev1.RouterMessage
	// Finish is called once, with the reply or an error message.
	Finish func(controller ids.Controller, reply *wirev1.ControllerMessage)
}

type attempt struct {
	target  *session
	pending bool
}

// call is guarded by Pool.mutex.
type call struct {
	Call
	pool     *Pool
	deadline clock.Instant
	attempts []attempt
	timer    *time.Timer
	// checkedAt is when the latest attempt was sent or last found overdue.
	checkedAt clock.Instant
	// failure is the most informative error so far. After a denial, only a
	// controller with an index above the denial's may answer.
	failure  *apiv1.Error
	denied   bool
	finished bool
}

// Call asks the preferred controller. It asks another, in another region if
// possible, when the reply is late or says that another may know better. So a
// silent controller costs one hedge delay. The caller must hold no lock that
// the request's functions take.
func (p *Pool) Call(request Call) {
	now := clock.ReadProcessClock()
	started := &call{Call: request, pool: p, deadline: now.Add(callTimeout)}
	p.mutex.Lock()
	p.callCount++
	p.hedgeBudget = min(p.hedgeBudget+hedgeRatio, maxHedgeBudget)
	if p.callCount > maxCallCount {
		started.failure = apierror.ToProto(&apierror.Error{Code: apierror.Overloaded, Message: "the router has too many pending requests", RetryAfter: time.Second})
		started.failAndUnlock()
		return
	}
	started.advanceAndUnlock(now)
}

// advanceAndUnlock makes the next attempt, waits or fails.
func (c *call) advanceAndUnlock(now clock.Instant) {
	target := c.selectTarget(now)
	awaitsAnswer := slices.ContainsFunc(c.attempts, func(a attempt) bool { return a.pending && c.mayAnswer(a.target) && c.isWorthWaiting(now, a.target) })
	hopeless := c.failure != nil && !awaitsAnswer && (target == nil || !c.isWorthWaiting(now, target))
	switch {
	case now >= c.deadline || hopeless || c.pool.ctx.Err() != nil:
		c.failAndUnlock()
	case target == nil:
		c.armTimer(max(connectWait, (callTimeout-c.deadline.Sub(now))/4))
		c.pool.mutex.Unlock()
	default:
		c.attemptAndUnlock(now, target)
	}
}

// isWorthWaiting reports whether a call that has an error should still wait for
// candidate. A suspect one may be merely slow, and the only one with a lease.
func (c *call) isWorthWaiting(now clock.Instant, candidate *session) bool {
	return !candidate.isSuspect(now) ||
		candidate.isResponsive(now) && c.isCapable(candidate) && apierror.Code(c.failure.GetCode()) == apierror.LeaseExpired
}

func (c *call) attemptAndUnlock(now clock.Instant, target *session) {
	pool, index := c.pool, len(c.attempts)
	c.attempts, c.checkedAt = append(c.attempts, attempt{target: target, pending: true}), now
	c.armTimer(target.hedgeDelay())
	pool.mutex.Unlock()
	message := c.NewRequest(target.id)
	pool.mutex.Lock()
	switch {
	case c.finished:
	case message == nil:
		c.failAndUnlock()
		return
	default:
		if !slices.Contains(pool.sessions, target) {
			target = nil
		}
		pool.sendLocked(target, message, pendingRequest{timed: true, handle: func(reply *wirev1.ControllerMessage) { c.handleReply(index, reply) }})
	}
	pool.mutex.Unlock()
}

func (c *call) armTimer(delay time.Duration) {
	if c.timer == nil {
		c.timer = time.AfterFunc(delay, c.handleTimer)
	} else {
		c.timer.Reset(delay)
	}
}

func (c *call) mayAnswer(candidate *session) bool {
	return !c.denied || candidate.status.GetIndex() > c.failure.Index
}

func (c *call) selectTarget(now clock.Instant) *session {
	var best *session
	region := c.pool.options.State.Config().GetRegion()
	for _, candidate := range c.pool.sessions {
		if !candidate.isResponsive(now) || !c.mayAnswer(candidate) ||
			slices.ContainsFunc(c.attempts, func(a attempt) bool { return a.target == candidate }) {
			continue
		}
		if best == nil || cmp.Or(
			preferTrue(c.isCapable(candidate), c.isCapable(best)),
			preferTrue(!candidate.isSuspect(now), !best.isSuspect(now)),
			preferTrue(!c.isRegionOverdue(candidate), !c.isRegionOverdue(best)),
			compareSessions(now, region, candidate, best),
		) < 0 {
			best = candidate
		}
	}
	return best
}

func (c *call) isCapable(candidate *session) bool {
	status := candidate.status
	// A fresh controller's reported index may be half a second old.
	return (c.Need != NeedLogin || status.CanLogin) && (c.Need != NeedDial || status.CanDial) &&
		(status.Index >= c.MinIndex || candidate.isFresh())
}

func (c *call) isRegionOverdue(candidate *session) bool {
	return slices.ContainsFunc(c.attempts, func(a attempt) bool { return a.pending && a.target.status.GetRegion() == candidate.status.Region })
}

func (c *call) handleTimer() {
	pool, now := c.pool, clock.ReadProcessClock()
	pool.mutex.Lock()
	if c.finished {
		pool.mutex.Unlock()
		return
	}
	if count := len(c.attempts); count > 0 && c.attempts[count-1].pending && now < c.deadline {
		late := c.attempts[count-1].target
		remaining := late.hedgeDelay() - now.Sub(c.checkedAt)
		switch {
		case remaining > time.Millisecond:
		case late.conn.LastReceived() < c.checkedAt:
			late.overdueAt = now
		case pool.hedgeBudget >= 1:
			pool.hedgeBudget--
		default:
			// The controller is slow and not silent, so a hedge would add load.
			c.checkedAt, remaining = now, late.hedgeDelay()
		}
		if remaining > time.Millisecond {
			c.armTimer(remaining)
			pool.mutex.Unlock()
			return
		}
	}
	c.advanceAndUnlock(now)
}

func (c *call) handleReply(index int, reply *wirev1.ControllerMessage) {
	c.pool.mutex.Lock()
	answered := &c.attempts[index]
	answered.pending = false
	failure := reply.GetError()
	switch {
	case c.finished:
		c.pool.mutex.Unlock()
		return
	case reply == nil || !c.mayAnswer(answered.target):
	case failure == nil || apierror.Code(failure.Code) == apierror.InvalidArgument:
		c.finishAndUnlock(answered.target.id, reply)
		return
	case isDenial(failure):
		c.failure, c.denied = failure, true
	case c.failure == nil || !c.denied && rankFailure(failure) > rankFailure(c.failure):
		c.failure = failure
	}
	c.advanceAndUnlock(clock.ReadProcessClock())
}

// isDenial reports whether failure follows from the configuration at its index.
func isDenial(failure *apiv1.Error) bool {
	code := apierror.Code(failure.Code)
	return code == apierror.PermissionDenied || code == apierror.Unauthenticated || code == apierror.NotFound
}

// rankFailure prefers the error of a controller that could evaluate the request.
func rankFailure(failure *apiv1.Error) int {
	switch apierror.Code(failure.Code) {
	case apierror.NotReady:
		return 0
	case apierror.LeaseExpired:
		return 1
	default:
		return 2
	}
}

func (c *call) failAndUnlock() {
	failure := c.failure
	if failure == nil {
		failure = apierror.ToProto(apierror.New(apierror.Unavailable, "no controller answered the router within %s", callTimeout))
	}
	c.finishAndUnlock(0, &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Error{Error: failure}})
}

func (c *call) finishAndUnlock(controller ids.Controller, reply *wirev1.ControllerMessage) {
	c.finished = true
	c.pool.callCount--
	if c.timer != nil {
		c.timer.Stop()
	}
	c.pool.mutex.Unlock()
	c.Finish(controller, reply)
}
