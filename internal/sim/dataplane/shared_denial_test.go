package dataplane

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/client/session"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// grantDuringReply calls start, and grants lost while the reply to its request is held back on the way to receivers. It then calls start again.
func (s *script) grantDuringReply(lost permission, senders, receivers []*process, start func()) {
	undo := s.cut(senders, receivers, true)
	start()
	s.runFor(55 * time.Millisecond)
	s.grant(lost)
	s.runFor(time.Millisecond)
	start()
	s.runFor(5 * time.Millisecond)
	undo()
	s.runFor(2 * time.Second)
}

func TestCallAfterGrantSharesNoEarlierDenial(t *testing.T) {
	for name, isBlock := range map[string]bool{"dial policy": false, "block": true} {
		newDeniedScript := func(t *testing.T) (*script, permission) {
			s := newScript(t)
			s.expectRequest(time.Second)
			lost := s.getDialPermission()
			if isBlock {
				lost = permission{holder: s.client}
			}
			s.withdrawAtLeader(lost)
			s.runFor(2 * time.Second)
			s.expectRefusal(apierror.PermissionDenied)
			s.runFor(2 * time.Second)
			return s, lost
		}
		expectDial := func(s *script, lost permission) {
			var last *transfer
			s.grantDuringReply(lost, s.listRouters(1, 2), []*process{s.client.process}, func() { last = s.client.dial("alpha", requestPattern) })
			if !last.client.hasReadEOF {
				s.t.Errorf("dial after the grant: error = %v, expected a reply", last.dialError)
			}
		}
		t.Run("resolve, "+name, func(t *testing.T) { expectDial(newDeniedScript(t)) })
		if !isBlock {
			continue
		}
		t.Run("login", func(t *testing.T) {
			s, lost := newDeniedScript(t)
			restartProcess(s.client.process)
			s.expectRefusal(apierror.PermissionDenied)
			s.runFor(time.Second)
			expectDial(s, lost)
		})
		t.Run("lookup", func(t *testing.T) {
			s, lost := newDeniedScript(t)
			var errs []error
			s.grantDuringReply(lost, s.listRouters(1, 2), []*process{s.client.process}, func() {
				s.client.runStep(func(now clock.Instant) {
					s.client.machine.Lookup(now, func(_ *session.ServiceList, err error) { errs = append(errs, err) })
				})
			})
			if len(errs) != 2 || !errors.Is(errs[0], apierror.PermissionDenied) || errs[1] != nil {
				t.Errorf("errors=%v, expected a denial before the grant and none after it", errs)
			}
		})
	}
}
