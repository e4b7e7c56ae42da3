package controller_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// isolateController cuts the controller at index off from its peers, and not from routers. The result heals the cut.
func (c *testCluster) isolateController(networks map[string]*breakableNetwork, index int) (heal func()) {
	isolated := c.DescribeMember(index)
	for name, network := range networks {
		network.blockAddresses(func(address string) bool { return name == isolated.Name || address == isolated.Address })
	}
	return func() {
		for _, network := range networks {
			network.blockAddresses(func(string) bool { return false })
		}
	}
}

// The leader loses its peers, and a request follows at once on the first write of its successor.
func TestRequestRightAfterGrantOfNewLeaderSucceeds(t *testing.T) {
	t.Parallel()
	networks := map[string]*breakableNetwork{"c1": {}, "c2": {}, "c3": {}}
	c := &testCluster{testcluster.New(t, testcluster.Options{ControllerCount: 3, NewNetwork: func(name string) transport.Network {
		return cmp.Or(networks[name], &breakableNetwork{})
	}})}
	c.StartControllers()
	c.startNetwork()
	c.startEchoHost(c.enroll(&apiv1.Identity{Name: "host"}))
	c.DeleteObject(apiv1.Kind_KIND_POLICY, "dial")
	// Each router prefers a controller at random, so some prefer the leader.
	const routerCount, roundCount = 6, 4
	var devices []*sdk.Client
	for index := range routerCount {
		name := fmt.Sprint("edge-", index)
		c.StartRouter(c.enroll(&apiv1.Router{Name: name, Region: "east"}))
		device := testcluster.NewClient(c, c.enroll(&apiv1.Identity{Name: fmt.Sprint("scanner-", index)}), sdk.WithLogger(c.Logger), sdk.WithRouters(name))
		c.Cleanup(func() { _ = device.Close() })
		devices = append(devices, device)
	}
	for round := range roundCount {
		service, all := fmt.Sprint("service-", round), &apiv1.Selector{All: true}
		c.PutObjects(&apiv1.Service{Name: service})
		c.waitForReplication()
		for _, device := range devices {
			c.WaitUntil("the dial is denied", func() bool { return errors.Is(dialService(t, device, service), apierror.PermissionDenied) })
		}
		leader := -1
		c.WaitUntil("a controller leads", func() bool {
			leader = slices.IndexFunc(c.Controllers, func(running *controller.Controller) bool {
				status := running.Status()
				return status.Leader == status.Controller
			})
			return leader >= 0
		})
		writer, heal := c.connect(c.Plan.Admin, (leader+1)%3), c.isolateController(networks, leader)
		grant := store.Put(&apiv1.Policy{Name: service, Action: apiv1.Action_ACTION_DIAL, Identities: all, Services: &apiv1.Selector{Names: []string{service}}})
		c.WaitUntil("the new leader acknowledges the grant", func() bool {
			_, err := writer.Apply(t.Context(), &apiv1.ApplyRequest{Transaction: grant})
			return err == nil
		})
		results := make(chan error, len(devices))
		for _, device := range devices {
			go func() { results <- dialService(t, device, service) }()
		}
		for range devices {
			// The service has no host, which only an allowed dial learns.
			if err := <-results; !errors.Is(err, apierror.NoTerminator) {
				t.Errorf("round %d: error = %v after the grant, expected NO_TERMINATOR", round, err)
			}
		}
		heal()
		c.Admin.ObserveIndex(writer.Index())
		c.waitForReplication()
		c.WaitForControllers("all controllers have quorum", func(running *controller.Controller) bool { return running.Lease().Quorum })
	}
}

// The first denials arrive while the survivor still reports quorum.
func TestDenialNeedsNoQuorum(t *testing.T) {
	c := startCluster(t, 3)
	c.startNetwork()
	c.DeleteObject(apiv1.Kind_KIND_POLICY, "dial")
	c.DeleteObject(apiv1.Kind_KIND_POLICY, "bind")
	device := c.openSDK(c.enroll(&apiv1.Identity{Name: "scanner"}))
	requireCode(t, "dial with quorum", dialService(t, device, "echo"), apierror.PermissionDenied)
	c.waitForReplication()
	c.StopControllers(0, 1)
	var durations []time.Duration
	for range 5 {
		startedAt := time.Now()
		requireCode(t, "dial", dialService(t, device, "echo"), apierror.PermissionDenied)
		durations = append(durations, time.Since(startedAt))
	}
	t.Logf("durations=%v", durations)
	requireCode(t, "bind", discard(device.Listen(t.Context(), "echo")), apierror.PermissionDenied)
}

func dialService(t *testing.T, device *sdk.Client, service string) error {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	conn, err := device.Dial(ctx, service)
	if err == nil {
		_ = conn.Close()
	}
	return err
}
