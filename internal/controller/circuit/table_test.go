package circuit

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestTableMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table, model := NewTable(1, 9), map[uint64]Info{}
	for step := range 200_000 {
		sequence, epoch := random.Uint64N(3000), ids.Epoch(1+random.IntN(50))
		// Alternating phases grow and shrink the index.
		switch putPercent := 10 + 80*(step/20_000%2); {
		case random.IntN(5000) == 0:
			table.Release(&wirev1.Release{BelowEpoch: uint64(epoch)})
			maps.DeleteFunc(model, func(_ uint64, info Info) bool { return info.Epoch < epoch })
		case random.IntN(100) < putPercent:
			info := Info{ID: ids.Circuit{Ingress: 1, Incarnation: 9, Sequence: sequence}, Epoch: epoch, Identity: ids.Identity(step), Path: []ids.Router{1}}
			path := []uint32{1}
			for range random.IntN(8) {
				router := random.Uint32()
				path, info.Path = append(path, router), append(info.Path, ids.Router(router))
			}
			if err := table.Put(&Circuit{Sequence: sequence, Epoch: epoch, Access: decision.Access{Client: decision.Party{ID: info.Identity}}, Path: path}, decision.Verdict(step%3)); err != nil {
				t.Fatal(err)
			}
			if model[sequence].Epoch <= epoch {
				model[sequence] = info
			}
		default:
			table.Release(&wirev1.Release{Circuits: []*wirev1.CircuitEpoch{{Sequence: sequence, Epoch: uint64(epoch) + 10}}})
			if model[sequence].Epoch <= epoch+10 {
				delete(model, sequence)
			}
		}
		if step%1000 == 0 {
			compareWithModel(t, table, model, epoch)
		}
	}
	table.Release(&wirev1.Release{BelowEpoch: 100})
	if table.pendingCount != 0 || len(table.longPaths) != 0 || len(table.records.chunks) > 1 || len(table.records.slots) != minSlotCount {
		t.Errorf("an empty table retains memory or counts: %+v", table)
	}
}

func compareWithModel(t *testing.T, table *Table, model map[uint64]Info, belowEpoch ids.Epoch) {
	t.Helper()
	actual := map[uint64]Info{}
	for info := range table.All() {
		actual[info.ID.Sequence] = info
	}
	var expectedDigest uint64
	for sequence, info := range model {
		if info.Epoch < belowEpoch {
			expectedDigest += wire.HashCircuit(sequence, uint64(info.Epoch))
		}
	}
	if table.Len() != len(model) || !reflect.DeepEqual(actual, model) || table.ComputeDigest(belowEpoch) != expectedDigest {
		t.Fatalf("the table differs from the model: length=%d expected=%d", table.Len(), len(model))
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
		for sequence := range uint64(100 + 2*i) {
			if err := tables[i].Put(&Circuit{Sequence: sequence, Epoch: 1, Path: []uint32{1, 2, 3, 4}}, decision.Allowed); err != nil {
				t.Fatal(err)
			}
			circuitCount++
		}
	}
	if perCircuit := (readLiveBytes() - before) / circuitCount; perCircuit > maxBytesPerCircuit {
		t.Errorf("bytes per circuit = %d, expected at most %d", perCircuit, maxBytesPerCircuit)
	}
	runtime.KeepAlive(tables)
}
