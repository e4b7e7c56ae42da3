package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxRoleChangeCount bounds Snapshot.roleChanges. The next login repeats a change that is dropped.
const maxRoleChangeCount = 256

// tokenRecord is what the store keeps of an ID token. An ID token replaces only the record of one that
// is not newer. Both dates are the provider's, so neither its clock nor its backdating matters.
type tokenRecord struct {
	role apiv1.Role
	// claims is nil before Revision3, and until the subject first presents an ID token under it.
	claims *apiv1.RecordedClaims
}

// roleChange is a login whose ID token is not the one that the store has recorded.
type roleChange struct {
	identity ids.Identity
	user     *oidc.User
}

func (i *Identity) readTokenRecord() tokenRecord { return tokenRecord{i.MappedRole, i.RecordedClaims} }

func (s *Snapshot) newTokenRecord(user *oidc.User) tokenRecord {
	if s.ActiveRevision() < Revision3 {
		return tokenRecord{role: user.Role}
	}
	claims := &apiv1.RecordedClaims{IssuedAtMs: user.IssuedAtMs, Attributes: user.Attributes}
	if name := convertNameClaim(user.Name); ValidateName("name", name) == nil {
		claims.Name = name
	}
	if user.RoleClaim != nil {
		claims.RoleClaims = append([]*apiv1.Claim{user.RoleClaim}, user.OtherRoleClaims...)
	}
	return tokenRecord{user.Role, claims}
}

// merge returns the record that follows r once a subject of provider has presented another token.
func (r tokenRecord) merge(presented tokenRecord, provider *apiv1.OidcProvider) tokenRecord {
	if r.claims == nil {
		return presented
	}
	merged := r.claims.CloneVT()
	issuedAtMs := presented.claims.GetIssuedAtMs()
	switch isOlder := issuedAtMs != 0 && issuedAtMs < r.claims.IssuedAtMs; {
	case isOlder && resolveMappedRole(provider, r.claims.RoleClaims) == r.role:
		return r
	case isOlder, presented.claims == nil:
		// The mappings have changed, so the recorded role is not that of the newer token either.
	default:
		merged.IssuedAtMs = max(merged.IssuedAtMs, issuedAtMs)
		merged.Name, merged.Attributes = cmp.Or(presented.claims.Name, merged.Name), presented.claims.Attributes
	}
	merged.RoleClaims = presented.claims.GetRoleClaims()
	return tokenRecord{presented.role, merged}
}

// isWorthWriting reports whether r should replace stored. A later date alone counts
// only with a role, so that the refreshes of other staff cause no write.
func (r tokenRecord) isWorthWriting(stored tokenRecord) bool {
	if r.role != apiv1.Role_ROLE_UNSPECIFIED {
		return r.role != stored.role || !r.claims.EqualVT(stored.claims)
	}
	return r.role != stored.role || r.claims.GetName() != stored.claims.GetName() ||
		!slices.Equal(r.claims.GetAttributes(), stored.claims.GetAttributes())
}

// resolveMappedRole returns the greatest role that the mappings of provider give to one of claims.
func resolveMappedRole(provider *apiv1.OidcProvider, claims []*apiv1.Claim) (role apiv1.Role) {
	for _, mapping := range provider.GetMappings() {
		isMapped := func(claim *apiv1.Claim) bool {
			return mapping.Claim == claim.GetClaim() && mapping.Value == claim.GetValue()
		}
		if slices.ContainsFunc(claims, isMapped) {
			role = max(role, mapping.Role)
		}
	}
	return role
}

// mergeSubjectRecords returns the record that all identities of one subject should have after presented.
func (s *Snapshot) mergeSubjectRecords(identities []Identity, presented tokenRecord) tokenRecord {
	if len(identities) == 0 {
		return presented
	}
	newest := slices.MaxFunc(identities, func(a, b Identity) int {
		return cmp.Compare(a.RecordedClaims.GetIssuedAtMs(), b.RecordedClaims.GetIssuedAtMs())
	})
	return newest.readTokenRecord().merge(presented, s.OIDCProvider(newest.Staff.Provider))
}

func (e *edit) setMappedRole(request *apiv1.SetMappedRole) error {
	identity := e.identities.findMessage(request.IdentityId)
	if identity.GetStaff() == nil {
		return apierror.New(apierror.NotFound, "no staff identity has id=%d", request.IdentityId)
	}
	if e.revision < Revision3 {
		identity.MappedRole = request.Role
		return e.write(apiv1.Kind_KIND_IDENTITY, identity)
	}
	stored := tokenRecord{identity.MappedRole, identity.RecordedClaims}
	return e.writeTokenRecord(identity, stored.merge(tokenRecord{request.Role, request.Claims}, e.OIDCProvider(identity.Staff.Provider)))
}

