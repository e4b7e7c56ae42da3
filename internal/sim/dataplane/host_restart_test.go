package dataplane

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// successionBound is how long after its start a host serves again with no controller.
const successionBound = 5 * time.Second

func (s *script) restartHost(state processState) {
	s.host.crash(state)
	s.runFor(time.Second)
	s.host.restart()
	s.runFor(successionBound)
}

func TestRestartedHostServesWithNoController(t *testing.T) {
	for name, arrange := range map[string]func(s *script){
		"after an exit":        func(s *script) { s.restartHost(stateExited) },
		"after a silent crash": func(s *script) { s.restartHost(stateSilent); s.runFor(protocol.CloseTimeout) },
		"with its routers":     func(s *script) { s.restartRouters(3, 4); s.restartHost(stateExited) },
		"with the client's":    func(s *script) { s.restartHost(stateExited); s.restartRouters(1, 2) },
		"after a long stop":    func(s *script) { s.host.crash(stateExited); s.runFor(time.Minute); s.restartHost(stateExited) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.expectRequest(time.Second)
			s.startFullOutage()
			for range 3 {
				arrange(s)
				s.openStream(idlePattern)
				s.expectRequest(time.Second)
			}
		})
	}
}

// The client's router has never used the listener, so no egress tells it of the restart. Early data would go to the predecessor.
func TestFirstDialFindsRestartedHostWithNoController(t *testing.T) {
	s := newScript(t, addBetaHost)
	s.client.dial("beta", requestPattern)
	s.startFullOutage()
	s.restartHost(stateExited)
	if opened := s.openStream(idlePattern); opened.dialedAt.Sub(opened.startedAt) > time.Second {
		t.Errorf("the dial took %s, expected at most 1s", opened.dialedAt.Sub(opened.startedAt))
	}
	s.expectRequest(time.Second)
}

// A controller signs the new binding, and the ingress reaches none that hears the egress.
func TestIngressFindsSuccessorThatOnlyOtherControllersList(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.cutNearestController(3, 4)
	s.cut(s.listRouters(1, 2), []*process{s.controllers[0].process, s.controllers[2].process}, false)
	s.runFor(10 * time.Second)
	s.restartHost(stateExited)
	s.expectRequest(time.Second)
}

func TestControllerListsSuccessorOnItsReturn(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.startFullOutage()
	s.restartHost(stateExited)
	opened := s.openStream(idlePattern)
	for _, c := range s.controllers {
		c.restart()
	}
	s.runFor(protocol.KeySetLifetime + time.Minute)
	s.expectDelivery(opened.client, time.Second)
	s.expectRequest(time.Second)
}

func TestRestartedHostNeedsControllerWithoutUsableCheckpoint(t *testing.T) {
	for name, spoil := range map[string]func(s *script){
		"reboot":                 func(s *script) { s.host.checkpoint.Trust.BootId += "-earlier" },
		"no file":                func(s *script) { s.host.checkpoint = nil },
		"expired":                func(s *script) { s.host.checkpoint.Trust.BootTimeNs -= int64(protocol.KeySetLifetime) },
		"another host's binding": func(s *script) { s.host.checkpoint.Binding = s.hosts[1].checkpoint.Binding },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, func(s *script) { s.addDevice("alpha", 3, 4) })
			s.expectRequest(time.Second)
			s.startFullOutage()
			s.hosts[1].crash(stateExited)
			s.host.crash(stateExited)
			spoil(s)
			s.restartHost(stateExited)
			s.expectRefusal(nil)
			if s.host.listener != nil {
				t.Error("the host has bound")
			}
		})
	}
}

// The host is down during the withdrawal, so its checkpoint does not show it.
func TestRestartedHostRegainsNoWithdrawnBind(t *testing.T) {
	for name, withdraw := range map[string]func(s *script){
		"policy": func(s *script) { s.revoke(permission{apiv1.Action_ACTION_BIND, s.host, "alpha"}) },
		"block":  func(s *script) { s.blockWithoutQuorum(s.host) },
	} {
		for informedName, uninformed := range map[string][]int{"egress": {1, 2}, "ingress": {3, 4}} {
			t.Run(name+" known to the "+informedName, func(t *testing.T) {
				s := newScript(t)
				s.expectRequest(time.Second)
				s.runFor(5 * time.Second)
				s.cut(s.listRouters(uninformed...), s.listProcesses(isController), false)
				s.host.crash(stateSilent)
				withdraw(s)
				s.startFullOutage()
				s.restartHost(stateExited)
				s.expectRefusal(nil)
			})
		}
	}
}

func TestRevokedHostRemovesItsCheckpoint(t *testing.T) {
	s := newScript(t)
	if s.expectRequest(time.Second); s.host.checkpoint == nil {
		t.Fatal("a bound host has no checkpoint")
	}
	s.revoke(permission{apiv1.Action_ACTION_BIND, s.host, "alpha"})
	if s.runFor(revocationBound); s.host.checkpoint != nil {
		t.Errorf("checkpoint=%v, expected none", s.host.checkpoint)
	}
}

