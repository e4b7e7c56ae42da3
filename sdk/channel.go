package sdk

import (
	"encoding/binary"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/stream"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// channel is one circuit on one connection. It implements stream.Circuit.
type channel struct {
	connection *connection
	id         [8]byte
	attachment *stream.Attachment
	// dialer is nil for an incoming channel.
	dialer *dialer

	// dialer.mutex guards the rest.
	routed *wirev1.Routed
	// routedAt and answeredAt are when routed and the first segment arrived.
	routedAt, answeredAt clock.Instant
	// failure is set when the router or the connection ends the channel.
	failure error
	// attempt numbers the channels of a dialer.
	attempt uint32
}

func newChannel(connection *connection, number uint64) *channel {
	result := &channel{connection: connection}
	binary.BigEndian.PutUint64(result.id[:], number)
	return result
}

func (c *channel) number() uint64 { return binary.BigEndian.Uint64(c.id[:]) }

func (c *channel) SendSegment(header, payload []byte) {
	_ = c.connection.frames.Send(wire.FrameSegment, c.id[:], header, payload)
}

func (c *channel) ReportStall() {
	event := &wirev1.ChannelEvent{Channel: c.number()}
	_ = c.connection.frames.SendMessage(&wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Stalled{Stalled: event}})
	c.connection.checkRouterNow()
}

func (c *channel) Close(cause error) {
	c.connection.removeChannel(c.number())
	message := &wirev1.CloseChannel{Channel: c.number(), Error: apierror.ToProto(cause)}
	_ = c.connection.frames.SendMessage(&wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Close{Close: message}})
}

func (c *channel) handleSegment(segment []byte) {
	if c.attachment.HandleSegment(segment) && c.dialer != nil {
		c.dialer.handleAnswer(c)
	}
}

// handleClose applies the router's CloseChannel.
func (c *channel) handleClose(cause error) {
	if c.dialer != nil {
		c.dialer.handleClose(c, cause)
	} else {
		c.attachment.HandleClose(cause)
	}
}

func (c *channel) handleDisconnect() {
	c.attachment.HandleClose(apierror.CircuitLost)
	if c.dialer != nil {
		c.dialer.recordFailure(c, c.connection.newLostError())
	}
}

func (c *connection) allocateChannel() *channel {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nextChannel += 2
	return newChannel(c, c.nextChannel-1)
}

// addChannel reports false if the connection has failed.
func (c *connection) addChannel(channel *channel) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.closed {
		c.channels[channel.number()] = channel
	}
	return !c.closed
}

func (c *connection) findChannel(number uint64) *channel {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.channels[number]
}

func (c *connection) removeChannel(number uint64) *channel {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	channel := c.channels[number]
	delete(c.channels, number)
	return channel
}

func (c *connection) handleIncoming(incoming *wirev1.Incoming) {
	if incoming.GetChannel()%2 != 0 || c.findChannel(incoming.GetChannel()) != nil {
		return
	}
	channel := newChannel(c, incoming.GetChannel())
	listener := c.client.findListener(incoming.GetBinding())
	if listener == nil {
		channel.Close(apierror.New(apierror.Rejected, "the listener is closed"))
		return
	}
	// Only this goroutine reads the attachment of an incoming channel.
	c.addChannel(channel)
	peer := stream.Peer{Identity: ids.Identity(incoming.IdentityId), Name: incoming.IdentityName}
	attachment, conn, err := listener.acceptor.HandleOpen(channel, peer, incoming.Segment)
	if err != nil {
		channel.Close(err)
		return
	}
	channel.attachment = attachment
	if conn != nil {
		listener.enqueue(conn)
	}
}
