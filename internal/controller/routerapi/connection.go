package routerapi

import (
	"crypto/sha256"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"golang.org/x/time/rate"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi/schedule"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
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

// Wire is the sending side of a control connection. *transport.Conn is one. No method may block, or retain its message.
type Wire interface {
	SendMessage(batch *transport.Batch, flow protocol.Flow, flags protocol.Flags, message protocol.Message) error
	// QueueSize returns the bytes that wait to be sent.
	QueueSize() int
	LastReceived() clock.Instant
	CloseAfterFlush(timeout time.Duration)
	Close()
}

// source is a router, or a share of the HTTPS clients.
type source struct {
	lanes   schedule.Source
	budgets budgets
}

// Connection is one router's control connection.
type Connection struct {
	gateway  *Gateway
	wire     Wire
	executor Executor
	peer     pki.Peer
	id       ids.Router

	// ingress and reporter are nil if the router is only a witness: the
	// controller was not ready, and lacked the state to check its key.
	ingress  *ingress
	reporter *routing.Reporter

	// hasStatedEpoch is guarded by ingress.mutex. Until it is set, the ingress's table may be of any age.
	hasStatedEpoch bool

	hello   *wirev1.Hello
	history decision.RouterHistory
	// released is closed by Release.
	released chan struct{}

	source

	// silentTickCount belongs to RunTick, and changesIndex to the connection's statusShard after the Hello.
	silentTickCount int
	// changesIndex is the log index up to which the router has been told of revocations.
	changesIndex uint64
	cursor       changeCursor
	// unsentServices holds those up to changesIndex whose statements later statuses must carry.
	unsentServices []ids.Service
	// unsentRemovals holds those up to changesIndex that later statuses must carry.
	unsentRemovals [][]store.Removal
	// permissionsIndex is the log index up to which the router has had, or unsentRemovals holds, the lostPermissions.
	permissionsIndex uint64
	feed             feedSubscriber
	// isReaderBusy says that the reader handles a message, so input may be waiting.
	isReaderBusy atomic.Bool
	// addressDigest is the directory.Index.AddressDigest that the statuses carry.
	addressDigest atomic.Uint64

	// pushMutex guards sentConfig, which is a digest. It precedes the locks of routing.Network.
	pushMutex  sync.Mutex
	sentConfig [sha256.Size]byte
	// heldConfigIndex is Heartbeat.config_index. Up to checkedConfigIndex, a configuration that the router holds is known to equal sentConfig or to be replaced by it.
	heldConfigIndex, checkedConfigIndex atomic.Uint64
	// isConfigStale means that staleConfigs holds the connection, and is guarded by its mutex.
	isConfigStale bool
	// witnessAnswers maps the nonce of each unanswered query to a chan *wirev1.WitnessReport.
	witnessAnswers sync.Map
}

// refuse sends reason to peer, and closes wire.
func (g *Gateway) refuse(wire Wire, peer pki.Peer, reason error) {
	// checkDuplicate logs its own refusals, at a bounded rate.
	if apierror.CodeOf(reason) != apierror.Conflict {
		g.options.Logger.Warn("refused a control connection", "router", peer.Name, "error", reason)
	}
	_ = wire.SendMessage(nil, protocol.Flow{}, protocol.FlagUrgent, newErrorMessage(reason))
	wire.CloseAfterFlush(flushTimeout)
}

// send ignores errors: a failed send closes the connection, and the reader sees that.
func (c *Connection) send(message *wirev1.ControllerMessage) {
	_ = c.wire.SendMessage(nil, protocol.Flow{}, protocol.FlagUrgent, message)
}

func newErrorMessage(err error) *wirev1.ControllerMessage {
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Error{Error: apierror.ToProto(err)}}
}

// Accept serves a router that has proved the key of peer and sent hello. After a nil error the caller
// passes each further message to Receive, and then calls Release.
func (g *Gateway) Accept(peer pki.Peer, hello *wirev1.Hello, wire Wire, executor Executor) (*Connection, error) {
	if len(hello.Address) > maxAddressLength || len(hello.Version) > maxVersionLength || !utf8.ValidString(hello.Address) || !utf8.ValidString(hello.Version) {
		return nil, apierror.New(apierror.InvalidArgument, "the address and the version must be UTF-8: address_length=%d limit=%d, version_length=%d limit=%d",
			len(hello.Address), maxAddressLength, len(hello.Version), maxVersionLength)
	}
	state := g.ReadState()
	_, err := state.AuthenticateRouter(peer)
	if err != nil && state.Status.Ready {
		return nil, err
	}
	isVerified := err == nil
	c := &Connection{
		gateway: g, wire: wire, executor: executor, peer: peer, id: ids.Router(peer.ID),
		hello: hello, released: make(chan struct{}),
		history:      decision.RouterHistory{HeardIndex: hello.ChangesIndex, ConnectedIndex: state.Snapshot.Index()},
		changesIndex: hello.ChangesIndex, permissionsIndex: hello.ChangesIndex,
		feed: feedSubscriber{heardIndex: hello.Feed.GetIndex()},
	}
	c.lanes.ID, c.cursor = uint64(peer.ID), c.selectChangeLog().newCursor()
	g.options.Witness.ObserveRouter(c.id, hello.Witness)
	g.network.UpdatePlan(state.Snapshot)
	c.addressDigest.Store(g.network.Directory().AddressDigest())
	g.sendStatus([]*Connection{c})
	if err := g.register(c, isVerified); err != nil {
		return nil, err
	}
	g.pushBlocks(c)
	c.pushConfig()
	return c, nil
}

