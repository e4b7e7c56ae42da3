package router

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// reportTimeout is how long a stopping router waits for a controller to acknowledge its last circuits.
	reportTimeout = 3 * time.Second
	// reportPollInterval separates the checks of that.
	reportPollInterval = 10 * time.Millisecond
)

// Shutdown is Close that loses no event of the access log. It disconnects the devices first, so that they move at
// once. What no controller acknowledges within reportTimeout is saved in the data directory for the next start.
func (r *Router) Shutdown() error {
	err := r.listener.Close()
	isDone := false
	for deadline := time.Now().Add(reportTimeout); !isDone && time.Now().Before(deadline); time.Sleep(reportPollInterval) {
		r.runStep(func(now clock.Instant) { isDone = r.node.Ingress.DisconnectAndReport(now) })
	}
	r.runStep(func(clock.Instant) { r.node.Ingress.Circuits.SaveBacklog() })
	_ = r.Close() // Only closing the listener can fail.
	return err
}
