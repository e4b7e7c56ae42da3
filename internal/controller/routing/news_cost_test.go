package routing

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/discovery"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestArrivalsAndScoresHaveBudgetsAndWithdrawalsHaveNone(t *testing.T) {
	const listenerCount, roundCount = 2000, 21
	n := newSlownessNetwork(t)
	var version uint64
	isSlow, recordCount := map[uint64]bool{}, 0
	reportAll := func(isOnline, isSlow bool) {
		report := new(wirev1.PresenceReport)
		for binding := range uint64(listenerCount) {
			version++
			report.Terminators = append(report.Terminators, &wirev1.Presence{
				ServiceId: testService, HostId: 1, HostKey: newKey(1), Binding: 10 + binding, Online: isOnline, IsSlow: isSlow, Version: version,
			})
		}
		n.check(n.reporters[5].ReportPresence(report))
	}
	collectRecords := func() {
		for _, change := range n.collectAfter(protocol.StatusInterval).Presence {
			for _, record := range change.Records {
				recordCount++
				if delete(isSlow, record.Binding); record.IsSlow {
					isSlow[record.Binding] = true
				}
			}
		}
	}
	reportAll(true, false)
	if collectRecords(); recordCount != int(arrivalBudget.burst) {
		t.Errorf("record_count=%d in the first collection of %d arrivals, expected %v", recordCount, listenerCount, arrivalBudget.burst)
	}
	for range 4 {
		collectRecords()
	}
	if recordCount != listenerCount+1 {
		t.Errorf("record_count=%d after 2 s, expected every arrival", recordCount)
	}
	recordCount = 0
	for round := range roundCount {
		reportAll(true, round%2 == 0)
		if collectRecords(); round == 0 && len(isSlow) != listenerCount {
			t.Errorf("slow_count=%d after the first change, expected %d", len(isSlow), listenerCount)
		}
	}
	if limit := int(scoreBudget.burst + scoreBudget.recordsPerSecond*(roundCount*protocol.StatusInterval).Seconds()); recordCount > limit {
		t.Errorf("record_count=%d for %d changes, expected at most %d", recordCount, listenerCount*roundCount, limit)
	}
	for range 3 * listenerCount / int(scoreBudget.recordsPerSecond) {
		collectRecords()
	}
	if len(isSlow) != listenerCount {
		t.Errorf("slow_count=%d after the backlog, expected the last score of all %d", len(isSlow), listenerCount)
	}
	reportAll(false, false)
	if collectRecords(); len(isSlow) != 0 {
		t.Errorf("%d withdrawals waited for the budget", len(isSlow))
	}
}

// newReportedNetwork is newSlownessNetwork after each router's full report of its terminators.
func newReportedNetwork(t *testing.T) *testNetwork {
	n := newSlownessNetwork(t)
	for _, reporter := range n.reporters {
		n.check(reporter.ReportPresence(&wirev1.PresenceReport{Full: true}))
	}
	n.bindHost(1, 5)
	n.collectAfter(0)
	return n
}

func TestLossOfEgressDoesNotWaitBehindItsArrivals(t *testing.T) {
	const listenerCount = 8000
	n, report := newReportedNetwork(t), new(wirev1.PresenceReport)
	for binding := range uint64(listenerCount) {
		report.Terminators = append(report.Terminators, &wirev1.Presence{
			ServiceId: testService, HostId: 1, HostKey: newKey(1), Binding: 10 + binding, Online: true, Version: 1 + binding,
		})
	}
	n.check(n.reporters[5].ReportPresence(report))
	n.collectAfter(0)
	n.crash(5, 1, 2, 3)
	lostCount := 0
	for _, change := range n.collectAfter(2 * OverdueSilence).Presence {
		for _, record := range change.Records {
			if record.Liveness == discovery.Lost {
				lostCount++
			}
		}
	}
	if lostCount != listenerCount+1 {
		t.Errorf("lost_count=%d in the first collection, expected %d", lostCount, listenerCount+1)
	}
}

func TestNewLinkIsAnnouncedOnlyWhereRoutesMayCrossIt(t *testing.T) {
	for edge, isBroadcast := range map[uint32]bool{4: false, 5: true} {
		n := newReportedNetwork(t)
		n.reportLink(edge, &wirev1.LinkState{PeerId: 1})
		n.addLinks(edge, 1000, 1)
		hasNewLinks, hasOwn := n.collectAfter(0).HasNewLinks, n.reporters[edge].TakeOwnNewLinks()
		if hasNewLinks != isBroadcast || hasOwn == isBroadcast || n.reporters[edge].TakeOwnNewLinks() {
			t.Errorf("router=%d: has_new_links=%t for all and %t for itself, expected %t and %t once", edge, hasNewLinks, hasOwn, isBroadcast, !isBroadcast)
		}
		if n.bindHost(2, edge); n.collectAfter(0).HasNewLinks == isBroadcast {
			t.Errorf("router=%d: expected has_new_links only with a router's first terminator", edge)
		}
	}
}

func TestRouteDigestIgnoresLateIngress(t *testing.T) {
	for router, isOnRoutes := range map[uint32]bool{1: true, 4: false, 5: true} {
		n := newReportedNetwork(t)
		n.collectAfter(time.Second)
		before := *n.ComputeDigests()
		n.lastHeard[router] = n.now
		n.collectAfter(2 * OverdueSilence)
		if after := n.ComputeDigests(); after.Heard == before.Heard || after.Routes != before.Routes != isOnRoutes {
			t.Errorf("router=%d: digests went from %+v to %+v, expected a new route digest: %t", router, before, *after, isOnRoutes)
		}
	}
}

func TestRestartOfLostEgressWithdrawsNoListenerAgain(t *testing.T) {
	n := newReportedNetwork(t)
	n.crash(5, 1, 2, 3)
	if changes := n.collectAfter(2 * OverdueSilence); len(changes.Presence) != 1 {
		t.Fatalf("changes = %v, expected the loss of the listener", changes)
	}
	n.collectAfter(2 * protocol.EgressRetention)
	n.connect(5, testIncarnation+1)
	if changes := n.collectAfter(2 * protocol.EgressRetention); len(changes.Presence) != 0 {
		t.Errorf("changes = %v after the restart, expected no record", changes)
	}
}
