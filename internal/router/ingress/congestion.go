package ingress

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/fifo"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// lateOpenMargin is the time beyond the round trip after which an open is late.
	lateOpenMargin = 300 * time.Millisecond
	// A score rises by one for each late open, and keeps answeredScoreShare of itself for each that is answered in time.
	// So it passes congestedScore only while most opens are late. At maxScore one open in 16 is sent.
	answeredScoreShare = 0.75
	congestedScore     = 4
	maxScore           = congestedScore + 15
	// scoreStepInterval bounds how fast answers lower a congested score, since the effect of more opens shows late.
	scoreStepInterval = lateOpenMargin / 4
	// maxHostDelay bounds what a host's own line may add to the round trip of its routes.
	maxHostDelay = time.Second
	// scoreHalfLife lets a score end where no open follows.
	scoreHalfLife = 10 * time.Second
	// minCongestionDuration is how long opens must be late before a refusal ends its dial. The backlog of a stall drains sooner.
	// The same time without a late open ends the congestion.
	minCongestionDuration = 2 * time.Second
	// sampleInterval is the time in which one route entry lets one listener disprove that it is as late as the others. It saves up sampleBurst trials.
	sampleInterval = time.Second
	sampleBurst    = 8
	// answerWindow is the least time for which a short answer time is remembered. A queue that is throttled drains sooner, so what remains is the line's length.
	answerWindow = 5 * time.Second
)

// congestionScore finds a queue that no node measures, such as that of a line, from the opens that pass through it.
type congestionScore struct {
	score     float64
	updatedAt clock.Instant
	// firstLateAt and lastLateAt bound the late opens that followed each other within minCongestionDuration, or are 0.
	firstLateAt, lastLateAt clock.Instant
	// lateIdentities holds the dialers of the last late opens. They do not count again, so that a few cannot hold back the others.
	lateIdentities [3]ids.Identity
}

func (s *congestionScore) computeScore(now clock.Instant) float64 {
	if s.score == 0 {
		return 0
	}
	return s.score * math.Exp2(-now.Sub(s.updatedAt).Seconds()/scoreHalfLife.Seconds())
}

func (s *congestionScore) recordAnswer(now clock.Instant) {
	share := answeredScoreShare
	if s.score > congestedScore {
		share = math.Pow(share, min(1, now.Sub(s.updatedAt).Seconds()/scoreStepInterval.Seconds()))
	}
	if s.score, s.updatedAt = s.computeScore(now)*share, now; s.score < 0.1 {
		s.score = 0
	}
}

func (s *congestionScore) recordLateOpen(now clock.Instant, dialer ids.Identity) {
	if !s.isActive(now) {
		s.firstLateAt = now
	}
	if s.lastLateAt = now; rotateIn(s.lateIdentities[:], dialer) {
		s.score, s.updatedAt = min(s.computeScore(now)+1, maxScore), now
	}
}

func (s *congestionScore) isActive(now clock.Instant) bool {
	return s.lastLateAt != 0 && now.Sub(s.lastLateAt) < minCongestionDuration
}

func (s *congestionScore) isPersistent(now clock.Instant) bool {
	return s.isActive(now) && s.lastLateAt.Sub(s.firstLateAt) >= minCongestionDuration
}

// rotateIn replaces the oldest of recent with value, and reports whether value is new.
func rotateIn[Value comparable](recent []Value, value Value) (isNew bool) {
	if slices.Contains(recent, value) {
		return false
	}
	copy(recent, recent[1:])
	recent[len(recent)-1] = value
	return true
}

// openOutcome is the last result of an open to one listener, or over one route entry.
type openOutcome struct {
	recordedAt clock.Instant
	isLate     bool
}

// answerMinimum is the shortest recent time from an open to its first answer.
type answerMinimum struct {
	// current covers the answers since startedAt, and previous those of the window before. Each is 0 without an answer.
	current, previous time.Duration
	startedAt         clock.Instant
}

func (m *answerMinimum) recordAnswer(now clock.Instant, answerTime time.Duration) {
	if now.Sub(m.startedAt) >= answerWindow {
		*m = answerMinimum{previous: m.current, startedAt: now}
	}
	m.current = min(cmp.Or(m.current, answerTime), answerTime)
}

func (m *answerMinimum) getDuration() time.Duration {
	return min(m.current, cmp.Or(m.previous, m.current))
}

// hostKey identifies a host, or else a terminator that a router hosts.
type hostKey struct {
	identity     ids.Identity
	terminatorID uint32
}

// congestion covers all opens of an ingress, because most listeners are dialed too seldom for a score of their own.
type congestion struct {
	congestionScore
	// lateHosts is as lateIdentities.
	lateHosts [2]hostKey
	// opened holds the circuits whose open has not been checked, oldest first.
	opened fifo.Queue[*circuit]
	timer  clock.Timer
}

