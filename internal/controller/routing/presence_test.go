package routing

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/discovery"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// crash ends a router's control connection, and has each of neighbors report its link down.
func (n *testNetwork) crash(id uint32, neighbors ...uint32) {
	n.reporters[id].Disconnect()
	n.now++
	for _, neighbor := range neighbors {
		n.reportLink(neighbor, &wirev1.LinkState{PeerId: id})
	}
}

func TestLinkAndRouterPresence(t *testing.T) {
	n := newTestNetwork(t, 1, "east", "east", "east")
	n.addLinks(1, 1000, 2, 3)
	n.bindHost(3, 3)
	n.collectAfter(0)
	up := &wirev1.LinkState{PeerId: 3, Up: true, PeerIncarnation: testIncarnation}
	n.reportLink(1, &wirev1.LinkState{PeerId: 3})
	n.expectDial("one end reports the link down", 2, apierror.NoPath)
	if changes := n.collectAfter(0); len(changes.LostLinks) != 1 || len(changes.LostRouters) != 0 {
		t.Errorf("changes = %v, expected one lost link", changes)
	}
	n.reportLink(1, up)
	if n.expectDial("both ends report it up", 2, nil); !n.collectAfter(time.Second).HasNewLinks {
		t.Error("the new link was not announced")
	}

	replaced := n.reporters[3]
	n.connect(3, testIncarnation)
	n.addLinks(3, 1000, 1)
	replaced.Disconnect()
	n.check(replaced.ReportPresence(&wirev1.PresenceReport{Full: true}))
	n.expectDial("a replaced connection withdraws the terminator", 2, nil)

	n.reporters[3].Disconnect()
	if n.expectDial("only a neighbor reaches the egress", 2, nil); len(n.collectAfter(time.Minute).LostRouters) != 0 {
		t.Error("a router that only lost its control connection was announced as lost")
	}
	n.reportLink(1, &wirev1.LinkState{PeerId: 3})
	if n.expectDial("nobody reaches the egress", 2, apierror.NoTerminator); len(n.collectAfter(0).LostRouters) != 1 || len(n.ListTerminators(n.readState())) != 1 {
		t.Error("expected a lost router, and its offline terminator")
	}
	n.reportLink(1, up)
	n.expectDial("the neighbor reaches the same incarnation again", 2, nil)
	n.reportLink(1, &wirev1.LinkState{PeerId: 3, Up: true, PeerIncarnation: testIncarnation + 1})
	n.expectDial("the egress restarted without its terminator", 2, apierror.NoTerminator)
}

func TestRetryDelaySaysWhetherWaitingMayHelp(t *testing.T) {
	n := newTestNetwork(t, 0, "east")
	readRetryDelay := func() time.Duration {
		_, err := n.buildOffer(1, 0)
		coded, _ := errors.AsType[*apierror.Error](err)
		return coded.RetryAfter
	}
	never := readRetryDelay()
	n.bindHost(1, 1)
	n.check(n.reporters[1].ReportPresence(&wirev1.PresenceReport{Full: true}))
	recently := readRetryDelay()
	n.collectAfter(hostReturnTimeout + 1)
	if longAgo := readRetryDelay(); never != 0 || recently == 0 || longAgo != 0 {
		t.Errorf("retry delays = %s, %s, %s, expected one only just after the host left", never, recently, longAgo)
	}
}

// summarizeChanges returns the changes of presence as a router of v0.4.1 gets them.
func (n *testNetwork) summarizeChanges(changes *wirev1.Changes) (summaries []*wirev1.ServiceChange) {
	for _, change := range changes.Presence {
		summaries = append(summaries, n.SummarizeChange(n.readState(), change))
	}
	return summaries
}

