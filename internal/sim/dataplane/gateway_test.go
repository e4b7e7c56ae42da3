package dataplane

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// indexWait is how long a controller that is behind withholds a denial.
const indexWait = 200 * time.Millisecond

func (c *controller) acceptRouter(_ clock.Instant, conn *connection) {
	p := c.peers[conn.peer.owner.router.id-1]
	conn.handleFrame = func(_ clock.Instant, received frame) {
		message := new(wirev1.RouterMessage)
		check(message.UnmarshalVT(received.payload))
		if hello := message.GetHello(); hello != nil {
			p.register(conn, hello)
		} else if p.conn == conn {
			p.silentTickCount = 0
			p.handleMessage(message)
		}
	}
	conn.handleClose = func(now clock.Instant, _ error) {
		if p.conn == conn {
			p.reporter.Disconnect()
			p.conn = nil
			p.disconnectedAt = now
		}
	}
}

func (p *peer) register(conn *connection, hello *wirev1.Hello) {
	if p.conn != nil {
		p.conn.Close()
	}
	p.conn = conn
	p.changesIndex = hello.ChangesIndex
	p.changes = nil
	p.sentConfig = nil
	p.silentTickCount = 0
	if p.table.Incarnation() != ids.Incarnation(hello.Incarnation) {
		p.table = circuit.NewTable(p.id, ids.Incarnation(hello.Incarnation))
	}
	p.sendStatuses(p)
	p.reporter, _ = p.network.Connect(p.id, hello, conn.LastReceived)
	if len(p.pendingBlocks) > 0 {
		p.pushBlocks()
	}
	for _, other := range p.peers {
		other.pushConfig()
	}
}

func (p *peer) handleMessage(message *wirev1.RouterMessage) {
	switch body := message.Body.(type) {
	case *wirev1.RouterMessage_Heartbeat:
		p.table.AdvanceEpoch(ids.Epoch(body.Heartbeat.Epoch))
		if message.RequestId != 0 {
			p.send(&wirev1.ControllerMessage{RequestId: message.RequestId})
		}
	case *wirev1.RouterMessage_Links:
		check(p.reporter.ReportLinks(body.Links))
	case *wirev1.RouterMessage_Presence:
		check(p.reporter.ReportPresence(body.Presence))
	case *wirev1.RouterMessage_Devices:
	default:
		if conn := p.conn; p.backgroundDelay > 0 && isBackground(message) {
			p.runAfter(p.backgroundDelay, func(clock.Instant) { p.answer(conn, message, 0) })
		} else {
			p.answer(conn, message, 0)
		}
	}
}

// isBackground reports whether a gateway may queue request in its last class.
func isBackground(request *wirev1.RouterMessage) bool {
	isAccessCheck := request.GetRevalidate() != nil && !request.GetRevalidate().IsAwaited
	return isAccessCheck || request.GetTickets() != nil || request.GetConfirm() != nil || request.GetCircuits() != nil
}

// answer repeats a denial until the controller has reached the request's index, or elapsed is indexWait.
func (p *peer) answer(conn *connection, request *wirev1.RouterMessage, elapsed time.Duration) {
	if p.conn != conn {
		return
	}
	state := p.authority.ReadState()
	reply, err := p.decide(&state, request)
	minIndex := max(request.GetLogin().GetMinIndex(), request.GetDial().GetMinIndex(), request.GetBind().GetMinIndex())
	if staleError := checkIndexFloor(&state, err, minIndex, request.GetDial().GetToken()); staleError != nil {
		if elapsed < indexWait {
			p.runAfter(indexWait/4, func(clock.Instant) { p.answer(conn, request, elapsed+indexWait/4) })
			return
		}
		err = staleError
	}
	if err != nil {
		reply = &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Error{Error: apierror.ToProto(state.AddIndex(err))}}
	}
	reply.RequestId = request.RequestId
	p.send(reply)
}

// checkIndexFloor returns STALE_REPLICA if state that the requester knows of could change err.
func checkIndexFloor(state *decision.State, err error, minIndex uint64, sessionToken string) error {
	switch apierror.CodeOf(err) {
	case apierror.PermissionDenied, apierror.Unauthenticated, apierror.UnknownKey, apierror.NoTerminator:
		session, _ := token.ParseSession(sessionToken)
		return decision.CheckIndex(state.Snapshot, max(minIndex, session.Index))
	default:
		return nil
	}
}

