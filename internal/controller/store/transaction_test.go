package store

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestLookups(t *testing.T) {
	f := newWarehouse(t)
	scanner := f.findIdentity("scanner")
	for description, holds := range map[string]bool{
		"attributes are sorted":   slices.Equal(scanner.Attributes, []string{"scanner", "site-1"}),
		"the key matches":         scanner.HasKey(deriveKey("scanner")) && !scanner.HasKey(deriveKey("admin")),
		"no key matches no key":   !f.findIdentity("host").HasKey(make([]byte, keySize)) && !f.findIdentity("host").HasKey(nil),
		"dial follows policy":     f.CanDial(2, 1) && !f.CanDial(2, 2) && !f.CanDial(3, 1),
		"bind follows policy":     f.CanBind(3, 1) && !f.CanBind(2, 1),
		"absent IDs are denied":   f.CanUseRouter(2, 2) && !f.CanUseRouter(9, 2) && !f.CanUseRouter(2, 9) && !f.CanUseRouter(0, 0),
		"uplinks are resolved":    slices.Equal(f.RouterByName("edge").UplinkIds, []uint32{1}),
		"host settings are found": f.HostSettings(1, 3).GetCost() == 7 && f.HostSettings(2, 3) == nil,
		"the record is found":     f.HasTerminatorRecord(1, 3, 2, "a") && !f.HasTerminatorRecord(1, 3, 2, "b"),
		"signing keys are found":  f.SigningKey(1, 1) != nil && f.SigningKey(1, 2) == nil && f.SigningKey(2, 1) == nil,
		"limits have defaults":    f.SessionTTL() == 10*time.Minute && f.MaxIsolation() == 10*time.Minute,
	} {
		if !holds {
			t.Errorf("expected that %s", description)
		}
	}
}

func TestDialPathDoesNotAllocate(t *testing.T) {
	f := newWarehouse(t)
	f.apply(Put(newPolicy("site", dial, &apiv1.Selector{AllOf: []string{"scanner", "site-1"}}, selectNames("payroll"))))
	f.View(2)
	if count := testing.AllocsPerRun(100, func() {
		identity, _ := f.Identity(2)
		service := ids.Service(f.ServiceByName("payroll").Id)
		if !f.CanDial(identity.ID, service) || f.CanBind(identity.ID, service) || !f.CanUseRouter(identity.ID, 2) || f.View(2) == nil || f.SessionTTL() == 0 {
			t.Error("unexpected decision")
		}
	}); count != 0 {
		t.Errorf("allocation count = %v, expected 0", count)
	}
}

func TestReapplyKeepsIDsKeysAndFlags(t *testing.T) {
	f := newWarehouse(t)
	if result := f.apply(Put(listWarehouse()...)); int(result.UnchangedCount) != len(listWarehouse()) || f.Version(identityKind) != 1 {
		t.Errorf("result = %v, expected no change", result)
	}
	f.apply(newBlock(1, &apiv1.SetFlag{Name: "scanner", Value: true}))
	f.apply(&apiv1.Transaction{Updates: []*apiv1.Update{{Body: &apiv1.Update_SetDraining{SetDraining: &apiv1.SetFlag{Name: "edge", Value: true}}}}})
	f.apply(Put(&apiv1.Identity{Name: "scanner", Attributes: []string{"scanner"}}, &apiv1.Router{Name: "edge"}, &apiv1.Controller{Name: "c1", Address: "a:2"}))
	if scanner := f.findIdentity("scanner"); scanner.ID != 2 || !scanner.Blocked || !scanner.HasKey(deriveKey("scanner")) || scanner.KeyIndex != 1 || len(scanner.Attributes) != 1 {
		t.Errorf("scanner = %+v", scanner)
	}
	if f.CanDial(2, 1) || f.View(2) != nil || !f.Router(2).GetDraining() || f.SigningKey(1, 1) == nil {
		t.Error("a put dropped a block, a drain or a signing key")
	}
}

