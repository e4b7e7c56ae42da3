package decision

import (
	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Authorize applies Check to a new request of one party, and converts a denial to the error for
// that party. serviceName is the name in the request. A missing service and a forbidden one get
// the same error, so that a device cannot list names.
func (s *State) Authorize(access *Access, serviceName string) error {
	denial := s.Check(access)
	if denial == NotDenied {
		return nil
	}
	partyID, routerID, action := access.Client.ID, access.Ingress, "dial"
	if partyID == 0 {
		partyID, routerID, action = access.Host.ID, access.Egress, "bind"
	}
	identity, _ := s.Snapshot.Identity(partyID)
	switch denial {
	case ClientBlocked, HostBlocked:
		return s.NewError(apierror.PermissionDenied, "identity %q is blocked", identity.Name)
	case ClientUnknown, HostUnknown:
		return s.NewError(apierror.Unauthenticated, "the key is not the enrolled key of identity %q", identity.Name)
	case ClientSessionExpired, HostSessionExpired:
		return s.NewError(apierror.Unauthenticated, "identity %q has no valid session", identity.Name)
	case IngressUnknown, IngressForbidden, EgressUnknown, EgressForbidden:
		err := apierror.New(apierror.PermissionDenied, "no use_router policy allows identity %q to use router %q",
			identity.Name, s.Snapshot.Router(routerID).GetName())
		err.Index = s.Snapshot.Index()
		err.Reason = apiv1.ErrorReason_ERROR_REASON_ROUTER_FORBIDDEN
		return err
	}
	return s.NewError(apierror.PermissionDenied, "no %s policy allows identity %q to %s service %.256q", action, identity.Name, action, serviceName)
}

// absentService is an ID that no service has. Unlike 0, it is part of the question in an Access.
const absentService = ^ids.Service(0)

// findService returns absentService if no service has the given name.
func (s *State) findService(name string) ids.Service {
	if service := s.Snapshot.ServiceByName(name); service != nil {
		return ids.Service(service.Id)
	}
	return absentService
}

// DialGrant is an allowed dial.
type DialGrant struct {
	Identity store.Identity
	Service  ids.Service
	// CloseAtMs is the session's expiry if the service closes circuits then, and otherwise 0.
	CloseAtMs int64
}

// AuthorizeDial decides a dial that arrived through ingress.
func (a *Authority) AuthorizeDial(state *State, ingress ids.Router, request *wirev1.DialRequest) (DialGrant, error) {
	if err := state.CheckLease(lease.Dial); err != nil {
		return DialGrant{}, err
	}
	identity, err := state.AuthenticateDevice(request.Device)
	if err != nil {
		return DialGrant{}, err
	}
	expiry, err := a.verifySession(state, &identity, request.Token)
	if err != nil {
		return DialGrant{}, err
	}
	grant := DialGrant{Identity: identity, Service: state.findService(request.Service)}
	if state.Snapshot.Service(grant.Service).GetCloseOnSessionExpiry() {
		grant.CloseAtMs = expiry.UnixMilli()
	}
	return grant, state.Authorize(&Access{Client: NewParty(&identity), Ingress: ingress, Service: grant.Service}, request.Service)
}

// AuthorizeBind decides a bind through routerID. It needs no session and no lease.
func (s *State) AuthorizeBind(routerID ids.Router, request *wirev1.BindRequest) (*wirev1.BindReply, error) {
	if err := s.CheckLease(lease.Bind); err != nil {
		return nil, err
	}
	identity, err := s.AuthenticateDevice(request.Device)
	if err != nil {
		return nil, err
	}
	access := Access{Host: NewParty(&identity), Egress: routerID, Service: s.findService(request.Service)}
	if err := s.Authorize(&access, request.Service); err != nil {
		return nil, err
	}
	return &wirev1.BindReply{ServiceId: uint32(access.Service), Index: s.Snapshot.Index()}, nil
}

// DecodeAccess returns the Access of a router's record, without its routers.
func DecodeAccess(message *wirev1.Access) Access {
	access := Access{
		Index:   message.GetIndex(),
		Client:  Party{ID: ids.Identity(message.GetIdentityId())},
		Host:    Party{ID: ids.Identity(message.GetHostId())},
		Service: ids.Service(message.GetServiceId()),
	}
	if access.Client.ID == 0 {
		access.Host.KeyPrefix = message.GetIdentityKeyPrefix()
	} else {
		access.Client.KeyPrefix = message.GetIdentityKeyPrefix()
	}
	return access
}
