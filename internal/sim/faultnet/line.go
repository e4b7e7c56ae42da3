package faultnet

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// packetOverhead is the size of a packet's IP and TCP headers.
	packetOverhead = 52
	// turnTime is how long one connection has a busy line before the next one does.
	turnTime = 4 * time.Millisecond
	// burstTurns lets a line make up for a late wake-up.
	burstTurns = 3
	// lineBufferBytes is the socket buffer at each end of a connection that crosses a line.
	// It stands for TCP's window, where loopback's own would be megabytes.
	lineBufferBytes = 128 << 10
)

// Line is a site's connection to the rest of the network. Busy connections
// take turns on it, so each gets an equal share, as TCP flows do. Both
// directions are limited at the site's end, which is in one process.
type Line struct {
	upstream, downstream *rate.Limiter
	turnBytes            int
}

// NewLine returns a line that carries bitsPerSecond each way, headers included.
func NewLine(bitsPerSecond float64) *Line {
	bytesPerSecond := bitsPerSecond / 8
	turnBytes := max(packetSize, int(bytesPerSecond*turnTime.Seconds()))
	newLimiter := func() *rate.Limiter {
		return rate.NewLimiter(rate.Limit(bytesPerSecond), burstTurns*addHeaderBytes(turnBytes))
	}
	return &Line{upstream: newLimiter(), downstream: newLimiter(), turnBytes: turnBytes}
}

func addHeaderBytes(payloadBytes int) int {
	return payloadBytes + (payloadBytes+packetSize-1)/packetSize*packetOverhead
}

// turn is a connection's reservation on one direction of a line.
type turn struct {
	// byteCount is 0 if there is no reservation.
	byteCount int
	// endAt is when the reserved bytes have crossed the line.
	endAt time.Duration
}

// waitForTurn returns how many of byteCount bytes have crossed the line. A
// reservation outlasts a deadline, and serves the next call.
func (c *conn) waitForTurn(line *Line, direction *rate.Limiter, reserved *turn, byteCount int, deadline *atomic.Int64) (int, error) {
	fabric := c.network.fabric
	if reserved.byteCount == 0 {
		reserved.byteCount = min(byteCount, line.turnBytes)
		reserved.endAt = fabric.now() + direction.ReserveN(time.Now(), addHeaderBytes(reserved.byteCount)).Delay()
	}
	for fabric.now() < reserved.endAt {
		if err := c.sleepUntil(reserved.endAt, deadline); err != nil {
			return 0, err
		}
	}
	byteCount = min(byteCount, reserved.byteCount)
	reserved.byteCount -= byteCount
	return byteCount, nil
}

// setPeer is called once, when the other end is known.
func (c *conn) setPeer(peer NodeID) {
	c.peer.Store(int64(peer))
	findLine := c.network.fabric.options.FindLine
	if findLine == nil {
		return
	}
	if line := findLine(c.network.id, peer); line != nil {
		c.line.Store(line)
		_ = c.socket.SetReadBuffer(lineBufferBytes)
	}
	if findLine(peer, c.network.id) != nil {
		_ = c.socket.SetWriteBuffer(lineBufferBytes)
	}
}
