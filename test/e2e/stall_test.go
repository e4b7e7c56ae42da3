package e2e

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// A probe that takes minStallDuration beyond its pollInterval shows a stall of the machine's disk or processors.
	// It is a fraction of the silence that costs the quorum, because a controller waits for several in turn.
	minStallDuration = 100 * time.Millisecond
	// stallAftermath covers the election that follows a stall.
	stallAftermath = 5 * time.Second
)

// probedAt and stalledAt are the clock.Instant at which the last probe, and the last late one, ended.
var probedAt, stalledAt atomic.Int64

type stall struct{ start, end clock.Instant }

var (
	// stallMutex guards stalls, and each change of probedAt.
	stallMutex sync.Mutex
	stalls     []stall
)

// startStallProbes syncs a file at each pollInterval until the process exits.
func startStallProbes() {
	file, err := os.CreateTemp("", "stall-probe")
	if err == nil {
		err = os.Remove(file.Name())
	}
	if err != nil {
		panic(err)
	}
	probedAt.Store(int64(clock.ReadProcessClock()))
	go func() {
		for {
			time.Sleep(pollInterval)
			// A failure of the disk is not a stall, and the controllers report it.
			_, _ = file.WriteAt([]byte{0}, 0)
			_ = file.Sync()
			stallMutex.Lock()
			now := clock.ReadProcessClock()
			if isProbeLate(now) {
				stalls = append(stalls, describeStall(now))
				stalledAt.Store(int64(now))
			}
			probedAt.Store(int64(now))
			stallMutex.Unlock()
		}
	}()
}

func isProbeLate(now clock.Instant) bool {
	return now.Sub(clock.Instant(probedAt.Load())) > pollInterval+minStallDuration
}

// hasMachineStalled reports whether a stall can explain a refusal of a command that began at startedAt.
func hasMachineStalled(startedAt clock.Instant) bool {
	if isProbeLate(clock.ReadProcessClock()) {
		return true
	}
	lastStall := clock.Instant(stalledAt.Load())
	return lastStall != 0 && startedAt.Sub(lastStall) < stallAftermath
}

// measureStalls returns for how long late probes have been overdue between start and end.
func measureStalls(start, end clock.Instant) (total time.Duration) {
	stallMutex.Lock()
	defer stallMutex.Unlock()
	known := stalls
	if now := clock.ReadProcessClock(); isProbeLate(now) {
		known = append(slices.Clip(known), describeStall(now))
	}
	for _, each := range known {
		total += max(0, min(end, each.end).Sub(max(start, each.start)))
	}
	return total
}

// describeStall returns the time for which the current probe has been overdue.
func describeStall(now clock.Instant) stall {
	return stall{clock.Instant(probedAt.Load()).Add(pollInterval), now}
}