func TestRefusals(t *testing.T) {
	f := newWarehouse(t)
	const invalid = apierror.InvalidArgument
	valid := &apiv1.Identity{Name: "valid"}
	for name, testCase := range map[string]struct {
		transaction *apiv1.Transaction
		code        apierror.Code
		text        string
	}{
		"dangling identity":    {Put(valid, newPolicy("p", dial, selectNames("nobody"), selectAll())), invalid, `identity "nobody" does not exist`},
		"dangling router":      {Put(&apiv1.Terminator{Name: "t", Service: "wms", Router: "r", Target: "a:1"}), invalid, `router "r" does not exist`},
		"empty selector":       {Put(newPolicy("p", dial, &apiv1.Selector{}, selectAll())), invalid, "identities is empty"},
		"ambiguous selector":   {Put(newPolicy("p", dial, selectAll(), &apiv1.Selector{All: true, AnyOf: []string{"a"}})), invalid, "exactly one"},
		"unknown action":       {Put(newPolicy("p", 9, selectAll(), selectAll())), invalid, "action must be"},
		"duplicate":            {Put(valid, valid), invalid, "duplicate"},
		"control character":    {Put(&apiv1.Service{Name: "a\nb"}), invalid, `has '\n'`},
		"bidirectional mark":   {Put(&apiv1.Service{Name: "a\u202eb"}), invalid, "at byte 1"},
		"formula":              {Put(&apiv1.Service{Name: "=1+1"}), invalid, "at byte 0"},
		"long name":            {Put(&apiv1.Service{Name: strings.Repeat("a", 129)}), invalid, "limit is 128"},
		"short key":            {Put(&apiv1.Identity{Name: "a", PublicKey: []byte{1}}), invalid, "expected 32"},
		"no body":              {&apiv1.Transaction{Puts: []*apiv1.Object{{}}}, invalid, "no body"},
		"limit too high":       {Put(&apiv1.ClusterSettings{SessionTtlMs: 600_001}), invalid, "outside the range"},
		"limit too low":        {Put(&apiv1.ClusterSettings{MaxIsolationMs: 4_999}), invalid, "outside the range"},
		"new cluster ID":       {Put(&apiv1.ClusterSettings{ClusterId: "other"}), invalid, "cannot change"},
		"delete last admin":    {newDelete(identityKind, "admin"), invalid, "no enrolled, unblocked admin"},
		"block last admin":     {newBlock(1, &apiv1.SetFlag{Name: "admin", Value: true}), invalid, "no enrolled, unblocked admin"},
		"unenrolled successor": {Put(&apiv1.Identity{Name: "admin", Admin: new(false)}, &apiv1.Identity{Name: "b", Admin: new(true)}), invalid, "no enrolled"},
		"last controller":      {newDelete(apiv1.Kind_KIND_CONTROLLER, "c1"), invalid, "last controller"},
		"edge as uplink":       {Put(&apiv1.Router{Name: "r", Uplinks: []string{"edge"}}), invalid, "not a transit router"},
		"demoted uplink":       {Put(&apiv1.Router{Name: "transit"}), invalid, "must remain a transit router"},
		"empty prune":          {&apiv1.Transaction{Prune: true}, invalid, "at least one object"},
		"absent object":        {newDelete(serviceKind, "absent"), apierror.NotFound, "absent"},
		"block of another ID":  {newBlock(1, &apiv1.SetFlag{Name: "scanner", Value: true, Id: 9}), apierror.NotFound, "scanner"},
		"used ID":              {Put(&apiv1.Identity{Name: "a", Id: 3}), apierror.Conflict, "in use"},
		"ID chosen twice":      {Put(&apiv1.Identity{Name: "a", Id: 9}, &apiv1.Identity{Name: "b", Id: 9}), apierror.Conflict, "in use"},
		"exhausted IDs":        {Put(&apiv1.Identity{Name: "a", Id: math.MaxUint32}, valid), apierror.Conflict, "every ID"},
		"future index":         {&apiv1.Transaction{ExpectedIndex: 2}, apierror.Conflict, "expected_index=2"},
		"actor is no admin":    {&apiv1.Transaction{ActorId: 2, ActorKey: deriveKey("scanner")}, apierror.PermissionDenied, "id=2"},
		"actor has an old key": {&apiv1.Transaction{ActorId: 1, ActorKey: deriveKey("old")}, apierror.PermissionDenied, "id=1"},
	} {
		t.Run(name, func(t *testing.T) {
			(&fixture{f.Snapshot, t}).expectRefusal(testCase.transaction, testCase.code, testCase.text)
		})
	}
	f.apply(&apiv1.Transaction{ActorId: 1, ActorKey: deriveKey("admin")})
}

