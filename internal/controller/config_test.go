package controller_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

var serviceKind = []apiv1.Kind{apiv1.Kind_KIND_SERVICE}

func TestWritesNeedQuorumAndLocalOperationsDoNot(t *testing.T) {
	c, ctx := startCluster(t, 5), t.Context()
	all := &apiv1.Selector{All: true}
	written := c.PutObjects(&apiv1.Service{Name: "acknowledged"}, &apiv1.Policy{Name: "dial", Action: apiv1.Action_ACTION_DIAL, Identities: all, Services: all})
	if written.Result.CreatedCount != 2 || c.Admin.Index() < written.Index {
		t.Fatalf("response = %v, client index = %d", written, c.Admin.Index())
	}
	device := c.connect(c.enroll(&apiv1.Identity{Name: "scanner"}))
	status := must(c.Admin.GetStatus(ctx))
	if !slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.Contains(warning, "region east holds a majority") }) {
		t.Errorf("warnings = %q, expected one about region east", status.Warnings)
	}

	for _, stopped := range [][]int{{0, 1, 2}, {3}} {
		c.loseQuorum(stopped...)
		_, err := c.Admin.Apply(ctx, &apiv1.ApplyRequest{Transaction: store.Put(&apiv1.Service{Name: "refused"})})
		requireCode(t, "write", err, apierror.NoQuorum)
		_, err = c.Admin.List(ctx, &apiv1.ListRequest{Kinds: serviceKind, Linearizable: true})
		requireCode(t, "linearizable read", err, apierror.NoQuorum)
		if listed := must(c.Admin.List(ctx, &apiv1.ListRequest{Kinds: serviceKind})); len(listed.Objects) != 1 || listed.Index < written.Index {
			t.Errorf("local read = %v", listed)
		}
		must(device.Login(ctx, ""))
		must(device.RenewCertificate(ctx))
		if view := must(device.ListServices(ctx, &apiv1.ListServicesRequest{})); len(view.Services) != 1 {
			t.Errorf("services = %v, expected one", view)
		}
		if status := must(c.Admin.GetStatus(ctx)); status.Quorum || status.Leader != "" || status.Lease.LoginsStopInMs <= 0 || len(status.Members) != 5 {
			t.Errorf("status = %v", status)
		}
	}

	c.StopControllers(4)
	c.StartControllers()
	if !hasObject(t, c.Admin, apiv1.Kind_KIND_SERVICE, "acknowledged") || hasObject(t, c.Admin, apiv1.Kind_KIND_SERVICE, "refused") {
		t.Error("after a restart, expected the acknowledged write and not the refused one")
	}
}

func TestRequestIDs(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	request := &apiv1.ApplyRequest{RequestId: "first", Transaction: store.Put(&apiv1.Service{Name: "wms"})}
	first := must(c.Admin.Apply(ctx, request))
	c.DeleteObject(apiv1.Kind_KIND_SERVICE, "wms")
	if repeated := must(c.Admin.Apply(ctx, request)); repeated.Index != first.Index || hasObject(t, c.Admin, apiv1.Kind_KIND_SERVICE, "wms") {
		t.Errorf("repeated request has index %d or applied again, expected index %d", repeated.Index, first.Index)
	}
	other := c.connect(c.enroll(&apiv1.Identity{Name: "other", Admin: new(true)}))
	if response := must(other.Apply(ctx, request)); response.Index <= first.Index {
		t.Errorf("another admin's request has index %d, expected a write of its own", response.Index)
	}
	if outcome := must(c.Admin.ResolveRequest(ctx, "first")); !outcome.Applied || outcome.Index != first.Index {
		t.Errorf("outcome of an applied request = %v", outcome)
	}

	missing := &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_SERVICE, Name: "absent"}}}
	_, err := c.Admin.Apply(ctx, &apiv1.ApplyRequest{RequestId: "rejected", Transaction: missing})
	requireCode(t, "delete of an absent service", err, apierror.NotFound)
	if outcome := must(c.Admin.ResolveRequest(ctx, "rejected")); outcome.Applied || outcome.Error.GetCode() != apiv1.ErrorCode_ERROR_CODE_NOT_FOUND {
		t.Errorf("outcome of a rejected request = %v", outcome)
	}

	if outcome := must(c.Admin.ResolveRequest(ctx, "late")); outcome.Applied {
		t.Errorf("outcome of an unsent request = %v", outcome)
	}
	_, err = c.Admin.Apply(ctx, &apiv1.ApplyRequest{RequestId: "late", Transaction: store.Put(&apiv1.Service{Name: "late"})})
	if err == nil || hasObject(t, c.Admin, apiv1.Kind_KIND_SERVICE, "late") {
		t.Errorf("an aborted request applied: error = %v", err)
	}
}

