package routing

import (
	"iter"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// The listeners of an addressable service are never announced, recorded in the log, or listed together.
// A ticket lists those of one host, and an ingress asks again when they stop answering.

func isAddressable(state *decision.State, id ids.Service) bool {
	return state.Snapshot.Service(id).GetAddressable()
}

// selectHost returns the selection of a ticket that names host, or whose service is addressable. It is empty unless both hold.
func (n *Network) selectHost(state *decision.State, id ids.Service, host string) *selection {
	owner := listenerOwner{host: state.Snapshot.FindHost(id, host)}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var listeners []*listener
	if owner.host != 0 && isAddressable(state, id) {
		listeners = n.findListeners(id)[owner]
	}
	return n.buildSelection(state, id, slices.Values(listeners))
}

// ListHostTerminators is ListTerminators for one host of an addressable service.
func (n *Network) ListHostTerminators(state *decision.State, id ids.Service, host ids.Identity) []TerminatorStatus {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return appendListenerStatuses(nil, state, n.findListeners(id)[listenerOwner{host: host}])
}

// ScanHostTerminators yields the result of ListHostTerminators for each host that a router has last reported a listener of,
// also if that router has failed since. It holds the mutex for one host at a time, and reuses the slice.
func (n *Network) ScanHostTerminators(state *decision.State, id ids.Service) iter.Seq[[]TerminatorStatus] {
	return func(yield func([]TerminatorStatus) bool) {
		var statuses []TerminatorStatus
		n.mutex.Lock()
		for _, listeners := range n.findListeners(id) {
			statuses = appendListenerStatuses(statuses[:0], state, listeners)
			n.mutex.Unlock()
			if len(statuses) > 0 && !yield(statuses) {
				return
			}
			n.mutex.Lock()
		}
		n.mutex.Unlock()
	}
}

func appendListenerStatuses(statuses []TerminatorStatus, state *decision.State, listeners []*listener) []TerminatorStatus {
	for _, shared := range listeners {
		for _, announced := range shared.terminators {
			statuses = announced.appendStatus(statuses, state, false)
		}
	}
	return statuses
}

// findListeners requires Network.mutex. It returns nil if the service has no state.
func (n *Network) findListeners(id ids.Service) listenerIndex {
	if service := n.findService(id); service != nil {
		return service.listeners
	}
	return nil
}

// newOfflineError returns the NO_TERMINATOR of a ticket that names a host. No other host could take the dial,
// so it has a retry delay only if that host has just been permitted again.
func (b *TicketBatch) newOfflineError(offer *Offer) error {
	condition := "is offline"
	if slices.ContainsFunc(offer.listed, func(member rankedCandidate) bool { return member.egresses[0].isPresent }) {
		condition = "takes no connections: it is stopping, disabled or fails its health check"
	}
	err := apierror.New(apierror.NoTerminator, "host %q of service %q %s", offer.Ticket.Host, offer.Ticket.ServiceName, condition).WithIndex(b.state.Snapshot.Index())
	err.Reason = apiv1.ErrorReason_ERROR_REASON_HOST_OFFLINE
	if b.network.isHostReturning(b.state, ids.Service(offer.Ticket.ServiceId), offer.Ticket.Host) {
		err.RetryAfter = hostRetryDelay
	}
	return err
}
