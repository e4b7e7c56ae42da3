package policy

import (
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Access is the input of Check. A zero field is not part of the question: a session names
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

// Identity is what Check needs of an identity. Its ID is 0 if it is absent or has no key.
type Identity struct {
	Entity
	KeyPrefix uint64
	IsBlocked bool
	// RequiresSession says that the identity has no access without a valid session.
	RequiresSession bool
}

func (i *Identity) isHeldBy(party *Party) bool { return i.ID != 0 && i.KeyPrefix == party.KeyPrefix }

// Service is what Check needs of a service. Its ID is 0 if it is absent.
type Service struct {
	Entity
	NameHash              uint32
	ClosesOnSessionExpiry bool
}

func (s *Service) isNamedBy(access *Access) bool {
	return s.ID != 0 && (access.ServiceNameHash == 0 || access.ServiceNameHash == s.NameHash)
}

// Records is one state of the configuration: a controller's snapshot, or a router's replica of it.
type Records interface {
	FindIdentity(party Party) Identity
	FindService(id ids.Service) Service
	// FindRouter returns ID 0 for an absent router.
	FindRouter(id ids.Router) Entity
	// Allows is as in Index.
	Allows(action apiv1.Action, identity, target Entity) bool
	// HostsTerminator reports whether the terminator with id is configured for router and service, and has targetHash.
	HostsTerminator(router ids.Router, service ids.Service, id uint32, targetHash uint64) bool
}

// Check is the only function that answers "is this allowed?", at controllers and at routers. It is monotonic:
// with a record or an attribute less, it allows nothing more. It is generic so that records needs no allocation.
func Check[R Records](records R, access *Access) Denial {
	var client, host Identity
	var service Service
	hasClient, hasHost, hasService := access.Client.ID != 0, access.Host.ID != 0, access.Service != 0
	if hasClient {
		client = records.FindIdentity(access.Client)
	}
	if hasHost {
		host = records.FindIdentity(access.Host)
	}
	if hasService {
		service = records.FindService(access.Service)
	}
	switch {
	case client.IsBlocked:
		return ClientBlocked
	case host.IsBlocked:
		return HostBlocked
	case hasClient && !client.isHeldBy(&access.Client):
		return ClientUnknown
	case hasHost && !host.isHeldBy(&access.Host):
		return HostUnknown
	case hasService && !service.isNamedBy(access):
		return ServiceUnknown
	case hasClient && hasService && !records.Allows(apiv1.Action_ACTION_DIAL, client.Entity, service.Entity):
		return DialForbidden
	case hasHost && hasService && !records.Allows(apiv1.Action_ACTION_BIND, host.Entity, service.Entity):
		return BindForbidden
	case access.Terminator != 0 && !records.HostsTerminator(access.Egress, access.Service, access.Terminator, access.Host.KeyPrefix):
		return TerminatorUnknown
	case access.Client.SessionExpired && (service.ClosesOnSessionExpiry || client.RequiresSession):
		return ClientSessionExpired
	case access.Host.SessionExpired && host.RequiresSession:
		return HostSessionExpired
	}
	if denial := checkRouter(records, client.Entity, access.Ingress, IngressUnknown, IngressForbidden); denial != NotDenied {
		return denial
	}
	return checkRouter(records, host.Entity, access.Egress, EgressUnknown, EgressForbidden)
}

// checkRouter checks one end of an access. If user.ID is 0, the router only has to exist.
func checkRouter[R Records](records R, user Entity, id ids.Router, unknown, forbidden Denial) Denial {
	if id == 0 {
		return NotDenied
	}
	switch router := records.FindRouter(id); {
	case router.ID == 0:
		return unknown
	case user.ID != 0 && !records.Allows(apiv1.Action_ACTION_USE_ROUTER, user, router):
		return forbidden
	}
	return NotDenied
}
