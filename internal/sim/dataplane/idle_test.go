package dataplane

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/client/session"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// packetCounter counts what a device sends and receives. Frames that leave together share a packet,
// and TCP acknowledges each packet with another, unless an answer follows at once.
type packetCounter struct {
	packetCount, wakeCount int
	lastSentAt             map[*connection]clock.Instant
	lastActiveAt           clock.Instant
}

func (s *script) countPackets(d *device) *packetCounter {
	const delayedAckTimeout, radioTailDuration = 40 * time.Millisecond, 2 * time.Second
	counter := &packetCounter{lastSentAt: map[*connection]clock.Instant{}}
	for _, p := range append(s.listProcesses(isRouter), d.process) {
		p.filter = func(conn *connection, sent frame) {
			conn.queue(sent)
			if conn.owner != d.process && conn.peer.owner != d.process || counter.lastSentAt[conn] == s.now {
				return
			}
			counter.packetCount += 2
			if peerSentAt := counter.lastSentAt[conn.peer]; peerSentAt > counter.lastSentAt[conn] && s.now.Sub(peerSentAt) < delayedAckTimeout {
				counter.packetCount--
			}
			if s.now.Sub(counter.lastActiveAt) > radioTailDuration {
				counter.wakeCount++
			}
			counter.lastSentAt[conn], counter.lastActiveAt = s.now, s.now
		}
	}
	return counter
}

// newIdleHostScript has default token lifetimes, and a client and an addressable host that have had one stream.
func newIdleHostScript(t *testing.T, configure ...func(*script)) *script {
	s := newAddressableScript(t, configure...)
	s.expectHostRequest(s.host, time.Second)
	s.runFor(2 * protocol.DeviceKeepalive)
	return s
}

func TestIdleDeviceSendsFewPackets(t *testing.T) {
	const minuteCount = 30
	for name, maxRate := range map[string]float64{"client": 10, "host": 14} {
		t.Run(name, func(t *testing.T) {
			s := newIdleHostScript(t)
			idle := map[string]*device{"client": s.client, "host": s.host}[name]
			counter := s.countPackets(idle)
			s.runFor(minuteCount * time.Minute)
			packetRate, wakeRate := float64(counter.packetCount)/minuteCount, float64(counter.wakeCount)/minuteCount
			t.Logf("packets_per_minute=%.1f wakes_per_minute=%.1f", packetRate, wakeRate)
			if packetRate > maxRate || wakeRate > maxRate/5 || len(idle.connections) != 2 {
				t.Errorf("connection_count=%d, expected 2, with at most %.0f packets and %.1f wakes a minute", len(idle.connections), maxRate, maxRate/5)
			}
			s.expectHostRequest(s.host, 100*time.Millisecond)
		})
	}
}

func TestIdleWatcherHearsOnlyOfEditsThatMayConcernIt(t *testing.T) {
	const minuteCount = 5
	s := newScript(t)
	var listed []string
	s.client.runStep(func(now clock.Instant) {
		s.client.machine.Watch(now, func(list *session.ServiceList) {
			listed = nil
			for _, service := range list.Services {
				listed = append(listed, service.Name+strings.Join(service.Addresses, ""))
			}
		})
	})
	s.commit(store.Put(&apiv1.Service{Name: "gamma", Attributes: []string{"blue"}}, newPolicy("blue", apiv1.Action_ACTION_DIAL, selectAny("blue"), selectAny("blue"))))
	s.runFor(2 * protocol.DeviceKeepalive)
	counter := s.countPackets(s.client)
	for index := range minuteCount * 60 {
		s.commit(store.Put(s.host.newIdentityWith(fmt.Sprint("shift-", index))))
		s.runFor(time.Second)
	}
	if rate := float64(counter.packetCount) / minuteCount; rate > 12 {
		t.Errorf("packets_per_minute=%.1f beside an edit of another identity every second, expected at most 12", rate)
	}
	for _, step := range []struct {
		edit     proto.Message
		entry    string
		isListed bool
	}{
		{s.client.newIdentityWith("blue"), "gamma", true},
		{&apiv1.Service{Name: "gamma", Attributes: []string{"blue"}, Addresses: []string{"example"}}, "gammaexample", true},
		{s.client.newIdentity(false), "gammaexample", false},
	} {
		s.runFor(7 * time.Second)
		s.commit(store.Put(step.edit))
		s.waitUntil(fmt.Sprint("the list follows ", step.edit), 2*time.Second, func() bool { return slices.Contains(listed, step.entry) == step.isListed })
	}
}

