package promises

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"os"
	"syscall"
	"time"

	"connectrpc.com/connect"

	"github.com/wirrin-logistics/holdfast/proto/holdfast/v1/apiv1connect"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// requestTimeout exceeds every bound that a check puts on a request.
const requestTimeout = 3 * time.Second

// endpoint is one controller's API as one identity. It neither retries nor fails over.
type endpoint struct {
	name    string
	config  apiv1connect.ConfigServiceClient
	cluster apiv1connect.ClusterServiceClient
	device  apiv1connect.DeviceServiceClient
	runtime apiv1connect.RuntimeServiceClient
}

func (c *cluster) openEndpoints(identityFile string) []endpoint {
	certificate, err := tls.LoadX509KeyPair(identityFile, identityFile)
	c.requireNoError(err)
	authority, err := os.ReadFile(c.CAFile)
	c.requireNoError(err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	client := &http.Client{Transport: &http.Transport{
		ForceAttemptHTTP2: true,
		// Each request to a paused controller starts another handshake, which would exhaust the file descriptors.
		MaxConnsPerHost: 256,
		TLSClientConfig: &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: roots},
	}}
	c.t.Cleanup(client.CloseIdleConnections)
	var endpoints []endpoint
	for _, controller := range c.Controllers {
		url := "https://" + controller.API
		endpoints = append(endpoints, endpoint{
			controller.Name,
			apiv1connect.NewConfigServiceClient(client, url), apiv1connect.NewClusterServiceClient(client, url),
			apiv1connect.NewDeviceServiceClient(client, url), apiv1connect.NewRuntimeServiceClient(client, url),
		})
	}
	return endpoints
}

// performCall runs operation with requestTimeout, and returns its times and result code.
func (r *recorder) performCall(client, controller string, operation func(context.Context) error) call {
	ctx, cancel := r.newTimeoutContext(requestTimeout)
	defer cancel()
	start := r.readClock()
	err := operation(ctx)
	result := call{interval: r.measureSince(start), Client: client, Controller: controller, Code: classifyError(err)}
	if err != nil {
		result.Message = err.Error()
	}
	return result
}

func classifyError(err error) string {
	if err == nil {
		return codeOK
	}
	if answer, ok := errors.AsType[*connect.Error](err); ok {
		if code := answer.Meta().Get("Holdfast-Error-Code"); code != "" {
			return code
		}
		if errors.Is(err, syscall.ECONNREFUSED) {
			return codeNotSent
		}
		return codeNoAnswer
	}
	if exit, ok := errors.AsType[*commandError](err); ok {
		switch exit.exitCode {
		case 3:
			return codeNoQuorum
		case 4:
			return codeOutcomeUnknown
		default:
			return "COMMAND_FAILED"
		}
	}
	for _, code := range []error{sdk.ErrOutcomeUnknown, sdk.ErrPermissionDenied, sdk.ErrUnauthenticated, sdk.ErrNotFound, sdk.ErrInvalidArgument, sdk.ErrLeaseExpired} {
		if errors.Is(err, code) {
			return code.Error()
		}
	}
	return "FAILED"
}
