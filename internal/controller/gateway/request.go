package gateway

import (
	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/gateway/schedule"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// request is a router's message on its way through the scheduler.
type request struct {
	conn      *connection
	arrivedAt clock.Instant
	operation operation
	// device and service are set if the message names them.
	device  *wirev1.Device
	service string
	message wirev1.RouterMessage
}

// repair is a request that changes or reads circuit records, other than a dial.
// It passes through the dial lane to the repair lane. So it follows every earlier
// dial and repair, while a later dial, which commutes with it, does not wait for it.
type repair struct {
	*request
	class schedule.Class
	size  int
}

// Run implements schedule.Task.
func (r *repair) Run() {
	r.conn.gateway.scheduler.Submit(&r.conn.repairLane, schedule.Request{
		Task: r.request, Class: r.class, Required: true, Cheap: r.operation == operationRelease, Size: r.size, ArrivedAt: r.arrivedAt,
	})
}

// submit queues r. A repair is never shed, so a full lane blocks the reader instead.
func (r *request) submit(size int) {
	c, scheduler := r.conn, r.conn.gateway.scheduler
	lane, class, isRepair := &c.dialLane, schedule.Dial, false
	switch body := r.message.Body.(type) {
	case *wirev1.RouterMessage_Dial:
		r.operation, r.device, r.service = operationDial, body.Dial.Device, body.Dial.Service
	case *wirev1.RouterMessage_Release:
		r.operation, isRepair = operationRelease, true
	case *wirev1.RouterMessage_Digest:
		r.operation, isRepair = operationDigest, true
	case *wirev1.RouterMessage_Reroute:
		r.operation, class, isRepair = operationReroute, schedule.Reroute, true
	case *wirev1.RouterMessage_Delegate:
		r.operation, class, isRepair = operationDelegate, schedule.Background, true
	case *wirev1.RouterMessage_Login:
		r.operation, r.device, lane, class = operationLogin, body.Login.Device, &c.loginLane, schedule.Login
	case *wirev1.RouterMessage_Lookup:
		r.operation, r.device, lane, class = operationLookup, body.Lookup.Device, &c.lookupLane, schedule.Lookup
	case *wirev1.RouterMessage_Bind:
		r.operation, r.device, r.service, lane, class = operationBind, body.Bind.Device, body.Bind.Service, &c.lookupLane, schedule.Lookup
	case *wirev1.RouterMessage_Renew:
		r.operation, r.device, lane, class = operationRenew, body.Renew.Device, &c.backgroundLane, schedule.Background
	case *wirev1.RouterMessage_Revalidate:
		r.operation, lane, class = operationRevalidate, &c.backgroundLane, schedule.Background
	default:
		r.sendError(apierror.New(apierror.InvalidArgument, "the message type is unknown or out of order"))
		return
	}
	var task schedule.Task = r
	if isRepair {
		scheduler.WaitForRoom(&c.dialLane)
		scheduler.WaitForRoom(&c.repairLane)
		task, class = &repair{r, class, size}, schedule.Dial
	}
	scheduler.Submit(lane, schedule.Request{
		Task: task, Class: class, Required: isRepair, Cheap: class == schedule.Dial,
		Identity: r.device.GetIdentityId(), Size: size, ArrivedAt: r.arrivedAt,
	})
}

// Refuse implements schedule.Task.
func (r *request) Refuse(err error) { r.finish(nil, err) }

// Run implements schedule.Task.
func (r *request) Run() {
	c, authority := r.conn, r.conn.gateway.authority
	switch body := r.message.Body.(type) {
	case *wirev1.RouterMessage_Login:
		state := authority.ReadState()
		reply, err := authority.LoginThroughRouter(&state, c.id, body.Login)
		r.respond(&state, &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Login{Login: reply}}, err)
	case *wirev1.RouterMessage_Lookup:
		r.runLookup(body.Lookup)
	case *wirev1.RouterMessage_Bind:
		state := authority.ReadState()
		reply, err := state.AuthorizeBind(c.id, body.Bind)
		r.respond(&state, &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Bind{Bind: reply}}, err)
	case *wirev1.RouterMessage_Renew:
		state := authority.ReadState()
		reply, err := c.gateway.renewCertificate(&state, c.peer, body.Renew.Device)
		r.respond(&state, &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Renew{Renew: reply}}, err)
	case *wirev1.RouterMessage_Revalidate:
		state := authority.ReadState()
		reply, err := c.gateway.revalidateAccesses(&state, c.id, body.Revalidate)
		r.respond(&state, &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Revalidate{Revalidate: reply}}, err)
	default:
		r.runCircuitRequest()
	}
}

