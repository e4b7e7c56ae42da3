package relay

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	proxyproto "github.com/pires/go-proxyproto"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

const (
	// DefaultHealthInterval is the HealthInterval of `host` and of a router's terminators.
	DefaultHealthInterval = 2 * time.Second
	// unhealthyThreshold is the number of consecutive failed checks that makes a target unhealthy.
	unhealthyThreshold = 2
	// healthRetryInterval separates checks after a failed one.
	healthRetryInterval = 250 * time.Millisecond
	healthCheckTimeout  = 3 * time.Second
)

// WatchHealth calls report with the first result and with each change, until ctx ends.
// report gets nil for a healthy target and otherwise the last check's error.
//
// The default check of a TCP target abandons the handshake before the server can accept
// it, and is skipped while the server keeps a connection open: a printer that is busy with one job
// refuses the next. A connection whose download has stalled does not count, because the kernel
// of a dead server keeps it open. A UDP target and forwarding have no default check.
func (b *Backend) WatchHealth(ctx context.Context, report func(error)) {
	hasCheck := b.options.HealthURL != "" || b.target.Network == address.TCP
	if b.options.HealthInterval == 0 || !hasCheck {
		report(nil)
		<-ctx.Done()
		return
	}
	var err error
	if b.canCheckUnobserved() {
		err = b.checkHealth(ctx)
	}
	for ctx.Err() == nil {
		report(err)
		if err == nil {
			err = b.waitUntilUnhealthy(ctx)
		} else {
			err = b.waitUntilHealthy(ctx)
		}
	}
}

// canCheckUnobserved is false if a check is a full connection. Then only a failure starts one.
func (b *Backend) canCheckUnobserved() bool {
	return b.options.HealthURL != "" || hasHalfOpenProbe && b.options.Dial == nil
}

func (b *Backend) waitUntilHealthy(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(healthRetryInterval):
		}
		if b.checkHealth(ctx) == nil {
			return nil
		}
	}
}

func (b *Backend) waitUntilUnhealthy(ctx context.Context) (err error) {
	for failureCount := 0; failureCount < unhealthyThreshold; {
		var timer <-chan time.Time
		trigger := b.connectFailures
		if failureCount > 0 {
			timer = time.After(healthRetryInterval)
			trigger = nil
		} else if b.canCheckUnobserved() {
			timer = time.After(b.options.HealthInterval)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-timer:
		case <-trigger:
		}
		failureCount++
		if err = b.checkHealth(ctx); err == nil {
			failureCount = 0
		}
	}
	return err
}

func (b *Backend) checkHealth(ctx context.Context) error {
	if b.options.HealthURL != "" {
		return b.checkURL(ctx)
	}
	if b.hasEstablished() {
		return nil
	}
	err := b.probeTarget(ctx)
	if b.hasEstablished() {
		return nil
	}
	return err
}

func (b *Backend) probeTarget(ctx context.Context) error {
	var conn net.Conn
	var err error
	if b.canCheckUnobserved() {
		conn, err = dialTimed(ctx, dialHalfOpen, b.target, healthCheckTimeout)
	} else {
		conn, err = b.dial(ctx, b.target, healthCheckTimeout)
	}
	if err == nil {
		Abort(conn)
	}
	return err
}

func (b *Backend) checkURL(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, b.options.HealthURL, nil)
	if err != nil {
		return err
	}
	if user := request.URL.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	// The transport follows no redirect and ignores proxy environment variables.
	transport := &http.Transport{DisableKeepAlives: true, TLSHandshakeTimeout: healthCheckTimeout, ResponseHeaderTimeout: healthCheckTimeout}
	transport.DialContext = b.dialHealthServer
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusBadRequest {
		return fmt.Errorf("GET %s: status=%d", request.URL.Redacted(), response.StatusCode)
	}
	return nil
}

// dialHealthServer sends the PROXY header of a health check if the server's port is the target's, which requires one.
func (b *Backend) dialHealthServer(ctx context.Context, network, hostPort string) (net.Conn, error) {
	conn, err := dialTimed(ctx, newSocketDialFunc(new(net.Dialer)), address.Target{Network: network, Address: hostPort}, healthCheckTimeout)
	checked, _ := address.ParseDestination(hostPort)
	served, _ := address.ParseDestination(b.target.Address)
	if err != nil || !b.options.ProxyProtocol || b.target.Network != address.TCP || checked.Port != served.Port {
		return conn, err
	}
	if _, err := (&proxyproto.Header{Version: 2, Command: proxyproto.LOCAL}).WriteTo(conn); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}
