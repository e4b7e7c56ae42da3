package controller_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/sdkhook"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

func (c *testCluster) openSDK(credentials *pki.Credentials) *sdk.Client {
	device := testcluster.NewClient(c, credentials, sdk.WithLogger(c.Logger))
	c.Cleanup(func() { _ = device.Close() })
	return device
}

// startEchoHost returns once every running controller knows the terminator.
func (c *testCluster) startEchoHost(credentials *pki.Credentials) {
	listener := must(c.openSDK(credentials).Listen(c.Context(), "echo"))
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				_, _ = io.Copy(conn, conn)
			}()
		}
	}()
	for index, running := range c.Controllers {
		if running != nil {
			reader := c.connect(c.Plan.Admin, index)
			c.WaitUntil("the terminator is online", func() bool { return findTerminator(c, reader).GetOnline() })
		}
	}
}

func findTerminator(t testing.TB, reader *apiclient.Client) *apiv1.TerminatorStatus {
	if listed := must(reader.ListTerminators(t.Context(), &apiv1.ListRuntimeRequest{})); len(listed.Terminators) == 1 {
		return listed.Terminators[0]
	}
	return nil
}

func dialEcho(t *testing.T, device *sdk.Client) *sdk.Conn {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	conn, err := device.DialEarly(ctx, "echo", []byte("x"))
	if err == nil {
		_ = conn.SetReadDeadline(time.Now().Add(testcluster.WaitTimeout))
		_, err = io.ReadFull(conn, make([]byte, 1))
	}
	if err != nil {
		t.Fatalf("dial: %v", err)
	}
	return conn
}

func listFailedSteps(explanation *apiv1.ExplainResponse) (names []string) {
	for _, step := range explanation.Steps {
		if !step.Passed {
			names = append(names, step.Name)
		}
	}
	return names
}

func TestExplainNamesOfflineHosts(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	c.startNetwork()
	c.enroll(&apiv1.Identity{Name: "scanner"})
	listener := must(c.openSDK(c.enroll(&apiv1.Identity{Name: "host"})).Listen(ctx, "echo"))
	testcluster.WaitUntil(t, "the terminator is committed", func() bool {
		terminator := findTerminator(t, c.Admin)
		return terminator.GetOnline() && !terminator.Provisional
	})
	if err := listener.Close(); err != nil {
		t.Fatal(err)
	}
	testcluster.WaitUntil(t, "the terminator is offline", func() bool { return !findTerminator(t, c.Admin).GetOnline() })
	const expected = "no terminator is online: host host is connected to router edge, but has withdrawn the service"
	testcluster.WaitUntil(t, "explain says: "+expected, func() bool {
		return slices.ContainsFunc(must(c.Admin.Explain(ctx, "scanner", "echo")).Steps, func(step *apiv1.ExplainStep) bool { return step.Detail == expected && !step.Passed })
	})
}

