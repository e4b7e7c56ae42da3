package overlay

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/wirrin-logistics/holdfast/internal/sim/testbed"
	"github.com/wirrin-logistics/holdfast/internal/sim/workload"
)

const workloadPort = ":8000"

// system is one row of the table.
type system struct {
	name string
	// isRelayed drops the packets between the client and the server.
	isRelayed bool
	// hasSecondRelay means that the system can go on when a relay dies.
	hasSecondRelay bool
	// start runs the system, and returns the address at which the client reaches the workload server.
	start func(*network, context.Context) (address string, err error)
}

func (o *options) listSystems() []system {
	newHoldfast := func(name, executable string, usesTunnel bool) system {
		return system{name, true, true, func(n *network, ctx context.Context) (string, error) {
			return n.startHoldfast(ctx, executable, usesTunnel)
		}}
	}
	systems := []system{newHoldfast("holdfast proxy, relayed", o.holdfast, false), newHoldfast("holdfast tunnel, relayed", o.holdfast, true)}
	if o.baseline != "" {
		systems = append(systems, newHoldfast("baseline proxy, relayed", o.baseline, false))
	}
	return append(systems,
		system{"nebula, relayed", true, true, (*network).startNebula},
		system{"tailscale, relayed", true, true, (*network).startTailscale},
		system{"wireguard-go, relayed", true, false, (*network).startWireGuard},
		system{"nebula, direct", false, false, (*network).startNebula},
		system{"tailscale, direct", false, false, (*network).startTailscale},
		system{"wireguard-go, direct", false, false, (*network).startWireGuard},
		system{"plain TCP and UDP, direct", false, false, func(n *network, _ context.Context) (string, error) { return n.server.IP + workloadPort, nil }},
	)
}

// network is five machines that run one system.
type network struct {
	*options
	isRelayed               bool
	bed                     *testbed.Testbed
	star                    *testbed.Star
	client, server, control testbed.Machine
	relays                  [2]testbed.Machine
	// address is where the client reaches the workload server through the system, and dial connects to it.
	address string
	// lacksUDP is set for a release that carries only TCP.
	lacksUDP bool
	dial     workload.DialFunc
}

// startNetwork returns once the workload server, which is the testbed's first process, answers through the system.
func (o *options) startNetwork(ctx context.Context, bed *testbed.Testbed, measured system) (n *network, err error) {
	n = &network{options: o, isRelayed: measured.isRelayed, bed: bed}
	if n.star, err = bed.AddStar(ctx); err != nil {
		return nil, err
	}
	for _, machine := range []*testbed.Machine{&n.client, &n.server, &n.control, &n.relays[0], &n.relays[1]} {
		if *machine, err = n.star.AddMachine(); err != nil {
			return nil, err
		}
	}
	if measured.isRelayed {
		err = n.star.DropBetween(ctx, n.client.IP, n.server.IP)
	}
	if err = errors.Join(err, n.startServer(n.server, "workload", workloadServer)); err != nil {
		return nil, err
	}
	if n.address, err = measured.start(n, ctx); err != nil {
		return nil, err
	}
	n.dial = n.client.NewDialFunc(n.address)
	if err := bed.WaitUntilReady(ctx, func() error { return n.dial.Connect(ctx) }); err != nil {
		return nil, err
	}
	return n, testbed.SleepFor(ctx, convergenceTime)
}

// startServer runs one of this program's own servers.
func (n *network) startServer(machine testbed.Machine, name, kind string, arguments ...string) error {
	_, err := machine.Start(name, n.self, append([]string{serveCommandName, kind}, arguments...)...)
	return err
}

func (n *network) writeFile(name, content string) error {
	return os.WriteFile(filepath.Join(n.bed.Directory, name), []byte(content), 0o600)
}

// startHoldfast makes each relay a router. The host binds through both, so a circuit crosses one.
func (n *network) startHoldfast(ctx context.Context, executable string, usesTunnel bool) (string, error) {
	const serviceIP, proxyAddress = "10.81.0.2", "127.0.0.1:9000"
	cluster, err := testbed.StartHoldfast(ctx, executable, n.control.Namespace, n.control.IP+":7443")
	if err != nil {
		return "", err
	}
	for index, relay := range n.relays {
		if _, err := cluster.StartRouter(ctx, relay.Namespace, fmt.Sprint("relay-", index), relay.IP+":7444", true); err != nil {
			return "", err
		}
	}
	service, commandLine, address := "- {kind: Service, name: workload}", "proxy --service workload --listen "+proxyAddress, proxyAddress
	hostCommandLine := "host --service workload --target 127.0.0.1" + workloadPort
	if n.lacksUDP = executable == n.baseline; !n.lacksUDP {
		commandLine += " --listen udp://" + proxyAddress
		hostCommandLine += " --target udp://127.0.0.1" + workloadPort
	}
	if usesTunnel {
		service = "- {kind: Service, name: workload, addresses: [" + serviceIP + "], ports: [tcp/8000, udp/8000]}"
		commandLine = "tunnel --dns-listen 127.0.0.1:5353"
		address = serviceIP + workloadPort
	}
	serviceErr := cluster.Apply(ctx, service)
	_, hostErr := cluster.StartDevice(ctx, n.server.Namespace, "server", hostCommandLine)
	_, clientErr := cluster.StartDevice(ctx, n.client.Namespace, "client", commandLine)
	return address, errors.Join(serviceErr, hostErr, clientErr)
}
