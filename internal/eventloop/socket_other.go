//go:build !linux

package eventloop

import (
	"errors"
	"net"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// Socket exists only on Linux. Elsewhere each connection keeps a goroutine, and the loop runs the timers.
type Socket struct{ Conn }

// NewSocket returns errors.ErrUnsupported.
func NewSocket(*net.TCPConn) (*Socket, error) { return nil, errors.ErrUnsupported }

// WakeBy and DiscardOnClose are never called, because there is no Socket.
func (*Socket) WakeBy(clock.Instant) {}
func (*Socket) DiscardOnClose()      {}

type poller struct{}

func (*poller) poll(func(*Task))          {}
func (*poller) setNotifying(bool)         {}
func (*poller) setWatchdog(time.Duration) {}
