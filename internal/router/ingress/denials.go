package ingress

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// ownerGrace is how long the owner has to close the circuits that a loss ends. It also lets a
// grant arrive that has undone a loss which a controller has announced late.
const ownerGrace = time.Second

func (c *Client) getParty() controllers.Party {
	return controllers.Party{Identity: c.identity, KeyPrefix: c.keyPrefix}
}

func (c *Client) describeAccess(cached *service) controllers.Access {
	return controllers.Access{Party: c.getParty(), Service: cached.id, ServiceName: cached.name, Router: c.Self}
}

func (l *listener) describeHost(egress ids.Router) controllers.Access {
	party := controllers.Party{Identity: l.host, KeyPrefix: l.hostKeyPrefix}
	return controllers.Access{Party: party, IsHost: true, Service: l.service.id, Router: egress, Terminator: l.terminatorID}
}

// enforceLosses ends what the feed denies, whether or not any controller does.
func (t *Ingress) enforceLosses(now clock.Instant) {
	t.removeDeniedListeners(now)
	for _, each := range t.Circuits.bySequence.CloneValues() {
		denial, isDenied := t.findNewDenial(each.client.describeAccess(each.listener.service), each.index)
		if !isDenied && each.path.Len() > 0 {
			denial, isDenied = t.findNewDenial(each.listener.describeHost(each.path.Destination()), each.listener.index)
			denial.IsHostDenial = true
		}
		if isDenied {
			each.abort(now, denial.NewCloseReason())
		}
	}
	t.enforcedIndex = t.pool.Feed.Index()
}

// findNewDenial returns the definite denial of an access from allowedIndex, if a loss after enforcedIndex has caused it.
func (t *Ingress) findNewDenial(access controllers.Access, allowedIndex uint64) (denial controllers.Denial, isDenied bool) {
	if !t.pool.Feed.MayHaveLost(access, max(allowedIndex, t.enforcedIndex)) {
		return controllers.Denial{}, false
	}
	return t.pool.FindDefiniteDenial(access, allowedIndex)
}

func (t *Ingress) removeDeniedListeners(now clock.Instant) {
	for _, cached := range t.tickets.byID.Values() {
		cached.removeListeners(now, (*listener).applyDenials)
	}
}

// HandleBlock closes the circuits that identity has dialed or hosts.
func (t *Ingress) HandleBlock(now clock.Instant, identity ids.Identity) {
	for _, blocked := range t.Circuits.bySequence.Select(func(c *circuit) bool { return c.client.identity == identity || c.listener.host == identity }) {
		reason := newBlockedError(identity)
		if blocked.client.identity != identity {
			reason = controllers.AttributeToHost(reason)
		}
		blocked.abort(now, reason)
	}
}

func newBlockedError(identity ids.Identity) *apiv1.Error {
	return newError(apierror.PermissionDenied, "identity_id=%d is blocked", identity)
}

// HandleBlockEnd stops using the cached listeners of identity, which only its pending block overrode.
func (t *Ingress) HandleBlockEnd(now clock.Instant, identity ids.Identity) {
	isHosted := func(listed *listener) bool { return listed.host == identity }
	t.tickets.refresh(now, now, t.tickets.byID.Select(func(cached *service) bool { return cached.removeListeners(now, isHosted) }))
}

// AnnounceRemoval tells each device that the cluster has removed this router, so that one with no other router resets its streams at once.
func (t *Ingress) AnnounceRemoval() {
	message := &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Error{Error: controllers.Denial{IsRouterDenial: true}.NewError()}}
	for _, client := range t.clients.Values() {
		client.conn.SendMessage(protocol.Flow{}, protocol.FlagUrgent, message)
	}
}
