package ingress

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/discovery"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// addEntry gives the ingress a route to egress through each of transits.
func (f *fixture) addEntry(egress uint32, transits [2]uint32) *routeEntry {
	user := &listener{environment: f.ingress.environment}
	user.routes = f.ingress.routes.acquire(routeKey{ids.Router(egress)}, user)
	user.routes.replaceRoutes(f.now, []*wirev1.Route{{Routers: []uint32{1, transits[0], egress}}, {Routers: []uint32{1, transits[1], egress}}})
	return user.routes
}

func TestNewsOfRouterOrLinkVisitsOnlyEntriesThatCrossIt(t *testing.T) {
	const transit, egress = 2, 100
	link := protocol.Hop{From: transit, To: egress}
	hasFailed := func(entry *routeEntry) bool { return entry.routes[0].hasFailed() }
	hasDetour := func(entry *routeEntry) bool { return entry.detour.isNeeded }
	for name, testCase := range map[string]struct {
		announce  func(*fixture)
		hasEffect func(*routeEntry) bool
	}{
		"notice of a lost link": {func(f *fixture) { f.ingress.routes.failLink(f.now, link) }, hasFailed},
		"report of a lost link": {func(f *fixture) {
			f.ingress.HandleChanges(f.now, &wirev1.Changes{LostLinks: []*wirev1.Link{{From: transit, To: egress}, {From: 4, To: 99}}})
		}, hasFailed},
		"report of a lost router": {func(f *fixture) { f.ingress.HandleChanges(f.now, &wirev1.Changes{AvoidedRouters: []uint32{transit}}) }, hasFailed},
		"slow link":               {func(f *fixture) { f.ingress.routes.setSlowLinks(f.now, linkSet{link: true}) }, hasDetour},
		"slow router":             {func(f *fixture) { f.ingress.routes.setSlowLinks(f.now, linkSet{{To: transit}: true}) }, hasDetour},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			crossing := f.addEntry(egress, [2]uint32{transit, 3})
			for other := range uint32(1000) {
				// Each kind of visit reads the table, and so panics.
				f.addEntry(egress+1+other, [2]uint32{4, 3}).table = nil
			}
			if testCase.announce(f); !testCase.hasEffect(crossing) {
				t.Error("the news had no effect on the entry that crosses its subject")
			}
		})
	}
}

func TestRouteIndexFollowsChangesOfPaths(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	table := f.ingress.routes
	for step := range 1000 {
		entry := f.addEntry(100+random.Uint32N(8), [2]uint32{2 + random.Uint32N(3), 5 + random.Uint32N(3)})
		if random.IntN(3) == 0 {
			for _, user := range entry.users.CloneValues() {
				entry.release(user)
			}
		}
		expectedCounts, actualCounts := map[ids.Router]int{}, map[ids.Router]int{}
		for _, each := range table.entries.Values() {
			routers := slices.Concat(each.routes[0].path.IDs(), each.routes[1].path.IDs(), each.detour.formerPath.IDs())
			for _, router := range slices.Compact(slices.Sorted(slices.Values(routers)))[1:] {
				if expectedCounts[ids.Router(router)]++; !slices.Contains(table.byRouter[ids.Router(router)], each) {
					t.Fatalf("step=%d: the index lacks entry %v under router %d", step, each.key, router)
				}
			}
		}
		for router, entries := range table.byRouter {
			actualCounts[router] = len(entries)
		}
		if !maps.Equal(actualCounts, expectedCounts) {
			t.Fatalf("step=%d: entry counts = %v, expected %v", step, actualCounts, expectedCounts)
		}
	}
}

func newSlowRecord(binding, version uint64) *discovery.Record {
	record := newRecord(binding, version)
	record.IsSlow = true
	return record
}

