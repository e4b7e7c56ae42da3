// Package circuit holds a controller's records of the circuits that it owns.
// The ingress is the authority on ownership, so a record can be rebuilt from a
// report and is never written to disk.
package circuit

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxRecordCount bounds the memory that one ingress can hold, at about 350 MB.
const maxRecordCount = 1 << 22

// Info describes a recorded circuit.
type Info struct {
	ID       ids.Circuit
	Epoch    ids.Epoch
	Identity ids.Identity
	Service  ids.Service
	Host     ids.Identity
	Path     []ids.Router
	// OpenedAtMs is in cluster time, and 0 if the ingress did not know that.
	OpenedAtMs int64
}

// Judge decides whether a circuit may stay open. *decision.State is one.
type Judge interface {
	Recheck(access *decision.Access) decision.Verdict
}

// Table holds the circuits of one incarnation of one ingress, at one ownership epoch.
// It is not safe for concurrent use.
type Table struct {
	ingress     ids.Router
	incarnation ids.Incarnation
	// epoch never decreases.
	epoch ids.Epoch
	// isOwned says that the ingress has sent a report at epoch.
	isOwned bool
	records recordSet
	// digest is the sum of protocol.HashCircuit over records.
	digest uint64
	// longPaths holds the hops that do not fit in a record, by sequence.
	longPaths map[uint64][]ids.Router
	// hasPending is false only if the verdict of every record is decision.Allowed.
	hasPending bool
	// access is the argument of each Recheck, which would otherwise be allocated.
	access decision.Access
	// serviceNameHashes is from the last record of each service, because an ingress has circuits under one name for each ID.
	serviceNameHashes map[ids.Service]uint32
}

// NewTable returns an empty table at epoch 0.
func NewTable(ingress ids.Router, incarnation ids.Incarnation) *Table {
	return &Table{ingress: ingress, incarnation: incarnation, records: recordSet{indexes: map[sequenceKey]uint32{}}, longPaths: map[uint64][]ids.Router{}}
}

// Incarnation returns the ingress's incarnation.
func (t *Table) Incarnation() ids.Incarnation { return t.incarnation }

// Epoch returns the ownership epoch of every record.
func (t *Table) Epoch() ids.Epoch { return t.epoch }

// IsOwned reports whether the ingress has chosen this controller as its owner at Epoch.
func (t *Table) IsOwned() bool { return t.isOwned }

// Len returns the number of records.
func (t *Table) Len() int { return t.records.count() }

// AdvanceEpoch deletes every record if epoch is greater than the table's.
func (t *Table) AdvanceEpoch(epoch ids.Epoch) {
	if epoch > t.epoch {
		*t = *NewTable(t.ingress, t.incarnation)
		t.epoch = epoch
	}
}

// Outcome is the result of Table.Apply.
type Outcome struct {
	IsDigestWrong bool
	// Denied lists the reported circuits that are still open and must close.
	Denied Denied
	// OpenedCount includes the circuits that ended before their open was reported.
	OpenedCount, DelegatedCount, ReroutedCount int
}

// Denied lists circuits by sequence, according to their verdict. RevokedHosts takes the place of Revoked if the client keeps its permission.
type Denied struct{ Revoked, RevokedHosts, Detached []uint64 }

// Len returns the number of circuits.
func (d *Denied) Len() int { return len(d.Revoked) + len(d.RevokedHosts) + len(d.Detached) }

// judgeRecord renews the verdict of entry, and adds it to denied if it must close.
func (t *Table) judgeRecord(entry *record, judge Judge, denied *Denied) {
	t.access = entry.buildAccess(t.ingress, t.findEgress(entry))
	t.access.ServiceNameHash = t.serviceNameHashes[entry.service]
	entry.verdict = judge.Recheck(&t.access)
	t.hasPending = t.hasPending || entry.verdict != decision.Allowed
	switch entry.verdict {
	case decision.Revoked:
		t.access.Host, t.access.Egress, t.access.Terminator = decision.Party{}, 0, 0
		if judge.Recheck(&t.access) == decision.Revoked {
			denied.Revoked = append(denied.Revoked, entry.sequence)
		} else {
			denied.RevokedHosts = append(denied.RevokedHosts, entry.sequence)
		}
	case decision.Detached:
		denied.Detached = append(denied.Detached, entry.sequence)
	}
}

