package ingress

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// closeQueue tells a listener of its closed circuits, one group at a time, until it acknowledges.
type closeQueue struct {
	// groups holds circuits that closed for the same reason. requestID is 0 until the first group is sent, and it then takes no more.
	groups    []*wirev1.Closed
	requestID uint64
	// progressAt is when the queue was created, or a group was last acknowledged.
	progressAt clock.Instant
	timer      clock.Timer
}

// notifyListener adds a closed circuit to its listener's queue.
func (t *Ingress) notifyListener(now clock.Instant, closed *circuit, reason *apiv1.Error, resumeTimeout time.Duration) {
	target := closed.listener
	if target.closes == nil {
		target.closes = &closeQueue{progressAt: now}
		target.closes.timer.Fire = func(now clock.Instant) { t.sendCloses(now, target) }
		t.resumeCloses(now, target)
	}
	queue := target.closes
	// Groups are sent one at a time, so few values must be distinct.
	resumeWithinMs := uint32(resumeTimeout.Round(time.Second).Milliseconds())
	for index, group := range slices.Backward(queue.groups) {
		isAlike := group.Error.GetCode() == reason.GetCode() && group.ResumeWithinMs == resumeWithinMs
		if isAlike && (index > 0 || queue.requestID == 0) && len(group.Sequences) < protocol.MaxAuditSize {
			group.Sequences = append(group.Sequences, closed.sequence)
			return
		}
	}
	queue.groups = append(queue.groups, &wirev1.Closed{Sequences: []uint64{closed.sequence}, Error: reason, ResumeWithinMs: resumeWithinMs})
}

func (t *Ingress) resumeCloses(now clock.Instant, target *listener) {
	if target.closes != nil {
		t.Timers.Schedule(&target.closes.timer, now)
	}
}

// sendCloses is the queue's timer. After protocol.AuditTimeout the listener has dropped the circuits by itself.
func (t *Ingress) sendCloses(now clock.Instant, target *listener) {
	queue := target.closes
	deadline := queue.progressAt.Add(protocol.AuditTimeout)
	if len(queue.groups) == 0 || now >= deadline {
		target.closes = nil
		t.deleteListenerIfUnused(now, target)
		return
	}
	if target.monitor.state == listenerReachable {
		t.lastRequestID++
		queue.requestID = cmp.Or(queue.requestID, t.lastRequestID)
		for _, path := range target.listPaths() {
			t.sendToListener(now, 0, path, target.binding, &wirev1.CircuitMessage{RequestId: queue.requestID, Body: &wirev1.CircuitMessage_Closed{Closed: queue.groups[0]}})
		}
		t.awaitListener(now, target)
		deadline = now.Add(max(4*target.computeProbeTimeout(now), min(now.Sub(queue.progressAt), maxProbeInterval)))
	}
	t.Timers.Schedule(&queue.timer, deadline)
}

func (t *Ingress) acknowledgeCloses(now clock.Instant, source *listener, requestID uint64) {
	if queue := source.closes; queue != nil && queue.requestID != 0 && queue.requestID == requestID {
		queue.groups, queue.requestID, queue.progressAt = queue.groups[1:], 0, now
		t.resumeCloses(now, source)
	}
}
