package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	identityKind = apiv1.Kind_KIND_IDENTITY
	serviceKind  = apiv1.Kind_KIND_SERVICE
	policyKind   = apiv1.Kind_KIND_POLICY
	routerKind   = apiv1.Kind_KIND_ROUTER
	dial         = apiv1.Action_ACTION_DIAL
	bind         = apiv1.Action_ACTION_BIND
	useRouter    = apiv1.Action_ACTION_USE_ROUTER
)

// fixture is a snapshot that each successful apply replaces.
type fixture struct {
	*Snapshot
	t testing.TB
}

func deriveKey(label string) []byte {
	digest := sha256.Sum256([]byte(label))
	return digest[:]
}

func selectNames(names ...string) *apiv1.Selector    { return &apiv1.Selector{Names: names} }
func selectAny(attributes ...string) *apiv1.Selector { return &apiv1.Selector{AnyOf: attributes} }
func selectAll() *apiv1.Selector                     { return &apiv1.Selector{All: true} }

func newPolicy(name string, action apiv1.Action, identities, targets *apiv1.Selector) *apiv1.Policy {
	if action == useRouter {
		return &apiv1.Policy{Name: name, Action: action, Identities: identities, Routers: targets}
	}
	return &apiv1.Policy{Name: name, Action: action, Identities: identities, Services: targets}
}

func newDelete(kind apiv1.Kind, name string) *apiv1.Transaction {
	return &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: kind, Name: name}}}
}

func newBlock(timeMs int64, flag *apiv1.SetFlag) *apiv1.Transaction {
	return &apiv1.Transaction{TimeMs: timeMs, Updates: []*apiv1.Update{{Body: &apiv1.Update_SetBlocked{SetBlocked: flag}}}}
}

// listWarehouse gives scanner, host, wms and edge the IDs 2, 3, 1 and 2.
func listWarehouse() []proto.Message {
	return []proto.Message{
		newPolicy("dial-warehouse", dial, selectAny("scanner"), selectAny("warehouse")),
		newPolicy("bind-wms", bind, selectNames("host"), selectNames("wms")),
		newPolicy("routers", useRouter, selectAll(), selectAll()),
		&apiv1.Identity{Name: "admin", Admin: new(true), PublicKey: deriveKey("admin")},
		&apiv1.Identity{Name: "scanner", Attributes: []string{"site-1", "scanner"}, PublicKey: deriveKey("scanner")},
		&apiv1.Identity{Name: "host"},
		&apiv1.Service{Name: "wms", Attributes: []string{"warehouse"}},
		&apiv1.Service{Name: "payroll"},
		&apiv1.Router{Name: "edge", Uplinks: []string{"transit"}},
		&apiv1.Router{Name: "transit", Transit: true},
		&apiv1.Terminator{Name: "payroll-1", Service: "payroll", Router: "edge", Target: "127.0.0.1:80"},
		&apiv1.HostSettings{Service: "wms", Host: "host", Cost: 7},
		&apiv1.TerminatorRecord{ServiceId: 1, HostId: 3, RouterId: 2, Instance: "a"},
		&apiv1.Controller{Name: "c1", Address: "127.0.0.1:1", IssuerKey: []byte("issuer-1"), SigningKeys: []*apiv1.SigningKey{{Id: 1, PublicKey: deriveKey("signing")}}},
		&apiv1.ClusterSettings{ClusterId: "test"},
	}
}

func newWarehouse(t testing.TB) *fixture {
	f := &fixture{Empty(), t}
	f.apply(Put(listWarehouse()...))
	return f
}

func (f *fixture) apply(transaction *apiv1.Transaction) *apiv1.TransactionResult {
	f.t.Helper()
	next, result, err := f.Apply(f.Index()+1, transaction)
	if err != nil {
		f.t.Fatalf("Apply: %v", err)
	}
	f.Snapshot = next
	return result
}

// expectRefusal also checks that the failed transaction left the snapshot unmodified.
func (f *fixture) expectRefusal(transaction *apiv1.Transaction, code apierror.Code, text string) {
	f.t.Helper()
	before := encodeSnapshot(f.t, f.Snapshot)
	if _, _, err := f.Apply(f.Index()+1, transaction); !errors.Is(err, code) || !strings.Contains(err.Error(), text) {
		f.t.Errorf("error = %v, expected %v with %q", err, code, text)
	}
	if !bytes.Equal(before, encodeSnapshot(f.t, f.Snapshot)) {
		f.t.Error("a refused transaction modified the snapshot")
	}
}

func (f *fixture) findIdentity(name string) Identity {
	f.t.Helper()
	identity, found := f.IdentityByName(name)
	if !found {
		f.t.Fatalf("identity %q is absent", name)
	}
	return identity
}

func (f *fixture) expectNames(kind apiv1.Kind, expected string) {
	f.t.Helper()
	objects, _ := f.List(kind, ListOptions{})
	if names := joinNames(objects); names != expected {
		f.t.Errorf("%s names = %q, expected %q", KindName(kind), names, expected)
	}
}

func joinNames(objects []*apiv1.Object) string {
	var names []string
	for _, object := range objects {
		names = append(names, ObjectName(object))
	}
	return strings.Join(names, " ")
}

func encodeSnapshot(t testing.TB, snapshot *Snapshot) []byte {
	t.Helper()
	var buffer bytes.Buffer
	if count, err := snapshot.WriteTo(&buffer); err != nil || count != int64(buffer.Len()) {
		t.Fatalf("WriteTo = %d, %v for %d bytes", count, err, buffer.Len())
	}
	return buffer.Bytes()
}
