// Package circuit holds a controller's records of the circuits that it owns.
// The ingress is the authority on ownership, so a record can be rebuilt from a
// delegation and is never written to disk.
package circuit

import (
	"iter"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// MaxPathLength bounds the routers on a path, both ends included. Routers refuse longer ones.
	MaxPathLength = 8
	// maxRecordCount bounds the memory that one ingress can hold, at about 350 MB.
	maxRecordCount = 1 << 22
)

// Circuit is the input of Table.Put.
type Circuit struct {
	Sequence uint64
	Epoch    ids.Epoch
	Access   decision.Access
	// Path starts with the ingress.
	Path []uint32
}

// Info describes a recorded circuit.
type Info struct {
	ID       ids.Circuit
	Epoch    ids.Epoch
	Identity ids.Identity
	Service  ids.Service
	Host     ids.Identity
	Path     []ids.Router
}

// AccessCheck judges a circuit against current state.
type AccessCheck func(access decision.Access, egress ids.Router) decision.Verdict

// Table holds the circuits of one incarnation of one ingress. It is not safe for concurrent use.
type Table struct {
	ingress     ids.Router
	incarnation ids.Incarnation
	records     recordSet
	// longPaths holds the hops that do not fit in a record, by sequence.
	longPaths map[uint64][]ids.Router
	// pendingCount is the number of records whose verdict is not decision.Allowed.
	pendingCount int
}

// NewTable returns an empty table.
func NewTable(ingress ids.Router, incarnation ids.Incarnation) *Table {
	return &Table{ingress: ingress, incarnation: incarnation, records: newRecordSet(), longPaths: map[uint64][]ids.Router{}}
}

// Incarnation returns the ingress's incarnation.
func (t *Table) Incarnation() ids.Incarnation { return t.incarnation }

// Len returns the number of records.
func (t *Table) Len() int { return t.records.count }

// CheckPath returns INVALID_ARGUMENT unless path can belong to a circuit of ingress.
func CheckPath(ingress ids.Router, path []uint32) error {
	if len(path) == 0 || len(path) > MaxPathLength || ids.Router(path[0]) != ingress {
		return apierror.New(apierror.InvalidArgument, "a path must start at router_id=%d and have at most %d routers: length=%d",
			ingress, MaxPathLength, len(path))
	}
	return nil
}

// Put records circuit, unless its record has a greater epoch. circuit.Path
// must pass CheckPath. Unless verdict is decision.Allowed, every CollectRevoked
// checks the circuit again.
func (t *Table) Put(circuit *Circuit, verdict decision.Verdict) error {
	entry := t.records.find(circuit.Sequence)
	switch {
	case entry != nil && entry.epoch > circuit.Epoch:
		return nil
	case entry == nil && t.records.count >= maxRecordCount:
		return apierror.New(apierror.Overloaded, "router_id=%d has too many circuits: limit=%d", t.ingress, maxRecordCount)
	case entry == nil:
		entry = t.records.add(circuit.Sequence)
	case entry.hopCount > inlineHopCount:
		delete(t.longPaths, circuit.Sequence)
	}
	access := &circuit.Access
	entry.epoch, entry.index, entry.keyPrefix = circuit.Epoch, access.Index, access.Client.KeyPrefix
	entry.identity, entry.service, entry.host = access.Client.ID, access.Service, access.Host.ID
	entry.hopCount = uint8(len(circuit.Path) - 1)
	if entry.hopCount > inlineHopCount {
		t.longPaths[circuit.Sequence] = make([]ids.Router, entry.hopCount)
	}
	hops := t.readHops(entry)
	for i, router := range circuit.Path[1:] {
		hops[i] = ids.Router(router)
	}
	t.setVerdict(entry, verdict)
	return nil
}

// Release applies a router's Release message.
func (t *Table) Release(release *wirev1.Release) {
	for _, released := range release.Circuits {
		if entry := t.records.find(released.Sequence); entry != nil && uint64(entry.epoch) <= released.Epoch {
			t.remove(entry)
		}
	}
	if release.BelowEpoch == 0 {
		return
	}
	// A removal moves the last record, so a descending scan visits each one once.
	for i := t.records.count - 1; i >= 0; i-- {
		if entry := t.records.at(i); uint64(entry.epoch) < release.BelowEpoch {
			t.remove(entry)
		}
	}
}

// ComputeDigest summarizes the records with an epoch less than belowEpoch.
func (t *Table) ComputeDigest(belowEpoch ids.Epoch) uint64 {
	var digest uint64
	for i := range t.records.count {
		if entry := t.records.at(i); entry.epoch < belowEpoch {
			digest += wire.HashCircuit(entry.sequence, uint64(entry.epoch))
		}
	}
	return digest
}

// CollectRevoked applies checkAccess to the records in scope and to the
// pending ones. index is that of the snapshot behind checkAccess. It returns
// every revoked circuit, and how many are new.
func (t *Table) CollectRevoked(scope *decision.Scope, index uint64, checkAccess AccessCheck) (revoked []*wirev1.CircuitEpoch, newCount int) {
	if scope.IsEmpty() && t.pendingCount == 0 {
		return nil, 0
	}
	for i := range t.records.count {
		entry := t.records.at(i)
		egress := t.ingress
		if hops := t.readHops(entry); len(hops) > 0 {
			egress = hops[len(hops)-1]
		}
		if entry.verdict == decision.Allowed && !scope.MayContain(entry.identity, entry.host, entry.service, t.ingress, egress) {
			continue
		}
		wasRevoked := entry.verdict == decision.Revoked
		if t.setVerdict(entry, checkAccess(entry.access(), egress)); entry.verdict == decision.Revoked {
			revoked = append(revoked, &wirev1.CircuitEpoch{Sequence: entry.sequence, Epoch: uint64(entry.epoch)})
			if !wasRevoked {
				newCount++
			}
		} else {
			// The next sweep must know which snapshot last allowed the circuit.
			entry.index = max(entry.index, index)
		}
	}
	return revoked, newCount
}

// All yields a copy of each record. The table must not change meanwhile.
func (t *Table) All() iter.Seq[Info] {
	return func(yield func(Info) bool) {
		for i := range t.records.count {
			entry := t.records.at(i)
			if !yield(Info{
				ID:       ids.Circuit{Ingress: t.ingress, Incarnation: t.incarnation, Sequence: entry.sequence},
				Epoch:    entry.epoch,
				Identity: entry.identity,
				Service:  entry.service,
				Host:     entry.host,
				Path:     slices.Concat([]ids.Router{t.ingress}, t.readHops(entry)),
			}) {
				return
			}
		}
	}
}

func (t *Table) readHops(entry *record) []ids.Router {
	if entry.hopCount > inlineHopCount {
		return t.longPaths[entry.sequence]
	}
	return entry.hops[:entry.hopCount]
}

func (t *Table) setVerdict(entry *record, verdict decision.Verdict) {
	if entry.verdict != decision.Allowed {
		t.pendingCount--
	}
	if entry.verdict = verdict; verdict != decision.Allowed {
		t.pendingCount++
	}
}

func (t *Table) remove(entry *record) {
	t.setVerdict(entry, decision.Allowed)
	if entry.hopCount > inlineHopCount {
		delete(t.longPaths, entry.sequence)
	}
	t.records.remove(entry.sequence)
}
