package dataplane

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// openPresentingStream returns a resumable stream whose host has passed the client's one attribute to its application.
// The host's end of the transfer no longer observes that stream.
func (s *script) openPresentingStream() (*transfer, *endpoint.Stream) {
	s.t.Helper()
	s.commit(store.Put(s.client.newIdentityWith("payroll")))
	s.runFor(s.limit)
	opened := s.openResumableStream(protocol.MaxResumeTimeout)
	hosted := opened.hosts[0].stream
	if attributes := endpoint.NewConn(driver.New(driver.Config{}), hosted).PeerAttributes(); len(attributes) != 1 {
		s.t.Fatalf("attributes = %q, expected payroll", attributes)
	}
	s.runFor(time.Second)
	return opened, hosted
}

func TestLostAttributeEndsSuspendedStream(t *testing.T) {
	s := newScript(t)
	_, hosted := s.openPresentingStream()
	s.client.suspend()
	s.runFor(25 * time.Minute)
	if hosted.HasEnded() {
		t.Fatalf("the host reset the stream before the loss: %v", hosted.Err())
	}
	s.commit(store.Put(s.client.newIdentityWith()))
	s.waitUntil("the host resets the stream", healthyRevocationBound, hosted.HasEnded)
	if !errors.Is(hosted.Err(), apierror.PermissionDenied) {
		t.Errorf("error = %v, expected a denial", hosted.Err())
	}
}

// Controllers sign the statement of a lost attribute for protocol.KeySetLifetime, and a host may be absent for longer.
func TestStreamDoesNotResumeWithAttributeLostInHostsAbsence(t *testing.T) {
	for name, sleep := range sleepModes {
		for duration, losses := range map[time.Duration][]bool{14 * time.Minute: {false, true}, 30 * time.Minute: {true}} {
			for _, isLost := range losses {
				t.Run(fmt.Sprint(name, " duration=", duration, " is_lost=", isLost), func(t *testing.T) {
					s := newAddressableScript(t)
					opened, hosted := s.openPresentingStream()
					wake := sleep(s.host)
					if isLost {
						s.commit(store.Put(s.client.newIdentityWith()))
					}
					opened.client.write(100)
					s.runFor(duration)
					wake()
					s.runFor(recoveryBound + healthyRevocationBound)
					if hosted.HasEnded() != isLost {
						t.Errorf("has_ended=%t error=%v, expected a reset only after a loss", hosted.HasEnded(), hosted.Err())
					}
				})
			}
		}
	}
}

// loseAttribute also starts the time for which each controller signs that loss, as a dial by another process of the client would.
func (s *script) loseAttribute() {
	s.commit(store.Put(s.client.newIdentityWith()))
	s.runFor(time.Second)
	for _, c := range s.controllers {
		state := c.gateway.ReadState()
		c.gateway.NewConfirmation(&state, s.client.id, 0)
	}
}

// cutHostFromMajority leaves the host's routers with no controller, or with one that has lost its peers.
func (s *script) cutHostFromMajority(hasMinority bool) {
	unreachable := s.listProcesses(isController)
	if hasMinority {
		unreachable = unreachable[:2]
		s.controllers[2].isolate()
	}
	s.cut(s.listRouters(3, 4), unreachable, false)
}

func TestStreamDoesNotResumeWithAttributeLostWhileHostsRoutersAreCutOff(t *testing.T) {
	for _, hasMinority := range []bool{false, true} {
		for duration, losses := range map[time.Duration][]bool{9 * time.Minute: {false, true}, 25 * time.Minute: {true}} {
			for _, isLost := range losses {
				t.Run(fmt.Sprint("has_minority=", hasMinority, " duration=", duration, " is_lost=", isLost), func(t *testing.T) {
					s := newScript(t)
					_, hosted := s.openPresentingStream()
					wake := s.client.suspend()
					s.runFor(time.Minute)
					s.cutHostFromMajority(hasMinority)
					if s.runFor(time.Second); isLost {
						s.loseAttribute()
					}
					s.runFor(duration)
					wake()
					s.runFor(recoveryBound + healthyRevocationBound)
					if hosted.HasEnded() != isLost {
						t.Errorf("has_ended=%t error=%v, expected a reset only after a loss", hosted.HasEnded(), hosted.Err())
					}
				})
			}
		}
	}
}

