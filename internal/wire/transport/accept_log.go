package transport

import (
	"errors"
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"
)

type loggingListener struct {
	net.Listener
	logger  *slog.Logger
	limiter rate.Sometimes
}

// LogAcceptErrors returns a listener that logs the errors which an accept loop retries, at most once in 10 s.
func LogAcceptErrors(listener net.Listener, logger *slog.Logger) net.Listener {
	return &loggingListener{Listener: listener, logger: logger, limiter: rate.Sometimes{Interval: 10 * time.Second}}
}

func (l *loggingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil && !errors.Is(err, net.ErrClosed) {
		l.limiter.Do(func() { l.logger.Error("cannot accept connections", "error", err) })
	}
	return conn, err
}
