package gateway

import (
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/gateway/schedule"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxInlineSize bounds a request that its connection's reader may answer itself.
	maxInlineSize = 16 << 10
	// maxUrgentReplySize bounds a reply in the signaling class. Larger ones share the connection by identity.
	maxUrgentReplySize = 8 << 10
	// maxWaitingSessions bounds a ConfirmRequest that is treated as a login, not as background work.
	maxWaitingSessions = 16
)

// Executor decides when and where the requests of a connection run.
type Executor interface {
	// Submit calls request.Run, now or later.
	Submit(request *Request)
	// RunAtIndex calls run when the store reaches index, or after at most decision.IndexWaitTimeout.
	RunAtIndex(index uint64, run func())
}

// Request is a router's message on its way through an Executor.
type Request struct {
	conn      *Connection
	arrivedAt clock.Instant
	operation operation
	handling  handling
	// size is that of the encoded message.
	size int
	// The next four fields are set if the message has them.
	device   *wirev1.Device
	service  string
	token    string
	minIndex uint64
	// batch belongs to the reader or worker that runs the request. It is nil on any other goroutine.
	batch   *transport.Batch
	message wirev1.RouterMessage
	// undecoded is nil unless Run has yet to decode message.
	undecoded []byte
}

// handling says how the scheduler treats an operation.
type handling struct {
	// name is used in metrics and audit events.
	name  string
	class schedule.Class
	// isRequired marks a router's own batch. It never expires, because the router limits how many are unanswered.
	isRequired bool
	// isCheap marks an operation that costs less than its handoff to a worker.
	isCheap bool
	budget  budgetKind
}

var handlings = [operationCount]handling{
	operationLogin:      {name: "login", class: schedule.Login, budget: loginBudget},
	operationLookup:     {name: "lookup", class: schedule.Lookup, budget: lookupBudget, isCheap: true},
	operationDial:       {name: "dial", class: schedule.Dial, budget: dialBudget, isCheap: true},
	operationBind:       {name: "bind", class: schedule.Login, budget: bindBudget},
	operationRenew:      {name: "renew", class: schedule.Background, budget: loginBudget},
	operationKeys:       {name: "keys", class: schedule.Login},
	operationPath:       {name: "path", class: schedule.Dial, budget: dialBudget},
	operationConfirm:    {name: "confirm", class: schedule.Login, isRequired: true},
	operationRoutes:     {name: "routes", class: schedule.Reroute, isRequired: true},
	operationTickets:    {name: "tickets", class: schedule.Background, isRequired: true},
	operationReport:     {name: "report", class: schedule.Background, isRequired: true, isCheap: true},
	operationRevalidate: {name: "revalidate", class: schedule.Background, isRequired: true, isCheap: true},
	operationBlocks:     {name: "blocks", class: schedule.Reroute, isRequired: true},
}

// describe sets the fields that depend on the message's type. It returns false for an unknown type.
func (r *Request) describe() bool {
	switch body := r.message.Body.(type) {
	case *wirev1.RouterMessage_Login:
		r.operation, r.device, r.minIndex = operationLogin, body.Login.Device, body.Login.MinIndex
	case *wirev1.RouterMessage_Lookup:
		r.operation, r.device, r.minIndex = operationLookup, body.Lookup.Device, body.Lookup.MinIndex
		r.token = body.Lookup.Token
	case *wirev1.RouterMessage_Dial:
		r.operation, r.device, r.minIndex = operationDial, body.Dial.Device, body.Dial.MinIndex
		r.service, r.token = body.Dial.Service, body.Dial.Token
	case *wirev1.RouterMessage_Bind:
		r.operation, r.device, r.minIndex = operationBind, body.Bind.Device, body.Bind.MinIndex
		r.service, r.token = body.Bind.Service, body.Bind.Token
	case *wirev1.RouterMessage_Renew:
		r.operation, r.device, r.token = operationRenew, body.Renew.Device, body.Renew.Token
	case *wirev1.RouterMessage_Path:
		r.operation, r.device = operationPath, body.Path.Device
	case *wirev1.RouterMessage_Keys:
		r.operation = operationKeys
	case *wirev1.RouterMessage_Confirm:
		r.operation = operationConfirm
	case *wirev1.RouterMessage_Routes:
		r.operation = operationRoutes
	case *wirev1.RouterMessage_Tickets:
		r.operation = operationTickets
	case *wirev1.RouterMessage_Circuits:
		r.operation = operationReport
	case *wirev1.RouterMessage_Revalidate:
		r.operation = operationRevalidate
	case *wirev1.RouterMessage_Blocks:
		r.operation = operationBlocks
	default:
		return false
	}
	return true
}

// Class returns the class in which the request is scheduled.
func (r *Request) Class() schedule.Class { return r.handling.class }

