package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/score"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A link is slow while its probes are late although both routers are on time, as when TCP repeats lost packets. A router scores its
// own lateness, since only it can tell a stall from an overload. A slow link stays up and in use: the verdict only orders routes and routers.

const (
	// framesPerSample keeps the probes of a busy link, and their answers, under 3% of its frames.
	framesPerSample    = 64
	slowNoticeInterval = time.Second
	// A probe that is under maxQueueDelay late, while the link carried minTransferSize bytes, has waited behind the link's own traffic.
	// That queue would follow the streams to any other link. A retransmission timeout takes longer.
	maxQueueDelay   = 180 * time.Millisecond
	minTransferSize = 8 << 10
)

// slowNotice tells ingress of the link to peer, or of this router if that is 0.
type slowNotice struct{ ingress, peer ids.Router }

// sampleTraffic follows each routed frame, so that a link is sampled in proportion to what its delay would cost. That of a background frame costs nothing.
// A ping shows that a stream's answer over the link was overdue.
func (l *Link) sampleTraffic(now clock.Instant, flags protocol.Flags) {
	if flags&protocol.FlagBackground != 0 {
		return
	}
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
	if delay < maxQueueDelay && l.transferredSize >= minTransferSize {
		roundTrip += delay
	}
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

// UpdateSharedLateness records the grace that over half of the neighbors have reported in their heartbeats.
func (t *Table) UpdateSharedLateness(now clock.Instant) {
	var graces []time.Duration
	for _, link := range t.links.Values() {
		if !link.isUp {
			continue
		}
		lateness := link.peerLateness
		if link.answerDueAt != 0 && link.conn.LastReceived() < link.probedAt {
			// Timers follow the input, so an answer in time would have been read.
			lateness.Record(now, now.Sub(link.probedAt)-link.roundTrip)
		}
		graces = append(graces, lateness.Grace(now))
	}
	if slices.Sort(graces); len(graces) > 0 {
		t.SharedLateness.RecordGrace(now, graces[(len(graces)-1)/2])
	}
}

// AwaitsMostAnswers reports whether over half of the links that are up have an unanswered probe.
func (t *Table) AwaitsMostAnswers() bool {
	balance := 0
	for _, link := range t.links.Values() {
		if link.isUp && link.answerDueAt != 0 {
			balance++
		} else if link.isUp {
			balance--
		}
	}
	return balance > 0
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

// ListAvoidances describes the links that are slow.
func (t *Table) ListAvoidances(now clock.Instant) (avoidances []*wirev1.Avoidance) {
	for _, peer := range t.ListSlowPeers() {
		avoidances = append(avoidances, t.links.Get(peer).monitor.Describe(now, wirev1.AvoidedKind_AVOIDED_KIND_LINK, uint32(peer), wirev1.AvoidanceReason_AVOIDANCE_REASON_LATE_PROBES))
	}
	return avoidances
}

// FindSlowUplink returns the score of a slow link of an edge router, or nil if a link that is up answers in time.
// One such link reaches every other router, through the links between transit routers.
func (t *Table) FindSlowUplink() (slow *score.Monitor) {
	if t.isTransit {
		return nil
	}
	slowCount, doubtfulCount := 0, 0
	for _, link := range t.links.Values() {
		switch {
		case !t.IsNeighbor(link.peer):
		case link.monitor.IsAvoided():
			slowCount++
			slow = cmp.Or(slow, link.monitor)
		case !link.isUp:
		case link.monitor.NeedsProbes():
			doubtfulCount++
		default:
			return nil
		}
	}
	if slowCount < doubtfulCount {
		return nil
	}
	return slow
}

// reportSlowness follows a frame from an ingress that is no segment. It tells that ingress, at most once in slowNoticeInterval, if this
// router or the frame's next link is slow. Controllers relay the same to every ingress, but may all be gone.
func (t *Table) reportSlowness(now clock.Instant, header *protocol.Header, index int) {
	var next *Link
	if index < header.Path.Len()-1 {
		next = t.links.Get(header.Path.At(index + 1))
	}
	key := slowNotice{ingress: header.Path.Source()}
	if next != nil && next.monitor.IsAvoided() && t.DelayMs == 0 {
		key.peer = next.peer
	} else if t.DelayMs == 0 {
		return
	}
	if now.Sub(t.noticesClearedAt) >= slowNoticeInterval {
		t.slowNotices, t.noticesClearedAt = map[slowNotice]struct{}{}, now
	}
	if _, isSent := t.slowNotices[key]; !isSent {
		t.slowNotices[key] = struct{}{}
		notice := t.newNotice(header, protocol.KindMessage)
		t.SendMessage(now, protocol.FlagUrgent, &notice, &wirev1.CircuitMessage{SlowLink: &wirev1.SlowLink{From: uint32(min(t.Self, key.peer)), To: uint32(max(t.Self, key.peer))}})
	}
}
