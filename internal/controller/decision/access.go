package decision

import (
	"cmp"
	"math"

	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Access is the input of State.Check. A zero field is not part of the question: a session names
// Client and Ingress, a bind names Service, Host and Egress, and a circuit names both ends.
type Access struct {
	// Index is the log index at which the access was last allowed, or 0 for a new request.
	Index   uint64
	Client  Party
	Host    Party
	Ingress ids.Router
	Egress  ids.Router
	Service ids.Service
	// ServiceNameHash is protocol.HashName of the service, or 0. Diverged histories may have given its ID to another.
	ServiceNameHash uint32
	// Terminator is the ID of a terminator that Egress hosts itself. Host.ID is then 0, and
	// Host.KeyPrefix identifies the target.
	Terminator uint32
}

// Party is an identity at one end of an Access.
type Party struct {
	// KeyPrefix is the token.KeyPrefix of the key that the party proved.
	KeyPrefix uint64
	ID        ids.Identity
	// SessionExpired is true if the party is known to have no valid session.
	SessionExpired bool
}

// NewParty returns the Party that holds the committed key of identity.
func NewParty(identity *store.Identity) Party {
	return Party{ID: identity.ID, KeyPrefix: identity.KeyPrefix()}
}

// Denial is the first condition of an Access that does not hold.
type Denial uint8

// The conditions, in the order in which Check tests them.
const (
	NotDenied Denial = iota
	ClientBlocked
	HostBlocked
	ClientUnknown
	HostUnknown
	ServiceUnknown
	DialForbidden
	BindForbidden
	TerminatorUnknown
	ClientSessionExpired
	HostSessionExpired
	IngressUnknown
	IngressForbidden
	EgressUnknown
	EgressForbidden
)

// IsRouterDenial reports whether only the use of a router is denied, so that another router may be allowed.
func (d Denial) IsRouterDenial() bool { return d >= IngressUnknown }

// Check is the only function that answers "is this allowed?". Logins, dials, binds, host selection,
// sweeps, takeovers, revalidations and explanations all call it. It neither locks nor allocates.
func (s *State) Check(access *Access) Denial {
	snapshot := s.Snapshot
	hasClient := access.Client.ID != 0
	hasHost := access.Host.ID != 0
	hasService := access.Service != 0
	client, _ := snapshot.Identity(access.Client.ID)
	host, _ := snapshot.Identity(access.Host.ID)
	service := snapshot.Service(access.Service)
	switch {
	case client.Blocked || s.Blocks.Contains(access.Client.ID):
		return ClientBlocked
	case host.Blocked || s.Blocks.Contains(access.Host.ID):
		return HostBlocked
	case hasClient && !holdsCommittedKey(&client, &access.Client):
		return ClientUnknown
	case hasHost && !holdsCommittedKey(&host, &access.Host):
		return HostUnknown
	case hasService && (service == nil || access.ServiceNameHash != 0 && access.ServiceNameHash != protocol.HashName(service.Name)):
		return ServiceUnknown
	case hasClient && hasService && !snapshot.CanDial(client.ID, access.Service):
		return DialForbidden
	case hasHost && hasService && !snapshot.CanBind(host.ID, access.Service):
		return BindForbidden
	case access.Terminator != 0 && !snapshot.HostsTerminator(access.Egress, access.Service, access.Terminator, access.Host.KeyPrefix):
		return TerminatorUnknown
	case access.Client.SessionExpired && (service.GetCloseOnSessionExpiry() || s.requiresSession(&client)):
		return ClientSessionExpired
	case access.Host.SessionExpired && s.requiresSession(&host):
		return HostSessionExpired
	case access.Ingress != 0 && snapshot.Router(access.Ingress) == nil:
		return IngressUnknown
	case access.Ingress != 0 && hasClient && !snapshot.CanUseRouter(client.ID, access.Ingress):
		return IngressForbidden
	case access.Egress != 0 && snapshot.Router(access.Egress) == nil:
		return EgressUnknown
	case access.Egress != 0 && hasHost && !snapshot.CanUseRouter(host.ID, access.Egress):
		return EgressForbidden
	}
	return NotDenied
}

// Allows reports whether Check finds no denial.
func (s *State) Allows(access *Access) bool { return s.Check(access) == NotDenied }

// holdsCommittedKey is false for the zero Identity, which stands for an absent one.
func holdsCommittedKey(identity *store.Identity, party *Party) bool {
	return identity.Enrolled && identity.KeyPrefix() == party.KeyPrefix
}

// requiresSession reports whether identity has no access without a valid session. That is true of
// staff, whose provider vouches for them only at a login, unless an outage prevents every login.
func (s *State) requiresSession(identity *store.Identity) bool {
	return identity.Staff != nil && s.CheckLease(lease.Login) == nil
}

// Verdict is the result of checking an Access that some controller has allowed before.
type Verdict uint8

const (
	// Allowed holds at the snapshot's index.
	Allowed Verdict = iota
	// Deferred means that the controller is behind the index that authorized the access.
	Deferred
	// Detached means that the circuit must end, and that its stream may resume through other routers.
	Detached
	// Revoked means that the access must end.
	Revoked
)

// IsDenial reports whether the circuit must close.
func (v Verdict) IsDenial() bool { return v == Detached || v == Revoked }

// Recheck applies Check to an access that was allowed at access.Index. A controller behind that
// index revokes only for a pending block, which no log entry contradicts.
func (s *State) Recheck(access *Access) Verdict {
	switch {
	case s.Blocks.Contains(access.Client.ID) || s.Blocks.Contains(access.Host.ID):
		return Revoked
	case s.Snapshot.Index() < access.Index:
		return Deferred
	}
	switch denial := s.Check(access); {
	case denial == NotDenied:
		return Allowed
	case s.canResume(access, denial):
		return Detached
	}
	return Revoked
}

// DecodeAccess converts a router's record. It returns the zero Access for nil.
func DecodeAccess(message *wirev1.Access, ingress, egress ids.Router) Access {
	access := Access{
		Index:   message.GetIndex(),
		Client:  Party{ID: ids.Identity(message.GetIdentityId()), KeyPrefix: message.GetIdentityKeyPrefix()},
		Host:    Party{ID: ids.Identity(message.GetHostId()), KeyPrefix: message.GetHostKeyPrefix()},
		Ingress: ingress,
		Egress:  egress,
		// A record that names no service, or neither a host nor a terminator, must not skip those checks.
		Service: cmp.Or(ids.Service(message.GetServiceId()), absentService),
	}
	if access.Host.ID == 0 {
		access.Terminator = cmp.Or(message.GetTerminatorId(), math.MaxUint32)
	}
	return access
}
