package decision

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func deriveKey(label string) []byte {
	digest := sha256.Sum256([]byte(label))
	return digest[:]
}

func selectNames(names ...string) *apiv1.Selector { return &apiv1.Selector{Names: names} }

func newPolicy(name string, action apiv1.Action, identities, targets *apiv1.Selector) *apiv1.Policy {
	if action == apiv1.Action_ACTION_USE_ROUTER {
		return &apiv1.Policy{Name: name, Action: action, Identities: identities, Routers: targets}
	}
	return &apiv1.Policy{Name: name, Action: action, Identities: identities, Services: targets}
}

func newDeletion(kind apiv1.Kind, name string) *apiv1.Transaction {
	return &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: kind, Name: name}}}
}

// newWarehouse numbers the objects of each kind from 1, in the order of this list.
func newWarehouse(t *testing.T) *State {
	state := &State{Status: lease.Status{Ready: true, AgeKnown: true}, Snapshot: store.Empty(), Blocks: NewBlocks(nil)}
	return applyTransaction(t, state, store.Put(
		&apiv1.Identity{Name: "client", Attributes: []string{"scanner"}, PublicKey: deriveKey("client")},
		&apiv1.Identity{Name: "host", PublicKey: deriveKey("host")},
		&apiv1.Identity{Name: "unenrolled", Attributes: []string{"scanner"}},
		&apiv1.Service{Name: "wms"},
		&apiv1.Service{Name: "payroll"},
		&apiv1.Router{Name: "ingress"},
		&apiv1.Router{Name: "egress"},
		&apiv1.Terminator{Name: "old", Service: "wms", Router: "egress", Target: "127.0.0.1:1"},
		&apiv1.Terminator{Name: "new", Service: "wms", Router: "egress", Target: "127.0.0.1:2"},
		newPolicy("dial", apiv1.Action_ACTION_DIAL, &apiv1.Selector{AnyOf: []string{"scanner"}}, selectNames("wms")),
		newPolicy("bind", apiv1.Action_ACTION_BIND, selectNames("host"), selectNames("wms")),
		newPolicy("use-ingress", apiv1.Action_ACTION_USE_ROUTER, &apiv1.Selector{All: true}, selectNames("ingress")),
		newPolicy("use-egress", apiv1.Action_ACTION_USE_ROUTER, selectNames("host"), selectNames("egress")),
	))
}

func applyTransaction(t *testing.T, state *State, transaction *apiv1.Transaction) *State {
	t.Helper()
	snapshot, _, err := state.Snapshot.Apply(state.Snapshot.Index()+1, transaction)
	if err != nil {
		t.Fatal(err)
	}
	return &State{Status: state.Status, Snapshot: snapshot, Blocks: state.Blocks}
}

func TestCheckNamesEachCondition(t *testing.T) {
	base := newWarehouse(t)
	client, _ := base.Snapshot.Identity(1)
	host, _ := base.Snapshot.Identity(2)
	bound := Access{Index: 1, Client: NewParty(&client), Host: NewParty(&host), Ingress: 1, Egress: 2, Service: 1}
	hosted, expired := bound, bound
	hosted.Host = Party{}
	hosted.Terminator = 1
	expired.Client.SessionExpired = true
	for name, testCase := range map[string]struct {
		access   Access
		change   *apiv1.Transaction
		expected policy.Denial
	}{
		"blocked client":                {bound, store.Put(&apiv1.Identity{Name: "client", Blocked: new(true)}), policy.ClientBlocked},
		"blocked host":                  {bound, store.Put(&apiv1.Identity{Name: "host", Blocked: new(true)}), policy.HostBlocked},
		"new client key":                {bound, store.Put(&apiv1.Identity{Name: "client", PublicKey: deriveKey("new")}), policy.ClientUnknown},
		"new host key":                  {bound, store.Put(&apiv1.Identity{Name: "host", PublicKey: deriveKey("new")}), policy.HostUnknown},
		"deleted client":                {bound, newDeletion(apiv1.Kind_KIND_IDENTITY, "client"), policy.ClientUnknown},
		"deleted service":               {bound, newDeletion(apiv1.Kind_KIND_SERVICE, "wms"), policy.ServiceUnknown},
		"deleted dial policy":           {bound, newDeletion(apiv1.Kind_KIND_POLICY, "dial"), policy.DialForbidden},
		"deleted bind policy":           {bound, newDeletion(apiv1.Kind_KIND_POLICY, "bind"), policy.BindForbidden},
		"one of two terminators":        {hosted, newDeletion(apiv1.Kind_KIND_TERMINATOR, "old"), policy.TerminatorUnknown},
		"the other terminator":          {hosted, newDeletion(apiv1.Kind_KIND_TERMINATOR, "new"), policy.NotDenied},
		"close_on_session_expiry later": {expired, store.Put(&apiv1.Service{Name: "wms", CloseOnSessionExpiry: true}), policy.ClientSessionExpired},
		"deleted ingress":               {bound, newDeletion(apiv1.Kind_KIND_ROUTER, "ingress"), policy.IngressUnknown},
		"deleted egress":                {bound, newDeletion(apiv1.Kind_KIND_ROUTER, "egress"), policy.EgressUnknown},
		"deleted ingress policy":        {bound, newDeletion(apiv1.Kind_KIND_POLICY, "use-ingress"), policy.IngressForbidden},
		"deleted egress policy":         {bound, newDeletion(apiv1.Kind_KIND_POLICY, "use-egress"), policy.EgressForbidden},
	} {
		if denial := base.Check(&testCase.access); denial != policy.NotDenied {
			t.Errorf("%s: denial=%d before the change", name, denial)
		}
		if denial := applyTransaction(t, base, testCase.change).Check(&testCase.access); denial != testCase.expected {
			t.Errorf("%s: denial=%d, expected %d", name, denial, testCase.expected)
		}
	}
}

