package gateway

import (
	"cmp"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// These bound the entries of one request, and so one turn of a worker.
const (
	maxTicketCount  = 256
	maxHeldCount    = 16_384
	maxRouteCount   = 256
	maxSessionCount = 4096
	maxAccessCount  = 4096
	maxCircuitCount = 8192
)

func checkBatchLength(field string, length, limit int) error {
	if length > limit {
		return apierror.New(apierror.InvalidArgument, "the batch is too large: %s=%d limit=%d", field, length, limit)
	}
	return nil
}

// decide returns the answer to r in state. The reply is meaningless if the error is not nil.
func (r *Request) decide(state *decision.State) (*wirev1.ControllerMessage, error) {
	c, g := r.conn, r.conn.gateway
	switch body := r.message.Body.(type) {
	case *wirev1.RouterMessage_Login:
		reply, err := g.LoginThroughRouter(state, c.id, body.Login)
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Login{Login: reply}}, err
	case *wirev1.RouterMessage_Lookup:
		reply, err := g.decideLookup(state, body.Lookup)
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Lookup{Lookup: reply}}, err
	case *wirev1.RouterMessage_Dial:
		reply, err := c.decideDial(state, body.Dial)
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Dial{Dial: reply}}, err
	case *wirev1.RouterMessage_Bind:
		reply, err := g.AuthorizeBind(state, c.id, body.Bind)
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Bind{Bind: reply}}, err
	case *wirev1.RouterMessage_Renew:
		reply, err := c.decideRenewal(state, body.Renew)
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Renew{Renew: reply}}, err
	case *wirev1.RouterMessage_Keys:
		reply, err := g.SignTime(state, body.Keys)
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Keys{Keys: reply}}, err
	case *wirev1.RouterMessage_Path:
		reply, err := c.findReturnPath(state, body.Path)
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Path{Path: reply}}, err
	case *wirev1.RouterMessage_Confirm:
		reply, err := c.confirmSessions(state, body.Confirm)
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Confirm{Confirm: reply}}, err
	case *wirev1.RouterMessage_Routes:
		reply, err := c.findRoutes(state, body.Routes)
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Routes{Routes: reply}}, err
	case *wirev1.RouterMessage_Tickets:
		reply, err := c.issueTickets(state, body.Tickets)
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Tickets{Tickets: reply}}, err
	case *wirev1.RouterMessage_Circuits:
		reply, err := c.applyCircuitReport(body.Circuits)
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Circuits{Circuits: reply}}, err
	case *wirev1.RouterMessage_Revalidate:
		if err := checkBatchLength("accesses", len(body.Revalidate.Accesses), maxAccessCount); err != nil {
			return nil, err
		}
		reply, err := state.Revalidate(c.id, body.Revalidate)
		if err == nil {
			reply.AttributeStatements = g.CollectAttributeStatements(state, body.Revalidate.Accesses)
		}
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Revalidate{Revalidate: reply}}, err
	case *wirev1.RouterMessage_Blocks:
		reply, err := g.acceptBlocks(body.Blocks)
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Blocks{Blocks: reply}}, err
	}
	return nil, apierror.New(apierror.Internal, "operation %q has no decision", handlings[r.operation].name)
}

func (g *Gateway) decideLookup(state *decision.State, lookup *wirev1.LookupRequest) (*wirev1.LookupReply, error) {
	if lookup.Directory {
		return g.lookUpDirectory(state, lookup)
	}
	return g.Authority.Lookup(state, lookup, true)
}

func (c *Connection) decideRenewal(state *decision.State, renew *wirev1.RenewRequest) (*wirev1.RenewReply, error) {
	if renew.Device == nil {
		return c.gateway.RenewRouter(state, c.peer)
	}
	return c.gateway.RenewWithSession(state, renew)
}

func (c *Connection) decideDial(state *decision.State, dial *wirev1.DialRequest) (*wirev1.DialReply, error) {
	g := c.gateway
	reply, service, err := g.AuthorizeDial(state, c.id, dial)
	if err := cmp.Or(checkBatchLength("held", len(dial.Held), maxHeldCount), err); err != nil {
		return nil, err
	}
	if dial.HasFailed {
		g.auditDecision(state, operationDial, dial.Device, c.peer.Name, dial.Service, apierror.New(apierror.NoPath, "no host of the service answers"))
	}
	batch := g.network.NewTicketBatch(state, g.Authority, c.id)
	offer, err := batch.BuildOffer(service, ids.Binding(dial.Binding))
	if err != nil {
		return nil, err
	}
	reply.Verdicts = batch.JudgeHeld(dial.Held)
	if err := batch.CheckOffer(&offer); err != nil && !offer.LeavesHeldListener(dial.Held, reply.Verdicts) {
		if g.network.IsWarmingUp() {
			return nil, state.NewError(apierror.NotReady, "routers are still connecting: %v", err)
		}
		return nil, err
	}
	reply.Ticket = offer.Ticket
	reply.Routes = batch.Routes
	return reply, nil
}

