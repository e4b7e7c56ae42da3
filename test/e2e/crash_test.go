package e2e

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"
)

func TestKilledTunnelResetsItsTCPPeer(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer listener.Close()
	deadline := time.Now().Add(convergenceTimeout)
	requireNoError(t, listener.SetDeadline(deadline))
	host := c.startHost(listener.Addr().String(), "--health-interval", "0")
	proxyAddress := c.ports.NextAddress()
	proxy := c.startBackground("proxy", "proxy", "--identity", c.resolveIdentity("scanner"), "--service", "wms", "--listen", proxyAddress)

	var client net.Conn
	waitUntil(t, convergenceTimeout, "the proxy listens", func() (err error) {
		client, err = net.Dial("tcp", proxyAddress)
		return err
	})
	defer client.Close()
	server, err := listener.Accept()
	requireNoError(t, err)
	defer server.Close()
	// Unread data would make the kernel send a reset by itself, so both directions are drained.
	for _, direction := range [][2]net.Conn{{client, server}, {server, client}} {
		requireNoError(t, direction[1].SetDeadline(deadline))
		_, err = direction[0].Write([]byte{1})
		requireNoError(t, err)
		_, err = io.ReadFull(direction[1], make([]byte, 1))
		requireNoError(t, err)
	}

	// A paused process cannot forward the other one's failure.
	proxy.Pause()
	host.Kill()
	proxy.Kill()
	for name, conn := range map[string]net.Conn{"client": client, "server": server} {
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("%s read error = %v, expected ECONNRESET", name, err)
		}
	}
}
