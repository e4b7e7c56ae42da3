// Package tunnel connects unmodified applications to the overlay through local sockets:
// the proxy and host commands. Package intercept does the same through a TUN device.
package tunnel

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/config/address"
	"github.com/wirrin-logistics/holdfast/internal/tunnel/relay"
)

const (
	// MaxConnections bounds the TCP connections, and separately the UDP flows, that one entry point serves at a time.
	MaxConnections = 16384
	// DialTimeout bounds each dial of a service.
	DialTimeout      = 10 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
)

// DialFunc opens a "tcp" or "udp" connection on the overlay. A "udp" connection keeps
// datagram boundaries, and its Write drops a datagram instead of blocking.
type DialFunc func(ctx context.Context, network string, route address.Route) (net.Conn, error)

// DialWithTimeout calls dial with DialTimeout.
func (dial DialFunc) DialWithTimeout(ctx context.Context, network string, route address.Route) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, DialTimeout)
	defer cancel()
	return dial(ctx, network, route)
}

// Forward joins each connection of listener to a new connection to service.
// It returns after ctx ends or the listener fails, and its connections have ended.
// The end of ctx aborts open connections; closing the listener does not.
func Forward(ctx context.Context, listener net.Listener, service string, dial DialFunc, logger *slog.Logger) error {
	return serveConnections(ctx, listener, func(incoming net.Conn) {
		relay.SetResetOnClose(incoming, true)
		outgoing, err := dial.DialWithTimeout(ctx, address.TCP, address.Route{Service: service})
		if err != nil {
			logger.Warn("dial failed", "client", incoming.RemoteAddr().String(), "error", err)
			relay.Abort(incoming)
			return
		}
		PipeUntilCanceled(ctx, incoming, outgoing, logger)
	})
}

// PipeUntilCanceled is relay.Pipe that aborts both connections when ctx ends.
func PipeUntilCanceled(ctx context.Context, incoming, outgoing net.Conn, logger *slog.Logger) {
	client := incoming.RemoteAddr()
	defer context.AfterFunc(ctx, func() {
		relay.Abort(outgoing)
		relay.Abort(incoming)
	})()
	if err := relay.Pipe(incoming, outgoing); err != nil {
		logger.Debug("connection aborted", "client", client, "error", err)
	}
}

// serveConnections leaves connections beyond MaxConnections in the listener's backlog.
func serveConnections(ctx context.Context, listener net.Listener, handle func(net.Conn)) error {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	semaphore := make(chan struct{}, MaxConnections)
	for {
		semaphore <- struct{}{}
		conn, err := listener.Accept()
		switch {
		case err == nil:
			handlers.Go(func() {
				defer func() { <-semaphore }()
				defer context.AfterFunc(ctx, func() { relay.Abort(conn) })()
				handle(conn)
			})
		case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
			<-semaphore
			time.Sleep(acceptRetryDelay)
		case ctx.Err() != nil, errors.Is(err, net.ErrClosed):
			return nil
		default:
			return err
		}
	}
}
