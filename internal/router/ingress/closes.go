package ingress

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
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
	// resets holds the reason of each circuit in groups whose stream must not resume.
	resets map[uint64]*apiv1.Error
	// progressAt is when the queue was created, or a group was last acknowledged.
	progressAt clock.Instant
	timer      clock.Timer
}

// notifyListener adds a closed circuit to its listener's queue.
func (c *circuit) notifyListener(now clock.Instant, reason *apiv1.Error, resumeTimeout time.Duration) {
	target := c.listener
	if target.closes == nil {
		target.closes = &closeQueue{resets: map[uint64]*apiv1.Error{}, progressAt: now, timer: clock.Timer{Fire: target.sendCloses}}
		target.resumeCloses(now)
	}
	queue := target.closes
	if apierror.Code(reason.GetCode()) != apierror.CircuitLost {
		queue.resets[c.sequence] = reason
	}
	// Groups are sent one at a time, so few values must be distinct.
	resumeWithinMs := uint32(resumeTimeout.Round(time.Second).Milliseconds())
	for index, group := range slices.Backward(queue.groups) {
		isAlike := group.Error.GetCode() == reason.GetCode() && group.ResumeWithinMs == resumeWithinMs
		if isAlike && (index > 0 || queue.requestID == 0) && len(group.Sequences) < protocol.MaxAuditSize {
			group.Sequences = append(group.Sequences, c.sequence)
			return
		}
	}
	queue.groups = append(queue.groups, &wirev1.Closed{Sequences: []uint64{c.sequence}, Error: reason, ResumeWithinMs: resumeWithinMs})
}

// reportLostClient is notifyListener for a client that has disconnected. On the other route the report
// could overtake the client's close, and the host would then reset a stream that is complete.
func (c *circuit) reportLostClient(now clock.Instant, reason *apiv1.Error, resumeTimeout time.Duration) {
	if !c.isClosing {
		c.notifyListener(now, reason, resumeTimeout)
		return
	}
	const delay = time.Second
	c.client.ingress.runAt(now.Add(delay), func(now clock.Instant) {
		if !c.listener.isDeleted() {
			c.notifyListener(now, reason, max(resumeTimeout-delay, protocol.HeartbeatInterval))
		}
	})
}

// explainUnknownCircuit returns the answer to a segment from source, which may be nil. After CIRCUIT_LOST the listener
// would take the stream off its circuit, miss a reset that is still queued, and wait for a resumption.
func explainUnknownCircuit(source *listener, sequence uint64) *apiv1.Error {
	if source != nil && source.closes != nil {
		if reason := source.closes.resets[sequence]; reason != nil {
			return reason
		}
	}
	return newError(apierror.CircuitLost, "the ingress has no such circuit")
}

func (l *listener) resumeCloses(now clock.Instant) {
	if l.closes != nil {
		l.Timers.Schedule(&l.closes.timer, now)
	}
}

// sendCloses is the queue's timer. After protocol.AuditTimeout the listener has dropped the circuits by itself.
func (l *listener) sendCloses(now clock.Instant) {
	queue := l.closes
	deadline := l.closes.progressAt.Add(protocol.AuditTimeout)
	if len(queue.groups) == 0 || now >= deadline {
		l.closes = nil
		l.deleteIfUnused(now)
		return
	}
	if !l.isUnreachable() {
		queue.requestID = cmp.Or(queue.requestID, l.newRequestID())
		queue.groups[0].AgesMs = l.closeTimes.listAgesMs(now, queue.groups[0].Sequences)
		for _, path := range l.listPaths() {
			l.sendMessage(now, 0, protocol.Header{Path: path, Binding: l.binding}, &wirev1.CircuitMessage{RequestId: queue.requestID, Body: &wirev1.CircuitMessage_Closed{Closed: queue.groups[0]}})
		}
		l.awaitAnswer(now)
		deadline = now.Add(max(4*l.computeTimeout(now, l.routes.findLongestRoundTrip()), min(now.Sub(queue.progressAt), maxProbeInterval)))
	}
	l.Timers.Schedule(&queue.timer, deadline)
}

func (l *listener) acknowledgeCloses(now clock.Instant, requestID uint64) {
	if queue := l.closes; queue != nil && queue.requestID != 0 && queue.requestID == requestID {
		for _, sequence := range queue.groups[0].Sequences {
			delete(queue.resets, sequence)
		}
		queue.groups = queue.groups[1:]
		queue.requestID = 0
		queue.progressAt = now
		l.resumeCloses(now)
	}
}
