// Package testcluster runs real controllers and routers inside a test's process.
// It only launches nodes and writes configuration: each test keeps its own checks.
package testcluster

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/nodeconfig"
	"github.com/wirrin-logistics/holdfast/internal/router"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// firstPort is below the kernel's ephemeral range, so no outgoing connection takes a stopped node's port.
const firstPort = 17001

// regions gives the region of each controller, by index.
var regions = []string{"east", "east", "east", "central", "west"}

// Options configures New. The zero value is one controller with an empty configuration.
type Options struct {
	// ControllerCount is at most 5.
	ControllerCount int
	// Plan gives the limits and the initial objects. New adds its members.
	Plan bootstrap.Plan
	// Enrolled lists further identities and routers, which have a key from the start.
	Enrolled []store.Body
	// IsInMemory writes no file. Files is then empty, and a controller cannot restart.
	IsInMemory bool
	// NewNetwork is called at each start of a node, and once for the admin. The default is TCP.
	NewNetwork func(name string) transport.Network
	// Logger defaults to the test's output.
	Logger *slog.Logger
}

// Cluster is a set of nodes that stop when the test ends.
type Cluster struct {
	testing.TB
	Plan  *bootstrap.Cluster
	Files bootstrap.Files
	// Host is a loopback address that only this cluster uses.
	Host string
	// Controllers is nil at the index of a stopped controller.
	Controllers []*controller.Controller
	// Routers holds the last start of each router, by name.
	Routers map[string]*router.Router
	// Keys holds the key of each object in Options.Enrolled, by name.
	Keys   map[string]ed25519.PrivateKey
	Admin  *apiclient.Client
	Logger *slog.Logger

	options Options
	// mutex guards addresses, which maps a node's name to its address.
	mutex     sync.Mutex
	addresses map[string]string
}

// New creates a cluster and starts nothing.
func New(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{
		TB:          t,
		Host:        fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250)),
		Controllers: make([]*controller.Controller, max(options.ControllerCount, 1)),
		Routers:     map[string]*router.Router{},
		Keys:        map[string]ed25519.PrivateKey{},
		Logger:      cmp.Or(options.Logger, slog.New(slog.NewTextHandler(t.Output(), nil))),
		options:     options,
		addresses:   map[string]string{},
	}
	plan := options.Plan
	for index := range c.Controllers {
		plan.Members = append(plan.Members, c.DescribeMember(index))
	}
	for _, body := range options.Enrolled {
		object := store.NewObject(body)
		c.Keys[body.GetName()] = pki.GenerateKey()
		bootstrap.SetKey(object, c.Keys[body.GetName()])
		plan.Objects = append(plan.Objects, object)
	}
	var err error
	c.Plan, err = bootstrap.NewCluster(plan)
	c.requireNoError(err)
	adminOptions := apiclient.Options{Network: c.newNetwork(bootstrap.AdminName)}
	if options.IsInMemory {
		c.Admin, err = apiclient.New(c.Plan.Admin, adminOptions)
	} else {
		c.Files, err = c.Plan.Save(t.TempDir())
		c.requireNoError(err)
		c.Admin, err = apiclient.Open(c.Files.AdminIdentity, adminOptions)
	}
	c.requireNoError(err)
	t.Cleanup(func() { _ = c.Admin.Close() })
	return c
}

func (c *Cluster) requireNoError(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// newNetwork returns nil for the node's default.
func (c *Cluster) newNetwork(name string) transport.Network {
	if c.options.NewNetwork == nil {
		return nil
	}
	return c.options.NewNetwork(name)
}

// ResolveAddress returns the address of the named node, which is the same across its restarts.
func (c *Cluster) ResolveAddress(name string) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.addresses[name] == "" {
		c.addresses[name] = fmt.Sprintf("%s:%d", c.Host, firstPort+len(c.addresses))
	}
	return c.addresses[name]
}

// FindNodeName is the inverse of ResolveAddress.
func (c *Cluster) FindNodeName(address string) (name string, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for name, candidate := range c.addresses {
		if candidate == address {
			return name, true
		}
	}
	return "", false
}

// DescribeMember describes the controller at index, which need not be a member yet.
func (c *Cluster) DescribeMember(index int) bootstrap.Member {
	name := fmt.Sprintf("c%d", index+1)
	return bootstrap.Member{Name: name, Region: regions[index], Address: c.ResolveAddress(name), MetricsAddress: c.Host + ":0"}
}

// LoadConfig reads the config file of the controller at index.
func (c *Cluster) LoadConfig(index int) nodeconfig.Controller {
	c.Helper()
	config, err := nodeconfig.LoadController(c.Files.Controllers[index].ConfigFile)
	c.requireNoError(err)
	return config
}

// StartController starts the controller at index. It fills in what options omits.
func (c *Cluster) StartController(index int, options controller.Options) {
	c.Helper()
	if c.options.IsInMemory {
		options.Config.ListenAddress = c.DescribeMember(index).Address
		options.Config.DataDirectory = c.TempDir()
		options.Credentials = c.Plan.Controllers[index]
		options.FS = vfs.NewMem()
		c.requireNoError(c.Plan.WriteGenesis(options.FS, options.Config.DataDirectory, index))
	} else if options.Config == (nodeconfig.Controller{}) {
		options.Config = c.LoadConfig(index)
	}
	if options.Network == nil {
		options.Network = c.newNetwork(c.DescribeMember(index).Name)
	}
	options.Logger = c.Logger
	started, err := controller.Start(options)
	c.requireNoError(err)
	c.Controllers[index] = started
	c.Cleanup(started.Close)
}

// StartControllers starts the stopped controllers, and waits until all have quorum.
func (c *Cluster) StartControllers() {
	c.Helper()
	for index, running := range c.Controllers {
		if running == nil {
			c.StartController(index, controller.Options{})
		}
	}
	c.WaitForControllers("all controllers have quorum", func(running *controller.Controller) bool { return running.Lease().Quorum })
}

// StopControllers stops the controllers at indexes, with no handover.
func (c *Cluster) StopControllers(indexes ...int) {
	for _, index := range indexes {
		c.Controllers[index].Close()
		c.Controllers[index] = nil
	}
}

// WaitForControllers returns once condition holds for every running controller.
func (c *Cluster) WaitForControllers(description string, condition func(*controller.Controller) bool) {
	c.Helper()
	c.WaitUntil(description, func() bool {
		return !slices.ContainsFunc(c.Controllers, func(running *controller.Controller) bool { return running != nil && !condition(running) })
	})
}

// IssueCredentials certifies the key of an object in Options.Enrolled.
func (c *Cluster) IssueCredentials(role pki.Role, name string) *pki.Credentials {
	c.Helper()
	credentials, err := c.Plan.IssueCredentials(role, name, c.Keys[name])
	c.requireNoError(err)
	return credentials
}

// StartRouter starts the router that credentials name, with no data directory.
func (c *Cluster) StartRouter(credentials *pki.Credentials) *router.Router {
	c.Helper()
	name := credentials.Name
	started, err := router.Start(router.Options{
		Credentials: credentials, ListenAddress: c.ResolveAddress(name), Network: c.newNetwork(name), Logger: c.Logger,
	})
	c.requireNoError(err)
	c.Routers[name] = started
	c.Cleanup(func() { _ = started.Close() })
	return started
}
