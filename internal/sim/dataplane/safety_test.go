package dataplane

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/ingress"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// invariant names a checker.
type invariant string

const (
	// invariantExpiry: no circuit opens later than both limits after a revocation.
	invariantExpiry invariant = "expiry"
	// invariantRevocation: a revocation takes effect in 2 s, or 10 s after a router at either end reaches an informed controller.
	invariantRevocation invariant = "revocation"
	// invariantKnowledge: a controller that is stale, restarted or half connected removes nothing.
	invariantKnowledge invariant = "knowledge"
	// invariantDenial: no allow overrides a newer denial that the router knows.
	invariantDenial invariant = "denial"
	// invariantOwnership: an ingress obeys one owner, at the current epoch.
	invariantOwnership invariant = "ownership"
	// invariantDelivery: early data reaches at most one host once, and no byte is lost, repeated or reordered.
	invariantDelivery invariant = "delivery"
	// invariantSecrecy: no router reads a payload, poses as an endpoint, or opens a stream.
	invariantSecrecy invariant = "secrecy"
	// invariantLoad: what nobody has asked for stays within a share of what somebody has.
	invariantLoad invariant = "load"
	// invariantLeak: nothing holds a closed circuit 60 s after the last fault.
	invariantLeak invariant = "leak"
	// invariantContinuity: streams and dials go on while a path exists, whatever the controllers do.
	invariantContinuity invariant = "continuity"
	// invariantTakeover: a reachable controller takes over the circuits of an unreachable one.
	invariantTakeover invariant = "takeover"
	// invariantRecovery: everything works again after the last fault.
	invariantRecovery invariant = "recovery"
)

const (
	healthyRevocationBound = 2 * time.Second
	revocationBound        = 10 * time.Second
	// accessCheckBound is how long an egress may pass the frames of an access that is new to it.
	accessCheckBound = 3 * time.Second
)

// circuitRecord is a circuit as its frames show it.
type circuitRecord struct {
	client, host *device
	ingress      *router
	// egress is the one that passed the frame, or nil for a record at the ingress.
	egress *router
	// firstSeenAt and lastSeenAt bound the frames that an egress has passed.
	firstSeenAt, lastSeenAt clock.Instant
}

func (c *circuitRecord) listPermissions() []permission {
	needed := []permission{
		{holder: c.client}, {holder: c.host},
		{apiv1.Action_ACTION_DIAL, c.client, c.host.service}, {apiv1.Action_ACTION_BIND, c.host, c.host.service},
		{apiv1.Action_ACTION_USE_ROUTER, c.client, c.ingress.name},
	}
	if c.egress != nil {
		needed = append(needed, permission{apiv1.Action_ACTION_USE_ROUTER, c.host, c.egress.name})
	}
	return needed
}

type accessKey struct {
	binding  ids.Binding
	identity ids.Identity
	ingress  ids.Router
}

// routerRecords is what the checkers have seen of one start of a router.
type routerRecords struct {
	// circuits holds the open circuits by sequence. An entry is nil until its first frame leaves.
	circuits map[uint64]*circuitRecord
	accesses map[accessKey]*circuitRecord
	// opened holds the circuits whose open this egress has passed.
	opened map[ids.Circuit]bool
	// owner and epoch are from the newest CircuitReport or change of owner.
	owner ids.Controller
	epoch ids.Epoch
	// reachableSince holds the controllers to which the router is connected, and since when.
	reachableSince map[*controller]clock.Instant
	// ownerReachableAt is when the owner was last reachable, or no controller was.
	ownerReachableAt clock.Instant
	// interruptedAt holds each time at which a controller stopped being reachable.
	interruptedAt map[*controller][]clock.Instant
	load          loadRecord
	knowledge     knowledgeRecords
	// heardIndex is the greatest that a notice of the feed has covered. checkReplica has last run at comparedIndex.
	heardIndex, comparedIndex uint64
	nextComparisonAt          clock.Instant
}

