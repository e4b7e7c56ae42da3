package sdk_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/nodeconfig"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/router"
	"github.com/wirrin-logistics/holdfast/internal/sim/faultnet"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

const testTimeout = 30 * time.Second

var (
	edgeNames     = []string{"edge-1", "edge-2", "edge-3", "edge-4"}
	transitNames  = []string{"transit-1", "transit-2"}
	identityNames = []string{"device", "host", "other-host"}
)

// cluster is one real controller and six real routers in this process. Every
// identity may dial the service "echo", the hosts may bind it, and nobody may use "secret".
type cluster struct {
	testing.TB
	plan   *bootstrap.Cluster
	logger *slog.Logger
	start  time.Time
	// fabric is nil on plain TCP.
	fabric *faultnet.Fabric
	nodes  map[string]*node
	// stopController is idempotent.
	stopController func()
}

type node struct {
	id      faultnet.NodeID
	key     ed25519.PrivateKey
	address string
	network transport.Network
	router  *router.Router
}

type clusterOptions struct {
	plainTCP   bool
	sessionTTL time.Duration
	roundTrip  time.Duration
}

// reserveAddress uses a random loopback address, so that no other socket takes
// the port while its node is down.
func reserveAddress(t testing.TB) string {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+rand.IntN(250), rand.IntN(250), 1+rand.IntN(250)))
	requireNoError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func selectNames(names ...string) *apiv1.Selector { return &apiv1.Selector{Names: names} }

func startCluster(t testing.TB, options clusterOptions) *cluster {
	c := &cluster{TB: t, start: time.Now(), nodes: map[string]*node{}, logger: slog.New(slog.DiscardHandler)}
	if os.Getenv("HOLDFAST_TEST_LOG") != "" {
		c.logger = slog.New(slog.NewTextHandler(os.Stderr, nil))
	}
	nodeByAddress := map[string]faultnet.NodeID{}
	addNode := func(name string) *node {
		added := &node{id: faultnet.NodeID(len(c.nodes) + 1), key: pki.GenerateKey(), address: reserveAddress(t)}
		c.nodes[name], nodeByAddress[added.address] = added, added.id
		return added
	}
	everything := &apiv1.Selector{All: true}
	objects := store.Put(
		&apiv1.Service{Name: "echo", Attributes: []string{"test"}}, &apiv1.Service{Name: "secret"},
		&apiv1.Policy{Name: "dial", Action: apiv1.Action_ACTION_DIAL, Identities: everything, Services: selectNames("echo")},
		&apiv1.Policy{Name: "bind", Action: apiv1.Action_ACTION_BIND, Identities: selectNames("host", "other-host"), Services: selectNames("echo")},
		&apiv1.Policy{Name: "routers", Action: apiv1.Action_ACTION_USE_ROUTER, Identities: everything, Routers: selectNames(edgeNames...)},
	).Puts
	enroll := func(name string, object *apiv1.Object) {
		bootstrap.SetKey(object, addNode(name).key)
		objects = append(objects, object)
	}
	for _, name := range transitNames {
		enroll(name, store.NewObject(&apiv1.Router{Name: name, Region: "east", Transit: true}))
	}
	for _, name := range edgeNames {
		enroll(name, store.NewObject(&apiv1.Router{Name: name, Region: "east", Uplinks: transitNames}))
	}
	for _, name := range identityNames {
		enroll(name, store.NewObject(&apiv1.Identity{Name: name}))
	}
	addNode("admin")
	member := bootstrap.Member{Name: "c1", Region: "east", Address: addNode("c1").address}
	var err error
	c.plan, err = bootstrap.NewCluster(bootstrap.Plan{Members: []bootstrap.Member{member}, Objects: objects, SessionTTL: options.sessionTTL})
	requireNoError(t, err)
	if !options.plainTCP {
		c.fabric = faultnet.New(faultnet.Options{
			Start:     c.start,
			RoundTrip: func(_, _ faultnet.NodeID) time.Duration { return options.roundTrip },
			Resolve: func(address string) (faultnet.NodeID, bool) {
				id, ok := nodeByAddress[address]
				return id, ok
			},
		})
		t.Cleanup(c.fabric.Close)
	}
	c.startController()
	for _, name := range append(transitNames, edgeNames...) {
		c.startRouter(name)
	}
	for _, name := range edgeNames {
		c.waitUntil(name+" has both links", func() bool { return c.nodes[name].router.Stats().LinksUp == len(transitNames) })
	}
	return c
}

