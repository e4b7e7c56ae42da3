package ingress

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/ordered"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// MaxCircuitCount bounds the circuits and waiting opens of one key at one router.
const MaxCircuitCount = 1 << 16

// identityState is what the connections of one identity share.
type identityState struct {
	clients []*Client
	// channelCounts holds the circuits and waiting opens of each key. A key that the
	// identity no longer has must not use up the budget of its successor.
	channelCounts map[uint64]int
	// attributeStatement is from a confirmation at attributeIndex. It precedes each open until attributeExpiresAt.
	attributeStatement []byte
	attributeIndex     uint64
	attributeExpiresAt clock.Instant
}

// Client is the dialing side of one device's connection.
type Client struct {
	conn          protocol.Conn
	device        *wirev1.Device
	identity      ids.Identity
	keyPrefix     uint64
	sourceAddress string
	shared        *identityState
	// checkRequest returns why the device may not cause a request to a controller now, or nil.
	checkRequest func(now clock.Instant) *apiv1.Error
	isDetached   bool

	session  session
	circuits ordered.Map[uint64, *circuit]
	// waitingOpens holds, by channel, the opens that wait for one of dials.
	waitingOpens map[uint64]*waitingOpen
	// waitingSize is the bytes of their segments.
	waitingSize int
	dials       map[dialKey]*dial
	// waiterSize sums dialKey.computeWaiterSize over the waiters of dials.
	waiterSize int
	// resumedBindings holds when the device last named each listener in a Resolve.
	resumedBindings map[ids.Binding]clock.Instant
}

// Attach adds a device's connection. checkRequest is called before each request to a controller that the device causes.
func (t *Ingress) Attach(conn protocol.Conn, device *wirev1.Device, sourceAddress string, checkRequest func(clock.Instant) *apiv1.Error) *Client {
	identity := ids.Identity(device.IdentityId)
	shared := t.clientsByIdentity[identity]
	if shared == nil {
		shared = &identityState{channelCounts: map[uint64]int{}}
		t.clientsByIdentity[identity] = shared
	}
	client := &Client{
		conn: conn, device: device, identity: identity, keyPrefix: token.KeyPrefix(device.PublicKey),
		sourceAddress: sourceAddress, shared: shared, checkRequest: checkRequest,
	}
	client.session.timer.Fire = func(now clock.Instant) { t.enforceSessionExpiry(now, client) }
	shared.clients = append(shared.clients, client)
	t.clients.Set(client, client)
	return client
}

// Detach closes the circuits of a connection that has ended. Their streams may resume for resumeTimeout.
func (t *Ingress) Detach(now clock.Instant, client *Client, resumeTimeout time.Duration) {
	client.isDetached = true
	reason := newError(apierror.CircuitLost, "the client's connection to its router ended")
	for _, lost := range client.circuits.CloneValues() {
		t.notifyListener(now, lost, reason, resumeTimeout)
		t.removeCircuit(now, lost, reason)
	}
	client.shared.channelCounts[client.keyPrefix] -= len(client.waitingOpens)
	client.waitingOpens = nil
	client.shared.clients = slices.DeleteFunc(client.shared.clients, func(other *Client) bool { return other == client })
	if len(client.shared.clients) == 0 {
		delete(t.clientsByIdentity, client.identity)
	}
	t.clients.Delete(client)
	t.sessionChecks.Remove(client)
	t.Timers.Cancel(&client.session.timer)
}

// HandleSegment handles a FrameChannel from client.
func (t *Ingress) HandleSegment(now clock.Instant, client *Client, flags protocol.Flags, header *protocol.ChannelHeader, segment []byte) {
	flags = protocol.LimitFlags(flags, len(segment))
	if existing := client.circuits.Get(header.Channel); existing != nil {
		t.sendForward(now, existing, flags, header, segment)
		return
	}
	switch {
	case client.waitingOpens[header.Channel] != nil:
	case header.IsOpen && !header.IsRepeat:
		t.handleOpen(now, client, flags, header, segment)
	default:
		client.SendClose(header.Channel, newError(apierror.CircuitLost, "the router has no circuit for channel=%d", header.Channel), false)
	}
}

// CloseChannel handles a device's CloseChannel.
func (t *Ingress) CloseChannel(now clock.Instant, client *Client, request *wirev1.CloseChannel) {
	client.takeWaitingOpen(request.Channel)
	closed := client.circuits.Get(request.Channel)
	if closed == nil {
		return
	}
	var reason *apiv1.Error
	if request.Error != nil {
		reason = newError(apierror.Internal, "the client closed the circuit")
		if _, isKnown := apiv1.ErrorCode_name[int32(request.Error.Code)]; isKnown {
			reason.Code = request.Error.Code
		}
		t.notifyListener(now, closed, reason, protocol.ResumeTimeout)
	}
	t.removeCircuit(now, closed, reason)
}

// SendClose ends a channel. isUnsent says that none of its frames has left this router.
func (c *Client) SendClose(channel uint64, reason *apiv1.Error, isUnsent bool) {
	c.conn.SendMessage(protocol.Flow{Circuit: channel}, 0, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Close{
		Close: &wirev1.CloseChannel{Channel: channel, Error: reason, IsUnsent: isUnsent},
	}})
}
