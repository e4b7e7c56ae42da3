package overlay

import (
	"context"
	"net"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/sim/workload"
)

const (
	serveCommandName = "overlay-serve"

	workloadServer         = "workload"
	derpServer             = "derp"
	tailscaleControlServer = "tailscale-control"
	wireGuardServer        = "wireguard"
)

// newServeCommand returns the servers that "overlays" starts in its namespaces.
func newServeCommand() *cobra.Command {
	parent := &cobra.Command{Use: serveCommandName, Hidden: true}
	add := func(name string, argumentCount int, serve func(context.Context, []string) error) {
		parent.AddCommand(&cobra.Command{
			Use: name, Args: cobra.MinimumNArgs(argumentCount),
			RunE: func(command *cobra.Command, arguments []string) error { return serve(command.Context(), arguments) },
		})
	}
	add(workloadServer, 0, serveWorkload)
	add(derpServer, 0, serveDERP)
	add(tailscaleControlServer, 2, serveTailscaleControl)
	add(wireGuardServer, 1, serveWireGuard)
	return parent
}

func serveWorkload(ctx context.Context, _ []string) error {
	socket, err := net.ListenPacket("udp4", workloadPort)
	if err != nil {
		return err
	}
	go serveDatagrams(socket.(*net.UDPConn))
	listener, err := net.Listen("tcp4", workloadPort)
	if err == nil {
		new(workload.Server).Serve(ctx, listener)
	}
	return err
}
