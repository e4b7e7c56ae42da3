package routing

import (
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
	if service := n.findService(id); service != nil && owner.host != 0 && isAddressable(state, id) {
		listeners = service.listeners[owner]
	}
	return n.buildSelection(state, id, slices.Values(listeners))
}

// newOfflineError returns the NO_TERMINATOR of a ticket that names a host. It has a retry delay only
// while the host's routers have just failed, because a host that has left by itself is seldom about to return.
func (b *TicketBatch) newOfflineError(offer *Offer) error {
	condition := "is offline"
	if slices.ContainsFunc(offer.listed, func(member rankedCandidate) bool { return member.egresses[0].isPresent }) {
		condition = "takes no connections: it is stopping, disabled or fails its health check"
	}
	err := apierror.New(apierror.NoTerminator, "host %q of service %q %s", offer.Ticket.Host, offer.Ticket.ServiceName, condition).WithIndex(b.state.Snapshot.Index())
	err.Reason = apiv1.ErrorReason_ERROR_REASON_HOST_OFFLINE
	if slices.ContainsFunc(offer.listed, rankedCandidate.mayReturn) {
		err.RetryAfter = hostRetryDelay
	}
	return err
}
