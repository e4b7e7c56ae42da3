package dataplane

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// dialAnyHost is dial, to a random host if service is addressable.
func (d *device) dialAnyHost(service string, shape pattern) *transfer {
	if service == d.addressableService {
		shape.hostName = drawItem(d.world, d.listHosts(service)...).name
	}
	return d.dial(service, shape)
}

func (c *controller) countAddressableTerminators() (count int) {
	for _, host := range c.listHosts(c.addressableService) {
		count += len(c.gateway.ListHostTerminators(ids.Service(1+slices.Index(serviceNames, host.service)), host.id))
	}
	return count
}

// leaveRouters takes d out of reach of the routers with routerIDs until undo. They notice at once unless isSilent.
func (w *world) leaveRouters(d *device, isSilent bool, routerIDs ...int) (undo func()) {
	left := w.listProcesses(func(p *process) bool { return isRouter(p) && slices.Contains(routerIDs, int(p.router.id)) })
	for _, conn := range d.connections {
		if !isSilent && slices.Contains(left, conn.peer.owner) {
			conn.peer.transmit(frame{kind: frameClose})
			conn.transmit(frame{kind: frameClose})
		}
	}
	undoCut, isUndone := func() {}, false
	w.schedule(2*time.Millisecond, func() {
		if !isUndone {
			undoCut = w.cut([]*process{d.process}, left, false)
		}
	})
	return func() {
		isUndone = true
		undoCut()
	}
}

// roamHost moves a host of the addressable service to the other region's routers.
func (w *world) roamHost() (undo func()) {
	w.counts["moved hosts"]++
	return w.leaveRouters(drawItem(w, w.listHosts(w.addressableService)...), w.random.IntN(2) == 0, drawItem(w, []int{1, 2}, []int{3, 4})...)
}

// The hosts roam in addition to the faults of TestSimulation, whose checkers all apply.
func TestAddressableSimulation(t *testing.T) {
	addRoaming := func(kind runKind) runKind {
		scheduleFaults := kind.scheduleFaults
		kind.scheduleFaults = func(w *world, period time.Duration) {
			scheduleFaults(w, period)
			if w.stallBound == 0 {
				w.scheduleFaults(period, w.random.IntN(4), w.roamHost)
			}
			// An ingress's first dial to a host needs a controller.
			w.expectsDials = w.expectsDials && w.isHealthy
		}
		return kind
	}
	var kinds []runKind
	for _, kind := range runKinds {
		kinds = append(kinds, addRoaming(kind))
	}
	runWorlds(t, 60, []string{"successful dials", "surviving streams", "moved hosts", "revocations", "tampered frames"}, func(seed uint64, isTraced bool) *world {
		return runSeed(t, kinds, seed, isTraced, func(w *world) {
			w.addressableService = "alpha"
			w.addDevice("alpha", 3, 4, 1, 2)
			w.addDevice("alpha", 1, 2, 4, 3)
		})
	})
}

// newAddressableScript makes alpha addressable. Its host may use every edge router, and two more hosts follow it.
func newAddressableScript(t *testing.T, configure ...func(*script)) *script {
	return newScript(t, append([]func(*script){func(s *script) {
		s.addressableService = "alpha"
		s.host = s.addDevice("alpha", 3, 4, 2, 1)
		s.addDevice("alpha", 1, 2)
	}}, configure...)...)
}

func nameHost(host *device, shape pattern) pattern {
	shape.hostName = host.name
	return shape
}

// expectHostRequest is expectRequest for one host, with no early data, as DialHost has none.
func (s *script) expectHostRequest(host *device, timeout time.Duration) {
	s.t.Helper()
	started := s.client.dial("alpha", nameHost(host, pattern{requestSize: 100, replySize: 100}))
	s.waitUntil(host.name+" answers a request", timeout, func() bool { return started.client.hasReadEOF })
}

// expectPromptFailure requires that a dial to hostName fails within 1 s with expected, and with a message that contains text.
func (s *script) expectPromptFailure(hostName string, expected error, text string) (message string) {
	s.t.Helper()
	failed := s.dialAndWait(s.client, pattern{hostName: hostName})
	if elapsed := failed.dialedAt.Sub(failed.startedAt); !errors.Is(failed.dialError, expected) || !strings.Contains(failed.dialError.Error(), text) || elapsed >= time.Second {
		s.t.Fatalf("dial of host %q: error = %v after %s, expected %v with %q within 1s", hostName, failed.dialError, elapsed, expected, text)
	}
	return failed.dialError.Error()
}

func (s *script) loseQuorum() {
	s.controllers[0].crash(stateSilent)
	s.controllers[1].crash(stateSilent)
}