// newIdleTicket returns a source whose ingress has prefetched a ticket with the listeners 1 and 2.
func newIdleTicket(t *testing.T) (*ticketSource, *service) {
	s := newTicketSource(t)
	s.ingress.tickets.retain(s.now, []uint32{1}, true)
	s.runFor(time.Millisecond)
	s.answerRequest(0, newRecord(1, 1), newRecord(2, 1))
	cached := s.ingress.tickets.byID.Get(ticketKey{id: 1})
	cached.listeners[0].routes.replaceRoutes(s.now, []*wirev1.Route{{Routers: []uint32{1, 3, 2}}})
	return s, cached
}

func TestCopyOfRecordIsNotApplied(t *testing.T) {
	s, cached := newIdleTicket(t)
	records := []*discovery.Record{newWithdrawal(1, 2), newSlowRecord(2, 2)}
	s.announceRecords(records...)
	copies := (&wirev1.Changes{Presence: []*wirev1.ServiceChange{{ServiceId: 1, Records: records}}}).CloneVT()
	if count := testing.AllocsPerRun(4, func() { s.ingress.tickets.applyPresence(s.now, copies) }); count != 0 {
		t.Errorf("allocation_count=%v for another controller's copy, expected 0", count)
	}
	if cached.news[0].receivedAt != s.now {
		t.Errorf("received_at=%d, expected the time of the copy, %d", cached.news[0].receivedAt, s.now)
	}
}

func TestRecordIsAppliedAgainAfterTicketContradictsIt(t *testing.T) {
	s, _ := newIdleTicket(t)
	lost := newRecord(1, 1)
	lost.Liveness = discovery.Lost
	s.announceRecords(lost)
	s.resolveService()
	s.answerRequest(0, newRecord(1, 1), newRecord(2, 1))
	if s.announceRecords(lost.CloneVT()); !slices.Equal(s.listOnline(), []ids.Binding{2}) {
		t.Errorf("online = %v, expected only listener 2", s.listOnline())
	}
}

func TestServiceThatNobodyDialsIsRankedAtItsNextDial(t *testing.T) {
	s, cached := newIdleTicket(t)
	s.announceRecords(newSlowRecord(1, 2))
	if slow, other := cached.listeners[0], cached.listeners[1]; slow.rank != other.rank {
		t.Errorf("ranks = %d and %d, expected no ranking before a dial", slow.rank, other.rank)
	}
	s.client.newOffer(s.now, cached, 0)
	if slow, other := cached.listeners[0], cached.listeners[1]; slow.rank <= other.rank {
		t.Errorf("ranks = %d and %d, expected the slow listener behind the other", slow.rank, other.rank)
	}
}

func (s *ticketSource) announceLostEgress(incarnation uint64) {
	s.ingress.HandleChanges(s.now, &wirev1.Changes{LostEgresses: []*wirev1.RouterIncarnation{{RouterId: 2, Incarnation: incarnation}}})
	s.runFor(time.Millisecond)
}

func TestLostEgressRetainsListenersOfItsIncarnationUntilTheirRecordsReturn(t *testing.T) {
	s, _ := newIdleTicket(t)
	s.announceRecords(newRecord(1, 1))
	if s.announceLostEgress(2); len(s.listOnline()) != 2 {
		t.Errorf("online = %v after the loss of another incarnation, expected both", s.listOnline())
	}
	if s.announceLostEgress(1); len(s.listOnline()) != 0 {
		t.Errorf("online = %v after the loss, expected none", s.listOnline())
	}
	if s.announceRecords(newRecord(1, 1)); !slices.Equal(s.listOnline(), []ids.Binding{1}) {
		t.Errorf("online = %v after the same record as before the loss, expected listener 1", s.listOnline())
	}
}

// An egress that was only cut off returns with the same incarnation and versions, so its records equal those from before the loss.
func TestEgressReturnsAfterItsLossHasExpired(t *testing.T) {
	s, _ := newIdleTicket(t)
	s.announceRecords(newRecord(1, 1))
	s.announceLostEgress(1)
	s.runFor(protocol.AuditInterval)
	s.ingress.tickets.sweep(s.now)
	if s.announceRecords(newRecord(1, 1)); !slices.Equal(s.listOnline(), []ids.Binding{1}) {
		t.Errorf("online = %v, expected listener 1", s.listOnline())
	}
}

