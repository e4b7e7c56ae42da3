package controller_test

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// dialFunc is a transport.Dialer.
type dialFunc func(ctx context.Context, address string) (net.Conn, error)

func (f dialFunc) Dial(ctx context.Context, address string) (net.Conn, error) { return f(ctx, address) }

// breakableNetwork remembers the connections that it has dialed.
type breakableNetwork struct {
	transport.TCP
	mutex       sync.Mutex
	connections []net.Conn
	// isBlocked is nil, or selects the addresses that cannot be dialed.
	isBlocked func(address string) bool
}

func (n *breakableNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isBlocked != nil && n.isBlocked(address) {
		return nil, errors.New("no route")
	}
	conn, err := n.TCP.Dial(ctx, address)
	if err == nil {
		n.connections = append(n.connections, conn)
	}
	return conn, err
}

func (n *breakableNetwork) closeConnections(isSelected func(address string) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, conn := range n.connections {
		if isSelected(conn.RemoteAddr().String()) {
			_ = conn.Close()
		}
	}
}

func (n *breakableNetwork) blockAddresses(isBlocked func(address string) bool) {
	n.mutex.Lock()
	n.isBlocked = isBlocked
	n.mutex.Unlock()
	n.closeConnections(isBlocked)
}

// The third controller is cut off from its peers, and so does not know the reader.
func TestCircuitsNameAControllerThatRefusesTheReader(t *testing.T) {
	t.Parallel()
	networks := map[string]*breakableNetwork{"c1": {}, "c2": {}, "c3": {}}
	c := &testCluster{testcluster.New(t, testcluster.Options{ControllerCount: 3, NewNetwork: func(name string) transport.Network {
		return cmp.Or(networks[name], &breakableNetwork{})
	}})}
	c.StartControllers()
	isolated := c.DescribeMember(2)
	for name, network := range networks {
		network.blockAddresses(func(address string) bool { return name == isolated.Name || address == isolated.Address })
	}
	reader := c.connect(c.enroll(&apiv1.Identity{Name: "reader", Admin: new(true)}))
	c.WaitUntil("the list names the controller that refuses", func() bool {
		response, _ := reader.ListCircuits(t.Context(), &apiv1.ListRuntimeRequest{})
		return len(response.GetMissingOwners()) == 1 && strings.HasPrefix(response.MissingOwners[0], "c3 (")
	})
}

func TestWriteDoesNotWaitForTheRestorationOfALostIndex(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	for _, suffix := range []string{".state", ".state.copy"} {
		requireCode(t, "damage the state", os.WriteFile(c.Files.AdminIdentity+suffix, []byte("{"), 0o600), 0)
	}
	// The first request, which is the restoring read, stalls until the write has ended.
	var isReadStarted atomic.Bool
	readStarted, written := make(chan struct{}), make(chan struct{})
	admin := must(apiclient.Open(c.Files.AdminIdentity, apiclient.Options{ReadIDToken: func() string {
		if !isReadStarted.Swap(true) {
			close(readStarted)
			<-written
		}
		return ""
	}}))
	defer admin.Close()
	admin.StartRestoringIndex(ctx)
	<-readStarted
	_, err := admin.Apply(ctx, &apiv1.ApplyRequest{Transaction: store.Put(&apiv1.Service{Name: "wms"})})
	close(written)
	requireCode(t, "write", err, 0)
	c.WaitUntil("the index is restored", func() bool {
		admin.StartRestoringIndex(ctx)
		return admin.AwaitIndex() == nil
	})
}

