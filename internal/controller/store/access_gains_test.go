package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// expandGains returns each permission of gains as "ACTION IDENTITY TARGET", and checks the counts.
func expandGains(t *testing.T, gains []*apiv1.AccessChange) (permissions []string) {
	t.Helper()
	for _, change := range gains {
		identityCount := 0
		for _, group := range change.Groups {
			if identityCount += len(group.Identities); int(group.IdentityCount) != len(group.Identities) || int(group.TargetCount) != len(group.Targets) {
				t.Fatalf("group = %v, expected counts that equal its lists' lengths", group)
			}
			for _, identity := range group.Identities {
				for _, target := range group.Targets {
					permissions = append(permissions, fmt.Sprint(change.Action, " ", identity, " ", target))
				}
			}
		}
		if int(change.IdentityCount) != identityCount {
			t.Fatalf("change = %v, expected identity_count=%d", change, identityCount)
		}
	}
	slices.Sort(permissions)
	return permissions
}

func TestAccessGainsMatchANaiveModel(t *testing.T) {
	type state struct {
		*Snapshot
		allowed map[permission]bool
	}
	gainCount := 0
	checkGains := func(base, next state, changed *apiv1.Reference) {
		var expected []string
		for granted := range next.allowed {
			if !base.allowed[granted] {
				expected = append(expected, fmt.Sprint(granted.action, " ", next.FindName(identityKind, granted.identity), " ", next.FindName(getTargetKind(granted.action), granted.target)))
			}
		}
		slices.Sort(expected)
		gains, err := next.ListAccessGains(t.Context(), base.Snapshot, changed)
		if actual := expandGains(t, gains); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("%v from index=%d to index=%d: gains = %q, error = %v, expected %q", changed, base.Index(), next.Index(), actual, err, expected)
		}
		gainCount += len(expected)
	}
	for seed := range uint64(6) {
		g, current := generator{rand.New(rand.NewPCG(seed, 0))}, state{Snapshot: Empty()}
		for index := uint64(1); index <= 500; index++ {
			transaction, changed := g.drawTransaction(current.Snapshot), &apiv1.Reference{}
			if len(transaction.Deletes) > 0 {
				changed, transaction = transaction.Deletes[0], &apiv1.Transaction{Deletes: transaction.Deletes[:1]}
			} else {
				changed.Kind, changed.Name, transaction = ObjectKind(transaction.Puts[0]), ObjectName(transaction.Puts[0]), &apiv1.Transaction{Puts: transaction.Puts[:1]}
			}
			if snapshot, _, err := current.Apply(index, transaction); err == nil {
				next := state{snapshot, checkAgainstModel(t, snapshot)}
				checkGains(current, next, changed)
				checkGains(next, current, changed)
				current = next
			}
		}
	}
	if gainCount < 1000 {
		t.Errorf("the histories have only %d gains", gainCount)
	}
}

// grantEverything returns count identities that each have a policy for a service of their own, and that state with a policy for all.
func grantEverything(t testing.TB, count int) (base, next *Snapshot, changed *apiv1.Reference) {
	var bodies []proto.Message
	for index := range count {
		name := fmt.Sprintf("n%06d", index)
		bodies = append(bodies, &apiv1.Identity{Name: name}, &apiv1.Service{Name: name}, newPolicy(name, dial, selectNames(name), selectNames(name)))
	}
	f := &fixture{Empty(), t}
	for chunk := range slices.Chunk(bodies, 30_000) {
		f.apply(Put(chunk...))
	}
	base = f.Snapshot
	f.apply(Put(newPolicy("everything", dial, selectAll(), selectAll())))
	return base, f.Snapshot, &apiv1.Reference{Kind: policyKind, Name: "everything"}
}

func TestAccessGainsAreBoundedAndCountEveryIdentity(t *testing.T) {
	base, next, changed := grantEverything(t, 200)
	gains, err := next.ListAccessGains(t.Context(), base, changed)
	if err != nil || len(gains) != 1 || gains[0].IdentityCount != 200 || len(gains[0].Groups) != maxAccessGroupCount {
		t.Fatalf("gains = %v, error = %v, expected 200 identities and %d groups", gains, err, maxAccessGroupCount)
	}
	if group := gains[0].Groups[0]; group.TargetCount != 199 || len(group.Targets) != maxAccessNameCount || slices.Contains(group.Targets, group.Identities[0]) {
		t.Errorf("group = %v, expected %d names of the 199 other services", group, maxAccessNameCount)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := next.ListAccessGains(ctx, base, changed); !errors.Is(err, context.Canceled) {
		t.Errorf("error = %v, expected that of the context", err)
	}
}

func BenchmarkAccessGains(b *testing.B) {
	base, next, changed := grantEverything(b, 100_000)
	for b.Loop() {
		if _, err := next.ListAccessGains(b.Context(), base, changed); err != nil {
			b.Fatal(err)
		}
	}
}