func TestQuickRestartOfAnEgressChangesNoTicket(t *testing.T) {
	const ingress, first, second = 3, 4, 5
	n := newTestNetwork(t, 2, slices.Repeat([]string{"east"}, 5)...)
	n.addLinks(1, 1000, ingress, first, second)
	n.addLinks(2, 1000, ingress, first, second)
	n.bindHost(1, first, second)
	digest := n.summarizeChanges(n.collectAfter(0))[0].PresenceDigest
	expectDigest := func(description string, changes *wirev1.Changes) {
		t.Helper()
		offer, err := n.buildOffer(ingress, 0)
		if offer.SummarizeOffer(); err != nil || offer.Ticket.PresenceDigest != digest ||
			slices.ContainsFunc(n.summarizeChanges(changes), func(change *wirev1.ServiceChange) bool { return change.PresenceDigest != digest }) {
			t.Fatalf("%s: offer = %v, error = %v, changes = %v, expected digest %x", description, offer.Ticket, err, changes, digest)
		}
	}
	n.crash(first, 1, 2)
	expectDigest("dead", n.collectAfter(time.Second))
	if routes := n.findRoutes(ingress, first, second, nil); routes[0][2] != second || len(routes[1]) != 3 || routes[1][2] != first {
		t.Errorf("routes = %v, expected the live egress, then the last route to the other", routes)
	}
	n.connect(first, testIncarnation+1)
	n.check(n.reporters[first].ReportPresence(&wirev1.PresenceReport{Full: true}))
	expectDigest("restarted", n.collectAfter(time.Second))
	n.bindHost(1, first)
	expectDigest("bound again", n.collectAfter(protocol.EgressRetention))

	n.crash(first)
	n.collectAfter(0)
	changes := n.collectAfter(protocol.EgressRetention)
	if offer, _ := n.buildOffer(ingress, 0); len(changes.Presence) != 1 || n.summarizeChanges(changes)[0].PresenceDigest == digest || len(offer.Ticket.Listeners[0].Egresses) != 1 {
		t.Errorf("after the retention, changes = %v, ticket = %v, expected one egress", changes, offer.Ticket)
	}
}

func TestSilentTransitRouterIsAvoidedAfterOneLostLink(t *testing.T) {
	n := newTestNetwork(t, 3, slices.Repeat([]string{"east"}, 6)...)
	n.addLinks(1, 1000, 4, 5, 6)
	n.addLinks(2, 30_000, 4, 5)
	n.addLinks(3, 30_000, 4, 5)
	n.lastHeard[1] = n.now
	if changes := n.collectAfter(2 * OverdueSilence); len(changes.AvoidedRouters) != 0 {
		t.Errorf("changes = %v, but silence alone may be the controller's fault", changes)
	}
	n.reportLink(6, &wirev1.LinkState{PeerId: 1})
	changes, routes := n.collectAfter(0), n.findRoutes(4, 5, 0, nil)
	if !slices.Equal(changes.AvoidedRouters, []uint32{1}) || len(changes.LostRouters) != 0 || routes[0][1] == 1 || routes[1][1] == 1 {
		t.Errorf("changes = %v, routes = %v, expected router 1 to be avoided and not yet lost", changes, routes)
	}
	delete(n.lastHeard, 1)
	if changes := n.collectAfter(time.Second); !changes.HasNewLinks || n.findRoutes(4, 5, 0, nil)[0][1] != 1 {
		t.Errorf("changes = %v, expected routes to return once the router is heard", changes)
	}
}

func TestSplitControlPlaneHidesNoHost(t *testing.T) {
	const nearTransit, farTransit, ingress, egress = 1, 2, 3, 4
	n := newTestNetwork(t, 2, "left", "right", "left", "right")
	n.addLinks(nearTransit, 1000, farTransit, ingress)
	n.addLinks(farTransit, 1000, egress)
	n.bindHost(1, egress)
	n.reporters[egress].Disconnect()
	n.reporters[farTransit].Disconnect()
	if changes := n.collectAfter(time.Minute); len(changes.LostRouters) != 0 {
		t.Errorf("changes = %v, expected no lost router", changes)
	}
	n.expectDial("only the far transit router is linked to this side", ingress, nil)
	n.reportLink(nearTransit, &wirev1.LinkState{PeerId: farTransit})
	if lost := slices.Concat(n.collectAfter(0).LostRouters, n.collectAfter(0).LostRouters); len(lost) != 2 {
		t.Errorf("lost = %v, expected both far routers", lost)
	}
	n.expectDial("the far side is gone", ingress, apierror.NoTerminator)
}

