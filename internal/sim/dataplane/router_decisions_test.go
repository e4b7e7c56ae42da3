package dataplane

import (
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// The owner answers throughout, and knows of the revocation. The host's routers reach no controller.
func TestIngressEndsStreamThatItsOwnerLeavesOpen(t *testing.T) {
	s := newAttributeScript(t)
	revoked, kept := s.openStream(idlePattern), s.dialAndWait(s.clients[1], idlePattern)
	s.cut(s.listRouters(3, 4), s.listProcesses(isController), false)
	for _, c := range s.controllers {
		c.filter = func(conn *connection, sent frame) {
			message := new(wirev1.ControllerMessage)
			if check(message.UnmarshalVT(sent.payload)); message.GetCircuits() != nil {
				message.GetCircuits().Revoke = nil
			}
			if sent.payload = encode(message); message.GetRevoke() == nil {
				conn.queue(sent)
			}
		}
	}
	s.commit(s.removeDialAttribute())
	s.expectReset(healthyRevocationBound, revoked.client, revoked.hosts[0])
	s.expectDelivery(kept.client, time.Second)
}

// Only router 3 hears of the revocation, and no frame of the second stream has passed there.
func TestDenialEndsStreamThatItsEgressHasNotSeen(t *testing.T) {
	s := newScript(t)
	seen := s.openStream(idlePattern)
	s.findRouter(1).filter = func(conn *connection, sent frame) {
		var header protocol.Header
		if _, err := header.Parse(sent.payload); sent.kind != protocol.FrameRouted || err != nil || !header.HasAuthorization() || header.Path.Destination() != 3 {
			conn.queue(sent)
		}
	}
	unseen := s.openStream(idlePattern)
	s.cut(s.listRouters(1, 2, 4), s.listProcesses(isController), false)
	s.revoke(s.getDialPermission())
	s.expectReset(healthyRevocationBound, seen.client, seen.hosts[0], unseen.client, unseen.hosts[0])
}

func TestRoutersServeAndRevokeBesideControllersWithoutFeed(t *testing.T) {
	for _, olderCount := range []int{1, 2, 3} {
		t.Run(fmt.Sprint("older_count=", olderCount), func(t *testing.T) {
			s := newScript(t, func(s *script) {
				// Their answers carry no record of a host.
				s.oracle.hasHistoryGap = true
				for _, c := range s.controllers[:olderCount] {
					c.lacksFeed = true
				}
			})
			opened := s.openStream(idlePattern)
			// With older_count=2 the replicas then stay behind.
			for _, c := range s.controllers[max(2, olderCount):] {
				c.crash(stateExited)
			}
			s.runFor(3 * time.Second)
			s.expectRequest(time.Second)
			s.revoke(s.getDialPermission())
			s.expectReset(healthyRevocationBound, opened.client, opened.hosts[0])
			s.expectRefusal(apierror.PermissionDenied)
			s.grant(s.getDialPermission())
			s.expectRequest(time.Second)
		})
	}
}

// hostInput counts what the host's routers send to it.
type hostInput struct {
	statementCount int
	// earlyOpenCount counts the opens that no attribute statement has preceded.
	earlyOpenCount int
}

func (s *script) observeHostInput() *hostInput {
	input := new(hostInput)
	for _, egress := range s.listRouters(3, 4) {
		egress.filter = func(conn *connection, sent frame) {
			var header protocol.Header
			body, err := header.Parse(sent.payload)
			switch message := new(wirev1.CircuitMessage); {
			case err != nil || sent.kind != protocol.FrameRouted || conn.peer.owner != s.host.process:
			case header.Kind == protocol.KindOpen && input.statementCount == 0:
				input.earlyOpenCount++
			case header.Kind == protocol.KindMessage && message.UnmarshalVT(body) == nil && message.AttributeStatement != nil:
				input.statementCount++
			}
			conn.queue(sent)
		}
	}
	return input
}

// Only the routers of one end hear that the client has lost an attribute, which its token still has.
func TestEitherEndTellsHostOfLostAttribute(t *testing.T) {
	start := func(t *testing.T, uninformedIDs []int) *script {
		s := newAttributeScript(t)
		s.commit(store.Put(s.client.newIdentityWith("green", "red")))
		s.client.crash(stateExited)
		s.client.restart()
		s.expectRequest(time.Second)
		s.runFor(5 * time.Second)
		s.cut(s.listRouters(uninformedIDs...), s.listProcesses(isController), false)
		return s
	}
	for name, uninformedIDs := range map[string][]int{"ingress": {3, 4}, "egress": {1, 2}} {
		t.Run(name+", open stream", func(t *testing.T) {
			s := start(t, uninformedIDs)
			s.openStream(idlePattern)
			input := s.observeHostInput()
			s.commit(store.Put(s.client.newIdentityWith("red")))
			s.waitUntil("the host is told", healthyRevocationBound, func() bool { return input.statementCount > 0 })
		})
		t.Run(name+", first open", func(t *testing.T) {
			s := start(t, uninformedIDs)
			heal := s.cut([]*process{s.client.process}, s.listRouters(1, 2), false)
			// The routers forget the client's connections and accesses.
			s.runFor(2 * time.Minute)
			input := s.observeHostInput()
			s.commit(store.Put(s.client.newIdentityWith("red")))
			s.runFor(time.Second)
			heal()
			if s.expectRequest(recoveryBound); input.earlyOpenCount > 0 {
				t.Errorf("early_open_count=%d, expected that the statement precedes each open", input.earlyOpenCount)
			}
		})
	}
}
