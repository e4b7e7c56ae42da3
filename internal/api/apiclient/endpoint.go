package apiclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	"github.com/wirrin-logistics/holdfast/proto/holdfast/v1/apiv1connect"
)

const (
	// responsiveWindow is how long received bytes prove that a controller is alive.
	responsiveWindow = 100 * time.Millisecond
	// connectionTimeout is the silence after which a connection is replaced.
	connectionTimeout = 5 * time.Second
	// silenceRoundTrips is the least silence, in round trips, after which a controller counts as lost.
	silenceRoundTrips = 3
)

// dialError proves that no request reached the controller.
type dialError struct{ error }

func (e dialError) Unwrap() error { return e.error }

// endpoint is the HTTP/2 connection to one controller.
type endpoint struct {
	address   string
	lifetime  context.Context
	transport atomic.Pointer[http.Transport]
	identity  identityTransport
	// cloneTransport returns an unused copy of the first transport.
	cloneTransport func() *http.Transport
	// lastDialed, lastReceived and lastCommitted are clock.ReadProcessClock readings, or 0.
	lastDialed, lastReceived, lastCommitted atomic.Int64
	probes                                  singleflight.Group
	// quorumProbes paces the probes of all silenceMonitor.probeQuorum calls.
	quorumProbes rate.Sometimes
	// lastAnswer is nil until a probe has been answered.
	lastAnswer atomic.Pointer[probeAnswer]
	// roundTrip is the least time.Duration of a handshake or probe on the current connection, or 0.
	roundTrip atomic.Int64
	speed     speed
	// connected is closed and replaced by each completed handshake.
	connected atomic.Pointer[chan struct{}]
	// name is the controller's, from its certificate, or nil before a handshake.
	name atomic.Pointer[string]
	// isRenewalRequested is set by a response with apicodec.RenewHeader.
	isRenewalRequested atomic.Bool

	config  apiv1connect.ConfigServiceClient
	runtime apiv1connect.RuntimeServiceClient
	device  apiv1connect.DeviceServiceClient
	cluster apiv1connect.ClusterServiceClient
	console apiv1connect.ConsoleServiceClient
	editor  apiv1connect.EditorServiceClient
}

type probeAnswer struct {
	sentAt, receivedAt clock.Instant
	// quorumAge is the value of apicodec.QuorumAgeHeader.
	quorumAge time.Duration
}

// newEndpoint connects on first use, and disconnects when lifetime ends.
func newEndpoint(lifetime context.Context, options Options, address string, config *tls.Config) *endpoint {
	e := &endpoint{address: address, lifetime: lifetime, quorumProbes: rate.Sometimes{Interval: quorumProbeInterval}}
	e.connected.Store(new(make(chan struct{})))
	first := &http.Transport{
		Protocols:          new(http.Protocols),
		MaxConnsPerHost:    1,
		DisableCompression: true,
		IdleConnTimeout:    time.Minute,
		HTTP2:              &http.HTTP2Config{SendPingTimeout: connectionTimeout, PingTimeout: connectionTimeout},
		DialTLSContext: func(context.Context, string, string) (net.Conn, error) {
			conn, roundTrip, err := transport.DialTimedTLS(lifetime, observedNetwork{options.Network, e}, address, config, connectionTimeout)
			if err != nil {
				return nil, dialError{err}
			}
			e.name.Store(&conn.ConnectionState().PeerCertificates[0].Subject.CommonName)
			e.roundTrip.Store(int64(roundTrip))
			close(*e.connected.Swap(new(make(chan struct{}))))
			return conn, nil
		},
	}
	first.Protocols.SetHTTP2(true)
	e.transport.Store(first)
	e.cloneTransport = first.Clone().Clone
	e.identity = identityTransport{e, options.ReadIDToken, options.ReportRefusedIDToken}
	httpClient, baseURL := &http.Client{Transport: e.identity}, "https://"+address
	e.config = apiv1connect.NewConfigServiceClient(httpClient, baseURL)
	e.runtime = apiv1connect.NewRuntimeServiceClient(httpClient, baseURL)
	e.device = apiv1connect.NewDeviceServiceClient(httpClient, baseURL)
	e.cluster = apiv1connect.NewClusterServiceClient(httpClient, baseURL)
	e.console = apiv1connect.NewConsoleServiceClient(httpClient, baseURL)
	e.editor = apiv1connect.NewEditorServiceClient(httpClient, baseURL)
	return e
}

// quorumTimeoutKey is the context key of the time.Duration for apicodec.QuorumTimeoutHeader.
type quorumTimeoutKey struct{}

// operationIDKey is the context key of the string for apicodec.OperationHeader.
type operationIDKey struct{}

// minIndexKey is the context key of the uint64 for apicodec.MinIndexHeader.
type minIndexKey struct{}

// RoundTrip implements http.RoundTripper, and notes a request to renew the current certificate.
func (e *endpoint) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	if operationID, isSet := request.Context().Value(operationIDKey{}).(string); isSet {
		request.Header.Set(apicodec.OperationHeader, operationID)
	}
	if timeout, isSet := request.Context().Value(quorumTimeoutKey{}).(time.Duration); isSet {
		request.Header.Set(apicodec.QuorumTimeoutHeader, strconv.FormatInt(timeout.Milliseconds(), 10))
	}
	if index, isSet := request.Context().Value(minIndexKey{}).(uint64); isSet {
		request.Header.Set(apicodec.MinIndexHeader, strconv.FormatUint(index, 10))
	}
	current := e.transport.Load()
	response, err := current.RoundTrip(request)
	if err == nil && response.Header.Get(apicodec.RenewHeader) != "" && current == e.transport.Load() {
		e.isRenewalRequested.Store(true)
	}
	return response, err
}

