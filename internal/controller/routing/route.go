package routing

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/token"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Route is a terminator and the paths to it.
type Route struct {
	Egress            ids.Router
	EgressIncarnation ids.Incarnation
	Host              ids.Identity
	Binding           ids.Binding
	// TicketKey is nil if the egress has no usable exchange key.
	TicketKey *token.TicketKey
	Primary   Path
	// Backup shares no inner router with Primary. It may be empty.
	Backup Path
}

type routeSearch struct {
	state         *decision.State
	finder        pathFinder
	avoidLinks    []*wirev1.Link
	avoidEgresses []uint32
	avoidBindings []uint64
	// foundTerminator distinguishes NO_PATH from NO_TERMINATOR.
	foundTerminator bool
	// ingress is the state of finder.ingress.node.
	ingress *routerState
	route   Route
}

// origin caches an ingress's attachment to one graph.
type origin struct {
	graph     *graph
	reachable *reachability
	state     *routerState
	// endpoint has a nil node if graph lacks the router.
	endpoint endpoint
}

func (o *origin) refresh(layout *graph, id ids.Router) {
	if o.graph == layout && (o.state == nil || o.state.reachability.Load() == o.reachable) {
		return
	}
	*o = origin{graph: layout}
	if router := layout.nodes[id]; router != nil {
		o.state, o.reachable = router.state, router.state.reachability.Load()
		layout.attachEndpoint(&o.endpoint, router, o.reachable)
	}
}

// FindRoute chooses a terminator of service by precedence, nearness and load,
// and the paths to it. It uses request only for its binding and its hints.
func (n *Network) FindRoute(state *decision.State, ingressID ids.Router, service ids.Service, request *wirev1.DialRequest) (Route, error) {
	return n.findRoute(state, &origin{}, ingressID, service, request)
}

// FindRoute is Network.FindRoute from r's router, with fewer cache misses. Calls must not overlap.
func (r *Reporter) FindRoute(state *decision.State, service ids.Service, request *wirev1.DialRequest) (Route, error) {
	return r.network.findRoute(state, &r.origin, r.router.id, service, request)
}

func (n *Network) findRoute(state *decision.State, from *origin, ingressID ids.Router, service ids.Service, request *wirev1.DialRequest) (Route, error) {
	layout := n.graph.Load()
	from.refresh(layout, ingressID)
	search := routeSearch{
		state:         state,
		finder:        pathFinder{graph: layout, ingress: from.endpoint},
		ingress:       from.state,
		avoidLinks:    limitHints(request.GetAvoidLinks()),
		avoidEgresses: limitHints(request.GetAvoidEgresses()),
		avoidBindings: limitHints(request.GetAvoidBindings()),
	}
	if terminators := n.readSelection(layout, state.Snapshot, service); terminators != nil && from.state != nil {
		for more := true; more; more = search.dropHint() {
			if search.trySelection(terminators, bindingKey{ids.Identity(request.GetHostId()), ids.Binding(request.GetBinding())}) {
				search.route.TicketKey = n.readTicketKey(search.finder.egress.node)
				return search.route, nil
			}
		}
	}
	name := state.Snapshot.Service(service).GetName()
	if search.foundTerminator {
		return Route{}, state.NewError(apierror.NoPath, "router %q has no path to a terminator of service %q", state.Snapshot.Router(ingressID).GetName(), name)
	}
	return Route{}, state.NewError(apierror.NoTerminator, "service %q has no online terminator", name)
}

// dropHint discards one list of hints, the most speculative first.
func (s *routeSearch) dropHint() bool {
	switch {
	case len(s.avoidEgresses) > 0:
		s.avoidEgresses = nil
	case len(s.avoidLinks) > 0:
		s.avoidLinks = nil
	case len(s.avoidBindings) > 0:
		s.avoidBindings = nil
	default:
		return false
	}
	return true
}

func (s *routeSearch) trySelection(terminators *selection, required bindingKey) bool {
	if required.binding != 0 {
		bound := terminators.byBinding[required]
		return bound != nil && s.tryGroup(bound)
	}
	ingress := &s.finder.ingress
	var local *group
	if s.ingress.hasHosted.Load() {
		local = terminators.byRouter[ingress.id]
	}
	ordered := terminators.listGroups(ingress.region)
	for i := range ordered {
		if local != nil && comparePriorities(local.priority, ordered[i].priority) <= 0 {
			if s.tryGroup(local) {
				return true
			}
			local = nil
		}
		if s.tryGroup(&ordered[i]) {
			return true
		}
	}
	return false
}

// tryGroup normally takes its first pick. It scans on only past terminators
// that a hint, policy or the lack of a path excludes.
func (s *routeSearch) tryGroup(members *group) bool {
	start := members.pickIndex()
	for offset := range members.candidates {
		if s.tryCandidate(&members.candidates[(start+offset)%len(members.candidates)]) {
			return true
		}
	}
	return false
}

func (s *routeSearch) tryCandidate(member *candidate) bool {
	reachable := member.state.reachability.Load()
	if !reachable.alive || slices.Contains(s.avoidEgresses, uint32(member.router)) || slices.Contains(s.avoidBindings, uint64(member.binding)) {
		return false
	}
	if !member.isAllowed(s.state) {
		return false
	}
	s.foundTerminator = true
	s.finder.graph.attachEndpoint(&s.finder.egress, member.node, reachable)
	s.route = Route{Egress: member.router, EgressIncarnation: reachable.incarnation, Host: member.host, Binding: member.binding}
	if s.route.Primary = s.finder.findPath(&constraints{avoidLinks: s.avoidLinks}); s.route.Primary.IsEmpty() {
		return false
	}
	s.route.Backup = s.finder.findBackup(s.route.Primary.Routers(), nil, s.avoidLinks)
	return true
}

// FindTicketKey returns the key that this controller shares with egress, or nil
// if that router is unknown or has no exchange key.
func (n *Network) FindTicketKey(egress ids.Router) *token.TicketKey {
	router := n.graph.Load().nodes[egress]
	if router == nil {
		return nil
	}
	return n.readTicketKey(router)
}

func (n *Network) readTicketKey(router *node) *token.TicketKey {
	key := router.ticketKey.Load()
	if key == nil {
		key, _ = token.DeriveTicketKey(n.exchangeKey, router.exchangeKey, n.clusterID)
		router.ticketKey.Store(key)
	}
	return key
}