func TestExpectedIndexIgnoresTerminatorRecords(t *testing.T) {
	f := newWarehouse(t)
	f.apply(Put(&apiv1.TerminatorRecord{ServiceId: 1, HostId: 3, RouterId: 1}))
	transaction := Put(&apiv1.Service{Name: "new"})
	transaction.ExpectedIndex = 1
	f.apply(transaction)
	f.expectRefusal(transaction, apierror.Conflict, "changed at index=3")
}

func TestStaleTerminatorRecordsAreSkipped(t *testing.T) {
	f := newWarehouse(t)
	allowed := &apiv1.TerminatorRecord{ServiceId: 1, HostId: 3, RouterId: 1}
	result := f.apply(Put(allowed, allowed, &apiv1.TerminatorRecord{ServiceId: 1, HostId: 2, RouterId: 1}, &apiv1.TerminatorRecord{ServiceId: 1, HostId: 3, RouterId: 9}))
	if result.CreatedCount != 1 || f.Count(apiv1.Kind_KIND_TERMINATOR_RECORD) != 2 {
		t.Errorf("result = %v, expected one new record", result)
	}
}

func TestDeleteRemovesReferences(t *testing.T) {
	f := newWarehouse(t)
	f.apply(Put(newPolicy("both", dial, selectNames("host", "scanner"), selectNames("payroll"))))
	f.apply(newDelete(identityKind, "host"))
	f.expectNames(policyKind, "both dial-warehouse routers")
	f.expectNames(apiv1.Kind_KIND_HOST_SETTINGS, "")
	f.expectNames(apiv1.Kind_KIND_TERMINATOR_RECORD, "")
	f.apply(Put(&apiv1.Identity{Name: "host"}))
	if host := f.findIdentity("host"); host.ID != 4 || f.CanDial(host.ID, 2) || !f.CanDial(2, 2) {
		t.Errorf("recreated host id=%d inherited an ID or access, or scanner lost access", host.ID)
	}
	f.apply(newDelete(routerKind, "transit"))
	if edge := f.RouterByName("edge"); len(edge.Uplinks)+len(edge.UplinkIds) != 0 {
		t.Errorf("edge = %v, expected no uplinks", edge)
	}
	f.apply(newDelete(serviceKind, "payroll"))
	f.expectNames(apiv1.Kind_KIND_TERMINATOR, "")
	f.expectNames(policyKind, "dial-warehouse routers")
}

func TestPrune(t *testing.T) {
	f := newWarehouse(t)
	transaction := Put(&apiv1.Identity{Name: "scanner"}, &apiv1.Service{Name: "wms"}, newPolicy("bind-wms", bind, selectNames("host"), selectNames("wms")))
	transaction.Prune = true
	f.expectRefusal(transaction, apierror.InvalidArgument, `identity "host" does not exist`)

	transaction.Puts = transaction.Puts[:2]
	f.apply(transaction)
	f.expectNames(identityKind, "admin scanner")
	f.expectNames(serviceKind, "wms")
	f.expectNames(policyKind, "routers")
	f.expectNames(routerKind, "edge transit")
	f.expectNames(apiv1.Kind_KIND_CONTROLLER, "c1")

	transaction = Put(&apiv1.Identity{Name: "root", Admin: new(true), PublicKey: deriveKey("root")}, &apiv1.Router{Name: "edge"}, newPolicy("edge", useRouter, selectAll(), selectNames("edge")))
	transaction.Prune = true
	f.apply(transaction)
	f.expectNames(identityKind, "root")
	f.expectNames(policyKind, "edge")
	f.expectNames(routerKind, "edge")
}

