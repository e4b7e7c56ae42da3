package sdk

import (
	"context"
	"fmt"
	"net"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/device"
)

// Listener accepts the connections of one service. It implements net.Listener.
type Listener struct {
	service  string
	client   *device.Client
	listener *device.Listener
	queue    *endpoint.AcceptQueue
}

// Listen hosts service through two routers, and returns once it is bound
// through at least one. It needs no quorum, and only staff need a session. The
// listener then rebinds by itself until it is closed: ctx bounds the first bind only.
func (c *Client) Listen(ctx context.Context, service string, options ...ListenOption) (*Listener, error) {
	settings := applyListenOptions(options)
	queue := endpoint.NewAcceptQueue(c.device.Driver(), settings.isManual)
	accept := queue.Offer
	if !settings.acceptsDatagrams {
		accept = restrictNetwork(endpoint.NetworkTCP, accept)
	}
	listener, err := c.listen(ctx, service, settings, accept, func() { queue.CloseLocked(net.ErrClosed) })
	if err != nil {
		return nil, err
	}
	return &Listener{service: service, client: c.device, listener: listener, queue: queue}, nil
}

type acceptFunc = func(now clock.Instant, incoming *endpoint.Stream)

// restrictNetwork returns accept for one network, and refuses the other.
func restrictNetwork(network string, accept acceptFunc) acceptFunc {
	return func(now clock.Instant, incoming *endpoint.Stream) {
		if incoming.Network() == network {
			accept(now, incoming)
			return
		}
		// A stream that was never confirmed can always be rejected.
		_ = incoming.Reject(now, apierror.New(apierror.Rejected, "the host accepts network=%s, not %s", network, incoming.Network()))
	}
}

// listen calls accept and onFinish with the lock held.
func (c *Client) listen(ctx context.Context, service string, settings listenOptions, accept acceptFunc, onFinish func()) (*device.Listener, error) {
	request := device.ListenOptions{Service: service, Instance: settings.instance, RouterCount: settings.routerCount, IsUnhealthy: settings.isUnhealthy, Accept: accept, OnFinish: onFinish}
	var listener *device.Listener
	err := c.device.Await(ctx, func(now clock.Instant, machine *device.Machine, done func(error)) device.Cancel {
		return machine.Listen(now, request, func(started *device.Listener, err error) {
			listener = started
			done(err)
		})
	})
	if err != nil {
		return nil, fmt.Errorf("listen on %.1024q: %w", service, err)
	}
	return listener, nil
}

// Accept returns the next connection, a *Conn. It fails only after Close.
func (l *Listener) Accept() (net.Conn, error) {
	conn, err := l.queue.Accept()
	if err != nil {
		return nil, fmt.Errorf("accept on %q: %w", l.service, err)
	}
	return &Conn{conn: conn}, nil
}

// Close withdraws the terminators and resets the connections that were not
// accepted. Accepted ones stay open.
func (l *Listener) Close() error {
	l.client.Run(func(now clock.Instant, _ *device.Machine) {
		l.queue.CloseLocked(net.ErrClosed)
		l.listener.Close(now)
	})
	return nil
}

// SetHealthy says whether the application can serve. An unhealthy listener refuses new connections, and dials
// prefer any other. Unlike a new Listen, its return needs no controller.
func (l *Listener) SetHealthy(isHealthy bool) {
	l.client.Run(func(now clock.Instant, _ *device.Machine) { l.listener.SetHealthy(now, isHealthy) })
}

// Addr returns the service name.
func (l *Listener) Addr() net.Addr { return endpoint.Address(l.service) }

// Routers returns the sorted names of the routers that the listener is bound through.
func (l *Listener) Routers() (names []string) {
	l.client.Run(func(clock.Instant, *device.Machine) { names = l.listener.Routers() })
	return names
}

// StreamCount returns the number of the listener's connections that have not ended.
func (l *Listener) StreamCount() (count int) {
	l.client.Run(func(clock.Instant, *device.Machine) { count = l.listener.StreamCount() })
	return count
}

// Service returns the service's name and its present Addresses and Ports, as a controller has signed them.
func (l *Listener) Service() Service {
	var addresses, ports []string
	l.client.Run(func(clock.Instant, *device.Machine) { addresses, ports = l.listener.Destinations() })
	return Service{Name: l.service, Addresses: slices.Clone(addresses), Ports: slices.Clone(ports)}
}

// ListenPacket is Listen for datagrams. ReadFrom names each flow by an address whose text
// is the client's identity name, a colon and a number. WriteTo takes such an address.
func (c *Client) ListenPacket(ctx context.Context, service string, options ...ListenOption) (net.PacketConn, error) {
	queue := device.NewPacketQueue(c.device.Driver())
	listener, err := c.listen(ctx, service, applyListenOptions(options), restrictNetwork(endpoint.NetworkUDP, queue.Offer), queue.CloseLocked)
	if err != nil {
		return nil, err
	}
	return &packetListener{PacketQueue: queue, service: service, client: c.device, listener: listener}, nil
}

type packetListener struct {
	*device.PacketQueue
	service  string
	client   *device.Client
	listener *device.Listener
}

func (l *packetListener) LocalAddr() net.Addr { return endpoint.Address(l.service) }

func (l *packetListener) Close() error {
	l.client.Run(func(now clock.Instant, _ *device.Machine) {
		l.CloseLocked()
		l.listener.Close(now)
	})
	return nil
}
