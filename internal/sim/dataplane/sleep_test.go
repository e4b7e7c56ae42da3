package dataplane

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// wakeBound is the time in which a device that wakes resumes its streams, and dials.
const wakeBound = time.Second

// sleepModes holds the ways in which a device stops for a while. Each returns what ends it.
var sleepModes = map[string]func(d *device) (wake func()){
	"pause": func(d *device) func() {
		d.pause()
		return d.resume
	},
	"pause with a new address": func(d *device) func() {
		d.pause()
		d.dropConnectionsSilently()
		return d.resume
	},
	"suspend with a new address": (*device).suspend,
	"no network": func(d *device) func() {
		return d.cut([]*process{d.process}, d.listProcesses(isRouter), false)
	},
}

// dropConnectionsSilently makes the present connections carry nothing more in either direction, not even their close.
func (d *device) dropConnectionsSilently() {
	for _, conn := range d.connections {
		conn.condition, conn.peer.condition = &condition{cutCount: 1}, &condition{cutCount: 1}
	}
}

// suspend stops the process clock too.
func (d *device) suspend() (wake func()) {
	d.pause()
	d.dropConnectionsSilently()
	return func() {
		d.startedAt += d.now - d.pausedAt
		d.resume()
	}
}

func (s *script) setResumeTimeout(timeout time.Duration) {
	s.commit(store.Put(&apiv1.Service{Name: "alpha", Addressable: s.addressableService == "alpha", ResumeTimeoutMs: uint32(timeout.Milliseconds())}))
	s.runFor(2 * time.Second)
}

// openResumableStream returns an idle stream of a service with resumeTimeout.
func (s *script) openResumableStream(resumeTimeout time.Duration) *transfer {
	s.t.Helper()
	s.setResumeTimeout(resumeTimeout)
	shape := idlePattern
	if s.addressableService != "" {
		shape = nameHost(s.host, shape)
	}
	opened := s.openStream(shape)
	s.runFor(15 * time.Second)
	return opened
}

func (s *script) expectNoCircuit() {
	s.t.Helper()
	for _, r := range s.routers {
		if r.isUp() && len(r.records.circuits) > 0 {
			s.t.Fatalf("%s holds circuit_count=%d, expected none", r.name, len(r.records.circuits))
		}
	}
}

func TestStreamSurvivesSleep(t *testing.T) {
	for name, sleep := range sleepModes {
		for _, duration := range []time.Duration{12 * time.Second, 35 * time.Second, 25 * time.Minute} {
			for _, routerIDs := range [][]int{{1}, {1, 2}} {
				t.Run(fmt.Sprint(name, " duration=", duration, " routers=", routerIDs), func(t *testing.T) {
					s := newScript(t, func(s *script) {
						s.client = s.addDevice("", routerIDs...)
						s.client.lineLatency = 25 * time.Millisecond
					})
					opened := s.openResumableStream(protocol.MaxResumeTimeout)
					wake := sleep(s.client)
					opened.hosts[0].write(50_000)
					if s.runFor(duration); duration > protocol.ResumeTimeout {
						s.expectNoCircuit()
					}
					wake()
					// Nothing tells a device that runs of its network's return, so its attempts' backoff counts.
					bound := map[bool]time.Duration{false: wakeBound, true: recoveryBound}[name == "no network"]
					s.waitUntil("the client reads what the host wrote", bound, func() bool { return opened.client.readSize > 0 })
					opened.client.finish()
					s.expectDelivery(opened.client, time.Second)
					s.waitUntil("the stream completes", time.Second, func() bool { return opened.client.hasReadEOF && opened.hosts[0].hasReadEOF })
				})
			}
		}
	}
}

func TestDeviceDialsAtWake(t *testing.T) {
	for _, name := range []string{"pause", "pause with a new address", "suspend with a new address"} {
		for _, duration := range []time.Duration{12 * time.Second, 35 * time.Second, 25 * time.Minute} {
			t.Run(fmt.Sprint(name, " duration=", duration), func(t *testing.T) {
				s := newScript(t, func(s *script) { s.client.lineLatency = 25 * time.Millisecond })
				s.expectRequest(2 * time.Second)
				s.runFor(30 * time.Second)
				wake := sleepModes[name](s.client)
				s.runFor(duration)
				wake()
				s.expectRequest(wakeBound)
			})
		}
	}
}

