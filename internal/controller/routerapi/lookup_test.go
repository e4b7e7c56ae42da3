package routerapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A device of v0.4.1 sends no position, and so asks for its whole list in one frame.
func TestWholeListBeyondOneFrameIsRefused(t *testing.T) {
	f := newFixture(t)
	ingress, _ := f.connectNetwork()
	label := strings.Repeat("x", 60)
	for number := range 400 {
		service := &apiv1.Service{Name: fmt.Sprint("bulk-", number)}
		for index := range 64 {
			service.Addresses = append(service.Addresses, fmt.Sprintf("a%d-%d.%s.%[3]s.%[3]s.example", number, index, label))
		}
		f.apply(store.Put(service))
	}
	login := ingress.newLoginRequest(deviceID)
	login.WithView = true
	session := must(ingress.sendLogin(login))
	sendLookup := func(position *wirev1.ViewPosition) (*wirev1.ControllerMessage, error) {
		request := &wirev1.LookupRequest{Device: f.describeDevice(deviceID), Token: session.Token, Position: position}
		return ingress.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Lookup{Lookup: request}})
	}

	_, err := sendLookup(nil)
	f.expectError("whole list", err, apierror.InvalidArgument)
	if expected := "above limit=4194304: upgrade the device"; !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("error = %v, expected %q", err, expected)
	}
	if reply, err := sendLookup(&wirev1.ViewPosition{}); len(reply.GetLookup().GetPage()) == 0 {
		t.Errorf("error = %v, expected a page over the same connection", err)
	}
	ingress.openCircuit(1, "wms")

	for number := range 100 {
		f.apply(newDeletion(apiv1.Kind_KIND_SERVICE, fmt.Sprint("bulk-", number)))
	}
	if reply, err := sendLookup(nil); len(reply.GetLookup().GetView()) == 0 {
		t.Errorf("error = %v, expected the whole list once it fits", err)
	}
}
