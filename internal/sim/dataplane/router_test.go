package dataplane

import (
	"crypto/ecdh"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/router/machine"
	"github.com/wirrin-logistics/holdfast/internal/router/node"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// routerConnectTimeout bounds a router's TCP connect.
const routerConnectTimeout = 4 * time.Second

// router runs a node.Node as package router does.
type router struct {
	*process
	id          ids.Router
	credentials *pki.Credentials
	exchangeKey *ecdh.PrivateKey
	// disk is nil before the first start, and after the loss of the disk.
	disk *controllers.StateStore
	node *node.Node
	// dialedPeers holds the neighbors for which this start runs maintainLink.
	dialedPeers map[uint32]bool
	// records holds what the checkers have seen of this start.
	records routerRecords
	// rebootCount gives the next start its boot ID.
	rebootCount int
}

// bootClock keeps its boot ID, and the time of the crash, because the disk is encoded only when the next start reads it.
type bootClock struct {
	*process
	bootID     string
	startCount int
}

func (c bootClock) BootID() string { return c.bootID }

func (c bootClock) Now() clock.Instant {
	if c.startCount != c.process.startCount {
		return c.crashedAt
	}
	return c.now
}

func (w *world) addRouter(id int) {
	r := &router{id: ids.Router(id)}
	r.process = w.addProcess(fmt.Sprint("router-", id), (id-1)/2%2, r.startNode)
	r.router = r
	r.credentials = w.credentials.issued[r.name]
	r.exchangeKey = r.credentials.ExchangeKey()
	w.routers = append(w.routers, r)
}

func (r *router) isTransit() bool { return r.id > edgeCount && r.id <= lastTransitID }

func (r *router) startNode(now clock.Instant) {
	if r.disk == nil {
		r.disk = must(controllers.LoadStateStore("", r.credentials))
	}
	r.records = newRouterRecords()
	r.dialedPeers = map[uint32]bool{}
	r.node = node.New(now, node.Options{
		Settings: machine.Settings{
			Self: r.id, Incarnation: ids.Incarnation(r.random.Uint64() | 1), Name: r.name, Address: r.name, ClusterID: r.credentials.ClusterID, ExchangeKey: r.exchangeKey,
			Clock: bootClock{r.process, fmt.Sprint(r.rebootCount), r.startCount}, Random: r.newRandom(), Logger: r.newLogger(), DisableTicketCache: r.isCacheOff, DialRouter: r.dialDirectLink,
			DialProxy: r.dialProxy,
		},
		AfterInput: r.runAfterInput, State: r.disk, Observer: r.observeEvent, HandleConfig: r.handleConfig,
	})
	r.timers = &r.node.Timers
	r.advance = func(now clock.Instant) {
		r.node.RecordLateness(now)
		for r.node.Links.DeliverLocalFrames(now); r.timers.Deadline() <= now; r.node.Links.DeliverLocalFrames(now) {
			r.timers.Advance(now)
		}
	}
	r.accept = r.acceptConnection
	r.handleConfig(r.disk.Config(), true)
	for _, c := range r.controllers {
		r.maintainControl(c, &liveness.Backoff{Min: 200 * time.Millisecond, Max: time.Second})
	}
}

func (r *router) handleConfig(config *wirev1.RouterConfig, _ bool) {
	for _, neighbor := range config.GetPeers() {
		if neighbor.Dial && neighbor.Address != "" && !r.dialedPeers[neighbor.Id] {
			r.dialedPeers[neighbor.Id] = true
			r.maintainLink(r.routers[neighbor.Id-1], &liveness.Backoff{Min: 25 * time.Millisecond, Max: 500 * time.Millisecond})
		}
	}
}

func (r *router) maintainControl(c *controller, backoff *liveness.Backoff) {
	if config := r.disk.Config(); config != nil && r.disk.FindController(ids.Controller(c.credentials.ID)) == nil {
		return
	}
	retry := func(clock.Instant, error) {
		r.runAfter(backoff.Next(r.random), func(clock.Instant) { r.maintainControl(c, backoff) })
	}
	serve := func(now clock.Instant, conn *connection) {
		r.serveControl(now, c, conn, r.node.Pool.Add, backoff, retry)
	}
	dialer{from: r.process, to: c.process, timeout: routerConnectTimeout, handleConnected: serve, handleFailure: retry}.sendSYN(0)
}

// serveControl calls retry when the connection ends.
func (r *router) serveControl(
	now clock.Instant, c *controller, conn *connection, addSession func(clock.Instant, ids.Controller, []byte, protocol.Conn) (*controllers.Session, error),
	backoff *liveness.Backoff, retry func(clock.Instant, error),
) {
	conn.handleClose = retry
	session, err := addSession(now, ids.Controller(c.credentials.ID), c.credentials.Issuer.PublicKey(), conn)
	if err != nil {
		conn.Close()
		return
	}
	conn.handleFrame = func(now clock.Instant, received frame) {
		message := new(wirev1.ControllerMessage)
		check(message.UnmarshalVT(received.payload))
		r.observeControllerMessage(message)
		if err := r.node.Pool.Receive(now, session, message); err != nil {
			r.trace("%s refuses %s: %v", r.name, c.name, err)
			conn.Close()
		} else {
			r.observeStatus(message.GetStatus())
		}
		backoff.Reset()
	}
	conn.handleClose = func(now clock.Instant, cause error) {
		r.node.Pool.Remove(now, session)
		retry(now, cause)
	}
}

func (r *router) maintainLink(neighbor *router, backoff *liveness.Backoff) {
	startedAt := r.now
	retry := func(_ clock.Instant, cause error) {
		if cause == nil && r.now.Sub(startedAt) > protocol.CloseTimeout {
			backoff.Reset()
		}
		r.runAfter(backoff.Next(r.random), func(clock.Instant) { r.maintainLink(neighbor, backoff) })
	}
	serve := func(now clock.Instant, conn *connection) { r.serveLink(now, conn, retry) }
	dialer{from: r.process, to: neighbor.process, timeout: routerConnectTimeout, handleConnected: serve, handleFailure: retry}.sendSYN(0)
}

func (r *router) dialDirectLink(peer ids.Router, _ string) {
	r.counts["direct link attempts"]++
	ignore := func(clock.Instant, error) {}
	serve := func(now clock.Instant, conn *connection) { r.serveLink(now, conn, ignore) }
	dialer{from: r.process, to: r.routers[peer-1].process, timeout: routerConnectTimeout, handleConnected: serve, handleFailure: ignore}.sendSYN(0)
}

// serveLink calls done when the connection ends, with an error if it was refused.
func (r *router) serveLink(now clock.Instant, conn *connection, done func(now clock.Instant, refusal error)) {
	neighbor := conn.peer.owner.router
	added, err := r.node.Links.Add(now, neighbor.id, neighbor.credentials.PublicKey(), conn)
	if err != nil {
		conn.Close()
		done(now, err)
		return
	}
	conn.handleFrame = func(now clock.Instant, received frame) {
		r.node.Links.Receive(now, added, received.kind, received.flags, received.payload)
	}
	conn.handleClose = func(now clock.Instant, _ error) {
		r.node.Links.Remove(now, added)
		done(now, nil)
	}
}

func (r *router) acceptConnection(now clock.Instant, conn *connection) {
	d := conn.peer.owner.device
	if d == nil {
		r.serveLink(now, conn, func(clock.Instant, error) {})
		return
	}
	identity := &wirev1.Device{IdentityId: uint32(d.id), PublicKey: d.credentials.PublicKey(), CertificateExpiryMs: clusterStart.Add(pki.LeafLifetime).UnixMilli()}
	added := must(r.node.Devices.Add(now, identity, d.name, d.name, conn))
	conn.handleFrame = func(now clock.Instant, received frame) {
		r.node.Devices.Receive(now, added, received.kind, received.flags, received.payload)
	}
	conn.handleClose = func(now clock.Instant, cause error) { r.node.Devices.Remove(now, added, errors.Is(cause, errReset)) }
}

// isConnected reports whether both ends hold a connection, and nothing delays it.
func (p *process) isConnected(other *process) bool {
	return p.state == stateRunning && other.state == stateRunning && slices.ContainsFunc(p.connections, func(conn *connection) bool {
		return conn.peer.owner == other && !conn.peer.isClosed && *conn.condition == condition{} && *conn.peer.condition == condition{}
	})
}