// An open in the background class can wait 13 s at a busy ingress, and the host may have written during the sleep.
func TestIdleStreamResumesInForegroundAtWake(t *testing.T) {
	s := newScript(t)
	opened := s.openResumableStream(protocol.MaxResumeTimeout)
	s.runFor(time.Minute)
	wake := s.client.suspend()
	s.runFor(time.Minute)
	opened.hosts[0].write(100)
	var opens []protocol.Flags
	s.client.filter = func(conn *connection, sent frame) {
		if sent.kind == protocol.FrameChannel {
			opens = append(opens, sent.flags)
		}
		conn.queue(sent)
	}
	wake()
	s.waitUntil("the client reads what the host wrote", wakeBound, func() bool { return opened.client.readSize > 0 })
	if opens[0]&protocol.FlagBackground != 0 {
		t.Errorf("flags=%#x, expected a resumption outside the background class", opens[0])
	}
}

// The client has left three pings unanswered when it is paused.
func TestStreamWithDataInFlightSurvivesPause(t *testing.T) {
	s := newScript(t)
	opened := s.openResumableStream(protocol.MaxResumeTimeout)
	heal := sleepModes["no network"](s.client)
	opened.client.write(100)
	s.runFor(3 * time.Second)
	s.client.pause()
	s.runFor(3 * time.Minute)
	heal()
	s.client.resume()
	s.expectDelivery(opened.client, wakeBound)
}

func TestStreamResumesWithExpiredTokenWithoutQuorum(t *testing.T) {
	runWithCacheOnAndOff(t, func(s *script) {
		opened := s.openResumableStream(protocol.MaxResumeTimeout)
		wake := s.client.suspend()
		s.runFor(s.limit + time.Minute)
		s.leaveOnly(s.getNearestController())
		s.runFor(s.limit / 4)
		wake()
		s.expectDelivery(opened.client, wakeBound)
	})
}

func TestSuspendedStreamSurvivesLossOfItsRouters(t *testing.T) {
	for _, isHalfClosed := range []bool{false, true} {
		t.Run(fmt.Sprint("is_half_closed=", isHalfClosed), func(t *testing.T) {
			s := newScript(t)
			opened := s.openResumableStream(protocol.MaxResumeTimeout)
			wake := s.client.suspend()
			s.findRouter(1).crash(stateSilent)
			s.findRouter(3).crash(stateSilent)
			opened.hosts[0].write(1000)
			if isHalfClosed {
				opened.hosts[0].finish()
			}
			s.runFor(5 * time.Minute)
			wake()
			s.waitUntil("the client reads what the host wrote", wakeBound, func() bool { return opened.client.readSize == 1000 })
		})
	}
}

