package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// generator draws transactions over few names and attributes, so that they collide often.
type generator struct{ *rand.Rand }

func (g generator) drawName() string { return fmt.Sprint("n", g.IntN(8)) }

func (g generator) drawAttributes(minCount int) (attributes []string) {
	for range minCount + g.IntN(3) {
		attributes = append(attributes, fmt.Sprint("a", g.IntN(5)))
	}
	return attributes
}

func (g generator) drawSelector() *apiv1.Selector {
	return []*apiv1.Selector{
		selectAll(), selectNames(g.drawName()), selectNames(g.drawName(), g.drawName()),
		selectAny(g.drawAttributes(1)...), {AllOf: g.drawAttributes(1)}, {AllOf: g.drawAttributes(2)},
	}[g.IntN(6)]
}

func (g generator) drawTransaction(snapshot *Snapshot) *apiv1.Transaction {
	transaction := &apiv1.Transaction{Prune: g.IntN(150) == 0}
	for range 1 + g.IntN(3) {
		value := newPolicy(fmt.Sprint("p", g.IntN(14)), apiv1.Action(1+g.IntN(3)), g.drawSelector(), g.drawSelector())
		if snapshot.Get(policyKind, value.Name) == nil {
			// Spread the policies over several bitset words.
			value.Id = snapshot.LastID(policyKind) + 1 + g.Uint32N(40)
		}
		choices := Put(value, value, &apiv1.Identity{Name: g.drawName(), Attributes: g.drawAttributes(0), Blocked: new(g.IntN(8) == 0)},
			&apiv1.Service{Name: g.drawName(), Attributes: g.drawAttributes(0)}, &apiv1.Router{Name: g.drawName(), Attributes: g.drawAttributes(0)}).Puts
		if object := choices[g.IntN(len(choices))]; g.IntN(7) == 0 {
			transaction.Deletes = append(transaction.Deletes, &apiv1.Reference{Kind: ObjectKind(object), Name: ObjectName(object)})
		} else {
			transaction.Puts = append(transaction.Puts, object)
		}
	}
	return transaction
}

type selectable interface {
	Body
	GetAttributes() []string
}

// matchesNaively works on names and shares no code with the policy engine.
func matchesNaively(selector *apiv1.Selector, object selectable) bool {
	has := func(attribute string) bool { return slices.Contains(object.GetAttributes(), attribute) }
	lacks := func(attribute string) bool { return !has(attribute) }
	return selector.All || slices.Contains(selector.Names, object.GetName()) || slices.ContainsFunc(selector.AnyOf, has) ||
		len(selector.AllOf) > 0 && !slices.ContainsFunc(selector.AllOf, lacks)
}

func listSelectables(snapshot *Snapshot, kind apiv1.Kind) (bodies []selectable) {
	objects, _ := snapshot.List(kind, ListOptions{})
	for _, object := range objects {
		_, body := UnwrapObject(object)
		bodies = append(bodies, body.(selectable))
	}
	return bodies
}

type permission struct {
	action           apiv1.Action
	identity, target uint32
}

