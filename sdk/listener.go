package sdk

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/client"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/sdkhook"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Listener accepts the connections of one service. It implements net.Listener.
type Listener struct {
	queueHook
	service  string
	driver   *driver.Driver
	listener *client.Listener
	// queue is nil under a packetListener. closeQueue closes either kind of queue.
	queue      *endpoint.AcceptQueue
	closeQueue func()
}

// Listen hosts service through two routers, and returns once it is bound
// through at least one. It needs no quorum, and only staff need a session. The
// listener then rebinds by itself until it is closed: ctx bounds the first bind only.
func (c *Client) Listen(ctx context.Context, service string, options ...ListenOption) (*Listener, error) {
	settings := newListenOptions(service, options)
	return c.listen(ctx, settings.ListenOptions, func(listener *Listener) incomingQueue {
		listener.queue = endpoint.NewAcceptQueue(c.driver, settings.isManual)
		listener.queueHook = sdkhook.NewQueue(listener.queue)
		return listener.queue
	})
}

// incomingQueue receives a listener's new streams or flows.
type incomingQueue interface {
	Offer(now clock.Instant, incoming *endpoint.Stream)
	CloseLocked()
}

// listen calls createQueue for each attempt, because a failed one closes its queue.
func (c *Client) listen(ctx context.Context, request client.ListenOptions, createQueue func(*Listener) incomingQueue) (*Listener, error) {
	// A host pings its routers every second.
	c.driver.UseKernelTimer()
	listener := &Listener{service: request.Service, driver: c.driver}
	if c.identityFile != "" {
		path := c.checkpoints.formatPath(request.Service, request.Instance)
		request.Checkpoint = c.checkpoints.readCheckpoint(path)
		request.SaveCheckpoint = func(checkpoint *wirev1.ListenerCheckpoint) { c.checkpoints.queueWrite(path, checkpoint) }
	}
	err := c.await(ctx, func(now clock.Instant, done func(error)) client.Cancel {
		queue := createQueue(listener)
		request.Accept, request.OnFinish, listener.closeQueue = queue.Offer, queue.CloseLocked, queue.CloseLocked
		return c.machine.Listen(now, request, func(started *client.Listener, err error) {
			listener.listener = started
			done(err)
		})
	})
	if err != nil {
		return nil, fmt.Errorf("listen on %.1024q: %w", request.Service, err)
	}
	return listener, nil
}

// Accept returns the next connection, a *Conn. It fails only after Close or the deadline.
func (l *Listener) Accept() (net.Conn, error) {
	conn, err := l.queue.Accept()
	if err != nil {
		return nil, fmt.Errorf("accept on %q: %w", l.service, err)
	}
	return newConn(conn), nil
}

// SetDeadline makes Accept fail with os.ErrDeadlineExceeded from deadline on. The zero value means never.
func (l *Listener) SetDeadline(deadline time.Time) error { return l.queue.SetDeadline(deadline) }

// Close withdraws the terminators and resets the connections that were not
// accepted. Accepted ones stay open.
func (l *Listener) Close() error {
	l.driver.Run(func(now clock.Instant) {
		l.closeQueue()
		l.listener.Close(now)
	})
	return nil
}

// SetHealthy says whether the application can serve. An unhealthy listener refuses new connections, and dials
// prefer any other. Unlike a new Listen, its return needs no controller.
func (l *Listener) SetHealthy(isHealthy bool) {
	l.driver.Run(func(now clock.Instant) { l.listener.SetHealthy(now, isHealthy) })
}

// Addr returns the service name.
func (l *Listener) Addr() net.Addr { return endpoint.Address(l.service) }

// Routers returns the sorted names of the routers that the listener is bound through.
func (l *Listener) Routers() (names []string) {
	l.driver.Run(func(clock.Instant) { names = l.listener.Routers() })
	return names
}

// StreamCount returns the number of the listener's connections that have not ended.
func (l *Listener) StreamCount() (count int) {
	l.driver.Run(func(clock.Instant) { count = l.listener.StreamCount() })
	return count
}

// Service returns the service's name and its present Addresses and Ports, as a controller has signed them.
func (l *Listener) Service() Service {
	var addresses, ports []string
	l.driver.Run(func(clock.Instant) { addresses, ports = l.listener.Destinations() })
	return Service{Name: l.service, Addresses: slices.Clone(addresses), Ports: slices.Clone(ports)}
}

// ListenPacket is Listen for datagrams. ReadFrom names each flow by an address whose text
// is the client's identity name, a colon and a number. WriteTo takes such an address.
func (c *Client) ListenPacket(ctx context.Context, service string, options ...ListenOption) (net.PacketConn, error) {
	settings := newListenOptions(service, options)
	settings.Network = endpoint.NetworkUDP
	var queue *endpoint.PacketQueue
	listener, err := c.listen(ctx, settings.ListenOptions, func(*Listener) incomingQueue {
		queue = endpoint.NewPacketQueue(c.driver)
		return queue
	})
	if err != nil {
		return nil, err
	}
	return packetListener{queue, listener}, nil
}

type packetListener struct {
	*endpoint.PacketQueue
	listener *Listener
}

func (l packetListener) LocalAddr() net.Addr { return l.listener.Addr() }

func (l packetListener) Close() error { return l.listener.Close() }
