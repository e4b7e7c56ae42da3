package dataplane

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// invariantFeed: a router's replica decides as the committed state at its index does, and as a controller at that index.
const invariantFeed invariant = "feed"

// evaluateFeed asks the replica about a new request. The verdict is Denied if no state at its index has the service.
func (r *router) evaluateFeed(asked side) feed.Decision {
	replica := r.node.Pool.Feed
	var decision feed.Decision
	for _, state := range r.oracle.listStates(replica.Index()) {
		service := state.ServiceByName(asked.service)
		if decision.Verdict = feed.Denied; service == nil {
			continue
		}
		party := policy.Party{ID: asked.holder.id, KeyPrefix: token.KeyPrefix(asked.holder.credentials.PublicKey())}
		access := policy.Access{Service: ids.Service(service.Id), ServiceNameHash: protocol.HashName(service.Name)}
		var routerID ids.Router
		if asked.router != nil {
			routerID = asked.router.id
		}
		if asked.action == apiv1.Action_ACTION_DIAL {
			access.Client, access.Ingress = party, routerID
		} else {
			access.Host, access.Egress = party, routerID
		}
		if decision = replica.Evaluate(&access, nil); decision.Denial != policy.ServiceUnknown {
			break
		}
	}
	return decision
}

func (r *router) lacksRecord(asked side) bool { return r.evaluateFeed(asked).Verdict == feed.Unknown }

// checkDecision fails if the replica's verdict on asked is not that of a state at its index, or outlasts the lease.
func (r *router) checkDecision(asked side) feed.Decision {
	decision, states := r.evaluateFeed(asked), r.oracle.listStates(r.node.Pool.Feed.Index())
	allowsAsked := func(state *committedState) bool { return state.allows(asked) }
	deniesAsked := func(state *committedState) bool { return !state.allows(asked) }
	isUnexpired := r.readClusterTime().UnixMilli() < decision.ExpiryMs
	switch {
	case decision.Verdict == feed.Allowed && !slices.ContainsFunc(states, allowsAsked),
		decision.Verdict == feed.Denied && !slices.ContainsFunc(states, deniesAsked):
		r.fail(invariantFeed, "%s has decision=%+v on %v, unlike the state at index=%d", r.name, decision, asked, states[0].Index())
	case decision.Verdict == feed.Allowed && isUnexpired && !r.oracle.hasAllowingState(r.isWithinLease, asked):
		r.fail(invariantFeed, "%s has decision=%+v on %v, which outlasts the lease", r.name, decision, asked)
	}
	return decision
}

// checkReplica asks about everything that a device could do at an edge router, once for each index and every 4 s.
func (r *router) checkReplica() {
	records := &r.records
	if r.state != stateRunning || r.isTransit() || records.comparedIndex == r.node.Pool.Feed.Index() && r.now < records.nextComparisonAt {
		return
	}
	records.comparedIndex, records.nextComparisonAt = r.node.Pool.Feed.Index(), r.now.Add(4*time.Second)
	for _, host := range r.hosts {
		r.checkDecision(side{apiv1.Action_ACTION_BIND, host, host.service, r})
	}
	for _, client := range r.clients {
		for _, service := range serviceNames {
			r.checkDecision(side{apiv1.Action_ACTION_DIAL, client, service, r})
		}
	}
}

// checkOpenByReplica fails unless the replica allows a circuit that was opened at allowedIndex, or lacks what it would need to.
func (r *router) checkOpenByReplica(circuit *circuitRecord, allowedIndex uint64) {
	replica := r.node.Pool.Feed
	for _, asked := range circuit.listSides() {
		switch decision := r.checkDecision(asked); {
		case decision.Verdict == feed.Allowed:
			r.counts["allows of the replica"]++
		case replica.Index() < allowedIndex || replica.Index() < replica.LossIndex():
			r.counts["allows from ahead of the feed"]++
		case r.oracle.isDiverged || r.oracle.hasHistoryGap && decision.Verdict != feed.Denied:
			r.counts["allows across a gap in the feed"]++
		default:
			r.fail(invariantFeed, "%s opens a circuit from index=%d, and has decision=%+v on %v at index=%d", r.name, allowedIndex, decision, asked, replica.Index())
		}
	}
}

// checkRefusalByReplica fails if the feed allows what a controller with the same records has refused.
func (r *router) checkRefusalByReplica(refused permission, index uint64) {
	replica := r.node.Pool.Feed
	hasPendingBlock := slices.ContainsFunc(r.blocks, func(pending *pendingBlock) bool { return pending.blocked == refused.holder })
	if index < replica.ChangeIndex() || index > replica.Index() || hasPendingBlock || r.oracle.isDiverged {
		return
	}
	asked := side{refused.action, refused.holder, refused.target, r}
	if decision := r.checkDecision(asked); decision.Verdict == feed.Allowed {
		r.fail(invariantFeed, "%s has decision=%+v on %v, which a controller has refused at index=%d", r.name, decision, asked, index)
	}
	r.counts["refusals that the feed shares"]++
}

// observeStatus follows the router's acceptance of status, which may be nil. A router without a replica has no policy to apply a loss to.
func (r *router) observeStatus(status *wirev1.Status) {
	if notice := status.GetFeed(); notice != nil && notice.AfterIndex != 0 && r.node.Pool.Feed.Index() != 0 {
		r.records.heardIndex = max(r.records.heardIndex, status.Index)
	}
}
