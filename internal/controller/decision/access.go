package decision

import (
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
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
	// Terminator is the ID of a terminator that Egress hosts itself. Host is then zero.
	Terminator uint32
}

// Party is an identity at one end of an Access.
type Party struct {
	// KeyPrefix is the token.KeyPrefix of the key that the party proved. If it is 0, the committed
	// key must have been set at or before Access.Index.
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
	case hasClient && !holdsCommittedKey(&client, &access.Client, access.Index):
		return ClientUnknown
	case hasHost && !holdsCommittedKey(&host, &access.Host, access.Index):
		return HostUnknown
	case hasService && service == nil:
		return ServiceUnknown
	case hasClient && hasService && !snapshot.CanDial(client.ID, access.Service):
		return DialForbidden
	case hasHost && hasService && !snapshot.CanBind(host.ID, access.Service):
		return BindForbidden
	case access.Terminator != 0 && !snapshot.HostsTerminator(access.Egress, access.Service, access.Terminator):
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
func holdsCommittedKey(identity *store.Identity, party *Party, allowedIndex uint64) bool {
	if party.KeyPrefix == 0 {
		return identity.Enrolled && identity.KeyIndex <= allowedIndex
	}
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
	// Revoked means that the access must end.
	Revoked
)

// Recheck applies Check to an access that was allowed at access.Index. A controller behind that
// index revokes only for a pending block, which no log entry contradicts.
func (s *State) Recheck(access *Access) Verdict {
	switch {
	case s.Blocks.Contains(access.Client.ID) || s.Blocks.Contains(access.Host.ID):
		return Revoked
	case s.Snapshot.Index() < access.Index:
		return Deferred
	case s.Allows(access):
		return Allowed
	}
	return Revoked
}
