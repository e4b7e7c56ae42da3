package client

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

func TestCloseFollowsUnansweredOpenInItsClass(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		n := newTestNetwork(t, lan, lan, lan)
		n.startHost("edge-3")
		device := n.newDevice(nil, "edge-1", "edge-2")
		device.logIn()
		n.setState(n.routers[2], routerFrozen)
		device.Dial(n.now, DialRequest{Service: testService, Network: "tcp"}, func(*Channel, error) {})
		n.expectWithin(time.Second, "the open has left", func() bool { return len(n.circuits) == 1 })
		if conn := device.getIngressConn(); isLost {
			conn.closeChannel(conn.lastChannel, apierror.CircuitLost, false)
		} else {
			device.Roam(n.now, "edge-2", func(error) {})
		}
		n.runFor(time.Second)
		if !slices.Equal(n.closeFlags, []protocol.Flags{0}) {
			t.Errorf("is_lost=%t: close flags = %v, expected one close in the data class", isLost, n.closeFlags)
		}
	}
}
