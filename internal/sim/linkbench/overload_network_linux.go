package linkbench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/wirrin-logistics/holdfast/internal/sim/bench"
	"github.com/wirrin-logistics/holdfast/internal/sim/testbed"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// role is a kind of process on the path of a connect.
type role string

func (r role) String() string { return string(r) }

const (
	roleIngress role = "ingress"
	roleTransit role = "transit"
	roleEgress  role = "egress"
	roleHost    role = "host"

	// maxTransitCount is the number of a router's uplinks that routes consider.
	maxTransitCount = 8
	// maxHostCount is the number of listeners in a ticket.
	maxHostCount = 16
)

// layout describes a roleNetwork.
type layout struct {
	nodeCounts map[role]int
	// The first node of pinnedRole runs on pinnedCPUs.
	pinnedRole role
	pinnedCPUs []int
	// serviceCount services are each served by every host.
	serviceCount int
}

// roleNetwork is a controller and any number of nodes of each role, each in its own process.
// Every edge router links to every transit router.
type roleNetwork struct {
	*testbed.Holdfast
	layout
	bed       *testbed.Testbed
	namespace *testbed.Namespace
	// nodes holds the processes, whose names are those of their routers or identities.
	nodes    map[role][]*testbed.Process
	services []string
	// addresses holds each router's, by name.
	addresses map[string]string
}

func startRoleNetwork(ctx context.Context, bed *testbed.Testbed, executable string, planned layout) (n *roleNetwork, err error) {
	n = &roleNetwork{layout: planned, bed: bed, nodes: map[role][]*testbed.Process{}, addresses: map[string]string{}}
	if n.namespace, _, _, err = new(isolationOptions).addNamespaces(bed); err != nil {
		return nil, err
	}
	// All devices share one address. With the defaults, the kernel's search for a free port takes a quarter of a herd's processors.
	if err = errors.Join(n.namespace.SetSysctl("net.ipv4.ip_local_port_range", "10000 65535"), n.namespace.SetSysctl("net.ipv4.tcp_max_tw_buckets", "0")); err != nil {
		return nil, err
	}
	simulator, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if _, err := n.namespace.Start("target", simulator, "bench", "isolation-target"); err != nil {
		return nil, err
	}
	if n.Holdfast, err = testbed.StartHoldfast(ctx, executable, n.namespace, coreIP+":7443"); err != nil {
		return nil, err
	}
	if err := n.startRouters(ctx); err != nil || n.serviceCount == 0 {
		return n, err
	}
	return n, n.startHosts(ctx)
}

// startNodes calls start for each node of a role.
func (n *roleNetwork) startNodes(kind role, start func(name string, index int) (*testbed.Process, error)) error {
	for index := range n.nodeCounts[kind] {
		startNode := func() error {
			process, err := start(fmt.Sprintf("%s-%d", kind, index), index)
			n.nodes[kind] = append(n.nodes[kind], process)
			return err
		}
		var err error
		if kind == n.pinnedRole && index == 0 {
			err = bench.StartPinned(n.pinnedCPUs, startNode)
		} else {
			// Otherwise the idle threads of many processes take the processors that the load needs.
			n.bed.Environment = []string{fmt.Sprint("GOMAXPROCS=", 1+runtime.GOMAXPROCS(0)/(2*n.nodeCounts[kind]))}
			err = startNode()
			n.bed.Environment = nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (n *roleNetwork) startRouters(ctx context.Context) error {
	port := 7443
	var transitNames []string
	var manifest strings.Builder
	for _, kind := range []role{roleTransit, roleIngress, roleEgress} {
		err := n.startNodes(kind, func(name string, _ int) (*testbed.Process, error) {
			if kind == roleTransit {
				transitNames = append(transitNames, name)
			} else {
				fmt.Fprintf(&manifest, "- {kind: Router, name: %s, region: east, uplinks: [%s]}\n", name, strings.Join(transitNames, ", "))
			}
			port++
			n.addresses[name] = fmt.Sprintf("%s:%d", coreIP, port)
			router, err := n.StartRouter(ctx, n.namespace, name, n.addresses[name], kind == roleTransit)
			if err != nil {
				return nil, err
			}
			return router, waitUntilOnline(ctx, n.bed, router)
		})
		if err != nil {
			return err
		}
	}
	if manifest.Len() == 0 {
		return nil
	}
	return n.Apply(ctx, manifest.String())
}

// selectNode returns the name of a node of a role, in rotation by index.
func (n *roleNetwork) selectNode(kind role, index int) string {
	return n.nodes[kind][index%len(n.nodes[kind])].Name
}

// startHosts binds each host through two egresses, if there are two.
func (n *roleNetwork) startHosts(ctx context.Context) error {
	var manifest, serviceFlags strings.Builder
	for index := range n.serviceCount {
		name := fmt.Sprintf("%s-%d", serviceName, index)
		n.services = append(n.services, name)
		fmt.Fprintf(&manifest, "- {kind: Service, name: %s}\n", name)
		fmt.Fprintf(&serviceFlags, " --service %s --target %s", name, targetAddress)
	}
	if err := n.Apply(ctx, manifest.String()); err != nil {
		return err
	}
	return n.startNodes(roleHost, func(name string, index int) (*testbed.Process, error) {
		commandLine := "host --health-interval 0" + serviceFlags.String()
		for offset := range min(2, n.nodeCounts[roleEgress]) {
			commandLine += " --router " + n.selectNode(roleEgress, 2*index+offset)
		}
		return n.StartDevice(ctx, n.namespace, name, commandLine)
	})
}

// startClients returns count logged-in SDK clients in this process, each with an identity of its own and the routers that listRouters names.
func (n *roleNetwork) startClients(ctx context.Context, prefix string, count int, listRouters func(index int) []string, options ...sdk.Option) ([]*sdk.Client, error) {
	identityFiles, err := n.EnrollIdentities(ctx, prefix, count)
	if err != nil {
		return nil, err
	}
	clients := make([]*sdk.Client, count)
	for index, identityFile := range identityFiles {
		defaults := []sdk.Option{sdk.WithRouters(listRouters(index)...), sdk.WithNetwork(n.namespace)}
		if clients[index], err = sdk.Open(ctx, identityFile, append(defaults, options...)...); err != nil {
			return nil, err
		}
		n.bed.AddCleanup(func() { clients[index].Close() })
	}
	return clients, runForEach(count, func(index int) error {
		return n.bed.WaitUntilReady(ctx, func() error { return clients[index].Connect(ctx) })
	})
}

// runForEach calls action for each index below count, a few at a time.
func runForEach(count int, action func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(4 * runtime.GOMAXPROCS(0))
	for index := range count {
		group.Go(func() error { return action(index) })
	}
	return group.Wait()
}

// readCPUSeconds returns the processor time that the nodes of each role have used together.
func (n *roleNetwork) readCPUSeconds() (map[role]float64, error) {
	seconds := map[role]float64{}
	for kind, processes := range n.nodes {
		for _, process := range processes {
			usage, err := process.ReadUsage()
			if err != nil {
				return nil, err
			}
			seconds[kind] += usage.CPUSeconds
		}
	}
	return seconds, nil
}
