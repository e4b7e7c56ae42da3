package edge

import (
	"bytes"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// handleSegment passes a segment to the ingress. The first open of a channel waits for its turn, and only an open that has had none is refused.
func (d *Device) handleSegment(now clock.Instant, flags protocol.Flags, header *protocol.ChannelHeader, segment []byte) {
	if _, isQueued := d.queuedOpens[header.Channel]; isQueued {
		return
	}
	if !header.IsOpen || header.IsRepeat {
		d.client.HandleSegment(now, flags, header, segment)
		return
	}
	scheduler := &d.server.Scheduler
	if flags&protocol.FlagBackground != 0 {
		scheduler, flags = &d.server.IdleResumptions, flags&^protocol.FlagBackground
	}
	if d.sendLoad(now); scheduler.TryStart(now, uint64(d.identity.IdentityId)) {
		d.client.HandleSegment(now, flags, header, segment)
		return
	}
	if d.queuedOpens == nil {
		d.queuedOpens = map[uint64]struct{}{}
	}
	d.queuedOpens[header.Channel] = struct{}{}
	// These copies keep an open that does not wait free of allocations.
	saved, queued, queuedFlags, isBackground := *header, bytes.Clone(segment), flags, scheduler == &d.server.IdleResumptions
	task := overload.NewRefusableTask(uint64(d.identity.IdentityId), len(queued), func(now clock.Instant, refusal error) {
		_, isOpen := d.queuedOpens[saved.Channel]
		if delete(d.queuedOpens, saved.Channel); len(d.queuedOpens) == 0 {
			d.queuedOpens = nil
		}
		switch {
		case !isOpen || d.isRemoved:
		case refusal != nil && isBackground:
			// The host will not keep the stream much longer, so it now takes turns with new opens.
			d.handleSegment(now, queuedFlags, &saved, queued)
		case refusal != nil:
			d.sendLoad(now)
			d.client.SendClose(saved.Channel, apierror.ToProto(refusal), true)
		default:
			d.client.HandleSegment(now, queuedFlags, &saved, queued)
		}
	})
	if isBackground {
		task.Timeout, task.IsRefusable = protocol.IdleMoveTimeout, false
	}
	scheduler.Enqueue(now, task)
}

// sendLoad tells a device that starts new work of the router's level, if there is one.
func (d *Device) sendLoad(now clock.Instant) {
	load := d.server.Scheduler.TakeLoad(now)
	if load == nil || load == d.sentLoad || load.IntervalUs == 0 && d.sentLoad.GetIntervalUs() == 0 {
		return
	}
	// A device that obeys a level can learn of its change from the next answer, which saves a write.
	flags := protocol.FlagBackground
	if d.sentLoad.GetIntervalUs() == 0 || now.Sub(d.loadSentAt) >= overload.Lifetime {
		flags = protocol.FlagUrgent
	}
	d.sentLoad, d.loadSentAt = load, now
	d.conn.SendMessage(protocol.Flow{}, flags, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Load{Load: load}})
}
