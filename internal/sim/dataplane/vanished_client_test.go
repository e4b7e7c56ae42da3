package dataplane

import (
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// cutIngressLinks leaves the first router its controllers, so none reports its loss.
func (s *script) cutIngressLinks() (heal func()) {
	return s.cut(s.listRouters(1), s.listRouters(2, 3, 4, 5, 6, 7), false)
}

func TestHealedCutDoesNotDelayResetAtHost(t *testing.T) {
	for cutDuration := 5 * time.Second; cutDuration < time.Minute; cutDuration += 4 * time.Second {
		t.Run(fmt.Sprint("cut_duration=", cutDuration), func(t *testing.T) {
			s := newScript(t)
			opened := s.openStream(idlePattern)
			s.runFor(time.Second)
			s.schedule(cutDuration, s.cutIngressLinks())
			s.client.crash(stateExited)
			s.expectReset(protocol.AuditTimeout, opened.hosts[0])
		})
	}
}

func TestStreamResumesAfterLongCutEndedItsCircuit(t *testing.T) {
	s := newScript(t, func(s *script) { s.client = s.addDevice("", 1) })
	opened := s.openStream(idlePattern)
	heal := s.cutIngressLinks()
	s.client.connections[0].peer.Close()
	s.runFor(40 * time.Second)
	heal()
	s.runFor(time.Minute)
	s.expectDelivery(opened.hosts[0], time.Second)
	// The cut no longer shortens the time to resume.
	s.dropNetwork(s.client, 12*time.Second)
	s.expectDelivery(opened.client, recoveryBound)
}

func TestHostResetsStreamAuditTimeoutAfterIngressFails(t *testing.T) {
	for _, state := range []processState{stateExited, stateSilent} {
		for delay := 5 * time.Second; delay < 6*time.Second; delay += 100 * time.Millisecond {
			t.Run(fmt.Sprint("state=", state, " delay=", delay), func(t *testing.T) {
				s := newScript(t)
				opened := s.openStream(idlePattern)
				s.runFor(delay)
				s.findRouter(1).crash(state)
				s.client.crash(state)
				if s.runFor(protocol.AuditTimeout - 2*time.Second); opened.hosts[0].err != nil {
					t.Fatalf("the host reset the stream over 2s early: %v", opened.hosts[0].err)
				}
				s.expectReset(2*time.Second, opened.hosts[0])
			})
		}
	}
}

func TestRestartOfAllRoutersDoesNotDelayResetAtHost(t *testing.T) {
	for _, state := range []processState{stateExited, stateSilent} {
		for _, downtime := range []time.Duration{12 * time.Second, 20 * time.Second} {
			t.Run(fmt.Sprint("state=", state, " downtime=", downtime), func(t *testing.T) {
				s := newScript(t)
				opened := s.openStream(idlePattern)
				s.runFor(5 * time.Second)
				s.client.crash(state)
				for _, r := range s.routers {
					r.crash(state)
					s.schedule(downtime, r.restart)
				}
				if s.runFor(downtime + protocol.ResumeTimeout); opened.hosts[0].err != nil {
					t.Fatalf("the host reset the stream within %s of the restart: %v", protocol.ResumeTimeout, opened.hosts[0].err)
				}
				s.expectReset(protocol.AuditTimeout-downtime-protocol.ResumeTimeout, opened.hosts[0])
			})
		}
	}
}

// The half-closed stream of a client that has exited keeps the host's association, which audits nothing and so hears nothing.
func TestEarlierSilenceDoesNotShortenResumptionOfNewStream(t *testing.T) {
	var exited *device
	s := newScript(t, func(s *script) { s.client, exited = s.addDevice("", 1), s.addDevice("", 1) })
	halfClosed := s.dialAndWait(exited, idlePattern)
	// The client does not answer the EOF with its own.
	halfClosed.client.isWriteClosed = true
	halfClosed.hosts[0].finish()
	s.runFor(14 * time.Second)
	exited.crash(stateExited)
	s.runFor(protocol.ResumeTimeout + time.Second)
	opened := s.openStream(idlePattern)
	s.client.connections[0].peer.Close()
	s.dropNetwork(s.client, 12*time.Second)
	s.expectDelivery(opened.client, recoveryBound)
}

func TestHealedCutDoesNotShortenResumptionOfStreamHeardSince(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		t.Run(fmt.Sprint("is_new=", isNew), func(t *testing.T) {
			s := newScript(t, func(s *script) { s.client = s.addDevice("", 1) })
			opened := s.openStream(idlePattern)
			heal := s.cutIngressLinks()
			s.runFor(40 * time.Second)
			heal()
			if isNew {
				opened = s.openStream(idlePattern)
			} else {
				s.expectDelivery(opened.client, recoveryBound)
			}
			s.client.connections[0].peer.Close()
			s.dropNetwork(s.client, 12*time.Second)
			s.expectDelivery(opened.client, recoveryBound)
		})
	}
}

// The first frame after the cut is that of another client, and the audit that finds the closed circuit follows up to one retry later.
func TestLateAuditAfterCutDoesNotDelayResetAtHost(t *testing.T) {
	var longest time.Duration
	for cutDuration := 19 * time.Second; cutDuration < 25*time.Second; cutDuration += 500 * time.Millisecond {
		var neighbor *device
		s := newScript(t, func(s *script) { neighbor = s.addDevice("", 1) })
		opened := s.openStream(idlePattern)
		others := s.listRouters(1, 2, 5, 6, 7)
		for _, c := range s.controllers {
			others = append(others, c.process)
		}
		s.schedule(cutDuration, s.cut(s.listRouters(3, 4), others, false))
		for delay := time.Duration(0); delay < 4*time.Second; delay += 200 * time.Millisecond {
			s.schedule(cutDuration+delay, func() { neighbor.dial("alpha", requestPattern) })
		}
		// The client resets the stream during the cut, because the listener is offline.
		opened.client.write(100)
		longest = max(longest, s.waitUntil("the host resets the stream", time.Minute, func() bool { return opened.hosts[0].err != nil }))
	}
	if longest > protocol.AuditTimeout {
		t.Errorf("the host reset the stream %s after the cut began, expected at most %s", longest, protocol.AuditTimeout)
	}
}

// A neighbor's dial ends each silence of the ingress before an audit is answered, and the idle stream carries no frame.
func TestCutsDoNotShortenResumptionOfIdleStream(t *testing.T) {
	const clientOutage = 12 * time.Second
	for _, firstCut := range []time.Duration{16, 20, 24, 28, 32, 36} {
		for _, secondCut := range []time.Duration{0, 4, 8, 12} {
			for _, idleTime := range []time.Duration{1, 4, 8} {
				t.Run(fmt.Sprintf("first_cut=%ds second_cut=%ds idle_time=%ds", firstCut, secondCut, idleTime), func(t *testing.T) {
					var neighbor *device
					s := newScript(t, func(s *script) { s.client, neighbor = s.addDevice("", 1), s.addDevice("", 1) })
					opened := s.openStream(idlePattern)
					s.runFor(idleTime * time.Second)
					for _, cutDuration := range []time.Duration{firstCut, secondCut} {
						if cutDuration > 0 {
							heal := s.cutIngressLinks()
							s.runFor(cutDuration * time.Second)
							heal()
							s.dialAndWait(neighbor, requestPattern)
						}
					}
					s.client.connections[0].peer.Close()
					s.dropNetwork(s.client, clientOutage)
					s.expectDelivery(opened.client, recoveryBound)
				})
			}
		}
	}
}
