package dataplane

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi"
)

func (c *controller) recordFailedDial(event routerapi.AuditEvent) {
	if errors.Is(event.Err, apierror.NoPath) || errors.Is(event.Err, apierror.NoTerminator) {
		c.failedDials = append(c.failedDials, event)
	}
}

// The controllers still hear the host's routers, so only the client knows that its dials fail.
func TestDialsOfUnreachableHostAreLoggedOnce(t *testing.T) {
	s := newScript(t)
	s.dialAndWait(s.client, requestPattern)
	s.host.pause()
	for range 5 {
		failed := s.client.dial("alpha", requestPattern)
		s.runFor(time.Second)
		s.client.runStep(func(now clock.Instant) { failed.cancel(now, context.DeadlineExceeded) })
	}
	s.runFor(time.Second)
	var events []routerapi.AuditEvent
	for _, each := range s.listProcesses(isController) {
		events = append(events, each.controller.failedDials...)
	}
	if len(events) != 1 || events[0].Service != "alpha" || events[0].Identity == "" {
		t.Errorf("events = %+v, expected one failed dial of alpha", events)
	}
}
