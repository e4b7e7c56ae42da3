package router_test

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

type countingNetwork struct {
	transport.TCP
	dialCount atomic.Int32
}

func (n *countingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.dialCount.Add(1)
	return n.TCP.Dial(ctx, address)
}

func TestRefusedRouterBacksOff(t *testing.T) {
	t.Parallel()
	network := new(countingNetwork)
	f := &fixture{Cluster: testcluster.New(t, testcluster.Options{
		Enrolled:   []store.Body{&apiv1.Router{Name: "edge", Region: "east"}},
		IsInMemory: true,
		NewNetwork: func(name string) transport.Network {
			if name == "edge" {
				return network
			}
			return transport.TCP{}
		},
		Logger: slog.New(slog.DiscardHandler),
	})}
	f.StartControllers()
	f.StartRouter(f.replaceKey(f.IssueCredentials(pki.RoleRouter, "edge")))
	// Without the backoff it makes 11 attempts or more in this time.
	time.Sleep(9 * time.Second)
	if count := network.dialCount.Load(); count < 1 || count > 9 {
		t.Errorf("dial_count=%d, expected 1 to 9", count)
	}
}
