// Package tunnel connects unmodified applications to the overlay through local sockets:
// the proxy and host commands. Package intercept does the same through a TUN device.
package tunnel

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/relay"
	"github.com/wirrin-logistics/holdfast/internal/system/resources"
)

const (
	// MaxConnections bounds the TCP connections, and separately the UDP flows, that one entry point serves at a time.
	MaxConnections = 16384
	// socketRetryDelay follows a failed accept or read of a socket that is still open.
	socketRetryDelay = 50 * time.Millisecond
)

// Forward joins each connection of listener to a new connection to service.
// It returns after ctx ends or the listener is closed, and its connections have ended.
// The end of ctx aborts open connections; closing the listener does not.
func Forward(ctx context.Context, listener net.Listener, service string, dial DialFunc, logger *slog.Logger) error {
	return serveConnections(ctx, listener, MaxConnections, func(ctx context.Context, incoming net.Conn, touch func()) {
		relay.SetResetOnClose(incoming, true)
		outgoing, err := dial.DialFor(ctx, getClientAddress(incoming), address.TCP, address.Route{Service: service}, logger)
		if err != nil {
			logger.Warn("dial failed", "client", incoming.RemoteAddr().String(), "error", err)
			relay.Abort(incoming)
			return
		}
		PipeWithActivity(ctx, incoming, outgoing, touch, logger)
	})
}

// PipeWithActivity is relay.Pipe that aborts both connections when ctx ends. It calls touch at once, and whenever data passes.
func PipeWithActivity(ctx context.Context, incoming, outgoing net.Conn, touch func(), logger *slog.Logger) {
	touch()
	client := incoming.RemoteAddr()
	defer context.AfterFunc(ctx, func() {
		relay.Abort(outgoing)
		relay.Abort(incoming)
	})()
	if err := relay.Pipe(incoming, outgoing, touch); err != nil {
		logger.Debug("connection aborted", "client", client, "error", err)
	}
}

// serveConnections makes room for a connection beyond limit by aborting
// the idlest one of the source address that has the most. handle calls touch whenever its connection carries data.
func serveConnections(ctx context.Context, listener net.Listener, limit int, handle func(ctx context.Context, conn net.Conn, touch func())) error {
	connections, processConnections := NewTaskTable(limit), getProcessConnections()
	defer connections.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			client := getClientAddress(conn).Addr()
			own := connections.Start(ctx, client)
			shared := processConnections.Start(own.Context, client)
			go func() {
				defer own.Finish()
				defer shared.Finish()
				defer context.AfterFunc(shared.Context, func() { relay.Abort(conn) })()
				handle(shared.Context, conn, func() {
					own.Touch()
					shared.Touch()
				})
			}()
		case ctx.Err() != nil, errors.Is(err, net.ErrClosed):
			return nil
		default:
			// The system lacks descriptors or memory, or Linux reports the network error of one pending connection.
			time.Sleep(socketRetryDelay)
		}
	}
}

// getProcessConnections holds the connections of all listeners, and leaves an eighth of the file descriptors to the rest of the process.
var getProcessConnections = sync.OnceValue(func() *TaskTable { return NewTaskTable(resources.GetDescriptorLimit(math.MaxInt32) / 8 * 7) })
