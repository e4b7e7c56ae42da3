package sdk

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/stream"
)

const (
	defaultRouterCount = 2
	// maxBacklog bounds the connections that wait for Accept. Further ones are
	// rejected, so that their clients try another host.
	maxBacklog = 4096
)

// Listener accepts the connections of one service. It implements net.Listener.
type Listener struct {
	service  string
	acceptor *stream.Acceptor
	binder   *binder

	// Lock order: mutex, then a stream's lock.
	mutex   sync.Mutex
	changed sync.Cond
	backlog []*stream.Conn
	closed  bool
}

// Listen hosts service through two routers, and returns once it is bound
// through at least one. It needs neither a session nor quorum. The listener
// then rebinds by itself until it is closed: ctx bounds the first bind only.
func (c *Client) Listen(ctx context.Context, service string, optionList ...ListenOption) (*Listener, error) {
	options := listenOptions{routerCount: defaultRouterCount}
	for _, option := range optionList {
		option(&options)
	}
	if err := validateServiceName(service); err != nil {
		return nil, err
	}
	if options.routerCount < 1 {
		return nil, apierror.New(apierror.InvalidArgument, "router count=%d is less than 1", options.routerCount)
	}
	listener := &Listener{service: service, acceptor: stream.NewAcceptor(service), binder: newBinder(c, service, options)}
	listener.changed.L = &listener.mutex
	c.mutex.Lock()
	maps.DeleteFunc(c.listeners, func(_ uint64, old *Listener) bool {
		return old.binder.lifetime.Err() != nil && len(old.acceptor.Streams()) == 0
	})
	c.listeners[listener.binder.binding] = listener
	c.mutex.Unlock()
	go listener.binder.run()
	if err := listener.binder.waitUntilBound(ctx); err != nil {
		_ = listener.Close()
		return nil, fmt.Errorf("listen on %q: %w", service, err)
	}
	c.session.keepInBackground()
	return listener, nil
}

func (c *Client) findListener(binding uint64) *Listener {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.listeners[binding]
}

func (c *Client) wakeBinders() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, listener := range c.listeners {
		sendWakeup(listener.binder.wake)
	}
}

func (l *Listener) enqueue(conn *stream.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.closed:
		conn.Reject("the listener is closed")
	case len(l.backlog) >= maxBacklog:
		conn.Reject(fmt.Sprintf("the listener's backlog is at its limit=%d", maxBacklog))
	default:
		conn.Accept()
		l.backlog = append(l.backlog, conn)
		l.changed.Signal()
	}
}

// Accept returns the next connection, a *Conn. It fails only after Close.
func (l *Listener) Accept() (net.Conn, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.backlog) == 0 {
		if l.closed {
			return nil, fmt.Errorf("accept on %q: %w", l.service, net.ErrClosed)
		}
		l.changed.Wait()
	}
	conn := l.backlog[0]
	l.backlog[0], l.backlog = nil, l.backlog[1:]
	return &Conn{stream: conn}, nil
}

// Close withdraws the terminators and resets the connections that were not
// accepted. Accepted ones stay open, but no longer survive the loss of a router.
func (l *Listener) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closed = true
	l.binder.stop()
	for _, conn := range l.backlog {
		_ = conn.Abort()
	}
	l.backlog = nil
	l.changed.Broadcast()
	return nil
}

// Addr returns the service name.
func (l *Listener) Addr() net.Addr { return stream.Address(l.service) }

// Routers returns the sorted names of the routers that the listener is bound through.
func (l *Listener) Routers() []string {
	l.binder.mutex.Lock()
	defer l.binder.mutex.Unlock()
	var names []string
	for name, state := range l.binder.routers {
		if state.connection != nil {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
