package client

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

// refuseFalsely makes the ingress claim soon that it has not forwarded the first open, although it has.
func (n *testNetwork) refuseFalsely(err error) {
	n.schedule(10*time.Millisecond, func() { n.circuits[0].conn.closeChannel(n.circuits[0].channel, err, true) })
}

func TestFalseRefusalRepeatsNoEarlyData(t *testing.T) {
	for _, code := range []apierror.Code{apierror.Rejected, apierror.Overloaded, apierror.Unavailable, apierror.Unauthenticated, apierror.CircuitLost} {
		t.Run(code.Error(), func(t *testing.T) {
			n := newTestNetwork(t, lan, 20*time.Millisecond)
			host, device := n.startHost("edge-2"), n.newDevice(nil, "edge-1")
			device.logIn()
			n.refuseFalsely(code)
			if _, _, err := device.tryDial("pay once"); err != nil || len(host.accepted) != 1 {
				t.Fatalf("accept_count=%d error=%v, expected one stream", len(host.accepted), err)
			}
			n.expectData(host.accepted[0], "pay once")
		})
	}
}

// The ingress hides the listener that has the data, and offers another.
func TestFalseRefusalSendsEarlyDataToNoOtherHost(t *testing.T) {
	n := newTestNetwork(t, lan, 20*time.Millisecond)
	first, second, device := n.startHost("edge-2"), n.startHost("edge-2"), n.newDevice(nil, "edge-1")
	device.logIn()
	n.refuseFalsely(apierror.Rejected)
	n.schedule(10*time.Millisecond, func() { n.terminators = n.terminators[1:] })
	_, _, err := device.tryDial("pay once")
	if apierror.CodeOf(err) != apierror.Rejected || !errors.Is(err, apierror.OutcomeUnknown) {
		t.Errorf("error = %v, expected REJECTED and OUTCOME_UNKNOWN", err)
	}
	if n.runFor(time.Second); len(first.accepted) != 1 || len(second.accepted) != 0 {
		t.Errorf("accept_counts=%d and %d, expected 1 and 0", len(first.accepted), len(second.accepted))
	}
}
