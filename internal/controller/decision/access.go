package decision

import (
	"cmp"
	"math"

	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Access and Party are the input of State.Check.
type (
	Access = policy.Access
	Party  = policy.Party
)

// NewParty returns the Party that holds the committed key of identity.
func NewParty(identity *store.Identity) Party {
	return Party{ID: identity.ID, KeyPrefix: identity.KeyPrefix()}
}

// Check applies policy.Check to the snapshot and the pending blocks. Logins, dials, binds, host selection,
// sweeps, takeovers, revalidations and explanations all call it. It neither locks nor allocates.
func (s *State) Check(access *Access) policy.Denial {
	// A provider vouches for staff only at a login, so they need a session unless an outage prevents every login.
	hasExpiredSession := access.Client.SessionExpired || access.Host.SessionExpired
	requiresStaffSession := hasExpiredSession && s.CheckLease(lease.Login) == nil
	return policy.Check(stateRecords{s.Snapshot.Records(), s.Blocks, requiresStaffSession}, access)
}

// stateRecords overlays a snapshot with the pending blocks and the lease.
type stateRecords struct {
	store.Records
	blocks               *Blocks
	requiresStaffSession bool
}

func (r stateRecords) FindIdentity(party Party) policy.Identity {
	identity := r.Records.FindIdentity(party)
	identity.IsBlocked = identity.IsBlocked || r.blocks.Contains(party.ID)
	identity.RequiresSession = identity.RequiresSession && r.requiresStaffSession
	return identity
}

// Allows reports whether Check finds no denial.
func (s *State) Allows(access *Access) bool { return s.Check(access) == policy.NotDenied }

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
	case denial == policy.NotDenied:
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

		ServiceNameHash: message.GetServiceNameHash(),
		// A record that names no service, or neither a host nor a terminator, must not skip those checks.
		Service: cmp.Or(ids.Service(message.GetServiceId()), absentService),
	}
	if access.Host.ID == 0 {
		access.Terminator = cmp.Or(message.GetTerminatorId(), math.MaxUint32)
	}
	return access
}
