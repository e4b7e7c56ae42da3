package dataplane

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// The client keeps its offer, whose listener the ingress no longer knows.
func TestDialsFollowRepeatedRestartsOfHost(t *testing.T) {
	s := newAddressableScript(t, func(s *script) { s.addDevice("", 1, 2) })
	other := s.clients[len(s.clients)-1]
	for delay := time.Duration(0); delay < 3*time.Minute; delay = 2*delay + 20*time.Millisecond {
		s.openStream(nameHost(s.host, idlePattern))
		s.host.crash(stateExited)
		s.host.checkpoint = nil
		s.host.restart()
		s.waitUntil("the host has bound", 5*time.Second, func() bool { return s.host.listener != nil })
		if started := s.dialAndWait(other, nameHost(s.host, pattern{})); started.dialError != nil {
			t.Fatalf("dial of the other client: %v", started.dialError)
		}
		s.runFor(delay)
		s.expectHostRequest(s.host, time.Second)
	}
}

func TestCallerWithoutPermissionLearnsNothingWithoutControllers(t *testing.T) {
	s := newAddressableScript(t, func(s *script) { s.addDevice("alpha", 1, 2) })
	s.expectHostRequest(s.host, time.Second)
	s.revoke(s.getDialPermission())
	s.runFor(2 * time.Second)
	s.crashControllers()
	s.runFor(10 * time.Second)
	expected := s.dialAndWait(s.client, pattern{hostName: "nobody"}).dialError
	for _, host := range s.hosts {
		if err := s.dialAndWait(s.client, nameHost(host, pattern{})).dialError; err == nil || apierror.CodeOf(err) != apierror.CodeOf(expected) {
			t.Errorf("dial of %s: error = %v, expected %v", host.name, err, expected)
		}
	}
}

func TestIngressStopsLocatingHostAfterFailedDial(t *testing.T) {
	s := newIdleHostScript(t)
	s.host.crash(stateExited)
	s.expectPromptFailure(s.host.name, apierror.NoTerminator, "is offline")
	s.runFor(2 * time.Second)
	requestCount := 0
	for _, r := range s.routers {
		r.filter = func(conn *connection, sent frame) {
			message := new(wirev1.RouterMessage)
			if conn.peer.owner.controller != nil && sent.kind == protocol.FrameMessage && message.UnmarshalVT(sent.payload) == nil {
				requestCount += len(message.GetTickets().GetHosts())
			}
			conn.queue(sent)
		}
	}
	if s.runFor(time.Minute); requestCount > 3 {
		t.Errorf("request_count=%d for a host that nothing waits for, expected at most 3", requestCount)
	}
}
