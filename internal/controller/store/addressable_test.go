package store

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestAddressableIsRefusedUntilEveryControllerKnowsIt(t *testing.T) {
	f := newWarehouse(t)
	f.deactivate()
	service := &apiv1.Service{Name: "ssh", Addressable: true}
	if _, _, err := f.DryRunPrepared(Put(service)); apierror.CodeOf(err) != apierror.InvalidArgument {
		t.Errorf("error=%v before revision 3, expected INVALID_ARGUMENT", err)
	}
	f.apply(BuildActivation())
	f.apply(Put(service))
}

func TestAddressableServiceHasNoTerminatorsOrRecords(t *testing.T) {
	f := newWarehouse(t)
	f.apply(BuildActivation())
	ordinary, addressable := &apiv1.Service{Name: "ssh"}, &apiv1.Service{Name: "ssh", Addressable: true}
	terminator := &apiv1.Terminator{Name: "bastion", Service: "ssh", Router: "site", Target: "10.0.0.1:22"}
	f.apply(Put(ordinary, terminator, &apiv1.Router{Name: "site"}, &apiv1.Identity{Name: "handheld", PublicKey: deriveKey("handheld")},
		newPolicy("handheld-binds", apiv1.Action_ACTION_BIND, selectNames("handheld"), selectNames("ssh"))))
	service, host, router := f.ServiceByName("ssh").Id, f.findIdentity("handheld").ID, f.RouterByName("site").Id
	expectRecord := func(expected bool) {
		t.Helper()
		if actual := f.HasTerminatorRecord(ids.Service(service), host, ids.Router(router), ""); actual != expected {
			t.Errorf("has_record=%t, expected %t", actual, expected)
		}
	}
	record := &apiv1.TerminatorRecord{ServiceId: service, HostId: uint32(host), RouterId: router}
	f.apply(Put(record))
	expectRecord(true)
	f.expectRefusal(Put(addressable), apierror.InvalidArgument, `terminator "bastion" cannot serve`)
	f.apply(newDelete(apiv1.Kind_KIND_TERMINATOR, "bastion"))
	f.apply(Put(addressable))
	expectRecord(false)
	f.apply(Put(record))
	expectRecord(false)
	f.expectRefusal(Put(terminator), apierror.InvalidArgument, `terminator "bastion" cannot serve`)
}

func TestFindHostOmitsNamesThatDNSChanges(t *testing.T) {
	f := newWarehouse(t)
	f.apply(BuildActivation())
	f.apply(Put(&apiv1.Service{Name: "labels", Addressable: true}, newPolicy("all-bind", apiv1.Action_ACTION_BIND, selectAll(), selectNames("labels"))))
	for name, expected := range map[string]bool{"label-1": true, "Label-1": false, "ｌabel-1": false, "büro": true, "bu\u0308ro": false, "Ann@corp+laptop": true} {
		f.apply(Put(&apiv1.Identity{Name: name}))
		if actual := f.FindHost(ids.Service(f.ServiceByName("labels").Id), name) != 0; actual != expected {
			t.Errorf("name=%+q: is_host=%t, expected %t", name, actual, expected)
		}
	}
}

func TestAddressableServiceOwnsItsSubdomain(t *testing.T) {
	addressable := &apiv1.Service{Name: "ssh", Addressable: true}
	newFixture := func() *fixture {
		f := newWarehouse(t)
		f.apply(BuildActivation())
		return f
	}
	for _, name := range []string{"east.ssh", "a.east.SSH", "bastion.ssh.", "SSH", "bastion.ｓｓｈ", "bastion。ssh", "bastion.ßh", "s\ufe00sh"} {
		other := &apiv1.Service{Name: name}
		for _, steps := range [][2]*apiv1.Transaction{
			{Put(addressable), Put(other)},
			{Put(other), Put(addressable)},
			{Put(other, &apiv1.Service{Name: "ssh"}), Put(addressable)},
			{Put(), Put(other, addressable)},
		} {
			f := newFixture()
			f.apply(steps[0])
			f.expectRefusal(steps[1], apierror.InvalidArgument, "DNS names of the addressable service")
		}
	}
	f := newFixture()
	for _, name := range []string{"east.ssh", "east。ssh", "SSH"} {
		f.expectRefusal(Put(&apiv1.Service{Name: name, Addressable: true}), apierror.InvalidArgument, "lower-case ASCII")
	}
	f.expectRefusal(Put(&apiv1.Service{Name: "xn--bro-hoa", Addressable: true}), apierror.InvalidArgument, "xn--")
	f.apply(Put(&apiv1.Service{Name: "bastion.sßh"}, &apiv1.Service{Name: "ssh.倉庫"}, &apiv1.Service{Name: "ssh\u0308"}))
	f.apply(Put(addressable, &apiv1.Service{Name: "ssh.east"}, &apiv1.Service{Name: "east-ssh", Addressable: true}))
	f.apply(Put(&apiv1.Service{Name: "ssh"}, &apiv1.Service{Name: "east.ssh"}))
}
