package ingress

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// MaxCircuitCount bounds the circuits and waiting opens of one key at one router.
const MaxCircuitCount = 1 << 16

// identityState is what the connections of one identity share.
type identityState struct {
	clients []*Client
	// attributeStatement is from an answer at attributeIndex. It precedes each open until attributeExpiresAt.
	attributeStatement []byte
	attributeIndex     uint64
	attributeExpiresAt clock.Instant
	// The identity may have lost an attribute at attributeLossIndex. A controller at checkedIndex would have sent a statement of that.
	attributeLossIndex, checkedIndex uint64
	// lossExpiresAt is when the last token from before attributeLossIndex has expired.
	lossExpiresAt clock.Instant
	// requestsStatement is Access.requests_attributes, until a statement has arrived.
	requestsStatement bool
	// announcements has the listeners that have been sent the last loss and the statement.
	announcements map[*listener]*announcement
}

// listClients accepts nil, for an identity with no connection.
func (s *identityState) listClients() []*Client { return cmp.Or(s, new(identityState)).clients }

// Client is the dialing side of one device's connection.
type Client struct {
	*environment
	ingress       *Ingress
	conn          protocol.Conn
	device        *wirev1.Device
	identity      ids.Identity
	keyPrefix     uint64
	sourceAddress string
	shared        *identityState
	// checkRequest returns why the device may not cause a request to a controller now, or nil.
	checkRequest func(now clock.Instant) *apiv1.Error
	isDetached   bool
	// acceptsSuccessors is from the last Resolve.
	acceptsSuccessors bool
	// awaitingEgresses have named blocks about which a controller has been asked.
	awaitingEgresses []ids.Router
	// OnSessionChange, if set, is called whenever HasSession or GrantIndex may have changed.
	OnSessionChange func()

	session  session
	circuits ordered.Map[uint64, *circuit]
	// waitingOpens holds, by channel, the opens that wait for a controller, a probe or credit, and waiters what waits for each request.
	waitingOpens ordered.Map[uint64, *open]
	waiters      ordered.Map[dialKey, []controllers.ReplyHandler]
	// waitingSize is the bytes of both.
	waitingSize int
	// resumedBindings holds when the device last named each listener in a Resolve.
	resumedBindings bindingTimes
	// refreshedBindings is that without Resolve.is_fallback. The device dials no listener that was disabled before.
	refreshedBindings bindingTimes
	// namedBindings holds the listeners whose last offer was for a named host.
	namedBindings bindingTimes
}

// Attach adds a device's connection. checkRequest is called before each request to a controller that the device causes.
func (t *Ingress) Attach(conn protocol.Conn, device *wirev1.Device, sourceAddress string, checkRequest func(clock.Instant) *apiv1.Error) *Client {
	identity := ids.Identity(device.IdentityId)
	client := &Client{
		environment: t.environment, ingress: t, conn: conn, device: device, identity: identity, keyPrefix: token.KeyPrefix(device.PublicKey),
		sourceAddress: sourceAddress, shared: cmp.Or(t.identities[identity], new(identityState)), checkRequest: checkRequest,
	}
	client.shared.clients = append(client.shared.clients, client)
	t.identities[identity] = client.shared
	t.clients.Set(client, client)
	return client
}

// Detach closes the circuits of a connection that has ended. Their streams may resume for resumeTimeout.
func (c *Client) Detach(now clock.Instant, resumeTimeout time.Duration) {
	c.isDetached = true
	reason := newError(apierror.CircuitLost, "the client's connection to its router ended")
	for _, lost := range c.circuits.CloneValues() {
		lost.reportLostClient(now, reason, resumeTimeout)
		lost.remove(now, reason)
	}
	c.shared.clients = slices.DeleteFunc(c.shared.clients, func(other *Client) bool { return other == c })
	if len(c.shared.clients) == 0 {
		c.shared.discardAnnouncements()
		delete(c.ingress.identities, c.identity)
	}
	c.ingress.clients.Delete(c)
	c.ingress.identityChecks.Remove(c)
}

// HandleSegment handles a FrameChannel from the device.
func (c *Client) HandleSegment(now clock.Instant, flags protocol.Flags, header *protocol.ChannelHeader, segment []byte) {
	flags = protocol.LimitFlags(flags, len(segment))
	switch existing := c.circuits.Get(header.Channel); {
	case existing != nil:
		existing.sendForward(now, flags, header, segment)
	case c.waitingOpens.Has(header.Channel):
	case header.IsOpen && !header.IsRepeat:
		c.handleOpen(now, &open{flags: flags, header: *header, segment: segment})
	default:
		c.SendClose(header.Channel, newError(apierror.CircuitLost, "the router has no circuit for channel=%d", header.Channel), false)
	}
}

// CloseChannel handles a device's CloseChannel.
func (c *Client) CloseChannel(now clock.Instant, request *wirev1.CloseChannel) {
	c.takeWaitingOpen(request.Channel)
	closed := c.circuits.Get(request.Channel)
	if closed == nil {
		return
	}
	var reason *apiv1.Error
	if request.Error != nil {
		reason = newError(apierror.Internal, "the client closed the circuit")
		if _, isKnown := apiv1.ErrorCode_name[int32(request.Error.Code)]; isKnown {
			reason.Code = request.Error.Code
		}
		closed.notifyListener(now, reason, protocol.ResumeTimeout)
	}
	closed.remove(now, reason)
}

// SendClose ends a channel. isUnsent says that none of its frames has left this router.
func (c *Client) SendClose(channel uint64, reason *apiv1.Error, isUnsent bool) {
	c.conn.SendMessage(protocol.Flow{Circuit: channel}, 0, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Close{
		Close: &wirev1.CloseChannel{Channel: channel, Error: reason, IsUnsent: isUnsent},
	}})
}