func TestReadOptions(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	transaction := &apiv1.Transaction{}
	for index := range 5000 {
		transaction.Puts = append(transaction.Puts, store.NewObject(&apiv1.Service{Name: fmt.Sprintf("service-with-a-long-name-%04d", index)}))
	}
	if planned := must(c.Admin.Apply(ctx, &apiv1.ApplyRequest{Transaction: transaction, DryRun: true})); len(planned.Result.Changes) != 5000 {
		t.Fatalf("dry run has %d changes, expected 5000", len(planned.Result.Changes))
	}
	if applied := c.ApplyTransaction(transaction); applied.Result.CreatedCount != 5000 {
		t.Fatalf("created %d objects after a dry run, expected 5000", applied.Result.CreatedCount)
	}
	page := must(c.Admin.List(ctx, &apiv1.ListRequest{Kinds: serviceKind, After: "service-with-a-long-name-0009", Limit: 2}))
	if len(page.Objects) != 2 || !page.Truncated || page.Objects[0].GetService().Name != "service-with-a-long-name-0010" {
		t.Errorf("page = %v", page)
	}
	_, err := c.Admin.List(ctx, &apiv1.ListRequest{Kinds: serviceKind, MinIndex: page.Index + 1000})
	requireCode(t, "read ahead of the log", err, apierror.StaleReplica)
	_, err = c.Admin.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{99}})
	requireCode(t, "read of an unknown kind", err, apierror.InvalidArgument)
}

func TestHandlersFollowTheLease(t *testing.T) {
	c, ctx := newCluster(t, 3, bootstrap.Plan{SessionTTL: 5 * time.Second, MaxIsolation: 5 * time.Second}), t.Context()
	c.StartControllers()
	device := c.connect(c.enroll(&apiv1.Identity{Name: "scanner"}))
	c.PutObjects(&apiv1.Service{Name: "wms"})
	c.loseQuorum(0, 1)
	operations := map[string]func(context.Context) error{
		"login":   func(ctx context.Context) error { return discard(device.Login(ctx, "")) },
		"renewal": func(ctx context.Context) error { return discard(device.RenewCertificate(ctx)) },
		"lookup": func(ctx context.Context) error {
			return discard(device.ListServices(ctx, &apiv1.ListServicesRequest{}))
		},
		"list": func(ctx context.Context) error {
			return discard(c.Admin.List(ctx, &apiv1.ListRequest{Kinds: serviceKind}))
		},
		"terminators": func(ctx context.Context) error {
			return discard(c.Admin.ListTerminators(ctx, &apiv1.ListRuntimeRequest{}))
		},
		"directory": func(ctx context.Context) error { return discard(device.RefreshDirectory(ctx)) },
		"status":    func(ctx context.Context) error { return discard(c.Admin.GetStatus(ctx)) },
		"explain":   func(ctx context.Context) error { return discard(c.Admin.Explain(ctx, "scanner", "wms")) },
		"backup":    func(ctx context.Context) error { return c.Admin.Backup(ctx, io.Discard) },
		"circuits": func(ctx context.Context) error {
			return discard(c.Admin.ListCircuits(ctx, &apiv1.ListRuntimeRequest{}))
		},
	}
	for _, stage := range []struct {
		age     time.Duration
		expired []string
	}{
		{5 * time.Second, []string{"login", "renewal"}},
		{10 * time.Second, []string{"login", "renewal", "lookup", "list", "terminators", "directory", "explain", "backup", "circuits"}},
	} {
		testcluster.WaitUntil(t, "the lease is old enough", func() bool { return c.Controllers[2].Lease().Age >= stage.age })
		for name, operation := range operations {
			var expected apierror.Code
			if slices.Contains(stage.expired, name) {
				expected = apierror.LeaseExpired
			}
			requireCode(t, fmt.Sprintf("%s at age %s", name, stage.age), operation(ctx), expected)
		}
	}
	requireCode(t, "audit", c.Admin.WatchAudit(ctx, nil), apierror.LeaseExpired)
	must(c.Admin.Block(ctx, "scanner"))

	local := must(apiclient.OpenLocal(c.LoadConfig(2).DataDirectory))
	defer local.Close()
	var backup bytes.Buffer
	requireCode(t, "local backup", local.Backup(ctx, &backup), 0)
	must(bootstrap.VerifyBackup(&backup))
	must(local.Explain(ctx, "scanner", "wms"))
	must(local.ListCircuits(ctx, &apiv1.ListRuntimeRequest{}))
	must(local.List(ctx, &apiv1.ListRequest{Kinds: serviceKind}))
	if _, err := local.Block(ctx, "admin"); err == nil {
		t.Error("the local socket accepted a write, which has no actor there")
	}
}

