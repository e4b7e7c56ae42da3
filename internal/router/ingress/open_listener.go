package ingress

import (
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// checkListener refuses an open if the device should choose another listener than target, which may be nil.
// If it holds the open until a probe ends, handleOpen is called again.
func (c *Client) checkListener(now clock.Instant, granted *service, target *listener, request *open, kind openKind) (refusal *apiv1.Error, isHeld bool) {
	channel, binding := request.header.Channel, request.header.Binding
	switch {
	case target == nil || target.isRetained && target.monitor.state == listenerAbsent:
		return newError(apierror.Rejected, "binding=%x of service %q is not online", binding, granted.name), false
	case !kind.isResumed && target.isUnreachable():
		granted.warnClient(c)
		return newError(apierror.Rejected, "binding=%x of service %q does not answer", binding, granted.name), false
	case !kind.isResumed && target.shouldHoldOpens(now):
		c.addWaitingOpen(*request)
		target.monitor.heldOpens = append(target.monitor.heldOpens, func(now clock.Instant) {
			if held := c.takeWaitingOpen(channel); held != nil {
				c.handleOpen(now, held)
			}
		})
		target.probe(now)
		return nil, true
	case !kind.isResumed && (target.weight == 0 || granted.hasBetterListener(now, target)),
		target.weight == 0 && c.refreshedBindings[binding] <= target.disabledAt:
		return newError(apierror.Rejected, "service %q has a better listener than binding=%x", granted.name, binding), false
	}
	return nil, false
}
