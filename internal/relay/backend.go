package relay

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/system/resources"
	"github.com/wirrin-logistics/holdfast/internal/system/stack"
)

// Conn is an incoming overlay connection that awaits Confirm or Reject.
// The relay also uses its Abort, Acknowledge, CloseWrite, Err, TryRead and Watch methods if it has them.
type Conn interface {
	net.Conn
	// Network is "tcp" or "udp". A "udp" Conn keeps datagram boundaries.
	Network() string
	// Destination is the HOST:PORT that the client dialed, or "".
	Destination() string
	PeerName() string
	PeerAttributes() []string
	// Confirm completes the client's dial.
	Confirm() error
	// Reject refuses the client's dial, which may then try another host.
	Reject(cause error) error
	// Done is closed when the connection is reset.
	Done() <-chan struct{}
}

// DialFunc has the signature of net.Dialer.DialContext.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Options configures a Backend.
type Options struct {
	// Service is the service's name, for the PROXY header.
	Service string
	// Target is HOST:PORT or udp://HOST:PORT. It must be empty if and only if Forward is set.
	Target string
	// Forward connects to the destination that the client dialed.
	Forward bool
	// GetRanges returns the service's current addresses and ports. Forward requires it.
	GetRanges func() (addresses, ports []string)
	// ProxyProtocol puts a PROXY protocol v2 header before each stream and each datagram.
	ProxyProtocol bool
	// HealthInterval separates health checks. 0 disables them.
	HealthInterval time.Duration
	// HealthURL, if set, must answer GET with a status below 400. It replaces the default check.
	HealthURL string
	// Dial, if set, replaces the operating system's sockets.
	Dial DialFunc
	// PortFile, if set, keeps the local ports of UDP flows for their callers across a restart.
	PortFile *PortFile
	// Logger, if set, gets warnings, and records where each forwarded connection goes, which no router or controller sees.
	Logger *slog.Logger
}

// Backend connects the incoming connections of one service to their server. It is safe for concurrent use.
type Backend struct {
	options Options
	// target is zero if options.Forward is set, and forwarding is nil otherwise.
	target     address.Target
	forwarding *forwarding
	admission  admission
	flows      *flowTable
	// servers holds what UDP flows have learned, and headerProbes what PROXY headers have.
	servers      *serverHistory
	headerProbes *headerProbes
	// connectFailures starts a health check before the interval has elapsed.
	connectFailures chan struct{}
	// establishedCount counts the connections that the server has accepted and has not closed, except those whose download has stalled.
	establishedCount atomic.Int64
}

// NewBackend returns an error if options.Target is invalid.
func NewBackend(options Options) (*Backend, error) {
	backend := &Backend{
		options: options, connectFailures: make(chan struct{}, 1), flows: getProcessFlows(),
		servers: newServerHistory(), headerProbes: newHeaderProbes(),
		admission: admission{maxOpen: resources.GetDescriptorLimit(maxPorts), maxClosed: maxPorts},
	}
	if options.Forward {
		if options.Target != "" || options.GetRanges == nil {
			return nil, errors.New("forwarding takes the service's ranges and no target")
		}
		backend.forwarding = &forwarding{getRanges: options.GetRanges, reachability: newReachability(), open: map[*forwardedConn]struct{}{}}
		return backend, nil
	}
	var err error
	if backend.target, err = address.ParseTarget(options.Target); err != nil {
		return nil, fmt.Errorf("target %w", err)
	}
	return backend, nil
}

// Serve connects client to its server, confirms it, and relays data until both have ended.
// Otherwise it rejects client, having delivered nothing. The end of ctx aborts both.
// It uses the caller's goroutine until client has no more input, and calls done at the end.
// The result is for logging: both ends have already been told.
func (b *Backend) Serve(ctx context.Context, client Conn, done func(err error)) {
	stack.GrowTo8KiB()
	target, err := b.selectTarget(client)
	if err == nil {
		err = b.admission.admit(client.PeerName(), target.Address)
	}
	switch {
	case err != nil:
		done(reject(client, err))
	case target.Network == address.UDP:
		b.serveFlow(ctx, client, target, done)
	default:
		b.serveStream(ctx, client, target, func(heldPort closedPort, err error) {
			b.admission.release(client.PeerName(), target.Address, heldPort)
			done(err)
		})
	}
}

