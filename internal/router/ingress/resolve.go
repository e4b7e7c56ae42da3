package ingress

import (
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Resolve answers a device's Resolve through reply. It asks a controller unless the cache can answer.
func (c *Client) Resolve(now clock.Instant, request *wirev1.Resolve, reply func(*wirev1.Offer, *apiv1.Error)) {
	if request.Binding != 0 {
		c.resumedBindings.record(now, ids.Binding(request.Binding))
	}
	if request.Binding != 0 && !request.IsFallback {
		c.refreshedBindings.record(now, ids.Binding(request.Binding))
	}
	c.acceptsSuccessors = request.AcceptsSuccessors
	c.session.minIndex = max(c.session.minIndex, request.MinIndex)
	t := c.ingress
	binding, name := ids.Binding(request.Binding), ticketName{request.Service, request.Host}
	if binding != 0 && !request.IsFallback && t.tickets.byName[name].isAbsenceUnproven() {
		reply = hideAbsence(binding, reply)
	}
	if cached := c.findUsableTicket(t.tickets.byName[name]); cached != nil && !cached.mayBeOutdated(binding) {
		cached.rankIfOutdated(now)
		cached.probeRetainedListeners(now)
		if canOffer := cached.canOffer(binding); !request.SkipCache && !t.DisableTicketCache && (canOffer || cached.missingAt.isRecent(now, binding)) {
			// The controller that answered last may not have noticed by then that it lacks some routers' reports.
			if canOffer && cached.findBestRank() >= unreachableRank {
				cached.requestAlternatives(now)
			}
			c.session.hasTickets = true
			c.announceSession()
			c.sendOffer(now, request, c.newOffer(now, cached, binding), reply)
			return
		}
	}
	c.askController(now, dialKey{name: request.Service, host: request.Host, binding: binding, hasFailed: request.HasFailed, prefersLeader: request.PrefersLeader}, func(now clock.Instant, answer *wirev1.ControllerMessage) {
		granted, failure := c.readDialAnswer(answer)
		known := c.findUsableTicket(t.tickets.byName[name])
		switch isAnswered := granted != nil || apierror.Code(failure.Code) == apierror.NoTerminator; {
		case known != nil && isAnswered && binding != 0 && !known.canOffer(binding):
			known.missingAt.record(now, binding)
			known.locateHost(now)
			c.sendOffer(now, request, c.newOffer(now, known, binding), reply)
		case known != nil && !isAnswered && !controllers.IsDenial(failure) && !t.DisableTicketCache && known.canOffer(binding):
			c.sendOffer(now, request, c.newOffer(now, known, binding), reply)
		case granted == nil:
			known.locateHost(now)
			reply(nil, failure)
		default:
			c.session.resolvedService, c.session.resolvedIndex, c.session.resolvedAt = granted.id, c.selectAllowedIndex(granted, answer), now
			granted.probeRetainedListeners(now)
			offer := c.newOffer(now, granted, 0)
			offer.Grant = answer.GetDial().Grant
			c.sendOffer(now, request, offer, reply)
		}
	})
}
