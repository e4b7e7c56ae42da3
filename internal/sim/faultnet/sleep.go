package faultnet

import (
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// maxKernelTimers bounds the file descriptors that delays hold. A process with more frames in flight is seldom asleep.
const maxKernelTimers = 128

var (
	idleTimers = make(chan *clock.KernelTimer, maxKernelTimers)
	// timerRequestCount counts the calls that found no idle timer.
	timerRequestCount atomic.Int64
)

// sleepBriefly is time.Sleep that ends as a packet's arrival does, in Go's poller. With time.Sleep each
// delayed frame would wake several threads, and their cost would be charged to the simulated node.
func sleepBriefly(duration time.Duration) {
	var timer *clock.KernelTimer
	select {
	case timer = <-idleTimers:
	default:
		if timerRequestCount.Add(1) <= maxKernelTimers {
			timer, _ = clock.NewKernelTimer()
		}
	}
	if timer == nil {
		time.Sleep(duration)
		return
	}
	timer.Reset(duration)
	_ = timer.Wait() // The timer is never closed.
	idleTimers <- timer
}
