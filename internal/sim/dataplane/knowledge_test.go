package dataplane

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// informedBound is how long a controller must have been connected, and a host running, before the checker relies on them.
const informedBound = 4 * time.Second

// knowledgeRecords is what the controllers have told one start of a router.
type knowledgeRecords struct {
	// requests holds the unanswered requests by ID.
	requests map[uint64]*wirev1.RouterMessage
	// denials holds the revocations of which the router has had a definite denial.
	denials map[*revocation]bool
	// endedBlocks holds the pending blocks that a controller has declared settled.
	endedBlocks map[*pendingBlock]bool
}

func newKnowledgeRecords() knowledgeRecords {
	return knowledgeRecords{requests: map[uint64]*wirev1.RouterMessage{}, denials: map[*revocation]bool{}, endedBlocks: map[*pendingBlock]bool{}}
}

func (r *router) observeRequest(request *wirev1.RouterMessage) {
	if request.GetLookup().GetDirectory() {
		r.counts["directory lookups"]++
	}
	r.counts["requested tickets"] += len(request.GetTickets().GetServiceIds())
	if request.GetDial() != nil || request.GetBind() != nil || request.GetBlocks() != nil {
		r.records.knowledge.requests[request.RequestId] = request
	}
}

// observeControllerMessage must precede the router's own handling of message.
func (r *router) observeControllerMessage(message *wirev1.ControllerMessage) {
	known := &r.records.knowledge
	for _, id := range message.GetStatus().GetChanges().GetIdentities() {
		r.recordDenial(permission{holder: r.devices[id-1]}, message.GetStatus().Index)
	}
	request := known.requests[message.RequestId]
	delete(known.requests, message.RequestId)
	if verdict := message.GetBlocks(); verdict != nil {
		for _, offered := range request.GetBlocks().GetBlocks() {
			if !slices.ContainsFunc(verdict.Blocks, offered.EqualVT) {
				block := new(apiv1.PendingBlock)
				check(block.UnmarshalVT(offered.SignedBlock))
				known.endedBlocks[r.blocks[block.DecidedMs]] = true
			}
		}
	}
	refusal := message.GetError()
	// A refusal of the router or of a blocked identity says nothing about the service.
	if apierror.Code(refusal.GetCode()) != apierror.PermissionDenied || refusal.Reason != 0 {
		return
	}
	if dial := request.GetDial(); dial != nil {
		service := dial.Service
		// A recreated service has an ID past serviceNames.
		if service == "" && int(dial.ServiceId) <= len(serviceNames) {
			service = serviceNames[dial.ServiceId-1]
		}
		r.recordRefusal(permission{apiv1.Action_ACTION_DIAL, r.devices[dial.Device.IdentityId-1], service}, refusal.Index)
	} else if bind := request.GetBind(); bind != nil {
		r.recordRefusal(permission{apiv1.Action_ACTION_BIND, r.devices[bind.Device.IdentityId-1], bind.Service}, refusal.Index)
	}
}

func (r *router) recordRefusal(refused permission, index uint64) {
	r.recordDenial(refused, index)
	r.checkRefusalByReplica(refused, index)
}

// recordDenial does nothing unless state at index holds the revocation of denied.
func (r *router) recordDenial(denied permission, index uint64) {
	if lost := r.revocations[denied]; lost != nil && lost.index != 0 && index >= lost.index && !r.records.knowledge.denials[lost] {
		r.records.knowledge.denials[lost] = true
		r.counts["known denials"]++
	}
}

// checkKnownDenials fails if the router opens circuit although it has had a denial that no grant has followed.
func (r *router) checkKnownDenials(circuit *circuitRecord, action string) {
	for _, held := range circuit.listPermissions() {
		// A refused dial is known to the ingress side of a router, and a refused bind to the egress side.
		isOtherSide := held.action == apiv1.Action_ACTION_DIAL && circuit.egress != nil || held.action == apiv1.Action_ACTION_BIND && circuit.egress == nil
		if lost := r.revocations[held]; lost != nil && r.records.knowledge.denials[lost] && !isOtherSide {
			r.fail(invariantDenial, "%s %s although it knows that %v was revoked at index=%d", r.name, action, held, lost.index)
		}
	}
}

