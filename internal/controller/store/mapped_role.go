package store

import (
	"errors"

	"github.com/wirrin-logistics/holdfast/internal/auth/oidc"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxRoleChangeCount bounds Snapshot.roleChanges. The next login repeats a change that is dropped.
const maxRoleChangeCount = 256

// roleChange is a login whose ID token granted another role than the identity's MappedRole.
type roleChange struct {
	identity   ids.Identity
	storedRole apiv1.Role
	user       *oidc.User
}

func (e *edit) assignMappedRole(identity *apiv1.Identity, role apiv1.Role) {
	if identity.MappedRole != role {
		identity.MappedRole = role
		e.roleTimesMs.Set(e.owner, identity.Id, e.transaction.TimeMs)
	}
}

// IsMappedRoleOutdated reports whether the ID token of user grants another role than the identity's
// MappedRole. Another device may still hold a token from before that role was recorded, which does not count.
func (s *Snapshot) IsMappedRoleOutdated(identity *Identity, user *oidc.User) bool {
	return user.Role != identity.MappedRole && !user.IsIssuedBefore(s.roleTimesMs.Get(uint32(identity.ID)))
}

// queueRoleChange never waits, because a login may not.
func (s *Snapshot) queueRoleChange(identity *Identity, user *oidc.User) {
	if s.IsMappedRoleOutdated(identity, user) {
		select {
		case s.roleChanges <- roleChange{identity.ID, identity.MappedRole, user}:
		default:
		}
	}
}

// queueExclusion ends the mapped role of a subject whose ID token was refused for lack of a required claim.
func (s *Snapshot) queueExclusion(provider *apiv1.OidcProvider, refusal error) {
	if exclusion, isExcluded := errors.AsType[oidc.ExclusionError](refusal); isExcluded {
		for _, identity := range s.listStaffIdentities(&apiv1.Staff{Provider: provider.Name, Subject: exclusion.User.Subject}) {
			s.queueRoleChange(&identity, exclusion.User)
		}
	}
}

// TakeRoleChanges empties the queue, and returns the transaction that records those changes that no write has superseded.
// Only one goroutine may call it.
func (s *Snapshot) TakeRoleChanges() *apiv1.Transaction {
	transaction := &apiv1.Transaction{}
	for range len(s.roleChanges) {
		change := <-s.roleChanges
		if identity, found := s.Identity(change.identity); found && identity.MappedRole == change.storedRole {
			transaction.Updates = append(transaction.Updates, s.BuildMappedRoleUpdates(identity.Staff, change.user)...)
		}
	}
	return transaction
}

// BuildMappedRoleUpdates returns the updates that record the role of user for each identity of a subject.
func (s *Snapshot) BuildMappedRoleUpdates(staff *apiv1.Staff, user *oidc.User) (updates []*apiv1.Update) {
	for _, identity := range s.listStaffIdentities(staff) {
		if s.IsMappedRoleOutdated(&identity, user) {
			updates = append(updates, &apiv1.Update{Body: &apiv1.Update_SetMappedRole{SetMappedRole: &apiv1.SetMappedRole{IdentityId: uint32(identity.ID), Role: user.Role}}})
		}
	}
	return updates
}
