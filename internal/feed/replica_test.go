package feed_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func newWarehouse(t *testing.T) *fixture {
	return newFixture(t, newIdentity("scanner", "old"), newService("wms", "wms"), newDialPolicy("wms", selectAny("old"), selectAny("wms")))
}

func formatName(index int) string { return fmt.Sprint("n", index) }

func TestEditOfTwoObjectsIsSeenWhole(t *testing.T) {
	moved := []*apiv1.Object{newIdentity("scanner", "new"), newDialPolicy("wms", selectAny("new"), selectAny("wms"))}
	f := newWarehouse(t)
	dial := f.allowDial("scanner", "wms")
	f.put(moved...)
	f.synchronize()
	f.expectVerdict(dial, feed.Allowed)

	// No state has both the identity's old attribute and the policy's new service.
	f = newWarehouse(t)
	f.put(newService("payroll", "payroll"))
	dial = f.allowDial("scanner", "wms")
	f.put(moved[0], newDialPolicy("wms", selectAny("old"), selectAny("payroll")))
	f.synchronize()
	dial.Service++
	f.expectVerdict(dial, feed.Denied)
}

func TestCostOfEditIsItsOwnSize(t *testing.T) {
	f := newWarehouse(t)
	for name, testCase := range map[string]struct {
		edits   []*apiv1.Transaction
		maxSize int
	}{
		"import": {[]*apiv1.Transaction{{Puts: buildList(20_000, func(index int) *apiv1.Object { return newIdentity(fmt.Sprint("i", index), "old") })}}, 50},
		"relabeling": {[]*apiv1.Transaction{
			{Puts: buildList(20_000, func(index int) *apiv1.Object { return newIdentity(formatName(index), "old", formatName(index)) })},
			{Puts: buildList(20_000, func(index int) *apiv1.Object { return newIdentity(formatName(index), "new", formatName(index)) })},
		}, 100},
		"narrowing": {[]*apiv1.Transaction{{Puts: []*apiv1.Object{newDialPolicy("wms", selectAny("few"), selectAny("wms"))}}}, 100},
	} {
		for _, edit := range testCase.edits {
			f.commit(edit)
		}
		if size, _ := f.synchronize(); size > testCase.maxSize {
			t.Errorf("%s: size=%d, expected at most %d", name, size, testCase.maxSize)
		}
	}
}

// Every second identity is deleted, so the IDs form no ranges.
func TestDeletionOfOverHundredThousandIdentitiesIsExact(t *testing.T) {
	const deletedCount = 100_001
	f := newWarehouse(t)
	f.put(buildList(2*deletedCount, func(index int) *apiv1.Object { return newIdentity(formatName(index), "old") })...)
	f.synchronize()
	deleted, kept := f.allowDial(formatName(2*deletedCount-2), "wms"), f.allowDial(formatName(2*deletedCount-3), "wms")
	f.commit(newDeletion(apiv1.Kind_KIND_IDENTITY, buildList(deletedCount, func(index int) string { return formatName(2 * index) })...))
	if size := f.sendNotice(); size > 2<<10 {
		t.Errorf("the notice has size=%d, expected at most 2 KiB", size)
	}
	f.expectVerdict(deleted, feed.Suspected)
	f.replica = must(feed.RestoreReplica(1, copyMessage(f.replica.Capture()())))
	f.expectVerdict(deleted, feed.Suspected)
	f.replica.LearnIdentities(f.answer(kept))
	f.synchronize()
	f.expectVerdict(deleted, feed.Denied)
	f.expectVerdict(kept, feed.Allowed)
}

func TestAnnouncedLossOfPolicyDeniesOnlyWhatNeedsIt(t *testing.T) {
	f := newWarehouse(t)
	f.put(newService("mail", "mail"), newDialPolicy("mail", selectAny("old"), selectAny("mail")))
	f.synchronize()
	lost, kept := f.allowDial("scanner", "wms"), f.allowDial("scanner", "mail")
	edit := newDeletion(apiv1.Kind_KIND_POLICY, "wms")
	edit.Puts = buildList(5000, func(index int) *apiv1.Object { return newService(formatName(index)) })
	f.commit(edit)
	f.sendNotice()
	f.expectVerdict(lost, feed.Suspected)
	f.expectVerdict(kept, feed.Allowed)
}

