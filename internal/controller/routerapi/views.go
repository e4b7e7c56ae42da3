package routerapi

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// ListRouters returns the presence of each committed router, sorted by ID.
func (g *Gateway) ListRouters() []routing.RouterStatus { return g.network.ListRouters() }

// ListLinks returns the planned links and the reported ones.
func (g *Gateway) ListLinks() []routing.LinkStatus {
	return g.network.ListLinks(g.network.UpdatePlan(g.options.Store.Current()))
}

// ListHostTerminators is as in routing.Network.
func (g *Gateway) ListHostTerminators(service ids.Service, host ids.Identity) []routing.TerminatorStatus {
	return g.network.ListHostTerminators(new(g.ReadState()), service, host)
}

// ScanHostTerminators is as in routing.Network.
func (g *Gateway) ScanHostTerminators(service ids.Service) iter.Seq[[]routing.TerminatorStatus] {
	return g.network.ScanHostTerminators(new(g.ReadState()), service)
}

// ListTerminators returns the announced terminators in no particular order.
func (g *Gateway) ListTerminators() []routing.TerminatorStatus {
	state := g.ReadState()
	return g.network.ListTerminators(&state)
}

// HasLinkedIngress is true only if a router that devices may use has a working uplink. The search ends at the first.
func (g *Gateway) HasLinkedIngress() bool {
	return g.network.HasLinkedRouter(g.options.Store.Current().HasRouterPolicy)
}

// MayBeOnPath reports whether a circuit that identity dials can have router as its ingress, a transit router or its egress.
func (g *Gateway) MayBeOnPath(identity ids.Identity, router ids.Router) bool {
	snapshot := g.options.Store.Current()
	return snapshot.Router(router).GetTransit() || snapshot.CanUseRouter(identity, router) ||
		slices.ContainsFunc(g.network.ListHostedServices(router), func(service ids.Service) bool { return snapshot.CanDial(identity, service) })
}

// Circuits yields the circuits that this controller owns, by ingress and
// sequence. It copies one ingress at a time and holds no lock while it yields.
func (g *Gateway) Circuits() iter.Seq[circuit.Info] {
	return func(yield func(circuit.Info) bool) {
		ingresses := g.listIngresses()
		slices.SortFunc(ingresses, func(a, b *ingress) int { return cmp.Compare(a.id, b.id) })
		for _, router := range ingresses {
			router.mutex.Lock()
			circuits := router.table.List()
			router.mutex.Unlock()
			slices.SortFunc(circuits, func(a, b circuit.Info) int { return cmp.Compare(a.ID.Sequence, b.ID.Sequence) })
			for _, info := range circuits {
				if !yield(info) {
					return
				}
			}
		}
	}
}

// CountUsage counts the owned circuits of the ingresses that mayBeRunning selects.
func (g *Gateway) CountUsage(mayBeRunning func(ids.Router, ids.Incarnation) bool) circuit.Usage {
	usage := circuit.NewUsage()
	for _, router := range g.listIngresses() {
		router.mutex.Lock()
		if mayBeRunning(router.id, router.table.Incarnation()) {
			router.table.AddUsage(usage)
		}
		router.mutex.Unlock()
	}
	return usage
}

// IngressEpoch is the last ownership epoch that an incarnation of an ingress has stated.
type IngressEpoch struct {
	Router      ids.Router
	Incarnation ids.Incarnation
	Epoch       ids.Epoch
	// IsPending means that the ingress has connected again, and has stated no epoch since.
	IsPending bool
	// IsOwned means that this controller is the owner at Epoch.
	IsOwned bool
	// Silence is the time since the ingress was last heard.
	Silence time.Duration
}

// ListIngressEpochs has an element for each ingress of Circuits, and for those whose circuits have another owner.
func (g *Gateway) ListIngressEpochs() (epochs []IngressEpoch) {
	for _, router := range g.listIngresses() {
		router.mutex.Lock()
		conn := router.conn.Load()
		epochs = append(epochs, IngressEpoch{
			router.id, router.table.Incarnation(), router.table.Epoch(), conn != nil && !conn.hasStatedEpoch, router.table.IsOwned(), router.measureSilence(g.options.ReadClock()),
		})
		router.mutex.Unlock()
	}
	return epochs
}

// FindPath returns the best route of a dial through ingress, or NO_TERMINATOR or NO_PATH. It checks neither the dial policy nor the lease.
func (g *Gateway) FindPath(ingress ids.Router, service ids.Service, host string) (path []ids.Router, err error) {
	state := g.ReadState()
	if state.Snapshot.Service(service) == nil {
		return nil, apierror.New(apierror.NoTerminator, "service_id=%d does not exist", service)
	}
	batch := g.network.NewTicketBatch(&state, g.Authority, ingress)
	offer, err := batch.BuildOffer(service, host, 0)
	if err != nil {
		return nil, err
	}
	return protocol.ConvertIDs[ids.Router](offer.Route.GetRouters()), batch.CheckOffer(&offer)
}
