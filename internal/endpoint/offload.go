package endpoint

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
)

// Offload implements Config.Offload. The Endpoint's scheduler bounds the goroutines.
func (d *Driver) Offload(work func(), done func(now clock.Instant)) {
	go func() {
		work()
		d.Lock()
		defer d.Unlock()
		done(d.now)
	}()
}

// AfterInput implements overload.AfterInput.
func (d *Driver) AfterInput(run func(now clock.Instant)) { d.Offload(overload.AwaitInput, run) }
