package dataplane

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// recreateService creates alpha with a new ID, and its policies, after deleteWithPolicies.
func (s *script) recreateService() {
	bind := permission{apiv1.Action_ACTION_BIND, s.host, "alpha"}
	s.commit(store.Put(&apiv1.Service{Name: "alpha"}, s.getDialPermission().newPolicy(), bind.newPolicy()))
}

// Router 4 holds the listener under the ID of the deleted service until the partition ends.
func TestDeletedServiceResetsNoStreamOfItsSuccessor(t *testing.T) {
	s := newScript(t, addClients(1))
	s.expectRequest(time.Second)
	endIsolation := s.controllers[2].isolate()
	endCut := s.cut(s.listRouters(4), s.listProcesses(isController)[:2], false)
	s.runFor(8 * time.Second)
	s.deleteWithPolicies(apiv1.Kind_KIND_SERVICE, "alpha")
	s.runFor(2 * time.Second)
	s.recreateService()
	s.runFor(8 * time.Second)
	opened := s.openStream(idlePattern)
	s.block(s.clients[1], s.findLeader())
	s.runFor(2 * time.Second)
	endIsolation()
	endCut()
	s.runFor(20 * time.Second)
	s.expectDelivery(opened.client, time.Second)
	if routers := s.host.listener.Routers(); len(routers) != 2 {
		t.Errorf("routers=%v, expected both", routers)
	}
}

func TestStandbyRegainsSessionAfterUnblock(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.runFor(5 * time.Second)
	s.block(s.client, s.findLeader())
	s.runFor(3 * time.Second)
	s.grant(permission{holder: s.client})
	s.runFor(5 * time.Second)
	s.expectRequest(time.Second)
	s.crashControllers()
	s.runFor(5 * time.Second)
	s.findRouter(1).crash(stateExited)
	s.expectRequest(2 * time.Second)
}

func TestDialWaitsForHostThatIsPermittedAgain(t *testing.T) {
	for name, revokeHost := range map[string]func(s *script) (restore func()){
		"bind policy": func(s *script) func() {
			bind := permission{apiv1.Action_ACTION_BIND, s.host, "alpha"}
			s.revoke(bind)
			return func() { s.grant(bind) }
		},
		"block": func(s *script) func() {
			s.block(s.host, s.findLeader())
			return func() { s.grant(permission{holder: s.host}) }
		},
		"deleted service": func(s *script) func() {
			s.deleteWithPolicies(apiv1.Kind_KIND_SERVICE, "alpha")
			return s.recreateService
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			// The grants fall on different times between two statuses.
			for index := range 10 {
				s.expectRequest(time.Second)
				restore := revokeHost(s)
				s.runFor(30*time.Second + time.Duration(index)*70*time.Millisecond)
				restore()
				s.runFor(time.Millisecond)
				s.openStream(requestPattern)
				s.runFor(5 * time.Second)
			}
		})
	}
}

func TestDialWaitsOnlyAfterGrantToRevokedHost(t *testing.T) {
	s := newScript(t)
	expectImmediateRefusal := func() {
		t.Helper()
		s.editServiceAt(0)
		startedAt := s.now
		if s.expectRefusal(apierror.NoTerminator); s.now.Sub(startedAt) > time.Second {
			t.Errorf("the dial failed after %s, expected at most 1s", s.now.Sub(startedAt))
		}
	}
	bind := permission{apiv1.Action_ACTION_BIND, s.host, "alpha"}
	s.expectRequest(time.Second)
	s.revoke(bind)
	s.runFor(15 * time.Second)
	expectImmediateRefusal()
	s.host.crash(stateExited)
	s.grant(bind)
	s.runFor(11 * time.Second)
	expectImmediateRefusal()
}

// Router 4 holds the listener under the ID of the deleted service, and is then the only one to hear of the revocation.
func TestHostOfRecreatedServiceIsRevokedThroughOutdatedRouter(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.controllers[2].isolate()
	majority := s.listProcesses(isController)[:2]
	endCut := s.cut(s.listRouters(4), majority, false)
	s.runFor(8 * time.Second)
	s.deleteWithPolicies(apiv1.Kind_KIND_SERVICE, "alpha")
	s.runFor(2 * time.Second)
	s.recreateService()
	s.runFor(8 * time.Second)
	opened := s.openStream(idlePattern)
	s.cut(s.listRouters(1, 2, 3), majority, false)
	s.revoke(permission{apiv1.Action_ACTION_BIND, s.host, "alpha"})
	endCut()
	s.expectReset(10*time.Second, opened.client)
}

// countFailedDialsAfterRestarts dials 10 times just after restore, and restarts every controller between revoke and restore.
func (s *script) countFailedDialsAfterRestarts(revoke, restore func()) (failureCount int) {
	// The grants fall on different times between two statuses.
	for index := range 10 {
		s.expectRequest(time.Second)
		s.commit(s.findLeader().gateway.BuildRecordBatch(10))
		revoke()
		for _, restarted := range s.controllers {
			s.runFor(10 * time.Second)
			restarted.crash(stateExited)
			restarted.restart()
		}
		s.runFor(30*time.Second + time.Duration(index)*70*time.Millisecond)
		restore()
		s.runFor(time.Millisecond)
		if errors.Is(s.dialAndWait(s.client, requestPattern).dialError, apierror.NoTerminator) {
			failureCount++
		}
		s.runFor(5 * time.Second)
	}
	return failureCount
}

func TestRestartedControllerKnowsRevokedHost(t *testing.T) {
	s := newScript(t)
	bind := permission{apiv1.Action_ACTION_BIND, s.host, "alpha"}
	if count := s.countFailedDialsAfterRestarts(func() { s.revoke(bind) }, func() { s.grant(bind) }); count > 0 {
		t.Errorf("failure_count=%d of 10 dials just after a host's new grant, expected 0", count)
	}
	if count := s.countFailedDialsAfterRestarts(func() { s.block(s.host, s.findLeader()) }, func() { s.grant(permission{holder: s.host}) }); count > 0 {
		t.Errorf("failure_count=%d of 10 dials just after a host's unblock, expected 0", count)
	}
}

// See journal/bugs/permitted-host-waits-for-backoff.md.
func TestKnownIssueRestartedControllerForgetsHostOfDeletedService(t *testing.T) {
	s := newScript(t)
	count := s.countFailedDialsAfterRestarts(func() { s.deleteWithPolicies(apiv1.Kind_KIND_SERVICE, "alpha") }, s.recreateService)
	s.expectFailure(count > 0, "failure_count=%d of 10 dials just after a service's recreation get NO_TERMINATOR from a controller that has restarted since its deletion", count)
}
