package sdk_test

import (
	"errors"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/sdkhook"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

func TestServicesFollowPolicy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	device := c.newClient("device")
	expectView := func(minIndex uint64, expected ...sdk.Service) {
		t.Helper()
		// The second call is answered by digest.
		for range 2 {
			view, err := device.Services(c.newContext())
			if err != nil || !sdkhook.IsViewSigned(view) || view.Index < minIndex || len(view.Services) != len(expected) || (expected != nil && !reflect.DeepEqual(view.Services, expected)) {
				t.Fatalf("view=%+v error=%v, expected %+v at index %d or later", view, err, expected, minIndex)
			}
		}
	}
	echo := sdk.Service{Name: "echo", Attributes: []string{"test"}}
	expectView(1, echo)
	policy := &apiv1.Policy{Name: "dial", Action: apiv1.Action_ACTION_DIAL, Identities: selectNames("device"), Services: selectNames("echo", "secret")}
	expectView(c.ApplyTransaction(store.Put(policy)).Index, echo, sdk.Service{Name: "secret"})
	policy.Identities = selectNames("host")
	expectView(c.ApplyTransaction(store.Put(policy)).Index)
}

// TestFirstViewComesWithTheLogin stops the controller before the login returns.
func TestFirstViewComesWithTheLogin(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	device := c.newClient("device", sdk.WithLoginObserver(func(login sdk.Login) {
		if login.Err == nil {
			c.StopControllers(0)
		}
	}))
	if view, err := device.Services(c.newContext()); err != nil || len(view.Services) != 1 || !sdkhook.IsViewSigned(view) {
		t.Errorf("view=%+v error=%v, expected one service and a signature", view, err)
	}
}

func TestSessionIsRefreshedBeforeExpiry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{sessionTTL: 5 * time.Second})
	var loginCount atomic.Int64
	device := c.newClient("device", sdk.WithLoginObserver(func(login sdk.Login) {
		if login.Err == nil && login.Token != "" {
			loginCount.Add(1)
		}
	}))
	c.startEchoServer("host")
	conn := c.dialEcho(device)
	requireNoError(t, device.Reauthenticate(c.newContext()))
	if count := loginCount.Load(); count < 2 {
		t.Fatalf("login_count=%d after Reauthenticate, expected 2", count)
	}
	c.WaitUntil("the idle client has refreshed twice", func() bool { return loginCount.Load() >= 4 })
	c.dialEcho(device)
	_, _ = conn.Write([]byte("older than its token"))
	c.expectData(conn, "older than its token")
}

func TestClientLeavesForbiddenRouter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	c.startEchoServer("host", "edge-4")
	device := c.newClient("device", sdk.WithRouters("edge-1", "edge-2", "edge-3"))
	older := c.dialEcho(device)
	c.ApplyTransaction(store.Put(&apiv1.Policy{
		Name: "routers", Action: apiv1.Action_ACTION_USE_ROUTER, Identities: &apiv1.Selector{All: true}, Routers: selectNames("edge-3", "edge-4"),
	}))
	// The router's cache may allow dials until it hears of the change. None of them fails.
	c.WaitUntil("dials enter through edge-3", func() bool { return c.dialEcho(device).Route().Ingress == "edge-3" })
	_, _ = older.Write([]byte("moved"))
	c.expectData(older, "moved")
}

func TestIdleClientReconnects(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	device := c.newClient("device")
	requireNoError(t, device.Connect(c.newContext()))
	first := device.Router()
	c.killNode(first)
	c.WaitUntil("the client has another router", func() bool { return device.Router() != first && device.Router() != "" })
}

// TestIdentityFileIsMaintained starts a host with an old
// certificate and no router address.
func TestIdentityFileIsMaintained(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	issuedAt := time.Now().Add(-pki.LeafLifetime / 2)
	old, err := c.Plan.Controllers[0].IssueCredentials(pki.RoleIdentity, c.issueDeviceCredentials("host").ID, "host", c.Keys["host"], issuedAt)
	requireNoError(t, err)
	path := filepath.Join(t.TempDir(), "host.pem")
	requireNoError(t, old.Save(path))
	host, err := sdk.Open(c.newContext(), path, sdk.WithNetwork(c.newNetwork("host")), sdk.WithLogger(c.Logger))
	requireNoError(t, err)
	defer host.Close()
	_, err = host.Listen(c.newContext(), "echo")
	requireNoError(t, err)
	c.WaitUntil("the file has a new certificate and router addresses", func() bool {
		saved, err := pki.LoadCredentials(path)
		requireNoError(t, err)
		_, expiry, err := saved.ReadValidity()
		requireNoError(t, err)
		return time.Until(expiry) > pki.RenewalWindow && len(saved.Routers) > 0
	})
}

func TestImportsNoServerCode(t *testing.T) {
	t.Parallel()
	output, err := exec.Command("go", "list", "-deps", ".").Output()
	requireNoError(t, err)
	if !strings.Contains(string(output), "internal/endpoint") {
		t.Fatalf("unexpected output of go list: %s", output)
	}
	for _, forbidden := range []string{"go.etcd.io/", "cockroachdb/", "prometheus/", "internal/controller", "internal/router", "internal/sim"} {
		if strings.Contains(string(output), forbidden) {
			t.Errorf("the SDK imports %s, which every application would have to build", forbidden)
		}
	}
}

func TestRoamStaysWithinNamedRouters(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	if err := c.newClient("device", sdk.WithRouters("edge-1")).Roam(c.newContext(), "edge-2"); !errors.Is(err, sdk.ErrInvalidArgument) {
		t.Errorf("error=%v, expected ErrInvalidArgument", err)
	}
}
