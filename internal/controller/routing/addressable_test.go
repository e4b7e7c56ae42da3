package routing

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// addressableFleet has two transit routers, and sites of two edge routers through which each of their hosts binds.
type addressableFleet struct {
	*testNetwork
	siteCount, hostCount uint32
}

const firstFleetHostID = 100_000

func newAddressableFleet(t testing.TB, siteCount, hostCount uint32) addressableFleet {
	f := addressableFleet{newTestNetwork(t, 2, slices.Repeat([]string{"east"}, int(2+2*siteCount))...), siteCount, hostCount}
	f.addLinks(1, 1000, 2)
	for id := uint32(3); id < 3+2*siteCount; id++ {
		f.addLinks(id, 1000, 1, 2)
		f.check(f.reporters[id].ReportPresence(&wirev1.PresenceReport{Full: true}))
	}
	f.put(&apiv1.Service{Name: "wms", Addressable: true})
	for first := uint32(0); first < hostCount; first += 100_000 {
		var objects []proto.Message
		for index := first; index < min(hostCount, first+100_000); index++ {
			objects = append(objects, &apiv1.Identity{Id: firstFleetHostID + index, Name: fmt.Sprint("scanner-", index), PublicKey: newKey(index)})
		}
		f.put(objects...)
	}
	f.CollectChanges(f.readState())
	return f
}

func (f addressableFleet) bindHosts(isSlow bool) {
	handshakeKey, proof := bytes.Repeat([]byte{1}, 65), bytes.Repeat([]byte{2}, 64)
	for offset := range 2 * f.siteCount {
		report := &wirev1.PresenceReport{Version: 1, HasOnlyAddressable: true}
		for index := offset / 2; index < f.hostCount; index += f.siteCount {
			report.Terminators = append(report.Terminators, &wirev1.Presence{
				ServiceId: testService, HostId: firstFleetHostID + index, HostKey: newKey(index), Binding: uint64(1 + index),
				HandshakeKey: handshakeKey, Proof: proof, Online: true, IsAddressable: true, IsSlow: isSlow,
			})
		}
		f.check(f.reporters[3+offset].ReportPresence(report))
	}
}

func (f addressableFleet) buildHostOffer(index uint32) {
	offer, err := f.NewTicketBatch(f.readState(), f, 3).BuildOffer(testService, fmt.Sprint("scanner-", index), 0)
	if listeners := offer.Ticket.GetListeners(); err != nil || offer.Route == nil || len(listeners) != 1 || listeners[0].HostId != firstFleetHostID+index {
		f.t.Fatalf("scanner-%d: error=%v listeners=%v, expected only its own with a route", index, err, listeners)
	}
}

func TestAddressableListenersAreNeitherQueuedNorListed(t *testing.T) {
	f := newAddressableFleet(t, 4, 1000)
	f.bindHosts(false)
	f.bindHosts(true)
	if count := len(f.announcer.scores.keys); count > 0 {
		t.Errorf("%d scores wait for the budget of ordinary listeners, expected none", count)
	}
	f.reportLink(3, &wirev1.LinkState{PeerId: 1})
	changes := f.CollectChanges(f.readState())
	if ownLinks := f.TakeOwnLostLinks(changes); len(ownLinks) != 2 || changes.SizeVT() > 0 {
		t.Errorf("changes=%v own_links=%v, expected only a lost link for its two ends", changes, ownLinks)
	}
	offer, _ := f.buildOffer(3, 0)
	if count := len(offer.Ticket.Listeners) + len(f.ListTerminators(f.readState())) + len(f.ListProvisionalServices(f.readState())); count > 0 {
		t.Errorf("%d listeners are listed without the name of their host, expected none", count)
	}
}

func TestCostOfHostTicketDoesNotGrowWithHosts(t *testing.T) {
	countAllocations := func(hostCount uint32) float64 {
		f := newAddressableFleet(t, 4, hostCount)
		f.bindHosts(false)
		return testing.AllocsPerRun(20, func() { f.buildHostOffer(7) })
	}
	if few, many := countAllocations(10), countAllocations(10_000); many > 2*few {
		t.Errorf("a ticket takes %v allocations among 10,000 hosts, and %v among 10", many, few)
	}
}

func measureHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The time of an operation is that of one ticket, without its signatures.
func BenchmarkMillionAddressableHosts(b *testing.B) {
	f := newAddressableFleet(b, 2000, 1_000_000)
	initialHeap, startedAt := measureHeap(), time.Now()
	f.bindHosts(false)
	boundAt := time.Now()
	f.CollectChanges(f.readState())
	collectionTime, heap := time.Since(boundAt), measureHeap()-initialHeap
	for b.Loop() {
		f.buildHostOffer(rand.Uint32N(f.hostCount))
	}
	b.ReportMetric(float64(heap)/float64(len(f.findListeners(ids.Service(testService)))), "heap-B/host")
	b.ReportMetric(float64(boundAt.Sub(startedAt).Nanoseconds())/float64(f.hostCount), "bind-ns/host")
	b.ReportMetric(float64(collectionTime.Milliseconds()), "collect-ms")
}
