package client

import (
	"testing"
	"time"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestOnlyRouterOnLANIsStandby(t *testing.T) {
	const far = 30 * time.Millisecond
	for name, testCase := range map[string]struct {
		roundTrips []time.Duration
		expected   string
	}{
		"second router of the site":      {[]time.Duration{lan, far, lan, lan}, "edge-3"},
		"site's router behind a far one": {[]time.Duration{far, far, lan, lan}, "edge-3"},
		"no other router on the LAN":     {[]time.Duration{lan, far, far, far}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, testCase.roundTrips...)
			device := n.newDevice(nil, "edge-1", "edge-2", "edge-3", "edge-4")
			device.logIn()
			n.runFor(30 * time.Minute)
			actual, connectionCount := "", 1
			if standby := device.selector.Standby(); standby != nil {
				actual, connectionCount = standby.Router().Name, 2
				if standby.Conn().(*testConn).token != device.getLastToken() {
					t.Error("the standby lacks the token of the last login")
				}
			}
			if stats := device.Stats(); actual != testCase.expected || device.handshakeCount != connectionCount || stats.ConnectionAttempts > 4 {
				t.Errorf("standby=%q handshake_count=%d stats=%+v, expected %q and at most one attempt at each router", actual, device.handshakeCount, stats, testCase.expected)
			}
		})
	}
}

func TestDisplacedClientsSpreadAndReturn(t *testing.T) {
	const clientCount = 90
	n := newTestNetwork(t, lan, 30*time.Millisecond, 40*time.Millisecond, 70*time.Millisecond, 300*time.Millisecond)
	n.startHost("edge-2")
	var clients []*testDevice
	for range clientCount {
		clients = append(clients, n.newDevice(nil))
		clients[len(clients)-1].dial()
	}
	countClients := func() map[string]int {
		counts := map[string]int{}
		for _, client := range clients {
			counts[client.Router()]++
		}
		return counts
	}
	n.runFor(time.Minute)
	n.setState(n.routers[0], routerRefusing)
	n.runFor(10 * time.Minute)
	if counts := countClients(); min(counts["edge-2"], counts["edge-3"], counts["edge-4"]) < clientCount/5 || counts["edge-5"] > 0 {
		t.Errorf("client_counts=%v, expected about a third at each router within %s of the lost one", counts, maxFallbackDetour)
	}
	n.setState(n.routers[0], routerUp)
	for second, previousCount := 0, 0; second < 40; second++ {
		n.runFor(time.Second)
		count := countClients()["edge-1"]
		if count-previousCount > clientCount/8 {
			t.Errorf("%d of %d clients returned in second=%d, expected at most an eighth", count-previousCount, clientCount, second)
		}
		previousCount = count
	}
	for index, client := range clients {
		if stats := client.Stats(); client.Router() != "edge-1" || stats.IngressChanges != 2 {
			t.Errorf("client=%d has ingress=%q stats=%+v, expected one move and one return", index, client.Router(), stats)
		}
	}
}

func TestWaitingClientPingsRarely(t *testing.T) {
	const duration = 20 * time.Second
	n := newTestNetwork(t, lan, lan)
	n.startHost("edge-2")
	device := n.newDevice(nil, "edge-1")
	var channels []*Channel
	for range 50 {
		channels = append(channels, device.dial())
	}
	n.setState(n.routers[1], routerFrozen)
	n.received = nil
	for _, channel := range channels {
		must(channel.Stream().Write(n.now, []byte("message")))
		n.runFor(duration / time.Duration(len(channels)))
	}
	limit := 1 + checkBurst + int(duration/checkInterval)
	if count := n.countReceived(func(message *wirev1.DeviceMessage) bool { return message.GetPing() != nil }); count < checkBurst || count > limit {
		t.Errorf("ping_count=%d in %s, expected %d to %d", count, duration, checkBurst, limit)
	}
}

func TestSlowConnectIsMeasuredAgain(t *testing.T) {
	for _, delay := range []time.Duration{15 * time.Millisecond, 30 * time.Millisecond, time.Second} {
		n := newTestNetwork(t, lan, lan)
		n.routers[1].nextConnectDelay = delay
		device := n.newDevice(nil, "edge-1", "edge-2")
		device.logIn()
		if n.runFor(20 * time.Second); device.selector.Standby() == nil {
			t.Errorf("delay=%s: no standby after 20 s", delay)
		}
	}
}
