package routing

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
)

// Lateness changes the scores of listeners, and each announcement is work for every ingress that holds the ticket. So a record whose
// only change is its score has a budget, however many nodes are late. It only orders choices, and a ticket has the current one.
const (
	// scoreRate is the number of such records that each second earns.
	scoreRate = 128
	// scoreBurst announces the hosts of a region that becomes slow at once.
	scoreBurst = 4096
)

// scoreQueue holds the records whose new scores wait for the budget, oldest first. A record that changes again keeps its position.
type scoreQueue struct {
	keys     []recordKey
	isQueued map[recordKey]bool
	credit   liveness.Credit
}

func (t *terminator) differsOnlyInScore(next *terminator) bool {
	rescored := *t
	rescored.version, rescored.isSlow, rescored.hostRoundTripMs = next.version, next.isSlow, next.hostRoundTripMs
	return rescored == *next
}

func (a *announcer) markScored(key recordKey) {
	if queue := &a.scores; !queue.isQueued[key] {
		queue.isQueued[key] = true
		queue.keys = append(queue.keys, key)
	}
}

// releaseScores marks as many of the queued records as changed as the budget allows.
func (a *announcer) releaseScores(now clock.Instant) {
	for queue := &a.scores; len(queue.keys) > 0 && queue.credit.ComputeDebt(now, scoreRate) < scoreBurst; queue.keys = queue.keys[1:] {
		queue.credit.RecordProbe(now, scoreRate)
		delete(queue.isQueued, queue.keys[0])
		a.changed[queue.keys[0]] = struct{}{}
	}
}
