package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func applyCommand(t *testing.T, store *Store, index uint64, transaction *apiv1.Transaction) *apiv1.TransactionResult {
	t.Helper()
	command, err := EncodeCommand(transaction)
	if err != nil {
		t.Fatal(err)
	}
	encoded, err := store.Apply(index, time.UnixMilli(1), command)
	if err != nil {
		t.Fatal(err)
	}
	result, err := DecodeResult(encoded)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestOnlyPublishExposesWrites(t *testing.T) {
	store := New()
	changed := store.Changed()
	result := applyCommand(t, store, 1, Put(listWarehouse()...))
	if int(result.CreatedCount) != len(listWarehouse()) || store.Current().Count(identityKind) != 0 || len(store.Controllers()) != 1 {
		t.Errorf("result = %v, controllers = %v", result, store.Controllers())
	}
	write := store.Capture()
	applyCommand(t, store, 2, Put(&apiv1.Controller{Name: "c2", Address: "a:1"}))
	store.Publish(5)
	<-changed
	if store.Current().Index() != 5 || len(store.Controllers()) != 2 {
		t.Errorf("index = %d, controllers = %v", store.Current().Index(), store.Controllers())
	}
	var captured bytes.Buffer
	if err := errors.Join(write(&captured), store.Restore(&captured)); err != nil || len(store.Controllers()) != 1 || store.Current().Index() != 5 {
		t.Errorf("after Restore: error = %v, controllers = %v", err, store.Controllers())
	}
}

func TestUnknownCommandFormatIsNoRefusal(t *testing.T) {
	_, err := New().Apply(1, time.Time{}, []byte{commandFormat + 1})
	if _, isRefusal := errors.AsType[*apierror.Error](err); err == nil || isRefusal {
		t.Errorf("error = %v, expected an error without a code", err)
	}
}

func TestReadersSeeWholeTransactions(t *testing.T) {
	const writeCount = 300
	store := New()
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for count := 0; count < writeCount; {
				changed, snapshot := store.Changed(), store.Current()
				count = snapshot.Count(identityKind)
				identity, _ := snapshot.IdentityByName(fmt.Sprint("n", count))
				if count != snapshot.Count(policyKind) || count > 0 && len(snapshot.View(identity.ID).ServiceIDs) == 0 {
					t.Errorf("index=%d shows part of a transaction", snapshot.Index())
				}
				if _, err := snapshot.DryRun(Put(&apiv1.Identity{Name: "dry"}, newPolicy("dry", dial, selectAny("a"), selectAll()))); err != nil {
					t.Error(err)
				}
				if count < writeCount {
					<-changed
				}
			}
		})
	}
	for index := uint64(1); index <= writeCount; index++ {
		name := fmt.Sprint("n", index)
		applyCommand(t, store, index, Put(&apiv1.Identity{Name: name, Attributes: []string{name}}, &apiv1.Service{Name: name}, newPolicy(name, dial, selectAny(name), selectNames(name))))
		store.Publish(index)
	}
	readers.Wait()
}

func TestDamagedStreamIsRefused(t *testing.T) {
	encoded := encodeSnapshot(t, newWarehouse(t).Snapshot)
	if restored, err := ReadSnapshot(bytes.NewReader(encoded)); err != nil || !bytes.Equal(encodeSnapshot(t, restored), encoded) {
		t.Fatalf("the intact stream did not round-trip: %v", err)
	}
	for offset := range encoded {
		flipped := slices.Clone(encoded)
		flipped[offset] ^= 1 << (offset % 8)
		for name, damaged := range map[string][]byte{"bit flip": flipped, "truncation": encoded[:offset], "suffix": slices.Concat(encoded, encoded[offset:])} {
			if _, err := ReadSnapshot(bytes.NewReader(damaged)); err == nil {
				t.Fatalf("%s at offset=%d was accepted", name, offset)
			}
		}
	}
}

// FuzzApply checks that no command panics, and that every reachable state survives a snapshot stream.
func FuzzApply(f *testing.F) {
	base := newWarehouse(f)
	base.apply(Put(newToken("a", identityKind, "host"), &apiv1.EnrollmentKey{Name: "b", SecretHash: deriveKey("b"), ExpiryMs: testExpiryMs}))
	for _, transaction := range []*apiv1.Transaction{
		Put(listWarehouse()...), newDelete(identityKind, "host"), newEnrollment("a", "", "a", 1), newEnrollment("b", "b", "b", 1),
		newBlock(1, &apiv1.SetFlag{Name: "host"}), {Prune: true, Puts: Put(&apiv1.Router{Name: "edge"}).Puts},
		{Assertions: []*apiv1.Assertion{{Name: "a", Action: dial, Identities: selectAll(), Services: selectNames("payroll")}}},
	} {
		f.Add(encodeMessage(transaction))
	}
	f.Fuzz(func(t *testing.T, command []byte) {
		store := New()
		store.working = base.Snapshot
		if _, err := store.Apply(9, time.UnixMilli(1), command); err != nil {
			return
		}
		encoded := encodeSnapshot(t, store.working)
		if restored, err := ReadSnapshot(bytes.NewReader(encoded)); err != nil || !bytes.Equal(encodeSnapshot(t, restored), encoded) {
			t.Fatalf("the state did not round-trip: %v", err)
		}
	})
}

// Snapshot.Apply never edits in place, so it is the reference for Store.Apply.
func TestInPlaceEditsMatchCopiesAndLeaveSharedStatesIntact(t *testing.T) {
	random, store, reference := rand.New(rand.NewPCG(1, 2)), New(), Empty()
	var checks []func()
	for index := uint64(1); index <= 3000; index++ {
		name := fmt.Sprint("n", random.IntN(1500))
		identity := &apiv1.Identity{Name: name, Attributes: []string{fmt.Sprint("a", random.IntN(50))}}
		transaction := Put(identity)
		switch random.IntN(12) {
		case 0:
			transaction = newDelete(identityKind, name)
		case 1:
			identity.Id = 1
		case 2:
			identity.Staff = &apiv1.Staff{Provider: "absent", Subject: "s"}
		case 3:
			transaction = Put(identity, newPolicy("dangling", dial, selectNames("absent"), selectAll()))
		}
		transaction.TimeMs = 1
		next, expectedResult, expectedErr := reference.Apply(index, transaction)
		result, err := store.Apply(index, time.UnixMilli(1), EncodeValidCommand(transaction))
		if fmt.Sprint(err) != fmt.Sprint(expectedErr) || err == nil && !bytes.Equal(result, encodeMessage(expectedResult)) {
			t.Fatalf("index=%d: result=%x error=%v, expected %v and %v", index, result, err, expectedResult, expectedErr)
		}
		if err != nil {
			continue
		}
		reference = next
		var write func(io.Writer) error
		switch random.IntN(40) {
		case 0:
			write = store.Capture()
		case 1:
			store.Publish(index)
			write = (&Store{working: store.Current()}).Capture()
		default:
			continue
		}
		checks = append(checks, func() {
			var actual bytes.Buffer
			if err := write(&actual); err != nil || !bytes.Equal(actual.Bytes(), encodeSnapshot(t, next)) {
				t.Fatalf("the state shared at index=%d differs from the reference: error=%v", index, err)
			}
		})
	}
	for _, check := range checks {
		check()
	}
}
