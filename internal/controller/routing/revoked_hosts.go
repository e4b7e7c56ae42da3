package routing

import (
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// A host that has lost its permission keeps running, and binds again soon after the write that restores it.
// That write makes a dial wait as the loss of a listener does.

// maxRevokedHostCount bounds Network.revokedHosts. Past it, the set is emptied.
const maxRevokedHostCount = 1 << 14

// revokedHost is a removed terminator that policy denies. It names its service, since a recreated one has another ID.
type revokedHost struct {
	serviceName string
	host        decision.Party
	egress      ids.Router
}

// recordRevokedHosts remembers the recently removed terminators of service that state denies.
func (n *Network) recordRevokedHosts(state *decision.State, service *serviceState) {
	if service.checkedIndex == state.Snapshot.Index() {
		return
	}
	service.checkedIndex = state.Snapshot.Index()
	if committed := state.Snapshot.Service(service.id); committed != nil {
		service.name = committed.Name
	}
	if n.readClock().Sub(service.changedAt) > hostReturnTimeout {
		service.removedAccesses = nil
	}
	for _, access := range service.removedAccesses {
		if service.name == "" || state.Allows(&access) {
			continue
		}
		if len(n.revokedHosts) >= maxRevokedHostCount {
			clear(n.revokedHosts)
		}
		n.revokedHosts[revokedHost{service.name, access.Host, access.Egress}] = struct{}{}
	}
}

// loadRevokedHosts remembers the committed terminators that state denies, which may have been removed before this start.
func (n *Network) loadRevokedHosts(state *decision.State) {
	for record := range state.Snapshot.TerminatorRecords() {
		if len(n.revokedHosts) >= maxRevokedHostCount {
			return
		}
		host, exists := state.Snapshot.Identity(ids.Identity(record.HostId))
		access := decision.Access{Service: ids.Service(record.ServiceId), Host: decision.NewParty(&host), Egress: ids.Router(record.RouterId)}
		if service := state.Snapshot.Service(access.Service); exists && service != nil && !state.Allows(&access) {
			n.revokedHosts[revokedHost{service.Name, access.Host, access.Egress}] = struct{}{}
		}
	}
}

// recheckRevokedHosts renews the lostAt of each service that state permits a revoked host to bind again.
func (n *Network) recheckRevokedHosts(state *decision.State) {
	if state.Snapshot.ViewVersion() <= n.recheckedViewVersion {
		return
	}
	n.recheckedViewVersion = state.Snapshot.ViewVersion()
	for revoked := range n.revokedHosts {
		id := ids.Service(state.Snapshot.ServiceByName(revoked.serviceName).GetId())
		if _, exists := state.Snapshot.Identity(revoked.host.ID); !exists {
			delete(n.revokedHosts, revoked)
		} else if id != 0 && state.Allows(&decision.Access{Service: id, Host: revoked.host, Egress: revoked.egress}) {
			delete(n.revokedHosts, revoked)
			service := n.getOrCreateService(id)
			n.invalidateService(service)
			service.lostAt = service.changedAt
			if isAddressable(state, id) {
				service.recordPermittedHost(revoked.host.ID)
			}
		}
	}
}

// recordPermittedHost must follow invalidateService.
func (s *serviceState) recordPermittedHost(host ids.Identity) {
	if s.permittedHosts == nil || s.changedAt.Sub(s.permittedAt) > hostReturnTimeout {
		s.permittedHosts = map[ids.Identity]bool{}
	}
	s.permittedHosts[host], s.permittedAt = true, s.changedAt
}

// isHostReturning reports whether a write has just permitted a revoked host of an addressable service again.
func (n *Network) isHostReturning(state *decision.State, id ids.Service, host string) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.recheckRevokedHosts(state)
	service := n.findService(id)
	return service != nil && n.readClock().Sub(service.permittedAt) <= hostReturnTimeout && service.permittedHosts[state.Snapshot.FindHost(id, host)]
}
