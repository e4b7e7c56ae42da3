package ingress

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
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
	// maxEndedCount bounds the ended circuits that wait for a controller's access log.
	maxEndedCount = 1 << 17
	// Circuits move to a nearer controller after a random time between half of
	// maxRebalanceDelay and all of it, so that its return causes no burst.
	maxRebalanceDelay = 2 * time.Minute
)

// endedCircuit is an entry of the access log that no controller has acknowledged.
type endedCircuit struct {
	*wirev1.EndedCircuit
	// reportedEpoch is as in circuit.
	reportedEpoch ids.Epoch
}

// acknowledgedEnds is what one report has given to the access log.
type acknowledgedEnds struct {
	ended          []endedCircuit
	acknowledgedAt clock.Instant
}

// ownership says which controller owns all circuits of the ingress.
// Invariant: epoch never decreases, and each epoch has one owner.
type ownership struct {
	owner ids.Controller
	epoch ids.Epoch
	// session is the connection on which the owner's records are current. It is nil if they must be sent again.
	session *controllers.Session
	// digest sums the circuits that the owner holds once it has applied every report sent.
	digest uint64

	// queued and ended wait for the next report, at timer.
	queued       []*circuit
	ended        []endedCircuit
	droppedCount uint64
	hasCrashed   bool
	timer        clock.Timer
	// unanswered holds the reports in flight, of any epoch.
	unanswered []*wirev1.CircuitReport
	backlog    backlogState
	// acknowledged holds, oldest first, what an owner has acknowledged since replayFrom, which is
	// protocol.LogReplayWindow before the owner was last responsive.
	acknowledged []acknowledgedEnds
	replayFrom   clock.Instant
	// pendingCount is the number of unanswered reports of this epoch.
	pendingCount int
	// rebuildAt is the earliest time for a new epoch after a failed report.
	rebuildAt clock.Instant
	backoff   liveness.Backoff
	// rebalanceAt is when the circuits move to a nearer controller, or 0 if there is none.
	rebalanceAt clock.Instant
}

func (o *ownership) hasQueued() bool {
	return len(o.queued)+len(o.ended) > 0 || o.droppedCount > 0 || o.hasCrashed
}

// Epoch returns the current ownership epoch.
func (t *Ingress) Epoch() ids.Epoch { return t.ownership.epoch }

func (t *Ingress) observe(kind EventKind, subject *circuit) {
	var issuer ids.Controller
	if kind == EventDialAccepted {
		issuer, _, _ = token.ParsePass(subject.listener.passes[0])
	}
	t.observer(Event{
		Kind: kind, Issuer: issuer, Circuit: ids.Circuit{Ingress: t.Self, Incarnation: t.Incarnation, Sequence: subject.sequence},
		Controller: t.ownership.owner, Epoch: t.ownership.epoch, Path: subject.path,
	})
}

// superviseOwner replaces an owner that is silent, behind or outdated. With no
// responsive controller the circuits keep their owner.
func (t *Ingress) superviseOwner(now clock.Instant) {
	t.maintainBacklog()
	o := &t.ownership
	if o.session != nil && o.session.IsResponsive() {
		o.replayFrom = now.Add(-protocol.LogReplayWindow)
		o.acknowledged = slices.DeleteFunc(o.acknowledged, func(old acknowledgedEnds) bool { return old.acknowledgedAt < o.replayFrom })
	}
	best, isNearer := t.pool.SelectOwner(now, o.session)
	switch {
	case best == nil || best == o.session:
		o.rebalanceAt = 0
	case isNearer && o.rebalanceAt == 0:
		o.rebalanceAt = now.Add(t.DrawDuration(maxRebalanceDelay/2, maxRebalanceDelay))
	case isNearer && now < o.rebalanceAt, best.ID() == o.owner && now < o.rebuildAt:
	default:
		t.delegateCircuits(now, best)
	}
	if o.session != nil && o.session.IsResponsive() && o.hasQueued() {
		t.sendReports(now)
	}
}

// delegateCircuits makes successor the owner under a new epoch.
func (t *Ingress) delegateCircuits(now clock.Instant, successor *controllers.Session) {
	o := &t.ownership
	previous := o.owner
	hasOwnerFailed := o.session == nil || !o.session.IsResponsive()
	if hasOwnerFailed {
		t.repeatEnds()
	}
	o.owner = successor.ID()
	o.session = successor
	o.epoch++
	o.digest = 0
	o.pendingCount = 0
	o.rebalanceAt = 0
	o.queued = t.circuits.CloneValues()
	if len(o.queued) > 0 {
		t.observer(Event{Kind: EventTakeoverStarted, Controller: o.owner, Previous: previous, Epoch: o.epoch, Count: len(o.queued)})
	}
	for _, delegated := range o.queued {
		delegated.isQueued = true
		delegated.isDelegated = true
		delegated.isOpenRepeated = hasOwnerFailed && delegated.isOpenAcknowledged && delegated.openedAt >= o.replayFrom
		t.observe(EventOwnerChanged, delegated)
	}
}

