package audit

import (
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/accesslog"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Values of AuditEvent.Phase, and the reason of a circuit that its client ended.
const (
	PhaseOpen    = "open"
	PhaseEnd     = "end"
	ReasonClosed = "CLOSED"
)

const (
	estimatedRecordSize = 192
	maxAddressLength    = 128
)

// circuitEncoder turns one report into records.
type circuitEncoder struct {
	snapshot *store.Snapshot
	circuit  ids.Circuit
	nowMs    int64
	event    apiv1.AuditEvent
	records  []byte
}

// RecordCircuits records the opens and ends in a report of an ingress. snapshot supplies the names.
func (l *Log) RecordCircuits(snapshot *store.Snapshot, ingress ids.Router, incarnation ids.Incarnation, report *wirev1.CircuitReport) {
	eventCount := len(report.Ended)
	for _, record := range report.Circuits {
		if isOpen(record) {
			eventCount++
		}
	}
	if eventCount == 0 && report.DroppedCount == 0 {
		return
	}
	encoder := &circuitEncoder{
		snapshot: snapshot, circuit: ids.Circuit{Ingress: ingress, Incarnation: incarnation}, nowMs: l.ReadTimeMs(),
		event:   apiv1.AuditEvent{Type: TypeCircuit, Router: snapshot.FormatRouterName(ingress), Phase: PhaseOpen},
		records: make([]byte, 0, eventCount*estimatedRecordSize),
	}
	for _, record := range report.Circuits {
		if isOpen(record) {
			encoder.appendEvent(record, 0)
		}
	}
	for _, ended := range report.Ended {
		encoder.appendEnd(ended)
	}
	if count := report.DroppedCount; count > 0 {
		l.lostCount.Add(count)
		encoder.records = accesslog.AppendRecord(encoder.records, &apiv1.AuditEvent{
			TimeMs: encoder.nowMs, Type: TypeDropped, Router: encoder.event.Router, Count: count,
			Detail: "the router's queue of ended circuits was full",
		})
	}
	l.publish(encoder.records, l.accessWriter)
}

// isOpen is false for a circuit that is only delegated or rerouted.
func isOpen(record *wirev1.CircuitRecord) bool { return record.SourceAddress != "" }

func (e *circuitEncoder) appendEnd(ended *wirev1.EndedCircuit) {
	e.event.Phase = PhaseEnd
	e.event.DurationMs = &ended.DurationMs
	e.event.SentBytes = &ended.SentBytes
	e.event.ReceivedBytes = &ended.ReceivedBytes
	e.event.Reason = ReasonClosed
	if ended.Reason != apiv1.ErrorCode_ERROR_CODE_UNSPECIFIED {
		e.event.Reason = apierror.Code(ended.Reason).Error()
	}
	e.appendEvent(ended.Circuit, int64(ended.DurationMs))
}

// appendEvent describes the moment at which the circuit was ageMs old.
func (e *circuitEncoder) appendEvent(record *wirev1.CircuitRecord, ageMs int64) {
	access, address := record.GetAccess(), record.GetSourceAddress()
	e.circuit.Sequence = record.GetSequence()
	e.event.Circuit = e.circuit.String()
	e.event.TimeMs = e.nowMs
	// A router that does not know cluster time reports no positive one.
	if openedAtMs := record.GetOpenedAtMs(); openedAtMs > 0 && ageMs >= 0 {
		e.event.TimeMs = min(openedAtMs+ageMs, e.nowMs)
	}
	e.event.Index = access.GetIndex()
	e.event.Identity = e.snapshot.FormatIdentityName(ids.Identity(access.GetIdentityId()))
	e.event.Service = e.snapshot.FormatServiceName(ids.Service(access.GetServiceId()))
	e.event.Host = e.snapshot.FormatIdentityName(ids.Identity(access.GetHostId()))
	if path := record.GetPath(); access.GetHostId() == 0 && len(path) > 0 {
		e.event.Host = e.snapshot.FormatRouterName(ids.Router(path[len(path)-1]))
	}
	e.event.SourceAddress = sanitizeText(address[:min(len(address), maxAddressLength)])
	e.records = accesslog.AppendRecord(e.records, &e.event)
}
