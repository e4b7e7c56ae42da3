package link

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/route"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	heartbeatInterval = 180 * time.Millisecond
	// silenceTimeout marks a link down. Its connection stays open until
	// closeTimeout, so that a short stall costs no handshake and loses no frame.
	silenceTimeout = 620 * time.Millisecond
	closeTimeout   = 4 * time.Second
	// A link that recovers from silence was only slow. Its timeout doubles, up to
	// maxSilenceTimeout, until it has been up for dampingTime. Otherwise congestion
	// causes path switches, which cause more congestion.
	maxSilenceTimeout = 3 * time.Second
	dampingTime       = 20 * time.Second
	// A busy link needs no heartbeat, except to measure its round trip.
	sampleInterval = 5 * time.Second
	sampleWindow   = 30 * time.Second
	heartbeatSize  = 25
	maxWatchers    = 1 << 16
)

var limits = wire.Limits{MaxFrameSize: wire.MaxSegmentSize + 4096, MaxQueueSize: 16 << 20}

// link is one connection to a neighbor. It is up only while each end hears the
// other, so both ends detect a one-way failure.
type link struct {
	peer ids.Router
	conn *wire.Conn
	up   atomic.Bool
	// used says that a frame, other than a background one, was sent since the last tick.
	used atomic.Bool

	// These fields are guarded by Manager.mutex.
	hearsPeer, peerHears bool
	hasBeenUp            bool
	// announcedHearsPeer is the value of hearsPeer in the last heartbeat.
	announcedHearsPeer      bool
	peerIncarnation         ids.Incarnation
	usedAt, heartbeatSentAt clock.Instant
	// dampedTimeout replaces silenceTimeout until dampedUntil.
	dampedTimeout time.Duration
	dampedUntil   clock.Instant
	// echoOffset converts this clock to the send time of the peer's last
	// heartbeat, plus the time since it arrived.
	echoOffset time.Duration
	// roundTrip is the reported value, and 0 before the first sample.
	roundTrip, windowMinimum time.Duration
	windowEnd                clock.Instant

	// watcherMutex is a leaf in the lock order.
	watcherMutex sync.Mutex
	// watchers holds the path so far of each ingress that routed a circuit over
	// this link. It grows with the topology and not with the circuits.
	watchers map[route.Path]struct{}
}

// A heartbeat is the sender's incarnation, its clock, the echo of the
// receiver's clock (or 0), and whether it hears the receiver.
func (l *link) sendHeartbeat(now clock.Instant, incarnation ids.Incarnation) {
	var echo clock.Instant
	if l.peerIncarnation != 0 {
		echo = now.Add(l.echoOffset)
	}
	var payload [heartbeatSize]byte
	binary.BigEndian.PutUint64(payload[0:], uint64(incarnation))
	binary.BigEndian.PutUint64(payload[8:], uint64(now))
	binary.BigEndian.PutUint64(payload[16:], uint64(echo))
	if l.hearsPeer {
		payload[24] = 1
	}
	if l.conn.Send(wire.FrameHeartbeat, payload[:]) == nil {
		l.usedAt, l.heartbeatSentAt, l.announcedHearsPeer = now, now, l.hearsPeer
	}
}

// receiveHeartbeat reports whether the round trip changed enough to announce.
func (l *link) receiveHeartbeat(now clock.Instant, payload []byte) bool {
	l.peerIncarnation = ids.Incarnation(binary.BigEndian.Uint64(payload[0:]))
	l.echoOffset = clock.Instant(binary.BigEndian.Uint64(payload[8:])).Sub(now)
	l.hearsPeer, l.peerHears = true, payload[24] == 1
	echo := clock.Instant(binary.BigEndian.Uint64(payload[16:]))
	if echo == 0 {
		return false
	}
	sample := min(max(now.Sub(echo), time.Microsecond), closeTimeout)
	if l.windowMinimum == 0 || sample < l.windowMinimum {
		l.windowMinimum = sample
	}
	// The minimum over a window excludes queueing. A decrease is believed at once.
	estimate, windowEnded := l.windowMinimum, now >= l.windowEnd
	if windowEnded {
		l.windowMinimum, l.windowEnd = sample, now.Add(sampleWindow)
	}
	threshold := max(3*time.Millisecond, l.roundTrip/4)
	if l.roundTrip == 0 || estimate < l.roundTrip-threshold || windowEnded && estimate > l.roundTrip+threshold {
		l.roundTrip = estimate
		return true
	}
	return false
}

func (l *link) timeoutAt(now clock.Instant) time.Duration {
	if now < l.dampedUntil {
		return l.dampedTimeout
	}
	return silenceTimeout
}

func (l *link) isHeartbeatDue(now clock.Instant) bool {
	if l.used.Swap(false) {
		l.usedAt = now
	}
	return now.Sub(l.usedAt) >= heartbeatInterval || now.Sub(l.heartbeatSentAt) >= sampleInterval || l.hearsPeer != l.announcedHearsPeer
}

func (l *link) describe() *wirev1.LinkState {
	return &wirev1.LinkState{
		PeerId: uint32(l.peer), Up: l.up.Load(),
		RoundTripUs: uint32(l.roundTrip.Microseconds()), PeerIncarnation: uint64(l.peerIncarnation),
	}
}

func (l *link) send(flags Flags, parts ...[]byte) {
	if flags&FlagBackground == 0 && !l.used.Load() {
		l.used.Store(true)
	}
	// A full queue drops the frame, and the stream's endpoints retransmit.
	_ = l.conn.SendWithin(flags.computeMaxDelay(), wire.FrameRouted, parts...)
}

func (l *link) addWatcher(prefix route.Path) {
	l.watcherMutex.Lock()
	defer l.watcherMutex.Unlock()
	if l.watchers == nil {
		l.watchers = map[route.Path]struct{}{}
	}
	if len(l.watchers) < maxWatchers {
		l.watchers[prefix] = struct{}{}
	}
}

func (l *link) takeWatchers() map[route.Path]struct{} {
	l.watcherMutex.Lock()
	defer l.watcherMutex.Unlock()
	watchers := l.watchers
	l.watchers = nil
	return watchers
}