// serveFlow is Serve for an admitted flow of datagrams.
func (b *Backend) serveFlow(ctx context.Context, client Conn, target address.Target, done func(err error)) {
	flow, err := b.openFlow(ctx, client, target)
	// The table of flows bounds the established ones.
	b.admission.release(client.PeerName(), target.Address, closedPort{})
	if err != nil {
		done(reject(client, err))
		return
	}
	stopClosing, untrack := context.AfterFunc(ctx, flow.close), b.trackForwarding(client, target, flow.getSocket(), flow.close)
	finish := func(err error) {
		untrack()
		stopClosing()
		flow.releaseSocket()
		done(err)
	}
	if err := client.Confirm(); err != nil {
		Abort(client)
		finish(err)
		return
	}
	flow.start(finish)
}

// trackForwarding logs a forwarded connection, and calls abort if the service stops covering target before untrack.
func (b *Backend) trackForwarding(client Conn, target address.Target, server net.Conn, abort func()) (untrack func()) {
	if b.forwarding == nil {
		return func() {}
	}
	if logger := b.options.Logger; logger != nil {
		logger.Info("forwarding", "service", b.options.Service, "client", client.PeerName(), "network", target.Network,
			"destination", target.Address, "server", server.RemoteAddr().String())
	}
	return b.forwarding.track(target, abort)
}

// serveStream is Serve for an admitted TCP client. heldPort is the port that it leaves in TIME_WAIT, or the zero value.
func (b *Backend) serveStream(ctx context.Context, client Conn, target address.Target, done func(heldPort closedPort, err error)) {
	server, err := b.connect(ctx, client, target)
	if err != nil {
		done(closedPort{}, reject(client, err))
		return
	}
	p := newPipe(client, server)
	clientEnd, serverEnd := &p.first, &p.second
	b.establishedCount.Add(1)
	serverEnd.stopCounting = sync.OnceFunc(func() { b.establishedCount.Add(-1) })
	var isUndelivered atomic.Bool
	stopAborting := context.AfterFunc(ctx, func() {
		isUndelivered.Store(getOutputState(server) == OutputPending && (clientEnd.isComplete.Load() || clientEnd.refusesWrites()))
		serverEnd.closeIfComplete()
		serverEnd.abortSourceIfDelivered()
		p.abort()
	})
	untrack := b.trackForwarding(client, target, server, p.abort)
	finish := func(err error) {
		untrack()
		stopAborting()
		serverEnd.stopCounting()
		if isUndelivered.Load() {
			err = ErrUndelivered
		}
		var heldPort closedPort
		if serverEnd.closesFirst {
			heldPort = getHeldPort(server, serverEnd.hasEnded.Load())
		}
		done(heldPort, err)
	}

	if b.options.ProxyProtocol {
		size, err := b.writeProxyHeader(ctx, client, server)
		if err != nil {
			Abort(server)
			finish(reject(client, apierror.New(apierror.Rejected, "send the PROXY header: %v", err)))
			return
		}
		serverEnd.writtenSize.Store(uint64(size))
	}
	if err := client.Confirm(); err != nil {
		p.abort()
		finish(err)
		return
	}
	p.start(finish)
}

// ErrUndelivered is the result of Serve if ctx ends after the client has left, and before the server has all of its data.
var ErrUndelivered = errors.New("the server has not yet received a complete upload")

// LossCounter counts the results of Serve that are ErrUndelivered. It is safe for concurrent use.
type LossCounter struct{ count atomic.Int64 }

// RecordResult takes a result of Serve.
func (c *LossCounter) RecordResult(err error) {
	if errors.Is(err, ErrUndelivered) {
		c.count.Add(1)
	}
}

// Err returns nil if no result was ErrUndelivered.
func (c *LossCounter) Err() error {
	if count := c.count.Load(); count > 0 {
		return fmt.Errorf("connection_count=%d at the drain timeout: %w", count, ErrUndelivered)
	}
	return nil
}

// ErrNotServed matches the result of Serve for a client that it rejected.
var ErrNotServed = errors.New("connection rejected")

func reject(client Conn, cause error) error {
	_ = client.Reject(cause)
	return fmt.Errorf("%w: %w", ErrNotServed, cause)
}

func (b *Backend) hasEstablished() bool { return b.establishedCount.Load() > 0 }

func (b *Backend) selectTarget(client Conn) (address.Target, error) {
	if !b.options.Forward {
		if client.Network() != b.target.Network {
			// Another host of the service may serve that network.
			return address.Target{}, apierror.New(apierror.Rejected, "the client dialed network=%s and the host's target has network=%s", client.Network(), b.target.Network)
		}
		return b.target, nil
	}
	return b.forwarding.selectTarget(client)
}
