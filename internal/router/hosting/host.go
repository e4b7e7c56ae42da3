// Package hosting ends streams inside the router, for the terminators that the
// configuration gives it, and connects each to its TCP target.
package hosting

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/driver"
	"github.com/wirrin-logistics/holdfast/internal/router/ownership"
	"github.com/wirrin-logistics/holdfast/internal/stream"
	"github.com/wirrin-logistics/holdfast/internal/tunnel"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const connectTimeout = 2 * time.Second

type terminator struct {
	config   *wirev1.HostedTerminator
	acceptor *stream.Acceptor
}

// event is a message or a segment from the circuit tables.
type event struct {
	message *wirev1.EdgeMessage
	channel uint64
	segment []byte
}

// Host is an in-process device. It is safe for concurrent use.
type Host struct {
	ctx      context.Context
	circuits *driver.Driver
	network  wire.Network
	logger   *slog.Logger
	device   ownership.Device
	events   *driver.Queue[event]
	// attachments is used only by the goroutine of events.
	attachments map[uint64]*stream.Attachment

	// mutex precedes the locks of the circuit tables.
	mutex       sync.Mutex
	terminators map[ids.Binding]*terminator
}

// NewHost returns a Host with no terminators. Its streams abort when ctx ends.
func NewHost(ctx context.Context, circuits *driver.Driver, network wire.Network, logger *slog.Logger) *Host {
	host := &Host{
		ctx: ctx, circuits: circuits, network: network, logger: logger,
		attachments: map[uint64]*stream.Attachment{}, terminators: map[ids.Binding]*terminator{},
	}
	host.device.Endpoint = host
	host.events = driver.NewQueue(host.handleEvent)
	return host
}

// Configure replaces the set of terminators. Streams of removed ones continue.
func (h *Host) Configure(config *wirev1.RouterConfig) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	added := slices.Clone(config.Hosted)
	for binding, existing := range h.terminators {
		if index := slices.IndexFunc(added, existing.config.EqualVT); index >= 0 {
			added = slices.Delete(added, index, index+1)
		} else {
			h.circuits.Unbind(&h.device, binding)
			delete(h.terminators, binding)
		}
	}
	for _, hosted := range added {
		binding := rand.Uint64() | 1
		h.terminators[ids.Binding(binding)] = &terminator{config: hosted, acceptor: stream.NewAcceptor(hosted.Name)}
		presence := &wirev1.Presence{ServiceId: hosted.ServiceId, Instance: hosted.Name, Binding: binding}
		if err := h.circuits.Bind(&h.device, presence, config.Index); err != nil {
			h.logger.Error("terminator is not hosted", "terminator", hosted.Name, "error", err)
		}
	}
}

// SendSegment drops the segment if the queue is full.
func (h *Host) SendSegment(channel uint64, segment []byte) {
	h.events.Offer(event{channel: channel, segment: bytes.Clone(segment)}, len(segment)+1)
}

// SendMessage queues message. Each circuit causes only a few.
func (h *Host) SendMessage(message *wirev1.EdgeMessage) {
	h.events.Offer(event{message: message.CloneVT()}, 0)
}

func (h *Host) handleEvent(received event) {
	switch body := received.message.GetBody().(type) {
	case nil:
		if attachment := h.attachments[received.channel]; attachment != nil {
			attachment.HandleSegment(received.segment)
		}
	case *wirev1.EdgeMessage_Incoming:
		h.handleIncoming(body.Incoming)
	case *wirev1.EdgeMessage_PathChanged:
		if attachment := h.attachments[body.PathChanged.Channel]; attachment != nil {
			attachment.HandlePathChange()
		}
	case *wirev1.EdgeMessage_Close:
		if attachment := h.attachments[body.Close.Channel]; attachment != nil {
			delete(h.attachments, body.Close.Channel)
			attachment.HandleClose(apierror.FromProto(body.Close.Error))
		}
	}
}

func (h *Host) handleIncoming(incoming *wirev1.Incoming) {
	opened := circuit{host: h, channel: incoming.Channel}
	h.mutex.Lock()
	target := h.terminators[ids.Binding(incoming.Binding)]
	h.mutex.Unlock()
	if target == nil {
		opened.Close(apierror.New(apierror.Rejected, "the terminator was removed"))
		return
	}
	peer := stream.Peer{Identity: ids.Identity(incoming.IdentityId), Name: incoming.IdentityName}
	attachment, conn, err := target.acceptor.HandleOpen(opened, peer, incoming.Segment)
	if err != nil {
		opened.Close(err)
		return
	}
	h.attachments[incoming.Channel] = attachment
	if conn != nil {
		go h.connectTarget(conn, target.config)
	}
}

func (h *Host) connectTarget(conn *stream.Conn, config *wirev1.HostedTerminator) {
	ctx, cancel := context.WithTimeout(h.ctx, connectTimeout)
	target, err := h.network.Dial(ctx, config.Target)
	cancel()
	if err != nil {
		h.logger.Warn("target is unreachable", "terminator", config.Name, "error", err)
		conn.Reject("the target is unreachable")
		return
	}
	conn.Accept()
	defer context.AfterFunc(h.ctx, func() { tunnel.Abort(conn) })()
	// Pipe has passed any error on to both ends.
	_ = tunnel.Pipe(conn, target)
}

// circuit is a stream's view of one channel.
type circuit struct {
	host    *Host
	channel uint64
}

func (c circuit) SendSegment(header, payload []byte) {
	c.host.circuits.SendSegment(&c.host.device, c.channel, slices.Concat(header, payload))
}

// ReportStall does nothing, because only the ingress repairs a circuit.
func (c circuit) ReportStall() {}

func (c circuit) Close(cause error) {
	c.host.circuits.CloseChannel(&c.host.device, c.channel, apierror.ToProto(cause))
	// The attachment ignores this event, which only removes it from the table.
	c.host.device.SendClose(c.channel, nil)
}
