package auth

import (
	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/policy"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// DialGrant is an allowed dial.
type DialGrant struct {
	Identity store.Identity
	Service  ids.Service
	// CloseAtMs is the session's expiry if the service closes circuits then, and otherwise 0.
	CloseAtMs int64
}

// Ingress caches who may use one router. It is not safe for concurrent use.
type Ingress struct {
	ID       ids.Router
	version  uint64
	audience policy.Audience
}

func (i *Ingress) authorize(state *State, identity *store.Identity) error {
	if version := computeTargetVersion(state.Snapshot, apiv1.Kind_KIND_ROUTER); version != i.version {
		i.version, i.audience = version, state.Snapshot.FindAudience(apiv1.Action_ACTION_USE_ROUTER, uint32(i.ID))
	}
	if i.audience.Includes(identity.Attributes) {
		return nil
	}
	return state.authorizeRouterUse(identity, i.ID)
}

// AuthorizeDial decides a dial that arrived through ingress. It retains no string of request.
func (a *Authority) AuthorizeDial(state *State, ingress *Ingress, request *wirev1.DialRequest) (DialGrant, error) {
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
	// A missing service and a forbidden one get the same answer, so that a device cannot list names.
	service := a.services.find(state.Snapshot, request.Service)
	if service == nil || !service.audience.Includes(identity.Attributes) && !state.Snapshot.CanDial(identity.ID, service.id) {
		return DialGrant{}, state.NewError(apierror.PermissionDenied, "no dial policy allows identity %q to dial service %.256q", identity.Name, request.Service)
	}
	grant := DialGrant{Identity: identity, Service: service.id}
	if service.closeOnSessionExpiry {
		grant.CloseAtMs = expiry.UnixMilli()
	}
	return grant, ingress.authorize(state, &identity)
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
	service := s.Snapshot.ServiceByName(request.Service)
	if service == nil || !s.Snapshot.CanBind(identity.ID, ids.Service(service.Id)) {
		return nil, s.NewError(apierror.PermissionDenied, "no bind policy allows identity %q to bind service %.256q", identity.Name, request.Service)
	}
	if err := s.authorizeRouterUse(&identity, routerID); err != nil {
		return nil, err
	}
	return &wirev1.BindReply{ServiceId: service.Id, Index: s.Snapshot.Index()}, nil
}

// CanHost reports whether host, with the key that starts with keyPrefix, may
// bind service through egress.
func (s *State) CanHost(host ids.Identity, keyPrefix uint64, service ids.Service, egress ids.Router) bool {
	identity, found := s.Snapshot.Identity(host)
	return found && identity.KeyPrefix() == keyPrefix && !s.Blocks.Contains(host) &&
		s.Snapshot.CanBind(host, service) && s.Snapshot.CanUseRouter(host, egress)
}

// Access is the decision that keeps a circuit authorized.
type Access struct {
	// Index is the log index that authorized the circuit.
	Index     uint64
	KeyPrefix uint64
	// Identity is 0 for a terminator. KeyPrefix is then the host's.
	Identity ids.Identity
	Service  ids.Service
	// Host is 0 for a terminator that the egress hosts.
	Host ids.Identity
}

// DecodeAccess returns the zero Access for nil.
func DecodeAccess(message *wirev1.Access) Access {
	return Access{
		Index:     message.GetIndex(),
		KeyPrefix: message.GetIdentityKeyPrefix(),
		Identity:  ids.Identity(message.GetIdentityId()),
		Service:   ids.Service(message.GetServiceId()),
		Host:      ids.Identity(message.GetHostId()),
	}
}

// Verdict is the result of checking an Access again.
type Verdict uint8

const (
	// Allowed holds at the snapshot's index.
	Allowed Verdict = iota
	// Deferred means that the controller is behind the index that authorized the access.
	Deferred
	// Revoked means that the access must end.
	Revoked
)

// CheckAccess judges access. ingress is 0 if unknown. The caller checks a
// terminator that the egress hosts.
func (s *State) CheckAccess(access *Access, ingress, egress ids.Router) Verdict {
	switch {
	case s.Blocks.Contains(access.Identity) || s.Blocks.Contains(access.Host):
		return Revoked
	case s.Snapshot.Index() < access.Index:
		return Deferred
	case s.isDenied(access, ingress, egress):
		return Revoked
	default:
		return Allowed
	}
}

func (s *State) isDenied(access *Access, ingress, egress ids.Router) bool {
	snapshot := s.Snapshot
	if access.Identity == 0 && access.Host != 0 {
		return !s.CanHost(access.Host, access.KeyPrefix, access.Service, egress)
	}
	if access.Identity != 0 {
		identity, found := snapshot.Identity(access.Identity)
		if !found || identity.KeyPrefix() != access.KeyPrefix || !snapshot.CanDial(access.Identity, access.Service) ||
			ingress != 0 && !snapshot.CanUseRouter(access.Identity, ingress) {
			return true
		}
	}
	if access.Host == 0 {
		return false
	}
	host, found := snapshot.Identity(access.Host)
	if !found || host.KeyIndex > access.Index || !snapshot.CanBind(access.Host, access.Service) {
		return true
	}
	// A deleted egress loses its links. That is no denial, so its streams can resume elsewhere.
	return !snapshot.CanUseRouter(access.Host, egress) && snapshot.Router(egress) != nil
}
