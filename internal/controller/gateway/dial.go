package gateway

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/auth"
	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/gateway/schedule"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// openTimeout is how long a ticket can open its circuit.
	openTimeout = 10 * time.Second
	// warmUpDuration is how long routers take to reconnect to a restarted controller.
	warmUpDuration = 5 * time.Second
)

// dialBuffers holds what a dial would otherwise allocate. A reply that points
// into it must be marshaled before it returns to the pool.
type dialBuffers struct {
	received borrowedDial
	route    routing.Route
	paths    [2]wirev1.Path
	pathList [2]*wirev1.Path
	reply    wirev1.DialReply
	body     wirev1.ControllerMessage_Dial
	message  wirev1.ControllerMessage
	refusal  wirev1.ControllerMessage
}

var dialBufferPool = sync.Pool{New: func() any {
	buffers := &dialBuffers{}
	buffers.pathList = [2]*wirev1.Path{&buffers.paths[0], &buffers.paths[1]}
	buffers.body.Dial, buffers.message.Body = &buffers.reply, &buffers.body
	return buffers
}}

// refusal is a prepared OVERLOADED reply.
type refusal struct {
	err  error
	body wirev1.ControllerMessage_Error
}

// dialRefusals differ in their retry delays.
var dialRefusals = func() (refusals [64]refusal) {
	for i := range refusals {
		refusals[i].err = schedule.NewOverloadError("the controller receives more dials than it can serve")
		refusals[i].body.Error = apierror.ToProto(refusals[i].err)
	}
	return refusals
}()

// tryInlineDial answers payload on the reader's goroutine and without allocating,
// if it is a plain dial that need not wait. Otherwise mustQueue says whether
// payload has already been denied the inline path.
func (c *connection) tryInlineDial(payload []byte) (answered, mustQueue bool) {
	buffers := dialBufferPool.Get().(*dialBuffers)
	defer dialBufferPool.Put(buffers)
	received, arrivedAt := &buffers.received, c.wire.LastReceived()
	if !received.decode(payload) || received.requestID == 0 {
		return false, false
	}
	switch c.gateway.scheduler.AdmitDial(&c.dialLane, received.device.IdentityId, arrivedAt) {
	case schedule.Enqueue:
		return false, true
	case schedule.RunInline:
		c.answerDial(buffers, arrivedAt)
	case schedule.Shed:
		shed := &dialRefusals[rand.N(len(dialRefusals))]
		buffers.refusal.RequestId, buffers.refusal.Body = received.requestID, &shed.body
		_ = c.wire.SendReply(&buffers.refusal)
		c.metrics.observe(operationDial, shed.err, arrivedAt)
	}
	return true, false
}

// answerDial serves buffers.received on the reader's goroutine.
func (c *connection) answerDial(buffers *dialBuffers, arrivedAt clock.Instant) {
	// The reply is queued under the mutex, for the reason given at runCircuitRequest.
	c.ingress.mutex.Lock()
	defer c.ingress.mutex.Unlock()
	if c.ingress.conn != c {
		return
	}
	// The boot clock costs a system call, so the dials that arrived together share one reading.
	var state auth.State
	if readCount := c.wire.ReadCount(); readCount == c.dialReadCount {
		state = c.gateway.authority.ReadStateWithStatus(c.dialStatus)
	} else {
		state = c.gateway.authority.ReadState()
		c.dialStatus, c.dialReadCount = state.Status, readCount
	}
	received, reply := &buffers.received, &buffers.message
	reply.RequestId = received.requestID
	err := c.openCircuit(&state, &received.request, buffers)
	if err != nil {
		reply = newErrorMessage(received.requestID, err)
		c.gateway.auditDecision(&state, operationDial, &received.device, c.peer.Name, received.request.Service, err)
	}
	_ = c.wire.SendReply(reply)
	c.metrics.observe(operationDial, err, arrivedAt)
}

// openCircuit authorizes, routes and records a new circuit, and fills in
// buffers.message. The caller holds the ingress's mutex.
func (c *connection) openCircuit(state *auth.State, dial *wirev1.DialRequest, buffers *dialBuffers) error {
	g := c.gateway
	grant, err := g.authority.AuthorizeDial(state, &c.access, dial)
	if err != nil {
		return err
	}
	service, route := grant.Service, &buffers.route
	if *route, err = c.reporter.FindRoute(state, service, dial); err != nil {
		if g.isWarmingUp() {
			err = state.NewError(apierror.NotReady, "routers are still connecting: %v", err)
		}
		return err
	}
	key := route.TicketKey
	if key == nil {
		return state.NewError(apierror.UnknownKey, "router_id=%d has no usable exchange key", route.Egress)
	}
	opened := circuit.Circuit{
		Sequence: dial.Sequence,
		Epoch:    ids.Epoch(dial.Epoch),
		Access: auth.Access{
			Index: state.Snapshot.Index(), KeyPrefix: grant.Identity.KeyPrefix(), Identity: grant.Identity.ID, Service: service, Host: route.Host,
		},
		Path: route.Primary.Routers(),
	}
	if err := c.ingress.table.Put(&opened, auth.Allowed); err != nil {
		return err
	}
	paths := buffers.pathList[:]
	paths[0].Routers, paths[1].Routers = route.Primary.Routers(), route.Backup.Routers()
	if route.Backup.IsEmpty() {
		paths = paths[:1]
	}
	ticket := wirev1.Ticket{
		ControllerId:       uint32(g.id),
		IngressId:          uint32(c.id),
		IngressIncarnation: uint64(c.ingress.table.Incarnation()),
		Sequence:           dial.Sequence,
		Epoch:              dial.Epoch,
		Index:              opened.Access.Index,
		EgressId:           uint32(route.Egress),
		EgressIncarnation:  uint64(route.EgressIncarnation),
		OpenDeadlineMs:     state.Status.ClusterTime.Add(openTimeout).UnixMilli(),
		Paths:              paths,
		IdentityId:         uint32(grant.Identity.ID),
		IdentityName:       grant.Identity.Name,
		IdentityKeyPrefix:  opened.Access.KeyPrefix,
		ServiceId:          uint32(service),
		HostId:             uint32(route.Host),
		Binding:            uint64(route.Binding),
		RoundTripUs:        route.Primary.RoundTripUs,
		SessionExpiryMs:    grant.CloseAtMs,
	}
	buffers.reply.SealedTicket = key.AppendSealed(buffers.reply.SealedTicket[:0], &ticket)
	return nil
}

// isWarmingUp reports whether missing presence may only be late.
func (g *Gateway) isWarmingUp() bool {
	return clock.ReadProcessClock().Sub(g.startedAt) < warmUpDuration && int(g.ingressCount.Load()) < g.plan.Load().RouterCount()
}