// repeatEnds queues again what a failed owner may not have stored. Readers of the log omit duplicates.
func (t *Ingress) repeatEnds() {
	o := &t.ownership
	for _, report := range o.acknowledged {
		for _, entry := range report.ended[:min(len(report.ended), max(maxEndedCount-len(o.ended), 0))] {
			repeated := entry.CloneVT()
			repeated.IsOpenUnreported = false
			o.ended = append(o.ended, endedCircuit{EndedCircuit: repeated})
		}
	}
	o.acknowledged = nil
}

func (t *Ingress) queueReport(now clock.Instant, changed *circuit) {
	if !changed.isQueued {
		changed.isQueued = true
		t.ownership.queued = append(t.ownership.queued, changed)
		t.Timers.ScheduleBy(&t.ownership.timer, now.Add(protocol.ReportInterval))
	}
}

func (t *Ingress) queueEnded(now clock.Instant, closed *circuit, reason *apiv1.Error) {
	o := &t.ownership
	t.Timers.ScheduleBy(&o.timer, now.Add(protocol.ReportInterval))
	if len(o.queued) > 2*t.circuits.Len()+maxReportSize {
		o.queued = slices.DeleteFunc(o.queued, func(c *circuit) bool { return c.isClosed })
	}
	if len(o.ended) >= maxEndedCount {
		// The owner keeps the record, finds the digest wrong, and is sent everything again.
		o.droppedCount++
		if closed.reportedEpoch == o.epoch {
			o.digest -= protocol.HashCircuit(closed.sequence)
		}
		return
	}
	record := t.newRecord(now, t.pool.ClusterTimeMs(), closed)
	record.SourceAddress = closed.client.sourceAddress
	o.ended = append(o.ended, endedCircuit{reportedEpoch: closed.reportedEpoch, EndedCircuit: &wirev1.EndedCircuit{
		Circuit: record, DurationMs: uint64(now.Sub(closed.openedAt).Milliseconds()),
		SentBytes: closed.sentBytes, ReceivedBytes: closed.receivedBytes, Reason: reason.GetCode(),
		// A report that is still unanswered on the owner's connection will be applied first.
		IsOpenUnreported: !closed.isOpenAcknowledged && (closed.reportedEpoch != o.epoch || o.session == nil || !o.session.IsResponsive()),
	}})
}

func (t *Ingress) newRecord(now clock.Instant, nowMs int64, source *circuit) *wirev1.CircuitRecord {
	target := source.listener
	return &wirev1.CircuitRecord{
		Sequence: source.sequence, Path: source.path.IDs(), OpenedAtMs: nowMs - now.Sub(source.openedAt).Milliseconds(),
		Access: &wirev1.Access{
			IdentityId: uint32(source.client.identity), IdentityKeyPrefix: source.client.keyPrefix, ServiceId: uint32(target.service.id),
			HostId: uint32(target.host), HostKeyPrefix: target.hostKeyPrefix, TerminatorId: target.terminatorID, Index: source.index,
		},
	}
}

// sendReports sends what is queued, as far as the window allows.
func (t *Ingress) sendReports(now clock.Instant) {
	o := &t.ownership
	t.Timers.Cancel(&o.timer)
	for o.session != nil && o.session.IsResponsive() && o.pendingCount < maxPendingReports && o.hasQueued() {
		t.sendReport(now)
	}
}

