package routing

import (
	"cmp"
	"iter"
	"slices"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/discovery"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// egress is one router of a listener.
type egress struct {
	// routerView may have outdated uplinks.
	*routerView
	// isPresent is false for an egress that is only retained. isLost says that there is evidence of its failure.
	isPresent, isLost, isOrphaned bool
	// record is offline unless the egress is present and not suspect.
	record *discovery.Record
}

func (e egress) isLive() bool { return !discovery.IsOffline(e.record) }

// candidate is a listener that policy allows.
type candidate struct {
	listener *decision.Listener
	settings *wirev1.ListenerSettings
	// egresses is sorted by class and ID, and is not empty. records holds their records.
	egresses []egress
	records  []*discovery.Record
}

// selection holds one service's candidates. It is immutable, and is built when a ticket first needs it.
type selection struct {
	// index, accessVersion and blocks are of the state that it was built from.
	index, accessVersion uint64
	blocks               *decision.Blocks
	// hasExcluded means that policy denied a terminator. Any later index may allow it.
	hasExcluded bool
	candidates  []*candidate
	// regions holds those of the egresses, by their hashes.
	regions map[uint32]region
	// summarize returns what a router of v0.4.1 is told of the selection.
	summarize func() *wirev1.ServiceChange
}

func (s *selection) isCurrent(state *decision.State) bool {
	if s == nil || s.accessVersion != state.Snapshot.AccessVersion() || s.blocks != state.Blocks {
		return false
	}
	// A later index may have allowed a terminator, whether it is this state's or the selection's.
	return s.index == state.Snapshot.Index() || s.index < state.Snapshot.Index() && !s.hasExcluded
}

// readSelection returns the selection for a ticket. One that is issued during the warm-up is checked after it.
func (n *Network) readSelection(state *decision.State, id ids.Service, host string) *selection {
	if host != "" || isAddressable(state, id) {
		return n.selectHost(state, id, host)
	}
	if service := n.findService(id); service != nil && !n.IsWarmingUp() {
		if current := service.selection.Load(); current.isCurrent(state) {
			return current
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.IsWarmingUp() {
		n.announcer.earlyServices[id] = struct{}{}
	}
	service := n.getOrCreateService(id)
	if !service.selection.Load().isCurrent(state) {
		n.recordRevokedHosts(state, service)
		service.selection.Store(n.buildSelection(state, id, service.listeners.all()))
	}
	return service.selection.Load()
}

func (n *Network) buildSelection(state *decision.State, id ids.Service, listeners iter.Seq[*listener]) *selection {
	built := &selection{index: state.Snapshot.Index(), accessVersion: state.Snapshot.AccessVersion(), blocks: state.Blocks, regions: map[uint32]region{}}
	built.summarize = sync.OnceValue(func() *wirev1.ServiceChange { return summarizeCandidates(id, built.candidates) })
	for shared := range listeners {
		member := &candidate{listener: &shared.Listener}
		for _, announced := range shared.terminators {
			switch through := announced.newEgress(); {
			case !announced.isAllowed(state):
				built.hasExcluded = true
				n.announcer.markDenied(state, announced.getRecordKey())
			case through.isPresent || announced.router.failure.retainedUntil != 0:
				member.egresses = append(member.egresses, through)
				built.regions[through.record.RegionHash] = through.region
			}
		}
		if len(member.egresses) > 0 {
			member.settings = state.Snapshot.FindListenerSettings(id, shared.Host, shared.Terminator)
			member.sortEgresses()
			built.candidates = append(built.candidates, member)
		}
	}
	return built
}

func (t *terminator) newEgress() egress {
	view, record := t.router.view.Load(), t.describeRecord()
	through := egress{routerView: view, isPresent: view.isAlive && !t.isOrphaned, isLost: discovery.IsOffline(record), isOrphaned: t.isOrphaned, record: record}
	if record.Liveness = discovery.Live; !through.isPresent || view.isSuspect {
		record.Liveness = discovery.Lost
	}
	return through
}

func (c *candidate) sortEgresses() {
	slices.SortFunc(c.egresses, func(a, b egress) int {
		return cmp.Or(cmp.Compare(discovery.ClassifyEgress(a.record), discovery.ClassifyEgress(b.record)), cmp.Compare(a.id, b.id))
	})
	for _, through := range c.egresses {
		c.records = append(c.records, through.record)
	}
}
