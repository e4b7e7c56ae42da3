package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func isInSets(sets []Removal, action apiv1.Action, identity, target uint32) bool {
	return slices.ContainsFunc(sets, func(removal Removal) bool {
		targets := removal.Set.GetServiceRanges()
		if action == useRouter {
			targets = removal.Set.GetRouterRanges()
		}
		return removal.Set.GetIsHost() == (action == bind) && protocol.DecodeIDRanges(targets).Contains(target) &&
			protocol.DecodeIDRanges(removal.Set.GetIdentityRanges()).Contains(identity)
	})
}

func TestSetsHoldExactlyTheRemovedPermissions(t *testing.T) {
	const objectCount = 40
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		drawNames := func(prefix string, count int) []string {
			return []string{fmt.Sprint(prefix, random.IntN(count)), fmt.Sprint(prefix, random.IntN(count))}
		}
		drawSelector := func() *apiv1.Selector {
			return []*apiv1.Selector{selectAll(), selectAny(drawNames("a", 4)...), {AllOf: drawNames("a", 4)}, selectNames(drawNames("n", objectCount)...)}[random.IntN(4)]
		}
		drawState := func(omissionCount int) *apiv1.Transaction {
			transaction := &apiv1.Transaction{}
			for number := range objectCount {
				name := fmt.Sprint("n", number)
				transaction.Puts = append(transaction.Puts, Put(&apiv1.Identity{Name: name, Attributes: drawNames("a", 4)},
					&apiv1.Service{Name: name, Attributes: drawNames("a", 4)}, &apiv1.Router{Name: name, Attributes: drawNames("a", 4)}).Puts...)
				if number < 9 {
					transaction.Puts = append(transaction.Puts, NewObject(newPolicy(name, allActions[random.IntN(3)], drawSelector(), drawSelector())))
				}
			}
			transaction.Puts = slices.DeleteFunc(transaction.Puts, func(*apiv1.Object) bool { return random.IntN(4) < omissionCount })
			return transaction
		}
		f := &fixture{Empty(), t}
		f.apply(drawState(0))
		old := f.Snapshot
		f.apply(drawState(2))
		narrowed := map[apiv1.Kind][]uint32{}
		for _, kind := range []apiv1.Kind{identityKind, serviceKind, routerKind} {
			narrowed[kind] = slices.Collect(old.findTable(kind).allIDs())
		}
		sets := listRemovedSets(old, f.Snapshot, narrowed)
		for _, action := range allActions {
			for pair := range uint32(objectCount * objectCount) {
				identity, target := 1+pair/objectCount, 1+pair%objectCount
				if isRemoved := old.allows(action, identity, target) && !f.allows(action, identity, target); isInSets(sets, action, identity, target) != isRemoved {
					t.Fatalf("seed=%d action=%v identity=%d target=%d: is_removed=%t, but the sets disagree", seed, action, identity, target, isRemoved)
				}
			}
		}
	}
}

// listBroadRemoval deletes a policy that grants 1,000 services of serviceClassCount classes to 20,000 identities of 4,000 classes.
func listBroadRemoval(t *testing.T, serviceClassCount int) []Removal {
	f, transaction := &fixture{Empty(), t}, Put(newPolicy("broad", dial, selectAll(), selectAll()))
	for number := range 20_000 {
		transaction.Puts = append(transaction.Puts, NewObject(&apiv1.Identity{Name: fmt.Sprint("n", number), Attributes: []string{fmt.Sprint("site-", number%4000)}}))
	}
	for number := range 1000 {
		transaction.Puts = append(transaction.Puts, NewObject(&apiv1.Service{Name: fmt.Sprint("n", number), Attributes: []string{fmt.Sprint("group-", number%serviceClassCount)}}))
	}
	f.apply(transaction)
	f.apply(newDelete(policyKind, "broad"))
	return slices.Concat(f.RemovalsSince(1)...)
}