func (t *Ingress) sendReport(now clock.Instant) {
	o := &t.ownership
	nowMs := t.pool.ClusterTimeMs()
	report := &wirev1.CircuitReport{Epoch: uint64(o.epoch), DroppedCount: o.droppedCount, HasCrashed: o.hasCrashed}
	circuits := takeBatch(&o.queued)
	for _, reported := range circuits {
		reported.isQueued = false
		if reported.isClosed {
			continue
		}
		record := t.newRecord(now, nowMs, reported)
		if reported.reportedEpoch != o.epoch {
			reported.reportedEpoch = o.epoch
			o.digest += protocol.HashCircuit(reported.sequence)
			if !reported.isOpenAcknowledged || reported.isOpenRepeated {
				record.SourceAddress = reported.client.sourceAddress
				record.IsOpenRepeated = reported.isOpenRepeated
			}
		}
		report.Circuits = append(report.Circuits, record)
	}
	ended := takeBatch(&o.ended)
	for _, entry := range ended {
		if entry.reportedEpoch == o.epoch {
			o.digest -= protocol.HashCircuit(entry.Circuit.Sequence)
		}
		report.Ended = append(report.Ended, entry.EndedCircuit)
	}
	report.Digest = o.digest
	o.droppedCount = 0
	o.hasCrashed = false
	o.unanswered = append(o.unanswered, report)
	o.pendingCount++
	epoch, receiver := o.epoch, o.owner
	o.session.Request(now, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Circuits{Circuits: report}}, func(now clock.Instant, message *wirev1.ControllerMessage) {
		o.unanswered = slices.DeleteFunc(o.unanswered, func(other *wirev1.CircuitReport) bool { return other == report })
		reply := message.GetCircuits()
		if reply == nil {
			o.ended = append(o.ended, ended...)
			o.droppedCount += report.DroppedCount
			o.hasCrashed = o.hasCrashed || report.HasCrashed
			t.Timers.ScheduleBy(&o.timer, now.Add(protocol.ReportInterval))
		} else if len(ended) > 0 {
			o.acknowledged = append(o.acknowledged, acknowledgedEnds{ended, now})
		}
		if epoch == o.epoch {
			t.handleReportReply(now, circuits, reply)
		}
		t.HandleRevoke(now, receiver, reply.GetRevoke())
	})
}

// takeBatch removes and returns the oldest maxReportSize entries of queue.
func takeBatch[Entry any](queue *[]Entry) []Entry {
	size := min(len(*queue), maxReportSize)
	batch := (*queue)[:size:size]
	if *queue = (*queue)[size:]; len(*queue) == 0 {
		*queue = nil
	}
	return batch
}

func (t *Ingress) handleReportReply(now clock.Instant, circuits []*circuit, reply *wirev1.CircuitReply) {
	o := &t.ownership
	wasBlocked := o.pendingCount == maxPendingReports
	o.pendingCount--
	delegatedCount := 0
	for _, reported := range circuits {
		if reply != nil && reported.isDelegated && !reported.isClosed {
			reported.isDelegated = false
			delegatedCount++
		}
		reported.isOpenAcknowledged = reported.isOpenAcknowledged || reply != nil
	}
	if delegatedCount > 0 {
		t.observer(Event{Kind: EventTakeoverAcknowledged, Controller: o.owner, Count: delegatedCount})
	}
	if reply == nil || reply.IsDigestWrong {
		o.session = nil
		o.rebuildAt = now.Add(o.backoff.Next(t.Random))
		return
	}
	if wasBlocked {
		t.sendReports(now)
	} else if o.pendingCount == 0 {
		o.backoff.Reset()
	}
}

// HandleRevoke closes the listed circuits if sender is the owner at the listed epoch.
func (t *Ingress) HandleRevoke(now clock.Instant, sender ids.Controller, command *wirev1.Revoke) {
	if command == nil {
		return
	}
	for _, sequence := range command.Sequences {
		t.revokeCircuit(now, sender, command, sequence, apierror.New(apierror.PermissionDenied, "access was revoked"))
	}
	for _, sequence := range command.ResumableSequences {
		t.revokeCircuit(now, sender, command, sequence, apierror.New(apierror.CircuitLost, "the use of a router of the circuit was revoked"))
	}
}

func (t *Ingress) revokeCircuit(now clock.Instant, sender ids.Controller, command *wirev1.Revoke, sequence uint64, reason *apierror.Error) {
	revoked := t.circuits.Get(sequence)
	if revoked == nil {
		return
	}
	event := Event{Kind: EventCommandObeyed, Circuit: ids.Circuit{Ingress: t.Self, Incarnation: t.Incarnation, Sequence: sequence}, Controller: sender, Epoch: ids.Epoch(command.Epoch)}
	if sender != t.ownership.owner || event.Epoch != t.ownership.epoch {
		event.Kind = EventCommandRejected
		t.observer(event)
		return
	}
	// An owner that is behind the circuit revokes only for a pending block. The router enforces those that have not ended.
	if command.Index < revoked.index && (t.pool.HasEndedBlock(revoked.client.identity) || t.pool.HasEndedBlock(revoked.listener.host)) {
		return
	}
	t.observer(event)
	t.invalidateSession(now, revoked.client)
	t.tickets.requestAlternatives(now, revoked.listener.service)
	t.abortCircuit(now, revoked, apierror.ToProto(reason.WithIndex(command.Index)))
}
