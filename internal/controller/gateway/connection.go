package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/gateway/schedule"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	maxFrameSize = 4 << 20
	maxQueueSize = 64 << 20
	// maxReplyBacklog is the size of the send queue from which large replies are refused.
	maxReplyBacklog = 2 << 20
	// maxUnverifiedSize bounds what is decoded for a peer whose key is not committed.
	maxUnverifiedSize = 4 << 10
	maxAddressLength  = 512
	maxVersionLength  = 64
	// flushTimeout is how long a refused peer has to receive the reason.
	flushTimeout = time.Second
)

// connection is one router's control connection.
type connection struct {
	gateway *Gateway
	wire    *transport.Conn
	peer    pki.Peer
	id      ids.Router
	metrics *metricsShard

	// ingress and reporter are nil if the router is only a witness: the
	// controller was not ready, and lacked the state to check its key.
	ingress  *ingress
	reporter *routing.Reporter

	// incarnation and address are those of the Hello.
	incarnation ids.Incarnation
	address     string
	// lifetime ends with the connection.
	lifetime context.Context

	lanes [schedule.ClassCount]schedule.Lane
	// reportLane keeps circuit reports in order.
	reportLane schedule.Lane
	budgets    budgets

	// silentTickCount belongs to the status loop, and so does cursor after the Hello.
	silentTickCount int
	cursor          changeCursor

	// pushMutex guards what was last pushed. It precedes the locks of routing.Network.
	pushMutex     sync.Mutex
	sentConfig    configDigest
	hasSentBlocks bool
}

// ServeConn serves a connection that negotiated protocol.Control, until it ends.
func (g *Gateway) ServeConn(secured *tls.Conn) {
	lifetime, cancel := context.WithCancel(context.Background())
	defer cancel()
	conn := &connection{
		gateway:    g,
		wire:       transport.NewConn(secured, transport.Limits{MaxFrameSize: maxFrameSize, MaxQueueSize: maxQueueSize}),
		lifetime:   lifetime,
		reportLane: schedule.Lane{Ordered: true},
	}
	err := conn.acceptHello(secured)
	if err == nil {
		err = conn.readMessages()
		g.unregister(conn)
	}
	g.logger.Debug("control connection ended", "router", conn.peer.Name, "error", err)
	if errors.Is(err, transport.ErrFrameTooLarge) {
		err = apierror.New(apierror.InvalidArgument, "%v", err)
	}
	if _, coded := errors.AsType[*apierror.Error](err); coded {
		conn.refuse(err)
		conn.discardFrames()
	}
	conn.wire.Close()
}

func (c *connection) refuse(reason error) {
	// checkDuplicate logs its own refusals, at a bounded rate.
	if apierror.CodeOf(reason) != apierror.Conflict {
		c.gateway.logger.Warn("refused a control connection", "router", c.peer.Name, "error", reason)
	}
	c.send(newErrorMessage(0, reason))
	c.wire.CloseAfterFlush(flushTimeout)
}

// discardFrames reads until the connection is closed, because the flush needs the peer's acknowledgments.
func (c *connection) discardFrames() {
	for {
		if _, err := c.wire.ReadFrame(); err != nil {
			return
		}
	}
}

// send ignores errors: a failed send closes the connection, and the reader sees that.
func (c *connection) send(message *wirev1.ControllerMessage) {
	_ = c.wire.SendMessage(nil, protocol.Flow{}, protocol.FlagUrgent, message)
}

func newErrorMessage(requestID uint64, err error) *wirev1.ControllerMessage {
	return &wirev1.ControllerMessage{RequestId: requestID, Body: &wirev1.ControllerMessage_Error{Error: apierror.ToProto(err)}}
}

func (c *connection) acceptHello(secured *tls.Conn) (err error) {
	if c.peer, err = pki.ReadPeer(secured.ConnectionState()); err != nil || c.peer.Role != pki.RoleRouter {
		return apierror.New(apierror.Unauthenticated, "a control connection needs a router certificate")
	}
	g := c.gateway
	c.id, c.metrics = ids.Router(c.peer.ID), g.metrics.selectShard(c.peer.ID)
	timeout := time.AfterFunc(transport.HandshakeTimeout, c.wire.Close)
	frame, err := c.wire.ReadFrame()
	if timeout.Stop(); err != nil {
		return err
	}
	var message wirev1.RouterMessage
	if len(frame.Payload) > maxUnverifiedSize || message.UnmarshalVT(frame.Payload) != nil || message.GetHello() == nil {
		return apierror.New(apierror.InvalidArgument, "the first message must be a Hello of at most %d bytes", maxUnverifiedSize)
	}
	hello := message.GetHello()
	if len(hello.Address) > maxAddressLength || !utf8.ValidString(hello.Address) {
		return apierror.New(apierror.InvalidArgument, "the address is too long or not UTF-8: length=%d limit=%d", len(hello.Address), maxAddressLength)
	}
	if len(hello.Version) > maxVersionLength || !utf8.ValidString(hello.Version) {
		return apierror.New(apierror.InvalidArgument, "the version is too long or not UTF-8: length=%d limit=%d", len(hello.Version), maxVersionLength)
	}
	state := g.authority.ReadState()
	_, err = state.AuthenticateRouter(c.peer)
	if err != nil && state.Status.Ready {
		return err
	}
	isVerified := err == nil
	if isVerified {
		if err := c.checkDuplicate(hello); err != nil {
			return err
		}
	}
	c.incarnation = ids.Incarnation(hello.Incarnation)
	c.address = hello.Address
	c.cursor.index = hello.ChangesIndex
	_, _, c.cursor.sequence = g.changes.listSince(0)
	g.witness.ObserveRouter(c.id, hello.Witness)
	g.network.SetRouters(g.store)
	g.sendStatus([]*connection{c})
	if err := g.register(c, hello, isVerified); err != nil {
		return err
	}
	c.pushBlocks()
	c.pushConfig()
	return nil
}

