package dataplane

import (
	"errors"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// recoveryBound is how long after the last fault dials must work.
	recoveryBound = 10 * time.Second
	// rebindBound replaces it after a grant. It covers a denied device's backoff.
	rebindBound = 40 * time.Second
	leakBound   = time.Minute
	// accessLeakBound is how long an egress may keep an allowed access that nothing uses.
	accessLeakBound = 75 * time.Second
)

// isUnaffected reports whether no change of policy since just before the dial can have concerned t.
func (w *world) isUnaffected(t *transfer) bool {
	parties := append([]*device{t.client.owner}, w.listHosts(t.service)...)
	for lost := range w.revocations {
		if slices.Contains(parties, lost.holder) {
			return false
		}
	}
	return !t.isAborted && !slices.ContainsFunc(parties, func(d *device) bool { return t.startedAt <= w.settledAt[d] })
}

func (w *world) listHosts(service string) []*device {
	return slices.DeleteFunc(slices.Clone(w.hosts), func(host *device) bool { return host.service != service })
}

// mustDialSucceed excepts early data for a listener that has closed, sent through an ingress that has failed.
func (w *world) mustDialSucceed(t *transfer) bool {
	isUndecidable := !w.isHealthy && w.counts["drained listeners"] > 0 && errors.Is(t.dialError, apierror.OutcomeUnknown)
	return w.expectsDials && w.isUnaffected(t) && !isUndecidable
}

// checkStreamEnd allows a host's stream to fail that the client has abandoned before its dial ended.
func (w *world) checkStreamEnd(ended *streamEnd) {
	if ended.err == nil {
		w.counts["completed streams"]++
		return
	}
	w.counts["reset streams"]++
	w.checkIntactStream(ended)
	isChosen := ended == ended.client || len(ended.hosts) == 1 && ended.dialedAt != 0 && ended.dialError == nil
	// The last acknowledgment can always be lost. The host has then read and written everything.
	lacksOnlyAcknowledgment := ended.hasReadEOF && ended.client.endedAt != 0 && ended.client.err == nil
	if w.stallBound != 0 && isChosen && !lacksOnlyAcknowledgment && w.isUnaffected(ended.transfer) {
		w.fail(invariantContinuity, "%v was reset: %v", ended, ended.err)
	}
}

// checkTransfers bounds the delay of each write, and in a healthy cluster the life of each revoked stream.
func (w *world) checkTransfers() {
	for _, client := range w.clients {
		for _, conn := range client.connections {
			client.hasLostRouterSilently = client.hasLostRouterSilently || !client.isConnected(conn.peer.owner)
		}
	}
	for _, t := range w.transfers {
		if t.client.stream == nil || len(t.hosts) != 1 {
			continue
		}
		for _, end := range []*streamEnd{t.client, t.hosts[0]} {
			if !end.isOpen() {
				continue
			}
			bound := w.stallBound
			if end != t.client && t.client.owner.hasLostRouterSilently {
				// An idle client notices a silent ingress only by its keepalive.
				bound += protocol.DeviceKeepalive
			}
			if w.stallBound != 0 && len(end.unread) > 0 && w.now.Sub(end.unread[0].writtenAt) > bound && w.isUnaffected(t) {
				w.fail(invariantContinuity, "a write of %v is unread after %s", end, bound)
			}
			if w.isHealthy {
				w.checkRevokedStream(end)
			}
		}
	}
}

func (w *world) checkRevokedStream(end *streamEnd) {
	client, host := end.client.owner, end.hosts[0].owner
	for _, held := range []permission{{holder: client}, {holder: host}, {apiv1.Action_ACTION_DIAL, client, end.service}, {apiv1.Action_ACTION_BIND, host, end.service}} {
		lost := w.revocations[held]
		// A stream without a circuit carries nothing, and is reset when it tries to resume.
		if lost != nil && w.now.Sub(lost.revokedAt) > healthyRevocationBound && !w.hasLostRouter(client, host) {
			w.fail(invariantRevocation, "%v is open %s after %v was revoked", end, w.now.Sub(lost.revokedAt), held)
		}
	}
}

func (w *world) hasLostRouter(devices ...*device) bool {
	return slices.ContainsFunc(devices, func(d *device) bool { return w.routerLosers[d] })
}

// checkRecovery requires that every client can use every service, and that open streams work in both directions.
func (w *world) checkRecovery() {
	var probes []*transfer
	for _, client := range w.clients {
		for _, service := range serviceNames {
			if len(w.listHosts(service)) > 0 {
				probes = append(probes, client.dialAnyHost(service, pattern{earlySize: 64, replySize: 64}))
			}
		}
	}
	w.runFor(3 * time.Second)
	for _, t := range probes {
		if !t.client.hasReadEOF {
			w.fail(invariantRecovery, "stream %d is not complete: dial_error=%v error=%v", t.number, t.dialError, t.client.err)
		}
	}
}