// isConnected reports whether any router holds a connection of d.
func (s *script) isConnected(d *device) bool {
	return slices.ContainsFunc(s.routers, func(r *router) bool {
		return slices.ContainsFunc(r.connections, func(conn *connection) bool { return conn.peer.owner == d.process })
	})
}

func TestRoutersNoticeVanishedDevice(t *testing.T) {
	const sweepDelay = protocol.HeartbeatInterval + 100*time.Millisecond
	const hostBound, clientBound = 2*time.Second + protocol.KeepaliveGrace + sweepDelay, protocol.DeviceKeepalive + protocol.KeepaliveGrace + sweepDelay
	for name, testCase := range map[string]struct {
		isHost, isAddressable, hasStream bool
		bound                            time.Duration
	}{
		"idle client":                    {false, true, false, 90 * time.Second},
		"idle addressable host":          {true, true, false, 90 * time.Second},
		"client with a stream":           {false, true, true, clientBound},
		"addressable host with a stream": {true, true, true, hostBound},
		"idle ordinary host":             {true, false, false, hostBound},
	} {
		for _, delay := range []time.Duration{10 * time.Millisecond, 2 * time.Minute} {
			t.Run(fmt.Sprint(name, " delay=", delay), func(t *testing.T) {
				s := map[bool]func(*testing.T, ...func(*script)) *script{false: newScript, true: newIdleHostScript}[testCase.isAddressable](t)
				if s.runFor(30 * time.Second); testCase.hasStream {
					s.openStream(nameHost(s.host, idlePattern))
				}
				s.runFor(delay)
				vanished := map[bool]*device{false: s.client, true: s.host}[testCase.isHost]
				vanished.crash(stateSilent)
				s.waitUntil("the routers close the connections", testCase.bound, func() bool { return !s.isConnected(vanished) })
			})
		}
	}
}

// A device with a stream pings every 10 s, so a dial right after the failure is its worst case.
func TestIdleDeviceFailsOverAsFastAsBusyOne(t *testing.T) {
	for name, failed := range map[string][]int{"ingress": {1}, "ingress and standby": {1, 2}} {
		for _, lineLatency := range []time.Duration{0, 20 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " line_latency=", lineLatency), func(t *testing.T) {
				measureFailover := func(hasStream bool, failureAge time.Duration) time.Duration {
					s := newScript(t, func(s *script) {
						s.client = s.addDevice("", 1, 2, 3)
						s.client.lineLatency = lineLatency
					})
					s.expectRequest(2 * time.Second)
					if hasStream {
						s.openStream(idlePattern)
					}
					s.runFor(15 * time.Second)
					for _, p := range s.listRouters(failed...) {
						p.crash(stateSilent)
					}
					s.runFor(failureAge)
					started := s.client.dial("alpha", requestPattern)
					return s.waitUntil("a request is answered", 5*time.Second, func() bool { return started.client.readSize > 0 })
				}
				busyDuration := measureFailover(true, 0)
				// After a long silence the device checks its routers without waiting for a late answer.
				for failureAge, margin := range map[time.Duration]time.Duration{0: 5 * time.Millisecond, 20 * time.Second: -50 * time.Millisecond} {
					idleDuration := measureFailover(false, failureAge)
					if t.Logf("failure_age=%s idle=%s busy=%s", failureAge, idleDuration, busyDuration); idleDuration > busyDuration+margin {
						t.Errorf("expected a difference of at most %s", margin)
					}
				}
			})
		}
	}
}

func TestPeriodicDialerLeavesFailedIngressBeforeItsNextDial(t *testing.T) {
	s := newScript(t)
	for range 2 {
		s.runFor(20 * time.Second)
		s.expectRequest(2 * time.Second)
	}
	s.runFor(15 * time.Second)
	s.findRouter(1).crash(stateSilent)
	s.runFor(25 * time.Second)
	s.expectRequest(80 * time.Millisecond)
	s.runFor(3 * protocol.IdleKeepalive)
	counter := s.countPackets(s.client)
	if s.runFor(5 * time.Minute); counter.packetCount > 5*10 {
		t.Errorf("packet_count=%d in 5 minutes after the last dial, expected those of an idle device", counter.packetCount)
	}
}

