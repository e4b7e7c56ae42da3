package controllers

import (
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/fairqueue"
	"github.com/wirrin-logistics/holdfast/internal/overload"
)

// deferredLogins holds the logins that wait for the level of a controller. Identities take turns.
type deferredLogins struct {
	calls fairqueue.Queue[uint32, *call]
	timer clock.Timer
}

// isAdmitted reports whether the level of candidate lets the call start now.
func (c *call) isAdmitted(now clock.Instant, candidate *Session) bool {
	return c.Request.GetLogin() == nil || candidate.load.NextAllowedAt(now) == now
}

// start asks target, unless the call is a login that must wait.
func (c *call) start(now clock.Instant, target *Session) {
	p := c.pool
	deferred := &p.deferredLogins
	if c.Request.GetLogin() == nil || deferred.calls.Len() == 0 && c.isAdmitted(now, target) {
		c.askController(now, target)
		return
	}
	deferred.calls.MaxSize, deferred.calls.Timeout, deferred.timer.Fire = maxSessionSize, overload.RefusalTimeout, p.releaseLogins
	if !deferred.calls.Push(now, c.Device.GetIdentityId(), c, c.size) {
		c.refuse(now, target.load.NewRefusal())
	}
	p.Timers.ScheduleBy(&deferred.timer, now)
}

// releaseLogins starts the logins that some controller admits, and refuses those that have waited too long.
func (p *Pool) releaseLogins(now clock.Instant) {
	deferred := &p.deferredLogins
	for next, isFound := deferred.calls.Peek(); isFound; next, isFound = deferred.calls.Peek() {
		target := next.selectTarget(now)
		if target == nil || next.isAdmitted(now, target) {
			deferred.calls.Pop()
			next.advance(now, true)
		} else if expired, isExpired := deferred.calls.PopExpired(now); isExpired {
			expired.refuse(now, target.load.NewRefusal())
		} else {
			deadline := deferred.calls.Deadline()
			for _, session := range p.sessions {
				if allowedAt := session.load.NextAllowedAt(now); allowedAt > now {
					deadline = min(deadline, allowedAt)
				}
			}
			p.Timers.Schedule(&deferred.timer, deadline)
			return
		}
	}
}

// refuse fails a call that has asked no controller, from its timer.
func (c *call) refuse(now clock.Instant, cause error) {
	c.failure = apierror.ToProto(cause)
	c.timer.Fire = c.fail
	c.pool.Timers.Schedule(&c.timer, now)
}
