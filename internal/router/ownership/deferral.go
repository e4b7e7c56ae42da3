package ownership

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// Most circuits are idle, and repairing them all at once would delay the others
// at a busy egress. So an idle circuit on a broken path waits, unless it gets a
// segment. Each ingress starts after a random delay, and then keeps only a
// window of switches unacknowledged, which bounds the queue at each egress.
const (
	idleTime = 3 * time.Second
	// maxDeferral and windowCount round trips leave time to have a new backup within 2 s.
	maxDeferral = 800 * time.Millisecond
	windowCount = 8
	// windowTimeout keeps a lost switch from holding its window.
	windowTimeout = time.Second
	// deferredBatchSize bounds the work of one call.
	deferredBatchSize = 8192
)

// deferralQueue holds the deferred circuits of one egress.
type deferralQueue struct {
	// waiting may also hold circuits that are no longer deferred.
	waiting []*ingressCircuit
	// started holds the circuits in the window, oldest first.
	started    []startedRepair
	windowSize int
}

type startedRepair struct {
	circuit *ingressCircuit
	expiry  clock.Instant
}

func (r startedRepair) isFinished(now clock.Instant) bool {
	return r.circuit.acknowledged || r.circuit.state == stateClosed || isInOutage(r.circuit) || now >= r.expiry
}

// deferRepairs queues idle circuits whose paths have just broken.
func (t *Ingress) deferRepairs(now clock.Instant, circuits []*ingressCircuit) {
	if len(t.deferralQueues) == 0 {
		t.deferredAt = now.Add(t.drawJitter(maxDeferral))
	}
	slices.SortFunc(circuits, func(a, b *ingressCircuit) int { return cmp.Compare(a.sequence, b.sequence) })
	for _, circuit := range circuits {
		egress := circuit.path.route.Destination()
		queue := t.deferralQueues[egress]
		if queue == nil {
			queue = new(deferralQueue)
			t.deferralQueues[egress] = queue
		}
		circuit.deferred, queue.waiting = true, append(queue.waiting, circuit)
		queue.windowSize = max(queue.windowSize, (len(queue.waiting)+windowCount-1)/windowCount)
	}
}

func (t *Ingress) repairDeferred(now clock.Instant) {
	for egress := range iterateSorted(t.deferralQueues) {
		t.advanceDeferralQueue(now, egress)
	}
}

// advanceDeferralQueue starts as many repairs as the egress's window allows.
func (t *Ingress) advanceDeferralQueue(now clock.Instant, egress ids.Router) {
	queue := t.deferralQueues[egress]
	if queue == nil || now < t.deferredAt {
		return
	}
	for range deferredBatchSize {
		for len(queue.started) > 0 && queue.started[0].isFinished(now) {
			queue.started = queue.started[1:]
		}
		if len(queue.waiting) == 0 {
			delete(t.deferralQueues, egress)
			return
		}
		if len(queue.started) >= queue.windowSize {
			return
		}
		circuit := queue.waiting[0]
		queue.waiting = queue.waiting[1:]
		if circuit.deferred {
			t.repairCircuit(now, circuit)
			queue.started = append(queue.started, startedRepair{circuit, now.Add(windowTimeout)})
		}
	}
}
