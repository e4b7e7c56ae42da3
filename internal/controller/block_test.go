package controller_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// isBlocked reads committed state, and needs quorum.
func (c *testCluster) isBlocked(name string) bool {
	c.Helper()
	return testcluster.RetryTransient(c, func(ctx context.Context) (*apiv1.ListResponse, error) {
		return c.Admin.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_IDENTITY}, Name: name, Linearizable: true})
	}).Objects[0].GetIdentity().GetBlocked()
}

func (c *testCluster) waitUntilBlocksSettle() {
	c.Helper()
	c.WaitUntil("no block is pending", func() bool {
		return !slices.ContainsFunc(c.Controllers, func(running *controller.Controller) bool { return len(running.Status().PendingBlocks) > 0 })
	})
}

// blockAt returns once the controllers of caller have saved a pending block of name.
func (c *testCluster) blockAt(caller *apiclient.Client, name string) {
	c.Helper()
	c.WaitUntil("the block is saved", func() bool {
		response, err := caller.Block(c.Context(), name)
		return err == nil && !response.Committed && len(response.Unsaved) == 0
	})
}

func TestLogRefusesThePendingBlockOfARemovedAdmin(t *testing.T) {
	c := startCluster(t, 3)
	c.startNetwork()
	removed := c.connect(c.enroll(&apiv1.Identity{Name: "removed", Admin: new(true)}), 2)
	c.PutObjects(&apiv1.Identity{Name: "scanner"}, &apiv1.Identity{Name: "stolen"})
	remaining := c.connect(c.Plan.Admin, 2)
	c.waitForReplication()
	// The deletion precedes the blocks, because the router would carry an earlier block to the majority first.
	c.StopControllers(2)
	c.DeleteObject(apiv1.Kind_KIND_IDENTITY, "removed")
	c.StopControllers(0, 1)
	c.StartController(2, controller.Options{})
	c.blockAt(removed, "scanner")
	c.blockAt(remaining, "stolen")
	c.StartControllers()
	c.waitUntilBlocksSettle()
	if scanner, stolen := c.isBlocked("scanner"), c.isBlocked("stolen"); scanner || !stolen {
		t.Errorf("blocked: scanner=%t stolen=%t, expected only the block of the remaining admin", scanner, stolen)
	}
}

// gatedNetwork refuses to dial while isCut is set.
type gatedNetwork struct {
	transport.TCP
	isCut *atomic.Bool
}

func (n gatedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if n.isCut.Load() {
		return nil, errors.New("the test has cut this controller's outgoing connections")
	}
	return n.TCP.Dial(ctx, address)
}

// trustDisks lets a restarted bare majority vote.
func (c *testCluster) trustDisks(indexes ...int) {
	for _, index := range indexes {
		must(apiclient.TrustDisk(c.Context(), c.LoadConfig(index).DataDirectory))
	}
}

// TestReturningControllerAsksForBlocksBeforeItServes keeps the holder of the blocks from offering them.
func TestReturningControllerAsksForBlocksBeforeItServes(t *testing.T) {
	c, ctx := newCluster(t, 3, bootstrap.Plan{}), t.Context()
	var isHolderCut atomic.Bool
	c.StartController(2, controller.Options{Network: gatedNetwork{isCut: &isHolderCut}})
	c.StartControllers()
	c.startNetwork()
	device := c.connect(c.enroll(&apiv1.Identity{Name: "scanner"}), 0)
	blockedAdmin := c.connect(c.enroll(&apiv1.Identity{Name: "blocked", Admin: new(true)}), 0)
	c.loseQuorum(0, 1)
	c.blockAt(c.Admin, "scanner")
	c.blockAt(c.Admin, "blocked")
	isHolderCut.Store(true)

	c.StartController(0, controller.Options{})
	c.StartController(1, controller.Options{})
	c.trustDisks(0, 1)
	testcluster.WaitUntil(t, "both callers get a final answer", func() bool {
		loginError, unblockError := discard(device.Login(ctx, "")), discard(blockedAdmin.Unblock(ctx, "scanner"))
		if loginError == nil || unblockError == nil {
			t.Fatalf("login error=%v unblock error=%v, expected both to fail", loginError, unblockError)
		}
		return errors.Is(loginError, apierror.PermissionDenied) && errors.Is(unblockError, apierror.PermissionDenied)
	})
	testcluster.WaitUntil(t, "both blocks are committed", func() bool { return c.isBlocked("scanner") && c.isBlocked("blocked") })
}

// TestControllerAsksForBlocksWhenQuorumReturns restarts nothing after the block.
func TestControllerAsksForBlocksWhenQuorumReturns(t *testing.T) {
	t.Run("write", func(t *testing.T) {
		expectRefusalWhenQuorumReturns(t, apierror.PermissionDenied, func(blockedAdmin *apiclient.Client, _ string) error {
			return discard(blockedAdmin.Apply(t.Context(), &apiv1.ApplyRequest{Transaction: store.Put(&apiv1.Service{Name: "late"})}))
		})
	})
	t.Run("enrollment", func(t *testing.T) {
		expectRefusalWhenQuorumReturns(t, apierror.Unauthenticated, func(_ *apiclient.Client, token string) error {
			return discard(apiclient.Enroll(t.Context(), apiclient.Enrollment{Token: token}, apiclient.Options{}))
		})
	})
}

