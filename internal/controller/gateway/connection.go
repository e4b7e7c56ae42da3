package gateway

import (
	"crypto/tls"
	"errors"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/gateway/schedule"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	maxFrameSize = 4 << 20
	maxQueueSize = 4 << 20
	// maxUnverifiedSize bounds what is decoded for a peer whose key is not committed.
	maxUnverifiedSize = 4 << 10
	maxAddressLength  = 512
	// flushTimeout is how long a refused peer has to receive the reason.
	flushTimeout = time.Second
)

// ingress holds what outlives one control connection of a router.
type ingress struct {
	id ids.Router

	// A decision reads its decision.State and records its circuit under one hold of
	// mutex, so a sweep either sees the record or preceded that state.
	mutex sync.Mutex
	table *circuit.Table
	// conn is nil while the router is disconnected.
	conn           *connection
	disconnectedAt clock.Instant
}

// connection is one router's control connection.
type connection struct {
	gateway *Gateway
	wire    *wire.Conn
	peer    pki.Peer
	id      ids.Router
	metrics *metricsShard

	// ingress and reporter are nil if the router is only a witness: the
	// controller was not ready, and lacked the state to check its key.
	ingress  *ingress
	reporter *routing.Reporter

	dialLane, repairLane, loginLane, lookupLane, backgroundLane schedule.Lane

	// silentTickCount belongs to the status loop.
	silentTickCount int

	// configMutex precedes the locks of routing.Network.
	configMutex sync.Mutex
	sentConfig  configDigest
}

// ServeConn serves a connection that negotiated wire.ProtocolControl, until it ends.
func (g *Gateway) ServeConn(transport *tls.Conn) {
	conn := &connection{
		gateway:    g,
		wire:       wire.NewConn(transport, wire.Limits{MaxFrameSize: maxFrameSize, MaxQueueSize: maxQueueSize}),
		dialLane:   schedule.Lane{Ordered: true},
		repairLane: schedule.Lane{Ordered: true},
	}
	err := conn.acceptHello(transport)
	if err == nil {
		err = conn.readMessages()
		g.unregister(conn)
	}
	g.logger.Debug("control connection ended", "router", conn.peer.Name, "error", err)
	if errors.Is(err, wire.ErrFrameTooLarge) {
		err = apierror.New(apierror.InvalidArgument, "%v", err)
	}
	if _, coded := errors.AsType[*apierror.Error](err); coded {
		conn.refuse(err)
	} else {
		conn.wire.Close()
	}
}

func (c *connection) refuse(reason error) {
	c.gateway.logger.Warn("refused a control connection", "router", c.peer.Name, "error", reason)
	c.send(newErrorMessage(0, reason))
	c.wire.CloseAfterFlush(flushTimeout)
}

// send ignores errors: a failed send closes the connection, and the reader sees that.
func (c *connection) send(message *wirev1.ControllerMessage) { _ = c.wire.SendMessage(message) }

func newErrorMessage(requestID uint64, err error) *wirev1.ControllerMessage {
	return &wirev1.ControllerMessage{RequestId: requestID, Body: &wirev1.ControllerMessage_Error{Error: apierror.ToProto(err)}}
}

func (c *connection) acceptHello(transport *tls.Conn) (err error) {
	if c.peer, err = pki.ReadPeer(transport.ConnectionState()); err != nil || c.peer.Role != pki.RoleRouter {
		return apierror.New(apierror.Unauthenticated, "a control connection needs a router certificate")
	}
	g := c.gateway
	c.id, c.metrics = ids.Router(c.peer.ID), g.metrics.selectShard(c.peer.ID)
	timeout := time.AfterFunc(wire.HandshakeTimeout, c.wire.Close)
	_, payload, err := c.wire.ReadFrame()
	if timeout.Stop(); err != nil {
		return err
	}
	var message wirev1.RouterMessage
	if len(payload) > maxUnverifiedSize || message.UnmarshalVT(payload) != nil || message.GetHello() == nil {
		return apierror.New(apierror.InvalidArgument, "the first message must be a Hello of at most %d bytes", maxUnverifiedSize)
	}
	hello := message.GetHello()
	if len(hello.Address) > maxAddressLength || !utf8.ValidString(hello.Address) {
		return apierror.New(apierror.InvalidArgument, "the address is too long or not UTF-8: length=%d limit=%d", len(hello.Address), maxAddressLength)
	}
	state := g.authority.ReadState()
	if _, err = state.AuthenticateRouter(c.peer); err != nil && state.Status.Ready {
		return err
	}
	g.witness.ObserveRouter(c.id, hello.Witness)
	g.network.SetRouters(g.store)
	c.send(g.buildStatus(&state))
	if err := g.register(c, hello, err == nil); err != nil {
		return err
	}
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
	incarnation := ids.Incarnation(hello.Incarnation)
	reporter, addressChanged := g.network.Connect(conn.id, incarnation, hello.Address)
	if reporter == nil {
		return nil
	}
	if addressChanged {
		g.invalidateConfigs()
	}
	if g.ingresses[conn.id] == nil {
		g.ingresses[conn.id] = &ingress{id: conn.id}
		g.ingressCount.Add(1)
	}
	router := g.ingresses[conn.id]
	conn.ingress, conn.reporter = router, reporter
	router.mutex.Lock()
	defer router.mutex.Unlock()
	if router.conn != nil {
		router.conn.wire.Close()
	}
	if router.conn = conn; router.table == nil || router.table.Incarnation() != incarnation {
		router.table = circuit.NewTable(conn.id, incarnation)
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
			router.conn, router.disconnectedAt = nil, clock.ReadProcessClock()
		}
	}
}

// readMessages applies reports itself, so they never wait behind requests.
func (c *connection) readMessages() error {
	for {
		frameType, payload, err := c.wire.ReadFrame()
		if err != nil {
			return err
		}
		if frameType != wire.FrameMessage || c.ingress == nil && len(payload) > maxUnverifiedSize {
			continue
		}
		received := &request{conn: c, arrivedAt: c.wire.LastReceived()}
		if err := received.message.UnmarshalVT(payload); err != nil {
			return apierror.New(apierror.InvalidArgument, "decode RouterMessage: %v", err)
		}
		if c.ingress == nil {
			received.sendError(apierror.New(apierror.NotReady, "the controller is starting or catching up"))
			continue
		}
		switch body := received.message.Body.(type) {
		case *wirev1.RouterMessage_Heartbeat:
			c.reporter.ReportLoad(body.Heartbeat)
			if requestID := received.message.RequestId; requestID != 0 {
				_ = c.wire.SendMessage(&wirev1.ControllerMessage{RequestId: requestID})
			}
		case *wirev1.RouterMessage_Links:
			err = c.reporter.ReportLinks(body.Links)
		case *wirev1.RouterMessage_Presence:
			err = c.reporter.ReportPresence(body.Presence)
		case *wirev1.RouterMessage_Witness:
			c.gateway.deliverWitnessReport(c, body.Witness)
		default:
			received.submit(len(payload))
		}
		if err != nil {
			c.gateway.logger.Warn("ignored part of a report", "router", c.peer.Name, "error", err)
		}
	}
}
