package controller_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc/oidctest"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestFollowedAuditReadsEveryNewEventOfUnknownMember(t *testing.T) {
	c := startCluster(t, 3)
	credentials := must(pki.LoadCredentials(c.Files.AdminIdentity))
	credentials.Controllers = []string{c.DescribeMember(0).Address}
	reader, writer := c.connect(credentials), c.connect(credentials, 2)
	ctx, cancel := context.WithCancel(t.Context())
	opened, written := make(chan struct{}), make(chan struct{})
	// The writes precede the stream from the third controller.
	waitForWrites := sync.OnceFunc(func() {
		close(opened)
		select {
		case <-written:
		case <-ctx.Done():
		}
	})
	var (
		follower sync.WaitGroup
		targets  sync.Map
	)
	defer follower.Wait()
	defer cancel()
	follower.Go(func() {
		request := &apiv1.ReadAuditRequest{Filter: &apiv1.AuditFilter{Limit: 1}, Stored: true, Follow: true}
		err := reader.ReadAudit(ctx, request, apiclient.AuditHandlers{HandleEvents: func(events []*apiv1.AuditEvent) error {
			waitForWrites()
			for _, event := range events {
				targets.Store(event.Target, true)
			}
			return nil
		}})
		if ctx.Err() == nil {
			t.Errorf("ReadAudit: %v", err)
			cancel()
			waitForWrites()
		}
	})
	<-opened
	var expected []string
	for number := range 3 {
		name := fmt.Sprint("service-", number)
		c.applyThrough(writer, store.Put(&apiv1.Service{Name: name}))
		expected = append(expected, "put service "+name)
	}
	close(written)
	c.WaitUntil("the stream has every write of the third controller", func() bool {
		return !slices.ContainsFunc(expected, func(target string) bool {
			_, isFound := targets.Load(target)
			return !isFound
		})
	})
}

func (c *testCluster) applyThrough(writer *apiclient.Client, transaction *apiv1.Transaction) {
	c.Helper()
	testcluster.RetryTransient(c, func(ctx context.Context) (*apiv1.ApplyResponse, error) {
		return writer.Apply(ctx, &apiv1.ApplyRequest{Transaction: transaction})
	})
}

// waitForEvent waits until filter selects a stored event whose target or detail contains text.
func (c *testCluster) waitForEvent(filter *apiv1.AuditFilter, text string) {
	c.Helper()
	c.WaitUntil("an event contains "+text, func() bool {
		listed, _ := c.Admin.ListEvents(c.Context(), filter)
		return slices.ContainsFunc(listed.GetEvents(), func(event *apiv1.AuditEvent) bool { return strings.Contains(event.Target+event.Detail, text) })
	})
}

func TestDeletedAccessLogLeavesGap(t *testing.T) {
	c := startCluster(t, 3)
	c.StopControllers(2)
	if err := os.RemoveAll(filepath.Join(c.LoadConfig(2).DataDirectory, "access-log")); err != nil {
		t.Fatal(err)
	}
	c.StartController(2, controller.Options{Config: c.LoadConfig(2)})
	c.waitForEvent(&apiv1.AuditFilter{Types: []string{"gap"}}, "no access log")
}

func TestOldDiskCopyLeavesGap(t *testing.T) {
	c := startCluster(t, 3)
	directory := c.LoadConfig(2).DataDirectory
	c.StopControllers(2)
	if err := errors.Join(os.RemoveAll(filepath.Join(directory, "admin.sock")), os.CopyFS(directory+".copy", os.DirFS(directory))); err != nil {
		t.Fatal(err)
	}
	c.StartController(2, controller.Options{Config: c.LoadConfig(2)})
	c.applyThrough(c.connect(c.Admin.Credentials(), 2), store.Put(&apiv1.Service{Name: "payroll"}))
	c.StopControllers(2)
	if err := errors.Join(os.RemoveAll(directory), os.Rename(directory+".copy", directory), os.Chmod(directory, 0o700)); err != nil {
		t.Fatal(err)
	}
	c.StartController(2, controller.Options{Config: c.LoadConfig(2)})
	c.waitForEvent(&apiv1.AuditFilter{Types: []string{"gap"}}, "old copy")
}

func TestWriteEventNamesChangedObjects(t *testing.T) {
	c := startCluster(t, 1)
	transaction := &apiv1.Transaction{}
	for number := range 12 {
		transaction.Puts = append(transaction.Puts, store.NewObject(&apiv1.Service{Name: fmt.Sprint("service-", number)}))
	}
	pruned := &apiv1.Transaction{Puts: transaction.CloneVT().Puts[:11], Prune: true}
	pruned.Puts[10].GetService().Attributes = []string{"changed"}
	// The retry of a write that has timed out names only its request.
	c.WaitUntil("an event names the two changes", func() bool {
		c.ApplyTransaction(transaction)
		c.ApplyTransaction(pruned)
		listed, _ := c.Admin.ListEvents(t.Context(), &apiv1.AuditFilter{Subject: "service-11"})
		return len(listed.GetEvents()) > 0 && listed.Events[0].Target == "put service service-10, delete service service-11, prune"
	})
}