func (c *circuit) computeLateAt() clock.Instant {
	roundTrip := c.listener.routes.findLongestRoundTrip()
	return c.openedAt.Add(min(max(c.listener.minAnswerTime.getDuration(), roundTrip), roundTrip+maxHostDelay) + lateOpenMargin)
}

// watchOpen checks the open of a new circuit once it is due.
func (t *Ingress) watchOpen(opened *circuit) {
	t.congestion.timer.Fire = t.checkLateOpens
	t.congestion.opened.Push(opened)
	t.Timers.ScheduleBy(&t.congestion.timer, opened.computeLateAt())
}

// recordOpenAnswer runs at the first segment of a circuit.
func (t *Ingress) recordOpenAnswer(now clock.Instant, answered *circuit) {
	target := answered.listener
	target.minAnswerTime.recordAnswer(now, now.Sub(answered.openedAt))
	if answered.isAnsweredInTime = now < answered.computeLateAt(); answered.isAnsweredInTime {
		t.congestion.recordAnswer(now)
		target.congestion.recordAnswer(now)
		target.recordOutcome(openOutcome{recordedAt: now})
	}
}

func (l *listener) recordOutcome(outcome openOutcome) {
	l.lastOpen, l.routes.lastOpen = outcome, outcome
}

// checkLateOpens counts the late opens that no dead listener, level of a node, or lateness of this router explains.
func (t *Ingress) checkLateOpens(now clock.Instant) {
	c := &t.congestion
	for ; !c.opened.IsEmpty(); c.opened.Pop() {
		oldest := c.opened.Peek()
		target := oldest.listener
		if oldest.isAnsweredInTime || oldest.isClosed && !oldest.isRouted {
			continue
		}
		if lateAt := oldest.computeLateAt(); now < lateAt {
			t.Timers.Schedule(&c.timer, lateAt)
			return
		}
		if target.monitor.state == listenerReachable && !target.isOffline() && !t.hasLevel(now, target) && t.Timers.Lateness.Grace(now) < lateOpenMargin {
			target.congestion.recordLateOpen(now, oldest.client.identity)
			target.recordOutcome(openOutcome{recordedAt: now, isLate: true})
			if rotateIn(c.lateHosts[:], hostKey{target.host, target.terminatorID}) {
				c.recordLateOpen(now, oldest.client.identity)
			}
		}
	}
}

// hasLatePath judges by the last open to target since the congestion began, or else by the last over its routes, if those have a link.
func (c *congestion) hasLatePath(target *listener) bool {
	last := target.lastOpen
	if last.recordedAt < c.firstLateAt && !slices.ContainsFunc(target.routes.routes[:], func(each route) bool { return each.path.Len() == 1 }) {
		last = target.routes.lastOpen
	}
	return last.isLate && last.recordedAt >= c.firstLateAt
}

// computeExcess returns by how much the scores of target and of the ingress say that the paths to target are congested, or 0.
func (t *Ingress) computeExcess(now clock.Instant, target *listener) float64 {
	score := float64(congestedScore)
	if target.congestion.isActive(now) {
		score = max(score, target.congestion.computeScore(now))
	}
	if t.congestion.isActive(now) && t.congestion.hasLatePath(target) {
		score = max(score, t.congestion.computeScore(now))
	}
	return score - congestedScore
}

// drawDialThrottled is drawThrottled for a new dial. Other hosts may be late because of their own lines, so a listener that only shares their routes gets a trial.
func (t *Ingress) drawDialThrottled(now clock.Instant, target *listener) bool {
	if !t.drawThrottled(now, target) {
		return false
	}
	if entry := target.routes; !target.congestion.isActive(now) && target.lastOpen.recordedAt < t.congestion.firstLateAt && now >= entry.nextSampleAt {
		entry.nextSampleAt = max(entry.nextSampleAt, now.Add(-(sampleBurst-1)*sampleInterval)).Add(sampleInterval)
		target.lastOpen = openOutcome{recordedAt: now}
		return false
	}
	return true
}

// drawThrottled reports whether to hold back one new dial, or one copy of what has been sent.
func (t *Ingress) drawThrottled(now clock.Instant, target *listener) bool {
	excess := t.computeExcess(now, target)
	return excess > 0 && t.Random.Float64()*(1+excess) > 1
}

func (t *Ingress) newCongestionRefusal(now clock.Instant, target *listener) *apiv1.Error {
	target.service.outdateOffers()
	retryAfter := lateOpenMargin
	if t.congestion.isPersistent(now) && target.lastOpen.isLate || target.congestion.isPersistent(now) {
		retryAfter = overload.FinalRetryDelay
	}
	return apierror.ToProto(&apierror.Error{Code: apierror.Overloaded, RetryAfter: retryAfter, Message: fmt.Sprintf(
		"the paths from router %q are congested: most opens, such as those to service %q, take over limit=%s", t.pool.Config().GetName(), target.service.name, lateOpenMargin)})
}
