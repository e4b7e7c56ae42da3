package ingress

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// admitOpen returns the refusal of an open on channel because target or the way to it is overloaded, or nil.
func (c *Client) admitOpen(now clock.Instant, target *listener, channel uint64, kind openKind) *apiv1.Error {
	t := c.ingress
	if !kind.isResumption && !c.takeAdmission(now, target) && t.drawDialThrottled(now, target) {
		return t.newCongestionRefusal(now, target)
	}
	if refusal := t.refuseUninformedOpen(now, c, target, channel); refusal != nil || kind.isResumed {
		return refusal
	}
	return target.refuseExcessOpen(now, c)
}
