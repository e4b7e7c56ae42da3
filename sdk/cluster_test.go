package sdk_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/sim/faultnet"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

const testTimeout = 30 * time.Second

var (
	edgeNames     = []string{"edge-1", "edge-2", "edge-3", "edge-4"}
	transitNames  = []string{"transit-1", "transit-2"}
	identityNames = []string{"device", "host", "other-host"}
	nodeNames     = slices.Concat(transitNames, edgeNames, identityNames, []string{bootstrap.AdminName, "c1"})
)

// cluster is one real controller and six real routers in this process. Every
// identity may dial the service "echo", the hosts may bind it, and nobody may use "secret".
type cluster struct {
	*testcluster.Cluster
	start time.Time
	// fabric is nil on plain TCP.
	fabric *faultnet.Fabric
	// networks holds the last network of each node, by name.
	networks map[string]transport.Network
}

type clusterOptions struct {
	plainTCP   bool
	sessionTTL time.Duration
	roundTrip  time.Duration
	// offlineRouter, if set, names one more router, which is enrolled and never started.
	offlineRouter string
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func selectNames(names ...string) *apiv1.Selector { return &apiv1.Selector{Names: names} }

func findNodeID(name string) faultnet.NodeID {
	return faultnet.NodeID(slices.Index(nodeNames, name) + 1)
}

func startCluster(t testing.TB, options clusterOptions) *cluster {
	c := &cluster{start: time.Now(), networks: map[string]transport.Network{}}
	logger := slog.New(slog.DiscardHandler)
	if os.Getenv("HOLDFAST_TEST_LOG") != "" {
		logger = slog.New(slog.NewTextHandler(os.Stderr, nil))
	}
	everything := &apiv1.Selector{All: true}
	objects := store.Put(
		&apiv1.Service{Name: "echo", Attributes: []string{"test"}}, &apiv1.Service{Name: "secret"},
		&apiv1.Policy{Name: "dial", Action: apiv1.Action_ACTION_DIAL, Identities: everything, Services: selectNames("echo")},
		&apiv1.Policy{Name: "bind", Action: apiv1.Action_ACTION_BIND, Identities: selectNames("host", "other-host"), Services: selectNames("echo")},
		&apiv1.Policy{Name: "routers", Action: apiv1.Action_ACTION_USE_ROUTER, Identities: everything, Routers: selectNames(edgeNames...)},
	).Puts
	var enrolled []store.Body
	for _, name := range transitNames {
		enrolled = append(enrolled, &apiv1.Router{Name: name, Region: "east", Transit: true})
	}
	for _, name := range edgeNames {
		enrolled = append(enrolled, &apiv1.Router{Name: name, Region: "east", Uplinks: transitNames})
	}
	if options.offlineRouter != "" {
		enrolled = append(enrolled, &apiv1.Router{Name: options.offlineRouter, Region: "east"})
	}
	for _, name := range identityNames {
		enrolled = append(enrolled, &apiv1.Identity{Name: name})
	}
	if !options.plainTCP {
		c.fabric = faultnet.New(faultnet.Options{
			Start:     c.start,
			RoundTrip: func(_, _ faultnet.NodeID) time.Duration { return options.roundTrip },
			Resolve: func(address string) (faultnet.NodeID, bool) {
				name, isFound := c.FindNodeName(address)
				return findNodeID(name), isFound
			},
		})
		t.Cleanup(c.fabric.Close)
	}
	c.Cluster = testcluster.New(t, testcluster.Options{
		Plan: bootstrap.Plan{Objects: objects, SessionTTL: options.sessionTTL}, Enrolled: enrolled, IsInMemory: true, NewNetwork: c.newNetwork, Logger: logger,
	})
	c.StartControllers()
	for _, name := range slices.Concat(transitNames, edgeNames) {
		c.startRouter(name)
	}
	for _, name := range edgeNames {
		c.WaitUntil(name+" has both links", func() bool { return c.Routers[name].Stats().LinksUp == len(transitNames) })
	}
	return c
}

// newNetwork replaces the node's network, as a restart does.
func (c *cluster) newNetwork(name string) transport.Network {
	c.networks[name] = transport.TCP{}
	if c.fabric != nil {
		c.networks[name] = c.fabric.NewNetwork(findNodeID(name))
	}
	return c.networks[name]
}

func (c *cluster) startRouter(name string) { c.StartRouter(c.IssueCredentials(pki.RoleRouter, name)) }

// killNode resets the node's connections.
func (c *cluster) killNode(name string) {
	c.networks[name].(*faultnet.Network).Kill()
	if running := c.Routers[name]; running != nil {
		_ = running.Close()
	}
}

// addFault starts a fault now. A duration of 0 means forever.
func (c *cluster) addFault(kind faultnet.Kind, name string, duration time.Duration) {
	fault := faultnet.Fault{Kind: kind, Start: time.Since(c.start), End: history.Forever, Nodes: faultnet.NewNodeSet(findNodeID(name))}
	if duration != 0 {
		fault.End = fault.Start + duration
	}
	c.fabric.Add(fault)
}

// isolateNode silently cuts a device from every edge router.
func (c *cluster) isolateNode(name string) {
	for _, edge := range edgeNames {
		c.cutNodes(name, edge)
	}
}

func (c *cluster) cutNodes(first, second string) {
	c.fabric.Add(faultnet.Fault{
		Kind: faultnet.Cut, Start: time.Since(c.start), End: history.Forever,
		Nodes: faultnet.NewNodeSet(findNodeID(first)), Peers: faultnet.NewNodeSet(findNodeID(second)),
	})
}

func (c *cluster) issueDeviceCredentials(name string) *pki.Credentials {
	credentials := c.IssueCredentials(pki.RoleIdentity, name)
	for _, edge := range edgeNames {
		credentials.Routers = append(credentials.Routers, pki.RouterAddress{Name: edge, Address: c.ResolveAddress(edge)})
	}
	return credentials
}

func (c *cluster) newClient(name string, options ...sdk.Option) *sdk.Client {
	options = append(options, sdk.WithNetwork(c.newNetwork(name)), sdk.WithLogger(c.Logger.With("identity", name)))
	created := testcluster.NewClient(c, c.issueDeviceCredentials(name), options...)
	c.Cleanup(func() { _ = created.Close() })
	return created
}

func (c *cluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	c.Cleanup(cancel)
	return ctx
}

func (c *cluster) listen(identity string, routers ...string) *sdk.Listener {
	c.Helper()
	listener, err := c.newClient(identity, sdk.WithRouters(routers...)).Listen(c.newContext(), "echo")
	requireNoError(c, err)
	return listener
}

// echoServer returns what it receives.
type echoServer struct {
	*sdk.Listener
	acceptCount atomic.Int64
}

func (c *cluster) startEchoServer(identity string, routers ...string) *echoServer {
	c.Helper()
	server := &echoServer{Listener: c.listen(identity, routers...)}
	go func() {
		for {
			conn, err := server.Accept()
			if err != nil {
				return
			}
			server.acceptCount.Add(1)
			go func() {
				defer conn.Close()
				if _, err := io.Copy(conn, conn); err != nil {
					_ = conn.(*sdk.Conn).Abort()
				}
			}()
		}
	}()
	return server
}

// dialEcho returns a connection that has echoed its early data.
func (c *cluster) dialEcho(device *sdk.Client) *sdk.Conn {
	c.Helper()
	conn, err := device.DialEarly(c.newContext(), "echo", []byte("hello"))
	requireNoError(c, err)
	c.expectData(conn, "hello")
	return conn
}

func (c *cluster) expectData(conn net.Conn, expected string) {
	c.Helper()
	requireNoError(c, conn.SetDeadline(time.Now().Add(testTimeout)))
	received := make([]byte, len(expected))
	if _, err := io.ReadFull(conn, received); err != nil || string(received) != expected {
		c.Fatalf("received %q with error %v, expected %q", received, err, expected)
	}
}

// findRouterName returns the name of the router at index of conn's path, where -1 is the egress.
func (c *cluster) findRouterName(conn *sdk.Conn, index int) string {
	path := conn.Route().Path
	for name := range c.Routers {
		if c.IssueCredentials(pki.RoleRouter, name).ID == path[(index+len(path))%len(path)] {
			return name
		}
	}
	c.Fatalf("path=%v has an unknown router at index=%d", path, index)
	return ""
}
