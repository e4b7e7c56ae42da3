package controller_test

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// testCluster adds the steps that only the controller's tests take.
type testCluster struct{ *testcluster.Cluster }

// newCluster starts nothing.
func newCluster(t *testing.T, size int, plan bootstrap.Plan) *testCluster {
	t.Helper()
	t.Parallel()
	return &testCluster{testcluster.New(t, testcluster.Options{ControllerCount: size, Plan: plan})}
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func requireCode(t testing.TB, operation string, err error, expected apierror.Code) {
	t.Helper()
	if apierror.CodeOf(err) != expected {
		t.Fatalf("%s: error = %v, expected code %v", operation, err, expected)
	}
}

func startCluster(t *testing.T, size int) *testCluster {
	t.Helper()
	c := newCluster(t, size, bootstrap.Plan{})
	c.StartControllers()
	return c
}

// loseQuorum stops controllers once the others have all that the admin has seen.
func (c *testCluster) loseQuorum(indexes ...int) {
	c.Helper()
	c.waitForReplication()
	c.StopControllers(indexes...)
	c.WaitForControllers("the survivors notice", func(running *controller.Controller) bool { return !running.Lease().Quorum })
}

func (c *testCluster) waitForReplication() {
	c.Helper()
	c.WaitForControllers("all controllers have applied the last write", func(running *controller.Controller) bool {
		return running.Status().Index >= c.Admin.Index()
	})
}

// connect returns a client of all controllers, or only of the one at index.
func (c *testCluster) connect(credentials *pki.Credentials, index ...int) *apiclient.Client {
	var options apiclient.Options
	if len(index) > 0 {
		options.Controller = c.DescribeMember(index[0]).Address
	}
	connected := must(apiclient.New(credentials, options))
	connected.ObserveIndex(c.Admin.Index())
	c.Cleanup(func() { _ = connected.Close() })
	return connected
}

func (c *testCluster) createToken(request *apiv1.CreateEnrollmentRequest) string {
	c.Helper()
	return testcluster.RetryTransient(c, func(ctx context.Context) (*apiv1.CreateEnrollmentResponse, error) {
		return c.Admin.CreateEnrollment(ctx, request)
	}).Token
}

func (c *testCluster) redeemToken(enrollment apiclient.Enrollment) *pki.Credentials {
	c.Helper()
	enrollment.Key, enrollment.IdentityFile = pki.GenerateKey(), filepath.Join(c.TempDir(), "identity.pem")
	credentials := testcluster.RetryTransient(c, func(ctx context.Context) (*pki.Credentials, error) {
		return apiclient.Enroll(ctx, enrollment, apiclient.Options{})
	})
	enrolled := must(apiclient.Open(enrollment.IdentityFile, apiclient.Options{}))
	defer enrolled.Close()
	c.Admin.ObserveIndex(enrolled.Index())
	return credentials
}

// enroll creates an identity or router and returns its credentials.
func (c *testCluster) enroll(body store.Body) *pki.Credentials {
	c.Helper()
	c.PutObjects(body)
	token := c.createToken(&apiv1.CreateEnrollmentRequest{Target: &apiv1.CreateEnrollmentRequest_Name{Name: body.GetName()}})
	return c.redeemToken(apiclient.Enrollment{Token: token})
}

// startNetwork starts router "edge" and lets every identity dial and bind service "echo" through it.
func (c *testCluster) startNetwork() {
	c.Helper()
	c.ApplyTransaction(testcluster.BuildOpenNetwork())
	c.StartRouter(c.enroll(&apiv1.Router{Name: "edge", Region: "east"}))
	c.WaitForControllers("the router is connected to every controller", func(running *controller.Controller) bool {
		return running.Stats().ConnectedRouters > 0
	})
}

func hasObject(t *testing.T, reader *apiclient.Client, kind apiv1.Kind, name string) bool {
	t.Helper()
	return testcluster.RetryTransient(t, func(ctx context.Context) (bool, error) {
		_, err := reader.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{kind}, Name: name, Linearizable: true})
		if errors.Is(err, apierror.NotFound) {
			return false, nil
		}
		return true, err
	})
}
