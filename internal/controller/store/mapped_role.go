package store

import (
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxRoleChangeCount bounds Snapshot.roleChanges. The next login repeats a change that is dropped.
const maxRoleChangeCount = 256

// roleChange is a login whose ID token granted another role than the identity's MappedRole.
type roleChange struct {
	identity              ids.Identity
	storedRole, tokenRole apiv1.Role
}

// queueRoleChange never waits, because a login may not.
func (s *Snapshot) queueRoleChange(identity *Identity, tokenRole apiv1.Role) {
	if tokenRole != identity.MappedRole {
		select {
		case s.roleChanges <- roleChange{identity.ID, identity.MappedRole, tokenRole}:
		default:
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
			transaction.Updates = append(transaction.Updates, s.BuildMappedRoleUpdates(identity.Staff, change.tokenRole)...)
		}
	}
	return transaction
}

// BuildMappedRoleUpdates returns the updates that record role for each identity of a subject.
func (s *Snapshot) BuildMappedRoleUpdates(staff *apiv1.Staff, role apiv1.Role) (updates []*apiv1.Update) {
	for _, identity := range s.listStaffIdentities(staff) {
		if identity.MappedRole != role {
			updates = append(updates, &apiv1.Update{Body: &apiv1.Update_SetMappedRole{SetMappedRole: &apiv1.SetMappedRole{IdentityId: uint32(identity.ID), Role: role}}})
		}
	}
	return updates
}