func TestEachDialReachesItsHostWithoutQuorum(t *testing.T) {
	for _, isCacheOff := range []bool{false, true} {
		s := newAddressableScript(t, func(s *script) { s.isCacheOff = isCacheOff })
		s.loseQuorum()
		s.runFor(5 * time.Second)
		s.host.crash(stateExited)
		s.host.restart()
		s.runFor(time.Second)
		for range 3 {
			for _, host := range s.hosts {
				s.expectHostRequest(host, 300*time.Millisecond)
			}
		}
	}
}

func TestDialedHostNeedsNoControllerAgain(t *testing.T) {
	s := newAddressableScript(t)
	s.expectHostRequest(s.host, time.Second)
	s.crashControllers()
	s.runFor(time.Minute)
	s.expectHostRequest(s.host, time.Second)
}

func TestHostAtSameRouterNeedsNoController(t *testing.T) {
	s := newAddressableScript(t, func(s *script) { s.addDevice("alpha", 1, 2) })
	s.expectHostRequest(s.host, time.Second)
	s.crashControllers()
	s.runFor(10 * time.Second)
	s.expectHostRequest(s.hosts[2], time.Second)
	s.expectHostRequest(s.hosts[3], time.Second)
	if nameless := s.dialAndWait(s.client, pattern{}); nameless.dialError == nil {
		t.Errorf("a dial that names no host has reached %v", nameless.hosts)
	}
}

func TestOfflineHostFailsWithinOneSecond(t *testing.T) {
	stops := map[string]func(*script){
		"exited": func(s *script) { s.host.crash(stateExited) },
		"exited beside a failed router": func(s *script) {
			s.findRouter(3).crash(stateExited)
			s.host.crash(stateExited)
		},
		"lost its last routers": func(s *script) {
			s.host.crash(stateSilent)
			s.findRouter(3).crash(stateExited)
			s.findRouter(4).crash(stateExited)
		},
		"closed":    func(s *script) { s.host.runStep(s.host.listener.Close) },
		"unhealthy": func(s *script) { s.host.runStep(func(now clock.Instant) { s.host.listener.SetHealthy(now, false) }) },
	}
	for name, stop := range stops {
		for _, ticketAge := range []time.Duration{-1, 0, time.Minute} {
			t.Run(fmt.Sprint(name, " ", ticketAge), func(t *testing.T) {
				s := newAddressableScript(t)
				if ticketAge >= 0 {
					s.expectHostRequest(s.host, time.Second)
				}
				stop(s)
				s.runFor(max(ticketAge, 50*time.Millisecond))
				for range 3 {
					s.expectPromptFailure(s.host.name, apierror.NoTerminator, fmt.Sprintf("host %q of service", s.host.name))
				}
				s.host.crash(stateExited)
				s.host.restart()
				s.waitUntil("the host has bound", 5*time.Second, func() bool { return s.host.listener != nil })
				s.expectHostRequest(s.host, time.Second)
			})
		}
	}
}

// The ticket and the offer may each be from any stage of the move.
func TestHostThatExitsAfterLossOfItsRoutersFailsWithinOneSecond(t *testing.T) {
	for _, ingressID := range []int{1, 2} {
		for delay := time.Duration(0); delay <= 6*time.Second; delay = 2*delay + 10*time.Millisecond {
			for _, pause := range []time.Duration{0, 20 * time.Millisecond} {
				t.Run(fmt.Sprint(ingressID, " ", delay, " ", pause), func(t *testing.T) {
					s := newScript(t, func(s *script) {
						s.addressableService = "alpha"
						s.client, s.host = s.addDevice("", ingressID, 3-ingressID), s.addDevice("alpha", 3, 4, 2)
					})
					opened := s.openStream(nameHost(s.host, idlePattern))
					s.runFor(6 * time.Second)
					s.findRouter(3).crash(stateExited)
					s.findRouter(4).crash(stateExited)
					opened.client.write(100)
					s.runFor(delay)
					s.host.crash(stateExited)
					s.runFor(pause)
					s.expectPromptFailure(s.host.name, apierror.NoTerminator, "is offline")
				})
			}
		}
	}
}

func TestOnlyPermittedCallerLearnsAboutHosts(t *testing.T) {
	s := newAddressableScript(t)
	s.host.crash(stateExited)
	s.expectPromptFailure("nobody", apierror.NotFound, "is unknown")
	s.expectPromptFailure(s.client.name, apierror.NotFound, "is unknown")
	s.expectPromptFailure(s.host.name, apierror.NoTerminator, "is offline")
	s.expectPromptFailure("", apierror.InvalidArgument, "must name a host")
	s.revoke(s.getDialPermission())
	s.runFor(2 * time.Second)
	denial := s.expectPromptFailure("nobody", apierror.PermissionDenied, "")
	for _, host := range s.hosts {
		s.expectPromptFailure(host.name, apierror.PermissionDenied, denial)
	}
}

