package overlay

import (
	"context"
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"fmt"

	"golang.zx2c4.com/wireguard/conn"
	"golang.zx2c4.com/wireguard/device"
	"golang.zx2c4.com/wireguard/tun"

	"github.com/wirrin-logistics/holdfast/internal/sim/testbed"
)

const wireGuardInterface = "wg0"

type wireGuardNode struct {
	name      string
	machine   testbed.Machine
	overlayIP string
	key       *ecdh.PrivateKey
}

// formatPeer returns the node as a peer in WireGuard's configuration protocol.
func (w *wireGuardNode) formatPeer(allowedPrefix string) string {
	return fmt.Sprintf("public_key=%x\nendpoint=%s:51820\nallowed_ip=%s\n", w.key.PublicKey().Bytes(), w.machine.IP, allowedPrefix)
}

// startWireGuard relays through one hub, which decrypts each packet and lets the kernel forward it.
func (n *network) startWireGuard(ctx context.Context) (string, error) {
	const overlayPrefix = "10.81.0.0/24"
	hub := &wireGuardNode{name: "hub", machine: n.relays[0], overlayIP: "10.81.0.1"}
	server := &wireGuardNode{name: "server", machine: n.server, overlayIP: "10.81.0.2"}
	client := &wireGuardNode{name: "client", machine: n.client, overlayIP: "10.81.0.3"}
	for _, node := range []*wireGuardNode{hub, server, client} {
		var err error
		if node.key, err = ecdh.X25519().GenerateKey(rand.Reader); err != nil {
			return "", err
		}
	}
	start := func(node *wireGuardNode, peers string) error {
		config := fmt.Sprintf("private_key=%x\nlisten_port=51820\n%s", node.key.Bytes(), peers)
		if err := n.startServer(node.machine, node.name, wireGuardServer, config); err != nil {
			return err
		}
		return n.bed.WaitUntilReady(ctx, func() error { return node.machine.ConfigureInterface(wireGuardInterface, node.overlayIP+"/24") })
	}
	address := server.overlayIP + workloadPort
	if !n.isRelayed {
		return address, errors.Join(start(server, client.formatPeer(overlayPrefix)), start(client, server.formatPeer(overlayPrefix)))
	}
	return address, errors.Join(
		start(hub, server.formatPeer(server.overlayIP+"/32")+client.formatPeer(client.overlayIP+"/32")),
		hub.machine.SetSysctl("net.ipv4.ip_forward", "1"),
		hub.machine.SetSysctl("net.ipv4.conf.all.send_redirects", "0"),
		hub.machine.SetSysctl("net.ipv4.conf."+wireGuardInterface+".send_redirects", "0"),
		start(server, hub.formatPeer(overlayPrefix)),
		start(client, hub.formatPeer(overlayPrefix)))
}

// serveWireGuard is wireguard-go's main program without its control socket. It takes the configuration.
func serveWireGuard(ctx context.Context, arguments []string) error {
	tunnel, err := tun.CreateTUN(wireGuardInterface, device.DefaultMTU)
	if err != nil {
		return err
	}
	running := device.NewDevice(tunnel, conn.NewDefaultBind(), device.NewLogger(device.LogLevelError, ""))
	if err := running.IpcSet(arguments[0]); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}