func TestRuntimeStateWithoutQuorum(t *testing.T) {
	c, ctx := startCluster(t, 3), t.Context()
	c.startNetwork()
	host, scanner := c.enroll(&apiv1.Identity{Name: "host"}), c.enroll(&apiv1.Identity{Name: "scanner"})
	c.loseQuorum(0, 1)
	if explanation := must(c.Admin.Explain(ctx, "scanner", "echo")); !explanation.Allowed || !slices.Equal(listFailedSteps(explanation), []string{"presence", "terminator", "path"}) {
		t.Errorf("explanation with no host = %v", explanation)
	}
	c.startEchoHost(host)
	if terminator := findTerminator(t, c.Admin); !terminator.Provisional || terminator.Host != "host" || terminator.Router != "edge" {
		t.Errorf("terminator = %v, expected a provisional one", terminator)
	}
	dialEcho(t, c.openSDK(scanner))
	testcluster.WaitUntil(t, "the scanner can connect", func() bool {
		explanation := must(c.Admin.Explain(ctx, "scanner", "echo"))
		return explanation.Connectable && slices.Equal(explanation.Policies, []string{"dial"})
	})
	var circuits []*apiv1.CircuitStatus
	testcluster.WaitUntil(t, "the ingress has reported the circuit", func() bool {
		circuits = must(c.Admin.ListCircuits(ctx, &apiv1.ListRuntimeRequest{})).Circuits
		return len(circuits) > 0
	})
	if len(circuits) != 1 || circuits[0].Owner != "c3" || circuits[0].Service != "echo" || !slices.Equal(circuits[0].Path, []string{"edge"}) {
		t.Errorf("circuits = %v", circuits)
	}
	scraped := sendHTTP(t, http.DefaultClient, "http://"+c.Controllers[2].MetricsAddress()+"/metrics", nil).body
	for _, line := range []string{"holdfast_quorum 0", "holdfast_circuits 1", `holdfast_service_terminators_online{service="echo"} 1`} {
		if !strings.Contains(scraped, "\n"+line+"\n") {
			t.Errorf("metrics lack %q in:\n%s", line, scraped)
		}
	}

	c.StartControllers()
	testcluster.WaitUntil(t, "the terminator is committed", func() bool {
		terminator := findTerminator(t, c.Admin)
		return terminator.GetOnline() && !terminator.Provisional
	})
}

func TestBlockWithoutQuorum(t *testing.T) {
	c, ctx := startCluster(t, 5), t.Context()
	c.startNetwork()
	c.startEchoHost(c.enroll(&apiv1.Identity{Name: "host"}))
	scanner := c.enroll(&apiv1.Identity{Name: "scanner"})
	conn := dialEcho(t, c.openSDK(scanner))
	requireLogin := func(index int, expected apierror.Code) {
		t.Helper()
		testcluster.WaitUntil(t, "the controller is ready", func() bool { return c.Controllers[index].Lease().Ready })
		requireCode(t, "login", discard(c.connect(scanner, index).Login(ctx, "")), expected)
	}
	// An unblock from before the block must not lift it.
	testcluster.RetryTransient(t, func(ctx context.Context) (*apiv1.ApplyResponse, error) { return c.Admin.Unblock(ctx, "scanner") })
	c.loseQuorum(0, 1, 2)

	if response := must(c.connect(c.Plan.Admin, 3).Block(ctx, "scanner")); response.Committed || !slices.Contains(response.Controllers, "c4") {
		t.Fatalf("response = %v, expected an uncommitted block", response)
	}
	testcluster.WaitUntil(t, "the block spreads and is saved", func() bool {
		response := must(c.connect(c.Plan.Admin, 3).Block(ctx, "scanner"))
		return len(response.Controllers) == 2 && len(response.Unsaved) == 0
	})
	_ = conn.SetReadDeadline(time.Now().Add(testcluster.WaitTimeout))
	requireCode(t, "read on the live circuit", discard(conn.Read(make([]byte, 1))), apierror.PermissionDenied)

	c.StopControllers(3, 4)
	c.StartController(3, controller.Options{})
	if pending := c.Controllers[3].Status().PendingBlocks; !slices.Equal(pending, []string{"scanner"}) {
		t.Fatalf("pending blocks after a restart = %q", pending)
	}
	requireLogin(3, apierror.PermissionDenied)

	// c5 stays down, and keeps its pending block through the commit and the unblock.
	for index := range 3 {
		c.StartController(index, controller.Options{})
	}
	c.trustDisks(0, 1, 2)
	testcluster.WaitUntil(t, "the block is committed", func() bool {
		listed, err := c.Admin.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_IDENTITY}, Name: "scanner", Linearizable: true})
		return err == nil && listed.Objects[0].GetIdentity().GetBlocked()
	})
	testcluster.RetryTransient(t, func(ctx context.Context) (*apiv1.ApplyResponse, error) { return c.Admin.Unblock(ctx, "scanner") })
	c.StartControllers()
	testcluster.WaitUntil(t, "no block is pending", func() bool {
		return !slices.ContainsFunc(c.Controllers, func(running *controller.Controller) bool { return len(running.Status().PendingBlocks) > 0 })
	})
	c.PutObjects(&apiv1.Service{Name: "barrier"})
	c.waitForReplication()
	for index := range c.Controllers {
		requireLogin(index, 0)
	}
}

