package ingress

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// routeProbeTimeout is how long a route may leave a probe unanswered. By then controllers have
	// announced a dead router, so the hints, which also name healthy ones, are seldom needed.
	routeProbeTimeout = 1500 * time.Millisecond
	// A route is replaced after maxSlowAnswerCount slow answers in a row.
	maxSlowAnswerCount = 3
	// rerouteInterval is the least time between two moves for speed alone, of one route entry or of one circuit.
	rerouteInterval = 30 * time.Second
)

// routeProbe tests a route as far as its egress, which answers a frame for binding 0 with NoListener.
// It finds a router that keeps its links up, and withholds or delays frames.
type routeProbe struct {
	// sentAt is when the unanswered probe left, or 0.
	sentAt clock.Instant
	// answeredAt is when the last answer arrived. slowAnswerCount counts the slow ones since the last that was not.
	answeredAt      clock.Instant
	slowAnswerCount uint8
}

// isSilent reports whether nothing has arrived in the timeout after a probe.
func (r *route) isSilent(now clock.Instant, timeout time.Duration) bool {
	return r.probe.sentAt != 0 && r.receivedAt < r.probe.sentAt && now.Sub(r.probe.sentAt) >= timeout
}

// probeRoute does nothing while a probe is unanswered.
func (t *Ingress) probeRoute(now clock.Instant, entry *routeEntry, index int) {
	probed := &entry.routes[index]
	if probed.path.Len() == 0 || probed.probe.sentAt != 0 || !t.allowsProbe(now, true) {
		return
	}
	probed.probe.sentAt = now
	t.sendRouteProbe(now, entry, probed.path)
	t.Timers.ScheduleBy(&entry.timer, now.Add(probed.roundTrip+routeProbeTimeout))
}

// sendRouteProbe asks the last router of path to answer.
func (t *Ingress) sendRouteProbe(now clock.Instant, entry *routeEntry, path protocol.Path) {
	t.sendProbe(now, protocol.Header{Path: path, Sequence: uint64(entry.key[0])<<32 | uint64(entry.key[1])})
}

// suspectRoute probes a route that an endpoint is testing, at most once a heartbeat.
func (t *Ingress) suspectRoute(now clock.Instant, entry *routeEntry, index int) {
	suspect := &entry.routes[index]
	if suspect.isUsable(now) && now.Sub(suspect.receivedAt) > suspect.roundTrip && now.Sub(suspect.probe.answeredAt) >= protocol.HeartbeatInterval {
		t.probeRoute(now, entry, index)
	}
}

// handleRouteAnswer handles the answer to a probe, whose sequence is the key of its entry.
func (t *Ingress) handleRouteAnswer(now clock.Instant, sequence uint64, path protocol.Path) {
	entry := t.routeEntries.Get(routeKey{ids.Router(sequence >> 32), ids.Router(sequence)})
	if entry == nil {
		return
	}
	for index := range entry.routes {
		if current := &entry.routes[index]; current.path.Len() > 2 && current.path.Prefix(2) == path {
			current.firstHopAnsweredAt = now
		}
	}
	index := entry.findPath(path)
	if index < 0 || entry.routes[index].probe.sentAt == 0 {
		return
	}
	answered := &entry.routes[index]
	slowAnswerCount := min(answered.probe.slowAnswerCount+1, maxSlowAnswerCount)
	if now.Sub(answered.probe.sentAt) <= answered.roundTrip*3/2+answerMargin {
		slowAnswerCount = 0
	}
	answered.receivedAt = now
	t.clearSuspicion(now, entry)
	answered.probe = routeProbe{answeredAt: now, slowAnswerCount: slowAnswerCount}
	if slowAnswerCount == maxSlowAnswerCount && now >= answered.nextRerouteAt {
		answered.nextRerouteAt = now.Add(rerouteInterval)
		t.avoidRouters(now, answered.path)
		t.requestRoutes(now, entry)
	} else if slowAnswerCount > 0 {
		t.Timers.ScheduleBy(&entry.timer, now.Add(routeProbeTimeout))
	}
}

// checkRouteTimeouts is the entry's timer. It fails a route that stayed silent while the other
// delivered. If both are silent the egresses are the likely cause.
func (t *Ingress) checkRouteTimeouts(now clock.Instant, entry *routeEntry) {
	t.checkSuspicion(now, entry)
	for index := range entry.routes {
		probed := &entry.routes[index]
		switch sentAt, slowAnswerCount := probed.probe.sentAt, probed.probe.slowAnswerCount; {
		case sentAt == 0:
			if slowAnswerCount > 0 && slowAnswerCount < maxSlowAnswerCount {
				t.probeRoute(now, entry, index)
			}
		case now.Sub(sentAt) < probed.roundTrip+routeProbeTimeout:
			t.Timers.ScheduleBy(&entry.timer, sentAt.Add(probed.roundTrip+routeProbeTimeout))
		default:
			probed.probe = routeProbe{}
			if t.Timers.Lateness.Grace(now) < routeProbeTimeout && probed.receivedAt < sentAt && entry.routes[1-index].receivedAt >= sentAt && probed.isUsable(now) {
				t.avoidRouters(now, probed.path)
				t.failRoute(now, entry, index)
			}
		}
	}
}

// avoidRouters makes the transit routers of path hints for downTime.
func (t *Ingress) avoidRouters(now clock.Instant, path protocol.Path) {
	for hop := 1; hop < path.Len()-1; hop++ {
		if router := path.At(hop); !t.avoidedRouters.Has(router) {
			t.avoidedRouters.Set(router, uint32(router))
			t.Timers.Schedule(&clock.Timer{Fire: func(clock.Instant) { t.avoidedRouters.Delete(router) }}, now.Add(downTime))
		}
	}
}

// steerCircuit follows a segment on the route with index. It moves a stream that a failure
// has left on a much slower route, once a probe has shown that the faster one works.
func (t *Ingress) steerCircuit(now clock.Instant, source *circuit, index int) {
	entry := source.listener.routes
	faster := &entry.routes[1-index]
	switch {
	case !isMuchSlower(entry.routes[index].roundTrip, faster.roundTrip) || !faster.isUsable(now) || faster.isLastResort(now):
	case source.nextSteerAt == 0:
		// The device avoids the route that it has left for as long as the ingress would.
		source.nextSteerAt = now.Add(downTime)
	case now < source.nextSteerAt:
	case faster.probe.answeredAt == 0 || now.Sub(faster.probe.answeredAt) >= rerouteInterval || faster.probe.sentAt != 0:
		t.probeRoute(now, entry, 1-index)
	case faster.probe.slowAnswerCount == 0:
		source.nextSteerAt = now.Add(rerouteInterval)
		source.reportRouteFailure(index)
	}
}

// isMuchSlower reports whether users would notice the difference between two round trips.
func isMuchSlower(roundTrip, other time.Duration) bool { return roundTrip > other*3/2+answerMargin/4 }

func (c *circuit) reportRouteFailure(index int) {
	c.client.conn.SendMessage(protocol.Flow{}, protocol.FlagUrgent, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_RouteFailed{
		RouteFailed: &wirev1.RouteFailed{Channel: c.channel, Route: uint32(index)},
	}})
}
