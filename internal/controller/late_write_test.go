package controller_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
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

// The proposer's disk stalls, so it never applies the write and saves nothing about it. Then that disk is lost.
func TestLateWriteOfLostProposerGetsAnEvent(t *testing.T) {
	c := newCluster(t, 3, bootstrap.Plan{})
	var diskGate sync.RWMutex
	c.StartController(0, controller.Options{FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite {
			diskGate.RLock()
			defer diskGate.RUnlock()
		}
		return nil
	}))})
	c.StartControllers()
	c.PutObjects(&apiv1.Service{Name: "pruned"})
	pruning := store.Put(&apiv1.Service{Name: "kept"})
	pruning.Prune = true
	proposer, witness := c.connect(c.Plan.Admin, 0), c.connect(c.Plan.Admin, 1)
	diskGate.Lock()
	defer diskGate.Unlock()
	if _, err := proposer.Apply(t.Context(), &apiv1.ApplyRequest{RequestId: "late", Transaction: pruning}); !errors.Is(err, apierror.OutcomeUnknown) {
		t.Fatalf("error = %v, expected OUTCOME_UNKNOWN", err)
	}
	c.StopControllers(0)
	c.WaitUntil("the write has applied", func() bool {
		_, err := witness.List(t.Context(), &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_SERVICE}, Name: "kept"})
		return err == nil
	})
	events := c.listWriteEvents(&apiv1.AuditFilter{Subject: "kept"})
	if len(events) != 1 || events[0].Target != "put service kept, delete service pruned, prune" || events[0].Actor != "admin" || events[0].Detail != "request_id=late" {
		t.Errorf("events = %v, expected one with the changes, the actor and the request ID", events)
	}
}

func (c *testCluster) listWriteEvents(filter *apiv1.AuditFilter) []*apiv1.AuditEvent {
	filter.Types = []string{"write"}
	return testcluster.RetryTransient(c, func(ctx context.Context) (*apiv1.ListEventsResponse, error) { return c.Admin.ListEvents(ctx, filter) }).Events
}

func TestPagesOfEventsHoldEachWriteOnce(t *testing.T) {
	c := startCluster(t, 3)
	c.PutObjects(&apiv1.Service{Name: "first"})
	lastIndex := c.PutObjects(&apiv1.Service{Name: "second"}).Index
	c.WaitForControllers("all controllers have applied the writes", func(running *controller.Controller) bool { return running.Status().Index >= lastIndex })
	newest := c.listWriteEvents(&apiv1.AuditFilter{Limit: 1})[0]
	before := &apiv1.EventCursor{TimeMs: newest.TimeMs, Sequence: newest.Sequence, Controller: newest.Controller}
	if older := c.listWriteEvents(&apiv1.AuditFilter{Limit: 1, Before: before})[0]; newest.Index != lastIndex || older.Index == lastIndex {
		t.Errorf("pages = %v and %v, expected the write at index=%d and an earlier one", newest, older, lastIndex)
	}
}

func TestReplayRecordsOnlyTheWritesThatTheAccessLogLacks(t *testing.T) {
	c := newCluster(t, 1, bootstrap.Plan{})
	config := c.LoadConfig(0)
	config.AuditFile = filepath.Join(t.TempDir(), "audit.jsonl")
	countLines := func(name string) int {
		return bytes.Count(must(os.ReadFile(config.AuditFile)), []byte(`"put service `+name+`"`))
	}
	startAndPut := func(name string) {
		c.StartController(0, controller.Options{Config: config})
		c.PutObjects(&apiv1.Service{Name: name})
	}
	startAndPut("recorded")
	c.StopControllers(0)
	accessLog, savedCopy := filepath.Join(config.DataDirectory, "access-log"), filepath.Join(t.TempDir(), "copy")
	requireCode(t, "copy the access log", os.CopyFS(savedCopy, os.DirFS(accessLog)), 0)
	startAndPut("lost")
	c.StopControllers(0)
	requireCode(t, "restore the copy", errors.Join(os.RemoveAll(accessLog), os.Rename(savedCopy, accessLog)), 0)
	startAndPut("later")
	c.waitForEvent(&apiv1.AuditFilter{Subject: "lost"}, "put service lost")
	c.StopControllers(0)
	if count := countLines("recorded"); count != 1 {
		t.Errorf("audit_file has count=%d lines of a write that was replayed twice, expected 1", count)
	}
}

// restartWithoutHistory does to a controller what `controller convert --join` does, and waits until it has caught up.
func (c *testCluster) restartWithoutHistory(index int) {
	c.StopControllers(index)
	config := c.LoadConfig(index)
	history := must(consensus.OpenHistory(nil, config.DataDirectory, must(pki.LoadCredentials(config.CredentialsFile))))
	requireCode(c.TB, "discard the history", errors.Join(history.Discard(), history.Close()), 0)
	c.StartControllers()
}

func TestControllerThatJoinsAConversionReportsNoGap(t *testing.T) {
	c := startCluster(t, 3)
	c.PutObjects(&apiv1.Service{Name: "earlier"})
	c.restartWithoutHistory(2)
	c.WaitForControllers("every controller has quorum", func(running *controller.Controller) bool { return running.Lease().Quorum })
	// The controller looks for an old disk four times a second.
	time.Sleep(time.Second)
	listed := testcluster.RetryTransient(c, func(ctx context.Context) (*apiv1.ListEventsResponse, error) {
		return c.connect(c.Plan.Admin, 2).ListEvents(ctx, &apiv1.AuditFilter{})
	})
	if len(listed.Gaps) > 0 {
		t.Errorf("gaps = %q, expected none, because the access log was kept", listed.Gaps)
	}
}

func TestFollowedAuditOmitsEarlierWritesThatAControllerCatchesUpOn(t *testing.T) {
	c := startCluster(t, 3)
	index := c.PutObjects(&apiv1.Service{Name: "earlier"}).Index
	c.WaitForControllers("all controllers have applied the write", func(running *controller.Controller) bool { return running.Status().Index >= index })
	// A reader dates its start too early by the delay of the first answer.
	time.Sleep(2 * time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
	defer cancel()
	events, isFollowing := make(chan *apiv1.AuditEvent, 1024), make(chan struct{})
	announceStart := sync.OnceFunc(func() { close(isFollowing) })
	go func() {
		defer close(events)
		defer announceStart()
		_ = c.connect(c.Plan.Admin, 2).ReadAudit(ctx, &apiv1.ReadAuditRequest{Follow: true}, apiclient.AuditHandlers{
			HandleEvents: func(batch []*apiv1.AuditEvent) error {
				announceStart()
				for _, event := range batch {
					events <- event
				}
				return nil
			},
		})
	}()
	<-isFollowing
	c.restartWithoutHistory(2)
	c.PutObjects(&apiv1.Service{Name: "later"})
	for event := range events {
		switch event.Target {
		case "put service earlier":
			t.Errorf("event = %v, expected only writes that follow the start of the reader", event)
		case "put service later":
			return
		}
	}
	t.Error("the reader has ended without the later write")
}
