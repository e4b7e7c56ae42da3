package ingress

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	maxReportSize     = 1024
	maxPendingReports = 4
	// Circuits move to a nearer controller after a random time between half of
	// maxRebalanceDelay and all of it, so that its return causes no burst.
	maxRebalanceDelay = 2 * time.Minute
)

// CircuitTable holds the circuits of the ingress, and reports them to the one controller that owns them all.
// Invariant: epoch never decreases, and each epoch has one owner.
type CircuitTable struct {
	*environment
	observer     Observer
	bySequence   ordered.Map[uint64, *circuit]
	lastSequence uint64

	owner ids.Controller
	epoch ids.Epoch
	// session is the connection on which the owner's records are current. It is nil if they must be sent again.
	session *controllers.Session
	// digest sums the circuits that the owner holds once it has applied every report sent.
	digest uint64
	// queued and ends wait for the next report, at timer. pendingCount is the number of unanswered reports of this epoch.
	queued       []*circuit
	ends         endLog
	timer        clock.Timer
	pendingCount int
	// storedAt is protocol.LogReplayWindow before an owner was last responsive. What it acknowledged earlier is in the access log.
	storedAt clock.Instant
	// repeatFrom is the storedAt of the previous owner if that one failed, and otherwise clock.Never.
	repeatFrom clock.Instant
	// rebuildAt is the earliest time for a new epoch after a failed report.
	rebuildAt clock.Instant
	backoff   liveness.Backoff
	// rebalanceAt is when the circuits move to a nearer controller, or 0 if there is none.
	rebalanceAt clock.Instant
}

func newCircuitTable(shared *environment, observer Observer) *CircuitTable {
	t := &CircuitTable{
		environment: shared, observer: observer, ends: loadEndLog(shared.pool.StateStore),
		backoff: liveness.Backoff{Min: protocol.ReportInterval, Max: protocol.CloseTimeout},
	}
	if observer == nil {
		t.observer = func(Event) {}
	}
	t.timer.Fire = t.sendReports
	return t
}

func (t *CircuitTable) hasOwner() bool { return t.session != nil && t.session.IsResponsive() }

// hasQueued reports whether a report is due. Gaps are counts, so they travel only while no report is unanswered.
func (t *CircuitTable) hasQueued() bool {
	return len(t.queued) > 0 || t.ends.sentCount < len(t.ends.entries) || t.pendingCount == 0 && t.ends.hasGap()
}

func (t *CircuitTable) newEvent(kind EventKind, subject *circuit) Event {
	event := Event{
		Kind: kind, Circuit: ids.Circuit{Ingress: t.Self, Incarnation: t.Incarnation, Sequence: subject.sequence},
		Controller: t.owner, Epoch: t.epoch, Path: subject.path,
	}
	if kind == EventDialAccepted {
		event.Issuer, _, _ = token.ParsePass(subject.listener.terminators[0].pass)
	}
	return event
}

// recordChange tells the observer, and then the owner, of a circuit that is new, delegated or on another path.
func (t *CircuitTable) recordChange(now clock.Instant, kind EventKind, changed *circuit) {
	t.observer(t.newEvent(kind, changed))
	if !changed.isQueued {
		changed.isQueued = true
		t.queued = append(t.queued, changed)
		t.Timers.ScheduleBy(&t.timer, now.Add(protocol.ReportInterval))
	}
}

