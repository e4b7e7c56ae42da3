package controller_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/proto/holdfast/v1/apiv1connect"
)

// newHTTPClient is configured as curl is, with a CA file and an optional identity file.
func (c *testCluster) newHTTPClient(identityFile string) *http.Client {
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(must(os.ReadFile(c.Files.CAFile)))
	if identityFile != "" {
		config.Certificates = []tls.Certificate{must(tls.LoadX509KeyPair(identityFile, identityFile))}
	}
	transport := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}
	c.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

type httpResult struct {
	statusCode      int
	errorCode, body string
}

// sendHTTP sends a GET if body is nil, and otherwise posts it as JSON.
func sendHTTP(t testing.TB, httpClient *http.Client, url string, body io.Reader) httpResult {
	t.Helper()
	method := http.MethodPost
	if body == nil {
		method = http.MethodGet
	}
	request := must(http.NewRequestWithContext(t.Context(), method, url, body))
	request.Header.Set("Content-Type", "application/json")
	response, err := httpClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return httpResult{response.StatusCode, response.Header.Get(apicodec.ErrorCodeHeader), string(must(io.ReadAll(response.Body)))}
}

func (c *testCluster) formatURL(path string) string {
	return "https://" + c.DescribeMember(0).Address + path
}

func listAdminOperations(ctx context.Context, caller *apiclient.Client) map[string]error {
	runtime := &apiv1.ListRuntimeRequest{}
	transaction := store.Put(&apiv1.Service{Name: "forbidden"})
	return map[string]error{
		"apply":       discard(caller.Apply(ctx, &apiv1.ApplyRequest{Transaction: transaction})),
		"dry run":     discard(caller.Apply(ctx, &apiv1.ApplyRequest{Transaction: transaction, DryRun: true})),
		"resolve":     discard(caller.ResolveRequest(ctx, "id")),
		"list":        discard(caller.List(ctx, &apiv1.ListRequest{Kinds: serviceKind})),
		"enrollment":  discard(caller.CreateEnrollment(ctx, &apiv1.CreateEnrollmentRequest{Target: &apiv1.CreateEnrollmentRequest_Name{Name: "admin"}})),
		"explain":     discard(caller.Explain(ctx, "admin", "wms")),
		"block":       discard(caller.Block(ctx, "admin")),
		"routers":     discard(caller.ListRouters(ctx, runtime)),
		"terminators": discard(caller.ListTerminators(ctx, runtime)),
		"links":       discard(caller.ListLinks(ctx, runtime)),
		"circuits":    discard(caller.ListCircuits(ctx, runtime)),
		"status":      discard(caller.GetStatus(ctx)),
		"transfer":    discard(caller.TransferLeader(ctx, "c1")),
		"backup":      caller.Backup(ctx, io.Discard),
		"audit":       caller.WatchAudit(ctx, func(*apiv1.AuditEvent) error { return errors.New("received an event") }),
	}
}

func TestOnlyAdminsUseTheAdminAPI(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	revoked := c.connect(c.enroll(&apiv1.Identity{Name: "revoked", Admin: new(true)}))
	must(revoked.GetStatus(ctx))
	c.DeleteObject(apiv1.Kind_KIND_IDENTITY, "revoked")
	blocked := c.connect(c.enroll(&apiv1.Identity{Name: "blocked", Admin: new(true)}))
	must(c.Admin.Block(ctx, "blocked"))
	unenrolled := must(c.Plan.Controllers[0].IssueCredentials(pki.RoleIdentity, c.Plan.Admin.ID, "admin", pki.GenerateKey(), time.Now()))
	expired := must(c.Plan.Controllers[0].IssueCredentials(pki.RoleIdentity, c.Plan.Admin.ID, "admin", c.Plan.Admin.Key, time.Now().Add(-2*pki.LeafLifetime)))
	foreignController := must(must(pki.NewRoot(time.Now())).IssueController(1, "c1", nil, time.Now()))
	foreign := must(foreignController.IssueCredentials(pki.RoleIdentity, c.Plan.Admin.ID, "admin", c.Plan.Admin.Key, time.Now()))
	foreign.ClusterID, foreign.Roots, foreign.Controllers = c.Plan.Admin.ClusterID, c.Plan.Admin.Roots, c.Plan.Admin.Controllers

	for _, testCase := range []struct {
		name     string
		caller   *apiclient.Client
		expected apierror.Code
		canLogIn bool
	}{
		{"non-admin", c.connect(c.enroll(&apiv1.Identity{Name: "scanner"})), apierror.PermissionDenied, true},
		{"router", c.connect(c.enroll(&apiv1.Router{Name: "edge", Region: "east"})), apierror.Unauthenticated, false},
		{"revoked admin on an open connection", revoked, apierror.Unauthenticated, false},
		{"blocked admin", blocked, apierror.PermissionDenied, false},
		{"certificate for an unenrolled key", c.connect(unenrolled), apierror.Unauthenticated, false},
		{"expired certificate", c.connect(expired), apierror.Unauthenticated, false},
		{"certificate of another cluster", c.connect(foreign), apierror.Unauthenticated, false},
	} {
		operations := listAdminOperations(ctx, testCase.caller)
		if _, err := testCase.caller.Login(ctx, ""); err != nil || !testCase.canLogIn {
			operations["login"] = err
		}
		for operation, err := range operations {
			if apierror.CodeOf(err) != testCase.expected {
				t.Errorf("%s: %s: error = %v, expected %v", testCase.name, operation, err, testCase.expected)
			}
		}
	}
}