func TestOverflowOfChangesDeniesTooMuch(t *testing.T) {
	const identityCount = 5000
	rekey := func(f *fixture, count, round int) {
		f.put(buildList(count, func(index int) *apiv1.Object {
			return store.NewObject(&apiv1.Identity{Name: formatName(index), Attributes: []string{"old"}, PublicKey: deriveKey(fmt.Sprint(round, "-", index))})
		})...)
	}
	f := newWarehouse(t)
	rekey(f, identityCount, 0)
	listed, unlisted, untouched := f.allowDial(formatName(0), "wms"), f.allowDial(formatName(identityCount-1), "wms"), f.allowDial("scanner", "wms")
	rekey(f, identityCount, 1)
	f.synchronize()
	f.expectVerdict(listed, feed.Denied)
	f.expectVerdict(unlisted, feed.Suspected)
	f.expectVerdict(untouched, feed.Allowed)
	f.expectVerdict(f.allowDial(formatName(identityCount-1), "wms"), feed.Allowed)

	for name, isConnected := range map[string]bool{"at the router": true, "at the controller": false} {
		t.Run(name, func(t *testing.T) {
			f := newWarehouse(t)
			deleted := f.allowDial("scanner", "wms")
			f.commit(newDeletion(apiv1.Kind_KIND_IDENTITY, "scanner"))
			for round := range 32 {
				if rekey(f, 4000, round); isConnected {
					f.synchronize()
				}
			}
			f.synchronize()
			f.expectVerdict(deleted, feed.Suspected)
			f.expectVerdict(f.allowDial(formatName(0), "wms"), feed.Allowed)
		})
	}
}

func TestRestartedControllerNamesLossesBeforeItsSnapshot(t *testing.T) {
	f := newWarehouse(t)
	f.commit(store.BuildActivation())
	f.put(newIdentity("other", "old"))
	f.synchronize()
	deleted, kept := f.allowDial("scanner", "wms"), f.allowDial("other", "wms")
	f.commit(newDeletion(apiv1.Kind_KIND_IDENTITY, "scanner"))
	for range 2 {
		f.controller = f.reload(f.Current().Index())
	}
	f.synchronize()
	f.expectVerdict(deleted, feed.Suspected)
	f.expectVerdict(kept, feed.Unknown)
	f.replica = must(feed.RestoreReplica(1, copyMessage(f.replica.Capture()())))
	f.expectVerdict(deleted, feed.Suspected)
}

func TestSnapshotFollowsEditsBetweenItsPages(t *testing.T) {
	f := newWarehouse(t)
	f.put(buildList(20_000, func(index int) *apiv1.Object { return newService(formatName(index), formatName(index)) })...)
	dial := f.allowDial("scanner", "wms")
	f.replica, f.heardIndex = new(feed.Replica), 0
	f.sendNotice()
	f.sendPage()
	f.commit(newDeletion(apiv1.Kind_KIND_POLICY, "wms"))
	if f.expectVerdict(dial, feed.Unknown); f.replica.Index() != 0 {
		t.Fatalf("the replica has index=%d after one page, expected 0", f.replica.Index())
	}
	if _, maxSize := f.synchronize(); maxSize > 2*pageSize {
		t.Errorf("a page has size=%d, expected about %d", maxSize, pageSize)
	}
	f.expectVerdict(dial, feed.Denied)
}

func TestPolicyLargerThanFrameArrivesInFragments(t *testing.T) {
	f := newWarehouse(t)
	dial := f.allowDial("scanner", "wms")
	attributes := buildList(50_000, func(index int) string { return fmt.Sprintf("%0100d", index) })
	f.put(newDialPolicy("wms", selectAny(append(attributes, "old")...), selectAny("wms")))
	f.sendNotice()
	f.sendPage()
	f.put(newDialPolicy("wms", selectAny(attributes...), selectAny("wms")))
	if totalSize, maxSize := f.synchronize(); totalSize < 5_000_000 || maxSize > 2<<20 {
		t.Errorf("total_size=%d max_size=%d, expected over 5 MB in pages of under 2 MiB", totalSize, maxSize)
	}
	f.expectVerdict(dial, feed.Denied)
}