// register replaces the router's earlier connection, which may have died silently.
func (g *Gateway) register(conn *connection, hello *wirev1.Hello, verified bool) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := g.ctx.Err(); err != nil {
		return err
	}
	g.connections[conn] = struct{}{}
	g.tasks.Add(1)
	if !verified {
		return nil
	}
	reporter, addressChanged := g.network.Connect(conn.id, hello, conn.wire.LastReceived)
	if reporter == nil {
		return nil
	}
	if addressChanged {
		g.invalidateConfigs()
	}
	if g.ingresses[conn.id] == nil {
		g.ingresses[conn.id] = &ingress{id: conn.id}
	}
	router := g.ingresses[conn.id]
	conn.ingress, conn.reporter = router, reporter
	router.mutex.Lock()
	defer router.mutex.Unlock()
	if router.conn != nil {
		router.conn.wire.Close()
	}
	if router.conn = conn; router.table == nil || router.table.Incarnation() != conn.incarnation {
		router.table = circuit.NewTable(conn.id, conn.incarnation)
	}
	return nil
}

func (g *Gateway) unregister(conn *connection) {
	defer g.tasks.Done()
	g.mutex.Lock()
	delete(g.connections, conn)
	g.mutex.Unlock()
	if router := conn.ingress; router != nil {
		conn.reporter.Disconnect()
		router.mutex.Lock()
		defer router.mutex.Unlock()
		if router.conn == conn {
			router.conn = nil
			router.disconnectedAt = clock.ReadProcessClock()
			if g.observer != nil {
				g.observer.ObserveDisconnect(conn.id, router.disconnectedAt.Sub(conn.wire.LastReceived()))
			}
		}
	}
}

// readMessages applies reports itself, so they never wait behind requests.
func (c *connection) readMessages() error {
	for {
		frame, err := c.wire.ReadFrame()
		if err != nil {
			return err
		}
		if frame.Type != protocol.FrameMessage || c.ingress == nil && len(frame.Payload) > maxUnverifiedSize {
			continue
		}
		received := &request{conn: c, arrivedAt: c.wire.LastReceived()}
		if err := received.message.UnmarshalVT(frame.Payload); err != nil {
			return apierror.New(apierror.InvalidArgument, "decode RouterMessage: %v", err)
		}
		if c.ingress == nil {
			received.sendError(apierror.New(apierror.NotReady, "the controller is starting or catching up"))
			continue
		}
		switch body := received.message.Body.(type) {
		case *wirev1.RouterMessage_Heartbeat:
			c.reporter.ReportLoad(body.Heartbeat)
			c.observeEpoch(ids.Epoch(body.Heartbeat.Epoch))
			received.batch = c.wire.ReaderBatch()
			err = received.sendReply(&wirev1.ControllerMessage{})
		case *wirev1.RouterMessage_Devices:
			c.observeDevices(body.Devices)
		case *wirev1.RouterMessage_Links:
			err = c.reporter.ReportLinks(body.Links)
		case *wirev1.RouterMessage_Presence:
			err = c.reporter.ReportPresence(body.Presence)
			if c.gateway.observer != nil {
				c.gateway.observer.ObserveTerminators(c.id, body.Presence)
			}
		case *wirev1.RouterMessage_Witness:
			c.gateway.deliverWitnessReport(c, body.Witness)
		default:
			received.submit(len(frame.Payload))
		}
		if err != nil {
			c.gateway.logger.Warn("ignored part of a report", "router", c.peer.Name, "error", err)
		}
	}
}

// observeDevices holds the ingress's mutex, so that a replaced connection reports nothing more.
func (c *connection) observeDevices(report *wirev1.DeviceReport) {
	if c.gateway.observer == nil {
		return
	}
	c.ingress.mutex.Lock()
	defer c.ingress.mutex.Unlock()
	if c.ingress.conn == c {
		c.gateway.observer.ObserveDevices(c.id, report)
	}
}