// checkAgainstModel compares every decision and view, and returns what is allowed.
func checkAgainstModel(t *testing.T, snapshot *Snapshot) map[permission]bool {
	t.Helper()
	allowed := map[permission]bool{}
	policies, _ := snapshot.List(policyKind, ListOptions{})
	targets := map[apiv1.Kind][]selectable{serviceKind: listSelectables(snapshot, serviceKind), routerKind: listSelectables(snapshot, routerKind)}
	viewsByContent := map[string]*byte{}
	for _, identity := range listSelectables(snapshot, identityKind) {
		isBlocked := identity.(*apiv1.Identity).GetBlocked()
		expectedView := &wirev1.ServiceView{}
		for _, action := range []apiv1.Action{dial, bind, useRouter} {
			for _, target := range targets[getTargetKind(action)] {
				expected := !isBlocked && slices.ContainsFunc(policies, func(object *apiv1.Object) bool {
					value := object.GetPolicy()
					return value.Action == action && matchesNaively(value.Identities, identity) && matchesNaively(getTargetSelector(value), target)
				})
				if snapshot.allows(action, identity.GetId(), target.GetId()) != expected {
					t.Fatalf("index=%d: %v of %v on %v: expected %t under %v", snapshot.Index(), action, identity, target, expected, policies)
				}
				if expected {
					allowed[permission{action, identity.GetId(), target.GetId()}] = true
				}
				if expected && action == dial {
					expectedView.Services = append(expectedView.Services, &wirev1.ServiceEntry{Name: target.GetName(), Attributes: target.GetAttributes()})
				}
			}
		}
		if isBlocked {
			continue
		}
		view, decoded := snapshot.View(ids.Identity(identity.GetId())), &wirev1.ServiceView{}
		encoded, digest := view.Encode()
		if err := decoded.UnmarshalVT(encoded); err != nil || !decoded.EqualVT(expectedView) {
			t.Fatalf("index=%d: view of %v = %v, expected %v", snapshot.Index(), identity, decoded, expectedView)
		}
		if shared := viewsByContent[string(encoded)]; shared != nil && shared != &digest[0] {
			t.Fatalf("index=%d: two identities with equal access have separate views", snapshot.Index())
		}
		viewsByContent[string(encoded)] = &digest[0]
	}
	return allowed
}

// checkRevocations returns the number of permissions that were lost.
func checkRevocations(t *testing.T, before, after *Snapshot, allowedBefore, allowedAfter map[permission]bool) (lostCount int) {
	t.Helper()
	revocations := after.RevocationsSince(before.Index())
	for lost := range allowedBefore {
		if allowedAfter[lost] {
			continue
		}
		lostCount++
		isListed := revocations.All || slices.Contains(revocations.Identities, ids.Identity(lost.identity)) ||
			lost.action != useRouter && slices.Contains(revocations.Services, ids.Service(lost.target)) ||
			lost.action == useRouter && slices.Contains(revocations.Routers, ids.Router(lost.target))
		if !isListed || after.AccessVersion() == before.AccessVersion() {
			t.Fatalf("index=%d: %+v was lost since index=%d, but revocations = %+v", after.Index(), lost, before.Index(), revocations)
		}
	}
	return lostCount
}

func TestRandomHistoriesMatchANaiveModel(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			g := generator{rand.New(rand.NewPCG(seed, 0))}
			history, allowed := []*Snapshot{Empty()}, []map[permission]bool{nil}
			// replica applies the same log, and restarts from a stream at random points.
			replica, lostCount := Empty(), 0
			for index := uint64(1); index <= 600; index++ {
				transaction := g.drawTransaction(replica)
				next, _, err := history[len(history)-1].Apply(index, transaction)
				nextReplica, _, replicaError := replica.Apply(index, transaction)
				if fmt.Sprint(err) != fmt.Sprint(replicaError) {
					t.Fatalf("index=%d: error = %v, but the replica has %v", index, err, replicaError)
				}
				if err != nil {
					continue
				}
				encoded := encodeSnapshot(t, next)
				if replica = nextReplica; !bytes.Equal(encoded, encodeSnapshot(t, replica)) {
					t.Fatalf("index=%d: the replica diverged", index)
				}
				allowedNow := checkAgainstModel(t, next)
				older := max(0, len(history)-1-g.IntN(3))
				lostCount += checkRevocations(t, history[older], next, allowed[older], allowedNow)
				if g.IntN(10) == 0 {
					if replica, err = ReadSnapshot(bytes.NewReader(encoded)); err != nil {
						t.Fatal(err)
					}
					checkRevocations(t, history[older], replica, allowed[older], checkAgainstModel(t, replica))
					checkAgainstModel(t, history[g.IntN(len(history))])
				}
				history, allowed = append(history, next), append(allowed, allowedNow)
			}
			if len(history) < 200 || lostCount < 200 {
				t.Errorf("the history is too weak: transaction_count=%d lost_count=%d", len(history), lostCount)
			}
		})
	}
}
