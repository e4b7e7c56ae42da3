package controller_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// submitTransaction returns the first error that is not transient.
func (c *testCluster) submitTransaction(requestID string, transaction *apiv1.Transaction) (index uint64, err error) {
	c.Helper()
	c.WaitUntil("request "+requestID+" has an outcome", func() bool {
		var response *apiv1.ApplyResponse
		response, err = c.Admin.Apply(c.Context(), &apiv1.ApplyRequest{RequestId: requestID, Transaction: transaction})
		index = response.GetIndex()
		return !errors.Is(err, apierror.NoQuorum) && !errors.Is(err, apierror.OutcomeUnknown) && !errors.Is(err, apierror.NotReady)
	})
	return index, err
}

func TestRequestIDBelongsToOneContent(t *testing.T) {
	c := startCluster(t, 1)
	transaction := store.Put(&apiv1.Service{Name: "first"})
	firstIndex := must(c.submitTransaction("deploy", transaction))
	transaction.Puts[0].Source = "moved.yaml:3"
	if index := must(c.submitTransaction("deploy", transaction)); index != firstIndex {
		t.Errorf("index of a retry from another file = %d, expected %d", index, firstIndex)
	}
	_, err := c.submitTransaction("deploy", store.Put(&apiv1.Service{Name: "second"}))
	requireCode(t, "other content under the same request ID", err, apierror.Conflict)

	c.PutObjects(&apiv1.Identity{Name: "b"})
	request := &apiv1.CreateEnrollmentRequest{Target: &apiv1.CreateEnrollmentRequest_Key{Key: &apiv1.EnrollmentKey{Name: "fleet"}}, Secret: bytes.Repeat([]byte{1}, 32)}
	if first, retry := c.createToken(request), c.createToken(request); first != retry {
		t.Error("a retry returned another enrollment token")
	}
	request.Target = &apiv1.CreateEnrollmentRequest_Name{Name: "b"}
	_, err = c.Admin.CreateEnrollment(t.Context(), request)
	requireCode(t, "another target under the same secret", err, apierror.Conflict)
}

func TestResolveByAnotherAdminIsUnknown(t *testing.T) {
	c := startCluster(t, 1)
	other := c.connect(c.enroll(&apiv1.Identity{Name: "other", Admin: new(true)}))
	must(c.submitTransaction("grant", store.Put(&apiv1.Service{Name: "granted"})))
	for requestID, expectedUnknown := range map[string]bool{"grant": true, "unused": false} {
		response := testcluster.RetryTransient(t, func(ctx context.Context) (*apiv1.ResolveRequestResponse, error) {
			return other.ResolveRequest(ctx, requestID)
		})
		if response.Applied || (response.UnknownReason != "") != expectedUnknown {
			t.Errorf("request %q: response = %v, expected unknown: %t", requestID, response, expectedUnknown)
		}
	}
}

// The east is a majority by itself, and a recovery without it can adopt a write that it has aborted or rejected.
func TestResolveReportsWhetherASecondRegionHasTheRefusal(t *testing.T) {
	c := startCluster(t, 5)
	east := c.connect(c.Plan.Admin, 0)
	resolve := func(requestID string) *apiv1.ResolveRequestResponse {
		return testcluster.RetryTransient(t, func(ctx context.Context) (*apiv1.ResolveRequestResponse, error) {
			return east.ResolveRequest(ctx, requestID)
		})
	}
	c.WaitUntil("a second region has the abort", func() bool { return resolve("early").GetRegionDurable() })
	c.StopControllers(3, 4)
	if response := resolve("late"); response.Applied || response.RegionDurable == nil || *response.RegionDurable {
		t.Errorf("response = %v, expected an abort with region_durable=false", response)
	}
}

func TestExpectedIndexFromBeforeARecoveryConflicts(t *testing.T) {
	c := startCluster(t, 3)
	earlier := store.Put(&apiv1.Service{Name: "earlier"})
	earlier.ExpectedIndex = c.PutObjects(&apiv1.Service{Name: "read"}).Index
	earlierIndex := must(c.submitTransaction("earlier", earlier))
	c.loseQuorum(0, 1)
	testcluster.WaitUntil(t, "the recovery succeeds", func() bool {
		_, err := apiclient.Recover(t.Context(), c.Files.Controllers[2].DataDirectory, &apiv1.RecoverRequest{Survivors: []string{"c3"}})
		return err == nil
	})
	conditional := store.Put(&apiv1.Service{Name: "conditional"})
	conditional.ExpectedIndex = earlierIndex + 1
	_, err := c.Admin.Apply(t.Context(), &apiv1.ApplyRequest{Transaction: conditional, DryRun: true})
	requireCode(t, "dry run at a lost index", err, apierror.Conflict)
	_, err = c.submitTransaction("lost", conditional)
	requireCode(t, "write at a lost index", err, apierror.Conflict)
	if index := must(c.submitTransaction("earlier", earlier)); index != earlierIndex {
		t.Errorf("index of a retry = %d, expected the first result's %d", index, earlierIndex)
	}
	conditional.ExpectedIndex = c.Admin.Index()
	must(c.submitTransaction("current", conditional))
}

func TestRemovalThatLeavesNoMajorityIsRefused(t *testing.T) {
	c := startCluster(t, 5)
	c.StopControllers(0, 1)
	testcluster.WaitUntil(t, "the survivors notice", func() bool {
		return !slices.ContainsFunc(c.Controllers[2:], func(running *controller.Controller) bool {
			members := running.Status().Members
			return members[0].Reachable || members[1].Reachable
		})
	})
	removeController := func(requestID, name string) error {
		index, err := c.submitTransaction(requestID, &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_CONTROLLER, Name: name}}})
		if err != nil {
			return err
		}
		return c.Admin.WaitForRemoval(t.Context(), name, index)
	}
	requireCode(t, "removal of a voter that the majority needs", removeController("early", "c3"), apierror.Conflict)
	if err := errors.Join(removeController("dead", "c1"), removeController("live", "c3")); err != nil {
		t.Fatal(err)
	}
	if written := c.PutObjects(&apiv1.Service{Name: "later"}); c.Controllers[2].Status().Index >= written.Index {
		t.Errorf("the removed controller received index=%d", written.Index)
	}
}

// offsetClock is the system clock with an error in its wall clock.
type offsetClock struct {
	clock.System
	offset *atomic.Int64
}

func (c offsetClock) Wall() time.Time { return c.System.Wall().Add(time.Duration(c.offset.Load())) }

func TestSlowClusterTimeIsReportedAndStepped(t *testing.T) {
	c := newCluster(t, 3, bootstrap.Plan{})
	var offset atomic.Int64
	offset.Store(int64(-10 * time.Minute))
	for index := range c.Controllers {
		c.StartController(index, controller.Options{Clock: offsetClock{offset: &offset}})
	}
	c.StartControllers()
	offset.Store(0)
	hasWarning := func(running *controller.Controller) bool {
		return slices.ContainsFunc(running.Status().Warnings, func(warning string) bool { return strings.Contains(warning, "step-time") })
	}
	testcluster.WaitUntil(t, "status reports the offset", func() bool { return hasWarning(c.Controllers[0]) })
	testcluster.WaitUntil(t, "the step is accepted", func() bool {
		_, err := c.Admin.StepTime(t.Context(), false)
		return err == nil
	})
	testcluster.WaitUntil(t, "every controller has stepped", func() bool { return !slices.ContainsFunc(c.Controllers, hasWarning) })
}