// expectRefusalWhenQuorumReturns repeats act while an admin's block is pending. token is an enrollment token of that admin.
func expectRefusalWhenQuorumReturns(t *testing.T, expected apierror.Code, act func(blockedAdmin *apiclient.Client, token string) error) {
	c, ctx := newCluster(t, 3, bootstrap.Plan{}), t.Context()
	var isMajorityCut, isHolderCut atomic.Bool
	c.StartControllers()
	c.startNetwork()
	blockedAdmin := c.connect(c.enroll(&apiv1.Identity{Name: "blocked", Admin: new(true)}), 0)
	token := testcluster.RetryTransient(c, func(context.Context) (*apiv1.CreateEnrollmentResponse, error) {
		return blockedAdmin.CreateEnrollment(ctx, &apiv1.CreateEnrollmentRequest{Target: &apiv1.CreateEnrollmentRequest_Name{Name: "blocked"}})
	}).Token
	c.waitForReplication()
	c.StopControllers(0, 1, 2)
	isMajorityCut.Store(true)
	isHolderCut.Store(true)
	for index, isCut := range []*atomic.Bool{&isMajorityCut, &isMajorityCut, &isHolderCut} {
		c.StartController(index, controller.Options{Network: gatedNetwork{isCut: isCut}})
	}
	c.trustDisks(0, 1)
	c.blockAt(c.connect(c.Plan.Admin, 2), "blocked")
	testcluster.WaitUntil(t, "the first controller has made its first exchange", func() bool { return c.Controllers[0].Lease().Ready })

	isMajorityCut.Store(false)
	for deadline := time.Now().Add(testcluster.WaitTimeout); ; {
		err := act(blockedAdmin, token)
		if err == nil || errors.Is(err, expected) || time.Now().After(deadline) {
			requireCode(t, "use of the blocked admin's authority", err, expected)
			return
		}
	}
}

func TestRestoreKeepsThePendingBlocksOfEveryReachableController(t *testing.T) {
	c, ctx := newCluster(t, 5, bootstrap.Plan{}), t.Context()
	var isCut atomic.Bool
	for index := range 2 {
		c.StartController(index, controller.Options{Network: gatedNetwork{isCut: &isCut}})
	}
	c.StartControllers()
	names := []string{"first", "second"}
	c.PutObjects(&apiv1.Identity{Name: names[0]}, &apiv1.Identity{Name: names[1]})
	c.loseQuorum(2, 3, 4)
	isCut.Store(true)
	for index, name := range names {
		c.blockAt(c.connect(c.Plan.Admin, index), name)
	}
	var backup bytes.Buffer
	requireCode(t, "backup", c.Admin.Backup(ctx, &backup), 0)
	c.StopControllers(0, 1)

	config := c.LoadConfig(0)
	config.DataDirectory = t.TempDir()
	must(bootstrap.Restore(config, &backup, 0))
	c.StartController(0, controller.Options{Config: config})
	testcluster.WaitUntil(t, "both blocks are committed", func() bool { return c.isBlocked(names[0]) && c.isBlocked(names[1]) })
}

func TestBlockReportsWhetherASecondRegionHasIt(t *testing.T) {
	c := startCluster(t, 5)
	c.PutObjects(&apiv1.Identity{Name: "first"}, &apiv1.Identity{Name: "second"})
	testcluster.WaitUntil(t, "a block is region durable", func() bool {
		response, _ := c.Admin.Block(t.Context(), "first")
		return response.GetRegionDurable()
	})
	c.StopControllers(3, 4)
	testcluster.WaitUntil(t, "a block commits in one region", func() bool {
		response, _ := c.Admin.Block(t.Context(), "second")
		if response.GetRegionDurable() {
			t.Fatalf("response = %v, expected region_durable=false", response)
		}
		return response.GetCommitted()
	})
}

func TestBlockNamesTheControllerThatRefusedIt(t *testing.T) {
	c := startCluster(t, 3)
	c.PutObjects(&apiv1.Identity{Name: "scanner"})
	c.waitForReplication()
	c.StopControllers(2)
	helpdesk := c.enroll(&apiv1.Identity{Name: "desk", Role: apiv1.Role_ROLE_HELPDESK.Enum()})
	var isCut atomic.Bool
	isCut.Store(true)
	c.StartController(2, controller.Options{Network: gatedNetwork{isCut: &isCut}})
	caller := c.connect(helpdesk)
	c.WaitUntil("the command names c3, which does not know its caller", func() bool {
		_, err := caller.Block(t.Context(), "scanner")
		return strings.Contains(fmt.Sprint(err), "(committed=true), but not at these controllers, which refused it: c3 (")
	})
	if !c.isBlocked("scanner") {
		t.Error("the block is not in force at the majority")
	}
}

func TestBlockBindsANameThatNeitherCallerNorControllerKnows(t *testing.T) {
	c := startCluster(t, 3)
	c.waitForReplication()
	c.StopControllers(2)
	c.PutObjects(&apiv1.Identity{Name: "scanner"})
	var isCut atomic.Bool
	isCut.Store(true)
	c.StartController(2, controller.Options{Network: gatedNetwork{isCut: &isCut}})
	// Unlike one from connect, this client has seen no index.
	caller := must(apiclient.New(c.Plan.Admin, apiclient.Options{Controller: c.DescribeMember(2).Address}))
	defer caller.Close()
	c.WaitUntil("the command reports an unknown outcome", func() bool {
		_, err := caller.Block(t.Context(), "scanner")
		return errors.Is(err, apierror.OutcomeUnknown)
	})
	isCut.Store(false)
	c.WaitUntil("the block is committed", func() bool { return c.isBlocked("scanner") })
}