// runCircuitRequest queues its reply under the ingress's mutex, so that a
// Revoke never overtakes the reply that made this controller the owner.
func (r *request) runCircuitRequest() {
	c := r.conn
	c.ingress.mutex.Lock()
	defer c.ingress.mutex.Unlock()
	if c.ingress.conn != c {
		return
	}
	state := c.gateway.authority.ReadState()
	switch body := r.message.Body.(type) {
	case *wirev1.RouterMessage_Dial:
		buffers := dialBufferPool.Get().(*dialBuffers)
		r.respond(&state, &buffers.message, c.openCircuit(&state, body.Dial, buffers))
		dialBufferPool.Put(buffers)
	case *wirev1.RouterMessage_Delegate:
		reply, err := c.adoptCircuits(&state, body.Delegate)
		r.respond(&state, &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Delegate{Delegate: reply}}, err)
	case *wirev1.RouterMessage_Reroute:
		reply, err := c.rerouteCircuits(&state, body.Reroute)
		r.respond(&state, &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Reroute{Reroute: reply}}, err)
	case *wirev1.RouterMessage_Digest:
		reply := &wirev1.DigestReply{Digest: c.ingress.table.ComputeDigest(ids.Epoch(body.Digest.BelowEpoch))}
		r.respond(&state, &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Digest{Digest: reply}}, nil)
	case *wirev1.RouterMessage_Release:
		c.ingress.table.Release(body.Release)
		r.finish(&state, nil)
	}
}

// runLookup waits for min_index on a goroutine of its own, so that it holds no worker.
func (r *request) runLookup(lookup *wirev1.LookupRequest) {
	g := r.conn.gateway
	if g.store.Current().Index() >= lookup.MinIndex || !g.waitingLookups.TryAcquire(1) {
		r.answerLookup(lookup)
		return
	}
	go func() {
		defer g.waitingLookups.Release(1)
		// answerLookup reports STALE_REPLICA itself.
		_, _ = g.authority.WaitForIndex(g.ctx, lookup.MinIndex)
		r.answerLookup(lookup)
	}()
}

func (r *request) answerLookup(lookup *wirev1.LookupRequest) {
	// Views are large, and a full send queue would close the connection.
	if r.conn.wire.QueueSize() > maxQueueSize/2 {
		r.Refuse(schedule.NewOverloadError("the router's send queue is full"))
		return
	}
	authority := r.conn.gateway.authority
	state := authority.ReadState()
	reply, err := authority.LookupWithSession(&state, lookup)
	r.respond(&state, &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Lookup{Lookup: reply}}, err)
}

// respond sends reply, or err if that is not nil.
func (r *request) respond(state *decision.State, reply *wirev1.ControllerMessage, err error) {
	if err == nil {
		reply.RequestId = r.message.RequestId
		r.conn.send(reply)
	}
	r.finish(state, err)
}

// finish sends err, if any, and accounts for r. state is nil if r was shed.
func (r *request) finish(state *decision.State, err error) {
	if err != nil {
		r.sendError(err)
	}
	r.conn.metrics.observe(r.operation, err, r.arrivedAt)
	if state != nil {
		r.conn.gateway.auditDecision(state, r.operation, r.device, r.conn.peer.Name, r.service, err)
	}
}

// sendError drops the error of a message that is not a request.
func (r *request) sendError(err error) {
	if r.message.RequestId != 0 {
		r.conn.send(newErrorMessage(r.message.RequestId, err))
	}
}
