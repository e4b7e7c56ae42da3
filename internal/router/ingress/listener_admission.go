package ingress

import (
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	// maxRouteProofAge is how long an answer shows that its route works.
	maxRouteProofAge = 250 * time.Millisecond
	// closedCreditDelay lets the closes of dials that were canceled together arrive. Otherwise each would start the open of the next.
	closedCreditDelay = 20 * time.Millisecond
)

// listenerAdmission is what limits the new opens to a listener.
type listenerAdmission struct {
	// load is nil unless the host or a node on the way is overloaded.
	load *listenerLoad
	// credit is nil unless the listener has had an open lately.
	credit *listenerCredit
}

// openCredit bounds unanswered opens and resumptions, and starts the waiting ones.
type openCredit struct {
	*overload.Credit
	timers *clock.Queue
	timer  clock.Timer
}

// listenerCredit is the credit of one listener.
type listenerCredit struct {
	*openCredit
	// nextRouteIndex is the route of the last answer, or the other one if that answer had queued.
	nextRouteIndex int
	answeredAt     clock.Instant
}

func newOpenCredit(timers *clock.Queue, path string) *openCredit {
	created := &openCredit{Credit: overload.NewCredit(path), timers: timers}
	created.timer.Fire = func(now clock.Instant) {
		created.Advance(now)
		timers.Schedule(&created.timer, created.Deadline(now))
	}
	return created
}

func (l *listener) getOrCreateCredit() *listenerCredit {
	if l.credit == nil {
		l.credit = &listenerCredit{openCredit: newOpenCredit(&l.Timers, fmt.Sprintf("the path from router %q to service %q", l.pool.Config().GetName(), l.service.name))}
		l.admittingListeners.Set(l, l)
	}
	return l.credit
}

// scheduleWaitingOpens follows each change of the credit.
func (c *openCredit) scheduleWaitingOpens(now clock.Instant) {
	if deadline := c.Deadline(now); deadline != clock.Never {
		c.timers.ScheduleBy(&c.timer, deadline)
	}
}

// hasStandingQueue reports whether the opens to target wait in a queue on the way.
func (t *Ingress) hasStandingQueue(now clock.Instant, target *listener) bool {
	return target.credit != nil && target.credit.HasStandingQueue(now) || t.transitCredit.limits(now, target) && t.transitCredit.HasStandingQueue(now)
}

// canSpareCopy reports whether resumptions wait for this router's processor, while credit.nextRouteIndex is known to work.
func (l *listener) canSpareCopy(now clock.Instant) bool {
	return l.IdleResumptions.HasBacklog() && l.credit != nil && now.Sub(l.credit.answeredAt) < maxRouteProofAge
}

// takeCredit counts the open of a new circuit as unanswered, until its first segment or its close.
func (c *circuit) takeCredit(now clock.Instant) {
	c.openRequest = c.listener.getOrCreateCredit().Take(now, uint64(c.client.identity))
	c.takeTransitCredit(now)
}

// recordOpenAnswer runs at the first segment of a circuit, which has arrived on the reverse of path.
func (c *circuit) recordOpenAnswer(now clock.Instant, path protocol.Path) {
	credit := c.listener.credit
	credit.nextRouteIndex, credit.answeredAt = max(c.listener.routes.findPath(path), 0), now
	c.recordTransitAnswer(now, path)
	if credit.RecordAnswer(now, uint64(c.client.identity), c.openRequest, c.listener.EstimateLocalDelay(now)) {
		credit.nextRouteIndex = 1 - credit.nextRouteIndex
	}
	credit.scheduleWaitingOpens(now)
}

// releaseCredit runs at the close of a circuit.
func (c *circuit) releaseCredit(now clock.Instant) {
	if !c.isRouted {
		c.releaseFrom(now, c.listener.credit.openCredit)
		if c.transitRequest != (overload.Request{}) {
			c.releaseFrom(now, c.client.ingress.transitCredit.openCredit)
		}
	}
}

func (c *circuit) releaseFrom(now clock.Instant, credit *openCredit) {
	credit.Release(uint64(c.client.identity))
	credit.scheduleWaitingOpens(now.Add(closedCreditDelay))
}