func TestBroadRemovalIsOneSet(t *testing.T) {
	if removals := listBroadRemoval(t, 20); len(removals) != 1 || !isInSets(removals, dial, 20_000, 1000) {
		t.Errorf("removal_count=%d, expected one set with the last identity and service", len(removals))
	}
}

func TestRemovalOfMillionsOfClassPairsIsOneSet(t *testing.T) {
	if removals := listBroadRemoval(t, 1000); len(removals) != 1 || !isInSets(removals, dial, 20_000, 1000) {
		t.Errorf("removal_count=%d, expected one set with the last identity and service", len(removals))
	}
}

// listSiteRemoval deletes a policy that grants everything, and leaves each site's identity the one service of that site.
func listSiteRemoval(t *testing.T, siteCount int) []Removal {
	f, transaction := &fixture{Empty(), t}, Put(newPolicy("broad", dial, selectAll(), selectAll()))
	for number := range siteCount {
		name := fmt.Sprint("site-", number)
		transaction.Puts = append(transaction.Puts, Put(&apiv1.Identity{Name: name, Attributes: []string{name}},
			&apiv1.Service{Name: name, Attributes: []string{name}}, newPolicy(name, dial, selectAny(name), selectAny(name))).Puts...)
	}
	f.apply(transaction)
	f.apply(newDelete(policyKind, "broad"))
	return slices.Concat(f.RemovalsSince(1)...)
}

func TestRemovalThatSeparatesThousandsOfSitesIsComplete(t *testing.T) {
	const siteCount = 4000
	if removals := listSiteRemoval(t, siteCount); !isInSets(removals, dial, siteCount, siteCount-1) || isInSets(removals, dial, siteCount, siteCount) {
		t.Errorf("removal_count=%d, expected that the last site loses every service but its own", len(removals))
	}
}

func TestKnownIssueRemovalThatSeparatesFiveThousandSitesIsTruncated(t *testing.T) {
	if isInSets(listSiteRemoval(t, 5000), dial, 5000, 1) {
		t.Fatal("the known issue is fixed, so make this a regular test")
	}
	t.Skip("expected failure: routers hear of only part of an edit after which 5,000 classes each lose a different set of 4,999")
}

func TestSortIndexesSortsSparseAndDenseLists(t *testing.T) {
	const limit = 1000
	for _, count := range []int{0, 5, 500, limit} {
		var indexes []uint32
		for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(limit)[:count] {
			indexes = append(indexes, uint32(index))
		}
		expected := slices.Sorted(slices.Values(indexes))
		if sortIndexes(indexes, limit); !slices.Equal(indexes, expected) {
			t.Errorf("indexes = %v, expected %v", indexes, expected)
		}
	}
}

func TestSearchBuildsNoSetThatIsNeverReturned(t *testing.T) {
	const siteCount = 1500
	f, transaction := &fixture{Empty(), t}, Put(newPolicy("broad", dial, selectAll(), selectAll()), newPolicy("shared", dial, selectAll(), selectAny("shared")))
	for number := range siteCount {
		// The shared services split each site's loss into ranges of one ID.
		name := fmt.Sprint("site-", number)
		transaction.Puts = append(transaction.Puts, Put(&apiv1.Identity{Name: name, Attributes: []string{name}}, &apiv1.Service{Name: name, Attributes: []string{name}},
			&apiv1.Service{Name: name + "-shared", Attributes: []string{"shared"}}, newPolicy(name, dial, selectAny(name), selectAny(name))).Puts...)
	}
	f.apply(transaction)
	old := f.Snapshot
	f.apply(newDelete(policyKind, "broad"))
	if byteCount := measureSets(listRemovedSets(old, f.Snapshot, nil)); byteCount < maxRemovedSetBytes || byteCount > maxRemovedSetBytes+4*siteCount {
		t.Errorf("byte_count=%d, expected at most one site's sets beyond %d", byteCount, maxRemovedSetBytes)
	}
}
