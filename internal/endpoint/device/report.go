package device

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// failureReportInterval bounds the requests that the failed dials of one service cause.
const failureReportInterval = time.Minute

// reportUnreachable runs when a dial fails without having sent anything. If no listener
// was reachable it resolves past the ingress's cache, so that a controller logs the failure.
func (t *target) reportUnreachable(now clock.Instant) {
	m := t.machine
	if m.isClosed || now < t.nextReportAt || !m.canOpen() || !t.hasOnlyUnreachable() {
		return
	}
	t.nextReportAt = now.Add(failureReportInterval)
	m.sendResolve(now, m.selection.ingress, &wirev1.Resolve{Service: t.name, SkipCache: true, HasFailed: true}, func(clock.Instant, *wirev1.Offer, error) {})
}
