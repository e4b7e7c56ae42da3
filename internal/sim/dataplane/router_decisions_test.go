package dataplane

import (
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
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