func (c *Connection) issueTickets(state *decision.State, request *wirev1.TicketRequest) (*wirev1.TicketReply, error) {
	if err := cmp.Or(
		checkBatchLength("service_ids", len(request.ServiceIds), maxTicketCount), checkBatchLength("held", len(request.Held), maxHeldCount), state.CheckLease(lease.Dial),
	); err != nil {
		return nil, err
	}
	g := c.gateway
	batch := g.network.NewTicketBatch(state, g.Authority, c.id)
	reply := &wirev1.TicketReply{Index: state.Snapshot.Index(), Verdicts: batch.JudgeHeld(request.Held)}
	for _, id := range request.ServiceIds {
		if state.Snapshot.Service(ids.Service(id)) == nil {
			continue
		}
		offer, err := batch.BuildOffer(ids.Service(id), 0)
		if err != nil {
			return nil, err
		}
		reply.Tickets = append(reply.Tickets, offer.Ticket)
	}
	reply.Routes = batch.Routes
	return reply, nil
}

func (c *Connection) findRoutes(state *decision.State, request *wirev1.RouteRequest) (*wirev1.RouteReply, error) {
	if err := cmp.Or(checkBatchLength("keys", len(request.Keys), maxRouteCount), state.CheckLease(lease.Maintain)); err != nil {
		return nil, err
	}
	return &wirev1.RouteReply{Routes: c.gateway.network.FindRoutes(c.id, request)}, nil
}

func (c *Connection) findReturnPath(state *decision.State, request *wirev1.PathRequest) (*wirev1.PathReply, error) {
	if err := state.CheckLease(lease.Maintain); err != nil {
		return nil, err
	}
	if request.Device != nil {
		host, err := state.AuthenticateDevice(request.Device)
		if err != nil {
			return nil, err
		}
		if err := state.Authorize(&decision.Access{Host: decision.NewParty(&host), Egress: c.id}, ""); err != nil {
			return nil, err
		}
	}
	reply := c.gateway.network.FindReturnPath(ids.Router(request.IngressId), c.id, request.AvoidRouters)
	if reply == nil {
		return nil, state.NewError(apierror.NoPath, "router %q has no path to router_id=%d", c.peer.Name, request.IngressId)
	}
	return reply, nil
}

func (c *Connection) confirmSessions(state *decision.State, request *wirev1.ConfirmRequest) (*wirev1.ConfirmReply, error) {
	if err := cmp.Or(checkBatchLength("sessions", len(request.Sessions), maxSessionCount), state.CheckLease(lease.Dial)); err != nil {
		return nil, err
	}
	g := c.gateway
	reply := &wirev1.ConfirmReply{Index: state.Snapshot.Index(), Sessions: make([]*wirev1.SessionVerdict, len(request.Sessions))}
	// A confirmation that lists fewer services is still right: the ingress asks about the others.
	remainingServiceCount := maxFrameSize / 8
	for i, check := range request.Sessions {
		confirmation, err := c.confirmSession(state, check)
		if err != nil {
			reply.Sessions[i] = &wirev1.SessionVerdict{Error: apierror.ToProto(state.AddIndex(err))}
			g.auditDecision(state, operationConfirm, check.Device, c.peer.Name, "", err)
			continue
		}
		confirmation.IsComplete = confirmation.IsComplete && len(confirmation.ServiceIds) <= remainingServiceCount
		confirmation.ServiceIds = confirmation.ServiceIds[:min(len(confirmation.ServiceIds), remainingServiceCount)]
		remainingServiceCount -= len(confirmation.ServiceIds)
		reply.Sessions[i] = &wirev1.SessionVerdict{Confirmation: confirmation}
	}
	return reply, nil
}

func (c *Connection) confirmSession(state *decision.State, check *wirev1.SessionCheck) (*wirev1.Confirmation, error) {
	if check.Token != "" {
		if err := c.budgets.admit(check.Device.GetIdentityId(), dialBudget, c.gateway.options.ReadClock()); err != nil {
			return nil, err
		}
	}
	confirmation, err := c.gateway.ConfirmSession(state, c.id, check)
	floor := c.gateway.computeIndexFloor(err, check.MinIndex, check.Token)
	return confirmation, cmp.Or(decision.CheckIndex(state.Snapshot, floor), err)
}
