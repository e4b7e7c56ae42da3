package endpoint

import (
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
)

// Offload implements Config.Offload. The Endpoint's scheduler bounds the goroutines.
func (d *Driver) Offload(work func(), done func(now clock.Instant)) {
	go func() {
		work()
		d.Run(done)
	}()
}

// AfterInput implements overload.AfterInput. Goroutines that wait for the lock are a backlog that the run queue
// does not show, so it also queues behind one group of callers, and behind another each time.
func (d *Driver) AfterInput(run func(now clock.Instant)) {
	var lock sync.Locker = d
	if d.turnCount++; len(d.callerLocks) > 0 {
		lock = d.callerLocks[d.turnCount%uint(len(d.callerLocks))]
	}
	go func() {
		overload.AwaitInput()
		lock.Lock()
		defer lock.Unlock()
		run(d.now)
	}()
}
