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

func TestFindCaseVariantReturnsOnlyOtherHosts(t *testing.T) {
	f := newWarehouse(t)
	f.apply(BuildActivation())
	hosts := []string{"label-1", "Label-1x", "label-2", "LaBEL-2", "LABEL-", "büro", "bÜro", "label-3", "LABEL-4"}
	for _, name := range append([]string{"Label-3", "Label-2"}, hosts...) {
		f.apply(Put(&apiv1.Identity{Name: name}))
	}
	f.apply(Put(&apiv1.Service{Name: "labels", Addressable: true}, newPolicy("printers-bind", apiv1.Action_ACTION_BIND, selectNames(hosts...), selectNames("labels"))))
	for name, expected := range map[string]string{"label-1": "", "label-2": "LaBEL-2", "LaBEL-2": "label-2", "büro": "bÜro", "label-3": "", "label-4": "LABEL-4", "": ""} {
		if actual := f.FindCaseVariant(ids.Service(f.ServiceByName("labels").Id), name); actual != expected {
			t.Errorf("FindCaseVariant(%q) = %q, expected %q", name, actual, expected)
		}
	}
}
