package transport

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
)

// inputDelayInterval is the least time between two measurements of one hop's input delay.
const inputDelayInterval = 50 * time.Millisecond

// inputDelayMeter holds how long a socket's input waits for this process's CPU.
type inputDelayMeter struct {
	delay time.Duration
	// nextAt is the earliest start of the next measurement, or clock.Never during one.
	nextAt clock.Instant
}

// sampleInputDelay returns the last measurement, and starts another if one is due. It requires mutex.
func (c *Conn) sampleInputDelay() time.Duration {
	if meter := &c.inputDelay; c.socket.writer != nil && c.LastReceived() >= meter.nextAt {
		meter.nextAt = clock.Never
		go c.measureInputDelay()
	}
	return c.inputDelay.delay
}

func (c *Conn) measureInputDelay() {
	delay := overload.MeasureInputDelay()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.inputDelay = inputDelayMeter{delay: delay, nextAt: clock.ReadProcessClock().Add(inputDelayInterval)}
}