func TestSelectionOrder(t *testing.T) {
	const ingress, near, far, farthest = 4, 5, 6, 7
	n := newTestNetwork(t, 3, "east", "central", "west", "east", "east", "central", "west")
	n.addLinks(1, 30_000, 2)
	n.addLinks(1, 70_000, 3)
	n.addLinks(1, 1000, ingress, near)
	n.addLinks(2, 1000, far)
	n.addLinks(3, 1000, farthest)
	expectFirst := func(description string, expected uint32) *wirev1.Ticket {
		t.Helper()
		offer, err := n.buildOffer(ingress, 0)
		offer.SummarizeOffer()
		if listeners := offer.Ticket.Listeners; err != nil || listeners[0].HostId != expected || len(listeners) > 1 && listeners[1].Rank <= listeners[0].Rank {
			t.Fatalf("%s: ticket = %v, error = %v, expected host %d alone at the least rank", description, offer.Ticket, err, expected)
		}
		return offer.Ticket
	}
	for _, id := range []uint32{farthest, far, near, ingress} {
		n.bindHost(id, id)
		expectFirst("a nearer host binds", id)
	}
	n.put(&apiv1.HostSettings{Service: "wms", Host: "h4", Disabled: true})
	if last := expectFirst("disabled host", near).Listeners[3]; last.HostId != ingress || last.Weight != 0 {
		t.Errorf("last listener = %v, expected the disabled host, for resumption only", last)
	}
	n.put(&apiv1.HostSettings{Service: "wms", Host: "h5", Cost: 50})
	expectFirst("cost above the distance", far)
	n.put(&apiv1.HostSettings{Service: "wms", Host: "h6", Precedence: apiv1.Precedence_PRECEDENCE_STANDBY})
	expectFirst("standby host", near)
	n.put(&apiv1.HostSettings{Service: "wms", Host: "h7", Precedence: apiv1.Precedence_PRECEDENCE_PREFERRED})
	expectFirst("preferred host", farthest)
	n.put(&apiv1.Identity{Name: "h7", PublicKey: newKey(99)})
	expectFirst("host with a replaced key", near)
	n.crash(near, 1)
	expectFirst("host whose only egress is retained", far)
}

func TestManyListenersShareTheIngresses(t *testing.T) {
	const routerCount = 101
	n := newTestNetwork(t, 1, slices.Repeat([]string{"east"}, routerCount)...)
	for id := uint32(2); id <= routerCount; id++ {
		n.addLinks(1, 1000, id)
		n.bindHost(id, 2)
	}
	listed := map[uint32]bool{}
	for ingress := uint32(3); ingress <= routerCount; ingress++ {
		offer, err := n.buildOffer(ingress, 50)
		if n.check(err); !offer.Ticket.IsPartial || len(offer.Ticket.Listeners) > discovery.TicketSize+1 || !listsBinding(offer.Ticket, 50) {
			t.Fatalf("ticket = %v, expected a partial one with binding 50", offer.Ticket)
		}
		for _, listener := range offer.Ticket.Listeners {
			listed[listener.HostId] = true
		}
	}
	if len(listed) != routerCount-1 {
		t.Errorf("%d hosts are in some ticket, expected all %d", len(listed), routerCount-1)
	}
}

func TestListenerThatALaterIndexAllowsIsAnnounced(t *testing.T) {
	n := newTestNetwork(t, 0, "east")
	n.bindHost(2, 1)
	n.collectAfter(0)
	n.expectDial("the controller is behind the bind", 1, apierror.NoTerminator)
	n.put(&apiv1.Identity{Id: 2, Name: "h2", PublicKey: newKey(2)})
	if changes := n.collectAfter(0); len(changes.Presence) != 1 || changes.Presence[0].Records[0].HostId != 2 {
		t.Errorf("changes = %v, expected the service", changes)
	}
	n.expectDial("the controller has caught up", 1, nil)
}