func TestIdleDeviceSendsNoEarlyDataToIngressThatHasFailed(t *testing.T) {
	s := newScript(t, func(s *script) {
		s.client.lineLatency = 20 * time.Millisecond
		s.addDevice("alpha", 3, 4)
	})
	s.expectRequest(2 * time.Second)
	s.runFor(protocol.IdleKeepalive)
	s.expectRequest(2 * time.Second)
	s.runFor(15 * time.Second)
	failed := s.findRouter(1)
	failed.crash(stateSilent)
	s.runFor(20 * time.Second)
	s.client.filter = func(conn *connection, sent frame) {
		if conn.peer.owner == failed.process && sent.kind == protocol.FrameChannel && len(sent.payload) >= requestPattern.earlySize {
			t.Error("the early data went to the failed ingress, so no other host could take it")
		}
		conn.queue(sent)
	}
	s.expectRequest(time.Second)
}

func TestIdleDeviceWithNewAddressDials(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.runFor(30 * time.Second)
	s.client.dropConnectionsSilently()
	s.expectRequest(1500 * time.Millisecond)
}

// placeBehindNAT drops each connection of d that has carried nothing for timeout.
func (s *script) placeBehindNAT(d *device, timeout time.Duration) {
	usedAt := map[*connection]clock.Instant{}
	for _, p := range append(s.listProcesses(isRouter), d.process) {
		p.filter = func(conn *connection, sent frame) {
			if conn.owner == d.process || conn.peer.owner == d.process {
				if last, isKnown := usedAt[conn]; isKnown && s.now.Sub(last) >= timeout {
					conn.condition, conn.peer.condition = &condition{cutCount: 1}, &condition{cutCount: 1}
				}
				usedAt[conn], usedAt[conn.peer] = s.now, s.now
			}
			conn.queue(sent)
		}
	}
}

func TestIdleHostStaysReachableBehindNAT(t *testing.T) {
	for timeout, learningDuration := range map[time.Duration]time.Duration{time.Minute: 0, 30 * time.Second: 5 * time.Minute, 15 * time.Second: 10 * time.Minute} {
		t.Run(fmt.Sprint("timeout=", timeout), func(t *testing.T) {
			s := newIdleHostScript(t, func(s *script) { s.host = s.addDevice("alpha", 3, 4) })
			s.placeBehindNAT(s.host, timeout)
			s.runFor(learningDuration)
			attemptCount := s.host.machine.Stats().ConnectionAttempts
			for index := range time.Duration(8) {
				s.runFor(2*time.Minute + index*7*time.Second)
				s.expectHostRequest(s.host, 100*time.Millisecond)
			}
			if count := s.host.machine.Stats().ConnectionAttempts - attemptCount; count > 0 {
				t.Errorf("the host has reconnected %d times, expected never", count)
			}
		})
	}
}

// removeMaxKeepalive makes a Welcome that of v0.4.1, and reports whether sent is one.
func removeMaxKeepalive(sent *frame) (isWelcome bool) {
	message := new(wirev1.EdgeMessage)
	if sent.kind != protocol.FrameMessage || message.UnmarshalVT(sent.payload) != nil || message.GetWelcome() == nil {
		return false
	}
	message.GetWelcome().MaxKeepaliveMs = 0
	sent.payload = encode(message)
	return true
}

// A router of v0.4.1 disconnects a device after protocol.DeviceKeepalive, whatever that announces.
func TestIdleDeviceKeepsKeepaliveOfPreviousRelease(t *testing.T) {
	var pingedAt clock.Instant
	var longestSilence time.Duration
	s := newScript(t, func(s *script) {
		s.client = s.addDevice("", 1)
		s.findRouter(1).filter = func(conn *connection, sent frame) {
			if conn.peer.owner == s.client.process && removeMaxKeepalive(&sent) {
				longestSilence, pingedAt = max(longestSilence, s.now.Sub(cmp.Or(pingedAt, s.now))), s.now
			}
			conn.queue(sent)
		}
	})
	s.expectRequest(time.Second)
	s.runFor(3 * time.Minute)
	if longestSilence = max(longestSilence, s.now.Sub(pingedAt)); longestSilence >= protocol.DeviceKeepalive+protocol.KeepaliveGrace/2 {
		t.Errorf("longest_silence=%s, expected about %s", longestSilence, protocol.DeviceKeepalive)
	}
}