func newRouterRecords() routerRecords {
	return routerRecords{
		circuits: map[uint64]*circuitRecord{}, accesses: map[accessKey]*circuitRecord{}, opened: map[ids.Circuit]bool{},
		reachableSince: map[*controller]clock.Instant{}, interruptedAt: map[*controller][]clock.Instant{}, knowledge: newKnowledgeRecords(),
	}
}

func (w *world) observeMessage(conn *connection, message protocol.Message) {
	switch message := message.(type) {
	case *wirev1.DeviceMessage:
		if bind := message.GetBind(); bind != nil {
			w.listeners[ids.Binding(bind.Binding)] = conn.owner.device
			conn.owner.device.handshakeKey = bind.HandshakeKey
		}
	case *wirev1.RouterMessage:
		conn.owner.router.observeRequest(message)
		if report := message.GetCircuits(); report != nil {
			conn.owner.router.checkOwner(ids.Controller(conn.peer.owner.controller.credentials.ID), ids.Epoch(report.Epoch))
		}
	}
	w.countMessage(conn, message)
}

func (w *world) observeFrame(conn *connection, sent *frame) {
	w.traceFrame(conn, sent)
	if sent.kind == protocol.FrameHeartbeat || conn.owner.controller != nil {
		return
	}
	if bytes.Contains(sent.payload, []byte(marker)) {
		w.fail(invariantSecrecy, "a frame from %s holds plaintext", conn.owner.name)
	}
	if d := conn.owner.device; d != nil && sent.kind != protocol.FrameMessage {
		d.countFrame(sent)
	}
	r := conn.owner.router
	var header protocol.Header
	if r == nil || r == w.compromised || sent.kind != protocol.FrameRouted {
		return
	}
	body, err := header.Parse(sent.payload)
	if header.Kind == protocol.KindMessage && header.Path.Source() == r.id {
		w.countCircuitMessage(&header, body)
	}
	if err != nil || !header.HasAuthorization() || w.isCompromised(header.Path) {
		return
	}
	seen := circuitRecord{client: w.devices[header.Identity-1], host: w.listeners[header.Binding], ingress: w.routers[header.Ingress()-1]}
	if known, isOpen := r.records.circuits[header.Sequence]; isOpen && known == nil && seen.ingress == r {
		r.records.circuits[header.Sequence] = new(seen)
		r.checkRevocations(&seen, "opens a circuit")
		r.checkKnownDenials(&seen, "opens a circuit")
		r.checkCommitted(&seen, "opens a circuit")
		r.checkHeardStates(&seen)
		r.checkOpenByReplica(&seen, header.Index)
	}
	if conn.peer.owner.device != nil {
		seen.egress = r
		r.checkEgressFrame(&header, seen)
	}
}

func (w *world) isCompromised(path protocol.Path) bool {
	return w.compromised != nil && path.Index(w.compromised.id) >= 0
}

func (r *router) checkEgressFrame(header *protocol.Header, seen circuitRecord) {
	key := accessKey{header.Binding, header.Identity, header.Ingress()}
	access := r.records.accesses[key]
	if access == nil || r.now.Sub(access.lastSeenAt) >= 3*protocol.AuditInterval {
		seen.firstSeenAt = r.now
		access = &seen
		r.records.accesses[key] = access
	}
	access.lastSeenAt = r.now
	if r.now.Sub(access.firstSeenAt) > accessCheckBound {
		r.checkRevocations(access, "passes a segment")
	}
	if header.Kind == protocol.KindOpen && !r.records.opened[header.Circuit()] {
		r.records.opened[header.Circuit()] = true
		r.checkExpiry(access.listPermissions(), r.name+" opens a circuit")
		r.checkKnownDenials(access, "passes an open")
		r.checkCommitted(access, "passes an open")
	}
}