// newNetwork replaces the node's network, as a restart does.
func (c *cluster) newNetwork(name string) transport.Network {
	node := c.nodes[name]
	node.network = transport.TCP{}
	if c.fabric != nil {
		node.network = c.fabric.NewNetwork(node.id)
	}
	return node.network
}

func (c *cluster) startController() {
	fs, directory := vfs.NewMem(), c.TempDir()
	requireNoError(c, c.plan.WriteGenesis(fs, directory, 0))
	started, err := controller.Start(controller.Options{
		Config:      nodeconfig.Controller{Node: nodeconfig.Node{ListenAddress: c.nodes["c1"].address, DataDirectory: directory}},
		Credentials: c.plan.Controllers[0], Network: c.newNetwork("c1"), FS: fs, Logger: c.logger,
	})
	requireNoError(c, err)
	c.stopController = started.Close
	c.Cleanup(c.stopController)
}

func (c *cluster) startRouter(name string) {
	node := c.nodes[name]
	credentials, err := c.plan.IssueCredentials(pki.RoleRouter, name, node.key)
	requireNoError(c, err)
	started, err := router.Start(router.Options{Credentials: credentials, ListenAddress: node.address, Network: c.newNetwork(name), Logger: c.logger})
	requireNoError(c, err)
	node.router = started
	c.Cleanup(func() { _ = started.Close() })
}

// killNode resets the node's connections.
func (c *cluster) killNode(name string) {
	node := c.nodes[name]
	node.network.(*faultnet.Network).Kill()
	if node.router != nil {
		_ = node.router.Close()
	}
}

// addFault starts a fault now. A duration of 0 means forever.
func (c *cluster) addFault(kind faultnet.Kind, name string, duration time.Duration) {
	fault := faultnet.Fault{Kind: kind, Start: time.Since(c.start), End: history.Forever, Nodes: faultnet.NewNodeSet(c.nodes[name].id)}
	if duration != 0 {
		fault.End = fault.Start + duration
	}
	c.fabric.Add(fault)
}

func (c *cluster) issueCredentials(name string) *pki.Credentials {
	credentials, err := c.plan.IssueCredentials(pki.RoleIdentity, name, c.nodes[name].key)
	requireNoError(c, err)
	for _, edge := range edgeNames {
		credentials.Routers = append(credentials.Routers, pki.RouterAddress{Name: edge, Address: c.nodes[edge].address})
	}
	return credentials
}

func (c *cluster) newClient(name string, options ...sdk.Option) *sdk.Client {
	options = append(options, sdk.WithNetwork(c.newNetwork(name)), sdk.WithLogger(c.logger.With("identity", name)))
	created := sdk.New(c.issueCredentials(name), options...)
	c.Cleanup(func() { _ = created.Close() })
	return created
}

func (c *cluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	c.Cleanup(cancel)
	return ctx
}

func (c *cluster) apply(transaction *apiv1.Transaction) (index uint64) {
	c.Helper()
	admin, err := apiclient.New(c.plan.Admin, apiclient.Options{Network: c.newNetwork("admin")})
	requireNoError(c, err)
	defer admin.Close()
	response, err := admin.Apply(c.newContext(), &apiv1.ApplyRequest{Transaction: transaction})
	requireNoError(c, err)
	return response.Index
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("timed out after %s waiting until %s", testTimeout, description)
		}
	}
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
	for name, node := range c.nodes {
		if node.router == nil {
			continue
		}
		credentials, err := c.plan.IssueCredentials(pki.RoleRouter, name, node.key)
		requireNoError(c, err)
		if credentials.ID == path[(index+len(path))%len(path)] {
			return name
		}
	}
	c.Fatalf("path=%v has an unknown router at index=%d", path, index)
	return ""
}
