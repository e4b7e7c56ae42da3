package store

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// readCreator returns the actor whose authority a new enrollment secret carries, or nil.
func (e *edit) readCreator() *apiv1.Actor {
	if e.revision < revisionTrackedAuthority {
		return nil
	}
	return readActor(e.transaction).CloneVT()
}

func (s *Snapshot) selectTokenIndex(targetKind apiv1.Kind) *persistent.Vector[uint32] {
	if targetKind == apiv1.Kind_KIND_ROUTER {
		return &s.routerTokens
	}
	return &s.identityTokens
}

// readPublicKey returns the key of an identity or a router.
func readPublicKey(target *apiv1.Object) []byte {
	return keepIfEmpty(target.GetIdentity().GetPublicKey(), target.GetRouter().GetPublicKey())
}

// mergeEnrollmentToken also removes the target's previous token.
func (e *edit) mergeEnrollmentToken(token *apiv1.EnrollmentToken) (err error) {
	if token.TargetId, err = e.resolveName(token.TargetKind, token.Target); err != nil {
		return err
	}
	token.RedeemedKey = e.tokens.rows.Get(token.Id).GetRedeemedKey()
	token.TargetKey = nil
	if token.Creator = e.readCreator(); token.Creator == nil {
		return nil
	}
	token.TargetKey = readPublicKey(e.findTable(token.TargetKind).findObject(token.TargetId))
	previous := e.tokens.rows.Get(e.selectTokenIndex(token.TargetKind).Get(token.TargetId))
	hasSameTarget := previous.GetTargetKind() == token.TargetKind && previous.GetTargetId() == token.TargetId
	if hasSameTarget && previous.Creator != nil && previous.Id != token.Id {
		e.removeObject(apiv1.Kind_KIND_ENROLLMENT_TOKEN, previous.Id)
	}
	return nil
}

// checkTokenAuthority treats a redemption as a late write by the token's creator.
func (e *edit) checkTokenAuthority(token *apiv1.EnrollmentToken, targetKey []byte) error {
	if token.Creator == nil {
		// The creator may have been removed, so the token must not take over an admin.
		target, _ := e.identities.findIdentity(token.TargetId)
		replacesAdminKey := token.TargetKind == apiv1.Kind_KIND_IDENTITY && target.Admin && target.Enrolled
		if replacesAdminKey && e.revision >= revisionTrackedAuthority {
			return apierror.New(apierror.Unauthenticated, "the enrollment token records no creator, so it cannot replace the key of admin %q: create a new one", token.Target)
		}
		return nil
	}
	if err := e.checkTokenCreator(token, e.ResolvePermission(token.Creator)); err != nil {
		return err
	}
	if !slices.Equal(token.TargetKey, targetKey) {
		return apierror.New(apierror.Unauthenticated, "the enrollment token is void: %q got another key after the token was created", token.Target)
	}
	return nil
}

// checkTokenCreator requires that a creator with permission could create token in this state.
func (s *Snapshot) checkTokenCreator(token *apiv1.EnrollmentToken, permission Permission) error {
	maySupport := permission == PermissionSupport && token.TargetKind == apiv1.Kind_KIND_IDENTITY && s.checkSupportTarget(token.TargetId) == nil
	if permission < PermissionAdminister && !maySupport {
		return apierror.New(apierror.Unauthenticated, "the enrollment token is void: its creator, identity id=%d, may no longer enroll %q", token.Creator.Id, token.Target)
	}
	return nil
}

func (s *Snapshot) checkKeyCreator(key *apiv1.EnrollmentKey) error {
	if key.GetCreator() != nil && s.ResolvePermission(key.Creator) < PermissionAdminister {
		return apierror.New(apierror.Unauthenticated, "enrollment key %q is void: its creator, identity id=%d, is no longer an admin with the same key", key.Name, key.Creator.Id)
	}
	return nil
}

// voidRevivedSecrets erases the creator's key from each void token or key that the transaction would make valid again.
// Doing so when the authority returns, and not when it ends, keeps the block of an admin with many tokens fast.
func (e *edit) voidRevivedSecrets() error {
	concernsRole := func(before, after Identity) bool { return isPrivileged(before) || isPrivileged(after) }
	if e.revision < revisionAuthorityHistory || !e.hasChangedProvider() && !e.hasChangedIdentity(concernsRole) {
		return nil
	}
	isValid := func(s *Snapshot, token *apiv1.EnrollmentToken) bool {
		return s.checkTokenCreator(token, s.ResolveRecordedPermission(token.Creator)) == nil
	}
	for token := range e.base.tokens.rows.All() {
		isUnused := len(token.Creator.GetKey()) > 0 && len(token.RedeemedKey) == 0 && e.tokens.rows.Get(token.Id) == token
		if isUnused && !isValid(e.base, token) && isValid(e.Snapshot, token) {
			token = token.CloneVT()
			token.Creator.Key = nil
			if err := e.write(apiv1.Kind_KIND_ENROLLMENT_TOKEN, token); err != nil {
				return err
			}
		}
	}
	for key := range e.base.keys.rows.All() {
		if e.keys.rows.Get(key.Id) == key && e.base.checkKeyCreator(key) != nil && e.checkKeyCreator(key) == nil {
			key = key.CloneVT()
			key.Creator.Key = nil
			if err := e.write(apiv1.Kind_KIND_ENROLLMENT_KEY, key); err != nil {
				return err
			}
		}
	}
	return nil
}
