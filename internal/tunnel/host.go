package tunnel

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	// unhealthyThreshold is the number of consecutive failed checks that withdraws a target.
	unhealthyThreshold = 2
	// healthRetryInterval separates checks after a failed one.
	healthRetryInterval = 250 * time.Millisecond
	healthCheckTimeout  = 3 * time.Second
)

// HostOptions configures Host.
type HostOptions struct {
	// Listen binds the service. Closing its result must withdraw the
	// terminators and leave accepted connections open.
	Listen func(ctx context.Context) (net.Listener, error)
	// Target is the HOST:PORT of the TCP server.
	Target string
	// HealthInterval separates health checks; 0 disables them.
	HealthInterval time.Duration
	// HealthURL, if set, must answer GET with a status below 400.
	// Otherwise a check is a TCP connect to Target.
	HealthURL string
	Logger    *slog.Logger
}

// Host forwards a service's connections to a TCP server until ctx ends.
// The service is bound only while the server passes its health checks.
func Host(ctx context.Context, options HostOptions) error {
	var forwarders sync.WaitGroup
	defer forwarders.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	host := &host{HostOptions: options, dialFailures: make(chan struct{}, 1)}
	for host.waitUntilHealthy(ctx) {
		listener, err := options.Listen(ctx)
		if err != nil {
			return err
		}
		host.Logger.Info("hosting", "target", host.Target)
		forwarders.Go(func() {
			if err := Forward(ctx, listener, host.dialForClient, host.Logger); err != nil {
				cancel(err)
			}
		})
		host.waitUntilUnhealthy(ctx)
		listener.Close()
	}
	return context.Cause(ctx)
}

type host struct {
	HostOptions
	// dialFailures triggers a health check before the interval has elapsed.
	dialFailures chan struct{}
}

func (h *host) dialTarget(ctx context.Context) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", h.Target)
}

func (h *host) dialForClient(ctx context.Context) (net.Conn, error) {
	conn, err := h.dialTarget(ctx)
	if err != nil {
		select {
		case h.dialFailures <- struct{}{}:
		default:
		}
	}
	return conn, err
}

// waitUntilHealthy returns false if ctx ends first.
func (h *host) waitUntilHealthy(ctx context.Context) bool {
	for attempt := 0; ctx.Err() == nil; attempt++ {
		if h.HealthInterval == 0 {
			return true
		}
		err := h.checkHealth(ctx)
		if err == nil {
			return true
		}
		if attempt == 0 {
			h.Logger.Warn("waiting for the target to pass a health check", "target", h.Target, "error", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(healthRetryInterval):
		}
	}
	return false
}

// waitUntilUnhealthy also returns when ctx ends.
func (h *host) waitUntilUnhealthy(ctx context.Context) {
	if h.HealthInterval == 0 {
		<-ctx.Done()
		return
	}
	for failureCount := 0; failureCount < unhealthyThreshold; {
		delay, trigger := h.HealthInterval, h.dialFailures
		if failureCount > 0 {
			delay, trigger = healthRetryInterval, nil
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		case <-trigger:
		}
		failureCount++
		if h.checkHealth(ctx) == nil {
			failureCount = 0
		}
	}
	h.Logger.Warn("withdrawing the service", "target", h.Target, "failed_check_count", unhealthyThreshold)
}

func (h *host) checkHealth(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, healthCheckTimeout)
	defer cancel()
	if h.HealthURL == "" {
		conn, err := h.dialTarget(ctx)
		if err != nil {
			return err
		}
		return conn.Close()
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, h.HealthURL, nil)
	if err != nil {
		return err
	}
	// The transport follows no redirect and ignores proxy environment variables.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusBadRequest {
		return fmt.Errorf("GET %s: status=%d", request.URL.Redacted(), response.StatusCode)
	}
	return nil
}
