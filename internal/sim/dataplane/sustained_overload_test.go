package dataplane

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// smallCapacity makes the opens that arrive before a level takes effect worth seconds of work.
const smallCapacity = 200

// disableLoadCheck lets a run show the effects of repetitions that exceed a device's useful work.
func (s *script) disableLoadCheck() {
	for _, d := range s.devices {
		d.load.credit(1000 * loadUnitSize)
	}
	s.schedule(20*time.Millisecond, s.disableLoadCheck)
}

// openBusyStreams gives each client a stream on which both ends write once a second.
func (s *script) openBusyStreams() (established []*transfer) {
	for _, client := range s.clients {
		established = append(established, s.dialAndWait(client, pattern{isKeptOpen: true, clientPeriod: time.Second, hostPeriod: time.Second}))
	}
	return established
}

// countStalled counts the streams that are lost, or on which a write has waited for over 2 s.
func countStalled(established []*transfer) (count int) {
	for _, each := range established {
		client, host := each.client, each.hosts[0]
		if !client.isOpen() || max(client.longestDelay, host.longestDelay) > 2*time.Second || max(len(client.unread), len(host.unread)) > 4 {
			count++
		}
	}
	return count
}

func countUnknownOutcomes(offered []*transfer) (count int) {
	for _, each := range offered {
		if errors.Is(each.dialError, apierror.OutcomeUnknown) {
			count++
		}
	}
	return count
}

func TestCallersThatIgnoreTheLevelDoNotStallStreams(t *testing.T) {
	s := newLoadScript(t)
	s.limitCapacity(smallCapacity, s.host.process)
	s.hideLevelsFrom(s.clients...)
	s.disableLoadCheck()
	established := s.openBusyStreams()
	s.offerLoad(s.clients, 10*smallCapacity, 4*time.Second)
	s.runFor(3 * time.Second)
	if count := countStalled(established); count > 0 {
		t.Errorf("stalled_count=%d of %d, expected 0", count, len(established))
	}
}

// expectFailure skips a test while its known issue shows, and fails it once the issue is fixed.
func (s *script) expectFailure(isShown bool, format string, arguments ...any) {
	s.t.Helper()
	if isShown {
		s.t.Skipf("expected failure: "+format, arguments...)
	}
	s.t.Errorf("the known issue no longer shows: "+format, arguments...)
}

// overloadEgresses offers the egresses 20 times their capacity for 2 s, and returns the dials once they have ended.
func (s *script) overloadEgresses() []*transfer {
	s.limitCapacity(smallCapacity/2, s.listRouters(3, 4)...)
	s.disableLoadCheck()
	offered := s.offerLoad(s.clients, 10*smallCapacity, 2*time.Second)
	s.runFor(dialTimeout)
	return offered
}

func TestSuddenOverloadOfEgressesCausesFewUnknownOutcomes(t *testing.T) {
	offered := newLoadScript(t).overloadEgresses()
	if count := countUnknownOutcomes(offered); count > len(offered)/100 {
		t.Errorf("unknown_count=%d of %d, expected at most 1%%", count, len(offered))
	}
}

// If the ingress refuses an open whose early data has left the device, the error matches OUTCOME_UNKNOWN too.
func TestSuddenOverloadOfEgressesRefusesEveryDialInTime(t *testing.T) {
	for _, seed := range []int{1, 2, 3, 4, 27} {
		t.Setenv("HOLDFAST_SEED", strconv.Itoa(seed))
		for _, each := range newLoadScript(t).overloadEgresses() {
			elapsed := each.dialedAt.Sub(each.startedAt)
			if each.dialedAt == 0 || each.dialError != nil && (!errors.Is(each.dialError, apierror.Overloaded) || elapsed > refusalBound) {
				t.Fatalf("seed=%d: a dial ended after %s with %v, expected success, or OVERLOADED within %s", seed, elapsed, each.dialError, refusalBound)
			}
		}
	}
}

func TestOpensThatFillLineOfHostStallNoStream(t *testing.T) {
	s := newLoadScript(t)
	s.disableLoadCheck()
	established := s.openBusyStreams()
	s.host.line.frameTime = 2 * time.Millisecond
	s.offerLoad(s.clients, 10*smallCapacity, 2*time.Second)
	s.runFor(8 * time.Second)
	if count := countStalled(established); count > 0 {
		t.Errorf("stalled_count=%d of %d, expected 0", count, len(established))
	}
}

// See journal/bugs/own-dials-stall-streams.md.
func TestDialsOfClientWithoutCPUDoNotStallItsStreams(t *testing.T) {
	for seed := 1; seed <= 30; seed++ {
		t.Setenv("HOLDFAST_SEED", strconv.Itoa(seed))
		s := newScript(t)
		s.limitCapacity(smallCapacity, s.client.process)
		s.disableLoadCheck()
		established := s.openBusyStreams()
		s.offerLoad(s.clients, 10*smallCapacity, 2*time.Second)
		s.runFor(20 * time.Second)
		if count := countStalled(established); count > 0 {
			t.Errorf("stalled_count=%d with seed=%d, expected 0", count, seed)
		}
	}
}

// moveHerd moves 400 streams of 20 clients to an ingress that needs frameCost for each frame, and returns them.
func (s *script) moveHerd(frameCost time.Duration) (established []*transfer) {
	s.disableLoadCheck()
	for index := range 400 {
		established = append(established, s.dialAndWait(s.clients[index%len(s.clients)], idlePattern))
	}
	s.runFor(2 * time.Second)
	s.findRouter(2).cpu.frameCost = frameCost
	s.findRouter(1).crash(stateExited)
	s.runFor(70 * time.Second)
	s.findRouter(2).cpu.frameCost = time.Microsecond
	s.runFor(20 * time.Second)
	return established
}

func TestRepeatedResumptionsDoNotDisplaceHerd(t *testing.T) {
	if count := countStalled(newScript(t, addClients(19)).moveHerd(5 * time.Millisecond)); count > 0 {
		t.Errorf("lost_count=%d, expected 0", count)
	}
}

func TestResumptionThatBackloggedIngressLosesIsRepeated(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	lostUntil := s.now.Add(8 * time.Second)
	s.findRouter(2).filter = func(conn *connection, sent frame) {
		var header protocol.Header
		_, err := header.Parse(sent.payload)
		if isDevice(conn.peer.owner) {
			s.schedule(1500*time.Millisecond, func() { conn.queue(sent) })
		} else if sent.kind != protocol.FrameRouted || err != nil || header.Kind != protocol.KindOpen || s.now >= lostUntil {
			conn.queue(sent)
		}
	}
	s.findRouter(1).crash(stateExited)
	t.Logf("stall=%s", s.expectDelivery(opened.client, protocol.ResumeTimeout))
}

func TestKnownIssueSlowHerdLosesStreams(t *testing.T) {
	s := newScript(t, addClients(19))
	established := s.moveHerd(40 * time.Millisecond)
	count := countStalled(established)
	s.expectFailure(count > 0, "%d of %d streams are lost while their new ingress needs over 50s for their moves", count, len(established))
}
