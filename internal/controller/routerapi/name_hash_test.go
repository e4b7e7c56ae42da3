package routerapi

import (
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A diverged history has given the service's ID to another name. A router of v0.4.1 sends no hash.
func TestAccessToOtherServiceWithSameIDIsDenied(t *testing.T) {
	f := newFixture(t)
	_, egress := f.connectNetwork()
	request := new(wirev1.RevalidateRequest)
	for _, name := range []string{"wms", "other", ""} {
		request.Accesses = append(request.Accesses, &wirev1.Access{
			ServiceId: serviceID, ServiceNameHash: protocol.HashName(name),
			HostId: hostID, HostKeyPrefix: token.KeyPrefix(getPublicKey(f.keys[hostID])),
		})
	}
	reply := must(egress.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Revalidate{Revalidate: request}}))
	if denied := reply.GetRevalidate().Denied; !slices.Equal(denied, []uint32{1}) {
		t.Errorf("denied=%v, expected only the access with the other name", denied)
	}
}
