package ingress

import (
	"math"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// ownerGrace is how long the owner has to close the circuits of a denied subject. It may be behind the denial.
const ownerGrace = time.Second

func (c *Client) getParty() controllers.Party {
	return controllers.Party{Identity: c.identity, KeyPrefix: c.keyPrefix}
}

func (t *Ingress) describeClient(client *Client, cached *service) controllers.Access {
	return controllers.Access{Party: client.getParty(), Service: cached.id, ServiceName: cached.name, Router: t.Self}
}

func (l *listener) describeHost(egress ids.Router) controllers.Access {
	party := controllers.Party{Identity: l.host, KeyPrefix: l.hostKeyPrefix}
	return controllers.Access{Party: party, IsHost: true, Service: l.service.id, Router: egress, Binding: l.binding}
}

// describeDenial returns what a verdict denies: the use of egress or, if that is 0, the service. A host may bind again, with a new binding.
func (l *listener) describeDenial(egress ids.Router) controllers.Access {
	party := l.describeHost(egress).Party
	switch {
	case l.host == 0:
		return controllers.Access{Party: party, IsHost: true, Binding: l.binding}
	case egress != 0:
		return controllers.Access{Party: party, Router: egress}
	}
	return controllers.Access{Party: party, IsHost: true, Service: l.service.id}
}

// applyDenials removes each pass that a newer denial overrides, and reports whether none is left.
func (t *Ingress) applyDenials(held *listener) (isDenied bool) {
	isDenied = true
	for index, egress := range held.listEgresses() {
		if _, isOverridden := t.pool.Denials.Find(held.describeHost(egress), held.index); isOverridden {
			held.passes[index] = nil
		} else {
			isDenied = false
		}
	}
	return isDenied
}

// enforceDenials ends what the named subjects have, whether or not another controller knows of their denial.
func (t *Ingress) enforceDenials(now clock.Instant, denials []*wirev1.Denial) {
	if len(denials) == 0 {
		return
	}
	for _, cached := range t.tickets.byID.Values() {
		t.removeListeners(now, cached, t.applyDenials)
	}
	isNamed := make(map[ids.Identity]bool, len(denials))
	for _, denial := range denials {
		isNamed[ids.Identity(denial.IdentityId)] = true
	}
	// A denial of a service or a router has no identity, and may concern any circuit.
	mayBeDenied := func(c *circuit) bool { return isNamed[0] || isNamed[c.client.identity] || isNamed[c.listener.host] }
	t.Timers.Schedule(&clock.Timer{Fire: func(now clock.Instant) {
		for _, open := range t.circuits.Select(mayBeDenied) {
			denial, isDenied := t.pool.Denials.Find(t.describeClient(open.client, open.listener.service), open.index)
			if !isDenied {
				denial, isDenied = t.pool.Denials.Find(open.listener.describeHost(open.path.Destination()), open.index)
			}
			if isDenied {
				t.abortCircuit(now, open, denial.NewCloseReason())
			}
		}
	}}, now.Add(ownerGrace))
}

// recordDroppedServices remembers the services of the session that confirmation, which is from index, no longer lists.
func (t *Ingress) recordDroppedServices(now clock.Instant, client *Client, index uint64, confirmation *wirev1.Confirmation) {
	held := client.session.services
	if held == nil || !confirmation.IsComplete || index <= client.session.index || slices.Equal(held.serviceIDs, confirmation.ServiceIds) {
		return
	}
	for _, id := range held.serviceIDs {
		if _, isListed := slices.BinarySearch(confirmation.ServiceIds, id); !isListed {
			t.pool.Denials.Record(now, controllers.Access{Party: client.getParty(), Service: ids.Service(id)}, controllers.Denial{Index: index})
		}
	}
}

// recordRefusal remembers that an egress has ended refused. It stops an ingress whose controller is
// behind from opening circuits through the listener's other egress.
func (t *Ingress) recordRefusal(now clock.Instant, refused *circuit, reason *apiv1.Error) {
	denial := controllers.Denial{Index: max(reason.Index, refused.index+1), IsRouterDenial: apierror.Code(reason.Code) == apierror.CircuitLost}
	if reason.Index == math.MaxUint64 {
		// A pending block has no index, so any later answer follows it.
		denial.Index = refused.index + 1
	}
	t.pool.Denials.Record(now, controllers.Access{Party: refused.client.getParty(), Binding: refused.listener.binding}, denial)
}

// findRefusal returns the error of a recordRefusal that overrides an allow at index, or nil.
func (t *Ingress) findRefusal(client *Client, binding ids.Binding, index uint64) *apiv1.Error {
	if denial, isDenied := t.pool.Denials.Find(controllers.Access{Party: client.getParty(), Binding: binding}, index); isDenied {
		return denial.NewCloseReason()
	}
	return nil
}
