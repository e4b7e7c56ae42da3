package bench

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/token"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	circuitEpoch = 1
	// These two intervals are those of the real router.
	releaseInterval   = 500 * time.Millisecond
	heartbeatInterval = time.Second
)

var connectionLimits = wire.Limits{MaxFrameSize: 16 << 20, MaxQueueSize: 64 << 20}

// replyHandler receives a reply and its error, or a nil reply if the connection ended.
type replyHandler func(reply *wirev1.ControllerMessage, err error)

// router speaks the control protocol for one router of the plan, and forwards no data.
type router struct {
	fleet       *fleet
	node        *plan.Node
	credentials *pki.Credentials
	ticketKey   *token.TicketKey
	peers       []*router
	devices     []*device
	conn        *wire.Conn

	// mutex precedes the lock of conn.
	mutex         sync.Mutex
	lastRequestID uint64
	// pending is nil once the connection has ended.
	pending      map[uint64]replyHandler
	lastSequence uint64
	// circuits holds the live sequences, oldest first. Those beyond circuitTarget are released.
	circuits      []uint64
	circuitTarget int
}

func (r *router) id() uint32          { return r.node.ObjectID }
func (r *router) incarnation() uint64 { return wire.HashCircuit(uint64(r.id()), 0) }

func (r *router) connect(ctx context.Context, address string) error {
	transport, err := wire.DialTLS(ctx, wire.TCP{}, address, r.credentials.ClientTLS(wire.ProtocolControl, pki.RoleController))
	if err != nil {
		return err
	}
	r.conn, r.pending = wire.NewConn(transport, connectionLimits), map[uint64]replyHandler{}
	r.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Hello{Hello: &wirev1.Hello{Incarnation: r.incarnation(), Address: r.node.Name + ".invalid:1"}}})
	ended := make(chan struct{})
	r.fleet.tasks.Go(func() {
		defer close(ended)
		r.readMessages()
	})
	r.fleet.tasks.Go(func() { r.runTimers(ended) })
	return nil
}

// send ignores errors, because they end the connection and fail its requests.
func (r *router) send(message *wirev1.RouterMessage) { _ = r.conn.SendMessage(message) }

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
		if err := r.conn.ReadMessage(message); err != nil {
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
	timer := time.NewTimer(time.Duration(r.incarnation() % uint64(releaseInterval)))
	defer timer.Stop()
	for tick := time.Duration(0); ; tick += releaseInterval {
		select {
		case <-ended:
			return
		case <-timer.C:
		}
		timer.Reset(releaseInterval)
		r.mutex.Lock()
		r.releaseOldestCircuits()
		r.mutex.Unlock()
		if tick%heartbeatInterval == 0 {
			r.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Heartbeat{Heartbeat: &wirev1.Heartbeat{}}})
		}
	}
}

// releaseOldestCircuits closes circuits at the rate at which they open. The caller holds mutex.
func (r *router) releaseOldestCircuits() {
	excessCount := max(0, len(r.circuits)-r.circuitTarget)
	for batch := range slices.Chunk(r.circuits[:excessCount], 4096) {
		entries, release := make([]wirev1.CircuitEpoch, len(batch)), &wirev1.Release{Circuits: make([]*wirev1.CircuitEpoch, len(batch))}
		for i, sequence := range batch {
			entries[i].Sequence, entries[i].Epoch, release.Circuits[i] = sequence, circuitEpoch, &entries[i]
		}
		r.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Release{Release: release}})
	}
	r.circuits = r.circuits[excessCount:]
}

func (r *router) allocateSequence() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastSequence++
	return r.lastSequence
}

func (r *router) addCircuit(sequence uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.circuits = append(r.circuits, sequence)
}

// verifyDigest checks that the controller records exactly the live circuits. No dial may be in flight.
func (r *router) verifyDigest(ctx context.Context) error {
	r.mutex.Lock()
	r.releaseOldestCircuits()
	var expected uint64
	for _, sequence := range r.circuits {
		expected += wire.HashCircuit(sequence, circuitEpoch)
	}
	r.mutex.Unlock()
	reply, err := r.call(ctx, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Digest{Digest: &wirev1.DigestRequest{BelowEpoch: circuitEpoch + 1}}})
	if digest := reply.GetDigest().GetDigest(); err == nil && digest != expected {
		return fmt.Errorf("%w: router %s has digest=%x, expected %x", errWrongAnswer, r.node.Name, digest, expected)
	}
	return err
}
