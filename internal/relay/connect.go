package relay

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/wire/netdial"
)

// connectTimeout is half of a dial's default timeout, which leaves time for another host.
const connectTimeout = 5 * time.Second

// connect gives up when client does. If it expects a timeout, it rejects client after handoffDelay
// and goes on, so that a success shows that the target is back.
func (b *Backend) connect(ctx context.Context, client Conn, target address.Target) (net.Conn, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	isTracked := b.forwarding != nil
	var handoff <-chan time.Time
	var delay time.Duration
	if isTracked && b.forwarding.reachability.expectsTimeout(target.Address) {
		delay = b.forwarding.reachability.getHandoffDelay(target.Address)
		handoff = time.After(delay)
	}
	// dialTimed needs three more contexts and a timer to allow for a lookup. Without one, the watcher applies the timeout.
	_, parseError := netip.ParseAddrPort(target.Address)
	needsLookup, startedAt := parseError != nil, time.Now()
	var handoffError error
	stopWatching := watchLater(func(stopped <-chan struct{}) {
		if !needsLookup {
			timer := time.AfterFunc(connectTimeout-time.Since(startedAt), func() { cancel(context.DeadlineExceeded) })
			defer timer.Stop()
		}
		select {
		case <-client.Done():
			cancel(nil)
		case <-handoff:
			handoffError = &apierror.Error{Code: apierror.Rejected, RetryAfter: handoffDelay, Message: fmt.Sprintf(
				"the host cannot reach its target: %s has not answered within %s, after earlier timeouts", target.Address, delay)}
			_ = client.Reject(handoffError)
		case <-stopped:
		}
		<-stopped
	})
	server, err := b.openEvicting(func() (net.Conn, error) {
		if needsLookup {
			return dialTimed(ctx, b.dialReusing, target, connectTimeout)
		}
		return b.dialReusing(ctx, target.Network, target.Address)
	})
	if stopWatching(); err != nil && ctx.Err() != nil {
		err = fmt.Errorf("connect to %s: %w", target.Address, context.Cause(ctx))
	}
	if isTracked {
		b.forwarding.reachability.recordConnect(target.Address, time.Since(startedAt), err)
	}
	if err != nil {
		select {
		case b.connectFailures <- struct{}{}:
		default:
		}
		return nil, newUnreachableError(err)
	}
	if handoffError != nil {
		Abort(server)
		return nil, handoffError
	}
	return server, nil
}

func newUnreachableError(cause error) *apierror.Error {
	return apierror.New(apierror.Rejected, "the host cannot reach its target: %v", cause)
}

// openEvicting ends UDP flows while open lacks a file descriptor.
func (b *Backend) openEvicting(open func() (net.Conn, error)) (net.Conn, error) {
	socket, err := open()
	for errors.Is(err, syscall.EMFILE) && b.flows.evict() {
		socket, err = open()
	}
	return socket, err
}

// dialReusing takes a port in TIME_WAIT if hostPort has many. The kernel refuses one whose connection had no TCP timestamps.
func (b *Backend) dialReusing(ctx context.Context, network, hostPort string) (net.Conn, error) {
	if port := b.admission.takeClosedPort(hostPort); !port.isReusable() {
		b.admission.returnClosedPort(hostPort, port)
	} else if port.number != 0 {
		server, err := b.newDialFunc(port.number)(ctx, network, hostPort)
		if getLocalPort(server) != port.number {
			b.admission.returnClosedPort(hostPort, port)
		}
		// A dial of a name returns only its first address's error.
		_, parseError := netip.ParseAddrPort(hostPort)
		mayHideRefusal := err != nil && parseError != nil && ctx.Err() == nil
		if !errors.Is(err, syscall.EADDRNOTAVAIL) && !mayHideRefusal {
			return server, err
		}
	}
	return b.newDialFunc(0)(ctx, network, hostPort)
}

func (b *Backend) dial(ctx context.Context, target address.Target, timeout time.Duration) (net.Conn, error) {
	return dialTimed(ctx, b.newDialFunc(0), target, timeout)
}

// newDialFunc returns a DialFunc that applies SetResetOnClose. It takes any port if localPort is 0 or cannot be bound.
func (b *Backend) newDialFunc(localPort uint16) DialFunc {
	prepare := func(family, resolved string, socket syscall.RawConn) error {
		return errors.Join(prepareServerSocket(family, resolved, socket), bindReusablePort(family, socket, localPort))
	}
	switch {
	case b.options.Dial != nil:
		return func(ctx context.Context, network, hostPort string) (net.Conn, error) {
			server, err := b.options.Dial(ctx, network, hostPort)
			SetResetOnClose(server, true)
			return server, err
		}
	case b.forwarding != nil:
		return b.forwarding.newDialFunc(prepare)
	}
	return newSocketDialFunc(&net.Dialer{KeepAliveConfig: KeepAlive, Control: prepare})
}

// newSocketDialFunc returns a DialFunc that tries each address of a name within a timeout of dialTimed.
func newSocketDialFunc(dialer *net.Dialer) DialFunc {
	// This is the delay with which net.Dialer tries the other IP version.
	const nextAddressDelay = 300 * time.Millisecond
	return func(ctx context.Context, network, hostPort string) (net.Conn, error) {
		return netdial.DialStaggered(ctx, dialer, network, hostPort, nextAddressDelay)
	}
}

// dialTimed does not count name resolution against timeout, because one silent name server takes 5 s.
func dialTimed(ctx context.Context, dial DialFunc, target address.Target, timeout time.Duration) (net.Conn, error) {
	conn, _, err := netdial.DialTimed(ctx, func(ctx context.Context, hostPort string) (net.Conn, error) {
		return dial(ctx, target.Network, hostPort)
	}, target.Address, timeout)
	return conn, err
}