func TestTokenEventNamesItsIdentity(t *testing.T) {
	c := startCluster(t, 1)
	c.enroll(&apiv1.Identity{Name: "scanner"})
	c.waitForEvent(&apiv1.AuditFilter{Subject: "scanner"}, "for identity scanner")
}

func TestBlockEventsNameEveryIdentityOfSubject(t *testing.T) {
	c := startCluster(t, 1)
	idToken := c.startProvider().IssueIDToken(oidctest.NewClaims("eve"))
	laptop, phone := c.enrollStaff(idToken, ""), c.enrollStaff(idToken, "phone")
	testcluster.RetryTransient(t, func(ctx context.Context) (*apiv1.BlockResponse, error) { return c.Admin.Block(ctx, laptop.Name) })
	for _, name := range []string{laptop.Name, phone.Name} {
		c.waitForEvent(&apiv1.AuditFilter{Subject: name, Types: []string{"block"}}, name)
	}
}

func TestOperationAtSeveralControllersIsListedOnce(t *testing.T) {
	c := startCluster(t, 3)
	c.PutObjects(&apiv1.Identity{Name: "scanner"})
	for index := range 3 {
		writer := c.connect(c.Admin.Credentials(), index)
		testcluster.RetryTransient(t, func(ctx context.Context) (*apiv1.ApplyResponse, error) {
			return writer.Apply(ctx, &apiv1.ApplyRequest{RequestId: "deploy", Transaction: store.Put(&apiv1.Service{Name: "payroll"})})
		})
	}
	listEvents := func(filter *apiv1.AuditFilter) []*apiv1.AuditEvent {
		return testcluster.RetryTransient(t, func(ctx context.Context) (*apiv1.ListEventsResponse, error) { return c.Admin.ListEvents(ctx, filter) }).Events
	}
	writes := slices.DeleteFunc(listEvents(&apiv1.AuditFilter{Subject: "payroll"}), func(event *apiv1.AuditEvent) bool { return event.Count == 0 })
	if len(writes) != 1 {
		t.Errorf("events of one request ID = %v, expected 1", writes)
	}
	c.startNetwork()
	if _, err := c.openSDK(c.enroll(&apiv1.Identity{Name: "laptop"})).Dial(t.Context(), "missing"); err == nil {
		t.Fatal("the dial of an unknown service succeeded")
	}
	testcluster.RetryTransient(t, func(ctx context.Context) (*apiv1.BlockResponse, error) { return c.Admin.Block(ctx, "scanner") })
	for _, event := range listEvents(&apiv1.AuditFilter{}) {
		if (event.Type == "block" || event.Service == "missing") && event.OperationId == "" {
			t.Errorf("event %v has no operation_id", event)
		}
	}
}

func TestWriteOfUnknownOutcomeGetsAnEventWhenItApplies(t *testing.T) {
	c := newCluster(t, 1, bootstrap.Plan{})
	var diskGate sync.RWMutex
	c.StartController(0, controller.Options{FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite {
			diskGate.RLock()
			defer diskGate.RUnlock()
		}
		return nil
	}))})
	c.StartControllers()
	pruning := store.Put(&apiv1.Service{Name: "kept"})
	pruning.Prune = true
	c.WaitUntil("a write has an unknown outcome", func() bool {
		c.PutObjects(&apiv1.Service{Name: "pruned"})
		diskGate.Lock()
		defer diskGate.Unlock()
		return errors.Is(c.tryApply(pruning), apierror.OutcomeUnknown)
	})
	c.waitForEvent(&apiv1.AuditFilter{Subject: "pruned"}, "delete service pruned")
}

func TestEmptyDiskLeavesOneGap(t *testing.T) {
	c := startCluster(t, 3)
	c.applyThrough(c.connect(c.Admin.Credentials(), 2), store.Put(&apiv1.Service{Name: "payroll"}))
	c.StopControllers(2)
	if err := os.RemoveAll(c.LoadConfig(2).DataDirectory); err != nil {
		t.Fatal(err)
	}
	c.StartController(2, controller.Options{Config: c.LoadConfig(2)})
	// It serves the write only after a witness has refuted its disk.
	c.applyThrough(c.connect(c.Admin.Credentials(), 2), store.Put(&apiv1.Service{Name: "labels"}))
	// The check for an old copy runs once more at a stop.
	c.StopControllers(2)
	c.StartController(2, controller.Options{Config: c.LoadConfig(2)})
	filter := &apiv1.AuditFilter{Types: []string{"gap"}}
	c.WaitUntil("a gap is listed", func() bool {
		listed, _ := c.Admin.ListEvents(c.Context(), filter)
		if slices.ContainsFunc(listed.GetEvents(), func(event *apiv1.AuditEvent) bool { return strings.Contains(event.Detail, "old copy") }) {
			t.Fatalf("events = %v, expected none of an old copy", listed.Events)
		}
		return len(listed.GetEvents()) > 0
	})
}
