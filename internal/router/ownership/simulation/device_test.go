package simulation

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/ownership"
	"github.com/wirrin-logistics/holdfast/internal/stream"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const deviceDelay = time.Millisecond

// connection joins a client or a host to a router. It implements ownership.Endpoint.
type connection struct {
	router *router
	device *ownership.Device
	// host is nil for a client.
	host        *host
	channels    map[uint64]*channel
	lastChannel uint64
	// broken stops delivery at once, and lost is set when the device notices.
	broken, lost bool
}

// channel is the device's end of a circuit. It implements stream.Circuit.
type channel struct {
	connection *connection
	number     uint64
	transfer   *transfer
	attachment *stream.Attachment
	routed     *wirev1.Routed
}

func (r *router) acceptConnection(owner *host) *connection {
	accepted := &connection{router: r, host: owner, channels: map[uint64]*channel{}}
	accepted.device = &ownership.Device{Endpoint: accepted}
	r.connections = append(r.connections, accepted)
	return accepted
}

// transmit runs deliver at the other end of the connection.
func (c *connection) transmit(deliver func()) {
	c.router.schedule(deviceDelay, func() {
		if !c.broken {
			deliver()
		}
	})
}

// breakConnection lets each end notice after its own delay.
func (c *connection) breakConnection(deviceDelay, routerDelay time.Duration) {
	if c.broken {
		return
	}
	r := c.router
	c.broken = true
	r.scheduleWhileAlive(routerDelay, func() {
		r.ingress.DetachDevice(r.getLocalTime(), c.device)
		r.egress.DetachDevice(c.device)
	})
	r.schedule(deviceDelay, func() {
		c.lost = true
		for _, number := range slices.Sorted(maps.Keys(c.channels)) {
			if lost := c.channels[number]; lost != nil {
				lost.attachment.HandleClose(apierror.CircuitLost)
				lost.transfer.handleDisconnect(lost)
			}
		}
		if c.host != nil {
			c.host.bind(r.id)
		}
	})
}

func (c *connection) SendSegment(number uint64, segment []byte) {
	segment = slices.Clone(segment)
	c.transmit(func() {
		if target := c.channels[number]; target != nil {
			target.attachment.HandleSegment(segment)
			target.transfer.readInput()
		}
	})
}

func (c *connection) SendMessage(message *wirev1.EdgeMessage) {
	message = message.CloneVT()
	c.router.trace("router %d to a device: %v", c.router.id, message)
	if incoming := message.GetIncoming(); incoming != nil {
		c.router.recordOffer(incoming.IdentityName)
	}
	c.transmit(func() {
		switch body := message.Body.(type) {
		case *wirev1.EdgeMessage_Incoming:
			c.host.handleIncoming(c, body.Incoming)
		case *wirev1.EdgeMessage_Routed:
			if target := c.channels[body.Routed.Channel]; target != nil {
				target.transfer.handleRouted(target, body.Routed)
			}
		case *wirev1.EdgeMessage_PathChanged:
			if target := c.channels[body.PathChanged.Channel]; target != nil {
				target.attachment.HandlePathChange()
			}
		case *wirev1.EdgeMessage_Close:
			if target := c.channels[body.Close.Channel]; target != nil {
				target.handleClose(apierror.FromProto(body.Close.Error))
			}
		}
	})
}

func (c *channel) handleClose(cause error) {
	delete(c.connection.channels, c.number)
	switch {
	case c.connection.host != nil:
		c.attachment.HandleClose(cause)
	case c.routed == nil:
		c.attachment.HandleClose(apierror.CircuitLost)
		c.transfer.handleRefusal(cause)
	default:
		if errors.Is(cause, apierror.Rejected) {
			c.transfer.handleRejection(c)
		}
		c.attachment.HandleClose(cause)
	}
	c.transfer.readInput()
}

func (c *channel) SendSegment(header, payload []byte) {
	r, segment := c.connection.router, slices.Concat(header, payload)
	c.connection.transmit(func() {
		if c.connection.host != nil {
			r.egress.SendSegment(c.connection.device, c.number, segment)
		} else {
			r.ingress.SendSegment(r.getLocalTime(), c.connection.device, c.number, segment)
		}
	})
}

func (c *channel) ReportStall() {
	r := c.connection.router
	c.connection.transmit(func() { r.ingress.HandleStall(r.getLocalTime(), c.connection.device, c.number) })
}

func (c *channel) Close(cause error) {
	r := c.connection.router
	delete(c.connection.channels, c.number)
	c.connection.transmit(func() {
		if c.connection.host != nil {
			r.egress.CloseChannel(c.connection.device, c.number, apierror.ToProto(cause))
		} else {
			r.ingress.CloseChannel(r.getLocalTime(), c.connection.device, c.number, apierror.ToProto(cause))
		}
	})
}

// host is one listener, bound through every hosting router.
type host struct {
	*world
	binding  uint64
	acceptor *stream.Acceptor
}

func (h *host) bind(id ids.Router) {
	if r := h.routers[id]; r.dead {
		h.schedule(h.drawDuration(time.Second), func() { h.bind(id) })
	} else {
		h.announce(r.acceptConnection(h))
	}
}

func (h *host) announce(through *connection) {
	through.transmit(func() {
		h.require(through.router.egress.Bind(through.device, &wirev1.Presence{ServiceId: serviceID, HostId: uint32(h.binding), Binding: h.binding}, h.index))
	})
}

func (h *host) handleIncoming(source *connection, incoming *wirev1.Incoming) {
	identity := ids.Identity(incoming.IdentityId)
	offered := &channel{connection: source, number: incoming.Channel, transfer: h.transfers[identity]}
	source.channels[offered.number] = offered
	attachment, conn, err := h.acceptor.HandleOpen(offered, stream.Peer{Identity: identity}, incoming.Segment)
	if err != nil {
		offered.Close(err)
		return
	}
	if offered.attachment = attachment; conn != nil {
		offered.transfer.acceptAtHost(conn)
	}
	offered.transfer.readInput()
}
