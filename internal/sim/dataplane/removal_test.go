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
