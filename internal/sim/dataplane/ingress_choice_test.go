package dataplane

import (
	"context"
	"testing"
	"time"

	dialmachine "github.com/wirrin-logistics/holdfast/internal/client"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
)

// Both routers hold the session and its tickets, and a request has failed for want of a controller.
func TestClientLeavesIngressWithNoLinkForRouterWithNoController(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	s.runFor(5 * time.Second)
	s.crashControllers()
	s.runFor(20 * time.Second)
	// No router holds a ticket for beta, which has no host.
	s.client.runStep(func(now clock.Instant) {
		s.client.machine.Dial(now, dialmachine.DialRequest{Service: "beta", Network: endpoint.NetworkTCP}, func(*dialmachine.Channel, error) {})
	})
	s.runFor(20 * time.Second)
	if name := s.client.machine.Router(); name != "router-1" {
		t.Fatalf("the client is at %s, expected that it has stayed at router-1", name)
	}
	s.cut(s.listRouters(1), s.listRouters(5, 6, 7), false)
	s.expectDelivery(opened.client, 2*time.Second)
	s.expectRequest(time.Second)
}

// cutOffTransitRouter leaves router 1 a link to router 5 alone, and that no other. Router 1 is then not isolated.
func (s *script) cutOffTransitRouter() (undo func()) {
	undoEdge := s.cut(s.listRouters(1), s.listRouters(6, 7), false)
	undoTransit := s.cut(s.listRouters(5), s.listRouters(2, 3, 4, 6, 7), false)
	return func() {
		undoEdge()
		undoTransit()
	}
}

func TestClientLeavesIngressWhoseLinkLeadsNowhere(t *testing.T) {
	const bound = 10 * time.Second
	expectShortDials := func(s *script) {
		for startedAt := s.now; ; {
			started := s.client.dial("alpha", pattern{replySize: 1000})
			if s.runFor(time.Second); started.client.hasReadEOF {
				return
			} else if s.now.Sub(startedAt) >= bound {
				s.t.Fatalf("the client is at %s after %s, and no dial has succeeded", s.client.machine.Router(), bound)
			}
			s.client.runStep(func(now clock.Instant) { started.cancel(now, context.DeadlineExceeded) })
		}
	}
	t.Run("dials with a cached ticket", func(t *testing.T) {
		s := newScript(t)
		s.expectRequest(time.Second)
		s.cutOffTransitRouter()
		expectShortDials(s)
	})
	t.Run("the first dials", func(t *testing.T) {
		s := newScript(t)
		s.cutOffTransitRouter()
		s.runFor(time.Minute)
		expectShortDials(s)
	})
	t.Run("a stream with data", func(t *testing.T) {
		s := newScript(t)
		opened := s.openStream(idlePattern)
		s.runFor(2 * time.Second)
		s.cutOffTransitRouter()
		s.expectDelivery(opened.client, bound)
	})
}

func TestClientReturnsToIngressOnlyWithItsPath(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	s.runFor(2 * time.Second)
	heal := s.cutOffTransitRouter()
	s.expectDelivery(opened.client, 10*time.Second)
	for range 60 {
		s.runFor(5 * time.Second)
		s.expectRequest(200 * time.Millisecond)
	}
	heal()
	s.waitUntil("the client is back at router-1", time.Minute, func() bool { return s.client.machine.Router() == "router-1" })
	s.expectDelivery(opened.client, time.Second)
	if stats := s.client.machine.Stats(); stats.IngressChanges != 2 {
		t.Errorf("stats=%+v, expected one move and one return", stats)
	}
}

// The controllers report the host's routers offline, so no other ingress would help.
func TestClientKeepsIngressWhileOnlyHostIsLost(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	for _, lost := range append(s.listRouters(3, 4), s.host.process) {
		lost.crash(stateSilent)
	}
	opened.client.write(100)
	for range 30 {
		s.client.dial("alpha", requestPattern)
		s.runFor(2 * time.Second)
	}
	if stats := s.client.machine.Stats(); stats.IngressChanges != 0 {
		t.Errorf("stats=%+v, expected no change of ingress", stats)
	}
}
