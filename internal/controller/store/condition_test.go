package store

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestNarrowConditionExemptsOnlyOtherIdentities(t *testing.T) {
	service, device := &apiv1.Service{Name: "edited"}, &apiv1.Identity{Name: "added"}
	for _, testCase := range []struct {
		name                      string
		intervening, edited       proto.Message
		isActivated, isConflicted bool
	}{
		{"service after a device", device, service, true, false},
		{"service after a router", &apiv1.Router{Name: "added", Region: "east"}, service, true, true},
		{"service after a terminator", &apiv1.Terminator{Name: "added", Service: "wms", Router: "edge", Target: "10.0.0.1:80"}, service, true, true},
		{"service after host settings", &apiv1.HostSettings{Service: "wms", Host: "scanner", Cost: 1}, service, true, true},
		{"device after another device", &apiv1.Identity{Name: "other"}, device, true, false},
		{"device after the same device", &apiv1.Identity{Name: "added", Attributes: []string{"first"}}, device, true, true},
		{"service after a service", &apiv1.Service{Name: "other"}, service, true, true},
		{"device after a policy", newPolicy("other", apiv1.Action_ACTION_DIAL, selectAll(), selectAll()), device, true, true},
		{"service after a device, before revision 4", device, service, false, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			f := newWarehouse(t)
			if f.deactivate(); testCase.isActivated {
				f.apply(BuildActivation())
			}
			write := Put(testCase.edited)
			write.ExpectedIndex, write.HasNarrowCondition = f.Index(), true
			f.apply(Put(testCase.intervening))
			_, proposerError := f.RestateCondition(write)
			_, _, logError := f.Apply(f.Index()+1, write)
			for _, err := range []error{proposerError, logError} {
				if testCase.isConflicted && !errors.Is(err, apierror.Conflict) || !testCase.isConflicted && err != nil {
					t.Errorf("error = %v, expected CONFLICT: %t", err, testCase.isConflicted)
				}
			}
		})
	}
}