// The ingress answers each request with the genuine offer of another host of the service.
func TestRouterCannotSubstituteHost(t *testing.T) {
	s := newAddressableScript(t)
	var otherOffer *wirev1.Offer
	for _, r := range s.routers[:2] {
		r.filter = func(conn *connection, sent frame) {
			message := new(wirev1.EdgeMessage)
			if conn.peer.owner == s.client.process && sent.kind == protocol.FrameMessage && message.UnmarshalVT(sent.payload) == nil && message.GetOffer() != nil {
				if otherOffer == nil {
					otherOffer = message.GetOffer()
				}
				message.Body = &wirev1.EdgeMessage_Offer{Offer: otherOffer}
				sent.payload = encode(message)
			}
			conn.queue(sent)
		}
	}
	s.expectHostRequest(s.hosts[0], time.Second)
	if misled := s.dialAndWait(s.client, nameHost(s.host, requestPattern)); misled.dialError == nil || len(misled.hosts) > 0 {
		t.Errorf("dial: error = %v at %v, expected a failure at no host", misled.dialError, misled.hosts)
	}
}

func TestStreamSurvivesMovesOfItsHost(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		for _, isHostFirst := range []bool{false, true} {
			t.Run(fmt.Sprintf("is_silent=%t is_host_first=%t", isSilent, isHostFirst), func(t *testing.T) {
				s := newAddressableScript(t)
				opened := s.openStream(nameHost(s.host, idlePattern))
				s.loseQuorum()
				s.runFor(5 * time.Second)
				ends, timeout := []*streamEnd{opened.client, opened.hosts[0]}, 2*time.Second
				if isHostFirst {
					slices.Reverse(ends)
				}
				if isSilent {
					timeout = protocol.DeviceKeepalive + 2*time.Second
				}
				for _, left := range [][]int{{3, 4}, {1, 2}, {3, 4}} {
					undo := s.leaveRouters(s.host, isSilent, left...)
					s.runFor(10 * time.Millisecond)
					s.expectDelivery(ends[0], timeout)
					s.expectDelivery(ends[1], time.Second)
					s.expectHostRequest(s.host, time.Second)
					s.runFor(20 * time.Second)
					undo()
					s.runFor(40 * time.Second)
				}
			})
		}
	}
}

// Only the two ends of the link are told.
func TestStreamToNamedHostSurvivesLossOfEgressLinks(t *testing.T) {
	s := newAddressableScript(t)
	opened := s.openStream(nameHost(s.host, idlePattern))
	for range 4 {
		undo := s.cut([]*process{s.findHop(opened, -1).process}, []*process{s.findHop(opened, -2).process}, false)
		s.expectDelivery(opened.client, 500*time.Millisecond)
		s.expectDelivery(opened.hosts[0], 500*time.Millisecond)
		s.runFor(10 * time.Second)
		s.expectHostRequest(s.host, 300*time.Millisecond)
		defer undo()
	}
}

func TestDialFindsHostThatHasMovedSinceItsTicket(t *testing.T) {
	s := newAddressableScript(t)
	s.expectHostRequest(s.host, time.Second)
	s.leaveRouters(s.host, false, 3, 4)
	s.runFor(30 * time.Second)
	s.expectHostRequest(s.host, 300*time.Millisecond)
}

func TestEarlyDataReachesHostThatHasRestartedSinceItsTicket(t *testing.T) {
	s := newAddressableScript(t)
	s.expectHostRequest(s.host, time.Second)
	// The egresses tell only their recent ingresses of an exit.
	s.runFor(accessLeakBound + time.Minute)
	s.host.crash(stateExited)
	s.host.checkpoint = nil
	s.host.restart()
	s.runFor(2 * time.Second)
	if started := s.dialAndWait(s.client, nameHost(s.host, requestPattern)); started.dialError != nil {
		t.Errorf("dial: %v", started.dialError)
	}
}

// The routers still hold the listener from before the loss of power.
func TestDialReachesIdleHostRightAfterItsReboot(t *testing.T) {
	for _, hasTicket := range []bool{false, true} {
		s := newAddressableScript(t)
		if hasTicket {
			s.expectHostRequest(s.host, time.Second)
		}
		s.runFor(2 * time.Minute)
		s.host.crash(stateSilent)
		s.host.checkpoint = nil
		s.host.restart()
		s.runFor(time.Second)
		for range 8 {
			s.expectHostRequest(s.host, time.Second)
		}
	}
}

