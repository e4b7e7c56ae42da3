package ingress

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/score"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	// routeProbeTimeout is how long a route may leave a probe unanswered. By then controllers have
	// announced a dead router, so the hints, which also name healthy ones, are seldom needed.
	routeProbeTimeout = 1500 * time.Millisecond
	// rerouteInterval is the least time between two moves for speed alone, of one route entry or of one circuit.
	rerouteInterval = 30 * time.Second
)

// routeProbe tests a route as far as its egress, which answers a frame for binding 0 with NoListener.
// It finds a router that keeps its links up, and withholds or delays frames.
type routeProbe struct {
	// sentAt is when the unanswered probe left, or 0.
	sentAt clock.Instant
	// answeredAt is when the egress last answered, and firstHopAnsweredAt when the second router of the path did in time.
	answeredAt, firstHopAnsweredAt clock.Instant
	// firstHopSentAt is when the oldest probe left that the second router may still answer, or 0.
	firstHopSentAt clock.Instant
	// monitor scores the delays that no slow link and no level explains. They may cause a request from nextRerouteAt on.
	monitor       score.Monitor
	nextRerouteAt clock.Instant
}

// isSilent reports whether nothing has arrived in the timeout after a probe.
func (r *route) isSilent(now clock.Instant, timeout time.Duration) bool {
	return r.probe.sentAt != 0 && r.receivedAt < r.probe.sentAt && now.Sub(r.probe.sentAt) >= timeout
}

// isProven reports whether the route has answered its last probe recently, and has not failed since.
func (r *route) isProven(now clock.Instant) bool {
	hasRecentAnswer := r.probe.answeredAt != 0 && now.Sub(r.probe.answeredAt) < rerouteInterval
	return hasRecentAnswer && r.probe.sentAt == 0 && !r.hasFailed()
}

// probeRoute does nothing while a probe is unanswered.
func (e *routeEntry) probeRoute(now clock.Instant, index int) {
	probed := &e.routes[index]
	if probed.path.Len() > 0 && probed.probe.sentAt == 0 && e.table.allowsProbe(now, true) {
		probed.probe.sentAt = now
		e.sendProbe(now, probed.path)
		e.table.runAt(now.Add(probed.roundTrip+routeProbeTimeout), func(dueAt clock.Instant) { e.checkProbe(dueAt, index, now) })
	}
}

// sendProbe asks the last router of path to answer.
func (e *routeEntry) sendProbe(now clock.Instant, path protocol.Path) {
	e.table.sendProbe(now, protocol.Header{Path: path, Sequence: uint64(e.key[0])<<32 | uint64(e.key[1])})
}

// suspectRoute probes a route that an endpoint is testing, at most once a heartbeat.
func (e *routeEntry) suspectRoute(now clock.Instant, index int) {
	suspect := &e.routes[index]
	if suspect.isUsable(now) && now.Sub(suspect.receivedAt) > suspect.roundTrip && now.Sub(suspect.probe.answeredAt) >= protocol.HeartbeatInterval {
		e.probeRoute(now, index)
	}
}

// handleProbeAnswer handles the answer to a probe, whose sequence is the key of its entry. If path hasLevel, no answer is slow:
// the level already moves opens off the route, and its replacement would get them all at once.
func (t *routeTable) handleProbeAnswer(now clock.Instant, sequence uint64, path protocol.Path, hasLevel bool) {
	entry := t.entries.Get(routeKey{ids.Router(sequence >> 32), ids.Router(sequence)})
	if entry == nil {
		return
	}
	for index := range entry.routes {
		answered := &entry.routes[index]
		probe := &entry.routes[index].probe
		if answered.path.Len() > 2 && answered.path.Prefix(2) == path {
			// After a stall, the egress's answer is as late as this one, so its silence proves nothing.
			if roundTrip, _ := t.links.FindRoundTrip(path.At(1)); now.Sub(probe.firstHopSentAt) <= roundTrip+answerMargin {
				probe.firstHopAnsweredAt = now
			}
			probe.firstHopSentAt = 0
		}
		if answered.path != path || probe.sentAt == 0 {
			continue
		}
		entry.scoreProbe(now, index, hasLevel)
		answered.receivedAt = now
		probe.answeredAt = now
		probe.sentAt = 0
		entry.clearSuspicion(now)
		for _, user := range entry.users.Select((*listener).isUnreachable) {
			user.discardRouteProbes(now)
		}
	}
}

// checkProbe follows the timeout of the probe that left at sentAt. It fails a route that
// stayed silent while the other delivered. If both are silent the egresses are the likely cause.
func (e *routeEntry) checkProbe(now clock.Instant, index int, sentAt clock.Instant) {
	probed := &e.routes[index]
	if e.users.Len() == 0 || probed.probe.sentAt != sentAt {
		return
	}
	probed.probe.sentAt, probed.probe.answeredAt = 0, 0
	isOnlySilentRoute := probed.receivedAt < sentAt && e.routes[1-index].receivedAt >= sentAt
	if isOnlySilentRoute && e.table.Timers.Lateness.Grace(now) < routeProbeTimeout && probed.isUsable(now) {
		e.table.avoidRouters(now, probed.path)
		e.failRoute(now, index)
	}
}
