package ingress

import (
	"math"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// ownerGrace is how long the owner has to close the circuits of a denied subject. It may be behind the denial.
const ownerGrace = time.Second

func (c *Client) getParty() controllers.Party {
	return controllers.Party{Identity: c.identity, KeyPrefix: c.keyPrefix}
}

func (c *Client) describeAccess(cached *service) controllers.Access {
	return controllers.Access{Party: c.getParty(), Service: cached.id, ServiceName: cached.name, Router: c.Self}
}

func (l *listener) describeHost(egress ids.Router) controllers.Access {
	party := controllers.Party{Identity: l.host, KeyPrefix: l.hostKeyPrefix}
	return controllers.Access{Party: party, IsHost: true, Service: l.service.id, Router: egress, Binding: l.binding}
}

// enforceDenials ends what the named subjects have, whether or not another controller knows of their denial.
func (t *Ingress) enforceDenials(now clock.Instant, denials []*wirev1.Denial) {
	if len(denials) == 0 {
		return
	}
	t.removeDeniedListeners(now)
	isNamed := make(map[ids.Identity]bool, len(denials))
	for _, denial := range denials {
		// The circuits of a removed permission are left to their owner.
		if isSubject := (denial.IdentityId == 0) != (denial.ServiceId == 0 && denial.RouterId == 0); isSubject {
			isNamed[ids.Identity(denial.IdentityId)] = true
		}
	}
	t.runAt(now.Add(ownerGrace), func(now clock.Instant) {
		// A denial of a service or a router has no identity, and may concern any circuit.
		isAffected := func(c *circuit) bool { return isNamed[0] || isNamed[c.client.identity] || isNamed[c.listener.host] }
		t.closeDeniedCircuits(now, t.Circuits.bySequence.Select(isAffected))
	})
}

// enforceFeed ends what the feed denies, for want of a controller that does.
func (t *Ingress) enforceFeed(now clock.Instant) {
	t.removeDeniedListeners(now)
	t.closeDeniedCircuits(now, t.Circuits.bySequence.CloneValues())
}

func (t *Ingress) removeDeniedListeners(now clock.Instant) {
	for _, cached := range t.tickets.byID.Values() {
		cached.removeListeners(now, (*listener).applyDenials)
	}
}

func (t *Ingress) closeDeniedCircuits(now clock.Instant, circuits []*circuit) {
	for _, each := range circuits {
		denial, isDenied := t.pool.FindDefiniteDenial(each.client.describeAccess(each.listener.service), each.index)
		if !isDenied {
			denial, isDenied = t.pool.FindDefiniteDenial(each.listener.describeHost(each.path.Destination()), max(each.index, each.listener.index))
		}
		if isDenied {
			each.abort(now, denial.NewCloseReason())
		}
	}
}

// sendClientRecord answers an egress that needs the record to apply its feed. c may be nil.
func (c *circuit) sendClientRecord(now clock.Instant, request *protocol.Header) {
	if c == nil {
		return
	}
	if record := c.client.pool.Feed.FindIdentity(c.client.identity); record != nil {
		c.client.sendMessage(now, protocol.FlagUrgent, request.NewReply(protocol.KindMessage), &wirev1.CircuitMessage{ClientRecord: record})
	}
}

// handleDenied closes what an egress refuses. The egress has told the listener. The refusal is remembered,
// so that an ingress whose controller is behind opens no circuit through the listener's other egress.
func (c *Client) handleDenied(now clock.Instant, source *listener, denied *wirev1.Denied) {
	reason := denied.Error
	for _, refused := range c.circuits.Select(func(each *circuit) bool {
		return c.keyPrefix == denied.KeyPrefix && each.listener == source && each.index <= reason.Index
	}) {
		refused.abort(now, reason)
		denial := controllers.Denial{Index: max(reason.Index, refused.index+1), IsRouterDenial: apierror.Code(reason.Code) == apierror.CircuitLost}
		if reason.Index == math.MaxUint64 {
			// A pending block has no index, so any later answer follows it.
			denial.Index = refused.index + 1
		}
		c.pool.Denials.Record(now, controllers.Access{Party: c.getParty(), Binding: source.binding}, denial)
	}
}

// repeatsEgressDenial reports whether an open to binding would get a refusal of handleDenied, which only a current controller overrules.
func (c *Client) repeatsEgressDenial(binding ids.Binding) bool {
	_, isDenied := c.pool.Denials.Find(controllers.Access{Party: c.getParty(), Binding: binding}, c.session.index)
	return isDenied && !c.pool.HasCurrent()
}

// HandleBlock closes the circuits that identity has dialed or hosts.
func (t *Ingress) HandleBlock(now clock.Instant, identity ids.Identity) {
	for _, blocked := range t.Circuits.bySequence.Select(func(c *circuit) bool { return c.client.identity == identity || c.listener.host == identity }) {
		blocked.abort(now, newBlockedError(identity))
	}
}

func newBlockedError(identity ids.Identity) *apiv1.Error {
	return newError(apierror.PermissionDenied, "identity_id=%d is blocked", identity)
}

// HandleBlockEnd stops using the cached answers about identity, which only its pending block overrode.
func (t *Ingress) HandleBlockEnd(now clock.Instant, identity ids.Identity) {
	for _, client := range t.identities[identity].listClients() {
		client.invalidateSession(now)
	}
	t.forgetSessions(func(retained *Client) bool { return retained.identity == identity })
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