func TestControllerThatIsBehindRevokesOnlyForAPendingBlock(t *testing.T) {
	state := newWarehouse(t)
	access := Access{Index: 2, Client: Party{ID: 9, KeyPrefix: 1}, Service: 9}
	if verdict := state.Recheck(&access); verdict != Deferred {
		t.Errorf("verdict=%d, expected Deferred", verdict)
	}
	state.Blocks = NewBlocks([]ids.Identity{9})
	if verdict := state.Recheck(&access); verdict != Revoked {
		t.Errorf("with a block, verdict=%d, expected Revoked", verdict)
	}
}

// generator draws changes over few names and attributes, so that they collide often.
type generator struct{ *rand.Rand }

func (g generator) drawName() string { return fmt.Sprint("n", g.IntN(3)) }

func (g generator) drawAttributes() []string {
	return []string{fmt.Sprint("a", g.IntN(3)), fmt.Sprint("a", g.IntN(3))}
}

func (g generator) drawSelector() *apiv1.Selector {
	return []*apiv1.Selector{{All: true}, {All: true}, selectNames(g.drawName()), {AnyOf: g.drawAttributes()}, {AllOf: g.drawAttributes()}}[g.IntN(5)]
}

func (g generator) drawChange(state *State) *State {
	next := *state
	if g.IntN(15) == 0 {
		next.Blocks = NewBlocks([]ids.Identity{1 + ids.Identity(g.IntN(9))})
		return &next
	}
	policy := newPolicy(fmt.Sprint("p", g.IntN(7)), apiv1.Action(1+g.IntN(3)), g.drawSelector(), g.drawSelector())
	choices := []proto.Message{
		policy, policy,
		&apiv1.Identity{Name: g.drawName(), Attributes: g.drawAttributes(), Blocked: new(g.IntN(8) == 0), PublicKey: deriveKey(fmt.Sprint(g.IntN(5) / 4))},
		&apiv1.Service{Name: g.drawName(), Attributes: g.drawAttributes(), CloseOnSessionExpiry: g.IntN(3) == 0},
		&apiv1.Router{Name: g.drawName(), Attributes: g.drawAttributes()},
		&apiv1.Terminator{Name: g.drawName(), Service: g.drawName(), Router: g.drawName(), Target: "127.0.0.1:1"},
	}
	transaction := store.Put(choices[g.IntN(len(choices))])
	if object := transaction.Puts[0]; g.IntN(8) == 0 {
		transaction = newDeletion(store.ObjectKind(object), store.ObjectName(object))
	}
	// A change that names an absent object is refused, and changes nothing.
	if snapshot, _, err := state.Snapshot.Apply(state.Snapshot.Index()+1, transaction); err == nil {
		next.Snapshot = snapshot
	}
	return &next
}

// openCircuits adds every circuit that state allows, with the index at which it was opened.
func openCircuits(state *State, circuits map[Access]uint64) {
	var terminators []Access
	for egress := range state.Snapshot.Routers() {
		for host := range state.Snapshot.Identities() {
			terminators = append(terminators, Access{Egress: ids.Router(egress.Id), Host: NewParty(&host)})
		}
		for hosted := range state.Snapshot.Terminators() {
			terminators = append(terminators, Access{Egress: ids.Router(egress.Id), Terminator: hosted.Id})
		}
	}
	for client := range state.Snapshot.Identities() {
		for ingress := range state.Snapshot.Routers() {
			for service := range state.Snapshot.Services() {
				for i, access := range terminators {
					access.Client = NewParty(&client)
					access.Client.SessionExpired = i%2 == 0
					access.Ingress = ids.Router(ingress.Id)
					access.Service = ids.Service(service.Id)
					if _, isOpen := circuits[access]; !isOpen && state.Allows(&access) {
						circuits[access] = state.Snapshot.Index()
					}
				}
			}
		}
	}
}

// A sweep checks only its Scope, and sees only some of the states.
func TestEveryChangeThatRefusesAnOpenClosesTheCircuit(t *testing.T) {
	denialCounts := map[policy.Denial]int{}
	for seed := range uint64(30) {
		random := generator{rand.New(rand.NewPCG(seed, 0))}
		state := &State{Snapshot: store.Empty(), Blocks: NewBlocks(nil)}
		swept, circuits := state, map[Access]uint64{}
		for range 250 {
			state = random.drawChange(state)
			openCircuits(state, circuits)
			if random.IntN(3) != 0 {
				continue
			}
			scope := NewScope(swept, state)
			swept = state
			for access, index := range maps.Clone(circuits) {
				recorded := access
				recorded.Index = index
				isClosed := scope.MayContain(access.Client.ID, access.Host.ID, access.Service, access.Ingress, access.Egress) && state.Recheck(&recorded) != Allowed
				denial := state.Check(&access)
				if isClosed != (denial != policy.NotDenied) {
					t.Fatalf("seed=%d index=%d: an open of %+v has denial=%d, but closed=%t", seed, state.Snapshot.Index(), recorded, denial, isClosed)
				}
				if denialCounts[denial]++; isClosed {
					delete(circuits, access)
				}
			}
		}
	}
	for denial := range policy.EgressForbidden + 1 {
		if denialCounts[denial] == 0 && denial != policy.HostSessionExpired {
			t.Errorf("no change caused denial=%d", denial)
		}
	}
}