func TestDryRunListsChanges(t *testing.T) {
	f := newWarehouse(t)
	transaction := Put(&apiv1.Identity{Name: "new"}, &apiv1.Identity{Name: "host"}, &apiv1.Service{Name: "wms"})
	transaction.Deletes = newDelete(serviceKind, "payroll").Deletes
	result, err := f.DryRun(transaction)
	if err != nil {
		t.Fatal(err)
	}
	summary := fmt.Sprint(result.CreatedCount, result.UpdatedCount, result.DeletedCount, result.UnchangedCount)
	for _, change := range result.Changes {
		summary += fmt.Sprintf(" %s:%t,%t", change.Name, change.Before != nil, change.After != nil)
	}
	if expected := "1 1 2 1 new:false,true payroll:true,false wms:true,true payroll-1:true,false"; summary != expected {
		t.Errorf("summary = %q, expected %q", summary, expected)
	}
	f.expectNames(serviceKind, "payroll wms")
}

func TestNewEpochSkipsTheIDsOfALostTail(t *testing.T) {
	backup := newWarehouse(t).Snapshot
	assigned := map[ids.Identity]bool{}
	create := func(from *Snapshot, index uint64) *Snapshot {
		next, _, err := from.Apply(index, Put(&apiv1.Identity{Name: fmt.Sprint("at-", index)}))
		if err != nil {
			t.Fatal(err)
		}
		id := ids.Identity(next.LastID(identityKind))
		if _, found := next.Identity(id); !found || assigned[id] {
			t.Errorf("id=%d at index=%d is absent or reused", id, index)
		}
		assigned[id] = true
		return next
	}
	lostTail := create(backup, 2)
	create(lostTail, 3)
	create(create(lostTail, 1<<40), 1<<40+1)
	create(create(backup, 2<<40), 2<<40+1)
}

func TestLateBlockLosesToALaterUnblock(t *testing.T) {
	f := newWarehouse(t)
	f.apply(newBlock(200, &apiv1.SetFlag{Name: "scanner"}))
	for _, decidedMs := range []int64{200, 201} {
		f.apply(newBlock(300, &apiv1.SetFlag{Name: "scanner", Value: true, DecidedMs: decidedMs}))
		if blocked := f.findIdentity("scanner").Blocked; blocked != (decidedMs > 200) {
			t.Errorf("decided_ms=%d: blocked = %t", decidedMs, blocked)
		}
	}
}

func TestRemovedControllerCannotReturnWithItsIssuer(t *testing.T) {
	f := newWarehouse(t)
	second := Put(&apiv1.Controller{Name: "c2", Address: "a:2", IssuerKey: []byte("issuer-2")})
	f.apply(second)
	f.apply(newDelete(apiv1.Kind_KIND_CONTROLLER, "c2"))
	f.apply(Put(&apiv1.ClusterSettings{SessionTtlMs: 5000}))
	f.expectRefusal(second, apierror.InvalidArgument, "revoked")
	if f.IsIssuerRevoked([]byte("issuer-1")) || f.SessionTTL() != MinLimit {
		t.Errorf("settings = %v", f.Settings())
	}
}

func TestListPaginates(t *testing.T) {
	f := newWarehouse(t)
	f.apply(Put(&apiv1.Identity{Name: "s"}, &apiv1.Identity{Name: "s-2"}, &apiv1.Identity{Name: "s-1"}, &apiv1.Identity{Name: "t"}))
	for options, expected := range map[ListOptions]string{
		{Limit: 2}:               "admin host true",
		{After: "r", Limit: 2}:   "s s-1 true",
		{After: "s-1", Limit: 3}: "s-2 scanner t false",
		{After: "s"}:             "s-1 s-2 scanner t false",
		{After: "t"}:             " false",
	} {
		objects, more := f.List(identityKind, options)
		if page := fmt.Sprint(joinNames(objects), " ", more); page != expected {
			t.Errorf("List(%+v) = %q, expected %q", options, page, expected)
		}
	}
}

