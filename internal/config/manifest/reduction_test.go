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

// drawStaffManifest adds providers that share issuers, and staff of theirs who may be blocked.
func drawStaffManifest(random *rand.Rand) *apiv1.Transaction {
	transaction := drawManifest(random)
	for _, number := range random.Perm(3)[:random.IntN(4)] {
		name := fmt.Sprint("p", number)
		provider := &apiv1.OidcProvider{Name: name, Issuer: fmt.Sprintf("https://login%d.example", number%2), Audience: name}
		transaction.Puts = append(transaction.Puts, store.NewObject(provider))
		if random.IntN(4) > 0 {
			identity := &apiv1.Identity{Name: name + "-user", Staff: &apiv1.Staff{Provider: name, Subject: "user"}, Blocked: new(random.IntN(3) == 0)}
			transaction.Puts = append(transaction.Puts, store.NewObject(identity))
		}
	}
	return transaction
}

// applyReduced is snapshot.Apply through a Reduction.
func applyReduced(snapshot *store.Snapshot, index uint64, whole *apiv1.Transaction) (next *store.Snapshot, result *apiv1.TransactionResult, omittedCount int, err error) {
	reduction, err := NewReduction(whole)
	if err != nil {
		return nil, nil, 0, err
	}
	reduction.AddStored(listStored(snapshot, reduction.ListKinds()))
	reduced, omittedCount, err := reduction.Finish()
	if err != nil {
		return nil, nil, 0, err
	}
	reduced.Revision = whole.Revision
	next, result, err = snapshot.Apply(index, reduced)
	return next, result, omittedCount, err
}

func TestReducedTransactionHasTheEffectOfTheWhole(t *testing.T) {
	for name, draw := range map[string]func(*rand.Rand) *apiv1.Transaction{"devices": drawManifest, "staff": drawStaffManifest} {
		t.Run(name, func(t *testing.T) { compareReducedWithWhole(t, draw) })
	}
}

func compareReducedWithWhole(t *testing.T, draw func(*rand.Rand) *apiv1.Transaction) {
	random, snapshot, totalOmittedCount := rand.New(rand.NewPCG(1, 0)), store.Empty(), 0
	for index := uint64(1); index <= 2000; index++ {
		whole := draw(random)
		whole.Revision = store.Revision3
		expected, expectedResult, expectedError := snapshot.Apply(index, whole)
		actual, result, omittedCount, err := applyReduced(snapshot, index, whole)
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
