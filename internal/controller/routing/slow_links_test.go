package routing

import (
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// newSlownessNetwork has the transit routers 1 to 3, the ingress 4 and the egress 5. Transit router 1 is the nearest.
func newSlownessNetwork(t *testing.T) *testNetwork {
	n := newTestNetwork(t, 3, "a", "a", "a", "a", "a")
	for _, edge := range []uint32{4, 5} {
		n.addLinks(edge, 1000, 1)
		n.addLinks(edge, 10_000, 2, 3)
	}
	n.bindHost(1, 5)
	return n
}

func (n *testNetwork) expectSlowLinks(expected ...protocol.Hop) {
	n.t.Helper()
	isEqual := func(packed uint64, link protocol.Hop) bool { return protocol.UnpackHop(packed) == link }
	if n.collectAfter(0); !slices.EqualFunc(n.ListSlowLinks(), expected, isEqual) {
		n.t.Errorf("slow links = %v, expected %v", n.ListSlowLinks(), expected)
	}
}

func (n *testNetwork) expectUseOfNearestRouter(expected bool) {
	n.t.Helper()
	if routes := n.findRoutes(4, 5, 0, nil); slices.Contains(slices.Concat(routes[0], routes[1]), 1) != expected {
		n.t.Errorf("routes = %v, expected that they cross router 1: %t", routes, expected)
	}
}

func TestRoutesGoAroundSlowRouterUntilItRecovers(t *testing.T) {
	n := newSlownessNetwork(t)
	n.reporters[1].ReportLoad(&wirev1.Heartbeat{DelayMs: 40})
	// An ingress ends no route, so no other router needs to know of it.
	n.reporters[4].ReportLoad(&wirev1.Heartbeat{DelayMs: 40})
	n.expectSlowLinks(protocol.Hop{To: 1})
	n.expectUseOfNearestRouter(false)
	n.reporters[1].ReportLoad(&wirev1.Heartbeat{})
	n.expectSlowLinks()
	n.expectUseOfNearestRouter(true)
}

func TestRoutesGoAroundLinkThatOneEndFindsSlow(t *testing.T) {
	n := newSlownessNetwork(t)
	n.reportLink(1, &wirev1.LinkState{PeerId: 5, Up: true, RoundTripUs: 1000, PeerIncarnation: testIncarnation, DelayMs: 40})
	n.expectSlowLinks(protocol.Hop{From: 1, To: 5})
	n.expectUseOfNearestRouter(false)
}

func TestSlownessOfMostTransitRoutersIsNotAnnounced(t *testing.T) {
	n := newSlownessNetwork(t)
	for _, id := range []uint32{1, 2} {
		n.reporters[id].ReportLoad(&wirev1.Heartbeat{DelayMs: 40})
	}
	n.expectSlowLinks()
}

// Two disjoint routes need the slow transit router, and the slow egress is the nearer one to the other.
func TestEgressThatIsNotSlowGetsTransitRouterThatIsNot(t *testing.T) {
	n := newTestNetwork(t, 2, "a", "a", "a", "a", "a")
	n.addLinks(3, 1000, 1, 2)
	n.addLinks(4, 1000, 1, 2)
	n.addLinks(5, 10_000, 1, 2)
	for _, id := range []uint32{2, 4} {
		n.reporters[id].ReportLoad(&wirev1.Heartbeat{DelayMs: 40})
	}
	if routes, expected := n.findRoutes(3, 4, 5, nil), []uint32{3, 1, 5}; !slices.Equal(routes[0], expected) {
		t.Errorf("routes = %v, expected %v first", routes, expected)
	}
}
