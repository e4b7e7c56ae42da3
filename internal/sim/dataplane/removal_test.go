package dataplane

import (
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// No router holds the client's session when it loses its access.
func TestStaleControllerAdmitsNoDeviceThatWasOffline(t *testing.T) {
	for name, revoke := range map[string]func(s *script){
		"dial policy": definiteRevocations["dial policy"],
		"dial policy after 22,500 other permissions": func(s *script) {
			bulk := &apiv1.Selector{AnyOf: []string{"bulk"}}
			creation := store.Put(&apiv1.Policy{Name: "bulk", Action: apiv1.Action_ACTION_DIAL, Identities: bulk, Services: bulk})
			for index := range 150 {
				name := fmt.Sprint("bulk-", index)
				creation.Puts = append(creation.Puts, store.Put(&apiv1.Identity{Name: name, Attributes: bulk.AnyOf}, &apiv1.Service{Name: name, Attributes: bulk.AnyOf}).Puts...)
			}
			// The policy with the greatest ID takes the place of the client's.
			held := s.getDialPermission()
			creation.Deletes = newDeletion(apiv1.Kind_KIND_POLICY, held.String()).Deletes
			creation.Puts = append(creation.Puts, store.NewObject(&apiv1.Policy{
				Name: "last", Action: held.action, Identities: &apiv1.Selector{Names: []string{s.client.name}}, Services: &apiv1.Selector{Names: []string{held.target}},
			}))
			s.commit(creation)
			s.runFor(3 * time.Second)
			deletion := newDeletion(apiv1.Kind_KIND_POLICY, "bulk")
			deletion.Deletes = append(deletion.Deletes, newDeletion(apiv1.Kind_KIND_POLICY, "last").Deletes...)
			s.recordRevocation(held, s.commit(deletion))
		},
		"deleted before 20,000 others": func(s *script) {
			definiteRevocations["deleted client"](s)
			creation, deletion := new(apiv1.Transaction), new(apiv1.Transaction)
			for index := range 20_000 {
				name := fmt.Sprint("bulk-", index)
				creation.Puts = append(creation.Puts, store.NewObject(&apiv1.Identity{Name: name}))
				deletion.Deletes = append(deletion.Deletes, &apiv1.Reference{Kind: apiv1.Kind_KIND_IDENTITY, Name: name})
			}
			s.commit(creation)
			s.commit(deletion)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			stale := s.getNearestController()
			stale.crash(stateExited)
			s.client.crash(stateExited)
			s.runFor(3 * time.Second)
			revoke(s)
			s.runFor(3 * time.Second)
			s.leaveOnly(stale)
			s.client.restart()
			s.runFor(5 * time.Second)
			s.expectRefusal(nil)
		})
	}
}

func TestDialSucceedsJustAfterItsUnblock(t *testing.T) {
	s := newScript(t)
	for range 5 {
		s.runFor(2100 * time.Millisecond)
		s.block(s.client, s.findLeader())
		s.waitUntil("the block commits", time.Second, func() bool { return s.revocations[permission{holder: s.client}].index != 0 })
		s.grant(permission{holder: s.client})
		s.expectRequest(time.Second)
	}
}

func TestIngressWithNoControllerLearnsOfCloseOnSessionExpiry(t *testing.T) {
	s := newScript(t, func(s *script) { s.limit = 30 * time.Second })
	opened := s.openStream(idlePattern)
	s.cut(s.listRouters(1, 2), s.listProcesses(isController), false)
	s.runFor(2 * time.Second)
	s.commit(store.Put(&apiv1.Service{Name: "alpha", CloseOnSessionExpiry: true}))
	s.waitUntil("the stream ends", s.limit, func() bool { return !opened.client.isOpen() && !opened.hosts[0].isOpen() })
}
