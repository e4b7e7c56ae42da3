package dataplane

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A unit of load is a request, or a frame and each loadUnitSize of its bytes.
const (
	loadUnitSize = 1024
	// Each useful unit pays for loadRatio: a second copy, an acknowledgment, a close and a repair.
	loadRatio = 4
	// It also pays for repeating up to lossRatio units that the network has dropped.
	lossRatio = 2
	// A process may also spend loadRate a second unasked, and save up loadBurst.
	loadRate  = 30
	loadBurst = 300
)

// loadRecord is a token bucket that useful work fills, and that everything sent drains.
type loadRecord struct {
	// debt is what was spent beyond the credit, as of updatedAt.
	debt      float64
	updatedAt clock.Instant
	// lossAllowance is the load of dropped frames that may still be repeated for free.
	lossAllowance float64
}

// credit records that an application or a peer has asked for size bytes of work.
func (l *loadRecord) credit(size int) {
	l.debt -= loadRatio * computeLoad(size)
	l.lossAllowance += lossRatio * computeLoad(size)
}

func computeLoad(size int) float64 { return float64(1 + size/loadUnitSize) }

func (p *process) spend(l *loadRecord, size int) {
	if l.debt > 0 {
		l.debt = max(0, l.debt-loadRate*float64(p.now.Sub(l.updatedAt))/float64(time.Second))
	} else if p.now.Sub(l.updatedAt) > dialTimeout {
		l.debt = 0
	}
	l.updatedAt = p.now
	l.debt += computeLoad(size)
	if l.debt > loadBurst {
		p.fail(invariantLoad, "%s has sent %d frames or requests more than its useful work allows", p.name, loadBurst)
	}
}

// segmentTag is the end of a frame, which is the same on every hop of an encrypted segment.
type segmentTag [8]byte

func readSegmentTag(payload []byte) (tag segmentTag) {
	copy(tag[:], payload[max(0, len(payload)-len(tag)):])
	return tag
}

// creditLoss pays the sender of a dropped frame for one retransmission, within its lossAllowance.
func (w *world) creditLoss(payload []byte) {
	if sender := w.segmentSenders[readSegmentTag(payload)]; sender != nil {
		credit := min(computeLoad(len(payload)), sender.load.lossAllowance)
		sender.load.lossAllowance -= credit
		sender.load.debt -= credit
	}
}

// observeArrival lets a device answer each segment once.
func (d *device) observeArrival(received *frame) {
	if received.kind != protocol.FrameMessage {
		d.load.debt--
	}
}

func (d *device) countFrame(sent *frame) {
	d.spend(&d.load, len(sent.payload))
	d.segmentSenders[readSegmentTag(sent.payload)] = d
	var header protocol.ChannelHeader
	if _, err := header.Parse(sent.payload); sent.kind == protocol.FrameChannel && err == nil && header.IsOpen && !header.IsRepeat {
		d.counts["requested circuits"]++
	}
}

// countMessage charges each request to its sender. One from a device pays for the router's own.
func (w *world) countMessage(conn *connection, message protocol.Message) {
	switch message := message.(type) {
	case *wirev1.DeviceMessage:
		if message.GetPing() == nil && message.RequestId != 0 {
			w.counts["device requests"]++
			conn.owner.spend(&conn.owner.device.load, 0)
			conn.peer.owner.router.records.load.debt -= 2
		}
	case *wirev1.RouterMessage:
		if message.GetHeartbeat() == nil && message.RequestId != 0 {
			w.counts["controller requests"]++
			conn.owner.spend(&conn.owner.router.records.load, 0)
		}
	}
}

func (w *world) countCircuitMessage(header *protocol.Header, body []byte) {
	message := new(wirev1.CircuitMessage)
	switch {
	case message.UnmarshalVT(body) != nil:
	case message.GetNoListener() != nil:
		w.counts["absent listeners"]++
	case message.GetClosed() != nil && !header.IsReturn:
		w.counts["closes to a listener"]++
	}
}