// submit refuses r, or passes it to the connection's Executor.
func (r *Request) submit(size int) {
	c := r.conn
	if !r.describe() {
		r.sendError(apierror.New(apierror.InvalidArgument, "the message type is unknown or out of order"))
		return
	}
	rule := handlings[r.operation]
	if len(r.message.GetConfirm().GetSessions()) > maxWaitingSessions {
		rule.class = schedule.Background
	}
	if r.message.GetRevalidate().GetIsAwaited() {
		rule.class = schedule.Dial
	}
	if r.message.GetLookup().GetDirectory() {
		// A directory may need a check of every router.
		rule.isCheap = false
	}
	if rule.budget != noBudget {
		if err := c.budgets.admit(r.device.GetIdentityId(), rule.budget, r.arrivedAt); err != nil {
			r.finish(nil, nil, err)
			return
		}
	}
	r.handling, r.size = rule, size
	c.executor.Submit(r)
}

// Run is as in schedule.Task. A controller that is behind may allow a request, but it repeats
// a denial once it has caught up, or answers STALE_REPLICA.
func (r *Request) Run(batch *transport.Batch, refusal error) {
	if r.batch = batch; refusal != nil {
		r.finish(nil, nil, refusal)
		return
	}
	if r.undecoded != nil && !r.decodeReport() {
		return
	}
	g := r.conn.gateway
	state := g.ReadState()
	reply, err := r.decide(&state)
	floor := g.computeIndexFloor(err, r.minIndex, r.token)
	if len(reply.GetRevalidate().GetDenied()) > 0 {
		_, floor = g.options.Witness.ReadProgress()
	}
	if state.Snapshot.Index() >= floor {
		r.finish(&state, reply, err)
		return
	}
	r.batch = nil
	r.conn.executor.RunAtIndex(floor, func() { r.finishAtIndex(floor) })
}

func (r *Request) finishAtIndex(floor uint64) {
	state := r.conn.gateway.ReadState()
	err := decision.CheckIndex(state.Snapshot, floor)
	var reply *wirev1.ControllerMessage
	// An egress judges a verdict by its index, and needs one even from a controller that stays behind.
	if err == nil || r.operation == operationRevalidate {
		reply, err = r.decide(&state)
	}
	r.finish(&state, reply, err)
}

// computeIndexFloor returns the least index at which err may be the answer: that of everything
// which the requester or this controller knows to be committed. It is 0 unless later state could
// change the answer.
func (g *Gateway) computeIndexFloor(err error, minIndex uint64, sessionToken string) uint64 {
	switch apierror.CodeOf(err) {
	case apierror.PermissionDenied, apierror.Unauthenticated, apierror.UnknownKey, apierror.NoTerminator, apierror.StaleReplica:
	default:
		return 0
	}
	_, commitIndex := g.options.Witness.ReadProgress()
	floor := max(minIndex, commitIndex)
	if sessionToken != "" {
		// A forged index only delays its bearer's own denial.
		session, _ := token.ParseSession(sessionToken)
		floor = max(floor, session.Index)
	}
	return floor
}

// finish sends reply, or err if that is not nil, and accounts for r. state is nil if r was shed.
func (r *Request) finish(state *decision.State, reply *wirev1.ControllerMessage, err error) {
	c := r.conn
	if state != nil {
		err = state.AddIndex(err)
		if id := ids.Service(r.message.GetDial().GetServiceId()); id != 0 && err != nil {
			r.service = state.Snapshot.FormatServiceName(id)
		}
		c.gateway.auditDecision(state, r.operation, r.device, c.peer.Name, r.service, err)
	}
	if err == nil {
		err = r.sendReply(reply)
	}
	if err != nil {
		r.sendError(err)
	}
	c.gateway.metrics.observe(r.operation, err, c.gateway.options.ReadClock().Sub(r.arrivedAt))
}

// sendReply refuses a large reply while the connection has a backlog, because a full queue would close it.
func (r *Request) sendReply(reply *wirev1.ControllerMessage) error {
	c, identity := r.conn, r.device.GetIdentityId()
	if reply.RequestId = r.message.RequestId; reply.RequestId == 0 {
		return nil
	}
	reply.Load = r.findLoad()
	size := reply.SizeVT()
	switch {
	case size <= maxUrgentReplySize:
		_ = c.wire.SendMessage(r.batch, protocol.Flow{}, protocol.FlagUrgent, reply)
		return nil
	case size > maxFrameSize:
		return apierror.New(apierror.InvalidArgument, "the reply is too large: size=%d limit=%d", size, maxFrameSize)
	case r.operation != operationReport && c.wire.QueueSize() > maxReplyBacklog:
		return schedule.NewOverloadError("the send queue to router %q exceeds limit=%d bytes", c.peer.Name, maxReplyBacklog)
	case identity != 0:
		c.budgets.chargeReply(identity, size, c.gateway.options.ReadClock())
	}
	_ = c.wire.SendMessage(r.batch, protocol.Flow{Ingress: c.id, Identity: ids.Identity(identity)}, 0, reply)
	return nil
}

// sendError drops the error of a message that is not a request.
func (r *Request) sendError(err error) {
	if r.message.RequestId != 0 {
		message := newErrorMessage(r.message.RequestId, err)
		message.Load = r.findLoad()
		_ = r.conn.wire.SendMessage(r.batch, protocol.Flow{}, protocol.FlagUrgent, message)
	}
}

// findLoad returns the level that applies to the request, or nil.
func (r *Request) findLoad() *wirev1.Load {
	if r.operation != operationLogin {
		return nil
	}
	return r.conn.gateway.scheduler.Load()
}
