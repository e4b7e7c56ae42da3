package link

import (
	"bytes"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxCopyDelay bounds the wait of an open's second copy or repetition. The stream has probably
// been answered or has ended by then, and the host would answer the copy with more frames.
const maxCopyDelay = 100 * time.Millisecond

// admitOpen routes an open in its turn, and tells its ingress of this router's level. An open that
// is shed is only dropped, because its copy on the other route may reach the host.
func (t *Table) admitOpen(now clock.Instant, flags protocol.Flags, header *protocol.Header, frame, body []byte) {
	if load := t.Scheduler.TakeNotice(now, header); load != nil {
		notice := t.newNotice(header, protocol.KindMessage)
		t.SendMessage(now, protocol.FlagUrgent, &notice, &wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_Load{Load: load}})
	}
	if t.Scheduler.TryStart(now, uint64(header.Identity)) {
		t.routeFrame(now, flags, header, frame, body)
		return
	}
	queued, timeout := bytes.Clone(frame), overload.DropTimeout
	if flags&protocol.FlagRepair != 0 {
		timeout = maxCopyDelay
	}
	t.Scheduler.Enqueue(now, overload.Task{Key: uint64(header.Identity), Size: len(queued), Timeout: timeout, Run: func(now clock.Instant, refusal error) {
		if body, err := t.received.Parse(queued); err == nil && refusal == nil {
			t.routeFrame(now, flags, &t.received, queued, body)
		}
	}})
}

// newNotice returns the header of a frame from this router to the source of received.
func (t *Table) newNotice(received *protocol.Header, kind protocol.Kind) protocol.Header {
	notice := received.NewReply(kind)
	notice.Path = received.Path.Prefix(received.Path.Index(t.Self) + 1).Reverse()
	return notice
}
