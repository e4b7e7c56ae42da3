package controller_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// The Raft log accepts the write's record and then fails, so the write applies only after a restart.
func TestWriteThatAppliesAfterRestartGetsAnEvent(t *testing.T) {
	c := newCluster(t, 1, bootstrap.Plan{})
	var hasDiskFailed atomic.Bool
	logPath := filepath.Join(c.LoadConfig(0).DataDirectory, "raft.log")
	c.StartController(0, controller.Options{FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if filepath.Dir(operation.Path) != filepath.Dir(logPath) || operation.Kind.ReadOrWrite() != errorfs.OpIsWrite {
			return nil
		}
		if content, _ := os.ReadFile(logPath); bytes.Contains(content, []byte("only-kept-service")) {
			hasDiskFailed.Store(true)
		}
		if hasDiskFailed.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))})
	c.StartControllers()
	c.PutObjects(&apiv1.Service{Name: "pruned"})
	pruning, isOutcomeUnknown := store.Put(&apiv1.Service{Name: "only-kept-service"}), false
	pruning.Prune = true
	c.WaitUntil("the log holds a write of unknown outcome", func() bool {
		isOutcomeUnknown = errors.Is(c.tryApply(pruning), apierror.OutcomeUnknown) || isOutcomeUnknown
		return isOutcomeUnknown && hasDiskFailed.Load()
	})
	c.StopControllers(0)
	c.StartControllers()
	c.PutObjects(&apiv1.Service{Name: "later"})
	c.waitForEvent(&apiv1.AuditFilter{Subject: "later"}, "later")
	listing := testcluster.RetryTransient(c, func(ctx context.Context) (*apiv1.ListResponse, error) {
		return c.Admin.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_SERVICE}})
	})
	if slices.ContainsFunc(listing.Objects, func(object *apiv1.Object) bool { return object.GetService().Name == "pruned" }) {
		t.Fatalf("services = %v, expected that the write has applied", listing.Objects)
	}
	c.WaitUntil("an event names the service that the write deleted", func() bool {
		listed, _ := c.Admin.ListEvents(t.Context(), &apiv1.AuditFilter{Subject: "pruned"})
		return slices.ContainsFunc(listed.GetEvents(), func(event *apiv1.AuditEvent) bool { return strings.Contains(event.Target, "delete service pruned") })
	})
}
