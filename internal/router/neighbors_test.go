package router_test

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/router"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// silentNetwork never completes a connect that starts while its address is in silentAddresses.
type silentNetwork struct {
	transport.TCP
	silentAddresses sync.Map
	silentDialCount atomic.Int32
}

func (n *silentNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if _, isSilent := n.silentAddresses.Load(address); isSilent {
		n.silentDialCount.Add(1)
		<-ctx.Done()
	}
	return n.TCP.Dial(ctx, address)
}

// startProcess starts the router with name at a new address.
func (f *fixture) startProcess(name string, network transport.Network) *router.Router {
	started := must(router.Start(router.Options{Credentials: f.IssueCredentials(pki.RoleRouter, name), ListenAddress: "127.0.0.1:0", Network: network, Logger: f.Logger}))
	f.Cleanup(func() { _ = started.Close() })
	return started
}

func TestSilentAddressDoesNotDelayLink(t *testing.T) {
	for name, restartTransit := range map[string]func(*fixture, *silentNetwork){
		"former address": func(f *fixture, network *silentNetwork) {
			options := router.Options{Credentials: f.IssueCredentials(pki.RoleRouter, "transit"), ListenAddress: f.ResolveAddress("moved"), Logger: f.Logger}
			for range 2 {
				moved := must(router.Start(options))
				f.WaitUntil("the link is up at the new address", func() bool { return moved.Stats().LinksUp == 1 })
				_ = moved.Close()
			}
		},
		"healed line": func(f *fixture, network *silentNetwork) {
			network.silentAddresses.Clear()
			restarted := f.StartRouter(f.IssueCredentials(pki.RoleRouter, "transit"))
			f.WaitUntil("the link is up again", func() bool { return restarted.Stats().LinksUp == 1 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, network := startFixture(t, 0), new(silentNetwork)
			edge := f.startProcess("edge", network)
			f.WaitUntil("the link is up", func() bool { return edge.Stats().LinksUp == 1 })
			network.silentAddresses.Store(f.router.Address(), true)
			_ = f.router.Close()
			f.WaitUntil("a connect is unanswered", func() bool { return network.silentDialCount.Load() > 0 })
			startedAt := time.Now()
			if restartTransit(f, network); time.Since(startedAt) > 25*time.Second {
				t.Errorf("duration=%s, expected no wait for the connect timeout of 30s", time.Since(startedAt))
			}
		})
	}
}

// A router that completed the handshake would move its working link to the new connection.
func TestDialerCompletesNoHandshakeWithAnotherRouter(t *testing.T) {
	f := startFixture(t, 0)
	edge := f.startProcess("edge", transport.TCP{})
	f.WaitUntil("the link is up", func() bool { return edge.Stats().LinksUp == 1 })
	_ = f.router.Close()
	listener := must(transport.TCP{}.Listen(f.router.Address()))
	defer listener.Close()
	secured := tls.Server(must(listener.Accept()), f.IssueCredentials(pki.RoleRouter, "edge").ServerTLS(protocol.Link))
	defer secured.Close()
	if err := secured.HandshakeContext(t.Context()); err == nil {
		t.Error("the handshake succeeded, expected the dialer to refuse the router's ID")
	}
}