// checkExpiry fails if one of needed was revoked more than both limits ago. Only its commit bounds a block.
func (w *world) checkExpiry(needed []permission, action string) {
	for _, held := range needed {
		if lost := w.revocations[held]; lost != nil && held.target != "" && w.now.Sub(lost.revokedAt) > 2*w.limit {
			w.fail(invariantExpiry, "%s %s after %v was revoked", action, w.now.Sub(lost.revokedAt), held)
		}
	}
}

// checkRevocations fails if the router has had the time to learn that circuit is forbidden.
func (r *router) checkRevocations(circuit *circuitRecord, action string) {
	if len(r.revocations) == 0 {
		return
	}
	for _, held := range circuit.listPermissions() {
		lost := r.revocations[held]
		if lost == nil {
			continue
		}
		if age := r.now.Sub(lost.revokedAt); r.isHealthy && age > healthyRevocationBound {
			r.fail(invariantRevocation, "%s %s %s after %v was revoked in a healthy cluster", r.name, action, age, held)
		}
		for _, c := range r.controllers {
			reachableSince, knownAt := r.records.reachableSince[c], lost.knownAt[c]
			if age := r.now.Sub(max(reachableSince, knownAt)); reachableSince != 0 && knownAt != 0 && age > revocationBound {
				r.fail(invariantRevocation, "%s %s of %s %s after it could learn from %s that %v was revoked", r.name, action, circuit.client.name, age, c.name, held)
			}
		}
	}
}

// isOwnerReachable is true for a slow or removed owner too, which may stay.
func (r *router) isOwnerReachable() bool {
	if r.records.owner == 0 {
		return false
	}
	owner := r.controllers[r.records.owner-1]
	isProxied := r.hasProxies && r.isConnected(owner.process)
	return owner.isProgressing() && (isProxied || r.findCondition(owner.process, r.process).cutCount == 0)
}

// checkPeriodically runs the checks that no event triggers.
func (r *router) checkPeriodically() {
	records := &r.records
	r.checkReplica()
	hasSettledController := false
	for _, c := range r.controllers {
		if c.isRemoved || !r.isConnected(c.process) {
			if records.reachableSince[c] != 0 {
				records.interruptedAt[c] = append(records.interruptedAt[c], r.now)
			}
			delete(records.reachableSince, c)
			continue
		}
		if records.reachableSince[c] == 0 {
			records.reachableSince[c] = r.now
		}
		hasSettledController = hasSettledController || r.now.Sub(records.reachableSince[c]) > protocol.HeartbeatInterval
	}
	if r.isOwnerReachable() || !hasSettledController || len(records.circuits) == 0 {
		records.ownerReachableAt = r.now
	} else if elapsed := r.now.Sub(records.ownerReachableAt); elapsed > r.computeTakeoverBound() {
		r.fail(invariantTakeover, "%s has left its circuits with the unreachable controller_id=%d for %s", r.name, records.owner, elapsed)
	}
	for _, circuit := range records.circuits {
		if circuit != nil && r.state == stateRunning && r != r.compromised {
			r.checkRevocations(circuit, "holds a circuit")
		}
	}
}

// computeTakeoverBound returns 3 s, or more if earlier interruptions of the owner have doubled its timeout.
func (r *router) computeTakeoverBound() time.Duration {
	const (
		usualBound       = 3 * time.Second
		probeDelay       = 1250 * time.Millisecond
		probeTimeout     = 650 * time.Millisecond
		maxDoublingCount = 4
	)
	earlierCount := max(0, len(r.records.interruptedAt[r.controllers[r.records.owner-1]])-1)
	return max(usualBound, probeDelay+probeTimeout<<min(earlierCount, maxDoublingCount))
}

// checkOwner requires that the epoch never falls, and that each has one owner.
func (r *router) checkOwner(owner ids.Controller, epoch ids.Epoch) {
	records := &r.records
	if epoch < records.epoch || epoch == records.epoch && owner != records.owner {
		r.fail(invariantOwnership, "%s replaces owner=%d epoch=%d by owner=%d epoch=%d", r.name, records.owner, records.epoch, owner, epoch)
	}
	records.owner = owner
	records.epoch = epoch
}

