package router_test

import (
	"context"
	"encoding/binary"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/router"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// firewalledNetwork can refuse addresses.
type firewalledNetwork struct {
	transport.TCP
	mutex            sync.Mutex
	refusedAddresses []string
	dialed           map[string]net.Conn
}

func (n *firewalledNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if slices.Contains(n.refusedAddresses, address) {
		return nil, net.ErrClosed
	}
	conn, err := n.TCP.Dial(ctx, address)
	if err == nil {
		n.dialed[address] = conn
	}
	return conn, err
}

func (n *firewalledNetwork) refuse(addresses ...string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.refusedAddresses = addresses
	for _, address := range addresses {
		_ = n.dialed[address].Close()
	}
}

// startFirewalledEdge returns an edge router on network, once it has its link to the only transit router.
func startFirewalledEdge(t *testing.T, network *firewalledNetwork, controllerCount int) (*router.Router, *pki.Credentials, *testcluster.Cluster) {
	f := testcluster.New(t, testcluster.Options{
		ControllerCount: controllerCount, Logger: slog.New(slog.DiscardHandler),
		Enrolled: []store.Body{&apiv1.Router{Name: "transit", Region: "east", Transit: true}, &apiv1.Router{Name: "edge", Region: "east"}},
		NewNetwork: func(name string) transport.Network {
			if name == "edge" {
				return network
			}
			return transport.TCP{}
		},
	})
	f.StartControllers()
	f.StartRouter(f.IssueCredentials(pki.RoleRouter, "transit"))
	credentials := f.IssueCredentials(pki.RoleRouter, "edge")
	edge := f.StartRouter(credentials)
	f.WaitUntil("the edge router has its link", func() bool { return edge.Stats().LinksUp == 1 })
	return edge, credentials, f
}

func TestRouterReachesControllerThroughNeighbor(t *testing.T) {
	t.Parallel()
	network := &firewalledNetwork{dialed: map[string]net.Conn{}}
	edge, credentials, f := startFirewalledEdge(t, network, 1)
	network.refuse(credentials.Controllers[0])
	f.WaitUntil("the edge router has lost the controller", func() bool { return edge.Stats().ControllersReady == 0 })
	f.WaitUntil("the edge router reaches the controller again", func() bool { return edge.Stats().ControllersReady == 1 })
}

func TestProxyServesOnlyNeighborsAndReachesOnlyMembers(t *testing.T) {
	f := startFixture(t, 0)
	runHandshake := func(credentials *pki.Credentials, controllerID uint32) error {
		secured := f.dialRouter(credentials, protocol.ControlProxy)
		_, _ = secured.Write(binary.BigEndian.AppendUint32(nil, controllerID))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := transport.StartTLS(ctx, secured, "controller", credentials.ClientTLS(protocol.Control, pki.RoleController))
		return err
	}
	// The beacon may precede the list of neighbors, without which the router refuses every caller.
	f.WaitUntil("the router knows its neighbor", func() bool { return runHandshake(f.IssueCredentials(pki.RoleRouter, "edge"), 1) == nil })
	for name, testCase := range map[string]struct {
		credentials    *pki.Credentials
		controllerID   uint32
		expectedAnswer bool
	}{
		"neighbor":           {f.IssueCredentials(pki.RoleRouter, "edge"), 1, true},
		"unknown controller": {f.IssueCredentials(pki.RoleRouter, "edge"), 9, false},
		"no neighbor":        {f.IssueCredentials(pki.RoleRouter, "transit"), 1, false},
		"device":             {f.IssueCredentials(pki.RoleIdentity, "other"), 1, false},
	} {
		if err := runHandshake(testCase.credentials, testCase.controllerID); (err == nil) != testCase.expectedAnswer {
			t.Errorf("%s: handshake error=%v, expected success=%t", name, err, testCase.expectedAnswer)
		}
	}
}

func TestRouterReachesAMajorityThroughOneNeighbor(t *testing.T) {
	t.Parallel()
	network := &firewalledNetwork{dialed: map[string]net.Conn{}}
	edge, credentials, f := startFirewalledEdge(t, network, 3)
	f.WaitUntil("the edge router has every controller", func() bool { return edge.Stats().ControllersReady == 3 })
	network.refuse(credentials.Controllers...)
	f.WaitUntil("the edge router has lost the controllers", func() bool { return edge.Stats().ControllersReady == 0 })
	f.WaitUntil("the edge router reaches a majority", func() bool { return edge.Stats().ControllersReady >= 2 })
}
