package link

import (
	"bytes"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// hop is what concurrent forwarding reads of a link that is up.
type hop struct {
	conn protocol.Conn
	// isTransit is the peer's role.
	isTransit bool
}

// publishHop follows each change of the configuration, or of the link's state or connection.
func (l *Link) publishHop() {
	if t := l.table; t.isTransit && l.isUp {
		t.hops.Store(l.peer, hop{l.conn, t.peers[l.peer].GetTransit()})
	} else {
		t.hops.Delete(l.peer)
	}
}

func (t *Table) findHop(peer ids.Router) hop {
	stored, _ := t.hops.Load(peer)
	found, _ := stored.(hop)
	return found
}

// parseRouted returns this router's index on the frame's path. The check of the previous hop means that a router can put a frame only on
// paths that contain itself, or the index is negative, and an edge router only on those that start with it, or the index is 0.
func (t *Table) parseRouted(header *protocol.Header, frame []byte, peer ids.Router, isPeerTransit bool) (body []byte, index int) {
	body, err := header.Parse(frame)
	switch index = header.Path.Index(t.Self); {
	case err != nil || index < 1 || header.Path.At(index-1) != peer:
		return nil, -1
	case index > 1 && !isPeerTransit:
		return nil, 0
	}
	return body, index
}

// TakeForwarding returns the connection on which the caller must send a FrameRouted from source, unchanged. It returns
// nil if the frame needs Receive: all but a valid segment between two links that are up. Unlike
// the other methods it is safe for concurrent use, so that a transit router forwards on all of its cores.
func (t *Table) TakeForwarding(source *Link, flags protocol.Flags, frame []byte) (next protocol.Conn, _ protocol.Flow) {
	var header protocol.Header
	if previous := t.findHop(source.peer); previous.conn == source.conn && flags&protocol.FlagRepair == 0 {
		if _, index := t.parseRouted(&header, frame, source.peer, previous.isTransit); index > 0 && index < header.Path.Len()-1 && header.Kind == protocol.KindSegment {
			next = t.findHop(header.Path.At(index + 1)).conn
		}
	}
	if next == nil {
		return nil, protocol.Flow{}
	}
	t.forwardedCount.Add(1)
	return next, header.Flow()
}

// receiveRouted delivers or forwards a frame, and reports whether it was valid. Configurations change at different times, so one that only the peer's role forbids is.
func (t *Table) receiveRouted(now clock.Instant, source *Link, flags protocol.Flags, frame []byte) (isValid bool) {
	body, index := t.parseRouted(&t.received, frame, source.peer, t.peers[source.peer].GetTransit())
	if index > 0 && !t.received.IsReturn && t.received.Kind != protocol.KindSegment {
		t.reportSlowness(now, &t.received, index)
	}
	if index > 0 && (t.received.Kind != protocol.KindOpen || t.admitOpen(now, flags, &t.received, frame)) {
		t.routeFrame(now, flags, &t.received, frame, body)
	}
	return index >= 0
}

// admitOpen reports whether an open may pass now, or else routes it in its turn, and tells its ingress of the level. Only that could have refused it,
// and one that is dropped comes back, so the excess that arrives before a level takes effect is served in the background.
func (t *Table) admitOpen(now clock.Instant, flags protocol.Flags, header *protocol.Header, frame []byte) bool {
	if load := t.Scheduler.TakeNotice(now, header.Path.Prefix(header.Path.Index(t.Self)+1), 0); load != nil {
		notice := t.newNotice(header, protocol.KindMessage)
		t.SendMessage(now, protocol.FlagUrgent, &notice, &wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_Load{Load: load}})
	}
	if t.Scheduler.TryStart(now, uint64(header.Identity)) {
		return true
	}
	queued := bytes.Clone(frame)
	task := overload.Task{Key: uint64(header.Identity), Size: len(queued), Timeout: overload.LateOpenDelay}
	// A late copy is dropped: its stream has probably been answered or has ended, and the host would answer it with more frames.
	if flags&protocol.FlagRepair == 0 {
		task.LateTimeout = overload.LateOpenTimeout
	}
	task.Run = func(now clock.Instant, refusal error) {
		if refusal == nil {
			body, _ := t.received.Parse(queued) // It was valid before.
			t.routeFrame(now, flags, &t.received, queued, body)
		}
	}
	t.Scheduler.Enqueue(now, task)
	return false
}

// routeFrame delivers or forwards a valid frame, which consists of header and body. It also uses a link that is not up, since that may only be slow.
func (t *Table) routeFrame(now clock.Instant, flags protocol.Flags, header *protocol.Header, frame, body []byte) {
	index := header.Path.Index(t.Self)
	if index == header.Path.Len()-1 {
		t.handler.HandleFrame(now, flags, header, body)
		return
	}
	var next *Link
	if t.isTransit {
		next = t.links.Get(header.Path.At(index + 1))
	}
	if next != nil {
		next.conn.Send(header.Flow(), protocol.FrameRouted, flags, frame, nil)
		t.forwardedCount.Add(1)
		if header.IsReturn && flags&protocol.FlagRepair != 0 {
			// An ingress whose clients are idle learns only from a controller that its links have failed.
			next.probeIfSilent(now)
		}
	}
	if next == nil || !next.isUp {
		t.ReportUnreachable(now, header)
	}
}

// ReportUnreachable tells the source of a frame that its next link from this router is down.
func (t *Table) ReportUnreachable(now clock.Instant, failed *protocol.Header) {
	if failed.Kind == protocol.KindUnreachable {
		return
	}
	notice := t.newNotice(failed, protocol.KindUnreachable)
	notice.Identity = failed.Identity
	notice.Sequence = failed.Sequence
	t.Send(now, protocol.FlagUrgent, &notice, failed.Path.Append(nil))
}

// newNotice returns the header of a frame from this router to the source of received.
func (t *Table) newNotice(received *protocol.Header, kind protocol.Kind) protocol.Header {
	notice := received.NewReply(kind)
	notice.Path = received.Path.Prefix(received.Path.Index(t.Self) + 1).Reverse()
	return notice
}
