package client

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

func TestKnownIssueFalseRefusalRepeatsEarlyData(t *testing.T) {
	n := newTestNetwork(t, lan, 20*time.Millisecond)
	host, device := n.startHost("edge-2"), n.newDevice(nil, "edge-1")
	device.logIn()
	// The ingress has forwarded the open, and claims that it has not.
	n.schedule(10*time.Millisecond, func() { n.circuits[0].conn.closeChannel(n.circuits[0].channel, apierror.Rejected, true) })
	if _, _, err := device.tryDial("pay once"); len(host.accepted) < 2 {
		t.Fatalf("the known issue no longer shows: accept_count=%d error=%v", len(host.accepted), err)
	}
	for _, accepted := range host.accepted {
		n.expectData(accepted, "pay once")
	}
	t.Skip("expected failure: a compromised ingress makes a client deliver its early data twice")
}
