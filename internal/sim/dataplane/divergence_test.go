package dataplane

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (s *script) createService(name string) {
	s.commit(store.Put(&apiv1.Service{Name: name}, permission{apiv1.Action_ACTION_DIAL, s.client, name}.newPolicy(), permission{apiv1.Action_ACTION_BIND, s.host, name}.newPolicy()))
}

// At one index, the first controller creates alpha and the others create kept. Both services get the same ID and the same policies.
func TestRecoveryFromDivergenceEndsDiscardedService(t *testing.T) {
	s := newScript(t)
	s.commit(newDeletion(apiv1.Kind_KIND_POLICY, s.getDialPermission().String()))
	s.commit(newDeletion(apiv1.Kind_KIND_POLICY, permission{apiv1.Action_ACTION_BIND, s.host, "alpha"}.String()))
	s.commit(newDeletion(apiv1.Kind_KIND_SERVICE, "alpha"))
	s.runFor(time.Second)
	heal := s.cut(s.listProcesses(isRouter), s.listProcesses(isController)[1:], false)
	s.controllers[1].isLagging, s.controllers[2].isLagging = true, true
	s.createService("alpha")
	s.runFor(rebindBound)
	opened := s.openStream(idlePattern)

	s.log = s.log[:len(s.log)-1]
	s.createService("kept")
	s.controllers[1].isLagging, s.controllers[2].isLagging = false, false
	s.runFor(time.Second)
	s.forceRecovery(s.controllers[1], s.controllers[2])
	s.clusterEpoch.Id = binary.BigEndian.AppendUint32(s.clusterEpoch.Id, uint32(protocol.DivergenceMarker))
	heal()
	s.expectReset(revocationBound, opened.client, opened.hosts[0])
	s.expectRefusal(apierror.PermissionDenied)

	s.createService("alpha")
	s.runFor(rebindBound)
	s.expectRequest(time.Second)
}

// No history lets the second client dial alpha. The other controllers' history lets it dial kept, which has the same ID.
func TestDivergedPermissionOpensNoOtherService(t *testing.T) {
	var second *device
	s := newScript(t, func(s *script) { second = s.addDevice("", 1, 2) })
	second.crash(stateExited)
	s.commit(newDeletion(apiv1.Kind_KIND_SERVICE, "alpha"))
	s.runFor(time.Second)
	heal := s.cut(s.listProcesses(isRouter), s.listProcesses(isController)[1:], false)
	s.controllers[1].isLagging, s.controllers[2].isLagging = true, true
	s.createService("alpha")
	s.runFor(rebindBound)
	s.expectRequest(time.Second)

	s.log = s.log[:len(s.log)-1]
	s.commit(store.Put(&apiv1.Service{Name: "kept"}, permission{apiv1.Action_ACTION_DIAL, second, "kept"}.newPolicy(), permission{apiv1.Action_ACTION_BIND, s.host, "kept"}.newPolicy()))
	s.controllers[1].isLagging, s.controllers[2].isLagging = false, false
	heal()
	s.runFor(recoveryBound)
	s.cut(s.listProcesses(isRouter), s.listProcesses(isController)[:1], false)
	second.restart()
	s.runFor(5 * time.Second)
	if opened := s.dialAndWait(second, requestPattern); !errors.Is(opened.dialError, apierror.PermissionDenied) {
		t.Fatalf("error = %v, expected PERMISSION_DENIED", opened.dialError)
	}
}

// The first controller's history has alpha, and that of the others has kept with the same ID.
func TestDivergedPermissionKeepsNoStreamOfOtherService(t *testing.T) {
	s := newScript(t)
	s.deleteWithPolicies(apiv1.Kind_KIND_SERVICE, "alpha")
	s.runFor(time.Second)
	heal := s.cut(s.listProcesses(isRouter), s.listProcesses(isController)[1:], false)
	s.controllers[1].isLagging, s.controllers[2].isLagging = true, true
	s.createService("alpha")
	s.runFor(rebindBound)
	opened := s.openStream(idlePattern)

	s.log = s.log[:len(s.log)-1]
	s.createService("kept")
	s.controllers[1].isLagging, s.controllers[2].isLagging = false, false
	heal()
	s.runFor(recoveryBound)
	s.cut(s.listProcesses(isRouter), s.listProcesses(isController)[:1], false)
	// Unlike a deletion, this put is valid in both histories.
	emptied := s.getDialPermission().newPolicy()
	emptied.Services = &apiv1.Selector{AnyOf: []string{"unused"}}
	s.commit(store.Put(emptied))
	s.expectReset(revocationBound, opened.client, opened.hosts[0])
}

// TestDivergedPermissionKeepsNoStreamOfOtherService has the same histories, with an ingress that reaches a controller.
func TestDivergedPermissionKeepsNoStreamAtEgress(t *testing.T) {
	measureResetDelay := func(isDiverged bool) time.Duration {
		s := newScript(t)
		s.deleteWithPolicies(apiv1.Kind_KIND_SERVICE, "alpha")
		s.runFor(time.Second)
		heal := s.cut(s.listProcesses(isRouter), s.listProcesses(isController)[1:], false)
		s.controllers[1].isLagging, s.controllers[2].isLagging = true, true
		s.createService("alpha")
		s.runFor(rebindBound)
		opened := s.openStream(idlePattern)
		s.cut(s.listRouters(1, 2), s.listProcesses(isController), false)

		if isDiverged {
			s.log = s.log[:len(s.log)-1]
			s.createService("kept")
		}
		s.controllers[1].isLagging, s.controllers[2].isLagging = false, false
		heal()
		s.runFor(recoveryBound)
		s.cut(s.listProcesses(isRouter), s.listProcesses(isController)[:1], false)
		s.expectDelivery(opened.client, time.Second)
		emptied := s.getDialPermission().newPolicy()
		emptied.Services = &apiv1.Selector{AnyOf: []string{"unused"}}
		s.commit(store.Put(emptied))
		return s.waitUntil("the stream is reset", 20*time.Minute, func() bool { return opened.hosts[0].err != nil })
	}
	for _, isDiverged := range []bool{false, true} {
		if delay := measureResetDelay(isDiverged); delay > revocationBound {
			t.Errorf("is_diverged=%t: the reset took %s, expected at most %s", isDiverged, delay, revocationBound)
		}
	}
}