func TestStartingControllerAnnouncesOnlyWhatIsNewToRouters(t *testing.T) {
	known := []*wirev1.Presence{{ServiceId: testService, HostId: 1, HostKey: newKey(1), Binding: 1, Online: true}}
	for name, testCase := range map[string]struct {
		act                   func(*testNetwork)
		expectedPresenceCount int
	}{
		"nothing":        {func(*testNetwork) {}, 0},
		"a new listener": {func(n *testNetwork) { n.bindHost(2, 2) }, 1},
		"a ticket":       {func(n *testNetwork) { _, _ = n.buildOffer(2, 0) }, 1},
	} {
		n := newTestNetwork(t, 1, "east", "east", "east")
		n.isWarm.Store(false)
		n.addLinks(1, 1000, 2, 3)
		n.check(n.reporters[2].ReportPresence(&wirev1.PresenceReport{Full: true, Terminators: known}))
		testCase.act(n)
		if changes := n.collectAfter(time.Second); changes.SizeVT() != 0 {
			t.Errorf("%s: changes = %v from a partial view", name, changes)
		}
		n.check(n.reporters[3].ReportPresence(&wirev1.PresenceReport{Full: true, Terminators: known}))
		if changes := n.collectAfter(warmUpQuietTime + 1); n.IsWarmingUp() || len(changes.Presence) != testCase.expectedPresenceCount {
			t.Errorf("%s: after the warm-up, changes = %v", name, changes)
		}
	}
}

func TestHostsOfASilentRegionAreOfflineBeforeItsConnectionsClose(t *testing.T) {
	const nearTransit, farTransit, ingress, egress = 1, 2, 3, 4
	n := newTestNetwork(t, 2, "west", "east", "west", "east")
	n.addLinks(nearTransit, 1000, farTransit, ingress)
	n.addLinks(farTransit, 1000, egress)
	n.bindHost(1, egress)
	n.lastHeard[farTransit] = n.now
	n.lastHeard[egress] = n.now
	n.collectAfter(2 * OverdueSilence)
	n.reportLink(nearTransit, &wirev1.LinkState{PeerId: farTransit})
	n.collectAfter(0)
	n.collectAfter(0)
	if offer, _ := n.buildOffer(ingress, 0); len(offer.Ticket.Listeners) != 1 || !discovery.IsOffline(offer.Ticket.Listeners[0].Egresses[0].Record) {
		t.Errorf("ticket = %v, expected one listener with no live egress", offer.Ticket)
	}
}

func listsBinding(ticket *wirev1.Ticket, binding ids.Binding) bool {
	return slices.ContainsFunc(ticket.Listeners, func(listed *wirev1.TicketListener) bool { return listed.Binding == uint64(binding) })
}

func TestReportOfLostRouterDatesItsFailure(t *testing.T) {
	restart := func(n *testNetwork) {
		n.Connect(2, &wirev1.Hello{Incarnation: testIncarnation + 1}, func() clock.Instant { return n.now })
	}
	loseLink := func(n *testNetwork) {
		n.reporters[2].Disconnect()
		n.reportLink(1, &wirev1.LinkState{PeerId: 2})
	}
	for name, test := range map[string]struct {
		silence    time.Duration
		reveal     func(n *testNetwork)
		expectedMs uint32
	}{
		"lost link":       {5 * time.Second, loseLink, 5000},
		"restart":         {3 * time.Second, restart, 3000},
		"earlier cut-off": {time.Minute, loseLink, 0},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, 1, "east", "east")
			n.addLinks(1, 1000, 2)
			n.lastHeard[2] = n.now
			n.collectAfter(test.silence)
			test.reveal(n)
			if lost := n.collectAfter(0).GetLostRouters(); len(lost) != 1 || lost[0].SilenceMs != test.expectedMs {
				t.Errorf("lost = %v, expected one router with silence_ms=%d", lost, test.expectedMs)
			}
		})
	}
}
