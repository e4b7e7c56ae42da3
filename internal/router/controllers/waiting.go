package controllers

import (
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// connectWait is how long after its start, or after its last controller went
// silent, a router holds calls for a controller to answer.
const connectWait = 2 * time.Second

// isAdmitted reports whether the level of candidate lets the call start now.
func (c *call) isAdmitted(now clock.Instant, candidate *Session) bool {
	return c.Request.GetLogin() == nil || candidate.load.NextAllowedAt(now) == now
}

// start asks a controller, or queues the call if none can be asked or it is a login that must wait.
func (c *call) start(now clock.Instant) {
	p, target, size := c.pool, c.selectTarget(now), 0
	if c.Request.GetLogin() != nil {
		size = c.size
	}
	switch {
	case target != nil && (size == 0 || p.waitingCalls.Len() == 0 && c.isAdmitted(now, target)):
		c.askController(now, target)
	case p.waitingCalls.Push(now, c.Device.GetIdentityId(), c, size):
		p.Timers.ScheduleBy(&p.waitTimer, now)
	default:
		c.refuse(now, "the router has too many waiting logins: size=%d limit=%d", p.waitingCalls.Size(), maxSessionSize)
	}
}

// releaseCalls starts the calls that some controller admits, and fails those that have waited too long.
func (p *Pool) releaseCalls(now clock.Instant) {
	if deadline := p.availableAt.Add(connectWait); now < deadline && !p.IsAvailable() {
		p.Timers.Schedule(&p.waitTimer, deadline)
		return
	}
	for next, isFound := p.waitingCalls.Peek(); isFound; next, isFound = p.waitingCalls.Peek() {
		if target := next.selectTarget(now); target == nil || next.isAdmitted(now, target) {
			p.waitingCalls.Pop()
			next.advance(now, true)
		} else if expired, isExpired := p.waitingCalls.PopExpired(now); isExpired {
			expired.failure = apierror.ToProto(target.load.NewRefusal())
			expired.advance(now, expired.Request.GetLogin() == nil)
		} else {
			deadline := p.waitingCalls.Deadline()
			for _, session := range p.sessions {
				if allowedAt := session.load.NextAllowedAt(now); allowedAt > now {
					deadline = min(deadline, allowedAt)
				}
			}
			p.Timers.Schedule(&p.waitTimer, deadline)
			return
		}
	}
}

// refuse fails a call that has asked no controller with OVERLOADED, from its timer.
func (c *call) refuse(now clock.Instant, format string, size, limit int) {
	c.failure = apierror.ToProto(&apierror.Error{Code: apierror.Overloaded, RetryAfter: 100 * time.Millisecond, Message: fmt.Sprintf(format, size, limit)})
	c.timer.Fire = c.fail
	c.pool.Timers.Schedule(&c.timer, now)
}
