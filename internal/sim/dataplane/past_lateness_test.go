package dataplane

import (
	"testing"
	"time"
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
