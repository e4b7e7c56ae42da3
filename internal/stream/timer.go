package stream

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// TimeSource lets a simulation run Conn and Acceptor on one goroutine.
type TimeSource interface {
	Now() clock.Instant
	AfterFunc(delay time.Duration, callback func()) Timer
}

// Timer is the part of time.Timer that a Conn uses.
type Timer interface {
	Reset(delay time.Duration) bool
	Stop() bool
}

type processTime struct{}

func (processTime) Now() clock.Instant { return clock.ReadProcessClock() }

func (processTime) AfterFunc(delay time.Duration, callback func()) Timer {
	return time.AfterFunc(delay, callback)
}

// SetTimeSource replaces the process clock. Call it before Attach.
func (c *Conn) SetTimeSource(source TimeSource) { c.time = source }

// SetTimeSource replaces the process clock. Call it before HandleOpen.
func (a *Acceptor) SetTimeSource(source TimeSource) { a.time = source }