func TestAssertionsGateTheTransaction(t *testing.T) {
	f := newWarehouse(t)
	f.apply(Put(&apiv1.Identity{Name: "twin", Attributes: []string{"scanner", "site-1"}}))
	withAssertion := func(transaction *apiv1.Transaction, allow bool, identities *apiv1.Selector, service string) *apiv1.Transaction {
		transaction.Assertions = []*apiv1.Assertion{{Name: "a", Allow: allow, Action: dial, Identities: identities, Services: selectNames(service), Source: "f:3"}}
		return transaction
	}
	f.apply(withAssertion(Put(), true, selectAny("scanner"), "wms"))
	f.apply(withAssertion(Put(), false, selectAll(), "payroll"))
	f.expectRefusal(withAssertion(Put(newPolicy("leak", dial, selectNames("twin"), selectAll())), false, selectAny("scanner"), "payroll"),
		apierror.InvalidArgument, `f:3: assertion "a": expected deny, but policy "leak" grants dial on service "payroll" to identity "twin"`)
	f.expectRefusal(withAssertion(newDelete(policyKind, "dial-warehouse"), true, selectNames("scanner"), "wms"), apierror.InvalidArgument, "expected allow")
	f.expectRefusal(withAssertion(Put(), false, selectAny("misspelled"), "wms"), apierror.InvalidArgument, "checks nothing")
}

func TestRevocationsAreNarrow(t *testing.T) {
	base := newWarehouse(t).Snapshot
	for name, testCase := range map[string]struct {
		transaction *apiv1.Transaction
		expected    string
	}{
		"creation":        {Put(&apiv1.Identity{Name: "a"}, &apiv1.Service{Name: "a"}, &apiv1.Router{Name: "a"}, newPolicy("a", dial, selectAll(), selectAll())), "{false [] [] [] [] <nil>}"},
		"first key":       {Put(&apiv1.Identity{Name: "host", PublicKey: deriveKey("host")}), "{false [] [] [] [] <nil>}"},
		"added attribute": {Put(&apiv1.Identity{Name: "scanner", Attributes: []string{"scanner", "site-1", "x"}}), "{false [] [] [] [] <nil>}"},
		"widened policy":  {Put(newPolicy("dial-warehouse", dial, selectAny("scanner", "x"), selectAll())), "{false [] [] [] [] <nil>}"},
		"replaced key":    {Put(&apiv1.Identity{Name: "scanner", Attributes: []string{"scanner", "site-1"}, PublicKey: deriveKey("x")}), "{false [2] [2] [] [] <nil>}"},
		"dial policy":     {newDelete(policyKind, "dial-warehouse"), "{false [] [] [1] [] <nil>}"},
		"named policy":    {newDelete(policyKind, "bind-wms"), "{false [3] [] [] [] <nil>}"},
		"terminator":      {newDelete(apiv1.Kind_KIND_TERMINATOR, "payroll-1"), "{false [] [] [2] [] <nil>}"},
		"router policy":   {newDelete(policyKind, "routers"), "{true [] [] [] [] <nil>}"},
	} {
		f := &fixture{base, t}
		f.apply(testCase.transaction)
		revocations := f.RevocationsSince(base.Index())
		var disabled []uint32
		for _, removal := range slices.Concat(f.RemovalsSince(base.Index())...) {
			if removal == (Removal{Identity: removal.Identity}) {
				disabled = append(disabled, uint32(removal.Identity))
			}
		}
		text := fmt.Sprintf("{%v %v %v %v %v %v}", revocations.All, revocations.Identities, disabled, revocations.Services, revocations.Routers, revocations.Lost)
		if text != testCase.expected || revocations.IsEmpty() != (f.AccessVersion() == base.AccessVersion()) {
			t.Errorf("%s: revocations = %s with access version %d, expected %s", name, text, f.AccessVersion(), testCase.expected)
		}
	}
}
