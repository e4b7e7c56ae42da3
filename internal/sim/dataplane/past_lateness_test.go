package dataplane

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// pauseFor pauses processes, and runs until they have resumed.
func (s *site) pauseFor(duration time.Duration, processes ...*process) {
	for _, p := range processes {
		p.pause()
	}
	s.runFor(duration)
	for _, p := range processes {
		p.resume()
	}
}

func (s *site) listRole(expected role) []*process {
	return s.listProcesses(func(p *process) bool { return p.findRole() == expected })
}

func TestTransitDeathAfterLateAnswersCostsUnderHalfASecond(t *testing.T) {
	const limit = 500 * time.Millisecond
	s := newSite(t, siteDeviceCount)
	s.pauseFor(600*time.Millisecond, s.listRole(roleHost)...)
	s.runFor(200 * time.Millisecond)
	for _, each := range s.exchanges {
		each.longestWait = 0
	}
	s.findHop(s.exchanges[0].transfer, 1).crash(stateSilent)
	s.runFor(5 * time.Second)
	var longestWait time.Duration
	for _, each := range s.exchanges {
		longestWait = max(longestWait, each.longestWait)
	}
	if t.Logf("longest_wait=%s", longestWait); longestWait > limit {
		t.Errorf("expected at most %s", limit)
	}
}

func TestOneLateTimerCausesFewLinkProbes(t *testing.T) {
	const duration, cause = 10 * time.Second, "ingress heartbeat"
	countProbes := func(pause time.Duration) int {
		s := newSite(t, 1)
		s.pauseFor(pause, s.listRole(roleIngress)...)
		s.runFor(2 * time.Second)
		return s.countFrames(duration)[cause]
	}
	if usual, late := countProbes(0), countProbes(650*time.Millisecond); 2*late > 3*usual {
		t.Errorf("heartbeat_count=%d after a pause, expected at most half more than usual_count=%d", late, usual)
	}
}

func TestNewRouteCostsAtMostOneAnnouncementForEachListener(t *testing.T) {
	s := newScript(t, addHosts(siteHostCount-1))
	var streams []*transfer
	for range siteHostCount {
		streams = append(streams, s.client.dial("alpha", idlePattern))
	}
	s.runFor(7 * time.Second)
	counts := map[ids.Binding]int{}
	s.findRouter(1).filter = func(conn *connection, sent frame) {
		var header protocol.Header
		if conn.queue(sent); sent.kind != protocol.FrameRouted {
			return
		}
		if body, message := must(header.Parse(sent.payload)), new(wirev1.CircuitMessage); header.Kind == protocol.KindMessage {
			if check(message.UnmarshalVT(body)); message.GetAuditReply() != nil && message.RequestId == 0 {
				counts[header.Binding]++
			}
		}
	}
	s.findHop(streams[0], 1).crash(stateExited)
	s.runFor(6 * time.Second)
	if len(counts) == 0 || slices.Max(slices.Collect(maps.Values(counts))) > 1 {
		t.Errorf("announcement_counts=%v, expected some, and none above 1", counts)
	}
}
