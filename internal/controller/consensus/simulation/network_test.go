package simulation

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

// idLimit exceeds every controller ID.
const idLimit = 8

// cut blocks one direction. Its messages are lost, or arrive after heldUntil as on a TCP connection that survives.
type cut struct {
	active    bool
	heldUntil time.Duration
}

// line carries the entries and proposals that a machine receives, one message at a time.
type line struct {
	// bytesPerSecond is 0 for no limit.
	bytesPerSecond int
	byteCount      int
	busyUntil      time.Duration
}

// transmit returns when message has passed the line, if it reaches it at start.
func (l *line) transmit(message core.Message, start time.Duration) time.Duration {
	size := message.Body.GetForward().SizeVT() + message.Body.GetCatchUpReply().SizeVT() + message.Body.GetTailReply().SizeVT()
	for _, entry := range message.Raft.GetEntries() {
		size += len(entry.Data)
	}
	l.byteCount += size
	if l.bytesPerSecond == 0 || message.Lane() != peerv1.Lane_LANE_LOG {
		return start
	}
	l.busyUntil = max(l.busyUntil, start) + time.Duration(size)*time.Second/time.Duration(l.bytesPerSecond)
	return l.busyUntil
}

type network struct {
	lines [idLimit]line
	cuts  [idLimit][idLimit]cut
	// arrivals keeps each sender, receiver and lane in order.
	arrivals [idLimit][idLimit][2]time.Duration
	// extraDelay is added to every message.
	extraDelay time.Duration
	// regionDelay is added to every message between two regions.
	regionDelay time.Duration
	// dropsForwards loses every forwarded write.
	dropsForwards bool
}

func getDelay(from, to *machine) time.Duration {
	switch {
	case from.region == to.region:
		return 1500 * time.Microsecond
	case from.region == "central" || to.region == "central":
		return 17 * time.Millisecond
	default:
		return 35 * time.Millisecond
	}
}

func (w *world) sendMessage(sender *process, message core.Message) {
	from, to := sender.machine, w.machines[message.Peer-1]
	receiver, cut := to.process, w.network.cuts[from.id][to.id]
	if receiver == nil || !sender.accepts(to.id) || cut.active && cut.heldUntil <= w.now || w.faulty && w.drawChance(w.profile.lossRate) {
		return
	}
	if w.network.dropsForwards && message.Body.GetForward() != nil {
		return
	}
	arrival := max(w.now, cut.heldUntil) + getDelay(from, to) + w.network.extraDelay + w.drawDuration(time.Millisecond)
	if from.region != to.region {
		arrival += w.network.regionDelay
	}
	if w.faulty && w.random.Uint32()%1024 == 0 {
		arrival += w.drawDuration(1500 * time.Millisecond)
	}
	last := &w.network.arrivals[from.id][to.id][message.Lane()]
	*last = max(*last, w.network.lines[to.id].transmit(message, arrival))
	message.Peer = from.id
	receiver.schedule(*last-w.now, func() {
		if receiver.accepts(from.id) {
			receiver.core.Receive(message)
		}
	})
}
