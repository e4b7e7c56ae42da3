package client

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
)

// The kernel repeats the SYN of a pending attempt, so each one becomes a handshake as soon as the router returns.
func TestFewClientsHavePendingAttemptsAtLostRouter(t *testing.T) {
	const clientCount, maxPendingCount = 40, 8
	n := newTestNetwork(t, lan, lan)
	host := n.startHost("edge-2")
	var clients []*testDevice
	var channels []*Channel
	for range clientCount {
		clients = append(clients, n.newDevice(nil, "edge-1", "edge-2"))
		channels = append(channels, clients[len(clients)-1].dial())
	}
	n.setState(n.routers[0], routerUnreachable)
	for index, channel := range channels {
		n.transfer(channel.Stream(), host.accepted[index])
	}
	n.runFor(30 * time.Second)
	for range 60 {
		n.runFor(time.Second)
		pendingCount := 0
		for _, client := range clients {
			if slices.ContainsFunc(client.selector.Attachments(), func(a *Attachment) bool { return a.Router().Name == "edge-1" }) {
				pendingCount++
			}
		}
		if pendingCount > maxPendingCount {
			t.Fatalf("pending_count=%d of client_count=%d, expected at most %d", pendingCount, clientCount, maxPendingCount)
		}
	}
	n.setState(n.routers[0], routerUp)
	n.runFor(reconcile.MaxRetryDelay + 2*holdDownInterval)
	for index, client := range clients {
		if client.Router() != "edge-1" {
			t.Errorf("client=%d has ingress=%q, expected edge-1", index, client.Router())
		}
	}
}
