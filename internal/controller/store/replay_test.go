package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// drawCommand extends drawTransaction to every kind of object and update, with actors and conditions.
func (g generator) drawCommand(snapshot *Snapshot, timeMs int64) *apiv1.Transaction {
	const issuer, keySet = "https://issuer.example", `{"keys":[{"kty":"OKP","crv":"Ed25519","kid":"%s","x":"11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"}]}`
	name, secret, key := g.drawName(), deriveKey(g.drawName()), deriveKey(g.drawName())
	newUpdate := func(update *apiv1.Update) *apiv1.Transaction {
		return &apiv1.Transaction{Updates: []*apiv1.Update{update}}
	}
	candidates := []*apiv1.Transaction{
		g.drawTransaction(snapshot), g.drawTransaction(snapshot), g.drawTransaction(snapshot),
		Put(&apiv1.Identity{Name: name}),
		Put(&apiv1.Terminator{Name: name, Service: g.drawName(), Router: g.drawName(), Target: "127.0.0.1:80"}),
		Put(&apiv1.HostSettings{Service: g.drawName(), Host: name, Cost: g.Uint32N(3)}),
		Put(&apiv1.TerminatorRecord{ServiceId: 1, HostId: 3, RouterId: 2, Instance: name}),
		Put(&apiv1.Controller{Name: name, Address: "127.0.0.1:1", IssuerKey: deriveKey(fmt.Sprint(timeMs))}),
		Put(&apiv1.ClusterSettings{SessionTtlMs: 5000 + g.Uint32N(3)}),
		Put(&apiv1.EnrollmentToken{SecretHash: secret, TargetKind: identityKind, Target: name, ExpiryMs: timeMs + 3_000_000}),
		Put(&apiv1.EnrollmentKey{Name: name, SecretHash: secret, ExpiryMs: timeMs + 3_000_000, MaxUses: g.Uint32N(3)}),
		Put(&apiv1.OidcProvider{Name: "n0", Issuer: issuer, Audience: "holdfast", Jwks: fmt.Sprintf(keySet, name)}),
		newDelete(dependencyOrder[g.IntN(len(dependencyOrder))], name),
		newEnrollment(g.drawName(), name, g.drawName(), 0),
		newBlock(0, &apiv1.SetFlag{Name: name, Value: g.IntN(2) == 0, DecidedMs: g.Int64N(2) * timeMs}),
		newUpdate(&apiv1.Update{Body: &apiv1.Update_SetDraining{SetDraining: &apiv1.SetFlag{Name: name, Value: g.IntN(2) == 0}}}),
		newUpdate(&apiv1.Update{Body: &apiv1.Update_SetSigningKeys{SetSigningKeys: &apiv1.SetSigningKeys{Controller: name, Keys: []*apiv1.SigningKey{{Id: 1, PublicKey: key}}}}}),
		newUpdate(&apiv1.Update{Body: &apiv1.Update_EnrollStaff{EnrollStaff: &apiv1.EnrollStaff{Name: name, Staff: &apiv1.Staff{Provider: "n0", Subject: "person"}, PublicKey: key}}}),
		newUpdate(&apiv1.Update{Body: &apiv1.Update_SetMappedRole{SetMappedRole: &apiv1.SetMappedRole{IdentityId: snapshot.identities.findID(name), Role: apiv1.Role(g.IntN(3))}}}),
		newUpdate(&apiv1.Update{Body: &apiv1.Update_SetProviderKeys{SetProviderKeys: &apiv1.SetProviderKeys{Provider: "n0", Issuer: issuer, Jwks: fmt.Sprintf(keySet, name)}}}),
	}
	if timeMs == 300*60_000 || timeMs == 301*60_000 {
		return BuildActivation()
	}
	transaction := candidates[g.IntN(len(candidates))]
	if g.IntN(3) == 0 {
		transaction.ExpectedIndex = snapshot.Index() + 1 - g.Uint64N(3)
	}
	if g.IntN(3) == 0 {
		transaction.ActorId, transaction.ActorKey = 1+g.Uint32N(2), deriveKey("admin")
	}
	return transaction
}

