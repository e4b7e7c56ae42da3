package routing

import (
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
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

// isRecorded is true only if snapshot has a record of every terminator of the service that needs one.
func (p *provisionalServices) isRecorded(snapshot *store.Snapshot, id ids.Service) bool {
	const kind = apiv1.Kind_KIND_TERMINATOR_RECORD
	_, isMember := p.members[id]
	return !isMember && p.checked != nil && p.checked.Version(kind) == snapshot.Version(kind)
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
		described := n.appendTerminators(nil, n.findService(id), state)
		if slices.ContainsFunc(described, func(status TerminatorStatus) bool { return status.Provisional }) {
			statuses = append(statuses, described...)
		} else {
			delete(n.provisional.members, id)
		}
		n.mutex.Unlock()
	}
	return statuses
}

// appendTerminators accepts a nil service, and requires Network.mutex.
func (n *Network) appendTerminators(statuses []TerminatorStatus, service *serviceState, state *decision.State) []TerminatorStatus {
	if service == nil || isAddressable(state, service.id) {
		return statuses
	}
	mayLackRecord := !n.provisional.isRecorded(state.Snapshot, service.id)
	for shared := range service.listeners.all() {
		for _, announced := range shared.terminators {
			statuses = announced.appendStatus(statuses, state, mayLackRecord)
		}
	}
	return statuses
}
