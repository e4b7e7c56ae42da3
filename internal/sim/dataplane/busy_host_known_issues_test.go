package dataplane

import (
	"testing"
	"time"
)

// openMessageStreams gives each client 5 streams on which both ends write every 200 ms, and counts the host's frames of one second.
func (s *script) openMessageStreams() (established []*transfer) {
	s.disableLoadCheck()
	for range 5 {
		for _, client := range s.clients {
			established = append(established, s.dialAndWait(client, pattern{isKeptOpen: true, clientPeriod: 200 * time.Millisecond, hostPeriod: 200 * time.Millisecond}))
		}
	}
	s.runFor(time.Second)
	s.host.cpu.frameCount, s.host.line.frameCount = 0, 0
	s.runFor(time.Second)
	return established
}

// measureLongestDelay returns the longest delay of the writes that arrive within duration.
func (s *script) measureLongestDelay(established []*transfer, duration time.Duration) (longest time.Duration) {
	for _, each := range established {
		each.client.longestDelay, each.hosts[0].longestDelay = 0, 0
	}
	s.runFor(duration)
	for _, each := range established {
		longest = max(longest, each.client.longestDelay, each.hosts[0].longestDelay)
	}
	return longest
}

// See journal/host-backlog.md.
func TestStreamsOfBusyHostRecoverFromItsStall(t *testing.T) {
	const stallDuration = 1500 * time.Millisecond
	measureDelayAfterStall := func(utilization float64) time.Duration {
		s := newLoadScript(t)
		established := s.openMessageStreams()
		s.host.cpu.frameCost = time.Duration(utilization * float64(time.Second) / float64(s.host.cpu.frameCount))
		if delay := s.measureLongestDelay(established, 2*time.Second); delay > overloadStallBound {
			t.Fatalf("utilization=%.2f: delay=%s before the stall, expected at most %s", utilization, delay, overloadStallBound)
		}
		s.host.cpu.busyUntil = s.now.Add(stallDuration)
		s.runFor(stallDuration + time.Second)
		return s.measureLongestDelay(established, time.Second)
	}
	if delay := measureDelayAfterStall(0.1); delay > overloadStallBound {
		t.Fatalf("delay=%s at a host with spare CPU, expected at most %s", delay, overloadStallBound)
	}
	if delay := measureDelayAfterStall(0.66); delay > overloadStallBound {
		t.Errorf("delay=%s at a busy host 1s after its stall, expected at most %s", delay, overloadStallBound)
	}
}

func TestKnownIssueSmallMessagesFillLineOfHost(t *testing.T) {
	var s *script
	countStalledAtLoad := func(utilization float64) int {
		s = newLoadScript(t)
		established := s.openMessageStreams()
		s.host.line.frameTime = time.Duration(utilization * float64(time.Second) / float64(s.host.line.frameCount))
		s.runFor(4 * time.Second)
		return countStalled(established)
	}
	if count := countStalledAtLoad(0.5); count > 0 {
		t.Fatalf("stalled_count=%d at half of the line's capacity, expected 0", count)
	}
	count := countStalledAtLoad(2)
	s.expectFailure(count > 0, "%d streams stall while small messages fill their host's line", count)
}
