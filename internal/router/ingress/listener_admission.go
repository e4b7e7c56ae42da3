package ingress

import (
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// maxRouteProofAge is how long an answer shows that its route works.
const maxRouteProofAge = 250 * time.Millisecond

// listenerAdmission is what limits the new opens to a listener.
type listenerAdmission struct {
	// load is nil unless the host or a node on the way is overloaded.
	load *listenerLoad
	// credit is nil unless the listener has had an open lately.
	credit *openCredit
}

// openCredit bounds the unanswered opens and resumptions to one listener.
type openCredit struct {
	*overload.Credit
	timer clock.Timer
	// nextRouteIndex is the route of the last answer, or the other one if that answer had queued.
	nextRouteIndex int
	answeredAt     clock.Instant
}

func (l *listener) getOrCreateCredit() *openCredit {
	if l.credit == nil {
		created := &openCredit{Credit: overload.NewCredit(fmt.Sprintf("the path from router %q to service %q", l.pool.Config().GetName(), l.service.name))}
		created.timer.Fire = func(now clock.Instant) {
			created.Advance(now)
			l.Timers.Schedule(&created.timer, created.Deadline(now))
		}
		l.credit = created
	}
	return l.credit
}

// scheduleWaitingOpens follows each change of the listener's credit.
func (l *listener) scheduleWaitingOpens(now clock.Instant) {
	if deadline := l.credit.Deadline(now); deadline != clock.Never {
		l.Timers.ScheduleBy(&l.credit.timer, deadline)
	}
}

// hasStandingQueue reports whether the opens to the listener wait in a queue on the way.
func (l *listener) hasStandingQueue(now clock.Instant) bool {
	return l.credit != nil && l.credit.HasStandingQueue(now)
}

// canSpareCopy reports whether resumptions wait for this router's processor, while credit.nextRouteIndex is known to work.
func (l *listener) canSpareCopy(now clock.Instant) bool {
	return l.IdleResumptions.HasBacklog() && l.credit != nil && now.Sub(l.credit.answeredAt) < maxRouteProofAge
}

// takeCredit counts the open of a new circuit as unanswered, until its first segment or its close.
func (c *circuit) takeCredit(now clock.Instant) {
	c.openRequest = c.listener.getOrCreateCredit().Take(now, uint64(c.client.identity))
}

// recordOpenAnswer runs at the first segment of a circuit, which has arrived on the reverse of path.
func (c *circuit) recordOpenAnswer(now clock.Instant, path protocol.Path) {
	credit := c.listener.credit
	credit.nextRouteIndex, credit.answeredAt = max(c.listener.routes.findPath(path), 0), now
	if credit.RecordAnswer(now, uint64(c.client.identity), c.openRequest) {
		credit.nextRouteIndex = 1 - credit.nextRouteIndex
	}
	c.listener.scheduleWaitingOpens(now)
}

// releaseCredit runs at the close of a circuit.
func (c *circuit) releaseCredit(now clock.Instant) {
	if !c.isRouted {
		c.listener.credit.Release(uint64(c.client.identity))
		c.listener.scheduleWaitingOpens(now)
	}
}
