package controller_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/nodeconfig"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/router"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const waitTimeout = 30 * time.Second

var regions = []string{"east", "east", "east", "central", "west"}

// testCluster runs real controllers in this process, from the files of bootstrap.
type testCluster struct {
	t           *testing.T
	host        string
	plan        *bootstrap.Cluster
	files       bootstrap.Files
	controllers []*controller.Controller
	admin       *apiclient.Client
	logger      *slog.Logger
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func requireCode(t *testing.T, operation string, err error, expected apierror.Code) {
	t.Helper()
	if apierror.CodeOf(err) != expected {
		t.Fatalf("%s: error = %v, expected code %v", operation, err, expected)
	}
}

// retryTransient repeats an operation through the elections that a busy machine causes.
func retryTransient[Value any](t *testing.T, operation func(context.Context) (Value, error)) (value Value) {
	t.Helper()
	transient := []apierror.Code{apierror.NoQuorum, apierror.OutcomeUnknown, apierror.NotReady, apierror.StaleReplica}
	var err error
	waitUntil(t, "the cluster has quorum", func() bool {
		value, err = operation(t.Context())
		return !slices.Contains(transient, apierror.CodeOf(err))
	})
	if err != nil {
		t.Fatal(err)
	}
	return value
}

// newCluster starts nothing. Each cluster has a loopback address of its own, so
// that a restarted controller finds its port free.
func newCluster(t *testing.T, size int, plan bootstrap.Plan) *testCluster {
	t.Helper()
	t.Parallel()
	c := &testCluster{
		t: t, host: fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250)), controllers: make([]*controller.Controller, size),
		logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	for index := range size {
		plan.Members = append(plan.Members, c.describeMember(index))
	}
	c.plan = must(bootstrap.NewCluster(plan))
	c.files = must(c.plan.Save(t.TempDir()))
	c.admin = must(apiclient.Open(c.files.AdminIdentity, apiclient.Options{}))
	t.Cleanup(func() { _ = c.admin.Close() })
	return c
}

func startCluster(t *testing.T, size int) *testCluster {
	t.Helper()
	c := newCluster(t, size, bootstrap.Plan{})
	c.startAll()
	return c
}

func (c *testCluster) describeMember(index int) bootstrap.Member {
	return bootstrap.Member{
		Name: fmt.Sprintf("c%d", index+1), Region: regions[index], Address: fmt.Sprintf("%s:%d", c.host, 17001+index), MetricsAddress: c.host + ":0",
	}
}

// startAll starts the stopped controllers and waits until all have quorum.
func (c *testCluster) startAll() {
	c.t.Helper()
	for index, running := range c.controllers {
		if running == nil {
			c.startController(index, controller.Options{})
		}
	}
	waitUntil(c.t, "all controllers have quorum", func() bool {
		return !slices.ContainsFunc(c.controllers, func(running *controller.Controller) bool { return !running.Lease().Quorum })
	})
}

func (c *testCluster) loadConfig(index int) nodeconfig.Controller {
	return must(nodeconfig.LoadController(c.files.Controllers[index].ConfigFile))
}

func (c *testCluster) startController(index int, options controller.Options) {
	if options.Config == (nodeconfig.Controller{}) {
		options.Config = c.loadConfig(index)
	}
	options.Logger = c.logger
	c.controllers[index] = must(controller.Start(options))
	c.t.Cleanup(c.controllers[index].Close)
}

func (c *testCluster) stopControllers(indexes ...int) {
	for _, index := range indexes {
		c.controllers[index].Close()
		c.controllers[index] = nil
	}
}

// loseQuorum stops controllers once the others have all that the admin has seen.
func (c *testCluster) loseQuorum(indexes ...int) {
	c.t.Helper()
	c.waitForReplication()
	c.stopControllers(indexes...)
	waitUntil(c.t, "the survivors notice", func() bool {
		return !slices.ContainsFunc(c.controllers, func(running *controller.Controller) bool { return running != nil && running.Lease().Quorum })
	})
}

func (c *testCluster) waitForReplication() {
	c.t.Helper()
	waitUntil(c.t, "all controllers have applied the last write", func() bool {
		return !slices.ContainsFunc(c.controllers, func(running *controller.Controller) bool {
			return running != nil && running.Status().Index < c.admin.Index()
		})
	})
}