// listSurvivors returns the client's end of each stream that is open at both ends.
func (w *world) listSurvivors() (survivors []*streamEnd) {
	for _, t := range w.transfers {
		if t.client.isOpen() && slices.ContainsFunc(t.hosts, (*streamEnd).isOpen) {
			survivors = append(survivors, t.client)
		}
	}
	return survivors
}

// checkLeaks requires that each open stream has one circuit, which exactly its owner records, and that nothing else is held.
func (w *world) checkLeaks() {
	// An ingress may be returning its circuits to a nearer controller, whose predecessor hears of that in a heartbeat.
	// A device may be returning its streams to its preferred router, and the old circuits' ends wait for the next report.
	countMoves := func() int { return w.counts["takeovers"] + w.counts["opened circuits"] }
	for moveCount := -1; moveCount != countMoves(); w.runFor(2 * protocol.HeartbeatInterval) {
		moveCount = countMoves()
	}
	for _, t := range w.transfers {
		openCount := 0
		for _, host := range t.hosts {
			if host.isOpen() {
				openCount++
			}
		}
		if openCount > 1 || openCount == 1 && !t.client.isOpen() {
			w.fail(invariantLeak, "%d hosts hold stream %d: is_client_open=%t", openCount, t.number, t.client.isOpen())
		}
	}
	circuitCount := 0
	for _, r := range w.routers {
		circuitCount += r.node.Ingress.Stats().CircuitCount
		w.checkRecords(r)
	}
	if streamCount := len(w.listSurvivors()); circuitCount != streamCount {
		w.fail(invariantLeak, "the ingresses hold %d circuits for %d streams", circuitCount, streamCount)
	}
	terminatorCount, attachedCount, offeredCount := 0, 0, 0
	for _, r := range w.routers {
		terminatorCount += r.node.Egress.TerminatorCount()
	}
	for _, host := range w.hosts {
		if host.listener == nil || len(host.listener.Routers()) != 2 {
			w.fail(invariantRecovery, "%s is not bound through 2 routers", host.name)
			return
		}
		attachedCount += len(host.connections) * host.listenerCount
		if isDraining := host.listenerCount > 1; isDraining && !slices.ContainsFunc(w.transfers, host.holdsStream) {
			w.fail(invariantLeak, "%s keeps a closed listener with no stream", host.name)
		}
		offeredCount += 2
	}
	if terminatorCount < offeredCount || terminatorCount > attachedCount {
		w.fail(invariantLeak, "the egresses hold %d terminators, expected %d to %d", terminatorCount, offeredCount, attachedCount)
	}
	for _, c := range w.controllers {
		if count := len(c.gateway.ListTerminators()) + c.countAddressableTerminators(); !c.isRemoved && count != offeredCount {
			w.fail(invariantLeak, "%s holds %d terminators, expected %d", c.name, count, offeredCount)
		}
	}
}

func (d *device) holdsStream(t *transfer) bool {
	return slices.ContainsFunc(t.hosts, func(end *streamEnd) bool { return end.owner == d && end.isOpen() })
}

func (w *world) checkRecords(r *router) {
	ownedCount := 0
	for _, c := range w.controllers {
		if c.isRemoved {
			continue
		}
		for record := range c.gateway.Circuits() {
			if record.ID.Ingress != r.id {
				continue
			}
			_, isOpen := r.records.circuits[record.ID.Sequence]
			if !isOpen || record.ID.Incarnation != r.node.Incarnation || ids.Controller(c.credentials.ID) != r.records.owner || record.Epoch != r.records.epoch {
				w.fail(invariantLeak, "%s holds %+v: is_open=%t owner=%d epoch=%d", c.name, record, isOpen, r.records.owner, r.records.epoch)
			}
			ownedCount++
		}
	}
	if ownedCount != len(r.records.circuits) {
		w.fail(invariantTakeover, "controllers own %d of the %d circuits of %s", ownedCount, len(r.records.circuits), r.name)
	}
}

// finishStreams has one end of each survivor speak first and close, and requires that the stream completes.
func (w *world) finishStreams() {
	survivors := w.listSurvivors()
	for _, client := range survivors {
		speaker := drawItem(w, client, client.hosts[slices.IndexFunc(client.hosts, (*streamEnd).isOpen)])
		speaker.write(100)
		speaker.finish()
	}
	w.runFor(3 * time.Second)
	for _, client := range survivors {
		w.counts["surviving streams"]++
		if client.endedAt == 0 || client.err != nil {
			w.fail(invariantRecovery, "%v has not completed: read_size=%d error=%v", client, client.readSize, client.err)
		}
	}
}

// checkAccesses requires that egresses forget what no stream uses. They keep a denial on purpose.
func (w *world) checkAccesses() {
	w.runFor(accessLeakBound)
	for _, r := range w.routers {
		if count := r.node.Egress.AccessCount(); count > 0 && w.counts["revocations"] == 0 && w.compromised == nil {
			w.fail(invariantLeak, "%s holds %d accesses with no stream", r.name, count)
		}
	}
	for _, t := range w.transfers {
		if t.client.isOpen() {
			w.fail(invariantLeak, "%v is open with no host", t.client)
		}
	}
}
