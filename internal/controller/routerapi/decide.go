package routerapi

import (
	"cmp"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi/schedule"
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
	// maxRelayedBlockCount is a controller's own limit on pending blocks.
	maxRelayedBlockCount = 20_000
)

// operation is one kind of request.
type operation struct {
	// name is used in metrics and audit events.
	name    string
	matches func(request *wirev1.RouterMessage) bool
	// decide returns the answer in state. The reply is meaningless if the error is not nil.
	decide func(c *Connection, state *decision.State, request *wirev1.RouterMessage) (*wirev1.ControllerMessage, error)
	class  schedule.Class
	budget budgetKind
	// isRequired marks a router's own batch. It never expires, because the router limits how many are unanswered.
	isRequired bool
	// isCheap marks an operation that costs less than its handoff to a worker.
	isCheap bool
}

var operations = []operation{
	{name: "login", matches: hasBody[*wirev1.RouterMessage_Login], decide: (*Connection).decideLogin, class: schedule.Login, budget: loginBudget},
	{name: "lookup", matches: hasBody[*wirev1.RouterMessage_Lookup], decide: (*Connection).decideLookup, class: schedule.Lookup, budget: lookupBudget, isCheap: true},
	{name: "dial", matches: hasBody[*wirev1.RouterMessage_Dial], decide: (*Connection).decideDial, class: schedule.Dial, budget: dialBudget, isCheap: true},
	{name: "bind", matches: hasBody[*wirev1.RouterMessage_Bind], decide: (*Connection).decideBind, class: schedule.Login, budget: bindBudget},
	{name: "renew", matches: hasBody[*wirev1.RouterMessage_Renew], decide: (*Connection).decideRenewal, class: schedule.Background, budget: loginBudget},
	{name: "keys", matches: hasBody[*wirev1.RouterMessage_Keys], decide: (*Connection).signKeys, class: schedule.Login},
	{name: "path", matches: hasBody[*wirev1.RouterMessage_Path], decide: (*Connection).findReturnPath, class: schedule.Dial, budget: dialBudget},
	{name: "confirm", matches: hasBody[*wirev1.RouterMessage_Confirm], decide: (*Connection).confirmSessions, class: schedule.Login, isRequired: true},
	{name: "routes", matches: hasBody[*wirev1.RouterMessage_Routes], decide: (*Connection).findRoutes, class: schedule.Reroute, isRequired: true},
	{name: "tickets", matches: hasBody[*wirev1.RouterMessage_Tickets], decide: (*Connection).issueTickets, class: schedule.Background, isRequired: true},
	{name: "report", matches: hasBody[*wirev1.RouterMessage_Circuits], decide: (*Connection).applyCircuitReport, class: schedule.Background, isRequired: true, isCheap: true},
	{name: "revalidate", matches: hasBody[*wirev1.RouterMessage_Revalidate], decide: (*Connection).checkAccesses, class: schedule.Background, isRequired: true, isCheap: true},
	{name: "feed", matches: hasBody[*wirev1.RouterMessage_Feed], decide: (*Connection).readFeedPage, class: schedule.Background, isRequired: true},
	{name: "blocks", matches: hasBody[*wirev1.RouterMessage_Blocks], decide: (*Connection).acceptBlocks, class: schedule.Reroute, isRequired: true},
}

func hasBody[Body any](request *wirev1.RouterMessage) bool {
	_, isMatch := request.Body.(Body)
	return isMatch
}

// findOperation returns a copy of the entry of operations that has name.
func findOperation(name string) operation {
	return operations[slices.IndexFunc(operations, func(kind operation) bool { return kind.name == name })]
}

func checkBatchLength(field string, length, limit int) error {
	if length > limit {
		return apierror.New(apierror.InvalidArgument, "the batch is too large: %s=%d limit=%d", field, length, limit)
	}
	return nil
}

func (c *Connection) decideLogin(state *decision.State, message *wirev1.RouterMessage) (*wirev1.ControllerMessage, error) {
	reply, err := c.gateway.LoginThroughRouter(state, c.id, message.GetLogin())
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Login{Login: reply}}, err
}

func (c *Connection) decideLookup(state *decision.State, message *wirev1.RouterMessage) (*wirev1.ControllerMessage, error) {
	lookUp := c.gateway.LookUpWithSession
	if message.GetLookup().Directory {
		lookUp = c.lookUpDirectory
	}
	reply, err := lookUp(state, message.GetLookup())
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Lookup{Lookup: reply}}, err
}

func (c *Connection) decideBind(state *decision.State, message *wirev1.RouterMessage) (*wirev1.ControllerMessage, error) {
	reply, err := c.gateway.AuthorizeBind(state, c.id, message.GetBind())
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Bind{Bind: reply}}, err
}

func (c *Connection) decideRenewal(state *decision.State, message *wirev1.RouterMessage) (*wirev1.ControllerMessage, error) {
	reply, err := c.gateway.RenewThroughRouter(state, c.peer, message.GetRenew())
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Renew{Renew: reply}}, err
}

func (c *Connection) signKeys(state *decision.State, message *wirev1.RouterMessage) (*wirev1.ControllerMessage, error) {
	reply, err := c.gateway.SignTime(state, message.GetKeys())
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Keys{Keys: reply}}, err
}

