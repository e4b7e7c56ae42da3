package cli

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/proto/holdfast/v1/apiv1connect"
)

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// fakeController is at index 4, and has no quorum except for ResolveRequest.
type fakeController struct {
	apiv1connect.UnimplementedConfigServiceHandler
	// writeError answers Apply.
	writeError apierror.Code
	// listError, unless it is 0, answers List.
	listError apierror.Code
	// refusalDelay precedes the answer to Apply and to ListServices.
	refusalDelay time.Duration
	readCount    atomic.Int64

	t            *testing.T
	identityFile string
	// lastSource is the source of the last object that Apply has received.
	lastSource atomic.Pointer[string]
}

type fakeDeviceService struct {
	apiv1connect.UnimplementedDeviceServiceHandler
	controller *fakeController
}

func (f fakeDeviceService) ListServices(context.Context, *apiv1.ListServicesRequest) (*apiv1.ListServicesResponse, error) {
	f.controller.readCount.Add(1)
	time.Sleep(f.controller.refusalDelay)
	return nil, apicodec.EncodeError(apierror.NoQuorum)
}

func (f *fakeController) Apply(_ context.Context, request *apiv1.ApplyRequest) (*apiv1.ApplyResponse, error) {
	if puts := request.Transaction.GetPuts(); len(puts) > 0 {
		f.lastSource.Store(&puts[len(puts)-1].Source)
	}
	time.Sleep(f.refusalDelay)
	return nil, apicodec.EncodeError(f.writeError)
}

func (f *fakeController) ResolveRequest(context.Context, *apiv1.ResolveRequestRequest) (*apiv1.ResolveRequestResponse, error) {
	return &apiv1.ResolveRequestResponse{Index: 4, Error: apierror.ToProto(apierror.New(apierror.Conflict, "%s: refused", *f.lastSource.Load()))}, nil
}

// startServer also creates f.identityFile.
func (f *fakeController) startServer(t *testing.T) {
	credentials := requireValue(requireValue(pki.NewRoot(time.Now())).IssueController(1, "c1", nil, time.Now()))
	listener, mux := requireValue(net.Listen("tcp", "127.0.0.1:0")), http.NewServeMux()
	mux.HandleFunc("/healthz", func(http.ResponseWriter, *http.Request) {})
	mux.Handle(apiv1connect.NewConfigServiceHandler(f))
	mux.Handle(apiv1connect.NewDeviceServiceHandler(fakeDeviceService{controller: f}))
	credentials.Controllers = []string{listener.Addr().String()}
	f.t, f.identityFile = t, filepath.Join(t.TempDir(), "admin.pem")
	if err := requireValue(credentials.IssueCredentials(pki.RoleIdentity, 1, "admin", pki.GenerateKey(), time.Now())).Save(f.identityFile); err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: mux}
	go func() { _ = server.Serve(tls.NewListener(listener, credentials.ServerTLS(pki.ProtocolHTTP2))) }()
	t.Cleanup(func() { _ = server.Close() })
}

// runUntilOutput repeats a command until its output contains expected, because a busy machine may miss an answer.
// It returns the output and the duration of that run.
func (f *fakeController) runUntilOutput(expected string, arguments ...string) (string, time.Duration) {
	f.t.Helper()
	var output bytes.Buffer
	for range 20 {
		output.Reset()
		startedAt := time.Now()
		if Run(append(arguments, "--identity", f.identityFile), strings.NewReader(""), &output, &output); strings.Contains(output.String(), expected) {
			return output.String(), time.Since(startedAt)
		}
	}
	f.t.Fatalf("%q: output = %q, expected %q", arguments, &output, expected)
	return "", 0
}
