package stream

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// timeSource lets a simulation run Conn and Acceptor on one goroutine.
type timeSource interface {
	now() clock.Instant
	afterFunc(delay time.Duration, callback func()) timer
}

type timer interface {
	Reset(delay time.Duration) bool
	Stop() bool
}

type processTime struct{}

func (processTime) now() clock.Instant { return clock.ReadProcessClock() }

func (processTime) afterFunc(delay time.Duration, callback func()) timer {
	return time.AfterFunc(delay, callback)
}
