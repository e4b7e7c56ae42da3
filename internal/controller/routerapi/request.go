package routerapi

import (
	"cmp"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi/schedule"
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
	// RunAfterReadIndex calls run after a Witness.ReadIndex that starts later, and that other callers may share.
	// Without quorum it calls run at once. isConfirmed says that the round has succeeded.
	RunAfterReadIndex(run func(isConfirmed bool))
}

// Request is a router's message on its way through an Executor.
type Request struct {
	conn      *Connection
	arrivedAt clock.Instant
	// operation is zero for a message that Receive handles itself.
	operation operation
	// size is that of the encoded message.
	size int
	// device is nil in a router's own request.
	device *wirev1.Device
	// batch belongs to the reader or worker that runs the request. It is nil on any other goroutine.
	batch   *transport.Batch
	message wirev1.RouterMessage
	// undecoded is nil unless Run has yet to decode message.
	undecoded []byte
}

// Class returns the class in which the request is scheduled.
func (r *Request) Class() schedule.Class { return r.operation.class }

// submit refuses r, or passes it to the connection's Executor.
func (r *Request) submit() {
	m := &r.message
	index := slices.IndexFunc(operations, func(kind operation) bool { return kind.matches(m) })
	if index < 0 {
		r.sendError(apierror.New(apierror.InvalidArgument, "the message type is unknown or out of order"))
		return
	}
	r.operation = operations[index]
	r.device = cmp.Or(m.GetLogin().GetDevice(), m.GetLookup().GetDevice(), m.GetDial().GetDevice(), m.GetBind().GetDevice(), m.GetRenew().GetDevice(), m.GetPath().GetDevice())
	switch {
	case len(m.GetConfirm().GetSessions()) > maxWaitingSessions:
		r.operation.class = schedule.Background
	case m.GetRevalidate().GetIsAwaited():
		r.operation.class = schedule.Dial
	case m.GetLookup().GetDirectory():
		// A directory may need a check of every router.
		r.operation.isCheap = false
	}
	if err := r.conn.budgets.admit(r.device.GetIdentityId(), r.operation.budget, r.arrivedAt); err != nil {
		r.finish(nil, nil, err)
	} else {
		r.conn.executor.Submit(r)
	}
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
	g, m := r.conn.gateway, &r.message
	state := g.ReadState()
	reply, err := r.operation.decide(r.conn, &state, m)
	minIndex := max(m.GetLogin().GetMinIndex(), m.GetLookup().GetMinIndex(), m.GetDial().GetMinIndex(), m.GetBind().GetMinIndex())
	floor := g.computeIndexFloor(err, minIndex, cmp.Or(m.GetLookup().GetToken(), m.GetDial().GetToken(), m.GetBind().GetToken(), m.GetRenew().GetToken()))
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
	if err == nil || r.message.GetRevalidate() != nil {
		reply, err = r.operation.decide(r.conn, &state, &r.message)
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
		service := cmp.Or(r.message.GetDial().GetService(), r.message.GetBind().GetService())
		if id := ids.Service(r.message.GetDial().GetServiceId()); id != 0 && err != nil {
			service = state.Snapshot.FormatServiceName(id)
		}
		origin := requestOrigin{c.peer.Name, c.hello.GetIncarnation(), r.message.CallId}
		c.gateway.auditDecision(state, r.operation.name, r.device, origin, service, r.message.GetDial().GetHost(), err)
	}
	if err != nil {
		reply = newErrorMessage(err)
	}
	switch {
	case state == nil:
	case c.lacksFeed():
		r.attachConfirmation(state, reply)
	case state.Status.Ready:
		r.attachFeed(reply)
	}
	if sendError := r.sendReply(reply); sendError != nil {
		err = sendError
		r.sendError(err)
	}
	c.gateway.countRequest(r.operation.name, err, r.arrivedAt)
}

// sendReply refuses a large reply while the connection has a backlog, because a full queue would close it.
// It sends nothing for a message that is not a request.
func (r *Request) sendReply(reply *wirev1.ControllerMessage) error {
	c, identity := r.conn, r.device.GetIdentityId()
	if reply.RequestId = r.message.RequestId; reply.RequestId == 0 {
		return nil
	}
	if r.message.GetLogin() != nil {
		reply.Load = c.gateway.scheduler.Load()
	}
	size := reply.SizeVT()
	switch {
	case size <= maxUrgentReplySize || reply.GetError() != nil:
		_ = c.wire.SendMessage(r.batch, protocol.Flow{}, protocol.FlagUrgent, reply)
		return nil
	case size > maxFrameSize:
		return apierror.New(apierror.InvalidArgument, "the reply is too large: size=%d limit=%d", size, maxFrameSize)
	case reply.GetCircuits() == nil && c.wire.QueueSize() > maxReplyBacklog:
		return schedule.NewOverloadError("the send queue to router %q exceeds limit=%d bytes", c.peer.Name, maxReplyBacklog)
	case identity != 0:
		c.budgets.chargeReply(identity, size, c.gateway.options.ReadClock())
	}
	_ = c.wire.SendMessage(r.batch, protocol.Flow{Ingress: c.id, Identity: ids.Identity(identity)}, 0, reply)
	return nil
}

func (r *Request) sendError(err error) { _ = r.sendReply(newErrorMessage(err)) }
