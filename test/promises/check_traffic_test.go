package promises

import (
	"slices"
	"strings"
	"time"
)

// stallBound is the longest pause of a stream whose routers and host are intact.
const stallBound = 2 * time.Second

func (h *history) countDeliveries() map[uint64]int {
	counts := map[uint64]int{}
	for _, event := range h.HostEvents {
		if event.Code == codeOK {
			counts[event.ID]++
		}
	}
	return counts
}

func verifyEarlyData(h *history, v *verdict) {
	counts := h.countDeliveries()
	for _, d := range h.Dials {
		least, most := 0, 0
		if d.Connected || d.Code == codeOutcomeUnknown {
			most = 1
		}
		if d.Code == codeOK {
			least = 1
		}
		v.require(d.Code != codeWrongReply && least <= counts[d.ID] && counts[d.ID] <= most, "delivered %d times: %+v", counts[d.ID], d)
	}
}

// verifyStreamContent requires intact bytes, and EOF only after all that the peer wrote before a clean close.
func verifyStreamContent(h *history, v *verdict) {
	counts, streams := h.countDeliveries(), map[uint64]stream{}
	for _, s := range h.Streams {
		streams[s.ID] = s
		v.require(s.Code != codeCorrupt && counts[s.ID] <= 1, "corrupt or accepted %d times: %+v", counts[s.ID], s)
		if s.Code == codeEOF && !s.WriteConsumedReset {
			v.require(s.HalfClosed && s.ReceivedCount == s.SentCount, "the client read a false EOF: %+v", s)
		}
	}
	for _, event := range h.HostEvents {
		v.require(event.Code != codeCorrupt, "the host read corrupt data: %+v", event)
		if s, found := streams[event.ID]; found && event.Code == codeEOF {
			v.require(s.HalfClosed && event.ReceivedCount == s.SentCount, "the host read a false EOF after %d bytes: %+v", event.ReceivedCount, s)
		}
	}
}

// verifyDatagrams requires a flow whose routers and host are intact to deliver all but what is in flight at its end.
// The checks of streams cover its content, its stalls and its revocation.
func verifyDatagrams(h *history, v *verdict) {
	const inFlightCount = uint64(stallBound / datagramInterval)
	for _, s := range h.Streams {
		isIntact := !h.hasFault(s.interval, func(f fault) bool { return f.Role != roleController })
		// The proxy's flow may never have had a circuit.
		hadCircuit := s.Service != tunnelService || s.ReceivedCount > 0 && len(s.Stalls) == len(s.listFlowStalls())
		if s.IsFlow && isIntact && hadCircuit {
			v.require(s.ReceivedCount+inFlightCount >= s.SentCount, "datagrams were lost on an intact path: %+v", s)
		}
	}
}

func verifySingleOwner(h *history, v *verdict) {
	owners := map[ownership]string{}
	for _, o := range h.Ownerships {
		key := ownership{Circuit: o.Circuit, Epoch: o.Epoch}
		v.require(owners[key] == "" || owners[key] == o.Owner, "%s also owns %+v", owners[key], o)
		owners[key] = o.Owner
	}
}

// listEstablishedStreams omits revoked streams, and those whose proxy never got a circuit.
func (h *history) listEstablishedStreams() []stream {
	return slices.DeleteFunc(slices.Clone(h.Streams), func(s stream) bool { return s.ReceivedCount == 0 || strings.Contains(s.Client, revokedPrefix) })
}

// isDisrupted reports whether s may have lost an endpoint.
func (h *history) isDisrupted(s stream) bool {
	return slices.ContainsFunc(h.Disruptions, s.overlaps) || s.Service == routerService && h.isNodeFaulty(hostingRouter, s.interval)
}

// listFlowStalls omits the proxy's wait for its dial, which precedes the first byte.
func (s stream) listFlowStalls() []interval {
	return slices.DeleteFunc(slices.Clone(s.Stalls), func(stall interval) bool { return stall.Start == s.Start })
}

// verifyIntactPaths requires streams to flow through controller faults.
func verifyIntactPaths(h *history, v *verdict) {
	for _, s := range h.listEstablishedStreams() {
		if !h.hasFault(s.interval, func(f fault) bool { return f.Role == roleController }) {
			continue
		}
		v.require(!slices.ContainsFunc(s.listFlowStalls(), func(stall interval) bool {
			onset := interval{stall.Start, stall.Start + time.Second}
			return h.measureLatency(stall) > stallBound && !h.hasFault(onset, func(f fault) bool { return f.Role != roleController })
		}), "stalled with an intact path: %+v", s)
	}
}

// verifyStreamSurvival permits a reset only after an abort or a disruption.
func verifyStreamSurvival(h *history, v *verdict) {
	for _, s := range h.listEstablishedStreams() {
		aborted := s.Aborted || s.Ending == endingHostAbort && s.SentCount > hostAbortOffset
		if !aborted && !h.isDisrupted(s) {
			v.require(s.Code == codeOK || s.Code == codeEOF && !s.WriteConsumedReset, "reset without cause: %+v", s)
		}
	}
}

// verifyRepairs requires each stream that flowed before a router fault to flow again before the router returns.
func verifyRepairs(h *history, v *verdict) {
	for _, repair := range h.Repairs {
		for _, s := range h.listEstablishedStreams() {
			if s.Start < repair.Start && repair.Start < s.End && !h.isDisrupted(s) {
				v.require(!slices.ContainsFunc(s.listFlowStalls(), func(stall interval) bool {
					return stall.Start < repair.Start+time.Second && stall.End >= repair.End
				}), "not repaired during %+v: %+v", repair, s)
			}
		}
	}
}