func discard[Value any](_ Value, err error) error { return err }

func TestEnrollment(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	c.PutObjects(&apiv1.Identity{Name: "scanner"})
	target := &apiv1.CreateEnrollmentRequest_Name{Name: "scanner"}
	token := c.createToken(&apiv1.CreateEnrollmentRequest{Target: target})
	credentials := c.redeemToken(apiclient.Enrollment{Token: token})
	must(apiclient.Enroll(ctx, apiclient.Enrollment{Token: token, Key: credentials.Key}, apiclient.Options{}))
	expired := c.createToken(&apiv1.CreateEnrollmentRequest{Target: target, TtlMs: 1})
	time.Sleep(5 * time.Millisecond)

	index := c.Controllers[0].Status().Index
	requireCode(t, "second key", discard(apiclient.Enroll(ctx, apiclient.Enrollment{Token: token}, apiclient.Options{})), apierror.Unauthenticated)
	requireCode(t, "expired token", discard(apiclient.Enroll(ctx, apiclient.Enrollment{Token: expired}, apiclient.Options{})), apierror.Unauthenticated)
	requireCode(t, "truncated token", discard(apiclient.Enroll(ctx, apiclient.Enrollment{Token: token[:40]}, apiclient.Options{})), apierror.InvalidArgument)
	if after := c.Controllers[0].Status().Index; after != index {
		t.Errorf("refused enrollments moved the index from %d to %d", index, after)
	}

	key := &apiv1.EnrollmentKey{Name: "fleet", Attributes: []string{"scanner"}, MaxUses: 2}
	reusable := c.createToken(&apiv1.CreateEnrollmentRequest{Target: &apiv1.CreateEnrollmentRequest_Key{Key: key}})
	for _, name := range []string{"first", "second"} {
		must(c.connect(c.redeemToken(apiclient.Enrollment{Token: reusable, Name: name})).Login(ctx, ""))
		listed := must(c.Admin.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_IDENTITY}, Name: name}))
		if attributes := listed.Objects[0].GetIdentity().Attributes; !slices.Equal(attributes, key.Attributes) {
			t.Errorf("attributes of %s = %q, expected %q", name, attributes, key.Attributes)
		}
	}
	requireCode(t, "third use", discard(apiclient.Enroll(ctx, apiclient.Enrollment{Token: reusable, Name: "third"}, apiclient.Options{})), apierror.Unauthenticated)
}
