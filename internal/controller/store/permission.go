package store

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Permission is a level of access to the admin API. Each includes the lesser ones.
type Permission uint8

const (
	// PermissionNone is that of an identity with no role, and of an invalid actor.
	PermissionNone Permission = iota
	// PermissionRead is that of a viewer.
	PermissionRead
	// PermissionSupport is that of a helpdesk.
	PermissionSupport
	// PermissionAdminister is that of an admin.
	PermissionAdminister
)

var rolePermissions = map[apiv1.Role]Permission{
	apiv1.Role_ROLE_UNSPECIFIED: PermissionNone,
	apiv1.Role_ROLE_VIEWER:      PermissionRead,
	apiv1.Role_ROLE_HELPDESK:    PermissionSupport,
}

// String names the least role that has the permission.
func (p Permission) String() string { return [...]string{"none", "viewer", "helpdesk", "admin"}[p] }

func validateRole(role apiv1.Role) error {
	_, isKnown := rolePermissions[role]
	return requireCondition(isKnown, "role must be viewer or helpdesk")
}

// ResolvePermission returns what actor may do in this state. A mapped role counts
// only while the provider has a mapping for one of the actor's claims.
func (s *Snapshot) ResolvePermission(actor *apiv1.Actor) Permission {
	identity, _ := s.identities.findIdentity(actor.GetId())
	switch {
	case identity.Blocked || !identity.HasKey(actor.GetKey()):
		return PermissionNone
	case identity.Admin:
		return PermissionAdminister
	}
	claims := append([]*apiv1.Claim{actor.Claim}, actor.OtherClaims...)
	return rolePermissions[max(identity.Role, resolveMappedRole(s.OIDCProvider(identity.Staff.GetProvider()), claims))]
}

// SetActor makes the log check transaction against the rights of actor, which may be nil.
func SetActor(transaction *apiv1.Transaction, actor *apiv1.Actor) {
	transaction.ActorId = actor.GetId()
	transaction.ActorKey = actor.GetKey()
	transaction.ActorClaim = actor.GetClaim()
}

// readActor returns nil for a transaction of a controller.
func readActor(transaction *apiv1.Transaction) *apiv1.Actor {
	if transaction.ActorId == 0 {
		return nil
	}
	return &apiv1.Actor{Id: transaction.ActorId, Key: transaction.ActorKey, Claim: transaction.ActorClaim, OtherClaims: transaction.ActorOtherClaims}
}

func (s *Snapshot) checkActor(transaction *apiv1.Transaction, revision uint32) error {
	actor := readActor(transaction)
	if actor == nil {
		return nil
	}
	permission := s.ResolvePermission(actor)
	if permission < PermissionSupport {
		return apierror.New(apierror.PermissionDenied, "identity id=%d is not an unblocked admin or helpdesk with the presented key", actor.Id)
	}
	if permission < PermissionAdminister {
		if err := s.checkSupportTransaction(transaction); err != nil {
			return err
		}
	}
	if revision < revisionTrackedAuthority {
		return nil
	}
	// The actor is not blocked here, so this could only cancel a block that has yet to commit.
	for _, update := range transaction.Updates {
		if flag := update.GetSetBlocked(); flag != nil && !flag.Value && s.isSameSubject(ids.Identity(actor.Id), ids.Identity(s.identities.findID(flag.Name))) {
			return apierror.New(apierror.PermissionDenied, "identity %q cannot unblock itself", s.identities.findName(actor.Id))
		}
	}
	return nil
}

// ListSupportTargets returns the names of the identities that transaction blocks,
// unblocks or creates a token for. It fails if transaction does anything else.
func ListSupportTargets(transaction *apiv1.Transaction) ([]string, error) {
	var names []string
	for _, object := range transaction.Puts {
		if token := object.GetEnrollmentToken(); token.GetTargetKind() == apiv1.Kind_KIND_IDENTITY {
			names = append(names, token.Target)
		}
	}
	for _, update := range transaction.Updates {
		if flag := update.GetSetBlocked(); flag != nil {
			names = append(names, flag.Name)
		}
	}
	if transaction.Prune || len(names) != len(transaction.Puts)+len(transaction.Deletes)+len(transaction.Updates)+len(transaction.Assertions) {
		return nil, apierror.New(apierror.PermissionDenied, "role helpdesk may only block, unblock and enroll identities; this transaction needs an admin")
	}
	return names, nil
}

func (s *Snapshot) checkSupportTransaction(transaction *apiv1.Transaction) error {
	names, err := ListSupportTargets(transaction)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := s.checkSupportTarget(s.identities.findID(name)); err != nil {
			return err
		}
	}
	// A viewer can list the hashes of tokens, and a put with one would replace that token.
	for _, object := range transaction.Puts {
		if object.GetEnrollmentToken().Id != 0 || s.tokens.findID(ObjectName(object)) != 0 {
			return apierror.New(apierror.PermissionDenied, "role helpdesk may not choose the id of an enrollment token or replace one")
		}
	}
	return nil
}

// checkSupportTarget covers every identity of a staff subject, because a block does.
func (s *Snapshot) checkSupportTarget(id uint32) error {
	return checkUnprivileged(s.expandIdentity(ids.Identity(id), s.listStaffIdentities))
}

// CheckBlockAuthority refuses a helpdesk's block of a person who has a role at any provider of their issuer. Apply checks only the provider of target.
func (s *Snapshot) CheckBlockAuthority(actor *apiv1.Actor, target ids.Identity) error {
	if s.ResolvePermission(actor) != PermissionSupport {
		return nil
	}
	return checkUnprivileged(s.ListSubjectIdentities(target))
}

func isPrivileged(identity Identity) bool {
	return identity.Admin || max(identity.Role, identity.MappedRole) != apiv1.Role_ROLE_UNSPECIFIED
}

func checkUnprivileged(identities []Identity) error {
	index := slices.IndexFunc(identities, isPrivileged)
	if index < 0 {
		return nil
	}
	return apierror.New(apierror.PermissionDenied, "role helpdesk may not change an admin or an identity with a role, and this would change %q", identities[index].Name)
}