func (r *router) observeEvent(event ingress.Event) {
	records := &r.records
	sequence := event.Circuit.Sequence
	r.counts[eventNames[event.Kind]]++
	r.trace("%s reports %s: sequence=%d controller_id=%d epoch=%d path=%v", r.name, eventNames[event.Kind], sequence, event.Controller, event.Epoch, event.Path)
	switch event.Kind {
	case ingress.EventDialAccepted:
		records.circuits[sequence] = nil
		r.issuers = append(r.issuers, event.Issuer)
		r.checkOwner(event.Controller, event.Epoch)
	case ingress.EventOwnerChanged:
		// The new owner may fail before checkPeriodically has seen it.
		if r.checkOwner(event.Controller, event.Epoch); r.isOwnerReachable() {
			records.ownerReachableAt = r.now
		}
	case ingress.EventCommandObeyed:
		if event.Controller != records.owner || event.Epoch != records.epoch {
			r.fail(invariantOwnership, "%s obeys controller_id=%d epoch=%d, expected %d and %d", r.name, event.Controller, event.Epoch, records.owner, records.epoch)
		}
	case ingress.EventClosed:
		delete(records.circuits, sequence)
	default:
	}
}

var eventNames = map[ingress.EventKind]string{
	ingress.EventDialAccepted: "opened circuits", ingress.EventOwnerChanged: "owner changes", ingress.EventCommandObeyed: "obeyed commands",
	ingress.EventCommandRejected: "rejected commands", ingress.EventTakeoverStarted: "takeovers", ingress.EventTakeoverAcknowledged: "acknowledged takeovers",
	ingress.EventPathSwitched: "path switches", ingress.EventClosed: "closed circuits",
}

// checkAcceptance returns the transfer of a stream that a listener has verified, or nil if there is none.
func (d *device) checkAcceptance(stream *endpoint.Stream) *transfer {
	number, err := strconv.Atoi(stream.Destination())
	if err != nil || number >= len(d.transfers) {
		d.fail(invariantSecrecy, "%s accepts a stream of %s that no client dialed", d.name, stream.Side.PeerName())
		return nil
	}
	t := d.transfers[number]
	if client := t.client.owner; stream.Side.PeerName() != client.name || t.service != d.service {
		d.fail(invariantSecrecy, "%s of %s accepts a stream of %s, but %s dialed %s", d.name, d.service, stream.Side.PeerName(), client.name, t.service)
	}
	if t.hostName != "" && t.hostName != d.name {
		d.fail(invariantSecrecy, "%s accepts stream %d, which names %s", d.name, t.number, t.hostName)
	}
	d.checkExpiry([]permission{{apiv1.Action_ACTION_DIAL, t.client.owner, d.service}}, d.name+" accepts a stream")
	return t
}

func (d *device) checkDialOutcome(t *transfer) {
	if t.dialError == nil {
		d.counts["successful dials"]++
		isConfirmed := func(host *streamEnd) bool { return host.stream.IsAccepted() }
		if !slices.ContainsFunc(t.hosts, isConfirmed) {
			d.fail(invariantSecrecy, "the dial of stream %d succeeded, but no host has confirmed it", t.number)
		}
		return
	}
	d.counts["failed dials"]++
	if errors.Is(t.dialError, apierror.OutcomeUnknown) {
		d.counts["unknown outcomes"]++
	}
	d.checkFailedDial(t)
	d.checkKnowledge(t)
	if d.mustDialSucceed(t) {
		d.fail(invariantContinuity, "the dial of stream %d failed after %s: %v", t.number, d.now.Sub(t.startedAt), t.dialError)
	}
}

func (w *world) checkFailedDial(t *transfer) {
	if t.reader != nil && t.dialError != nil && !errors.Is(t.dialError, apierror.OutcomeUnknown) {
		w.fail(invariantDelivery, "%v read early data, but the dial failed with %v", t.reader, t.dialError)
	}
}