func TestHostResetsSuspendedStreamAtResumeTimeout(t *testing.T) {
	const resumeTimeout = 5 * time.Minute
	for name, configure := range map[string]func(s *script){
		"set before the dial": func(*script) {},
		"lowered meanwhile": func(s *script) {
			s.schedule(time.Minute, func() { s.commit(store.Put(&apiv1.Service{Name: "alpha", ResumeTimeoutMs: 300_000})) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			opened := s.openResumableStream(map[bool]time.Duration{false: resumeTimeout, true: time.Hour}[name == "lowered meanwhile"])
			configure(s)
			s.expectDelivery(opened.client, time.Second)
			wake := s.client.suspend()
			if s.runFor(resumeTimeout - 2*time.Second); opened.hosts[0].err != nil {
				t.Fatalf("the host reset the stream early: %v", opened.hosts[0].err)
			}
			s.expectReset(5*time.Second, opened.hosts[0])
			wake()
			s.expectReset(wakeBound, opened.client)
		})
	}
}

func TestRevocationEndsSuspendedStream(t *testing.T) {
	for name, revoke := range definiteRevocations {
		for faultName, fault := range map[string]func(s *script){
			"no fault":      func(*script) {},
			"ingress fails": func(s *script) { s.findRouter(1).crash(stateSilent) },
			"egresses restart": func(s *script) {
				s.runFor(time.Minute)
				for _, egress := range s.listRouters(3, 4) {
					egress.crash(stateExited)
					egress.restart()
				}
			},
		} {
			t.Run(name+", "+faultName, func(t *testing.T) {
				s := newScript(t)
				opened := s.openResumableStream(protocol.MaxResumeTimeout)
				wake := s.client.suspend()
				fault(s)
				if s.runFor(map[bool]time.Duration{false: 3 * time.Minute, true: 5 * time.Second}[faultName == "egresses restart"]); opened.hosts[0].err != nil {
					t.Fatalf("the host reset the stream before the revocation: %v", opened.hosts[0].err)
				}
				revoke(s)
				if s.expectReset(healthyRevocationBound, opened.hosts[0]); errors.Is(opened.hosts[0].err, apierror.CircuitLost) {
					t.Errorf("error = %v, expected a denial", opened.hosts[0].err)
				}
				wake()
				s.expectReset(20*time.Second, opened.client)
			})
		}
	}
}

// The client may use only the router that it has not used before, and neither of the host's.
func TestLossOfRouterPermissionKeepsSuspendedStream(t *testing.T) {
	s := newScript(t)
	opened := s.openResumableStream(protocol.MaxResumeTimeout)
	wake := s.client.suspend()
	s.runFor(time.Minute)
	s.revoke(permission{apiv1.Action_ACTION_USE_ROUTER, s.client, "router-1"})
	s.runFor(time.Minute)
	wake()
	s.expectDelivery(opened.client, wakeBound)
}

func TestStreamSurvivesSleepOfAddressableHost(t *testing.T) {
	for name, sleep := range sleepModes {
		for _, duration := range []time.Duration{12 * time.Second, 35 * time.Second, 5 * time.Minute} {
			for _, isClientWriting := range []bool{false, true} {
				t.Run(fmt.Sprint(name, " duration=", duration, " is_client_writing=", isClientWriting), func(t *testing.T) {
					s := newAddressableScript(t)
					opened := s.openResumableStream(protocol.MaxResumeTimeout)
					wake := sleep(s.host)
					if isClientWriting {
						opened.client.write(1000)
					}
					s.runFor(duration)
					wake()
					// Only the client can resume, and it asks for the host often only while it has data.
					s.expectDelivery(opened.client, recoveryBound)
					s.expectDelivery(opened.hosts[0], time.Second)
				})
			}
		}
	}
}

func TestClientDoesNotWaitForAddressableHostThatHasLostStream(t *testing.T) {
	for name, testCase := range map[string]struct {
		loseStream func(s *script)
		bound      time.Duration
	}{
		"exit": {func(s *script) { s.host.crash(stateExited) }, 5 * time.Second},
		"restart after a power loss": {func(s *script) {
			s.host.crash(stateSilent)
			s.runFor(5 * time.Minute)
			s.host.restart()
		}, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := newAddressableScript(t)
			opened := s.openResumableStream(protocol.MaxResumeTimeout)
			testCase.loseStream(s)
			opened.client.write(100)
			s.expectReset(testCase.bound, opened.client)
		})
	}
}

func TestRevocationEndsResumableStreamOfAddressableHost(t *testing.T) {
	for name, revoke := range definiteRevocations {
		t.Run(name, func(t *testing.T) {
			s := newAddressableScript(t)
			opened := s.openResumableStream(protocol.MaxResumeTimeout)
			revoke(s)
			s.expectReset(healthyRevocationBound, opened.client, opened.hosts[0])
		})
		t.Run(name+" during the host's sleep", func(t *testing.T) {
			s := newAddressableScript(t)
			opened := s.openResumableStream(protocol.MaxResumeTimeout)
			wake := s.host.suspend()
			s.runFor(3 * time.Minute)
			revoke(s)
			opened.client.write(100)
			s.runFor(time.Second)
			wake()
			s.expectReset(protocol.AuditTimeout+time.Second, opened.hosts[0])
			if opened.hosts[0].readSize > 0 {
				t.Error("the host has read data after the revocation")
			}
		})
	}
}

// An egress of v0.4.1 takes itself for the ingress of a suspended stream, and so may never report a revocation.
func TestHostWithOnlyRoutersOfPreviousReleaseSuspendsNoStream(t *testing.T) {
	for _, previousIDs := range [][]int{{3}, {3, 4}} {
		t.Run(fmt.Sprint("previous_routers=", previousIDs), func(t *testing.T) {
			s := newScript(t, func(s *script) {
				for _, p := range s.listRouters(previousIDs...) {
					p.filter = func(conn *connection, sent frame) {
						if conn.peer.owner.device != nil {
							removeMaxKeepalive(&sent)
						}
						conn.queue(sent)
					}
				}
			})
			opened := s.openResumableStream(protocol.MaxResumeTimeout)
			s.client.suspend()
			if s.runFor(time.Minute); opened.hosts[0].stream.HasEnded() != (len(previousIDs) == 2) {
				t.Errorf("error = %v, expected a reset only if no router is newer", opened.hosts[0].err)
			}
		})
	}
}