func TestCircuitsNameAnOwnerThatTheReaderCannotReach(t *testing.T) {
	c, ctx := startCluster(t, 3), t.Context()
	c.startNetwork()
	c.startEchoHost(c.enroll(&apiv1.Identity{Name: "host"}))
	dialEcho(t, c.openSDK(c.enroll(&apiv1.Identity{Name: "scanner"})))
	ownerIndex := -1
	c.WaitUntil("a controller owns the circuit", func() bool {
		ownerIndex = slices.IndexFunc(c.Controllers, func(running *controller.Controller) bool { return running.Stats().Circuits > 0 })
		return ownerIndex >= 0
	})
	listWithout := func(index int) *apiv1.ListCircuitsResponse {
		reader := must(apiclient.New(c.Plan.Admin, apiclient.Options{Network: dialFunc(func(ctx context.Context, address string) (net.Conn, error) {
			if address == c.DescribeMember(index).Address {
				return nil, errors.New("no route")
			}
			return transport.TCP{}.Dial(ctx, address)
		})}))
		defer reader.Close()
		return must(reader.ListCircuits(ctx, &apiv1.ListRuntimeRequest{}))
	}
	c.WaitUntil("every controller knows of the circuit", func() bool {
		return !slices.ContainsFunc([]int{0, 1, 2}, func(index int) bool {
			return must(c.connect(c.Plan.Admin, index).ListRouters(ctx, &apiv1.ListRuntimeRequest{})).Routers[0].CircuitCount == 0
		})
	})
	expected := []string{c.DescribeMember(ownerIndex).Name + " (no answer)"}
	if response := listWithout(ownerIndex); !slices.Equal(response.MissingOwners, expected) {
		t.Errorf("without the owner: response = %v, expected missing_owners=%q", response, expected)
	}
	if response := listWithout((ownerIndex + 1) % 3); len(response.Circuits) != 1 || len(response.MissingOwners) > 0 {
		t.Errorf("without another member: response = %v, expected a complete list of one circuit", response)
	}
	c.StopControllers(ownerIndex)
	if response := listWithout(ownerIndex); len(response.Circuits) == 0 && len(response.MissingOwners) == 0 {
		t.Errorf("during the takeover: response = %v, expected the circuit or a missing owner", response)
	}
}

func TestFollowedAuditOutlastsTheLossOfEveryConnection(t *testing.T) {
	c := startCluster(t, 1)
	network := &breakableNetwork{}
	reader := must(apiclient.New(c.Plan.Admin, apiclient.Options{Network: network}))
	defer reader.Close()
	breakConnections := sync.OnceFunc(func() {
		network.closeConnections(func(string) bool { return true })
		c.PutObjects(&apiv1.Service{Name: "during-the-outage"})
	})
	writeMarker := sync.OnceFunc(func() { c.PutObjects(&apiv1.Service{Name: "marker"}) })
	errFound := errors.New("found the last write")
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
	defer cancel()
	err := reader.ReadAudit(ctx, &apiv1.ReadAuditRequest{Follow: true}, apiclient.AuditHandlers{HandleEvents: func(events []*apiv1.AuditEvent) error {
		writeMarker()
		for _, event := range events {
			if strings.Contains(event.String(), "during-the-outage") {
				return errFound
			} else if strings.Contains(event.String(), "marker") {
				breakConnections()
			}
		}
		return nil
	}})
	if !errors.Is(err, errFound) {
		t.Errorf("ReadAudit = %v, expected the event of the write during the outage", err)
	}
}

// delayedConn adds a delay to each write.
type delayedConn struct {
	net.Conn
	delay time.Duration
}

func (c delayedConn) Write(data []byte) (int, error) {
	time.Sleep(c.delay)
	return c.Conn.Write(data)
}

func TestTwoHostsOfOneRegionCauseAWarning(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	c.startNetwork()
	c.StartRouter(c.enroll(&apiv1.Router{Name: "far", Region: "west"}))
	c.WaitForControllers("both routers are connected", func(running *controller.Controller) bool { return running.Stats().ConnectedRouters == 2 })
	const farRoundTrip = 100 * time.Millisecond
	dialFromEast := dialFunc(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := transport.TCP{}.Dial(ctx, address)
		if err != nil || address != c.ResolveAddress("far") {
			return conn, err
		}
		time.Sleep(farRoundTrip)
		return delayedConn{conn, farRoundTrip}, nil
	})
	first := testcluster.NewClient(c, c.enroll(&apiv1.Identity{Name: "first"}), sdk.WithNetwork(dialFromEast))
	defer first.Close()
	must(first.Listen(ctx, "echo"))
	must(c.openSDK(c.enroll(&apiv1.Identity{Name: "second"})).Listen(ctx, "echo", sdk.WithRegion("east")))
	c.WaitUntil("each host is bound through both routers", func() bool {
		terminators := must(c.Admin.ListTerminators(ctx, &apiv1.ListRuntimeRequest{})).Terminators
		return len(terminators) == 4 && !slices.ContainsFunc(terminators, func(each *apiv1.TerminatorStatus) bool { return !each.Online })
	})
	c.WaitUntil("the status warns of the region", func() bool {
		return strings.Contains(must(c.Admin.GetStatus(ctx)).String(), "the hosts of service echo are all in one region, east")
	})
}
