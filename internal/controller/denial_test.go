package controller_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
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

// electionCluster has three controllers whose leader can be isolated, and one device at each of several routers.
type electionCluster struct {
	*testCluster
	networks map[string]*breakableNetwork
	devices  []*sdk.Client
}

const electionRoundCount = 4

func getScannerName(index int) string { return fmt.Sprint("scanner-", index) }

func startElectionCluster(t *testing.T) *electionCluster {
	c := &electionCluster{networks: map[string]*breakableNetwork{"c1": {}, "c2": {}, "c3": {}}}
	c.testCluster = &testCluster{testcluster.New(t, testcluster.Options{ControllerCount: 3, NewNetwork: func(name string) transport.Network {
		return cmp.Or(c.networks[name], &breakableNetwork{})
	}})}
	c.StartControllers()
	c.startNetwork()
	c.startEchoHost(c.enroll(&apiv1.Identity{Name: "host"}))
	// Each router prefers a controller at random, so some prefer the leader.
	const routerCount = 6
	for index := range routerCount {
		name := fmt.Sprint("edge-", index)
		c.StartRouter(c.enroll(&apiv1.Router{Name: name, Region: "east"}))
		device := testcluster.NewClient(c, c.enroll(&apiv1.Identity{Name: getScannerName(index)}), sdk.WithLogger(c.Logger), sdk.WithRouters(name))
		c.Cleanup(func() { _ = device.Close() })
		c.devices = append(c.devices, device)
	}
	return c
}

// requestAfterGrantOfNewLeader waits until request is denied, and cuts the leader off from its peers. Each device then
// repeats request as soon as the next leader has acknowledged grant. It returns their results.
func (c *electionCluster) requestAfterGrantOfNewLeader(grant *apiv1.Transaction, request func(*sdk.Client) error) []error {
	c.waitForReplication()
	for _, device := range c.devices {
		c.WaitUntil("the request is denied", func() bool { return errors.Is(request(device), apierror.PermissionDenied) })
	}
	leader := -1
	c.WaitUntil("a controller leads", func() bool {
		leader = slices.IndexFunc(c.Controllers, func(running *controller.Controller) bool {
			status := running.Status()
			return status.Leader == status.Controller
		})
		return leader >= 0
	})
	writer, heal := c.connect(c.Plan.Admin, (leader+1)%3), c.isolateController(c.networks, leader)
	c.WaitUntil("the new leader acknowledges the grant", func() bool {
		_, err := writer.Apply(c.Context(), &apiv1.ApplyRequest{Transaction: grant})
		return err == nil
	})
	results := make([]error, len(c.devices))
	var requests sync.WaitGroup
	for index, device := range c.devices {
		requests.Go(func() { results[index] = request(device) })
	}
	requests.Wait()
	heal()
	c.Admin.ObserveIndex(writer.Index())
	c.waitForReplication()
	c.WaitForControllers("all controllers have quorum", func(running *controller.Controller) bool { return running.Lease().Quorum })
	return results
}

// addService returns the name of a new service, and the transaction that permits action on it.
func (c *electionCluster) addService(round int, action apiv1.Action) (service string, grant *apiv1.Transaction) {
	service = fmt.Sprint("service-", round)
	c.PutObjects(&apiv1.Service{Name: service})
	services := &apiv1.Selector{Names: []string{service}}
	return service, store.Put(&apiv1.Policy{Name: service, Action: action, Identities: &apiv1.Selector{All: true}, Services: services})
}

func TestRequestRightAfterGrantOfNewLeaderSucceeds(t *testing.T) {
	t.Parallel()
	c := startElectionCluster(t)
	c.DeleteObject(apiv1.Kind_KIND_POLICY, "dial")
	for round := range electionRoundCount {
		service, grant := c.addService(round, apiv1.Action_ACTION_DIAL)
		for _, err := range c.requestAfterGrantOfNewLeader(grant, func(device *sdk.Client) error { return dialService(t, device, service) }) {
			// The service has no host, which only an allowed dial learns.
			if !errors.Is(err, apierror.NoTerminator) {
				t.Errorf("round %d: error = %v after the grant, expected NO_TERMINATOR", round, err)
			}
		}
	}
}

func TestBindRightAfterGrantOfNewLeaderSucceeds(t *testing.T) {
	t.Parallel()
	c := startElectionCluster(t)
	c.DeleteObject(apiv1.Kind_KIND_POLICY, "bind")
	for round := range electionRoundCount {
		service, grant := c.addService(round, apiv1.Action_ACTION_BIND)
		bind := func(device *sdk.Client) error { return discard(device.Listen(t.Context(), service)) }
		if err := errors.Join(c.requestAfterGrantOfNewLeader(grant, bind)...); err != nil {
			t.Errorf("round %d: error = %v after the grant, expected none", round, err)
		}
	}
}

func TestLoginRightAfterUnblockOfNewLeaderSucceeds(t *testing.T) {
	t.Parallel()
	c := startElectionCluster(t)
	newTransaction := func(isBlocked bool) *apiv1.Transaction {
		transaction := new(apiv1.Transaction)
		for index := range c.devices {
			transaction.Puts = append(transaction.Puts, store.NewObject(&apiv1.Identity{Name: getScannerName(index), Blocked: &isBlocked}))
		}
		return transaction
	}
	logIn := func(device *sdk.Client) error { return device.Reauthenticate(t.Context()) }
	for round := range electionRoundCount {
		testcluster.RetryTransient(t, func(ctx context.Context) (*apiv1.ApplyResponse, error) {
			return c.Admin.Apply(ctx, &apiv1.ApplyRequest{Transaction: newTransaction(true)})
		})
		if err := errors.Join(c.requestAfterGrantOfNewLeader(newTransaction(false), logIn)...); err != nil {
			t.Errorf("round %d: error = %v after the unblock, expected none", round, err)
		}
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