func (t *CircuitTable) remove(now clock.Instant, closed *circuit, reason *apiv1.Error) {
	t.bySequence.Delete(closed.sequence)
	t.observer(t.newEvent(EventClosed, closed))
	t.Timers.ScheduleBy(&t.timer, now.Add(protocol.ReportInterval))
	if len(t.queued) > 2*t.bySequence.Len()+maxReportSize {
		t.queued = slices.DeleteFunc(t.queued, func(c *circuit) bool { return c.isClosed })
	}
	if len(t.ends.entries)-t.ends.sentCount >= maxEndedCount {
		// The owner keeps the record, finds the digest wrong, and is sent everything again.
		t.ends.droppedCount++
		if closed.reportedEpoch == t.epoch {
			t.digest -= protocol.HashCircuit(closed.sequence)
		}
		return
	}
	record := closed.newRecord(now, t.pool.ClusterTimeMs())
	record.SourceAddress = closed.client.sourceAddress
	ended := &wirev1.EndedCircuit{
		Circuit: record, DurationMs: uint64(now.Sub(closed.openedAt).Milliseconds()),
		SentBytes: closed.sentBytes, ReceivedBytes: closed.receivedBytes, Reason: reason.GetCode(),
		// A report that is still unanswered on the owner's connection will be applied first.
		IsOpenUnreported: !closed.isOpenAcknowledged && (closed.reportedEpoch != t.epoch || !t.hasOwner()),
	}
	// The circuit may end before its record, which repeats the open, reaches a new owner.
	record.IsOpenRepeated = closed.isOpenAcknowledged && closed.reportedEpoch != t.epoch && closed.openedAt >= t.repeatFrom
	t.ends.entries = append(t.ends.entries, endedCircuit{
		EndedCircuit: ended, reportedEpoch: closed.reportedEpoch, openedAt: closed.openedAt, isOpenAcknowledged: closed.isOpenAcknowledged,
	})
}

func (c *circuit) newRecord(now clock.Instant, nowMs int64) *wirev1.CircuitRecord {
	access := c.listener.newAccess(c.index)
	access.IdentityId, access.IdentityKeyPrefix = uint32(c.client.identity), c.client.keyPrefix
	return &wirev1.CircuitRecord{
		Sequence: c.sequence, Path: c.path.IDs(), OpenedAtMs: nowMs - now.Sub(c.openedAt).Milliseconds(), Access: access,
		IdentityNameHash: c.client.session.nameHash, HostNameHash: c.listener.hostNameHash, ServiceNameHash: protocol.HashName(c.listener.service.name),
	}
}

// superviseOwner replaces an owner that is silent, behind or outdated. With no
// responsive controller the circuits keep their owner.
func (t *CircuitTable) superviseOwner(now clock.Instant) {
	if t.hasOwner() {
		t.storedAt = now.Add(-protocol.LogReplayWindow)
		t.ends.truncate(t.storedAt)
	}
	best, isNearer := t.pool.SelectOwner(now, t.session)
	switch {
	case best == nil || best == t.session:
		t.rebalanceAt = 0
	case isNearer && t.rebalanceAt == 0:
		t.rebalanceAt = now.Add(t.DrawDuration(maxRebalanceDelay/2, maxRebalanceDelay))
	case isNearer && now < t.rebalanceAt, best.ID() == t.owner && now < t.rebuildAt:
	default:
		t.delegateCircuits(now, best)
	}
	t.sendReports(now)
}

// delegateCircuits makes successor the owner under a new epoch. It is sent again what a failed owner may not have stored.
func (t *CircuitTable) delegateCircuits(now clock.Instant, successor *controllers.Session) {
	t.repeatFrom = clock.Never
	if !t.hasOwner() {
		t.repeatFrom = t.storedAt
		t.ends.acknowledgedCount = 0
	}
	t.epoch++
	if t.bySequence.Len() > 0 {
		t.observer(Event{Kind: EventTakeoverStarted, Controller: successor.ID(), Previous: t.owner, Epoch: t.epoch, Count: t.bySequence.Len()})
	}
	t.owner = successor.ID()
	t.session = successor
	t.digest = 0
	t.pendingCount = 0
	t.rebalanceAt = 0
	t.ends.rewind(t.repeatFrom)
	for _, delegated := range t.bySequence.Values() {
		delegated.isDelegated = true
		t.recordChange(now, EventOwnerChanged, delegated)
	}
}

// sendReports sends what is queued, as far as the window allows.
func (t *CircuitTable) sendReports(now clock.Instant) {
	t.Timers.Cancel(&t.timer)
	for t.hasOwner() && t.pendingCount < maxPendingReports && t.hasQueued() {
		t.sendReport(now)
	}
}