func TestAuditFile(t *testing.T) {
	c, ctx := newCluster(t, 1, bootstrap.Plan{}), t.Context()
	config := c.LoadConfig(0)
	config.AuditFile = filepath.Join(t.TempDir(), "audit.jsonl")
	c.StartController(0, controller.Options{Config: config})
	c.StartControllers()
	device := c.connect(c.enroll(&apiv1.Identity{Name: "scanner"}))
	session := must(device.Login(ctx, ""))
	requireCode(t, "status", discard(device.GetStatus(ctx)), apierror.PermissionDenied)
	c.StopControllers(0)

	content := must(os.ReadFile(config.AuditFile))
	var events []string
	for line := range bytes.Lines(content) {
		event := &apiv1.AuditEvent{}
		if err := json.Unmarshal(line, event); err != nil || event.TimeMs == 0 {
			t.Fatalf("line %q: error = %v", line, err)
		}
		events = append(events, event.Type+" "+event.Actor)
	}
	if expected := []string{"write admin", "write admin", "enrollment scanner", "login scanner", "denial scanner"}; !slices.Equal(events, expected) {
		t.Errorf("events = %q, expected %q", events, expected)
	}
	if bytes.Contains(content, []byte(session.Token)) {
		t.Error("the audit file holds a session token")
	}
}

func TestAuditFileHasTheGapOfAStart(t *testing.T) {
	c := startCluster(t, 1)
	c.PutObjects(&apiv1.Service{Name: "before"})
	c.StopControllers(0)
	config := c.LoadConfig(0)
	config.AuditFile = filepath.Join(t.TempDir(), "audit.jsonl")
	if err := os.RemoveAll(filepath.Join(config.DataDirectory, "access-log")); err != nil {
		t.Fatal(err)
	}
	c.StartController(0, controller.Options{Config: config})
	c.StopControllers(0)
	if content := must(os.ReadFile(config.AuditFile)); !bytes.Contains(content, []byte(`"type":"gap"`)) {
		t.Errorf("audit_file = %q, expected an event of type gap", content)
	}
}

func TestDenialsOfOneClientAreListedOnce(t *testing.T) {
	c := startCluster(t, 3)
	credentials := c.enroll(&apiv1.Identity{Name: "scanner"})
	c.waitForReplication()
	for range 2 {
		requireCode(t, "status", discard(c.connect(credentials).GetStatus(t.Context())), apierror.PermissionDenied)
	}
	var events []*apiv1.AuditEvent
	testcluster.WaitUntil(t, "the denials of both clients are stored", func() bool {
		response, _ := c.Admin.ListEvents(t.Context(), &apiv1.AuditFilter{Types: []string{"denial"}})
		events = response.GetEvents()
		return len(events) >= 2
	})
	if len(events) != 2 || events[0].OperationId == events[1].OperationId {
		t.Errorf("events = %v, expected one for each client", events)
	}
}

func TestRollingRestartFailsNoConnect(t *testing.T) {
	c := startCluster(t, 3)
	c.startNetwork()
	c.startEchoHost(c.enroll(&apiv1.Identity{Name: "host"}))
	device := c.openSDK(c.enroll(&apiv1.Identity{Name: "scanner"}))
	for index, running := range c.Controllers {
		name := c.DescribeMember(index).Name
		testcluster.RetryTransient(t, func(ctx context.Context) (*apiv1.TransferLeaderResponse, error) {
			return c.Admin.TransferLeader(ctx, name)
		})
		testcluster.WaitUntil(t, "the controller leads all members", func() bool {
			status := running.Status()
			return status.Leader == name && status.FailureTolerance == 1
		})
		term, stopped := running.Status().Term, make(chan struct{})
		go func() {
			defer close(stopped)
			running.Shutdown()
		}()
		for done := false; !done; {
			select {
			case <-stopped:
				done = true
			default:
			}
			_ = dialEcho(t, device).Close()
		}
		if after := c.Controllers[(index+1)%3].Status().Term; after <= term {
			t.Errorf("term = %d when %s had shut down, expected a handover above %d", after, name, term)
		}
		c.StopControllers(index)
		c.StartControllers()
	}
}

