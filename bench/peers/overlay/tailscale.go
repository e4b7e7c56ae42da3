package overlay

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"

	"tailscale.com/derp/derpserver"
	"tailscale.com/net/stunserver"
	"tailscale.com/tailcfg"
	"tailscale.com/tstest/integration/testcontrol"
	"tailscale.com/types/key"
	"tailscale.com/types/logger"

	"github.com/wirrin-logistics/holdfast/internal/sim/testbed"
)

const (
	controlPort = ":9911"
	derpPort    = 8443
	stunPort    = 3478
)

// isolationScript runs its arguments with an empty /run and resolver configuration, so that
// tailscaled, which cleans both up when it starts, cannot reach the machine's own.
const isolationScript = `: > resolv.conf && mount --bind resolv.conf /etc/resolv.conf && mount -t tmpfs tmpfs /run && exec "$@"`

// startTailscale makes each relay a DERP region, and runs tailscaled with a TUN device at both ends.
func (n *network) startTailscale(ctx context.Context) (string, error) {
	err := errors.Join(
		n.startServer(n.relays[0], "derp-1", derpServer),
		n.startServer(n.relays[1], "derp-2", derpServer),
		n.startServer(n.control, "control", tailscaleControlServer, n.control.IP, n.relays[0].IP, n.relays[1].IP))
	if err != nil {
		return "", err
	}
	serverIP, serverErr := n.startTailscaleNode(ctx, n.server, "server")
	_, clientErr := n.startTailscaleNode(ctx, n.client, "client")
	return serverIP + workloadPort, errors.Join(serverErr, clientErr)
}

// startTailscaleNode returns the node's overlay address. The node uploads no logs, and changes no resolver or firewall setting.
func (n *network) startTailscaleNode(ctx context.Context, machine testbed.Machine, name string) (string, error) {
	socket := "--socket=" + name + ".socket"
	_, err := machine.Start(name, "unshare", "--mount", "sh", "-c", isolationScript, "sh",
		n.findSibling("tailscaled"), socket, "--state=mem:", "--statedir="+n.bed.Directory+"/"+name, "--no-logs-no-support", "--port=41641")
	if err != nil {
		return "", err
	}
	err = n.bed.WaitUntilReady(ctx, func() error {
		_, err := machine.Run(ctx, n.findSibling("tailscale"), socket, "up", "--timeout=20s", "--hostname="+name,
			"--login-server=http://"+n.control.IP+controlPort, "--accept-dns=false", "--netfilter-mode=off")
		return err
	})
	if err != nil {
		return "", err
	}
	return machine.Run(ctx, n.findSibling("tailscale"), socket, "ip", "-4")
}

func serveDERP(ctx context.Context, _ []string) error {
	listener, err := net.Listen("tcp4", fmt.Sprint(":", derpPort))
	if err != nil {
		return err
	}
	routes := http.NewServeMux()
	routes.Handle("/derp", derpserver.Handler(derpserver.New(key.NewNode(), logger.Discard)))
	routes.HandleFunc("/derp/", derpserver.ProbeHandler)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: routes}}
	server.StartTLS()
	return stunserver.New(ctx).ListenAndServe(fmt.Sprint(":", stunPort))
}

// serveTailscaleControl takes its own IP address, and then each relay's.
func serveTailscaleControl(_ context.Context, addresses []string) error {
	regions := map[int]*tailcfg.DERPRegion{}
	for id := 1; id < len(addresses); id++ {
		name := fmt.Sprint("relay", id)
		regions[id] = &tailcfg.DERPRegion{RegionID: id, RegionCode: name, Nodes: []*tailcfg.DERPNode{{
			Name: name, RegionID: id, HostName: addresses[id], IPv4: addresses[id], IPv6: "none",
			DERPPort: derpPort, STUNPort: stunPort, InsecureForTests: true,
		}}}
	}
	control := &testcontrol.Server{
		DERPMap: &tailcfg.DERPMap{Regions: regions, OmitDefaultRegions: true}, ExplicitBaseURL: "http://" + addresses[0] + controlPort, AllOnline: true,
	}
	return http.ListenAndServe(addresses[0]+controlPort, control)
}
