package tunnel

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/relay"
)

// rebindInterval separates the attempts to bind a service that was refused.
const rebindInterval = 2 * time.Second

// Listener is a bound service. Close withdraws it and leaves accepted connections open.
type Listener interface {
	// Accept returns a connection that is not yet confirmed.
	Accept() (relay.Conn, error)
	// SetHealthy says whether the target works. An unhealthy listener gets no new connection.
	SetHealthy(isHealthy bool)
	Close() error
}

// HostedService is one service of a Host.
type HostedService struct {
	Name string
	// Listen binds the service, whose target is healthy or not.
	Listen func(ctx context.Context, isHealthy bool) (Listener, error)
	// Streams serves TCP and decides the service's health. Datagrams serves UDP. They may be equal.
	Streams, Datagrams *relay.Backend
}

// TransientError marks a failure of HostedService.Listen that is no verdict on the bind.
type TransientError struct{ Cause error }

func (e *TransientError) Error() string { return e.Cause.Error() }
func (e *TransientError) Unwrap() error { return e.Cause }

// isFinalFailure reports whether err lasts until an operator acts. An expired lease ends when the controllers have a quorum.
func isFinalFailure(err error) bool {
	_, isTransient := errors.AsType[*TransientError](err)
	return err != nil && !isTransient && !errors.Is(err, apierror.LeaseExpired)
}

// Host binds each service, and serves its connections while it is healthy.
//
// When ctx ends, Host withdraws the services, ends their UDP flows, and lets open streams
// finish for up to drainTimeout. A service that cannot be bound is retried, unless every
// service has a final failure. Host then returns their errors. It returns relay.ErrUndelivered if drainTimeout cuts a complete upload.
func Host(ctx context.Context, services []HostedService, drainTimeout time.Duration, logger *slog.Logger) error {
	streamContext, abortStreams := context.WithCancel(context.WithoutCancel(ctx))
	defer abortStreams()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h := &host{streamContext: streamContext, failures: make([]error, len(services)), stop: cancel}
	var supervisors sync.WaitGroup
	for index, service := range services {
		supervisors.Go(func() { h.supervise(ctx, index, service, logger.With("service", service.Name)) })
	}
	supervisors.Wait()

	if count := h.connectionCount.Load(); count > 0 {
		logger.Info("draining", "connection_count", count, "timeout", drainTimeout)
	}
	defer time.AfterFunc(drainTimeout, abortStreams).Stop()
	h.connections.Wait()
	return errors.Join(h.result, h.losses.Err())
}

type host struct {
	// streamContext outlasts the context of Host by the drain.
	streamContext   context.Context
	connections     sync.WaitGroup
	connectionCount atomic.Int64
	losses          relay.LossCounter
	stop            context.CancelFunc

	// mutex guards failures and result.
	mutex sync.Mutex
	// failures holds, for each service, the error that ended its last bind, or nil.
	failures []error
	// result is set once every service has a final failure.
	result error
}

// healthFlag passes a target's health to the service's present listener.
type healthFlag struct {
	logger *slog.Logger
	// mutex guards listener, which may be nil, and the changes of isHealthy.
	mutex     sync.Mutex
	listener  Listener
	isHealthy atomic.Bool
}

// update calls change under the mutex, and then informs the listener.
func (f *healthFlag) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
	if f.listener == nil {
		return
	}
	if f.listener.SetHealthy(f.isHealthy.Load()); f.isHealthy.Load() {
		f.logger.Info("hosting")
	}
}

// supervise keeps service bound, and its listener informed of its health, until ctx ends.
func (h *host) supervise(ctx context.Context, index int, service HostedService, logger *slog.Logger) {
	health := healthFlag{logger: logger}
	var binder sync.WaitGroup
	defer binder.Wait()
	startBinder := sync.OnceFunc(func() { binder.Go(func() { h.bindUntilCanceled(ctx, &health, index, service, logger) }) })
	service.Streams.WatchHealth(ctx, func(err error) {
		if err != nil {
			logger.Warn("the service is withdrawn until its target passes a health check", "error", err)
		}
		health.update(func() { health.isHealthy.Store(err == nil) })
		startBinder()
	})
}

func (h *host) bindUntilCanceled(ctx context.Context, health *healthFlag, index int, service HostedService, logger *slog.Logger) {
	for {
		listener, err := service.Listen(ctx, health.isHealthy.Load())
		if err == nil {
			h.setFailure(index, nil)
			health.update(func() { health.listener = listener })
			stopClosing := context.AfterFunc(ctx, func() { listener.Close() })
			err = h.acceptConnections(ctx, listener, service, logger)
			stopClosing()
			health.update(func() { health.listener = nil })
			listener.Close()
		}
		if ctx.Err() != nil {
			return
		}
		if h.setFailure(index, err) {
			logger.Error("the service is not hosted", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(rebindInterval):
		}
	}
}

// setFailure stops the host if every service has a final failure. It reports whether err is new and not that last one.
func (h *host) setFailure(index int, err error) (shouldLog bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isNew := h.failures[index] == nil
	h.failures[index] = err
	for _, failure := range h.failures {
		if !isFinalFailure(failure) {
			return isNew
		}
	}
	h.result = errors.Join(h.failures...)
	h.stop()
	return false
}

func (h *host) acceptConnections(ctx context.Context, listener Listener, service HostedService, logger *slog.Logger) error {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		backend, connContext := service.Streams, h.streamContext
		if conn.Network() == address.UDP {
			// A flow has no end to wait for, and its client's next datagram finds another host.
			backend, connContext = service.Datagrams, ctx
		}
		h.connectionCount.Add(1)
		h.connections.Add(1)
		go backend.Serve(connContext, conn, func(err error) {
			defer h.connections.Done()
			defer h.connectionCount.Add(-1)
			h.losses.RecordResult(err)
			if errors.Is(err, relay.ErrNotServed) {
				logger.Warn("dial failed", "client", conn.PeerName(), "error", err)
			} else if err != nil && !errors.Is(err, net.ErrClosed) {
				logger.Debug("connection aborted", "client", conn.PeerName(), "error", err)
			}
		})
	}
}
