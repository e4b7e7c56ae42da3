package circuit

import (
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// judgeByIdentity gives identity N the verdict N modulo 4.
type judgeByIdentity struct{}

func (judgeByIdentity) Recheck(access *decision.Access) decision.Verdict {
	return decision.Verdict(access.Client.ID % 4)
}

func TestTableMatchesAModel(t *testing.T) {
	const ingress, incarnation = 1, 7
	random := rand.New(rand.NewPCG(1, 2))
	table, model, epoch := NewTable(ingress, incarnation), map[uint64]Info{}, uint64(1)
	for step := range 3000 {
		if step%1000 == 999 {
			epoch++
			clear(model)
		}
		report := &wirev1.CircuitReport{Epoch: epoch}
		// The table grows in the first half of an epoch, and shrinks in the second.
		for range random.IntN(8) * (1 - step/500%2) {
			record := &wirev1.CircuitRecord{Sequence: random.Uint64N(1000), Path: []uint32{ingress}, Access: &wirev1.Access{IdentityId: 1 + random.Uint32N(50), ServiceId: 2, HostId: random.Uint32N(2)}}
			path := []ids.Router{ingress}
			for hop := range random.Uint32N(protocol.MaxPathLength) {
				record.Path = append(record.Path, 2+hop)
				path = append(path, ids.Router(2+hop))
			}
			report.Circuits = append(report.Circuits, record)
			model[record.Sequence] = Info{
				ID: ids.Circuit{Ingress: ingress, Incarnation: incarnation, Sequence: record.Sequence}, Epoch: ids.Epoch(epoch),
				Identity: ids.Identity(record.Access.IdentityId), Service: 2, Host: ids.Identity(record.Access.HostId), Path: path,
			}
		}
		for range random.IntN(4 + 12*(step/500%2)) {
			sequence := random.Uint64N(1000)
			report.Ended = append(report.Ended, &wirev1.EndedCircuit{Circuit: &wirev1.CircuitRecord{Sequence: sequence}})
			delete(model, sequence)
		}
		for sequence := range model {
			report.Digest += protocol.HashCircuit(sequence)
		}
		if outcome, err := table.Apply(report, judgeByIdentity{}); err != nil || outcome.IsDigestWrong {
			t.Fatalf("step=%d: outcome=%+v error=%v", step, outcome, err)
		}
		if step%50 == 0 {
			compareWithModel(t, table, model)
		}
	}
	late := &wirev1.CircuitReport{Epoch: epoch - 1, Circuits: []*wirev1.CircuitRecord{{Sequence: 5000, Path: []uint32{ingress}, Access: &wirev1.Access{IdentityId: 4}}}}
	if outcome, _ := table.Apply(late, judgeByIdentity{}); !outcome.IsDigestWrong {
		t.Error("a report of an earlier epoch was acknowledged")
	}
	compareWithModel(t, table, model)
}

func compareWithModel(t *testing.T, table *Table, model map[uint64]Info) {
	t.Helper()
	actual := map[uint64]Info{}
	for _, info := range table.List() {
		actual[info.ID.Sequence] = info
	}
	if table.Len() != len(model) || !reflect.DeepEqual(actual, model) {
		t.Fatalf("the table differs from the model: length=%d expected=%d", table.Len(), len(model))
	}
	denied, newCount := table.Sweep(&decision.Scope{}, judgeByIdentity{})
	for sequence, info := range model {
		verdict := decision.Verdict(info.Identity % 4)
		if slices.Contains(denied.Revoked, sequence) != (verdict == decision.Revoked) || slices.Contains(denied.Detached, sequence) != (verdict == decision.Detached) || newCount != 0 {
			t.Fatalf("sequence=%d has verdict=%d, but denied=%v new_count=%d", sequence, verdict, denied, newCount)
		}
	}
}

// The heap grows to twice its live size between collections, so 100 live bytes are 200 resident.
func TestLiveBytesPerCircuit(t *testing.T) {
	const ingressCount, maxBytesPerCircuit = 400, 100
	readLiveBytes := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	before, circuitCount := readLiveBytes(), uint64(0)
	tables := make([]*Table, ingressCount)
	for i := range tables {
		tables[i] = NewTable(1, 1)
		report := &wirev1.CircuitReport{Epoch: 1}
		for sequence := range uint64(100 + 2*i) {
			report.Circuits = append(report.Circuits, &wirev1.CircuitRecord{Sequence: sequence, Path: []uint32{1, 2, 3, 4}, Access: &wirev1.Access{IdentityId: 4}})
			circuitCount++
		}
		if _, err := tables[i].Apply(report, judgeByIdentity{}); err != nil {
			t.Fatal(err)
		}
	}
	if perCircuit := (readLiveBytes() - before) / circuitCount; perCircuit > maxBytesPerCircuit {
		t.Errorf("bytes per circuit = %d, expected at most %d", perCircuit, maxBytesPerCircuit)
	}
	runtime.KeepAlive(tables)
}
