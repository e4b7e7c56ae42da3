package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

var connectionLimits = transport.Limits{MaxFrameSize: 16 << 20, MaxQueueSize: 64 << 20}

// replyHandler receives a reply and its error, or a nil reply if the connection ended.
type replyHandler func(reply *wirev1.ControllerMessage, err error)

// router speaks the control protocol for one router of the plan, and forwards no data.
type router struct {
	fleet       *fleet
	node        *plan.Node
	credentials *pki.Credentials
	passKey     *token.PassKey
	peers       []*router
	// devices holds indexes into the fleet's.
	devices []int32
	conn    *transport.Conn

	// reportMutex keeps reports in the order of their digests. It precedes mutex, which precedes the lock of conn.
	reportMutex   sync.Mutex
	mutex         sync.Mutex
	lastRequestID uint64
	// pending is nil once the connection has ended.
	pending map[uint64]replyHandler
	// changedDevices have a session that the controller's presence lacks.
	changedDevices []*device
	// load is the controller's level for logins.
	load   overload.Limit
	random *rand.Rand
	circuitLedger
	reportQueue
}

func (r *router) id() uint32          { return r.node.ObjectID }
func (r *router) incarnation() uint64 { return protocol.HashCircuit(uint64(r.id())) }

func (r *router) connect(ctx context.Context, address string) error {
	secured, err := transport.DialTLS(ctx, transport.TCP{}, address, r.credentials.ClientTLS(protocol.Control, pki.RoleController))
	if err != nil {
		return err
	}
	r.conn, r.pending = transport.NewConn(secured, connectionLimits), map[uint64]replyHandler{}
	hello := &wirev1.Hello{Incarnation: r.incarnation(), Address: r.node.Name + ".invalid:1", Feed: r.fleet.subscription}
	r.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Hello{Hello: hello}})
	r.random = rand.New(rand.NewPCG(r.incarnation(), 0))
	r.windowOpened = make(chan struct{}, 1)
	ended := make(chan struct{})
	r.fleet.tasks.Go(func() {
		defer close(ended)
		r.readMessages()
	})
	r.fleet.tasks.Go(func() { r.runTimers(ended) })
	return nil
}

// send ignores errors, because they end the connection and fail its requests.
func (r *router) send(message *wirev1.RouterMessage) {
	flags := protocol.FlagUrgent
	switch message.Body.(type) {
	case *wirev1.RouterMessage_Circuits, *wirev1.RouterMessage_Revalidate, *wirev1.RouterMessage_Devices,
		*wirev1.RouterMessage_Tickets, *wirev1.RouterMessage_Routes, *wirev1.RouterMessage_Confirm:
		// A real router sends its own batches in the data class.
		flags = 0
	}
	_ = r.conn.SendMessage(nil, protocol.Flow{}, flags, message)
}

func (r *router) startRequest(message *wirev1.RouterMessage, handle replyHandler) {
	r.mutex.Lock()
	connected := r.pending != nil
	if connected {
		r.lastRequestID++
		message.RequestId, r.pending[r.lastRequestID] = r.lastRequestID, handle
	}
	r.mutex.Unlock()
	if connected {
		r.send(message)
	} else {
		handle(nil, r.newDisconnectError(net.ErrClosed))
	}
}

// admitLogin returns the refusal of a login that the controller's level does not admit. A real router would first let it wait.
func (r *router) admitLogin() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := clock.ReadProcessClock()
	if r.load.NextAllowedAt(now) > now {
		return apierror.Overloaded
	}
	r.load.Take(now)
	return nil
}

// A controller must shed overload without dropping connections.
func (r *router) newDisconnectError(cause error) error {
	return fmt.Errorf("%w: the connection of router %s ended: %w", errWrongAnswer, r.node.Name, cause)
}

// call is for set-up. It repeats a request that was shed.
func (r *router) call(ctx context.Context, message *wirev1.RouterMessage) (*wirev1.ControllerMessage, error) {
	for {
		var reply *wirev1.ControllerMessage
		result := make(chan error, 1)
		r.startRequest(message, func(received *wirev1.ControllerMessage, err error) {
			reply = received
			result <- err
		})
		select {
		case err := <-result:
			if apierror.CodeOf(err) != apierror.Overloaded {
				return reply, err
			}
			time.Sleep(time.Duration(reply.GetError().RetryAfterMs) * time.Millisecond)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (r *router) readMessages() {
	var statusAt clock.Instant
	for {
		message := &wirev1.ControllerMessage{}
		frame, err := r.conn.ReadFrame()
		if err == nil {
			err = frame.DecodeMessage(message)
		}
		if err != nil {
			r.failPending(err)
			return
		}
		if status := message.GetStatus(); status != nil {
			r.fleet.observeStatus(status, statusAt, r.conn.LastReceived())
			statusAt = r.conn.LastReceived()
		}
		if message.GetRevoke() != nil {
			r.failPending(fmt.Errorf("authorized circuits were revoked: %v", message.GetRevoke()))
			return
		}
		r.mutex.Lock()
		if message.Load != nil {
			r.load.Update(clock.ReadProcessClock(), message.Load, r.random)
		}
		handle := r.pending[message.RequestId]
		delete(r.pending, message.RequestId)
		r.mutex.Unlock()
		if handle != nil {
			handle(message, apierror.FromProto(message.GetError()))
		}
	}
}

func (r *router) failPending(cause error) {
	r.conn.Close()
	r.mutex.Lock()
	pending := r.pending
	r.pending = nil
	r.mutex.Unlock()
	for _, handle := range pending {
		handle(nil, r.newDisconnectError(cause))
	}
}

func (r *router) runTimers(ended <-chan struct{}) {
	// The offset spreads the routers over the interval, as their start times would.
	dueAt := clock.ReadProcessClock().Add(time.Duration(r.incarnation() % uint64(protocol.ReportInterval)))
	heartbeatAt, timer := dueAt, time.NewTimer(dueAt.Sub(clock.ReadProcessClock()))
	defer timer.Stop()
	for {
		select {
		case <-ended:
			return
		case <-r.windowOpened:
			r.sendReports()
			continue
		case <-timer.C:
		}
		r.queueReports(dueAt)
		r.sendReports()
		if dueAt >= heartbeatAt {
			heartbeatAt = heartbeatAt.Add(protocol.HeartbeatInterval)
			r.sendChangedDevices()
			r.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Heartbeat{Heartbeat: &wirev1.Heartbeat{Epoch: circuitEpoch}}})
		}
		// A real router also reports with each heartbeat.
		dueAt = min(dueAt.Add(protocol.ReportInterval), heartbeatAt)
		timer.Reset(dueAt.Sub(clock.ReadProcessClock()))
	}
}