func TestJSONRequests(t *testing.T) {
	c := startCluster(t, 1)
	admin, anonymous := c.newHTTPClient(c.Files.AdminIdentity), c.newHTTPClient("")
	const transaction = `"transaction": {"puts": [{"service": {"name": "wms"}}]}`
	oversized := `{"name": "` + strings.Repeat("x", 128<<10) + `"}`
	for _, testCase := range []struct {
		name       string
		caller     *http.Client
		path, body string
		expected   httpResult
	}{
		{"write", admin, apiv1connect.ConfigServiceApplyProcedure, "{" + transaction + "}", httpResult{200, "", `"region_durable"`}},
		{"read", admin, apiv1connect.ConfigServiceListProcedure, `{"kinds": ["KIND_SERVICE"], "min_index": 1}`, httpResult{200, "", `"wms"`}},
		{"misspelled field", admin, apiv1connect.ConfigServiceApplyProcedure, `{"dryrun": true, ` + transaction + "}", httpResult{400, "INVALID_ARGUMENT", "dryrun"}},
		{"stale replica", admin, apiv1connect.DeviceServiceListServicesProcedure, `{"min_index": 9999}`, httpResult{503, "STALE_REPLICA", "min_index=9999"}},
		{"anonymous write", anonymous, apiv1connect.ConfigServiceApplyProcedure, oversized, httpResult{401, "UNAUTHENTICATED", "client certificate"}},
		{"anonymous login", anonymous, apiv1connect.DeviceServiceLoginProcedure, "{}", httpResult{401, "UNAUTHENTICATED", "client certificate"}},
		{"oversized request", anonymous, apiv1connect.DeviceServiceEnrollProcedure, oversized, httpResult{400, "INVALID_ARGUMENT", "65536"}},
		{"peer procedure", admin, apiv1connect.BlockServiceShareBlocksProcedure, "{}", httpResult{403, "PERMISSION_DENIED", "not a member"}},
		{"local procedure", admin, apiv1connect.LocalServiceRecoverProcedure, "{}", httpResult{404, "", ""}},
	} {
		result := sendHTTP(t, testCase.caller, c.formatURL(testCase.path), strings.NewReader(testCase.body))
		if expected := testCase.expected; result.statusCode != expected.statusCode || result.errorCode != expected.errorCode || !strings.Contains(result.body, expected.body) {
			t.Errorf("%s: result = %+v, expected %+v", testCase.name, result, expected)
		}
	}
	if result := sendHTTP(t, anonymous, c.formatURL("/healthz"), nil); result.statusCode != http.StatusOK {
		t.Errorf("/healthz = %+v", result)
	}
}

type endlessReader struct{}

func (endlessReader) Read(buffer []byte) (int, error) {
	return copy(buffer, bytes.Repeat([]byte{' '}, len(buffer))), nil
}