func newGenesisReplica(t *testing.T) (*replica.Replica, *Store) {
	t.Helper()
	machine := New()
	state := replica.New("test", 1, machine)
	command, err := EncodeCommand(Put(listWarehouse()...))
	if err == nil {
		err = state.ApplyGenesis(time.UnixMilli(1), command)
	}
	if err != nil {
		t.Fatal(err)
	}
	applyEntries(t, state, nil)
	return state, machine
}

// applyEntries applies one batch, and returns the text of its outcomes.
func applyEntries(t *testing.T, state *replica.Replica, entries []*peerv1.Entry) (outcomes []string) {
	t.Helper()
	report, err := state.Apply(entries)
	if err != nil {
		t.Fatal(err)
	}
	for _, outcome := range report.Outcomes {
		outcomes = append(outcomes, fmt.Sprintf("%+v", outcome))
	}
	return outcomes
}

func encodeReplica(t *testing.T, state *replica.Replica) []byte {
	t.Helper()
	var encoded bytes.Buffer
	if err := state.Capture().Encode(&encoded); err != nil {
		t.Fatal(err)
	}
	return encoded.Bytes()
}

// drawEntry returns the successor of previous: a write, an abort, a repeat, or the start of a term or a cluster epoch.
func (g generator) drawEntry(snapshot *Snapshot, previous *peerv1.Entry, ordinal int) *peerv1.Entry {
	entry := &peerv1.Entry{Index: previous.Index + 1, Term: previous.Term}
	proposal := &peerv1.Proposal{RequestId: fmt.Sprint(ordinal - g.IntN(20)/19), TimeMs: int64(ordinal+1) * 60_000, OriginId: 1}
	switch draw := g.IntN(200); {
	case draw == 0:
		entry.Type, entry.PreviousIndex = peerv1.EntryType_ENTRY_TYPE_EPOCH, previous.Index
		entry.Index = (previous.Index>>epochShift + 1) << epochShift
	case draw < 20:
		entry.Term++
	default:
		command, err := EncodeCommand(g.drawCommand(snapshot, proposal.TimeMs))
		proposal.Command, proposal.Abort = command, err != nil || draw < 25
		entry.Data, _ = proposal.MarshalVT()
	}
	return entry
}

func TestOutcomesDependOnlyOnTheLog(t *testing.T) {
	var isKindWritten [kindCount]bool
	for seed := range uint64(12) {
		g := generator{rand.New(rand.NewPCG(seed, 1))}
		// live applies each entry by itself. batched applies random batches, and restarts from snapshots.
		live, liveStore := newGenesisReplica(t)
		batched, batchedStore := newGenesisReplica(t)
		previous := &peerv1.Entry{Index: 1, Term: 1}
		for ordinal := 0; ordinal < 600; {
			var batch []*peerv1.Entry
			var expected []string
			for range 1 + g.IntN(12) {
				previous = g.drawEntry(liveStore.Current(), previous, ordinal)
				batch, ordinal = append(batch, previous), ordinal+1
				expected = append(expected, applyEntries(t, live, batch[len(batch)-1:])...)
			}
			for i, outcome := range applyEntries(t, batched, batch) {
				if outcome != expected[i] {
					t.Fatalf("seed=%d: outcome in a batch = %s, expected %s", seed, outcome, expected[i])
				}
			}
			encoded := encodeReplica(t, batched)
			if !bytes.Equal(encoded, encodeReplica(t, live)) {
				t.Fatalf("seed=%d: the states differ at index=%d", seed, previous.Index)
			}
			if g.IntN(4) == 0 {
				batchedStore = New()
				batched = replica.New("test", 1, batchedStore)
				if _, err := batched.Restore(bytes.NewReader(encoded)); err != nil {
					t.Fatal(err)
				}
			}
			if batchedStore.StateHash() != liveStore.StateHash() {
				t.Fatalf("seed=%d: equal states have different hashes at index=%d", seed, previous.Index)
			}
		}
		for _, kind := range dependencyOrder {
			isKindWritten[kind] = isKindWritten[kind] || liveStore.Current().Version(kind) > 1
		}
	}
	for _, kind := range dependencyOrder {
		if !isKindWritten[kind] {
			t.Errorf("no log changed an object of kind %s", KindName(kind))
		}
	}
}