func TestRestartsFetchNoRecordTwice(t *testing.T) {
	f := newWarehouse(t)
	f.put(buildList(20_000, func(index int) *apiv1.Object { return newService(formatName(index)) })...)
	f.synchronize()
	f.replica = must(feed.RestoreReplica(1, copyMessage(f.replica.Capture()())))
	editAndRestart := func() {
		f.put(store.NewObject(&apiv1.Service{Name: "mail", Addresses: []string{"10.0.0.1"}, Ports: []string{"tcp/25"}}))
		f.controller = f.reload(f.Current().Index())
	}
	restore := func() { f.controller = f.reload(epochLength) }
	for step, change := range []func(){func() { f.put(newService("mail")) }, editAndRestart, restore} {
		change()
		if size, _ := f.synchronize(); size > 200 {
			t.Errorf("step=%d size=%d, expected at most 200", step, size)
		}
	}
}

func TestDivergedHistoryReplacesReplica(t *testing.T) {
	f := newWarehouse(t)
	other := f.reload(f.Current().Index())
	f.put(newService("mail", "wms"))
	f.synchronize()
	dial := f.allowDial("scanner", "mail")
	f.controller = other
	f.put(newService("payroll", "payroll"))
	f.put(newIdentity("printer"))
	if err := f.replica.ReceiveNotice(1, f.getSource().NewNotice(f.heardIndex, pageSize)); err == nil {
		t.Fatal("the replica has applied a notice of another history")
	}
	f.synchronize()
	f.replica.LearnIdentities(f.answer(dial))
	dial.Index = 0
	f.expectVerdict(dial, feed.Denied)
}

func TestLeaseBoundsAllowAndNoDenial(t *testing.T) {
	f := newWarehouse(t)
	dial := f.allowDial("scanner", "wms")
	f.replica.RenewLease(f.replica.Index(), 1000)
	f.replica.RenewLease(f.replica.Index()+1, 2000)
	if decision := f.replica.Evaluate(&policy.Access{Client: dial.Client}, nil); decision.Verdict != feed.Allowed || decision.ExpiryMs != 1000 {
		t.Errorf("decision=%+v, expected an allow until the lease of the controller that is not ahead", decision)
	}
	f.commit(newDeletion(apiv1.Kind_KIND_SERVICE, "wms"))
	f.synchronize()
	f.replica.RemoveExpired(clock.Instant(24 * time.Hour))
	f.expectVerdict(dial, feed.Denied)
}

func TestNewRouterGetsOnlyRecentChangesOfIdentities(t *testing.T) {
	f := newWarehouse(t)
	f.put(newIdentity("scanner", "old", "early"))
	f.now = f.now.Add(22 * time.Minute)
	f.put(newIdentity("scanner", "old", "early", "late"))
	page := f.getSource().ReadPage(new(wirev1.FeedRequest), pageSize)
	if changes := page.IdentityChanges; len(changes) != 1 || fmt.Sprint(changes[0].AddedAttributes) != "[late]" || page.IdentityHorizon != 2 {
		t.Errorf("changes=%v identity_horizon=%d, expected only the attribute of index 3", changes, page.IdentityHorizon)
	}
}

func TestMalformedPageChangesNothing(t *testing.T) {
	for name, page := range map[string]*wirev1.FeedPage{
		"unknown kind":     {Records: []*wirev1.FeedRecord{{Kind: 9, Id: 1}}},
		"unknown action":   {Records: []*wirev1.FeedRecord{{Kind: wirev1.FeedKind_FEED_KIND_POLICY, Id: 1, Action: 9}}},
		"missing fragment": {Fragment: []byte{1}, FragmentOffset: 5},
		"invalid fragment": {Fragment: []byte{0xff}},
		"missing records":  {StartsSnapshot: true},
	} {
		f := newWarehouse(t)
		dial := f.allowDial("scanner", "wms")
		f.put(newIdentity("printer"))
		page.Head = f.getSource().NewHead()
		if f.replica.NewRequest(page.Head); f.replica.ReceivePage(1, page) == nil || f.replica.Index() != 1 {
			t.Errorf("%s: the replica has taken the page, and is at index=%d", name, f.replica.Index())
		}
		f.expectVerdict(dial, feed.Allowed)
	}
}

