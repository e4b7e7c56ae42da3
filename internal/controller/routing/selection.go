package routing

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// costUnitUs makes an operator's cost of 1 equal to a millisecond of distance.
const costUnitUs = 1000

// precedenceRanks orders precedences.
var precedenceRanks = map[apiv1.Precedence]int{
	apiv1.Precedence_PRECEDENCE_PREFERRED: 0,
	apiv1.Precedence_PRECEDENCE_DEFAULT:   1,
	apiv1.Precedence_PRECEDENCE_STANDBY:   2,
}

// Each of these is added to the rank of a precedence, and outweighs everything before it.
const (
	drainingRank = 4 << iota
	offlineRank
	unhealthyRank
	disabledRank
)

// terminatorSettings is what apiv1.Terminator and apiv1.HostSettings have in common.
type terminatorSettings interface {
	GetCost() uint32
	GetPrecedence() apiv1.Precedence
	GetDisabled() bool
}

// egress is one router of a listener.
type egress struct {
	node *node
	// isPresent is false for an egress that is only retained. isLive is also false for a suspect one.
	isPresent, isLive bool
}

func (e egress) computeRank() (rank int) {
	if !e.isLive {
		rank += offlineRank
	}
	if e.node.draining {
		rank += drainingRank
	}
	return rank
}

// priority orders listeners. The least comes first.
type priority struct {
	rank int
	cost int64
}

func comparePriorities(a, b priority) int {
	return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.cost, b.cost))
}

// candidate is a listener that policy allows. Its priority excludes the distance.
type candidate struct {
	listener *decision.Listener
	// egresses is sorted by rank and ID, and is not empty.
	egresses                []egress
	priority                priority
	isDraining, isUnhealthy bool
}

func (c *candidate) isDisabled() bool { return c.priority.rank >= disabledRank }

// listBestEgresses returns the egresses of the least rank.
func (c *candidate) listBestEgresses() []egress {
	count := 1
	for count < len(c.egresses) && c.egresses[count].computeRank() == c.egresses[0].computeRank() {
		count++
	}
	return c.egresses[:count]
}

// tier holds the candidates of one priority, which includes their distance.
type tier struct {
	priority   priority
	candidates []*candidate
}

// selectionInputs identifies everything that a selection depends on.
type selectionInputs struct {
	presenceVersion, accessVersion uint64
	blocks                         *decision.Blocks
	regions                        *regionDistances
}

// selection indexes one service's candidates. It is immutable, except for its cache of tiers.
type selection struct {
	inputs selectionInputs
	// index is that of the snapshot that it was built from.
	index uint64
	// hasExcluded means that policy denied a terminator. Any later index may allow it.
	hasExcluded bool
	// digest is Ticket.presence_digest.
	digest uint64
	// candidates is sorted by binding.
	candidates []*candidate
	// byRouter holds the candidates of the best priority among those that each router hosts.
	byRouter map[ids.Router]tier
	// tiers caches listTiers for each region.
	tiers []atomic.Pointer[[]tier]
}

// emptySelection is that of a service with no terminator.
var emptySelection = &selection{}

func (s *selection) isCurrent(inputs selectionInputs, index uint64) bool {
	if s == nil || s.inputs != inputs {
		return false
	}
	// A later index may have allowed a terminator, whether it is this state's or the selection's.
	return s.index == index || s.index < index && !s.hasExcluded
}

func (n *Network) readSelection(layout *graph, state *decision.State, id ids.Service) *selection {
	service := n.findService(id)
	if service == nil {
		return emptySelection
	}
	index := state.Snapshot.Index()
	inputs := selectionInputs{service.version.Load(), state.Snapshot.AccessVersion(), state.Blocks, layout.regions}
	if current := service.selection.Load(); current.isCurrent(inputs, index) {
		return current
	}
	service.buildMutex.Lock()
	defer service.buildMutex.Unlock()
	previous := service.selection.Load()
	if inputs.presenceVersion = service.version.Load(); previous.isCurrent(inputs, index) {
		return previous
	}
	built := buildSelection(layout, state, n.listCandidates(layout, service))
	built.inputs = inputs
	service.selection.Store(built)
	if built.hasExcluded || previous != nil && previous.hasExcluded {
		n.trackExclusion(id, previous, built)
	}
	return built
}

// trackExclusion announces a listener that a later state allows, because no Revocations names that.
func (n *Network) trackExclusion(id ids.Service, previous, built *selection) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if built.hasExcluded && n.findService(id) != nil {
		n.excluding[id] = struct{}{}
	} else {
		delete(n.excluding, id)
	}
	if previous != nil && previous.digest != built.digest {
		n.notices.services[id] = struct{}{}
	}
}

