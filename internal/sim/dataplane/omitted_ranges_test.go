package dataplane

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestAddressesReachHostThatFullTicketOmits(t *testing.T) {
	s, _ := newOmittedHostScript(t)
	s.cut(s.listRouters(3, 4, 2), s.listProcesses(isController), false)
	for _, address := range []string{"10.9.0.1", "10.9.0.2"} {
		s.commit(store.Put(&apiv1.Service{Name: "alpha", Addresses: []string{address}, Ports: []string{"tcp/80"}}))
		s.waitUntil("the host has address="+address, 2*time.Second, func() bool {
			addresses, _ := s.host.listener.Destinations()
			return slices.Equal(addresses, []string{address})
		})
	}
}