// checkKnowledge fails if t, whose dial has just failed, needed nothing that a partly informed controller could not have left alone.
// It applies to runs in which only controllers and hosts fail.
func (w *world) checkKnowledge(t *transfer) {
	if !w.isDataPlaneIntact || !w.isUnaffected(t) || w.mayHaveUnknownBlock(t) {
		return
	}
	isStable := func(host *device) bool {
		return host.state == stateRunning && t.startedAt.Sub(host.startedAt) > informedBound
	}
	if hosts := w.listHosts(t.service); slices.ContainsFunc(hosts, func(host *device) bool { return !isStable(host) }) {
		return
	}
	if earlier := w.findPrecedent(t); earlier != nil {
		w.fail(invariantKnowledge, "the dial of stream %d failed, although nothing was withdrawn since stream %d: %v", t.number, earlier.number, t.dialError)
	} else if informed := w.findInformedController(t); informed != nil {
		w.fail(invariantKnowledge, "the dial of stream %d failed, although %s hears every router: %v", t.number, informed.name, t.dialError)
	}
}

// findPrecedent returns an earlier transfer that has left everything that t needs in the caches, or nil.
func (w *world) findPrecedent(t *transfer) *transfer {
	client := t.client.owner
	// After the restart of a host, only a controller that hears its routers can tell which listeners are left.
	if slices.ContainsFunc(w.listHosts(t.service), func(host *device) bool { return host.startCount > 1 }) {
		return nil
	}
	for _, earlier := range w.transfers[:t.number] {
		hasSucceeded := earlier.dialedAt != 0 && earlier.dialedAt < t.startedAt && earlier.dialError == nil
		if w.isCacheOff || !hasSucceeded || earlier.client.owner != client || earlier.service != t.service || !w.isUnaffected(earlier) {
			continue
		}
		if earlier.ingressChangeCount == client.machine.Stats().IngressChanges {
			return earlier
		}
	}
	return nil
}

// findInformedController returns a controller with quorum that every router has reached since well before t, or nil.
func (w *world) findInformedController(t *transfer) *controller {
	for _, c := range w.controllers {
		isUnreached := func(r *router) bool {
			since := r.records.reachableSince[c]
			return since == 0 || t.startedAt.Sub(since) < informedBound || !r.isConnected(c.process)
		}
		if w.now.Sub(c.renewedAt) < time.Second && t.startedAt.Sub(c.currentSince) > informedBound && !slices.ContainsFunc(w.routers, isUnreached) {
			return c
		}
	}
	return nil
}

// mayHaveUnknownBlock reports whether a controller holds a block of a party to t whose end some router has not heard of.
func (w *world) mayHaveUnknownBlock(t *transfer) bool {
	return slices.ContainsFunc(w.blocks, func(pending *pendingBlock) bool {
		isParty := pending.blocked == t.client.owner || pending.blocked.service == t.service
		return isParty && slices.ContainsFunc(w.routers, func(r *router) bool { return !r.records.knowledge.endedBlocks[pending] })
	})
}

// checkIntactStream fails if a stream between unchanged parties is reset while only controllers and other hosts fail.
func (w *world) checkIntactStream(ended *streamEnd) {
	isHostAlive := len(ended.hosts) == 1 && ended.hosts[0].isAlive()
	if w.isDataPlaneIntact && ended == ended.client && isHostAlive && w.isUnaffected(ended.transfer) && !w.mayHaveUnknownBlock(ended.transfer) {
		w.fail(invariantKnowledge, "%v was reset: %v", ended, ended.err)
	}
}