// Apply makes the table follow report, and has judge authorize each circuit again. It ignores a
// report of an earlier epoch, and changes nothing on error.
func (t *Table) Apply(report *wirev1.CircuitReport, judge Judge) (Outcome, error) {
	if err := t.checkReport(report); err != nil {
		return Outcome{}, err
	}
	if ids.Epoch(report.Epoch) < t.epoch {
		return Outcome{IsDigestWrong: true}, nil
	}
	t.AdvanceEpoch(ids.Epoch(report.Epoch))
	t.isOwned = true
	var outcome Outcome
	for _, reported := range report.Circuits {
		entry := t.records.find(reported.Sequence)
		switch {
		case entry != nil:
			outcome.ReroutedCount++
		case reported.SourceAddress != "" && !reported.IsOpenRepeated:
			outcome.OpenedCount++
		default:
			outcome.DelegatedCount++
		}
		if entry == nil {
			entry = t.records.add(reported.Sequence)
			t.digest += protocol.HashCircuit(reported.Sequence)
		}
		t.setPath(entry, reported.Path)
		entry.openedAtMs = max(reported.OpenedAtMs, 0)
		entry.setAccess(decision.DecodeAccess(reported.Access, 0, 0))
		t.recordServiceName(entry.service, reported.ServiceNameHash)
		t.judgeRecord(entry, judge, &outcome.Denied)
	}
	for _, ended := range report.Ended {
		if sequence := ended.GetCircuit().GetSequence(); t.records.find(sequence) != nil {
			t.records.remove(sequence)
			delete(t.longPaths, sequence)
			t.digest -= protocol.HashCircuit(sequence)
		} else if ended.IsOpenUnreported {
			outcome.OpenedCount++
		}
	}
	hasEnded := func(sequence uint64) bool { return t.records.find(sequence) == nil }
	for _, sequences := range []*[]uint64{&outcome.Denied.Revoked, &outcome.Denied.RevokedHosts, &outcome.Denied.Detached} {
		*sequences = slices.DeleteFunc(*sequences, hasEnded)
	}
	outcome.IsDigestWrong = t.digest != report.Digest
	return outcome, nil
}

// maxServiceNameCount bounds Table.serviceNameHashes, which is emptied when it is full.
const maxServiceNameCount = 1 << 16

func (t *Table) recordServiceName(service ids.Service, nameHash uint32) {
	if t.serviceNameHashes == nil || len(t.serviceNameHashes) >= maxServiceNameCount {
		t.serviceNameHashes = map[ids.Service]uint32{}
	}
	t.serviceNameHashes[service] = nameHash
}

func (t *Table) checkReport(report *wirev1.CircuitReport) error {
	if t.records.count()+len(report.Circuits) > maxRecordCount && ids.Epoch(report.Epoch) == t.epoch {
		return apierror.New(apierror.Overloaded, "router_id=%d has too many circuits: limit=%d", t.ingress, maxRecordCount)
	}
	for _, reported := range report.Circuits {
		path := reported.Path
		if len(path) == 0 || len(path) > protocol.MaxPathLength || ids.Router(path[0]) != t.ingress || slices.Contains(path, 0) {
			return apierror.New(apierror.InvalidArgument, "the path of sequence=%d must start at router_id=%d and name at most %d routers: length=%d",
				reported.Sequence, t.ingress, protocol.MaxPathLength, len(path))
		}
		if reported.Access.GetIdentityId() == 0 {
			return apierror.New(apierror.InvalidArgument, "the circuit with sequence=%d has no identity_id", reported.Sequence)
		}
	}
	return nil
}

// Sweep has judge check the records in scope, and those that were not allowed before. It returns
// every circuit that must close, and how many of them are new.
func (t *Table) Sweep(scope *decision.Scope, judge Judge) (denied Denied, newCount int) {
	if scope.IsEmpty() && !t.hasPending {
		return denied, 0
	}
	t.hasPending = false
	for i := range t.records.count() {
		entry := t.records.at(i)
		if entry.verdict == decision.Allowed && !scope.MayContain(entry.client, entry.host(), entry.service, t.ingress, t.findEgress(entry)) {
			continue
		}
		wasDenied := entry.verdict.IsDenial()
		if t.judgeRecord(entry, judge, &denied); entry.verdict.IsDenial() && !wasDenied {
			newCount++
		}
	}
	return denied, newCount
}

// List describes each record, in no particular order.
func (t *Table) List() []Info {
	circuits := make([]Info, t.records.count())
	for i := range circuits {
		entry := t.records.at(i)
		circuits[i] = Info{
			ID:         ids.Circuit{Ingress: t.ingress, Incarnation: t.incarnation, Sequence: entry.sequence},
			Epoch:      t.epoch,
			Identity:   entry.client,
			Service:    entry.service,
			Host:       entry.host(),
			OpenedAtMs: entry.openedAtMs,
			Path:       slices.Concat([]ids.Router{t.ingress}, t.readHops(entry)),
		}
	}
	return circuits
}

func (t *Table) setPath(entry *record, path []uint32) {
	delete(t.longPaths, entry.sequence)
	entry.hopCount = uint8(len(path) - 1)
	if entry.hopCount > inlineHopCount {
		t.longPaths[entry.sequence] = make([]ids.Router, entry.hopCount)
	}
	hops := t.readHops(entry)
	for i, router := range path[1:] {
		hops[i] = ids.Router(router)
	}
}

func (t *Table) readHops(entry *record) []ids.Router {
	if entry.hopCount > inlineHopCount {
		return t.longPaths[entry.sequence]
	}
	return entry.hops[:entry.hopCount]
}

func (t *Table) findEgress(entry *record) ids.Router {
	if hops := t.readHops(entry); len(hops) > 0 {
		return hops[len(hops)-1]
	}
	return t.ingress
}
