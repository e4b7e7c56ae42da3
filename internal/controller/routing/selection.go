package routing

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// costUnitUs makes an operator's cost of 1 equal to a millisecond of distance.
	costUnitUs = 1000
	// baseLoad keeps a few circuits from skewing the choice between idle routers.
	baseLoad = 16
)

// precedenceRanks orders precedences. A draining router's terminators come after all of them.
var precedenceRanks = map[apiv1.Precedence]int{
	apiv1.Precedence_PRECEDENCE_PREFERRED: 0,
	apiv1.Precedence_PRECEDENCE_DEFAULT:   1,
	apiv1.Precedence_PRECEDENCE_STANDBY:   2,
}

// terminatorSettings is what apiv1.Terminator and apiv1.HostSettings have in common.
type terminatorSettings interface {
	GetCost() uint32
	GetPrecedence() apiv1.Precedence
	GetDisabled() bool
}

// readSettings returns false for a router-hosted terminator that is not configured.
func readSettings(snapshot *store.Snapshot, announced *terminator) (terminatorSettings, bool) {
	if announced.host != 0 {
		return snapshot.HostSettings(announced.service, announced.host), true
	}
	hosted := snapshot.Terminator(announced.instance)
	return hosted, hosted != nil && ids.Router(hosted.RouterId) == announced.router && ids.Service(hosted.ServiceId) == announced.service
}

type candidate struct {
	terminator
	node *node
	// state is that of node.
	state *routerState
}

// isAllowed reports whether state lets t serve.
func (t *terminator) isAllowed(state *decision.State) bool {
	access := decision.Access{Service: t.service, Egress: t.router, Host: decision.Party{ID: t.host, KeyPrefix: t.hostKeyPrefix}}
	if t.host == 0 {
		if access.Terminator = state.Snapshot.Terminator(t.instance).GetId(); access.Terminator == 0 {
			return false
		}
	}
	return state.Allows(&access)
}

// priority orders terminators. The least comes first.
type priority struct {
	rank int
	cost int64
}

func comparePriorities(a, b priority) int {
	return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.cost, b.cost))
}

type groupKey struct {
	priority
	region int
}

// group holds terminators that differ only in load.
type group struct {
	groupKey
	candidates []candidate
}

// pickIndex samples two candidates and chooses in inverse proportion to their
// routers' load. Load is up to a second old, so always taking the lesser one
// would send a whole second's dials to it.
func (g *group) pickIndex() int {
	count := len(g.candidates)
	if count == 1 {
		return 0
	}
	first := rand.IntN(count)
	second := (first + 1 + rand.IntN(count-1)) % count
	firstLoad := uint64(g.candidates[first].state.circuitCount.Load()) + baseLoad
	secondLoad := uint64(g.candidates[second].state.circuitCount.Load()) + baseLoad
	if rand.Uint64N(firstLoad+secondLoad) < secondLoad {
		return first
	}
	return second
}

type bindingKey struct {
	host    ids.Identity
	binding ids.Binding
}

// selection indexes one service's terminators on live routers. Dials almost only
// read it, so a very hot service has no contended cache line.
type selection struct {
	// regions and settingsVersion identify the inputs other than presence.
	regions         *regionDistances
	settingsVersion uint64
	// orders caches listGroups for each region. inlineOrders backs a short list.
	orders       []atomic.Pointer[groupOrder]
	inlineOrders [3]atomic.Pointer[groupOrder]

	groups map[groupKey]*group
	// byRouter holds each router's terminators of the best priority.
	byRouter map[ids.Router]*group
	// byBinding includes disabled terminators, so that their streams can resume.
	byBinding map[bindingKey]*group
}

// groupOrder is one allocation, unless it has more groups than inline holds.
type groupOrder struct {
	groups []group
	inline [2]group
}

// readSelection returns nil if the service has no announced terminator.
func (n *Network) readSelection(layout *graph, snapshot *store.Snapshot, id ids.Service) *selection {
	service := n.findService(id)
	if service == nil {
		return nil
	}
	version := max(snapshot.Version(apiv1.Kind_KIND_TERMINATOR), snapshot.Version(apiv1.Kind_KIND_HOST_SETTINGS))
	isCurrent := func(s *selection) bool {
		return s != nil && s.regions == layout.regions && s.settingsVersion == version
	}
	if current := service.selection.Load(); isCurrent(current) {
		return current
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	current := service.selection.Load()
	if !isCurrent(current) {
		current = buildSelection(layout, snapshot, service)
		current.settingsVersion = version
		service.selection.Store(current)
	}
	return current
}

func buildSelection(layout *graph, snapshot *store.Snapshot, service *serviceState) *selection {
	result := &selection{
		regions:   layout.regions,
		groups:    map[groupKey]*group{},
		byRouter:  map[ids.Router]*group{},
		byBinding: map[bindingKey]*group{},
	}
	result.orders = slices.Grow(result.inlineOrders[:0], layout.regions.count)[:layout.regions.count]
	for announced := range service.terminators {
		router := layout.nodes[announced.router]
		settings, configured := readSettings(snapshot, announced)
		if router == nil || !configured || !router.state.reachability.Load().alive {
			continue
		}
		key := groupKey{priority{precedenceRanks[settings.GetPrecedence()], int64(settings.GetCost()) * costUnitUs}, router.region}
		if router.draining {
			key.rank += len(precedenceRanks)
		}
		member := candidate{terminator: *announced, node: router, state: router.state}
		addIfBest(result.byBinding, bindingKey{announced.host, announced.binding}, groupKey{}, member)
		if !settings.GetDisabled() {
			addIfBest(result.groups, key, key, member)
			addIfBest(result.byRouter, router.id, key, member)
		}
	}
	return result
}

// addIfBest keeps in groups[index] only the candidates of the best priority.
func addIfBest[K comparable](groups map[K]*group, index K, key groupKey, member candidate) {
	switch existing := groups[index]; {
	case existing == nil || comparePriorities(key.priority, existing.priority) < 0:
		groups[index] = &group{key, []candidate{member}}
	case key.priority == existing.priority:
		existing.candidates = append(existing.candidates, member)
	}
}

// listGroups returns the groups in order of preference for an ingress in
// region. Each cost includes the distance.
func (s *selection) listGroups(region int) []group {
	if cached := s.orders[region].Load(); cached != nil {
		return cached.groups
	}
	order := &groupOrder{}
	ordered := order.inline[:0]
	for member := range maps.Values(s.groups) {
		ordered = append(ordered, *member)
		ordered[len(ordered)-1].cost += s.regions.costs[region*s.regions.count+member.region]
	}
	slices.SortFunc(ordered, func(a, b group) int { return comparePriorities(a.priority, b.priority) })
	order.groups = ordered
	s.orders[region].Store(order)
	return ordered
}
