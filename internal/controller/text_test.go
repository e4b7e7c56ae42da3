package controller_test

import (
	"context"
	"errors"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestInvalidUTF8DoesNotEndAuditStream(t *testing.T) {
	c := startCluster(t, 1)
	c.startNetwork()
	device := testcluster.NewClient(t, c.enroll(&apiv1.Identity{Name: "scanner"}))
	defer device.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	errDelivered, result := errors.New("the denial is delivered"), make(chan error, 1)
	go func() {
		result <- c.Admin.WatchAudit(ctx, func(event *apiv1.AuditEvent) error {
			if event.Target == "echo\uFFFD" {
				return errDelivered
			}
			return nil
		})
	}()
	testcluster.WaitUntil(t, "the audit stream ends", func() bool {
		_, err := device.Dial(ctx, "echo\xff")
		requireCode(t, "dial", err, apierror.PermissionDenied)
		return len(result) > 0
	})
	if err := <-result; !errors.Is(err, errDelivered) {
		t.Errorf("error=%v, expected the denial's event", err)
	}
}