// replaceConnection makes later requests use a new handshake. Those in progress finish on the old connection.
func (e *endpoint) replaceConnection() {
	e.transport.Swap(e.cloneTransport()).CloseIdleConnections()
}

func (e *endpoint) getName() string { return *cmp.Or(e.name.Load(), new("")) }

func (e *endpoint) getRoundTrip() time.Duration { return time.Duration(e.roundTrip.Load()) }

// scaleTimeout returns timeout, or more if the path is too slow to judge silence within it.
func (e *endpoint) scaleTimeout(timeout time.Duration) time.Duration {
	return max(timeout, silenceRoundTrips*e.getRoundTrip())
}

// waitForAnswer returns nil once the controller has answered a probe or completed a handshake.
// Accepting the handshake saves a new client one round trip.
func (e *endpoint) waitForAnswer() error {
	connected := *e.connected.Load()
	select {
	case <-connected:
		return nil
	case result := <-e.startProbe():
		return result.Err
	}
}

func (e *endpoint) isResponsive() bool { return isRecent(&e.lastReceived) }

// isHeard reports whether a byte arrived in the last hedgeSilence.
func (e *endpoint) isHeard(now clock.Instant) bool {
	receivedAt := clock.Instant(e.lastReceived.Load())
	return receivedAt != 0 && now.Sub(receivedAt) < hedgeSilence
}

// canSkipProbe lets a write skip the probe only just after a commit. A write that
// races with the controller's death is then one in flight as quorum is lost, and
// every write of an outage gets NO_QUORUM.
func (e *endpoint) canSkipProbe(policy retryPolicy) bool {
	return e.isResponsive() && !e.speed.isSlow() && (!policy.hasEffect || isRecent(&e.lastCommitted))
}

func isRecent(reading *atomic.Int64) bool {
	last := clock.Instant(reading.Load())
	return last != 0 && clock.ReadProcessClock().Sub(last) < responsiveWindow
}

// startProbe calls sendProbe, unless an earlier call of startProbe is still doing so.
func (e *endpoint) startProbe() <-chan singleflight.Result {
	return e.probes.DoChan("", func() (any, error) { return nil, e.sendProbe() })
}

// sendProbe sends a request that has no effect. Any HTTP status counts as an answer.
func (e *endpoint) sendProbe() error {
	ctx, cancel := context.WithCancelCause(e.lifetime)
	defer cancel(nil)
	// A dial has its own timeouts, so this one starts when there is a connection.
	timeout := time.AfterFunc(math.MaxInt64, func() { cancel(context.DeadlineExceeded) })
	defer timeout.Stop()
	var sentAt atomic.Int64
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		sentAt.Store(int64(clock.ReadProcessClock()))
		timeout.Reset(e.scaleTimeout(connectionTimeout))
	}})
	report, err := e.requestHealth(ctx)
	if _, dialFailed := errors.AsType[dialError](err); err != nil && !dialFailed && ctx.Err() == nil {
		// The connection may predate a restart of the controller.
		report, err = e.requestHealth(ctx)
	}
	if err != nil {
		e.lastReceived.Store(0)
		e.transport.Load().CloseIdleConnections()
		return err
	}
	answer := &probeAnswer{sentAt: clock.Instant(sentAt.Load()), receivedAt: clock.ReadProcessClock(), quorumAge: report.quorumAge}
	e.lastAnswer.Store(answer)
	e.speed.recordProbe(answer, e.getRoundTrip())
	e.roundTrip.Store(min(e.roundTrip.Load(), int64(answer.receivedAt.Sub(answer.sentAt))))
	return nil
}

type healthReport struct {
	// quorumAge is the value of apicodec.QuorumAgeHeader, or 0 if there is none.
	quorumAge time.Duration
	// leaseAge is the value of apicodec.LeaseAgeHeader, or negative if there is none.
	leaseAge time.Duration
}

func (e *endpoint) requestHealth(ctx context.Context) (report healthReport, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+e.address+"/healthz", nil)
	if err != nil {
		return report, err
	}
	response, err := e.RoundTrip(request)
	if err != nil {
		return report, err
	}
	ageMs, _ := strconv.ParseUint(response.Header.Get(apicodec.QuorumAgeHeader), 10, 32)
	report = healthReport{quorumAge: time.Duration(ageMs) * time.Millisecond, leaseAge: -1}
	if leaseAgeMs, err := strconv.ParseUint(response.Header.Get(apicodec.LeaseAgeHeader), 10, 32); err == nil {
		report.leaseAge = time.Duration(leaseAgeMs) * time.Millisecond
	}
	_, err = io.Copy(io.Discard, io.LimitReader(response.Body, 4096))
	return report, errors.Join(err, response.Body.Close())
}

type observedNetwork struct {
	transport.Dialer
	endpoint *endpoint
}

func (n observedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Dialer.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	n.endpoint.lastDialed.Store(int64(clock.ReadProcessClock()))
	stopClosing := context.AfterFunc(n.endpoint.lifetime, func() { _ = conn.Close() })
	return &observedConn{conn, n.endpoint, stopClosing}, nil
}

type observedConn struct {
	net.Conn
	endpoint    *endpoint
	stopClosing func() bool
}

func (c *observedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if err == nil {
		c.endpoint.lastReceived.Store(int64(clock.ReadProcessClock()))
	} else {
		c.endpoint.lastReceived.Store(0)
	}
	return count, err
}

func (c *observedConn) Close() error {
	c.stopClosing()
	return c.Conn.Close()
}
