package store

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	benchmarkServiceCount = 5000
	benchmarkSiteCount    = 3700
	benchmarkBatchSize    = 50_000
)

func newRandomIdentity(random *rand.Rand) *apiv1.Identity {
	return &apiv1.Identity{
		Name:       fmt.Sprintf("scanner-%012x", random.Uint64()>>16),
		Attributes: []string{"scanner", fmt.Sprint("role-", random.IntN(10)), fmt.Sprint("site-", random.IntN(benchmarkSiteCount))},
		PublicKey:  deriveKey("key"),
	}
}

// newBenchmarkBase has 5,000 services, 1,000 dial policies and 10,000 terminator records.
func newBenchmarkBase(b *testing.B) *fixture {
	f, transaction := newWarehouse(b), Put(newPolicy("bind-all", bind, selectNames("host"), selectAll()))
	for index := range benchmarkServiceCount {
		transaction.Puts = append(transaction.Puts, Put(
			&apiv1.Service{Name: fmt.Sprint("service-", index), Attributes: []string{fmt.Sprint("group-", index%500)}},
			&apiv1.TerminatorRecord{ServiceId: uint32(index + 1), HostId: 3, RouterId: 1},
			&apiv1.TerminatorRecord{ServiceId: uint32(index + 1), HostId: 3, RouterId: 2}).Puts...)
	}
	for index := range 1000 {
		identities := &apiv1.Selector{AllOf: []string{"scanner", fmt.Sprint("site-", index)}}
		if index%5 == 0 {
			identities = selectAny(fmt.Sprint("role-", index/5%10))
		}
		transaction.Puts = append(transaction.Puts, NewObject(newPolicy(fmt.Sprint("policy-", index), dial, identities, selectAny(fmt.Sprint("group-", index%500)))))
	}
	f.apply(transaction)
	return f
}

func BenchmarkStore(b *testing.B) {
	for _, identityCount := range []int{300_000, 3_000_000} {
		b.Run(fmt.Sprint(identityCount), func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 1))
			newBatch := func(size int) *apiv1.Transaction {
				transaction := Put()
				for range size {
					transaction.Puts = append(transaction.Puts, NewObject(newRandomIdentity(random)))
				}
				return transaction
			}
			f := newBenchmarkBase(b)
			for range identityCount / benchmarkBatchSize {
				f.apply(newBatch(benchmarkBatchSize))
			}
			b.Run("Collect", func(b *testing.B) {
				for b.Loop() {
					runtime.GC()
				}
				var memory runtime.MemStats
				runtime.ReadMemStats(&memory)
				b.ReportMetric(float64(memory.HeapAlloc)/float64(identityCount), "heap-B/identity")
			})
			benchmarkReads(b, f.Snapshot, random)
			for _, write := range []struct {
				name        string
				transaction *apiv1.Transaction
			}{
				{"Put50000", newBatch(benchmarkBatchSize)},
				{"PutIdentity", newBatch(1)},
				{"DeleteIdentity", newDelete(identityKind, f.identities.findName(1000))},
				{"EditPolicy", Put(newPolicy("policy-5", dial, selectAny("role-2"), selectAny("group-9")))},
			} {
				b.Run(write.name, func(b *testing.B) {
					command := encodeMessage(write.transaction)
					store := New()
					for b.Loop() {
						store.working = f.Snapshot
						store.shareWorking()
						if _, err := store.Apply(f.Index()+1, time.UnixMilli(1), command); err != nil {
							b.Fatal(err)
						}
					}
				})
			}
			b.Run("PutIdentityInBatchesOf32", func(b *testing.B) {
				store := New()
				store.working = f.Snapshot
				for index := f.Index() + 1; b.Loop(); index++ {
					if _, err := store.Apply(index, time.UnixMilli(1), encodeMessage(newBatch(1))); err != nil {
						b.Fatal(err)
					}
					if index%32 == 0 {
						store.Publish(index)
					}
				}
			})
			b.Run("WriteTo", func(b *testing.B) {
				for b.Loop() {
					if _, err := f.WriteTo(io.Discard); err != nil {
						b.Fatal(err)
					}
				}
			})
			b.Run("ReadSnapshot", func(b *testing.B) {
				encoded := encodeSnapshot(b, f.Snapshot)
				for b.Loop() {
					if _, err := ReadSnapshot(bytes.NewReader(encoded)); err != nil {
						b.Fatal(err)
					}
				}
			})
		})
	}
}

func benchmarkReads(b *testing.B, snapshot *Snapshot, random *rand.Rand) {
	drawIdentity := func() ids.Identity { return ids.Identity(1 + random.Uint32N(snapshot.LastID(identityKind))) }
	b.Run("Identity", func(b *testing.B) {
		for b.Loop() {
			snapshot.Identity(drawIdentity())
		}
	})
	b.Run("ServiceByName", func(b *testing.B) {
		for b.Loop() {
			snapshot.ServiceByName(snapshot.Service(ids.Service(1 + random.IntN(benchmarkServiceCount))).Name)
		}
	})
	b.Run("CanDial", func(b *testing.B) {
		for b.Loop() {
			snapshot.CanDial(drawIdentity(), ids.Service(1+random.IntN(benchmarkServiceCount)))
		}
	})
	b.Run("First1000ViewsAfterEdit", func(b *testing.B) {
		for b.Loop() {
			edited := *snapshot
			edited.catalog = edited.catalog.Update(edited.services.rows, edited.rules)
			for range 1000 {
				edited.View(drawIdentity())
			}
		}
	})
	b.Run("View", func(b *testing.B) {
		for range 100_000 {
			snapshot.View(drawIdentity())
		}
		for b.Loop() {
			snapshot.View(drawIdentity())
		}
	})
}