func TestLivenessThatHasPassedReplyWinsWithoutNewRequest(t *testing.T) {
	lost := newRecord(1, 1)
	lost.Liveness = discovery.Lost
	for name, testCase := range map[string]struct {
		announce func(*ticketSource)
		listed   *discovery.Record
		isOnline bool
	}{
		"loss":            {func(s *ticketSource) { s.announceLostEgress(1) }, newRecord(1, 1), false},
		"return and loss": {func(s *ticketSource) { s.announceRecords(newRecord(1, 1)); s.announceLostEgress(1) }, newRecord(1, 1), false},
		"loss and return": {func(s *ticketSource) { s.announceLostEgress(1); s.announceRecords(newRecord(1, 1)) }, lost, true},
	} {
		s, _ := newIdleTicket(t)
		s.resolveService()
		testCase.announce(s)
		if s.answerRequest(0, testCase.listed); len(s.requests) != 0 || slices.Contains(s.listOnline(), 1) != testCase.isOnline {
			t.Errorf("%s: request_count=%d online=%v, expected no request and is_online=%t", name, len(s.requests), s.listOnline(), testCase.isOnline)
		}
	}
}

func TestSweepDoesNotRepeatPendingPrefetch(t *testing.T) {
	s := newTicketSource(t)
	s.ingress.tickets.retain(s.now, []uint32{1}, true)
	s.runFor(time.Millisecond)
	s.ingress.tickets.sweep(s.now)
	if s.runFor(time.Millisecond); len(s.requests) != 1 {
		t.Errorf("request_count=%d, expected 1", len(s.requests))
	}
}

func TestSweepFreesAdmissionStateAndThenSkipsListener(t *testing.T) {
	s, cached := newIdleTicket(t)
	dialed, loaded := cached.listeners[0], cached.listeners[1]
	dialed.getOrCreateCredit()
	loaded.getOrCreateLoad()
	s.runFor(time.Minute)
	if dialed.credit != nil || loaded.load != nil || s.ingress.admittingListeners.Len() != 0 {
		t.Errorf("credit=%v load=%v admitting_count=%d, expected none", dialed.credit, loaded.load, s.ingress.admittingListeners.Len())
	}
}

func TestNewListenerIsAnnouncedOnlyToWatchersThatMayWait(t *testing.T) {
	for name, testCase := range map[string]struct {
		prepare       func(*service)
		expectedCount int
	}{
		"another listener takes dials": {func(*service) {}, 0},
		"no listener takes dials":      {func(s *service) { s.listeners[1].monitor.state = listenerCutOff }, 1},
		"a stream awaits its binding":  {func(s *service) { s.missingAt.record(1, 3) }, 1},
	} {
		s, cached := newIdleTicket(t)
		cached.listeners[0].setReachability(s.now, listenerCutOff)
		cached.watchers.Set(s.client, s.client)
		testCase.prepare(cached)
		listed := &wirev1.TicketListener{Binding: 3, Egresses: []*wirev1.TicketEgress{{RouterId: 2, Record: newRecord(3, 1)}}}
		cached.storeListener(s.now, listed, &ticketAnswer{Ticket: new(wirev1.Ticket)})
		if s.reachabilityCount != testCase.expectedCount {
			t.Errorf("%s: reachability_count=%d, expected %d", name, s.reachabilityCount, testCase.expectedCount)
		}
	}
}

func TestRankingOfFewListenersDoesNotAllocate(t *testing.T) {
	s, cached := newIdleTicket(t)
	if count := testing.AllocsPerRun(4, func() { cached.rankListeners(s.now) }); count != 0 {
		t.Errorf("allocation_count=%v, expected 0", count)
	}
}
