package ingress

import (
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	// minTransitPathLength is the length of the shortest path with a transit router.
	minTransitPathLength = 3
	// A queue counts as shared once every answer has waited in it for minSharedQueueDuration, from minQueuedHostCount hosts.
	minSharedQueueDuration = 250 * time.Millisecond
	minQueuedHostCount     = 4
	// sharedQueueMargin replaces answerMargin behind such a queue, which the credit keeps near 200 ms. Otherwise each
	// answer is overdue, and the probes of the listeners, which overtake the queue, take a third of the line.
	sharedQueueMargin = 300 * time.Millisecond
)

// transitCredit bounds an ingress's unanswered opens over transit routers, to all listeners together. A full line
// between routers holds too few opens of each listener for that one's credit. Slow or dead hosts must not delay the
// others, so this credit replaces the listeners' only while a queue is shared.
type transitCredit struct {
	// openCredit is nil before the first open.
	*openCredit
	// queuedHosts holds the hosts of the answers since firstQueuedAt, all of which had queued. A router's terminators count as one host.
	queuedHosts   []ids.Identity
	firstQueuedAt clock.Instant
	// enforcedUntil follows the last evidence of a shared queue.
	enforcedUntil clock.Instant
	// lastTransit is the first transit router on the route of the last answer.
	lastTransit ids.Router
	// isLastAnswerLate says that it took longer than answerMargin allows, which is less than the wait that shrinks the credit.
	isLastAnswerLate bool
}

func (c *transitCredit) isEnforced(now clock.Instant) bool {
	return c.openCredit != nil && (now < c.enforcedUntil || c.HasBacklog() || c.HasLevel())
}

// limits reports whether the credit admits the opens to target.
func (c *transitCredit) limits(now clock.Instant, target *listener) bool {
	return c.isEnforced(now) && !slices.ContainsFunc(target.routes.routes[:], func(each route) bool {
		return each.isUsable(now) && each.path.Len() < minTransitPathLength
	})
}

// recordQueueing takes the verdict on one answer from host.
func (c *transitCredit) recordQueueing(now clock.Instant, host ids.Identity, hasQueued bool) {
	if !hasQueued {
		c.queuedHosts = c.queuedHosts[:0]
		return
	}
	if len(c.queuedHosts) == 0 {
		c.firstQueuedAt = now
	}
	if len(c.queuedHosts) < minQueuedHostCount && !slices.Contains(c.queuedHosts, host) {
		c.queuedHosts = append(c.queuedHosts, host)
	}
	if len(c.queuedHosts) == minQueuedHostCount && now.Sub(c.firstQueuedAt) >= minSharedQueueDuration {
		c.enforcedUntil = now.Add(overload.Lifetime)
	}
}

// selectRouteIndex returns the route of the last answer, or the other one if that answer was late or had queued.
func (c *transitCredit) selectRouteIndex(target *listener) int {
	for index, each := range target.routes.routes {
		if each.path.Len() < minTransitPathLength || each.path.At(1) != c.lastTransit {
			continue
		}
		if len(c.queuedHosts) > 0 || c.isLastAnswerLate {
			return 1 - index
		}
		return index
	}
	return target.credit.nextRouteIndex
}

func (c *circuit) takeTransitCredit(now clock.Instant) {
	if c.path.Len() < minTransitPathLength {
		return
	}
	t := c.client.ingress
	if t.transitCredit.openCredit == nil {
		t.transitCredit.openCredit = newOpenCredit(&t.Timers, fmt.Sprintf("the path from router %q through its transit routers", t.pool.Config().GetName()))
	}
	c.transitRequest = t.transitCredit.Take(now, uint64(c.client.identity)).ExcludeDelay(c.listener.routes.findLongestRoundTrip())
}

// recordTransitAnswer is part of recordOpenAnswer.
func (c *circuit) recordTransitAnswer(now clock.Instant, path protocol.Path) {
	if c.transitRequest == (overload.Request{}) {
		return
	}
	credit, localDelay := &c.client.ingress.transitCredit, c.listener.EstimateLocalDelay(now)
	credit.recordQueueing(now, c.listener.host, credit.RecordAnswer(now, uint64(c.client.identity), c.transitRequest, localDelay))
	credit.isLastAnswerLate = now.Sub(c.openedAt) > c.listener.routes.findLongestRoundTrip()+c.listener.findHostRoundTrip()+localDelay+answerMargin
	credit.lastTransit = path.At(min(1, path.Len()-1))
	credit.scheduleWaitingOpens(now)
}
