package ingress

import (
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// admitOpen returns the refusal of an open because target or the way to it is full, or nil.
// If it holds the open until target grants credit, handleOpen is called again.
func (c *Client) admitOpen(now clock.Instant, target *listener, request *open) (refusal *apiv1.Error, isHeld bool) {
	if request.hasCredit {
		return nil, false
	}
	channel := request.header.Channel
	refusal = c.ingress.refuseUninformedOpen(now, c, target, channel)
	credit := target.getOrCreateCredit().openCredit
	if shared := &c.ingress.transitCredit; shared.limits(now, target) {
		credit = shared.openCredit
	}
	if refusal != nil || credit.TryStart(now, uint64(c.identity)) {
		return refusal, false
	}
	c.addWaitingOpen(*request)
	credit.Enqueue(now, overload.Task{
		Key: uint64(c.identity), Size: len(request.segment), Timeout: overload.LateOpenDelay, LateTimeout: overload.LateOpenTimeout,
		Run: func(now clock.Instant, shed error) {
			if held := c.takeWaitingOpen(channel); held != nil && shed != nil {
				c.SendClose(channel, apierror.ToProto(shed), true)
			} else if held != nil {
				held.hasCredit = true
				c.handleOpen(now, held)
			}
		},
	})
	credit.scheduleWaitingOpens(now)
	c.ingress.outdateUninformedOffers(now, target)
	return nil, true
}