// listCandidates copies the listeners that have a live or retained egress, before any policy.
func (n *Network) listCandidates(layout *graph, service *serviceState) []*candidate {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	candidates := make([]*candidate, 0, len(service.listeners))
	for _, shared := range service.listeners {
		added := &candidate{listener: &shared.Listener}
		for id, announced := range shared.terminators {
			added.isDraining = added.isDraining || announced.isDraining
			added.isUnhealthy = added.isUnhealthy || announced.isUnhealthy
			reachable := announced.router.reachability.Load()
			isPresent := reachable.alive && !announced.isOrphaned
			if node := layout.nodes[id]; node != nil && (isPresent || announced.router.failure.retainedUntil != 0) {
				added.egresses = append(added.egresses, egress{node, isPresent, isPresent && !reachable.isSuspect})
			}
		}
		candidates = append(candidates, added)
	}
	return candidates
}

func buildSelection(layout *graph, state *decision.State, candidates []*candidate) *selection {
	built := &selection{index: state.Snapshot.Index(), byRouter: map[ids.Router]tier{}, tiers: make([]atomic.Pointer[[]tier], layout.regions.count)}
	for _, member := range candidates {
		member.egresses = slices.DeleteFunc(member.egresses, func(through egress) bool {
			access := member.listener.NewAccess(through.node.id)
			isExcluded := !state.Allows(&access)
			built.hasExcluded = built.hasExcluded || isExcluded
			return isExcluded
		})
		if len(member.egresses) > 0 {
			member.rankEgresses(state)
			built.candidates = append(built.candidates, member)
		}
	}
	slices.SortFunc(built.candidates, func(a, b *candidate) int { return cmp.Compare(a.listener.Binding, b.listener.Binding) })
	for _, member := range built.candidates {
		built.digest += member.computeDigest(len(built.candidates) > 1)
		for _, through := range member.listBestEgresses() {
			switch best, found := built.byRouter[through.node.id]; {
			case !found || comparePriorities(member.priority, best.priority) < 0:
				built.byRouter[through.node.id] = tier{member.priority, []*candidate{member}}
			case member.priority == best.priority:
				built.byRouter[through.node.id] = tier{best.priority, append(best.candidates, member)}
			}
		}
	}
	return built
}

// rankEgresses sorts the egresses, and sets the priority.
func (c *candidate) rankEgresses(state *decision.State) {
	slices.SortFunc(c.egresses, func(a, b egress) int {
		return cmp.Or(cmp.Compare(a.computeRank(), b.computeRank()), cmp.Compare(a.node.id, b.node.id))
	})
	var settings terminatorSettings = state.Snapshot.HostSettings(c.listener.Service, c.listener.Host)
	if c.listener.Host == 0 {
		settings = state.Snapshot.TerminatorByID(c.listener.Terminator)
	}
	c.priority = priority{precedenceRanks[settings.GetPrecedence()] + c.egresses[0].computeRank(), int64(settings.GetCost()) * costUnitUs}
	if c.isUnhealthy {
		c.priority.rank += unhealthyRank
	}
	if settings.GetDisabled() || c.isDraining {
		c.priority.rank += disabledRank
	}
}

// computeTag returns TicketEgress.tag.
func (c *candidate) computeTag(through egress) uint64 {
	// The rank of the best egress depends on which routers are live, so that of a live through replaces it.
	rank := c.priority.rank - c.egresses[0].computeRank() + egress{node: through.node, isLive: true}.computeRank()
	return protocol.HashTerminator(c.listener.Binding, through.node.id) + protocol.HashCircuit(^(uint64(c.priority.cost)<<8 | uint64(rank)))
}

// computeDigest covers the priority only if the service has other listeners. So the quick restart
// of a lone listener's egress changes nothing.
func (c *candidate) computeDigest(hasAlternatives bool) uint64 {
	digest := uint64(c.listener.Binding)
	for _, through := range c.egresses {
		digest += protocol.HashCircuit(uint64(through.node.id))
	}
	if hasAlternatives || c.isDraining || c.isUnhealthy {
		digest += protocol.HashCircuit(^(uint64(c.priority.cost)<<8 | uint64(c.priority.rank)))
	}
	return protocol.HashCircuit(digest)
}

// listTiers returns the candidates in order of preference for an ingress in region.
func (s *selection) listTiers(region int) []tier {
	if len(s.candidates) == 0 {
		return nil
	}
	if cached := s.tiers[region].Load(); cached != nil {
		return *cached
	}
	var tiers []tier
	for _, member := range s.candidates {
		distance := int64(math.MaxInt64)
		for _, through := range member.listBestEgresses() {
			distance = min(distance, s.inputs.regions.findCost(region, through.node.region))
		}
		key := priority{member.priority.rank, member.priority.cost + distance}
		position, found := slices.BinarySearchFunc(tiers, key, func(existing tier, key priority) int { return comparePriorities(existing.priority, key) })
		if !found {
			tiers = slices.Insert(tiers, position, tier{priority: key})
		}
		tiers[position].candidates = append(tiers[position].candidates, member)
	}
	s.tiers[region].Store(&tiers)
	return tiers
}

// findCandidate returns nil if no candidate has binding.
func (s *selection) findCandidate(binding ids.Binding) *candidate {
	position, found := slices.BinarySearchFunc(s.candidates, binding, func(member *candidate, binding ids.Binding) int {
		return cmp.Compare(member.listener.Binding, binding)
	})
	if !found {
		return nil
	}
	return s.candidates[position]
}
