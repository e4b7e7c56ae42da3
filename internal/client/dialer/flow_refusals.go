package dialer

import (
	"errors"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
)

// A host whose UDP server is unreachable refuses a flow with a retry delay. It takes the caller's next flow within a second for
// the repetition of a client with no other host, and admits it. So later flows go there only if no other listener is left.

// flowRefusalLifetime exceeds that second.
const flowRefusalLifetime = 3 * time.Second

// flowRefusal is the latest such refusal of one listener for one destination.
type flowRefusal struct {
	binding     uint64
	destination string
	expiresAt   clock.Instant
}

// recordFlowRefusal takes the error with which the listener of binding has refused the dial.
func (d *dial) recordFlowRefusal(now clock.Instant, binding uint64, err error) {
	refusal, _ := errors.AsType[*apierror.Error](err)
	if d.Network != endpoint.NetworkUDP || refusal == nil || refusal.Code != apierror.Rejected || refusal.RetryAfter == 0 {
		return
	}
	t := d.target
	t.flowRefusals = slices.DeleteFunc(t.flowRefusals, func(earlier flowRefusal) bool {
		return earlier.expiresAt <= now || earlier.binding == binding && earlier.destination == d.Destination
	})
	t.flowRefusals = append(t.flowRefusals, flowRefusal{binding, d.Destination, now.Add(flowRefusalLifetime)})
}

// selectPreferredListener is target.selectListener, except that a listener with a flowRefusal comes last.
func (d *dial) selectPreferredListener(now clock.Instant, excluded []uint64) *offeredListener {
	avoided := slices.Clip(excluded)
	for _, refusal := range d.target.flowRefusals {
		if d.Network == endpoint.NetworkUDP && refusal.destination == d.Destination && now < refusal.expiresAt {
			avoided = append(avoided, refusal.binding)
		}
	}
	if listener := d.target.selectListener(now, avoided); listener != nil || len(avoided) == len(excluded) {
		return listener
	}
	return d.target.selectListener(now, excluded)
}
