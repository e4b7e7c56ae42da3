package dataplane

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// The late login's token lists alpha, and the client's own does not. A router that kept the former would never ask for a grant.
func TestAbandonedLoginDoesNotReplacePresentedToken(t *testing.T) {
	s := newScript(t)
	s.revoke(s.getDialPermission())
	s.runFor(time.Second)
	s.findRouter(1).filter = func(conn *connection, sent frame) {
		message := new(wirev1.RouterMessage)
		if conn.peer.owner.controller != nil && message.UnmarshalVT(sent.payload) == nil && message.GetLogin() != nil {
			s.schedule(2*time.Second, func() { conn.queue(sent) })
		} else {
			conn.queue(sent)
		}
	}
	s.client.runStep(func(now clock.Instant) { s.client.machine.Connect(now, func(error) {}) })
	for _, name := range []string{"router-2", "router-1"} {
		s.runFor(500 * time.Millisecond)
		s.client.runStep(func(now clock.Instant) { s.client.machine.Roam(now, name, func(error) {}) })
	}
	s.grant(s.getDialPermission())
	s.runFor(3 * time.Second)
	s.expectRequest(time.Second)
}

// The answers to the probes of an outage must not count as round trips.
func TestTakeoverAfterOutageIsFast(t *testing.T) {
	s := newScript(t)
	s.openStream(idlePattern)
	heal := s.cut(s.listRouters(1), s.listProcesses(isController), false)
	s.runFor(4 * time.Second)
	heal()
	s.runFor(time.Second)
	ingress := s.findRouter(1)
	owner := ingress.records.owner
	s.controllers[owner-1].crash(stateSilent)
	s.waitUntil("another controller owns the circuit", 2*time.Second, func() bool { return ingress.records.owner != owner })
}