func (t *CircuitTable) sendReport(now clock.Instant) {
	nowMs := t.pool.ClusterTimeMs()
	report := &wirev1.CircuitReport{Epoch: uint64(t.epoch)}
	circuits := slices.Clone(t.queued[:min(len(t.queued), maxReportSize)])
	clear(t.queued[:len(circuits)])
	t.queued = t.queued[len(circuits):]
	for _, reported := range circuits {
		reported.isQueued = false
		if reported.isClosed {
			continue
		}
		record := reported.newRecord(now, nowMs)
		if reported.reportedEpoch != t.epoch {
			reported.reportedEpoch = t.epoch
			t.digest += protocol.HashCircuit(reported.sequence)
			if !reported.isOpenAcknowledged || reported.openedAt >= t.repeatFrom {
				record.SourceAddress = reported.client.sourceAddress
				record.IsOpenRepeated = reported.isOpenAcknowledged
			}
		}
		report.Circuits = append(report.Circuits, record)
	}
	for ; t.ends.sentCount < len(t.ends.entries) && len(report.Ended) < maxReportSize; t.ends.sentCount++ {
		entry := t.ends.entries[t.ends.sentCount]
		if entry.reportedEpoch == t.epoch {
			t.digest -= protocol.HashCircuit(entry.Circuit.Sequence)
		}
		report.Ended = append(report.Ended, entry.EndedCircuit)
	}
	report.Digest = t.digest
	if t.pendingCount == 0 {
		report.DroppedCount = t.ends.droppedCount
		report.HasCrashed = t.ends.hasCrashed
	}
	t.pendingCount++
	receiver := t.owner
	t.session.Request(now, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Circuits{Circuits: report}}, func(now clock.Instant, message *wirev1.ControllerMessage) {
		if ids.Epoch(report.Epoch) == t.epoch && t.session != nil {
			t.handleReportReply(now, circuits, report, message.GetCircuits())
		}
		t.HandleRevoke(now, receiver, message.GetCircuits().GetRevoke())
	})
}

// handleReportReply ends the epoch if reply is nil.
func (t *CircuitTable) handleReportReply(now clock.Instant, circuits []*circuit, report *wirev1.CircuitReport, reply *wirev1.CircuitReply) {
	if reply != nil {
		t.ends.acknowledge(now, report)
		for _, reported := range circuits {
			if reported.isDelegated && !reported.isClosed {
				t.observer(t.newEvent(EventTakeoverAcknowledged, reported))
			}
			reported.isDelegated = false
			reported.isOpenAcknowledged = true
		}
	}
	switch t.pendingCount--; {
	case reply == nil || reply.IsDigestWrong:
		t.session = nil
		t.rebuildAt = now.Add(t.backoff.Next(t.Random))
	case t.pendingCount == maxPendingReports-1:
		t.sendReports(now)
	case t.pendingCount == 0:
		t.backoff.Reset()
	}
}

// HandleRevoke closes the listed circuits if sender is the owner at the listed epoch. command may be nil.
func (t *CircuitTable) HandleRevoke(now clock.Instant, sender ids.Controller, command *wirev1.Revoke) {
	isHostRevoked := map[uint64]bool{}
	for _, sequence := range command.GetHostSequences() {
		isHostRevoked[sequence] = true
	}
	for _, sequence := range command.GetSequences() {
		t.revokeCircuit(now, sender, command, sequence, controllers.Denial{Index: command.Index, IsHostDenial: isHostRevoked[sequence]})
	}
	for _, sequence := range command.GetResumableSequences() {
		t.revokeCircuit(now, sender, command, sequence, controllers.Denial{Index: command.Index, IsRouterDenial: true})
	}
}

func (t *CircuitTable) revokeCircuit(now clock.Instant, sender ids.Controller, command *wirev1.Revoke, sequence uint64, denial controllers.Denial) {
	switch revoked := t.bySequence.Get(sequence); {
	case revoked == nil:
	case sender != t.owner || ids.Epoch(command.Epoch) != t.epoch:
		event := t.newEvent(EventCommandRejected, revoked)
		event.Controller = sender
		event.Epoch = ids.Epoch(command.Epoch)
		t.observer(event)
	case command.Index < revoked.index && (t.pool.HasEndedBlock(revoked.client.identity) || t.pool.HasEndedBlock(revoked.listener.host)):
		// An owner that is behind the circuit revokes only for a pending block. The router enforces those that have not ended.
	default:
		t.observer(t.newEvent(EventCommandObeyed, revoked))
		revoked.recordRefusal(now, denial)
		revoked.listener.service.requestAlternatives(now)
		revoked.abort(now, denial.NewCloseReason())
	}
}