// writeTokenRecord counts only another role as a change of the identity. New claims thus fail no write with an expected_index.
func (e *edit) writeTokenRecord(identity *apiv1.Identity, record tokenRecord) error {
	hasSameRole := identity.MappedRole == record.role
	identity.MappedRole, identity.RecordedClaims = record.role, record.claims
	if hasSameRole {
		e.identities.putBody(e.owner, identity)
		return nil
	}
	return e.write(apiv1.Kind_KIND_IDENTITY, identity)
}

// recordEnrollmentToken records the ID token of request for identity, which the caller writes, and for the others of its subject.
func (e *edit) recordEnrollmentToken(identity *apiv1.Identity, request *apiv1.EnrollStaff) error {
	if e.revision < Revision3 {
		identity.MappedRole = request.MappedRole
		return nil
	}
	identities := e.listStaffIdentities(request.Staff)
	record := e.mergeSubjectRecords(identities, tokenRecord{request.MappedRole, request.Claims})
	for _, each := range identities {
		if err := e.writeTokenRecord(e.identities.findMessage(uint32(each.ID)), record); err != nil {
			return err
		}
	}
	identity.MappedRole, identity.RecordedClaims = record.role, record.claims
	return nil
}

// IsMappedRoleOutdated reports whether the ID token of user should be recorded for a staff identity.
func (s *Snapshot) IsMappedRoleOutdated(identity *Identity, user *oidc.User) bool {
	stored := identity.readTokenRecord()
	return stored.merge(s.newTokenRecord(user), s.OIDCProvider(identity.Staff.Provider)).isWorthWriting(stored)
}

// queueRoleChange never waits, because a login may not.
func (s *Snapshot) queueRoleChange(identity *Identity, user *oidc.User) {
	if s.IsMappedRoleOutdated(identity, user) {
		select {
		case s.roleChanges <- roleChange{identity.ID, user}:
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

// TakeRoleChanges empties the queue, and returns the transaction that records the newest ID token of each subject in it.
// Only one goroutine may call it.
func (s *Snapshot) TakeRoleChanges() *apiv1.Transaction {
	users, transaction := map[subject]*oidc.User{}, &apiv1.Transaction{}
	for range len(s.roleChanges) {
		change := <-s.roleChanges
		if staff := s.identities.staff.Get(uint32(change.identity)); staff != nil {
			if other := users[newSubject(staff)]; other == nil || other.IssuedAtMs <= change.user.IssuedAtMs {
				users[newSubject(staff)] = change.user
			}
		}
	}
	if len(users) == 0 {
		return transaction
	}
	identities := map[subject][]Identity{}
	for _, identity := range s.selectStaff(func(staff *apiv1.Staff) bool { return users[newSubject(staff)] != nil }) {
		identities[newSubject(identity.Staff)] = append(identities[newSubject(identity.Staff)], identity)
	}
	for key, user := range users {
		transaction.Updates = append(transaction.Updates, s.buildRecordUpdates(identities[key], user)...)
	}
	return transaction
}

// BuildMappedRoleUpdates returns the updates that record the ID token of user for each identity of a subject.
func (s *Snapshot) BuildMappedRoleUpdates(staff *apiv1.Staff, user *oidc.User) []*apiv1.Update {
	return s.buildRecordUpdates(s.listStaffIdentities(staff), user)
}

func (s *Snapshot) buildRecordUpdates(identities []Identity, user *oidc.User) (updates []*apiv1.Update) {
	record := s.mergeSubjectRecords(identities, s.newTokenRecord(user))
	for _, identity := range identities {
		if record.isWorthWriting(identity.readTokenRecord()) {
			request := &apiv1.SetMappedRole{IdentityId: uint32(identity.ID), Role: record.role, Claims: record.claims}
			updates = append(updates, &apiv1.Update{Body: &apiv1.Update_SetMappedRole{SetMappedRole: request}})
		}
	}
	return updates
}

// isAttributeGranted reports whether the provider grants attribute to everyone, or still maps it and the recorded ID token granted it.
func (s *Snapshot) isAttributeGranted(identity *Identity, attribute string) bool {
	provider := s.OIDCProvider(identity.Staff.Provider)
	isMapped := slices.ContainsFunc(provider.GetMappings(), func(mapping *apiv1.ClaimMapping) bool {
		return slices.Contains(mapping.Attributes, attribute)
	})
	return slices.Contains(provider.GetAttributes(), attribute) || isMapped && slices.Contains(identity.RecordedClaims.GetAttributes(), attribute)
}