func TestBindsAreNeitherAnnouncedNorLogged(t *testing.T) {
	s := newAddressableScript(t)
	s.expectHostRequest(s.hosts[0], time.Second)
	s.runFor(20 * time.Second)
	for _, c := range s.controllers {
		c.filter = func(conn *connection, sent frame) {
			message := new(wirev1.ControllerMessage)
			if sent.kind == protocol.FrameMessage && message.UnmarshalVT(sent.payload) == nil && message.GetStatus().GetChanges() != nil {
				t.Errorf("%s announces %v to %s", c.name, message.GetStatus().Changes, conn.peer.owner.name)
			}
			conn.queue(sent)
		}
	}
	s.leaveRouters(s.host, false, 3, 4)
	s.hosts[0].crash(stateExited)
	s.hosts[0].restart()
	s.runFor(20 * time.Second)
	s.expectHostRequest(s.host, time.Second)
	for _, c := range s.controllers {
		if batch := c.gateway.BuildRecordBatch(100); len(batch.Puts) > 0 {
			t.Errorf("%s would log %v", c.name, batch.Puts)
		}
	}
}

func TestRevocationEndsStreamToNamedHost(t *testing.T) {
	for name, revoke := range definiteRevocations {
		t.Run(name, func(t *testing.T) {
			s := newAddressableScript(t)
			opened := s.openStream(nameHost(s.host, idlePattern))
			revoke(s)
			s.expectReset(2*time.Second, opened.client, opened.hosts[0])
			if refused := s.dialAndWait(s.client, nameHost(s.host, pattern{})); refused.dialError == nil || len(refused.hosts) > 0 {
				t.Errorf("dial: error = %v at %v, expected a failure at no host", refused.dialError, refused.hosts)
			}
		})
	}
}

func TestServiceBecomesAddressableAndOrdinaryAgain(t *testing.T) {
	s := newScript(t, func(s *script) { s.addDevice("alpha", 1, 2) })
	setAddressable := func(isAddressable bool) {
		s.commit(store.Put(&apiv1.Service{Name: "alpha", Addressable: isAddressable}))
		s.runFor(2 * time.Second)
	}
	for range 2 {
		s.expectRequest(time.Second)
		s.runFor(10 * time.Second)
		s.expectPromptFailure(s.host.name, apierror.InvalidArgument, "is not addressable")
		setAddressable(true)
		s.expectPromptFailure("", apierror.InvalidArgument, "must name a host")
		for _, host := range s.hosts {
			s.expectHostRequest(host, time.Second)
		}
		setAddressable(false)
	}
}

// Nothing announces the health of a named host, so the cached ticket leads to the host's own refusal.
func TestDialToUnhealthyNamedHostGetsNoTerminator(t *testing.T) {
	for _, hasController := range []bool{true, false} {
		s := newAddressableScript(t)
		s.expectHostRequest(s.host, time.Second)
		if !hasController {
			s.startFullOutage()
		}
		s.host.runStep(func(now clock.Instant) { s.host.listener.SetHealthy(now, false) })
		s.runFor(10 * time.Second)
		if failed := s.dialAndWait(s.client, pattern{hostName: s.host.name, failsOnRefusal: true}); !errors.Is(failed.dialError, apierror.NoTerminator) {
			t.Errorf("has_controller=%t: error = %v, expected NO_TERMINATOR", hasController, failed.dialError)
		}
	}
}

// The second dial makes the ingress list the stream's listener in another ticket.
func TestEditOfAddressableKeepsOpenStream(t *testing.T) {
	for _, isAddressable := range []bool{false, true} {
		t.Run(fmt.Sprint("is_addressable=", isAddressable), func(t *testing.T) {
			s := newScript(t)
			openAfterEdit := func(isAddressable bool) *transfer {
				s.commit(store.Put(&apiv1.Service{Name: "alpha", Addressable: isAddressable}))
				s.runFor(2 * time.Second)
				if isAddressable {
					return s.openStream(nameHost(s.host, idlePattern))
				}
				return s.openStream(idlePattern)
			}
			earlier, later := openAfterEdit(!isAddressable), openAfterEdit(isAddressable)
			s.runFor(time.Minute)
			s.findHop(earlier, 1).crash(stateSilent)
			for _, opened := range []*transfer{earlier, later} {
				s.expectDelivery(opened.client, 2*time.Second)
				s.expectDelivery(opened.hosts[0], 2*time.Second)
			}
			s.revoke(s.getDialPermission())
			s.expectReset(healthyRevocationBound, earlier.client, earlier.hosts[0], later.client, later.hosts[0])
		})
	}
}

func TestIngressOfPreviousReleaseReachesNoHost(t *testing.T) {
	s := newAddressableScript(t, func(s *script) {
		for _, c := range s.controllers {
			c.lacksFeed = true
		}
	})
	s.expectPromptFailure(s.host.name, apierror.NoTerminator, "needs a later release than v0.4.1")
}
