package routing

import (
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// provisionalServices is guarded by Network.mutex. Its zero value is empty.
// Invariant: it has each service with a terminator that checked lacks a record of.
type provisionalServices struct {
	members map[ids.Service]struct{}
	// checked is nil before the first ListProvisionalServices.
	checked *store.Snapshot
}

func (p *provisionalServices) addService(id ids.Service) {
	if p.members == nil {
		p.members = map[ids.Service]struct{}{}
	}
	p.members[id] = struct{}{}
}

// ListProvisionalServices is ListTerminators for only the services that have a provisional terminator.
// It costs nothing for a service whose terminators and records have not changed since the last call.
func (n *Network) ListProvisionalServices(state *decision.State) (statuses []TerminatorStatus) {
	n.mutex.Lock()
	if previous := n.provisional.checked; previous != nil {
		for record := range previous.ListTerminatorRecordsMissingFrom(state.Snapshot) {
			n.provisional.addService(ids.Service(record.ServiceId))
		}
	}
	n.provisional.checked = state.Snapshot
	candidates := slices.Collect(maps.Keys(n.provisional.members))
	n.mutex.Unlock()
	for _, id := range candidates {
		n.mutex.Lock()
		described := n.findService(id).describeTerminators(state)
		if slices.ContainsFunc(described, func(status TerminatorStatus) bool { return status.Provisional }) {
			statuses = append(statuses, described...)
		} else {
			delete(n.provisional.members, id)
		}
		n.mutex.Unlock()
	}
	return statuses
}

// describeTerminators accepts nil, and requires Network.mutex.
func (s *serviceState) describeTerminators(state *decision.State) (statuses []TerminatorStatus) {
	if s == nil || isAddressable(state, s.id) {
		return nil
	}
	for shared := range s.listeners.all() {
		for _, announced := range shared.terminators {
			statuses = announced.appendStatus(statuses, state)
		}
	}
	return statuses
}
