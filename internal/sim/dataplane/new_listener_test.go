package dataplane

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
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
