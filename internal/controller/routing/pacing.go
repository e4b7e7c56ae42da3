package routing

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/discovery"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
)

// Each announced record is work for every ingress that holds the ticket, and delays the statuses behind it. Only one that stops
// dials to a listener is announced at once. The others have budgets, however many nodes return or are late. A ticket never waits for those.
var (
	// arrivalBudget announces the listeners of a large region within 10 s.
	arrivalBudget = budget{recordsPerSecond: 1024, burst: 1024}
	// scoreBudget has a burst for a region whose hosts become slow at once.
	scoreBudget = budget{recordsPerSecond: 128, burst: 4096}
)

type budget struct{ recordsPerSecond, burst float64 }

// recordQueue holds records that wait for a budget, oldest first. A record that changes again keeps its position.
type recordQueue struct {
	keys     []recordKey
	isQueued map[recordKey]bool
}

func (q *recordQueue) add(key recordKey) {
	if q.isQueued == nil {
		q.isQueued = map[recordKey]bool{}
	}
	if !q.isQueued[key] {
		q.isQueued[key] = true
		q.keys = append(q.keys, key)
	}
}

// release moves as many keys to released as limit allows.
func (q *recordQueue) release(now clock.Instant, credit *liveness.Credit, limit budget, released map[recordKey]struct{}) {
	for ; len(q.keys) > 0 && credit.ComputeDebt(now, limit.recordsPerSecond) < limit.burst; q.keys = q.keys[1:] {
		credit.RecordProbe(now, limit.recordsPerSecond)
		delete(q.isQueued, q.keys[0])
		released[q.keys[0]] = struct{}{}
	}
}

// pacer holds the records that are not urgent.
type pacer struct {
	// arrivals take dials, and scores have changed only in what lateness changes.
	arrivals, scores           recordQueue
	arrivalCredit, scoreCredit liveness.Credit
}

func (p *pacer) releaseRecords(now clock.Instant, released map[recordKey]struct{}) {
	p.arrivals.release(now, &p.arrivalCredit, arrivalBudget, released)
	p.scores.release(now, &p.scoreCredit, scoreBudget, released)
}

func (t *terminator) differsOnlyInScore(next *terminator) bool {
	rescored := *t
	rescored.version, rescored.isSlow, rescored.hostRoundTripMs = next.version, next.isSlow, next.hostRoundTripMs
	return rescored == *next
}

// takesDials is false for nil.
func (t *terminator) takesDials() bool {
	return t != nil && t.readEgressState().liveness != discovery.Lost && !t.isDraining && !t.isUnhealthy && !t.router.isDraining
}
