package e2e

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"
)

func TestOtherProtocolOnTCPPort53PassesResets(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	const greeting = "220 ready\r\n"
	s := startGatewaySite(t)
	runShell(t, "ip address add 10.99.9.8/32 dev lo")
	s.startUnlistedServers()
	s.startTunnel("tunnel")
	for _, ip := range []string{"10.99.9.8", "10.99.2.1"} {
		listener, err := net.Listen("tcp", ip+":53")
		requireNoError(t, err)
		defer listener.Close()
		for _, source := range []*machine{s.laptop, s.scanner} {
			for _, isServerReset := range []bool{true, false} {
				client, err := route{source, "", ip}.dial("tcp", "53")
				requireNoError(t, err)
				server, err := listener.Accept()
				requireNoError(t, err)
				deadline := time.Now().Add(convergenceTimeout)
				requireNoError(t, errors.Join(client.SetDeadline(deadline), server.SetDeadline(deadline)))
				_, err = io.WriteString(server, greeting)
				requireNoError(t, err)
				_, err = io.ReadFull(client, make([]byte, len(greeting)))
				requireNoError(t, err)
				sender, receiver := client, server
				if isServerReset {
					sender, receiver = server, client
				}
				requireNoError(t, errors.Join(sender.(*net.TCPConn).SetLinger(0), sender.Close()))
				if _, err := io.ReadAll(receiver); !errors.Is(err, syscall.ECONNRESET) {
					t.Errorf("%s to %s, is_server_reset=%t: error=%v, expected ECONNRESET", source.name, ip, isServerReset, err)
				}
				receiver.Close()
			}
		}
	}
}