// connect returns a client of all controllers, or only of the one at index.
func (c *testCluster) connect(credentials *pki.Credentials, index ...int) *apiclient.Client {
	var options apiclient.Options
	if len(index) > 0 {
		options.Controller = c.describeMember(index[0]).Address
	}
	connected := must(apiclient.New(credentials, options))
	connected.ObserveIndex(c.admin.Index())
	c.t.Cleanup(func() { _ = connected.Close() })
	return connected
}

func (c *testCluster) applyTransaction(transaction *apiv1.Transaction) *apiv1.ApplyResponse {
	c.t.Helper()
	request := &apiv1.ApplyRequest{RequestId: apiclient.NewRequestID(), Transaction: transaction}
	return retryTransient(c.t, func(ctx context.Context) (*apiv1.ApplyResponse, error) { return c.admin.Apply(ctx, request) })
}

func (c *testCluster) putObjects(bodies ...proto.Message) *apiv1.ApplyResponse {
	c.t.Helper()
	return c.applyTransaction(store.Put(bodies...))
}

func (c *testCluster) deleteObject(kind apiv1.Kind, name string) {
	c.t.Helper()
	c.applyTransaction(&apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: kind, Name: name}}})
}

func (c *testCluster) createToken(request *apiv1.CreateEnrollmentRequest) string {
	c.t.Helper()
	return retryTransient(c.t, func(ctx context.Context) (*apiv1.CreateEnrollmentResponse, error) {
		return c.admin.CreateEnrollment(ctx, request)
	}).Token
}

func (c *testCluster) redeemToken(enrollment apiclient.Enrollment) *pki.Credentials {
	c.t.Helper()
	enrollment.Key, enrollment.IdentityFile = pki.GenerateKey(), filepath.Join(c.t.TempDir(), "identity.pem")
	credentials := retryTransient(c.t, func(ctx context.Context) (*pki.Credentials, error) {
		return apiclient.Enroll(ctx, enrollment, apiclient.Options{})
	})
	enrolled := must(apiclient.Open(enrollment.IdentityFile, apiclient.Options{}))
	defer enrolled.Close()
	c.admin.ObserveIndex(enrolled.Index())
	return credentials
}

// enroll creates an identity or router and returns its credentials.
func (c *testCluster) enroll(body store.Body) *pki.Credentials {
	c.t.Helper()
	c.putObjects(body)
	token := c.createToken(&apiv1.CreateEnrollmentRequest{Target: &apiv1.CreateEnrollmentRequest_Name{Name: body.GetName()}})
	return c.redeemToken(apiclient.Enrollment{Token: token})
}

// startNetwork starts router "edge" and lets every identity dial and bind service "echo" through it.
func (c *testCluster) startNetwork() {
	c.t.Helper()
	all := &apiv1.Selector{All: true}
	c.putObjects(
		&apiv1.Service{Name: "echo"},
		&apiv1.Policy{Name: "dial", Action: apiv1.Action_ACTION_DIAL, Identities: all, Services: all},
		&apiv1.Policy{Name: "bind", Action: apiv1.Action_ACTION_BIND, Identities: all, Services: all},
		&apiv1.Policy{Name: "use", Action: apiv1.Action_ACTION_USE_ROUTER, Identities: all, Routers: all},
	)
	edge := must(router.Start(router.Options{
		Credentials: c.enroll(&apiv1.Router{Name: "edge", Region: "east"}), ListenAddress: c.host + ":0", Logger: c.logger,
	}))
	c.t.Cleanup(func() { edge.Close() })
	waitUntil(c.t, "the router is connected to every controller", func() bool {
		return !slices.ContainsFunc(c.controllers, func(running *controller.Controller) bool { return running.Stats().ConnectedRouters == 0 })
	})
}

func hasObject(t *testing.T, reader *apiclient.Client, kind apiv1.Kind, name string) bool {
	t.Helper()
	return retryTransient(t, func(ctx context.Context) (bool, error) {
		_, err := reader.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{kind}, Name: name, Linearizable: true})
		if errors.Is(err, apierror.NotFound) {
			return false, nil
		}
		return true, err
	})
}