// The stream keeps its circuit through the outage, as P5 promises.
func TestLostAttributeEndsStreamAfterLongOutageOfBothEnds(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		t.Run(fmt.Sprint("is_lost=", isLost), func(t *testing.T) {
			s := newScript(t)
			_, hosted := s.openPresentingStream()
			heal := s.cut(s.listRouters(1, 2, 3, 4), s.listProcesses(isController), false)
			if s.runFor(time.Second); isLost {
				s.loseAttribute()
			}
			if s.runFor(25 * time.Minute); hosted.HasEnded() {
				t.Fatalf("the outage has ended the stream: %v", hosted.Err())
			}
			heal()
			if s.runFor(time.Minute); hosted.HasEnded() != isLost {
				t.Errorf("has_ended=%t error=%v, expected a reset only after a loss", hosted.HasEnded(), hosted.Err())
			}
		})
	}
}

// expectPresentingStreamFailsOver crashes the stream's ingress, and expects the host to acknowledge later data.
func (s *script) expectPresentingStreamFailsOver(opened *transfer, hosted *endpoint.Stream) {
	s.t.Helper()
	s.findHop(opened, 0).crash(stateExited)
	s.runFor(time.Second)
	opened.client.write(100)
	if s.runFor(protocol.ResumeTimeout + time.Minute); hosted.HasEnded() || opened.client.err != nil {
		s.t.Errorf("host_error=%v client_error=%v, expected the stream to resume", hosted.Err(), opened.client.err)
	}
}

// The ingress has had a controller, so it would have told the host of a loss.
func TestPresentingStreamFailsOverWhileHostsRoutersAreCutOff(t *testing.T) {
	s := newScript(t)
	opened, hosted := s.openPresentingStream()
	s.cutHostFromMajority(false)
	s.runFor(11 * time.Minute)
	s.expectPresentingStreamFailsOver(opened, hosted)
}

// The host's next audit, which verifies the attributes, is up to protocol.AuditInterval after the return.
func TestPresentingStreamFailsOverAfterControllersReturn(t *testing.T) {
	for delay := 6 * time.Second; delay < protocol.AuditInterval; delay += 4 * time.Second {
		t.Run(fmt.Sprint("delay=", delay), func(t *testing.T) {
			s := newScript(t)
			opened, hosted := s.openPresentingStream()
			heal := s.cut(s.listRouters(1, 2, 3, 4), s.listProcesses(isController), false)
			s.runFor(12 * time.Minute)
			heal()
			s.runFor(delay)
			s.expectPresentingStreamFailsOver(opened, hosted)
		})
	}
}

// When its token expires, the client logs in at its other router, and moves the stream there although the path is intact.
func TestPresentingStreamMovesFromCutOffIngress(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		t.Run(fmt.Sprint("is_lost=", isLost), func(t *testing.T) {
			s := newScript(t)
			opened, hosted := s.openPresentingStream()
			ingress := s.findHop(opened, 0)
			s.cut(append(s.listRouters(3, 4), ingress.process), s.listProcesses(isController), false)
			if s.runFor(time.Second); isLost {
				s.loseAttribute()
			}
			if s.runFor(15 * time.Minute); len(ingress.records.circuits) > 0 {
				t.Fatalf("the stream has not left %s", ingress.name)
			}
			if hosted.HasEnded() != isLost || isLost && !errors.Is(hosted.Err(), apierror.PermissionDenied) {
				t.Errorf("has_ended=%t error=%v, expected a denial only after a loss", hosted.HasEnded(), hosted.Err())
			}
		})
	}
}

// The stream has no circuit when the host's routers regain a controller, so the host can only ask after it has resumed.
// By then its egress has heard of the loss, and the host has dropped that statement because its keys had expired.
func TestHostVerifiesAttributesAfterFailoverThatSpansReturnOfControllers(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		t.Run(fmt.Sprint("is_lost=", isLost), func(t *testing.T) {
			s := newScript(t)
			opened, hosted := s.openPresentingStream()
			s.setResumeTimeout(0)
			s.runFor(healthyRevocationBound)
			healIngresses := s.cut(s.listRouters(1, 2), s.listProcesses(isController), false)
			healEgresses := s.cut(s.listRouters(3, 4), s.listProcesses(isController), false)
			if s.runFor(time.Second); isLost {
				s.loseAttribute()
			}
			s.runFor(25 * time.Minute)
			ingress := s.findHop(opened, 0)
			ingress.crash(stateExited)
			ingress.restart()
			s.waitUntil("the host detaches the stream", protocol.AuditTimeout, func() bool { return !hosted.IsAttached() })
			healEgresses()
			s.runFor(6 * time.Second)
			// A change of its routers makes the host check them before its next audit.
			s.findRouter(4).crash(stateExited)
			s.runFor(time.Second)
			healIngresses()
			opened.client.write(100)
			if s.runFor(time.Minute); hosted.HasEnded() != isLost {
				t.Errorf("has_ended=%t error=%v, expected a reset only after a loss", hosted.HasEnded(), hosted.Err())
			}
		})
	}
}