// newLargeFixture has objectCount policies and services, and an identity with three attributes.
func newLargeFixture(b *testing.B, objectCount int) *fixture {
	f := newFixture(b, newIdentity("scanner", "client", "site-1", "team-0"))
	f.put(buildList(objectCount, func(index int) *apiv1.Object { return newService(formatName(index), fmt.Sprint("group-", index)) })...)
	f.put(buildList(objectCount, func(index int) *apiv1.Object {
		return newDialPolicy(formatName(index), selectAny(fmt.Sprint("team-", index/10)), selectAny(fmt.Sprint("group-", index)))
	})...)
	return f
}

func BenchmarkSnapshot(b *testing.B) {
	b.Run("100,000 policies and services", func(b *testing.B) { measureSnapshot(b, newLargeFixture(b, 100_000)) })
	b.Run("reference customer", func(b *testing.B) {
		f := newLargeFixture(b, 1000)
		f.put(buildList(5000, func(index int) *apiv1.Object {
			return newService(formatName(index), fmt.Sprint("group-", index/5), "class-app")
		})...)
		f.put(buildList(4000, func(index int) *apiv1.Object {
			return store.NewObject(&apiv1.Router{Name: formatName(index), Attributes: []string{"access"}})
		})...)
		measureSnapshot(b, f)
	})
}

func measureSnapshot(b *testing.B, f *fixture) {
	for b.Loop() {
		f.replica, f.heardIndex = new(feed.Replica), 0
		size, _ := f.synchronize()
		b.ReportMetric(float64(size), "wire-bytes")
	}
	withReplica := measureHeap()
	f.replica = nil
	b.ReportMetric(float64(withReplica-measureHeap()), "heap-bytes")
	runtime.KeepAlive(f)
}

func measureHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// BenchmarkNarrowingEdit covers the store's transaction, the notice and the replica.
func BenchmarkNarrowingEdit(b *testing.B) {
	f := newLargeFixture(b, 100_000)
	f.synchronize()
	for index := 0; b.Loop(); index++ {
		f.put(newDialPolicy(formatName(0), selectAny("team-0"), selectAny(fmt.Sprint("group-", 1+index%1000))))
		size, _ := f.synchronize()
		b.ReportMetric(float64(size), "wire-bytes")
	}
}

func BenchmarkEvaluate(b *testing.B) {
	f := newLargeFixture(b, 100_000)
	f.synchronize()
	dial := f.allowDial("scanner", formatName(5))
	dial.Index = 0
	b.ReportAllocs()
	for b.Loop() {
		if f.replica.Evaluate(dial, nil).Verdict != feed.Allowed {
			b.Fatal("the dial is not allowed")
		}
	}
}

// A controller that has loaded a snapshot announces its last change as a loss, and the others announce the true one.
func TestRestartedControllerAnnouncesNoNewLoss(t *testing.T) {
	f := newWarehouse(t)
	f.put(newService("mail", "mail"))
	f.synchronize()
	lossIndex, version := f.replica.LossIndex(), f.replica.Version()
	f.controller = f.reload(f.replica.Index())
	f.put(newIdentity("printer"))
	f.synchronize()
	if f.replica.LossIndex() != lossIndex || f.replica.Version() != version {
		t.Errorf("loss_index=%d version=%d, expected %d and %d", f.replica.LossIndex(), f.replica.Version(), lossIndex, version)
	}
	f.commit(newDeletion(apiv1.Kind_KIND_POLICY, "wms"))
	if f.synchronize(); f.replica.LossIndex() != f.replica.Index() {
		t.Errorf("loss_index=%d after a deletion, expected %d", f.replica.LossIndex(), f.replica.Index())
	}
}
