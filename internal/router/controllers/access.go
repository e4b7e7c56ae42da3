package controllers

import (
	"cmp"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Party is one end of a circuit. Identity is 0 for a terminator that a router hosts, and KeyPrefix then identifies its target.
type Party struct {
	Identity  ids.Identity
	KeyPrefix uint64
}

// Access is what one party needs. A zero field is not part of the question.
type Access struct {
	Party
	// IsHost says that the party binds the service. Otherwise it dials.
	IsHost      bool
	Service     ids.Service
	ServiceName string
	// Router is the party's own: the ingress of a client, or the egress of a host.
	Router ids.Router
	// Terminator is as in policy.Access.
	Terminator uint32
}

// newQuestion returns the input of policy.Check, for an access that was allowed at allowedIndex.
func (a *Access) newQuestion(allowedIndex uint64) policy.Access {
	party := policy.Party{ID: a.Identity, KeyPrefix: a.KeyPrefix}
	question := policy.Access{Index: allowedIndex, Service: a.Service, ServiceNameHash: protocol.HashName(a.ServiceName)}
	if a.IsHost {
		question.Host, question.Egress, question.Terminator = party, a.Router, a.Terminator
	} else {
		question.Client, question.Ingress = party, a.Router
	}
	return question
}

// Denial is a controller's definite answer, or the feed's. The zero Denial is none.
type Denial struct {
	Index uint64
	// IsRouterDenial says that only the use of Access.Router is denied.
	IsRouterDenial bool
	// IsHostDenial says that a circuit's host is denied, and not its client.
	IsHostDenial bool
	// IsSuspected says that the denial is not definite, because the feed lacks a change. It refuses only what is new.
	IsSuspected bool
}

// NewError returns the refusal of a request.
func (d Denial) NewError() *apiv1.Error {
	err := &apierror.Error{Code: apierror.PermissionDenied, Message: "access was revoked", Index: d.Index}
	if d.IsRouterDenial {
		err.Message, err.Reason = "the use of this router was revoked", apiv1.ErrorReason_ERROR_REASON_ROUTER_FORBIDDEN
	}
	return apierror.ToProto(err)
}

// NewCloseReason returns the error that ends a circuit.
func (d Denial) NewCloseReason() *apiv1.Error {
	if d.IsRouterDenial {
		return apierror.ToProto(apierror.New(apierror.CircuitLost, "the use of a router of the circuit was revoked").WithIndex(d.Index))
	}
	if d.IsHostDenial {
		return AttributeToHost(d.NewError())
	}
	return d.NewError()
}

// AttributeToHost returns the denial of a host as the error that ends its circuits.
func AttributeToHost(denial *apiv1.Error) *apiv1.Error {
	attributed := denial.CloneVT()
	attributed.Message, attributed.Reason = "the host lost its permission: "+denial.Message, apiv1.ErrorReason_ERROR_REASON_HOST_FORBIDDEN
	return attributed
}

// FindDenial returns the replica's denial of access, if that is later than an allow from allowedIndex.
func (p *Pool) FindDenial(access Access, allowedIndex uint64) (denial Denial, isDenied bool) {
	return p.Feed.FindDenial(access, allowedIndex, nil)
}

// FindDefiniteDenial is FindDenial for something that is established, which no suspicion ends.
func (p *Pool) FindDefiniteDenial(access Access, allowedIndex uint64) (denial Denial, isDenied bool) {
	denial, isDenied = p.FindDenial(access, allowedIndex)
	return denial, isDenied && !denial.IsSuspected
}

// screenReply returns the reply to a device's login, dial or bind, or the replica's denial that overrides it.
// allowedIndex is 0, or the index at which another controller has allowed the request.
func (p *Pool) screenReply(now clock.Instant, request *Call, reply *wirev1.ControllerMessage, allowedIndex uint64) *wirev1.ControllerMessage {
	dial, bind := request.Request.GetDial(), request.Request.GetBind()
	isRequestForAccess := dial != nil || bind != nil || request.Request.GetLogin() != nil
	if !isRequestForAccess || reply == nil {
		return reply
	}
	party := Party{ids.Identity(request.Device.GetIdentityId()), token.KeyPrefix(request.Device.GetPublicKey())}
	if refusal := reply.GetError(); refusal != nil {
		if apierror.Code(refusal.Code) == apierror.PermissionDenied {
			p.Feed.suspectSubjects(now, refusal.Index, []*wirev1.Denial{{IdentityId: uint32(party.Identity)}})
		}
		return reply
	}
	ticket := reply.GetDial().GetTicket()
	access := Access{
		Party: party, IsHost: bind != nil, Router: p.Self, Service: ids.Service(cmp.Or(ticket.GetServiceId(), reply.GetBind().GetServiceId())),
		ServiceName: cmp.Or(dial.GetService(), bind.GetService(), ticket.GetServiceName()),
	}
	index := max(allowedIndex, getAnswerIndex(reply))
	switch denial, isDenied := p.FindDenial(access, index); {
	case !isDenied:
		if granted := reply.GetBind(); granted != nil {
			granted.ServiceStatement = p.FindServiceStatement(access.Service, granted.Index).Encoded
		}
		return reply
	case denial.IsSuspected && bind != nil:
		// A denial would withdraw the listener that this bind renews, and reset its streams.
		return NewErrorReply(apierror.ToProto(apierror.New(apierror.StaleReplica,
			"the controller has missed an edit that may forbid this bind: index=%d min_index=%d", index, denial.Index)))
	default:
		return NewErrorReply(denial.NewError())
	}
}
