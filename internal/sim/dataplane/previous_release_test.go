package dataplane

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Only the minority has the feed. The routers start after the revocation, so no controller without a feed names it to them.
func TestStartedRouterObeysMajorityWithoutFeed(t *testing.T) {
	for name, revoke := range definiteRevocations {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, func(s *script) {
				s.oracle.hasHistoryGap = true
				s.controllers[0].lacksFeed, s.controllers[1].lacksFeed = true, true
			})
			s.expectRequest(time.Second)
			s.controllers[2].isolate()
			s.runFor(10 * time.Second)
			edges := s.listRouters(1, 2, 3, 4)
			for _, stopped := range edges {
				stopped.crash(stateExited)
			}
			revoke(s)
			for _, started := range edges {
				started.restart()
			}
			s.runFor(recoveryBound)
			s.expectRefusal(nil)
		})
	}
}

// Only controllers without a feed announce the edit, and the survivor has missed it.
func TestEditOfPreviousReleaseDeniesOnlyItsClientsBesideAStaleSurvivor(t *testing.T) {
	for name, services := range map[string]*apiv1.Selector{"one service": {Names: []string{"alpha"}}, "all services": {All: true}} {
		t.Run(name, func(t *testing.T) {
			var contractor *device
			s := newScript(t, func(s *script) {
				s.oracle.hasHistoryGap = true
				s.controllers[0].lacksFeed, s.controllers[1].lacksFeed = true, true
				contractor = s.addDevice("", 1, 2)
			})
			s.commit(store.Put(contractor.newIdentityWith("contractor"), &apiv1.Policy{
				Name: "contractors", Action: apiv1.Action_ACTION_DIAL, Identities: selectAny("contractor"), Services: services,
			}))
			s.revoke(permission{apiv1.Action_ACTION_DIAL, contractor, "alpha"})
			s.runFor(3 * time.Second)
			s.expectRequest(time.Second)
			s.controllers[2].isolate()
			s.commit(newDeletion(apiv1.Kind_KIND_POLICY, "contractors"))
			s.runFor(3 * time.Second)
			for _, stopped := range []*process{s.controllers[0].process, s.controllers[1].process, s.client.process} {
				stopped.crash(stateExited)
			}
			s.client.restart()
			s.runFor(5 * time.Second)
			s.expectRequest(time.Second)
			s.client = contractor
			s.expectRefusal(apierror.PermissionDenied)
		})
	}
}
