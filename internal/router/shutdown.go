package router

import (
	"errors"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// reportTimeout is how long a stopping router waits for a controller to acknowledge its last circuits.
	reportTimeout = 3 * time.Second
	// reportPollInterval separates the checks of that.
	reportPollInterval = 10 * time.Millisecond
	// relayDrainTimeout is how long it then waits for the targets of its terminators to read the uploads that it has acknowledged.
	relayDrainTimeout = 30 * time.Second
)

// Shutdown is Close that loses no event of the access log. It disconnects the devices first, so that they move at
// once. What no controller acknowledges within reportTimeout is saved in the data directory for the next start.
// It fails if a target has not received a complete upload within relayDrainTimeout.
func (r *Router) Shutdown() error {
	err := r.listener.Close()
	isDone := false
	for deadline := time.Now().Add(reportTimeout); !isDone && time.Now().Before(deadline); time.Sleep(reportPollInterval) {
		r.runStep(func(now clock.Instant) { isDone = r.node.Ingress.DisconnectAndReport(now) })
	}
	r.runStep(func(clock.Instant) { r.node.Ingress.Circuits.SaveBacklog() })
	_ = r.leaveOverlay() // Only closing the listener can fail.
	return errors.Join(err, r.hosted.Relays.Drain(relayDrainTimeout))
}