func (p *peer) decide(state *decision.State, request *wirev1.RouterMessage) (*wirev1.ControllerMessage, error) {
	switch body := request.Body.(type) {
	case *wirev1.RouterMessage_Login:
		reply, err := p.authority.LoginThroughRouter(state, p.id, body.Login)
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Login{Login: reply}}, err
	case *wirev1.RouterMessage_Bind:
		reply, err := p.authority.AuthorizeBind(state, p.id, body.Bind)
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Bind{Bind: reply}}, err
	case *wirev1.RouterMessage_Keys:
		reply, err := p.authority.SignTime(state, body.Keys)
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Keys{Keys: reply}}, err
	case *wirev1.RouterMessage_Revalidate:
		reply, err := state.Revalidate(p.id, body.Revalidate)
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Revalidate{Revalidate: reply}}, err
	case *wirev1.RouterMessage_Routes:
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Routes{Routes: &wirev1.RouteReply{Routes: p.network.FindRoutes(p.id, body.Routes)}}}, nil
	case *wirev1.RouterMessage_Path:
		if reply := p.network.FindReturnPath(ids.Router(body.Path.IngressId), p.id, body.Path.AvoidRouters); reply != nil {
			return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Path{Path: reply}}, nil
		}
		return nil, apierror.New(apierror.NoPath, "no path to router_id=%d", body.Path.IngressId)
	case *wirev1.RouterMessage_Dial:
		return p.decideDial(state, body.Dial)
	case *wirev1.RouterMessage_Tickets:
		return p.issueTickets(state, body.Tickets)
	case *wirev1.RouterMessage_Confirm:
		return p.confirmSessions(state, body.Confirm)
	case *wirev1.RouterMessage_Circuits:
		return p.applyCircuitReport(state, body.Circuits)
	case *wirev1.RouterMessage_Blocks:
		reply := &wirev1.BlockList{Index: state.Snapshot.Index()}
		for _, relayed := range body.Blocks.Blocks {
			if p.acceptBlock(p.blocks[binary.BigEndian.Uint32(relayed.SignedBlock)]) {
				reply.Blocks = append(reply.Blocks, relayed)
			}
		}
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Blocks{Blocks: reply}}, nil
	}
	return nil, apierror.New(apierror.InvalidArgument, "the model does not answer %T", request.Body)
}

func (p *peer) decideDial(state *decision.State, request *wirev1.DialRequest) (*wirev1.ControllerMessage, error) {
	reply, service, err := p.authority.AuthorizeDial(state, p.id, request)
	if err != nil {
		return nil, err
	}
	batch := p.network.NewTicketBatch(state, p.authority, p.id)
	offer := must(batch.BuildOffer(service, ids.Binding(request.Binding)))
	reply.Ticket = offer.Ticket
	reply.Routes = batch.Routes
	if err = batch.CheckOffer(&offer); err != nil && p.network.IsWarmingUp() {
		err = apierror.New(apierror.NotReady, "routers are still connecting: %v", err)
	}
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Dial{Dial: reply}}, err
}

func (p *peer) issueTickets(state *decision.State, request *wirev1.TicketRequest) (*wirev1.ControllerMessage, error) {
	if err := state.CheckLease(lease.Dial); err != nil {
		return nil, err
	}
	batch := p.network.NewTicketBatch(state, p.authority, p.id)
	reply := &wirev1.TicketReply{Index: state.Snapshot.Index()}
	for _, id := range request.ServiceIds {
		reply.Tickets = append(reply.Tickets, must(batch.BuildOffer(ids.Service(id), 0)).Ticket)
	}
	reply.Routes = batch.Routes
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Tickets{Tickets: reply}}, nil
}

func (p *peer) confirmSessions(state *decision.State, request *wirev1.ConfirmRequest) (*wirev1.ControllerMessage, error) {
	reply := &wirev1.ConfirmReply{Index: state.Snapshot.Index()}
	for _, session := range request.Sessions {
		confirmation, err := p.authority.ConfirmSession(state, p.id, session)
		err = cmp.Or(checkIndexFloor(state, err, session.MinIndex, session.Token), err)
		reply.Sessions = append(reply.Sessions, &wirev1.SessionVerdict{Confirmation: confirmation, Error: apierror.ToProto(state.AddIndex(err))})
	}
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Confirm{Confirm: reply}}, state.CheckLease(lease.Dial)
}

func (p *peer) applyCircuitReport(state *decision.State, report *wirev1.CircuitReport) (*wirev1.ControllerMessage, error) {
	outcome, err := p.table.Apply(report, state)
	// A heartbeat can announce a new epoch ahead of an old one's report.
	if err != nil || outcome.IsDigestWrong && ids.Epoch(report.Epoch) == p.table.Epoch() {
		p.fail(invariantOwnership, "%s disagrees with a report of router_id=%d: epoch=%d error=%v", p.name, p.id, report.Epoch, err)
	}
	reply := new(wirev1.CircuitReply)
	if denied := outcome.Denied; denied.Len() > 0 {
		reply.Revoke = &wirev1.Revoke{Index: state.Snapshot.Index(), Epoch: report.Epoch, Sequences: denied.Revoked, ResumableSequences: denied.Detached}
	}
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Circuits{Circuits: reply}}, nil
}
