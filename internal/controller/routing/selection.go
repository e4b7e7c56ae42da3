package routing

import (
	"cmp"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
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

// findSettings returns the settings of host or, if that is 0, of the router-hosted terminator with terminatorID.
func findSettings(state *decision.State, service ids.Service, host ids.Identity, terminatorID uint32) terminatorSettings {
	if host == 0 {
		return state.Snapshot.TerminatorByID(terminatorID)
	}
	return state.Snapshot.HostSettings(service, host)
}

// egress is one router of a listener.
type egress struct {
	// routerView may have outdated uplinks.
	*routerView
	// isPresent is false for an egress that is only retained.
	isPresent bool
	// rank has offlineRank unless the egress is present and not suspect, and drainingRank if its router is draining.
	rank int
}

func (e egress) isLive() bool { return e.rank&offlineRank == 0 }

// priority orders listeners by rank, and then by cost. The least comes first.
type priority struct {
	rank int
	cost int64
}

// encode returns a number in the same order. The sum of two such numbers encodes the sum of their priorities.
func (p priority) encode() int64 {
	// The greatest cost that an operator can set is below 1<<42.
	const rankShift = 44
	return int64(p.rank)<<rankShift + p.cost
}

// computeSettingsPriority returns what a listener's precedence and cost add to its priority.
func computeSettingsPriority(settings terminatorSettings) priority {
	return priority{precedenceRanks[settings.GetPrecedence()], int64(settings.GetCost()) * costUnitUs}
}

// candidate is a listener that policy allows. Its priority excludes the distance.
type candidate struct {
	listener *decision.Listener
	// egresses is sorted by rank and ID, and is not empty.
	egresses []egress
	priority priority
	// settingsPriority is the part of priority that is due to precedence and cost.
	settingsPriority        priority
	isDraining, isUnhealthy bool
}

func (c *candidate) isDisabled() bool { return c.priority.rank >= disabledRank }

// selection holds one service's candidates. It is immutable.
type selection struct {
	// index, accessVersion and blocks are of the state that it was built from.
	index, accessVersion uint64
	blocks               *decision.Blocks
	// hasExcluded means that policy denied a terminator. Any later index may allow it.
	hasExcluded bool
	candidates  []*candidate
	// change lets an ingress apply a listener's death or return without asking for the ticket.
	change *wirev1.ServiceChange
}

func (s *selection) isCurrent(state *decision.State) bool {
	if s == nil || s.accessVersion != state.Snapshot.AccessVersion() || s.blocks != state.Blocks {
		return false
	}
	// A later index may have allowed a terminator, whether it is this state's or the selection's.
	return s.index == state.Snapshot.Index() || s.index < state.Snapshot.Index() && !s.hasExcluded
}

// readSelection returns the selection for a ticket. One that is issued during the warm-up is checked after it.
func (n *Network) readSelection(state *decision.State, id ids.Service) *selection {
	if service := n.findService(id); service != nil && !n.IsWarmingUp() {
		if current := service.selection.Load(); current.isCurrent(state) {
			return current
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.IsWarmingUp() {
		n.changedServices[id] = struct{}{}
	}
	return n.refreshSelection(state, n.getOrCreateService(id))
}

// refreshSelection returns the current selection of service. After the warm-up, it announces each one that differs from the last.
func (n *Network) refreshSelection(state *decision.State, service *serviceState) *selection {
	if !service.selection.Load().isCurrent(state) {
		n.recordRevokedHosts(state, service)
		built := buildSelection(state, service)
		if !built.change.EqualVT(service.change) && !n.IsWarmingUp() {
			n.changedServices[service.id] = struct{}{}
		}
		if built.hasExcluded {
			n.watchedServices[service.id] = service
		}
		service.change = built.change
		service.selection.Store(built)
	}
	return service.selection.Load()
}

func buildSelection(state *decision.State, service *serviceState) *selection {
	built := &selection{index: state.Snapshot.Index(), accessVersion: state.Snapshot.AccessVersion(), blocks: state.Blocks}
	lost := slices.Clone(service.withdrawn)
	for _, shared := range service.listeners {
		member := &candidate{listener: &shared.Listener}
		for id, announced := range shared.terminators {
			member.isDraining = member.isDraining || announced.isDraining
			member.isUnhealthy = member.isUnhealthy || announced.isUnhealthy
			if announced.isOrphaned || announced.router.isLost() {
				lost = append(lost, announced.computeHash())
			}
			switch access, through := shared.NewAccess(id), announced.newEgress(); {
			case !through.isPresent && announced.router.failure.retainedUntil == 0:
			case state.Allows(&access):
				member.egresses = append(member.egresses, through)
			default:
				built.hasExcluded = true
			}
		}
		if len(member.egresses) > 0 {
			member.rankEgresses(state)
			built.candidates = append(built.candidates, member)
		}
	}
	built.change = describeChange(service.id, built.candidates, lost)
	return built
}

func (t *terminator) newEgress() egress {
	view := t.router.view.Load()
	through := egress{routerView: view, isPresent: view.isAlive && !t.isOrphaned}
	if !through.isPresent || view.isSuspect {
		through.rank += offlineRank
	}
	if view.isDraining {
		through.rank += drainingRank
	}
	return through
}

func describeChange(id ids.Service, candidates []*candidate, lost []uint64) *wirev1.ServiceChange {
	slices.Sort(lost)
	change := &wirev1.ServiceChange{ServiceId: uint32(id), LostTerminators: lost[:min(len(lost), maxAnnouncedTerminators)]}
	for _, member := range candidates {
		change.PresenceDigest += member.computeDigest(len(candidates) > 1)
		for _, through := range member.egresses {
			if through.isLive() {
				change.LiveTags = append(change.LiveTags, member.computeTag(through))
			}
		}
	}
	if len(change.LiveTags) > maxAnnouncedTerminators {
		change.LiveTags = nil
	}
	slices.Sort(change.LiveTags)
	return change
}

// rankEgresses sorts the egresses, and sets the priority.
func (c *candidate) rankEgresses(state *decision.State) {
	slices.SortFunc(c.egresses, func(a, b egress) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.id, b.id))
	})
	settings := findSettings(state, c.listener.Service, c.listener.Host, c.listener.Terminator)
	c.settingsPriority = computeSettingsPriority(settings)
	c.priority = priority{c.settingsPriority.rank + c.egresses[0].rank, c.settingsPriority.cost}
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
	rank := c.priority.rank - c.egresses[0].rank + through.rank&^offlineRank
	return protocol.HashTerminator(c.listener.Binding, through.id) + protocol.HashCircuit(^(uint64(c.priority.cost)<<8 | uint64(rank)))
}

// computeDigest covers the priority only if the service has other listeners. So the quick restart
// of a lone listener's egress changes nothing.
func (c *candidate) computeDigest(hasAlternatives bool) uint64 {
	digest := uint64(c.listener.Binding)
	for _, through := range c.egresses {
		digest += protocol.HashCircuit(uint64(through.id))
	}
	if hasAlternatives || c.isDraining || c.isUnhealthy {
		digest += protocol.HashCircuit(^(uint64(c.priority.cost)<<8 | uint64(c.priority.rank)))
	}
	return protocol.HashCircuit(digest)
}