func TestEndlessRequestIsRefused(t *testing.T) {
	c := startCluster(t, 1)
	start := time.Now()
	result := sendHTTP(t, c.newHTTPClient(""), c.formatURL(apiv1connect.DeviceServiceEnrollProcedure), endlessReader{})
	if elapsed := time.Since(start); result.statusCode != http.StatusBadRequest || result.errorCode != "INVALID_ARGUMENT" || elapsed > 10*time.Second {
		t.Errorf("result = %+v after %s, expected status 400 and INVALID_ARGUMENT well before the read timeout", result, elapsed)
	}
}

func TestStalledConnectionsAreClosed(t *testing.T) {
	c := startCluster(t, 1)
	address := c.DescribeMember(0).Address
	withoutHandshake := must(net.Dial("tcp", address))
	withoutRequest := must(tls.Dial("tcp", address, c.Plan.Admin.ClientTLS(pki.ProtocolHTTP1, pki.RoleController)))
	must(c.Admin.Login(t.Context(), ""))
	for name, conn := range map[string]net.Conn{"no handshake": withoutHandshake, "no request": withoutRequest} {
		_ = conn.SetReadDeadline(time.Now().Add(3 * transport.HandshakeTimeout))
		if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: the connection is still open", name)
		}
		_ = conn.Close()
	}
}

func TestOversizedWriteIsRefusedWithAKnownOutcome(t *testing.T) {
	c := startCluster(t, 1)
	transaction := store.Put(&apiv1.Service{Name: strings.Repeat("x", 65<<20)})
	_, err := c.Admin.Apply(t.Context(), &apiv1.ApplyRequest{Transaction: transaction})
	if !errors.Is(err, apierror.InvalidArgument) || !strings.Contains(err.Error(), "67108864") {
		t.Errorf("error = %v, expected INVALID_ARGUMENT with the limit", err)
	}
	result := sendHTTP(t, c.newHTTPClient(c.Files.AdminIdentity), c.formatURL(apiv1connect.ConfigServiceApplyProcedure), bytes.NewReader(make([]byte, 65<<20)))
	if result.errorCode != "INVALID_ARGUMENT" || !strings.Contains(result.body, "67108864") {
		t.Errorf("the controller's result = %+v, expected INVALID_ARGUMENT with the limit", result)
	}
}

func TestStalledRequestsStarveNoOtherCaller(t *testing.T) {
	c := startCluster(t, 1)
	overloading, idle := c.enroll(&apiv1.Identity{Name: "overloading"}), c.enroll(&apiv1.Identity{Name: "idle"})
	transport := &http.Transport{TLSClientConfig: overloading.ClientTLS(pki.ProtocolHTTP2, pki.RoleController), ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
	defer transport.CloseIdleConnections()
	body, bodyWriter := io.Pipe()
	defer bodyWriter.Close()
	// The logins below hold a slot for a moment, so a stalled request that was shed meanwhile is sent again.
	stalling, stopStalling := context.WithCancel(t.Context())
	defer stopStalling()
	for range 300 {
		go func() {
			for ; stalling.Err() == nil; time.Sleep(100 * time.Millisecond) {
				request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, c.formatURL(apiv1connect.DeviceServiceLoginProcedure), io.NopCloser(body)))
				request.Header.Set("Content-Type", "application/json")
				if response, err := transport.RoundTrip(request); err == nil {
					_ = response.Body.Close()
				}
			}
		}()
	}
	loginAsOverloading := func() error { return discard(c.connect(overloading).Login(t.Context(), "")) }
	testcluster.WaitUntil(t, "the overloading identity is shed", func() bool { return errors.Is(loginAsOverloading(), apierror.Overloaded) })
	must(c.connect(idle).Login(t.Context(), ""))
	stopStalling()
	_ = bodyWriter.Close()
	testcluster.WaitUntil(t, "the overloading identity is served again", func() bool { return loginAsOverloading() == nil })
}

func TestSigningKeyRotationWithoutQuorumGetsNoQuorum(t *testing.T) {
	c := startCluster(t, 3)
	c.waitForReplication()
	c.StopControllers(0, 1)
	c.WaitUntil("the rotation of a stopped controller's key gets NO_QUORUM", func() bool {
		_, err := c.connect(c.Plan.Admin).RotateSigningKey(t.Context(), &apiv1.RotateSigningKeyRequest{Controller: "c1"})
		return errors.Is(err, apierror.NoQuorum)
	})
}
