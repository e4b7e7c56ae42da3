package dataplane

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Only a controller without a feed announces the edit, and the survivor has missed it. See journal/bugs/upgrade-denies-permitted-clients.md.
func TestKnownIssueEditOfPreviousReleaseDeniesOtherClientsBesideAStaleSurvivor(t *testing.T) {
	s := newScript(t, func(s *script) {
		s.oracle.hasHistoryGap = true
		s.controllers[0].lacksFeed, s.controllers[1].lacksFeed = true, true
	})
	s.commit(store.Put(&apiv1.Policy{
		Name: "contractors", Action: apiv1.Action_ACTION_DIAL, Identities: selectAny("contractor"), Services: &apiv1.Selector{Names: []string{"alpha"}},
	}))
	s.runFor(3 * time.Second)
	s.expectRequest(time.Second)
	s.controllers[2].isolate()
	s.commit(newDeletion(apiv1.Kind_KIND_POLICY, "contractors"))
	s.runFor(3 * time.Second)
	s.controllers[0].crash(stateExited)
	s.controllers[1].crash(stateExited)
	s.client.crash(stateExited)
	s.client.restart()
	s.runFor(5 * time.Second)
	dialed := s.dialAndWait(s.client, idlePattern)
	s.expectFailure(dialed.dialError != nil, "a client whose own policy is untouched gets error=%v", dialed.dialError)
}
