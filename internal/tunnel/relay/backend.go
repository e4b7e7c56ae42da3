package relay

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/config/address"
	"github.com/wirrin-logistics/holdfast/internal/resources"
	"github.com/wirrin-logistics/holdfast/internal/wire/netdial"
)

// connectTimeout is half of a dial's default timeout, which leaves time for another host.
const connectTimeout = 5 * time.Second

// Conn is an incoming overlay connection that awaits Confirm or Reject.
// Pipe also uses its Abort, CloseWrite and WaitReadable methods if it has them.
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
}

// Backend connects the incoming connections of one service to their server. It is safe for concurrent use.
type Backend struct {
	options Options
	// target is zero if options.Forward is set, and forwarding is nil otherwise.
	target     address.Target
	forwarding *forwarding
	admission  admission
	// connectFailures starts a health check before the interval has elapsed.
	connectFailures chan struct{}
	// establishedCount counts the connections that the server has accepted and that are still open.
	establishedCount atomic.Int64
}

// NewBackend returns an error if options.Target is invalid.
func NewBackend(options Options) (*Backend, error) {
	resources.Reserve()
	backend := &Backend{
		options: options, connectFailures: make(chan struct{}, 1),
		admission: admission{maxOpen: resources.GetDescriptorLimit(maxPorts), maxClosed: maxPorts},
	}
	if options.Forward {
		if options.Target != "" || options.GetRanges == nil {
			return nil, errors.New("forwarding takes the service's ranges and no target")
		}
		backend.forwarding = &forwarding{getRanges: options.GetRanges, open: map[*forwardedConn]struct{}{}}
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
// The result is for logging: both ends have already been told.
func (b *Backend) Serve(ctx context.Context, client Conn) error {
	target, err := b.selectTarget(client)
	if err == nil {
		err = b.admission.admit(client.PeerName(), target.Address)
	}
	if err != nil {
		return reject(client, err)
	}
	holdsPort := false
	defer func() { b.admission.release(client.PeerName(), target.Address, holdsPort) }()
	server, err := b.connect(ctx, client, target)
	if err != nil {
		return reject(client, err)
	}
	b.establishedCount.Add(1)
	defer b.establishedCount.Add(-1)
	abort := func() {
		Abort(server)
		Abort(client)
	}
	defer context.AfterFunc(ctx, abort)()
	if b.forwarding != nil {
		defer b.forwarding.track(client, abort)()
	}

	var header []byte
	if b.options.ProxyProtocol {
		header, err = formatProxyHeader(b.options.Service, client, server)
	}
	if err == nil && len(header) > 0 && client.Network() == address.TCP {
		_, err = server.Write(header)
	}
	if err != nil {
		Abort(server)
		return reject(client, apierror.New(apierror.Rejected, "send the PROXY header: %v", err))
	}
	if err := client.Confirm(); err != nil {
		abort()
		return err
	}
	if client.Network() == address.UDP {
		return pipeDatagrams(client, server, header)
	}
	clientEndedFirst, err := runPipe(client, server)
	holdsPort = clientEndedFirst && hasTimeWait(server)
	return err
}

// ErrNotServed matches the result of Serve for a client that it rejected.
var ErrNotServed = errors.New("connection rejected")

func reject(client Conn, cause error) error {
	_ = client.Reject(cause)
	return fmt.Errorf("%w: %w", ErrNotServed, cause)
}

func (b *Backend) hasEstablished() bool { return b.establishedCount.Load() > 0 }

func (b *Backend) connect(ctx context.Context, client Conn, target address.Target) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-client.Done():
			cancel()
		case <-ctx.Done():
		}
	}()
	server, err := b.dial(ctx, target, connectTimeout)
	if err != nil {
		select {
		case b.connectFailures <- struct{}{}:
		default:
		}
		return nil, apierror.New(apierror.Rejected, "the host cannot reach its target: %v", err)
	}
	SetResetOnClose(server, true)
	return server, nil
}

func (b *Backend) dial(ctx context.Context, target address.Target, timeout time.Duration) (net.Conn, error) {
	dial := b.options.Dial
	if dial == nil {
		dial = (&net.Dialer{KeepAliveConfig: KeepAlive, Control: prepareOutgoingSocket}).DialContext
	}
	return dialTimed(ctx, dial, target, timeout)
}

// dialTimed does not count name resolution against timeout, because one silent name server takes 5 s.
func dialTimed(ctx context.Context, dial DialFunc, target address.Target, timeout time.Duration) (net.Conn, error) {
	conn, _, err := netdial.DialTimed(ctx, func(ctx context.Context, hostPort string) (net.Conn, error) {
		return dial(ctx, target.Network, hostPort)
	}, target.Address, timeout)
	return conn, err
}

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