// The nearest controller is gone, so the ticket would arrive only after the cut.
func TestSiteReachesHostThatRestartedAtCut(t *testing.T) {
	if _, err := dialAfterCutAtBind(t, func(s *script) { s.getNearestController().crash(stateExited) }); err != nil {
		t.Errorf("dial: error = %v, expected the host at the client's router", err)
	}
}

// The client's requests lack accepts_successors, as those of v0.4.1 do.
func TestClientOfPreviousReleaseGetsNoSuccessor(t *testing.T) {
	var other *device
	s := newScript(t, func(s *script) { other = s.addDevice("alpha", 3, 4) })
	s.client.filter = func(conn *connection, sent frame) {
		if message := new(wirev1.DeviceMessage); sent.kind == protocol.FrameMessage && message.UnmarshalVT(sent.payload) == nil && message.GetResolve() != nil {
			message.GetResolve().AcceptsSuccessors = false
			sent.payload = encode(message)
		}
		conn.queue(sent)
	}
	s.expectRequests(10, time.Second)
	s.startFullOutage()
	s.restartHost(stateExited)
	for range 20 {
		if owner := s.openStream(idlePattern).hosts[0].owner; owner != other {
			t.Fatalf("%s accepted a stream, expected %s", owner.name, other.name)
		}
	}
	other.crash(stateExited)
	s.runFor(time.Second)
	s.expectRefusal(nil)
}

// The egress keeps an open with early data, and repeats it to the next process under that one's binding.
func TestRestartedHostAcceptsNoReplayedOpen(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.startFullOutage()
	// A new handshake makes the captured open complete in itself.
	s.restartHost(stateExited)
	var opens []frame
	for _, egress := range s.listRouters(3, 4) {
		egress.filter = func(conn *connection, sent frame) {
			var header protocol.Header
			if _, err := header.Parse(sent.payload); err == nil && sent.kind == protocol.FrameRouted && header.Kind == protocol.KindOpen {
				opens = append(opens, sent)
			}
			conn.queue(sent)
		}
	}
	delivered := s.client.dial("alpha", requestPattern)
	s.waitUntil("the request is answered", time.Second, func() bool { return delivered.client.hasReadEOF })
	captured := opens
	s.restartHost(stateExited)
	s.expectRequest(time.Second)
	var latest protocol.Header
	must(latest.Parse(opens[len(opens)-1].payload))
	for _, replayed := range captured {
		var header protocol.Header
		body := must(header.Parse(replayed.payload))
		header.Binding, header.Sequence = latest.Binding, header.Sequence+1<<20
		for _, conn := range s.host.connections {
			conn.peer.queue(frame{kind: protocol.FrameRouted, payload: append(header.Append(nil), body...)})
		}
	}
	if s.runFor(time.Second); len(captured) == 0 || len(delivered.hosts) != 1 {
		t.Errorf("accept_count=%d after replay_count=%d, expected 1 and some replays", len(delivered.hosts), len(captured))
	}
}

// The client's routers offer their own handshake key as the successor of a genuine statement.
func TestClientRefusesSuccessorThatHostHasNotSigned(t *testing.T) {
	for name, selectProof := range map[string]func(s *script, binding ids.Binding, handshakeKey, genuine []byte) []byte{
		"the router's signature": func(s *script, binding ids.Binding, handshakeKey, _ []byte) []byte {
			credentials := s.findRouter(1).credentials
			return token.SignListener(credentials.Key, credentials.ClusterID, "alpha", binding, handshakeKey)
		},
		"the host's signature of another key": func(_ *script, _ ids.Binding, _, genuine []byte) []byte { return genuine },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.expectRequest(time.Second)
			s.startFullOutage()
			key := secure.GenerateListenerKey()
			forgeSuccessors := func(conn *connection, sent frame) {
				if message := new(wirev1.EdgeMessage); conn.peer.owner == s.client.process && sent.kind == protocol.FrameMessage {
					check(message.UnmarshalVT(sent.payload))
					for _, offered := range message.GetOffer().GetListeners() {
						_, statement := parseStatement(offered.Statement)
						binding := protocol.DeriveBinding(statement.HostKey, key.PublicBytes())
						proof := selectProof(s, binding, key.PublicBytes(), offered.Successor.GetProof())
						s.counts["forged successors"]++
						offered.Binding, offered.Successor = uint64(binding), &wirev1.Successor{HandshakeKey: key.PublicBytes(), Proof: proof}
					}
					sent.payload = encode(message)
				}
				conn.queue(sent)
			}
			for _, ingress := range s.listRouters(1, 2) {
				ingress.filter = forgeSuccessors
			}
			s.restartHost(stateExited)
			s.client.filter = func(conn *connection, sent frame) {
				var header protocol.ChannelHeader
				var envelope secure.Envelope
				if segment, err := header.Parse(sent.payload); err == nil && sent.kind == protocol.FrameChannel && envelope.Parse(segment) == nil {
					if _, err := key.OpenHello(envelope.Stream.Session, envelope.Handshake); err == nil {
						t.Error("the client has encrypted an open to the router's key")
					}
				}
				conn.queue(sent)
			}
			if s.expectRefusal(nil); s.counts["forged successors"] == 0 {
				t.Error("no successor was forged")
			}
		})
	}
}
