package promises

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/oidc/oidctest"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
	"github.com/wirrin-logistics/holdfast/test/launcher"
)

// convergenceTimeout bounds the waits for which the product promises no shorter limit.
const convergenceTimeout = 60 * time.Second

const (
	// echoService has two SDK hosts, and tunnelService has one `holdfast host`.
	echoService   = "echo"
	tunnelService = "tunnel"
	// routerService is hosted by hostingRouter itself.
	routerService = "direct"
	hostingRouter = "edge-3"
	// forbiddenClient has no policy.
	forbiddenClient = "visitor"
)

const baseManifest = `
{kind: Service, name: echo, attributes: [hosted]}
---
{kind: Service, name: tunnel, attributes: [hosted]}
---
{kind: Service, name: direct, attributes: [hosted]}
---
{kind: Policy, name: dial, action: dial, identities: {any_of: [device]}, services: {any_of: [hosted, register]}}
---
{kind: Policy, name: bind, action: bind, identities: {any_of: [host]}, services: {any_of: [hosted]}}
`

// cluster is one `holdfast dev`, its hosts and its clients.
type cluster struct {
	AdminIdentity, CAFile string
	Controllers, Routers  []*node

	recorder
	t         *testing.T
	directory string
	// hosts includes the proxies.
	hosts        []*node
	admin        []endpoint
	devices      []*sdk.Client
	proxyAddress string
	// datagramProxy serves tunnelService at proxyDatagramAddress.
	datagramProxy        *node
	proxyDatagramAddress string
	// The next three fields are set by the role and staff workloads.
	helpdeskIdentity     string
	provider             *oidctest.Provider
	staffEnrollmentToken string
	lastID               atomic.Uint64
	// hasStandbys means that one controller of each of the three regions votes.
	hasStandbys bool
	// partition is nil while the relays pass everything.
	partition atomic.Pointer[partition]
	// workload ends when the clients must stop.
	workload     context.Context
	stopWorkload context.CancelFunc
	workers      sync.WaitGroup
}

func startCluster(t *testing.T, directory string, limit time.Duration) *cluster {
	c := &cluster{t: t, directory: directory}
	c.startTime, c.Limit = time.Now(), limit
	go c.measureSchedulingDelays(t.Context())
	c.workload, c.stopWorkload = context.WithCancel(context.Background())
	c.requireNoError(os.MkdirAll(c.resolvePath("logs"), 0o700))
	supervisor := c.startProcess("dev", binaryPath, "dev", "--dir", directory, "--session-ttl", limit.String(), "--max-isolation", limit.String())
	started := launcher.WaitForDevCluster(t, supervisor.Process, directory)
	c.AdminIdentity, c.CAFile = started.AdminIdentity, started.CAFile
	c.Controllers, c.Routers = c.adoptNodes(roleController, started.Controllers), c.adoptNodes(roleRouter, started.Routers)
	c.admin = c.openEndpoints(c.AdminIdentity)
	_, err := c.runAsAdmin(baseManifest, "apply", "-f", "-")
	c.requireNoError(err)
	c.startHosts()
	for index := range 3 {
		// Each device prefers another ingress.
		routers := []string{"edge-1", "edge-2", "edge-3", "edge-1", "edge-2"}[index : index+3]
		c.devices = append(c.devices, c.openClient(fmt.Sprintf("device-%d", index), "device", sdk.WithRouters(routers...)))
	}
	return c
}

// adoptNodes gives each node a role, and kills its latest process when the test ends.
func (c *cluster) adoptNodes(role role, started []*launcher.Node) (nodes []*node) {
	for _, each := range started {
		n := &node{Node: *each, role: role}
		c.t.Cleanup(func() { n.Kill() })
		nodes = append(nodes, n)
	}
	return nodes
}

func (c *cluster) startHosts() {
	for _, name := range []string{"host-1", "host-2"} {
		c.hosts = append(c.hosts, c.startProcess(name, os.Args[0], hostArgument, c.enroll(name, "host"), c.resolvePath(hostEventFile)))
	}
	target, err := net.Listen("tcp", "127.0.0.1:0")
	c.requireNoError(err)
	c.t.Cleanup(func() { target.Close() })
	go serveConnections(target, func(event hostEvent) { appendEvent(&c.recorder, &c.HostEvents, event) })
	datagramTarget, err := net.ListenPacket("udp", "127.0.0.1:0")
	c.requireNoError(err)
	c.t.Cleanup(func() { datagramTarget.Close() })
	go echoDatagrams(datagramTarget)
	c.hosts = append(c.hosts, c.startProcess("host-3", binaryPath, "host", "--identity", c.enroll("host-3", "host"),
		"--service", tunnelService, "--target", target.Addr().String(),
		"--service", tunnelService, "--target", "udp://"+datagramTarget.LocalAddr().String(), "--health-interval", "0"))
	_, err = c.runAsAdmin(fmt.Sprintf("kind: Terminator\nname: direct\nservice: %s\nrouter: %s\ntarget: %s\n", routerService, hostingRouter, target.Addr()), "apply", "-f", "-")
	c.requireNoError(err)

	ports := launcher.ReservePorts(c.t)
	c.proxyAddress, c.proxyDatagramAddress = ports.NextAddress(), ports.NextAddress()
	identityFile := c.enroll("proxy", "device")
	c.hosts = append(c.hosts, c.startProcess("proxy", binaryPath, "proxy", "--identity", identityFile, "--service", tunnelService, "--listen", c.proxyAddress))
	c.datagramProxy = c.startProcess("udp-proxy", binaryPath, "proxy", "--identity", identityFile, "--service", tunnelService, "--listen", "udp://"+c.proxyDatagramAddress)
	c.hosts = append(c.hosts, c.datagramProxy)
}

