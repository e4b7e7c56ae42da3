package tunnel

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	// maxConnections bounds the connections that one listener serves at a time.
	// Further connections wait in the listener's backlog.
	maxConnections   = 16384
	dialTimeout      = 10 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
)

// DialFunc opens the outgoing connection for an accepted one.
type DialFunc func(ctx context.Context) (net.Conn, error)

// Forward joins each connection of listener to a new connection from dial.
// It returns after ctx ends or the listener fails, and its connections have ended.
// The end of ctx aborts open connections; closing the listener does not.
func Forward(ctx context.Context, listener net.Listener, dial DialFunc, logger *slog.Logger) error {
	return serveConnections(ctx, listener, func(incoming net.Conn) {
		setResetOnClose(incoming, true)
		dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
		outgoing, err := dial(dialContext)
		cancel()
		if err != nil {
			logger.Warn("dial failed", "client", incoming.RemoteAddr().String(), "error", err)
			Abort(incoming)
			return
		}
		pipeUntilCanceled(ctx, incoming, outgoing, logger)
	})
}

func pipeUntilCanceled(ctx context.Context, incoming, outgoing net.Conn, logger *slog.Logger) {
	defer context.AfterFunc(ctx, func() { Abort(outgoing) })()
	if err := Pipe(incoming, outgoing); err != nil {
		logger.Debug("connection aborted", "client", incoming.RemoteAddr().String(), "error", err)
	}
}

func serveConnections(ctx context.Context, listener net.Listener, handle func(net.Conn)) error {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	semaphore := make(chan struct{}, maxConnections)
	for {
		semaphore <- struct{}{}
		conn, err := listener.Accept()
		switch {
		case err == nil:
			handlers.Go(func() {
				defer func() { <-semaphore }()
				defer context.AfterFunc(ctx, func() { Abort(conn) })()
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
