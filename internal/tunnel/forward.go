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
	"github.com/wirrin-logistics/holdfast/internal/system/stack"
)

const (
	// MaxConnections bounds the TCP connections, and separately the UDP flows, that one entry point serves at a time.
	MaxConnections = 16384
	// socketRetryDelay follows a failed accept or read of a socket that is still open.
	socketRetryDelay = 50 * time.Millisecond
)

// Forward joins each connection of listener to a new connection to route.
// It returns after ctx ends or the listener is closed, and its connections have ended.
// The end of ctx aborts open connections; closing the listener does not.
func Forward(ctx context.Context, listener net.Listener, route address.Route, dial DialFunc, logger *slog.Logger) error {
	return serveConnections(ctx, listener, MaxConnections, logger, func(ctx context.Context, incoming net.Conn, _ func()) net.Conn {
		outgoing, err := dial.DialFor(ctx, getClientAddress(incoming), address.TCP, route, logger)
		if err != nil {
			logger.Warn("dial failed", "client", incoming.RemoteAddr().String(), "error", err)
			relay.Abort(incoming)
			return nil
		}
		return outgoing
	})
}

// StartPipe is relay.StartPipe that also calls touch at once, and logs a failure.
func StartPipe(ctx context.Context, incoming, outgoing net.Conn, touch func(), logger *slog.Logger, done func()) {
	touch()
	client := incoming.RemoteAddr()
	relay.StartPipe(ctx, incoming, outgoing, touch, func(err error) {
		if err != nil {
			logger.Debug("connection aborted", "client", client, "error", err)
		}
		done()
	})
}

// connectFunc returns the connection to which incoming is then joined, or nil once it has closed incoming.
// It calls touch whenever incoming carries data.
type connectFunc func(ctx context.Context, incoming net.Conn, touch func()) (outgoing net.Conn)

// serveConnections requires a listener of relay.ListenTCP. It makes room for a connection beyond limit by aborting the idlest one of the source address that has the most.
func serveConnections(ctx context.Context, listener net.Listener, limit int, logger *slog.Logger, connect connectFunc) error {
	connections, processConnections := NewTaskTable(limit), getProcessConnections()
	defer connections.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			client := getClientAddress(conn).Addr()
			own := connections.Start(ctx, client)
			shared := processConnections.join(*own)
			touch := func() {
				own.Touch()
				shared.Touch()
			}
			finish := func() {
				shared.Finish()
				own.Finish()
			}
			go func() {
				stack.GrowTo8KiB()
				stopAborting := context.AfterFunc(shared.Context, func() { relay.Abort(conn) })
				outgoing := connect(shared.Context, conn, touch)
				if stopAborting(); outgoing == nil {
					finish()
					return
				}
				StartPipe(shared.Context, conn, outgoing, touch, logger, finish)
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
