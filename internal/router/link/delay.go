package link

import (
	"cmp"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// A link is slow while its probes are late although both routers are on time, as when TCP repeats lost packets. A router scores its
// own lateness, since only it can tell a stall from an overload. A slow link stays up and in use: the verdict only orders routes and routers.

// framesPerSample keeps the probes of a busy link, and their answers, under 3% of its frames.
const framesPerSample = 64

// sampleTraffic follows each routed frame, so that a link is sampled in proportion to what its delay would cost.
// A ping shows that a stream's answer over the link was overdue.
func (l *Link) sampleTraffic(now clock.Instant, flags protocol.Flags) {
	l.unsampledCount++
	isDue := l.unsampledCount >= framesPerSample || flags&protocol.FlagPing != 0
	if isDue && l.answerDueAt == 0 && now.Sub(l.probedAt) >= edgeTimers.MinMargin {
		l.sendProbe(now)
	}
}

// scoreAnswer follows the answer to the probe from sentAt.
func (l *Link) scoreAnswer(now, sentAt clock.Instant) {
	t := l.table
	roundTrip := l.detector.Latency.Minimum()
	delay := now.Sub(sentAt) - roundTrip
	isExplained := t.Timers.Lateness.Explains(now, delay) || l.peerLateness.Explains(now, delay)
	hasChanged := !isExplained && l.monitor.RecordProbe(now, sentAt, roundTrip)
	l.sampleAt = l.monitor.DrawProbeTime(now, t.Random)
	if !hasChanged {
		return
	}
	t.Logger.Info("link speed changed", "peer_id", l.peer, "slow", l.monitor.IsAvoided(), "delay_ms", l.monitor.AvoidedDelayMs())
	if l.monitor.IsAvoided() && !t.isTransit {
		// The cause may be the WAN link that they all share.
		for _, other := range t.links.Values() {
			other.monitor.StartBurst(now)
			other.sampleAt = min(other.sampleAt, other.monitor.DrawProbeTime(now, t.Random))
			t.Timers.ScheduleBy(&other.timer, other.sampleAt)
		}
	}
	if l.isUp {
		t.handler.HandleLinkDelay(now, l.describe())
	}
}

// ListSlowPeers returns the routers whose links are slow.
func (t *Table) ListSlowPeers() (peers []ids.Router) {
	for _, link := range t.links.Values() {
		if link.monitor.IsAvoided() {
			peers = append(peers, link.peer)
		}
	}
	return peers
}

// FindUplinkDelayMs returns the least delay of the slow links of an edge router, or 0 if a link that is up answers in time.
// One such link reaches every other router, through the links between transit routers.
func (t *Table) FindUplinkDelayMs() (delayMs uint32) {
	if t.isTransit {
		return 0
	}
	slowCount, doubtfulCount := 0, 0
	for _, link := range t.links.Values() {
		switch linkDelayMs := link.monitor.AvoidedDelayMs(); {
		case !t.IsNeighbor(link.peer):
		case linkDelayMs != 0:
			slowCount++
			delayMs = min(cmp.Or(delayMs, linkDelayMs), linkDelayMs)
		case !link.isUp:
		case link.monitor.NeedsProbes():
			doubtfulCount++
		default:
			return 0
		}
	}
	if slowCount < doubtfulCount {
		return 0
	}
	return delayMs
}
