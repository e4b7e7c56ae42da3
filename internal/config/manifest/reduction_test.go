package manifest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func drawManifest(random *rand.Rand) *apiv1.Transaction {
	transaction := store.Put(&apiv1.Service{Name: fmt.Sprint("s", random.IntN(3))})
	drawFlag := func() *bool { return []*bool{nil, nil, nil, new(false), new(true)}[random.IntN(5)] }
	for _, number := range random.Perm(12)[:9] {
		identity := &apiv1.Identity{Name: fmt.Sprint("i", number), Attributes: [][]string{{"a", "b"}, {"b", "a", "b"}, {"a", "b"}, nil}[random.IntN(4)], Admin: drawFlag(), Blocked: drawFlag()}
		if random.IntN(4) == 0 {
			identity.Role = apiv1.Role(random.IntN(2)).Enum()
		}
		if random.IntN(3) == 0 {
			identity.PublicKey = bytes.Repeat([]byte{byte(number), byte(random.IntN(2))}, 16)
		}
		transaction.Puts = append(transaction.Puts, store.NewObject(identity))
	}
	if random.IntN(2) == 0 {
		policy := &apiv1.Policy{Name: "use", Action: apiv1.Action_ACTION_USE_ROUTER, Identities: &apiv1.Selector{Names: []string{store.ObjectName(transaction.Puts[1])}}, Routers: &apiv1.Selector{All: true}}
		transaction.Puts = append(transaction.Puts, store.NewObject(policy), store.NewObject(&apiv1.Router{Name: fmt.Sprint("r", random.IntN(2))}))
	}
	transaction.Prune = random.IntN(2) == 0
	return transaction
}

func listStored(snapshot *store.Snapshot, kinds []apiv1.Kind) (objects []*apiv1.Object) {
	for _, kind := range kinds {
		page, _ := snapshot.List(kind, store.ListOptions{})
		objects = append(objects, page...)
	}
	return objects
}

func TestReducedTransactionHasTheEffectOfTheWhole(t *testing.T) {
	random, snapshot, totalOmittedCount := rand.New(rand.NewPCG(1, 0)), store.Empty(), 0
	for index := uint64(1); index <= 2000; index++ {
		whole := drawManifest(random)
		reduction, err := NewReduction(whole)
		if err != nil {
			t.Fatal(err)
		}
		reduction.AddStored(listStored(snapshot, reduction.ListKinds()))
		reduced, omittedCount := reduction.Finish()
		expected, expectedResult, expectedError := snapshot.Apply(index, whole)
		actual, result, err := snapshot.Apply(index, reduced)
		if (err == nil) != (expectedError == nil) {
			t.Fatalf("index=%d: error = %v, expected %v", index, err, expectedError)
		}
		if err != nil {
			continue
		}
		result.UnchangedCount += uint32(omittedCount)
		if !result.EqualVT(expectedResult) || !slices.EqualFunc(listStored(actual, ExportedKinds), listStored(expected, ExportedKinds), (*apiv1.Object).EqualVT) {
			t.Fatalf("index=%d: result = %v, expected %v and the same objects; whole = %v", index, result, expectedResult, whole)
		}
		snapshot, totalOmittedCount = actual, totalOmittedCount+omittedCount
	}
	if totalOmittedCount < 1000 {
		t.Errorf("omitted_count=%d, expected many unchanged identities", totalOmittedCount)
	}
}

func TestReductionRefusesDuplicate(t *testing.T) {
	if _, err := NewReduction(store.Put(&apiv1.Identity{Name: "twice"}, &apiv1.Identity{Name: "twice"})); err == nil {
		t.Error("expected an error for an identity that is defined twice")
	}
}
