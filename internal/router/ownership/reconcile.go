package ownership

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/route"
	"github.com/wirrin-logistics/holdfast/internal/wire"
)

// Each ingress sends each of its egresses a digest of their circuits. Only a
// mismatch is answered, and leads to an inventory. An egress drops the circuits
// that neither a digest, an inventory nor a frame has confirmed for a while.
const (
	checkInterval = 20 * time.Second
	// After inquiryTimeout the egress asks on each circuit's own path, because
	// the digests may be lost on another.
	inquiryTimeout      = 40 * time.Second
	confirmationTimeout = 50 * time.Second
	inventoryChunkSize  = 4096
	// unconfirmedFlag marks an inventory entry that the egress need not hold yet.
	unconfirmedFlag = uint64(1) << 63
)

func hashSequence(sequence uint64) uint64 { return wire.HashCircuit(sequence, 0) }

func (t *Ingress) checkEgresses(now clock.Instant) {
	type pair struct {
		path   *pathState
		digest uint64
	}
	pairs := map[ids.Router]pair{}
	for _, circuit := range iterateSorted(t.circuits) {
		if circuit.state == stateDialing {
			continue
		}
		t.renewWatches(now, circuit)
		egress := circuit.path.route.Destination()
		entry := pairs[egress]
		if entry.path == nil || entry.path.broken {
			entry.path = circuit.path
		}
		entry.digest += hashSequence(circuit.sequence)
		pairs[egress] = entry
	}
	for _, entry := range iterateSorted(pairs) {
		t.sendFrame(now, entry.path, Frame{Kind: KindCheck, Incarnation: t.incarnation, Sequence: entry.digest})
	}
}

// sendInventory lists every circuit that the path's egress holds or may come to
// hold. A chunk's payload is the first and last sequence that it covers, then its entries.
func (t *Ingress) sendInventory(now clock.Instant, path *pathState) {
	var entries []uint64
	for sequence, circuit := range t.circuits {
		if circuit.state == stateDialing || circuit.path.route.Destination() == path.route.Destination() {
			entries = append(entries, sequence)
		}
	}
	slices.Sort(entries)
	for first := uint64(1); first <= t.lastSequence; {
		chunk, last := entries, t.lastSequence
		if len(entries) > inventoryChunkSize {
			chunk = entries[:inventoryChunkSize]
			last = chunk[len(chunk)-1]
		}
		entries = entries[len(chunk):]
		for index, sequence := range chunk {
			if t.circuits[sequence].state != stateEstablished {
				chunk[index] |= unconfirmedFlag
			}
		}
		payload := appendSequences(appendSequences(nil, []uint64{first, last}), chunk)
		t.sendFrame(now, path, Frame{Kind: KindInventory, Incarnation: t.incarnation, Payload: payload})
		first = last + 1
	}
}

func (t *Ingress) closeMissing(path *pathState, sequences []uint64) {
	for _, sequence := range sequences {
		circuit := t.circuits[sequence]
		if circuit != nil && circuit.state == stateEstablished && circuit.path.route.Destination() == path.route.Destination() {
			t.failCircuit(circuit, newLostReason("the egress does not know the circuit"))
		}
	}
}

func (t *Egress) handleCheck(now clock.Instant, path route.Path, frame Frame) {
	if peer := t.ingresses[ingressKey{path.Source(), frame.Incarnation}]; peer != nil && peer.digest == frame.Sequence {
		peer.confirmedAt = now
	} else {
		t.output.SendFrame(path.Reverse(), frame.reply(KindMismatch, nil))
	}
}

func (t *Egress) handleInventory(now clock.Instant, path route.Path, frame Frame) {
	values := parseSequences(frame.Payload)
	if len(values) < 2 {
		return
	}
	var held map[uint64]*egressCircuit
	if peer := t.ingresses[ingressKey{path.Source(), frame.Incarnation}]; peer != nil {
		held = peer.circuits
	}
	// Only a router that already carries circuits of this pair may close any.
	trusted := false
	for _, circuit := range held {
		trusted = trusted || circuit.returnPath.Reverse() == path
	}
	listed := make(map[uint64]bool, len(values))
	var missing []uint64
	for _, entry := range values[2:] {
		sequence := entry &^ unconfirmedFlag
		listed[sequence] = true
		if circuit := held[sequence]; circuit != nil {
			circuit.confirmedAt = now
		} else if entry == sequence {
			missing = append(missing, sequence)
		}
	}
	for sequence, circuit := range iterateSorted(held) {
		if trusted && values[0] <= sequence && sequence <= values[1] && !listed[sequence] {
			t.failCircuit(circuit, newLostReason("the ingress does not know the circuit"))
		}
	}
	if len(missing) > 0 {
		t.output.SendFrame(path.Reverse(), frame.reply(KindMissing, appendSequences(nil, missing)))
	}
}

func (t *Egress) expireUnconfirmed(now clock.Instant) {
	var expired, doubtful []*egressCircuit
	for _, peer := range t.ingresses {
		if now.Sub(peer.confirmedAt) < inquiryTimeout {
			continue
		}
		for _, circuit := range peer.circuits {
			if silence := now.Sub(max(circuit.confirmedAt, peer.confirmedAt)); silence >= confirmationTimeout {
				expired = append(expired, circuit)
			} else if silence >= inquiryTimeout {
				doubtful = append(doubtful, circuit)
			}
		}
	}
	slices.SortFunc(doubtful, compareCircuits)
	asked := map[route.Path]bool{}
	for _, circuit := range doubtful {
		if !asked[circuit.returnPath] {
			asked[circuit.returnPath] = true
			t.sendFrame(circuit, KindMismatch, nil)
		}
	}
	t.abortCircuits(expired, newLostReason("the ingress stopped confirming the circuit"))
}
