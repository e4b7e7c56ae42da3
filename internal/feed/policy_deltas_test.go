package feed_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/feed"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestDeletionOfNamedIdentityCostsItsOwnSize(t *testing.T) {
	f := newWarehouse(t)
	names := buildList(20_000, formatName)
	f.put(buildList(len(names), func(index int) *apiv1.Object { return newIdentity(names[index]) })...)
	f.put(newDialPolicy("named", &apiv1.Selector{Names: names}, selectAny("wms")))
	f.synchronize()
	kept, removed := f.allowDial(names[0], "wms"), f.allowDial(names[1], "wms")
	f.commit(newDeletion(apiv1.Kind_KIND_IDENTITY, names[2]))
	f.put(newDialPolicy("named", &apiv1.Selector{Names: slices.Delete(names, 1, 3)}, selectAny("wms")))
	if size, _ := f.synchronize(); size > 150 {
		t.Errorf("size=%d, expected at most 150", size)
	}
	f.expectVerdict(kept, feed.Allowed)
	f.expectVerdict(removed, feed.Denied)
}

// The digest fails a transfer whose result differs from the controller's records.
func TestDeltasConvergeInAnyTransfer(t *testing.T) {
	names := buildList(12, formatName)
	for seed := range uint64(50) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newWarehouse(t)
		f.put(buildList(len(names), func(index int) *apiv1.Object { return newIdentity(names[index]) })...)
		f.put(buildList(len(names), func(index int) *apiv1.Object { return newService(names[index]) })...)
		drawNames := func() *apiv1.Selector {
			return &apiv1.Selector{Names: slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name != names[0] && random.IntN(6) == 0 })}
		}
		for range 200 {
			switch source, choice := f.getSource(), random.IntN(40); {
			case choice < 2:
				f.put(newDialPolicy(names[random.IntN(2)], selectAny("old"), drawNames()))
			case choice < 14:
				f.put(newDialPolicy(names[random.IntN(2)], drawNames(), drawNames()))
			case choice < 15:
				f.replica, f.heardIndex = new(feed.Replica), 0
			case choice < 18:
				// This notice repeats changes that the replica has.
				f.heardIndex -= min(f.heardIndex, random.Uint64N(4))
				f.sendNotice()
			case f.replica.Index() < source.Index:
				page := source.ReadPage(copyMessage(f.replica.NewRequest(source.NewHead())), 1+random.IntN(100))
				if err := f.replica.ReceivePage(1, copyMessage(page)); err != nil {
					t.Fatalf("seed=%d: %v", seed, err)
				}
			}
		}
		f.synchronize()
	}
}
