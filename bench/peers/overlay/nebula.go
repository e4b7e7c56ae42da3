package overlay

import (
	"context"
	"errors"
	"fmt"

	"github.com/wirrin-logistics/holdfast/internal/sim/testbed"
)

// nebulaConfig has the defaults, an open firewall, and the lighthouse 10.81.0.1.
const nebulaConfig = `
pki: {ca: ca.crt, cert: %[1]s.crt, key: %[1]s.key}
static_host_map: {"10.81.0.1": ["%[2]s:4242"]}
listen: {host: 0.0.0.0, port: 4242}
punchy: {punch: true}
firewall:
  outbound: [{port: any, proto: any, host: any}]
  inbound: [{port: any, proto: any, host: any}]
%[3]s
`

func (n *network) startNebula(ctx context.Context) (string, error) {
	const (
		member   = "lighthouse: {hosts: [10.81.0.1]}\n"
		relay    = member + "relay: {am_relay: true}"
		endpoint = member + "relay: {use_relays: true, relays: [10.81.0.2, 10.81.0.3]}"
	)
	if _, err := n.control.Run(ctx, "nebula-cert", "ca", "-name", "bench"); err != nil {
		return "", err
	}
	for index, node := range []struct {
		machine  testbed.Machine
		settings string
	}{{n.control, "lighthouse: {am_lighthouse: true}"}, {n.relays[0], relay}, {n.relays[1], relay}, {n.server, endpoint}, {n.client, endpoint}} {
		name := fmt.Sprint("nebula-", index+1)
		_, signErr := n.control.Run(ctx, "nebula-cert", "sign", "-name", name, "-ip", fmt.Sprintf("10.81.0.%d/24", index+1))
		if err := errors.Join(signErr, n.writeFile(name+".yaml", fmt.Sprintf(nebulaConfig, name, n.control.IP, node.settings))); err != nil {
			return "", err
		}
		if _, err := node.machine.Start(name, "nebula", "-config", name+".yaml"); err != nil {
			return "", err
		}
	}
	return "10.81.0.4" + workloadPort, nil
}
