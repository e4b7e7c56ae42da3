package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// pagedView is a device's copy of its view.
type pagedView struct {
	identity ids.Identity
	position *wirev1.ViewPosition
	services map[uint32]string
}

func describeEntry(name string, attributes, addresses []string) string {
	return fmt.Sprint(name, attributes, addresses)
}

// readPage applies the next page from snapshot, and compares the result with CanDial.
func (v *pagedView) readPage(t testing.TB, snapshot *Snapshot, maxSize int) *wirev1.ViewPage {
	t.Helper()
	page := snapshot.ReadViewPage(v.identity, v.position, maxSize)
	if v.position = page.Position; page.Base == nil {
		v.services = map[uint32]string{}
	}
	maps.DeleteFunc(v.services, func(id uint32, _ string) bool { return id >= v.position.EndId })
	for _, id := range page.RemovedIds {
		if v.services[id] == "" {
			t.Fatalf("the page reveals service_id=%d, which the device does not hold", id)
		}
		delete(v.services, id)
	}
	for _, entry := range page.Services {
		v.services[entry.Id] = describeEntry(entry.Name, entry.Attributes, entry.Addresses)
	}
	expected := map[uint32]string{}
	for service := range snapshot.Services() {
		if service.Id < v.position.EndId && snapshot.CanDial(v.identity, ids.Service(service.Id)) {
			expected[service.Id] = describeEntry(service.Name, service.Attributes, service.Addresses)
		}
	}
	if !maps.Equal(v.services, expected) {
		t.Fatalf("at index=%d below end_id=%d: services=%v, expected %v", snapshot.Index(), v.position.EndId, v.services, expected)
	}
	return page
}

func (v *pagedView) readAllPages(t testing.TB, snapshot *Snapshot, maxSize int) (byteCount int) {
	t.Helper()
	for {
		if byteCount += v.readPage(t, snapshot, maxSize).SizeVT(); v.position.EndId == protocol.EndOfView {
			return byteCount
		}
	}
}

func newNumberedServices(first, count int, attributes ...string) *apiv1.Transaction {
	transaction := Put()
	for number := first; number < first+count; number++ {
		transaction.Puts = append(transaction.Puts, NewObject(&apiv1.Service{Name: fmt.Sprint("s", number), Attributes: attributes}))
	}
	return transaction
}

// drawViewEdit returns a transaction that is valid in snapshot.
func drawViewEdit(random *rand.Rand, snapshot *Snapshot) *apiv1.Transaction {
	drawLabels := func() []string {
		return slices.Compact([]string{fmt.Sprint("a", random.IntN(4)), fmt.Sprint("a", random.IntN(4))})
	}
	service, policyName := fmt.Sprint("s", random.IntN(30)), fmt.Sprint("p", random.IntN(4))
	drawSelector := func(names ...string) *apiv1.Selector {
		return []*apiv1.Selector{{All: true}, selectNames(names...), {AllOf: drawLabels()}, selectAny(drawLabels()...), selectAny(drawLabels()...)}[random.IntN(5)]
	}
	switch choice := random.IntN(40); {
	case choice == 0:
		return newNumberedServices(0, 600, drawLabels()...)
	case choice < 3:
		return Put(&apiv1.Identity{Name: "watcher", Attributes: drawLabels()})
	case choice < 8 && snapshot.ServiceByName(service) != nil:
		return &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_SERVICE, Name: service}}}
	case choice < 11 && snapshot.Get(apiv1.Kind_KIND_POLICY, policyName) != nil:
		return &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_POLICY, Name: policyName}}}
	case choice < 24 && snapshot.ServiceByName(service) != nil:
		action := []apiv1.Action{dial, dial, dial, apiv1.Action_ACTION_BIND}[random.IntN(4)]
		return Put(newPolicy(policyName, action, drawSelector("watcher"), drawSelector("wms", service)))
	}
	return Put(&apiv1.Service{Name: service, Attributes: drawLabels(), Addresses: []string{fmt.Sprintf("h%d.example", random.IntN(3))}})
}

// Each page comes from one of the latest states, as from controllers that lag behind each other.
func TestPagesAgreeWithCommittedStates(t *testing.T) {
	for seed := range uint64(20) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newWarehouse(t)
		f.apply(Put(&apiv1.Identity{Name: "watcher", Attributes: []string{"a0"}}))
		identity, _ := f.IdentityByName("watcher")
		view, snapshots := pagedView{identity: identity.ID}, []*Snapshot{f.Snapshot}
		for range 150 {
			for range random.IntN(3) {
				f.apply(drawViewEdit(random, f.Snapshot))
				snapshots = append(snapshots, f.Snapshot)
			}
			view.readPage(t, snapshots[max(0, len(snapshots)-1-random.IntN(8)/6)], []int{1, 100, 1 << 20}[random.IntN(3)])
		}
		view.readAllPages(t, f.Snapshot, 1000)
	}
}

func TestDeltaHasTheSizeOfTheEdit(t *testing.T) {
	f := newWarehouse(t)
	f.apply(newNumberedServices(0, 5000, "warehouse"))
	view := pagedView{identity: 2}
	view.readAllPages(t, f.Snapshot, 16<<10)
	everyone := &apiv1.Selector{All: true}
	for _, edit := range []struct {
		name        string
		transaction *apiv1.Transaction
	}{
		{"a new service", newNumberedServices(5000, 1, "warehouse")},
		{"a deleted service", &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_SERVICE, Name: "s7"}}}},
		{"a new service with its own policy", Put(&apiv1.Service{Name: "own"}, newPolicy("own", dial, everyone, selectNames("own")))},
		{"a policy that repeats the grant", Put(newPolicy("again", dial, everyone, selectAny("warehouse")))},
		{"an import of other services", newNumberedServices(6000, 2000, "office")},
	} {
		f.apply(edit.transaction)
		if byteCount := view.readAllPages(t, f.Snapshot, 16<<10); byteCount > 100 {
			t.Errorf("%s: byte_count=%d, expected at most 100", edit.name, byteCount)
		}
	}
}

func TestForgottenVersionRestartsTheView(t *testing.T) {
	f := newWarehouse(t)
	view := pagedView{identity: 2}
	view.readAllPages(t, f.Snapshot, 1000)
	f.apply(newNumberedServices(0, 1, "warehouse"))
	// These change no view, but the version that the device holds would keep the first of them in memory.
	for number := range 2100 {
		f.apply(Put(newPolicy("other", apiv1.Action_ACTION_BIND, selectAny(fmt.Sprint("version-", number)), selectAny("warehouse"))))
	}
	if page := view.readPage(t, f.Snapshot, 1000); page.Base != nil {
		t.Errorf("base = %v, expected a page that starts from nothing", page.Base)
	}
}

func BenchmarkDeltaOfOneNewServiceAmong50000(b *testing.B) {
	f := newWarehouse(b)
	f.apply(newNumberedServices(0, 50_000, "warehouse"))
	held := f.ReadViewPage(2, nil, 64<<20).Position
	f.apply(newNumberedServices(50_000, 1, "warehouse"))
	for b.Loop() {
		f.ReadViewPage(2, held, 256<<10)
	}
}

// A login or a dial needs the IDs of a view.
func BenchmarkViewAfterOneNewServiceAmong50000(b *testing.B) {
	f := newWarehouse(b)
	f.apply(newNumberedServices(0, 50_000, "warehouse"))
	for number := 50_000; b.Loop(); number++ {
		f.apply(newNumberedServices(number, 1, "warehouse"))
		f.View(2)
	}
}
