package dataplane

import (
	"errors"
	"testing"
	"time"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
)

func TestRefusedDialTriesHostThatStartedAfterItsOffer(t *testing.T) {
	var second *device
	s := newScript(t, func(s *script) { second = s.addDevice("alpha", 3, 4) })
	second.crash(stateExited)
	s.runFor(20 * time.Second)
	s.expectRequest(time.Second)
	second.restart()
	s.runFor(time.Second)
	s.host.rejectionRate = 1
	s.openStream(pattern{failsOnRefusal: true})

	second.rejectionRate = 1
	if refused := s.dialAndWait(s.client, pattern{failsOnRefusal: true}); !errors.Is(refused.dialError, apierror.Rejected) || s.now.Sub(refused.startedAt) > time.Second {
		t.Errorf("error=%v after %s, expected REJECTED within 1 s", refused.dialError, s.now.Sub(refused.startedAt))
	}
}

func TestIdleTicketGainsRestartedHost(t *testing.T) {
	var local *device
	s := newScript(t, func(s *script) { local = s.addDevice("alpha", 1, 2) })
	s.expectRequest(time.Second)
	s.runFor(90 * time.Second)
	local.crash(stateExited)
	local.restart()
	s.runFor(10 * time.Second)
	s.partition(s.listRouters(1, 2)...)
	s.runFor(5 * time.Second)
	s.expectRequest(2 * time.Second)
}

func TestLaggingSurvivorsRankNewHost(t *testing.T) {
	var preferred *device
	s := newScript(t, func(s *script) { preferred = s.addDevice("alpha", 3, 4) })
	preferred.crash(stateExited)
	s.commit(store.Put(&apiv1.HostSettings{Service: "alpha", Host: s.host.name, Precedence: apiv1.Precedence_PRECEDENCE_STANDBY}))
	s.runFor(10 * time.Second)
	s.controllers[1].isLagging, s.controllers[2].isLagging = true, true
	s.commit(store.Put(&apiv1.Identity{Name: "unrelated"}))
	s.runFor(6 * time.Second)
	s.expectRequest(time.Second)
	s.controllers[0].crash(stateExited)
	preferred.restart()
	s.runFor(10 * time.Second)
	for range 10 {
		if owner := s.openStream(requestPattern).hosts[0].owner; owner != preferred {
			t.Fatalf("%s accepted a stream, expected %s", owner.name, preferred.name)
		}
	}
}
