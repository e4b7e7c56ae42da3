package audit

import (
	"cmp"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/accesslog"
	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Values of AuditEvent.Phase, and the reason of a circuit that its client ended.
const (
	PhaseOpen    = "open"
	PhaseEnd     = "end"
	PhaseLost    = "lost"
	ReasonClosed = "CLOSED"
)

const (
	estimatedRecordSize = 192
	maxAddressLength    = 128
)

// circuitEncoder turns one report into records.
type circuitEncoder struct {
	log      *Log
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
	if eventCount == 0 && report.DroppedCount == 0 && !report.HasCrashed {
		return
	}
	encoder := &circuitEncoder{
		log: l, snapshot: snapshot, circuit: ids.Circuit{Ingress: ingress, Incarnation: incarnation}, nowMs: l.ReadTimeMs(),
		event:   apiv1.AuditEvent{Type: TypeCircuit, Router: l.FindName(snapshot, apiv1.Kind_KIND_ROUTER, uint32(ingress)), Phase: PhaseOpen},
		records: make([]byte, 0, eventCount*estimatedRecordSize),
	}
	for _, record := range report.Circuits {
		if isOpen(record) {
			encoder.appendEvent(record, ids.Circuit{Ingress: ingress, Incarnation: incarnation, Sequence: record.Sequence}, 0)
		}
	}
	for _, ended := range report.Ended {
		// No owner took the report that was due while the circuit was open, or the one that did has failed.
		if (ended.IsOpenUnreported || ended.Circuit.GetIsOpenRepeated()) && ended.DurationMs > uint64(protocol.ReportInterval.Milliseconds()) {
			encoder.appendEvent(ended.Circuit, encoder.getCircuitID(ended), 0)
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
	if report.HasCrashed {
		encoder.records = accesslog.AppendRecord(encoder.records, &apiv1.AuditEvent{
			TimeMs: encoder.nowMs, Type: TypeDropped, Router: encoder.event.Router,
			Detail: "the router has restarted after a crash or a full disk, so any circuits that it had not reported are missing",
		})
	}
	l.publish(encoder.records, l.accessWriter)
}

// RecordLostCircuits records that circuits of one ingress were open at heardAtMs, and may never get an end.
func (l *Log) RecordLostCircuits(snapshot *store.Snapshot, circuits []circuit.Info, heardAtMs int64) {
	encoder := &circuitEncoder{log: l, snapshot: snapshot, nowMs: l.ReadTimeMs(), event: apiv1.AuditEvent{Type: TypeCircuit, Phase: PhaseLost}}
	for _, info := range circuits {
		record := &wirev1.CircuitRecord{
			Access:     &wirev1.Access{IdentityId: uint32(info.Identity), ServiceId: uint32(info.Service), HostId: uint32(info.Host)},
			OpenedAtMs: cmp.Or(info.OpenedAtMs, heardAtMs), Path: []uint32{uint32(info.Path[len(info.Path)-1])},
		}
		ageMs := max(heardAtMs-record.OpenedAtMs, 0)
		encoder.event.Router, encoder.event.DurationMs = l.FindName(snapshot, apiv1.Kind_KIND_ROUTER, uint32(info.ID.Ingress)), new(uint64(ageMs))
		encoder.appendEvent(record, info.ID, ageMs)
	}
	l.publish(encoder.records, l.accessWriter)
}

// ReasonReset is the reason of a circuit that one of its ends has reset.
const ReasonReset = "RESET"

// isOpen is false for a circuit that is only delegated or rerouted.
func isOpen(record *wirev1.CircuitRecord) bool { return record.SourceAddress != "" }

func (e *circuitEncoder) appendEnd(ended *wirev1.EndedCircuit) {
	e.event.Phase = PhaseEnd
	e.event.DurationMs = &ended.DurationMs
	e.event.SentBytes = &ended.SentBytes
	e.event.ReceivedBytes = &ended.ReceivedBytes
	switch ended.Reason {
	case apiv1.ErrorCode_ERROR_CODE_UNSPECIFIED:
		e.event.Reason = ReasonClosed
	case apiv1.ErrorCode_ERROR_CODE_INTERNAL:
		// That is the code of an end's reset, whose cause is outside the network.
		e.event.Reason = ReasonReset
	default:
		e.event.Reason = apierror.Code(ended.Reason).Error()
	}
	e.appendEvent(ended.Circuit, e.getCircuitID(ended), int64(ended.DurationMs))
}

func (e *circuitEncoder) getCircuitID(ended *wirev1.EndedCircuit) ids.Circuit {
	circuit := e.circuit
	circuit.Sequence = ended.Circuit.GetSequence()
	if ended.EarlierIncarnation != 0 {
		circuit.Incarnation, circuit.Sequence = ids.Incarnation(ended.EarlierIncarnation), ended.EarlierSequence
	}
	return circuit
}

// appendEvent describes the moment at which the circuit was ageMs old.
func (e *circuitEncoder) appendEvent(record *wirev1.CircuitRecord, circuit ids.Circuit, ageMs int64) {
	access, address := record.GetAccess(), record.GetSourceAddress()
	e.event.Circuit = circuit.String()
	e.event.TimeMs = e.nowMs
	// A router that does not know cluster time reports no positive one.
	if openedAtMs := record.GetOpenedAtMs(); openedAtMs > 0 && ageMs >= 0 {
		e.event.TimeMs = min(openedAtMs+ageMs, e.nowMs)
	}
	e.event.Index = access.GetIndex()
	e.event.Identity = e.findName(apiv1.Kind_KIND_IDENTITY, access.GetIdentityId(), record.GetIdentityNameHash())
	e.event.Service = e.findName(apiv1.Kind_KIND_SERVICE, access.GetServiceId(), record.GetServiceNameHash())
	e.event.Host = e.findName(apiv1.Kind_KIND_IDENTITY, access.GetHostId(), record.GetHostNameHash())
	if path := record.GetPath(); access.GetHostId() == 0 && len(path) > 0 {
		e.event.Host = e.findName(apiv1.Kind_KIND_ROUTER, path[len(path)-1], record.GetHostNameHash())
	}
	e.event.SourceAddress = sanitizeText(address[:min(len(address), maxAddressLength)])
	e.records = accesslog.AppendRecord(e.records, &e.event)
}

// findName leaves id unresolved if nameHash, which may be 0, shows that the record means an object of a later state or of another history.
func (e *circuitEncoder) findName(kind apiv1.Kind, id, nameHash uint32) string {
	if name := e.log.FindName(e.snapshot, kind, id); nameHash == 0 || nameHash == protocol.HashName(name) {
		return name
	}
	return accesslog.FormatUnresolved(id, nameHash)
}
