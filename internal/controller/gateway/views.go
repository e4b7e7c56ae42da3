package gateway

import (
	"cmp"
	"iter"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// maxExplainedRouterCount bounds the ingresses from which ExplainRoute looks for a path.
const maxExplainedRouterCount = 64

// ListRouters returns the presence of each committed router, sorted by ID.
func (g *Gateway) ListRouters() []routing.RouterStatus { return g.network.ListRouters() }

// ListLinks returns the planned links and the reported ones.
func (g *Gateway) ListLinks() []routing.LinkStatus {
	return g.network.ListLinks(g.readPlan(g.store.Current()))
}

// ListTerminators returns the announced terminators in no particular order.
func (g *Gateway) ListTerminators() []routing.TerminatorStatus {
	state := g.authority.ReadState()
	return g.network.ListTerminators(&state, 0)
}

// Circuits yields the circuits that this controller owns, by ingress and
// sequence. It copies one ingress at a time and holds no lock while it yields.
func (g *Gateway) Circuits() iter.Seq[circuit.Info] {
	return func(yield func(circuit.Info) bool) {
		ingresses := g.listIngresses()
		slices.SortFunc(ingresses, func(a, b *ingress) int { return cmp.Compare(a.id, b.id) })
		for _, router := range ingresses {
			router.mutex.Lock()
			circuits := slices.Collect(router.table.All())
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

// RouteExplanation is the runtime half of the answer to "can this identity dial this service?".
type RouteExplanation struct {
	// OnlineCount counts the terminators that are alive and allowed.
	OnlineCount int
	// RouterCount is the number of live routers that the identity may use.
	RouterCount int
	// Path is an example from one of those routers. It is empty if Err is set.
	Path []ids.Router
	// Err is NO_TERMINATOR, NO_PATH, or UNAVAILABLE if RouterCount is 0.
	Err error
}

// ExplainRoute looks for a path to service from routers. It checks neither the dial policy nor the lease.
func (g *Gateway) ExplainRoute(routers []ids.Router, service ids.Service) RouteExplanation {
	state := g.authority.ReadState()
	explanation := RouteExplanation{Err: apierror.New(apierror.Unavailable, "no router that the identity may use is online")}
	for _, status := range g.network.ListTerminators(&state, service) {
		if status.Online && status.Allowed {
			explanation.OnlineCount++
		}
	}
	usable := make(map[ids.Router]bool, len(routers))
	for _, id := range routers {
		usable[id] = true
	}
	for _, router := range g.network.ListRouters() {
		if !router.Alive || !usable[router.ID] {
			continue
		}
		if explanation.RouterCount++; explanation.Err == nil || explanation.RouterCount > maxExplainedRouterCount {
			continue
		}
		explanation.Path, explanation.Err = g.findExamplePath(&state, router.ID, service)
	}
	return explanation
}

func (g *Gateway) findExamplePath(state *decision.State, ingress ids.Router, service ids.Service) (path []ids.Router, err error) {
	if state.Snapshot.Service(service) == nil {
		return nil, apierror.New(apierror.NoTerminator, "service_id=%d does not exist", service)
	}
	batch := g.network.NewTicketBatch(state, g.authority, ingress)
	offer, err := batch.BuildOffer(service, 0)
	if err != nil {
		return nil, err
	}
	for _, id := range offer.Route.GetRouters() {
		path = append(path, ids.Router(id))
	}
	return path, batch.CheckOffer(&offer)
}