func TestRecoverThroughLocalSocket(t *testing.T) {
	c, ctx := startCluster(t, 3), t.Context()
	c.PutObjects(&apiv1.Service{Name: "before"})
	dataDirectory, request := c.Files.Controllers[2].DataDirectory, &apiv1.RecoverRequest{Survivors: []string{"c3"}}
	if _, err := apiclient.Recover(ctx, dataDirectory, request); err == nil {
		t.Fatal("recovery succeeded while a leader was reachable")
	}
	c.loseQuorum(0, 1)
	var planned *apiv1.RecoverResponse
	testcluster.WaitUntil(t, "a dry run is accepted", func() bool {
		planned, _ = apiclient.Recover(ctx, dataDirectory, &apiv1.RecoverRequest{Survivors: request.Survivors, DryRun: true})
		return planned != nil
	})
	if epoch := c.Controllers[2].Status().ClusterEpoch; epoch != 0 || !slices.Equal(planned.Removed, []string{"c1", "c2"}) {
		t.Fatalf("after a dry run: epoch = %d, plan = %v", epoch, planned)
	}
	must(apiclient.Recover(ctx, dataDirectory, request))
	if written := c.PutObjects(&apiv1.Service{Name: "after"}); written.Index < 1<<40 || !hasObject(t, c.Admin, apiv1.Kind_KIND_SERVICE, "before") {
		t.Errorf("index = %d, expected epoch 1 and the earlier write", written.Index)
	}
}

func TestBackupWithoutQuorumRestores(t *testing.T) {
	c := startCluster(t, 3)
	written := c.PutObjects(&apiv1.Service{Name: "saved"})
	c.loseQuorum(0, 1)
	var backup bytes.Buffer
	if err := c.Admin.Backup(t.Context(), &backup); err != nil {
		t.Fatal(err)
	}
	if info := must(bootstrap.VerifyBackup(bytes.NewReader(backup.Bytes()))); info.Index < written.Index {
		t.Errorf("backup index = %d, expected at least %d", info.Index, written.Index)
	}
	c.StopControllers(2)
	config := c.LoadConfig(2)
	config.DataDirectory = filepath.Join(t.TempDir(), strings.Repeat("long-", 30))
	must(bootstrap.Restore(config, &backup, 0))
	c.StartController(2, controller.Options{Config: config})
	if !hasObject(t, c.Admin, apiv1.Kind_KIND_SERVICE, "saved") {
		t.Error("the restored cluster lacks the write")
	}
}

func TestExplainChecksProtocolOfHost(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	c.startNetwork()
	c.PutObjects(&apiv1.Service{Name: "echo", Addresses: []string{"10.20.0.7"}, Ports: []string{"tcp/53", "udp/53"}})
	c.enroll(&apiv1.Identity{Name: "scanner"})
	must(c.openSDK(c.enroll(&apiv1.Identity{Name: "host"})).Listen(ctx, "echo", sdk.WithDatagrams(), sdkhook.WithTargetProtocol[sdk.ListenOption]("udp")))
	for destination, expected := range map[string]string{"udp://10.20.0.7:53": "", "10.20.0.7:53": "wrong_protocol"} {
		c.WaitUntil("the terminator check of "+destination+" has cause="+expected, func() bool {
			explanation, _ := c.Admin.Explain(ctx, "scanner", destination)
			return slices.ContainsFunc(explanation.GetSteps(), func(step *apiv1.ExplainStep) bool { return step.Name == "terminator" && step.Cause == expected })
		})
	}
}