func (c *Connection) checkAccesses(state *decision.State, message *wirev1.RouterMessage) (*wirev1.ControllerMessage, error) {
	accesses := message.GetRevalidate().Accesses
	if err := cmp.Or(checkBatchLength("accesses", len(accesses), maxAccessCount), state.CheckLease(lease.Maintain)); err != nil {
		return nil, err
	}
	reply := c.gateway.Revalidate(state, c.id, accesses)
	for _, access := range accesses {
		if reply.AttributeStatements[access.IdentityId] != nil {
			continue
		}
		history := c.history
		if access.ServiceId == 0 {
			// An ingress asks because it has not heard of every change since the token.
			history.HeardIndex = access.Index
		}
		var statement []byte
		if id := ids.Identity(access.IdentityId); access.RequestsAttributes {
			statement = c.gateway.SignLostAttributes(state, id)
		} else {
			statement = c.gateway.SignMissedAttributes(state, id, history, access.Index)
		}
		if statement != nil {
			reply.AttributeStatements[access.IdentityId] = statement
		}
	}
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Revalidate{Revalidate: reply}}, nil
}

func (c *Connection) decideDial(state *decision.State, message *wirev1.RouterMessage) (*wirev1.ControllerMessage, error) {
	g, dial := c.gateway, message.GetDial()
	reply, service, err := g.AuthorizeDial(state, c.id, dial, c.lacksFeed())
	if err := cmp.Or(checkBatchLength("held", len(dial.Held), maxHeldCount), err); err != nil {
		return nil, err
	}
	if err := c.checkHost(state, service, dial.Host); err != nil {
		return nil, err
	}
	if dial.HasFailed {
		g.auditDecision(state, "dial", dial.Device, requestOrigin{routerName: c.peer.Name}, dial.Service, dial.Host, apierror.New(apierror.NoPath, "no host of the service answers"))
	}
	batch := g.network.NewTicketBatch(state, g.Authority, c.id)
	offer, err := batch.BuildOffer(service, dial.Host, ids.Binding(dial.Binding))
	if err != nil {
		return nil, err
	}
	if err := batch.CheckOffer(&offer); err != nil && !batch.LeavesHeldListener(&offer, dial.Held) {
		if g.network.IsWarmingUp() {
			return nil, state.NewError(apierror.NotReady, "routers are still connecting: %v", err)
		}
		return nil, err
	}
	reply.Ticket, reply.Routes = offer.Ticket, batch.Routes
	if c.lacksFeed() {
		offer.SummarizeOffer()
		reply.Verdicts = batch.JudgeHeld(dial.Held).Verdicts
	} else {
		reply.HeldRecords = batch.ReadUnlistedRecords(dial.Held, offer.Ticket)
	}
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Dial{Dial: reply}}, nil
}

// checkHost is State.CheckHost. A router of v0.4.1 drops the name of the host, so its device must try another.
func (c *Connection) checkHost(state *decision.State, id ids.Service, host string) error {
	if service := state.Snapshot.Service(id); service.Addressable && c.lacksFeed() {
		return state.NewError(apierror.NoTerminator, "service %q is addressable, which needs a later release than v0.4.1 on router %q and on the caller", service.Name, c.peer.Name)
	}
	return state.CheckHost(id, host)
}

func (c *Connection) issueTickets(state *decision.State, message *wirev1.RouterMessage) (*wirev1.ControllerMessage, error) {
	g, request := c.gateway, message.GetTickets()
	if err := cmp.Or(
		checkBatchLength("service_ids", len(request.ServiceIds), maxTicketCount), checkBatchLength("held", len(request.Held), maxHeldCount), state.CheckLease(lease.Dial),
	); err != nil {
		return nil, err
	}
	batch := g.network.NewTicketBatch(state, g.Authority, c.id)
	reply := new(wirev1.TicketReply)
	if c.lacksFeed() {
		reply = batch.JudgeHeld(request.Held)
	}
	hosts := append(request.Hosts, make([]string, len(request.ServiceIds))...)
	for index, id := range request.ServiceIds {
		if state.Snapshot.Service(ids.Service(id)) == nil {
			continue
		}
		offer, err := batch.BuildOffer(ids.Service(id), hosts[index], 0)
		if err != nil {
			return nil, err
		}
		if c.lacksFeed() {
			offer.SummarizeOffer()
		}
		reply.Tickets = append(reply.Tickets, offer.Ticket)
	}
	if reply.Index, reply.Routes = state.Snapshot.Index(), batch.Routes; !c.lacksFeed() {
		reply.HeldRecords = batch.ReadUnlistedRecords(request.Held, reply.Tickets...)
	}
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Tickets{Tickets: reply}}, nil
}

func (c *Connection) findRoutes(state *decision.State, message *wirev1.RouterMessage) (*wirev1.ControllerMessage, error) {
	if err := cmp.Or(checkBatchLength("keys", len(message.GetRoutes().Keys), maxRouteCount), state.CheckLease(lease.Maintain)); err != nil {
		return nil, err
	}
	reply := &wirev1.RouteReply{Routes: c.gateway.network.FindRoutes(c.id, message.GetRoutes())}
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Routes{Routes: reply}}, nil
}

func (c *Connection) findReturnPath(state *decision.State, message *wirev1.RouterMessage) (*wirev1.ControllerMessage, error) {
	request := message.GetPath()
	err := state.CheckLease(lease.Maintain)
	if request.Device != nil {
		_, err = state.AuthorizeDevice(lease.Maintain, request.Device, c.id)
	}
	if err != nil {
		return nil, err
	}
	reply := c.gateway.network.FindReturnPath(ids.Router(request.IngressId), c.id, request.AvoidRouters)
	if reply == nil {
		return nil, state.NewError(apierror.NoPath, "router %q has no path to router_id=%d", c.peer.Name, request.IngressId)
	}
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Path{Path: reply}}, nil
}