// register replaces the router's earlier connection, which may have died silently.
func (g *Gateway) register(conn *Connection, isVerified bool) error {
	router, err := g.lockIngress(conn.id, isVerified)
	if err != nil {
		return err
	}
	if router != nil {
		conn.attachIngress(router)
		router.mutex.Unlock()
	}
	// The shard's mutex publishes what attachIngress has set. Close may have listed the connections before this.
	if g.findShard(conn.id).addConnection(conn); g.ctx.Err() != nil {
		conn.wire.Close()
	}
	return nil
}

// lockIngress counts a connection as a task. If isVerified, it returns the router's ingress with its mutex held.
func (g *Gateway) lockIngress(id ids.Router, isVerified bool) (*ingress, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := g.ctx.Err(); err != nil {
		return nil, err
	}
	if g.tasks.Add(1); !isVerified {
		return nil, nil //nolint:nilnil // A witness has no ingress.
	}
	if !g.ingresses.Has(id) {
		g.ingresses.Set(id, &ingress{id: id, table: circuit.NewTable(id, 0), duplicateLog: rate.Sometimes{Interval: routing.DuplicateRetention}})
	}
	router := g.ingresses.Get(id)
	router.mutex.Lock()
	return router, nil
}

// attachIngress requires router.mutex, and not that of the gateway, because thousands of connections may wait for the network's.
func (c *Connection) attachIngress(router *ingress) {
	g := c.gateway
	reporter, addressChanged := g.network.Connect(c.id, c.hello, c.wire.LastReceived)
	if reporter == nil {
		return
	}
	if addressChanged {
		g.staleConfigs.addMovedTransit(c.id)
	}
	c.ingress, c.reporter = router, reporter
	if previous := router.conn.Swap(c); previous != nil {
		previous.wire.Close()
	}
	if incarnation := ids.Incarnation(c.hello.Incarnation); router.table.Incarnation() != incarnation {
		g.auditLostCircuits(router)
		router.table = circuit.NewTable(c.id, incarnation)
	}
}

// Release follows the end of the connection.
func (c *Connection) Release() {
	g := c.gateway
	close(c.released)
	defer g.tasks.Done()
	g.findShard(c.id).removeConnection(c)
	if router := c.ingress; router != nil {
		c.reporter.Disconnect()
		router.mutex.Lock()
		defer router.mutex.Unlock()
		if router.conn.CompareAndSwap(c, nil) {
			router.disconnectedAt = g.options.ReadClock()
			g.options.Observer.ObserveDisconnect(c.id, router.disconnectedAt.Sub(c.wire.LastReceived()))
		}
	}
}

// Receive handles one encoded RouterMessage, which it does not retain. It applies reports itself, so they
// never wait behind requests. batch may be nil. After an error the caller must end the connection.
func (c *Connection) Receive(payload []byte, batch *transport.Batch) (err error) {
	if c.ingress == nil && len(payload) > maxUnverifiedSize {
		return nil
	}
	received := &Request{conn: c, arrivedAt: c.wire.LastReceived(), batch: batch, size: len(payload)}
	if c.ingress != nil && len(payload) > maxEagerReportSize && isCircuitReport(payload) {
		received.submitReport(payload)
		return nil
	}
	if err := received.message.UnmarshalVT(payload); err != nil {
		return apierror.New(apierror.InvalidArgument, "decode RouterMessage: %v", err)
	}
	if c.ingress == nil {
		received.batch = nil
		received.sendError(apierror.New(apierror.NotReady, "the controller is starting or catching up"))
		return nil
	}
	switch body := received.message.Body.(type) {
	case *wirev1.RouterMessage_Heartbeat:
		c.reporter.ReportLoad(body.Heartbeat)
		c.observeConfigIndex(body.Heartbeat.ConfigIndex)
		c.observeEpoch(ids.Epoch(body.Heartbeat.Epoch))
		err = received.sendReply(&wirev1.ControllerMessage{})
	case *wirev1.RouterMessage_ReadIndex:
		received.answerReadIndex()
	case *wirev1.RouterMessage_Devices:
		c.observeDevices(body.Devices)
	case *wirev1.RouterMessage_Links:
		err = c.reporter.ReportLinks(body.Links)
	case *wirev1.RouterMessage_Presence:
		err = c.reporter.ReportPresence(body.Presence)
		c.gateway.options.Observer.ObserveTerminators(c.id, body.Presence)
	case *wirev1.RouterMessage_Subscription:
		c.selectChangeLog().subscribe(&c.cursor, body.Subscription)
	case *wirev1.RouterMessage_Witness:
		if answer, isAwaited := c.witnessAnswers.LoadAndDelete(body.Witness.GetNonce()); isAwaited {
			answer.(chan *wirev1.WitnessReport) <- body.Witness
		}
	default:
		received.submit()
	}
	if err != nil {
		c.gateway.options.Logger.Warn("ignored part of a report", "router", c.peer.Name, "error", err)
	}
	return nil
}

// observeDevices holds the ingress's mutex, so that a replaced connection reports nothing more.
func (c *Connection) observeDevices(report *wirev1.DeviceReport) {
	c.ingress.mutex.Lock()
	defer c.ingress.mutex.Unlock()
	if c.ingress.conn.Load() == c {
		c.gateway.options.Observer.ObserveDevices(c.id, report)
	}
}