func (c *cluster) startProcess(name string, command ...string) *node {
	n := &node{Node: launcher.Node{Name: name, Command: command}, role: roleHost}
	c.requireNoError(n.start(c.resolvePath("logs")))
	c.t.Cleanup(func() { n.Kill() })
	return n
}

// describeExit returns the end of the output of n, and of `holdfast dev`, which names the signal that ended a node of its own.
// A paused node gets SIGHUP from the kernel if the shell that started the test in the background exits.
func (c *cluster) describeExit(n *node) string {
	return fmt.Sprintf("%s.log:\n%s\ndev.log:\n%s", n.Name, c.readLogTail(n.Name), c.readLogTail("dev"))
}

func (c *cluster) readLogTail(name string) []byte {
	content, _ := os.ReadFile(c.resolvePath("logs/" + name + ".log"))
	return content[max(0, len(content)-8<<10):]
}

func (c *cluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) resolvePath(name string) string { return filepath.Join(c.directory, name) }

func (c *cluster) runAsAdmin(input string, arguments ...string) ([]byte, error) {
	return runHoldfast(input, append([]string{"--identity", c.AdminIdentity, "-o", "json"}, arguments...)...)
}

// enroll creates an identity and returns its identity file.
func (c *cluster) enroll(name, attribute string) string {
	path := c.resolvePath(name + ".identity")
	c.requireNoError(waitUntil(convergenceTimeout, func() error {
		if _, err := c.runAsAdmin(formatIdentity(name, attribute), "apply", "-f", "-"); err != nil {
			return err
		}
		return c.enrollExisting(c.AdminIdentity, name, path)
	}))
	return path
}

// enrollExisting gives the identity name a new key in path, on the authority of the identity in actorFile.
func (c *cluster) enrollExisting(actorFile, name, path string) error {
	var enrollment struct{ Token string }
	if err := runJSON(&enrollment, "--identity", actorFile, "-o", "json", "enrollment", "create", "--for", name); err != nil {
		return err
	}
	_, err := runHoldfast(enrollment.Token, "enroll", "--token", "-", "--out", path)
	return err
}

// disableTicketCache restarts routers with ticket_cache: off.
func (c *cluster) disableTicketCache(routers ...*node) {
	for _, router := range routers {
		router.Kill()
		configFile := router.Command[len(router.Command)-1]
		config, err := os.ReadFile(configFile)
		c.requireNoError(err)
		c.requireNoError(os.WriteFile(configFile, append(config, "ticket_cache: off\n"...), 0o600))
		c.requireNoError(router.start(c.resolvePath("logs")))
	}
}

func formatIdentity(name, attribute string) string {
	return fmt.Sprintf("kind: Identity\nname: %s\nattributes: [%s]\n", name, attribute)
}

func (c *cluster) openClient(name, attribute string, options ...sdk.Option) *sdk.Client {
	return c.openIdentityFile(c.enroll(name, attribute), options...)
}

func (c *cluster) openIdentityFile(path string, options ...sdk.Option) *sdk.Client {
	client, err := sdk.Open(context.Background(), path, options...)
	c.requireNoError(err)
	c.t.Cleanup(func() { client.Close() })
	return client
}

func (c *cluster) fetchStatus(controller endpoint) (status *apiv1.ClusterStatus, result call) {
	result = c.performCall("status", controller.name, func(ctx context.Context) (err error) {
		status, err = controller.cluster.GetStatus(ctx, &apiv1.GetStatusRequest{})
		return err
	})
	return status, result
}

// checkHealth requires five ready controllers that every router is connected to, and working dials. Five of them vote, or three.
func (c *cluster) checkHealth() error {
	expectedTolerance := uint32(2)
	if c.hasStandbys {
		expectedTolerance = 1
	}
	for _, controller := range c.admin {
		status, result := c.fetchStatus(controller)
		if !status.GetQuorum() || status.GetFailureTolerance() != expectedTolerance || len(status.GetPendingBlocks()) > 0 ||
			!slices.ContainsFunc(status.GetMembers(), func(member *apiv1.MemberStatus) bool {
				return member.Name == controller.name && member.Ready && (member.Voter || c.hasStandbys && member.Standby) && int(member.RouterCount) == len(c.Routers)
			}) {
			return fmt.Errorf("%s is not healthy: %s %v", controller.name, result.Message, status)
		}
	}
	return c.checkDials()
}

func (c *cluster) checkDials() error {
	for _, device := range c.devices {
		for _, service := range []string{echoService, tunnelService, routerService} {
			if result := c.performDial(device, service); result.Code != codeOK {
				return fmt.Errorf("%s cannot dial %s: %s", device.Name(), service, result.Message)
			}
		}
	}
	return nil
}

func (c *cluster) selectRouters(prefix string) []*node {
	return slices.DeleteFunc(slices.Clone(c.Routers), func(n *node) bool { return !strings.HasPrefix(n.Name, prefix) })
}
