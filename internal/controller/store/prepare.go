package store

import (
	"cmp"
	"slices"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// NeedsPreparation reports whether the proposer of transaction must call PrepareTransaction.
func (s *Snapshot) NeedsPreparation(transaction *apiv1.Transaction) bool {
	return s.activeRevision < Revision3 && s.hasPreparedPart(transaction)
}

// hasPreparedPart reports whether resolveTerminatorKinds or preparePuts may refuse or modify transaction.
func (s *Snapshot) hasPreparedPart(transaction *apiv1.Transaction) bool {
	isPreparedPut := func(object *apiv1.Object) bool {
		if identity := object.GetIdentity(); identity != nil {
			return hasRole(identity) || identity.Blocked != nil || identity.Staff != nil || s.checkAttributesClaimed(identity) != nil
		}
		if object.GetService().GetResumeTimeoutMs() != 0 {
			return true
		}
		if settings := object.GetClusterSettings(); settings != nil {
			return settings.VoterPlacement != apiv1.Placement_PLACEMENT_UNSPECIFIED || len(settings.RegionNeighbors) > 0
		}
		return object.GetEnrollmentToken() != nil || object.GetEnrollmentKey() != nil || object.GetOidcProvider().GetJwks() != "" || hasWeight(object) ||
			object.GetService().GetAddressable()
	}
	isBlock := func(update *apiv1.Update) bool { return update.GetSetBlocked() != nil }
	isPreparedDelete := func(reference *apiv1.Reference) bool {
		return slices.Contains([]apiv1.Kind{apiv1.Kind_KIND_IDENTITY, apiv1.Kind_KIND_OIDC_PROVIDER, apiv1.Kind_KIND_TERMINATOR}, reference.GetKind())
	}
	return transaction.Prune || slices.ContainsFunc(transaction.Deletes, isPreparedDelete) || slices.ContainsFunc(transaction.Puts, isPreparedPut) ||
		slices.ContainsFunc(transaction.Updates, isBlock) && s.hasSharedIssuer()
}

// PrepareTransaction refuses or modifies a valid transaction before it enters the log. s must be current.
// From Revision3 the log applies these rules instead, so that no concurrent write can come between a check and its effect.
func (s *Snapshot) PrepareTransaction(transaction *apiv1.Transaction) error {
	if e := s.simulateDeletes(transaction); e != nil {
		return e.preparePuts()
	}
	return nil
}

// simulateDeletes returns the state that the puts will find, and may modify the deletes. It returns
// nil if Apply refuses transaction before the puts, so that the log keeps that refusal for a repeat of the request.
func (s *Snapshot) simulateDeletes(transaction *apiv1.Transaction) *edit {
	s.resolveTerminatorKinds(transaction.Deletes)
	e := &edit{Snapshot: s.advance(s.index), owner: persistent.NewOwner(), base: s, transaction: transaction, revision: max(MinRevision, s.ActiveRevision()), result: &apiv1.TransactionResult{}}
	if cmp.Or(s.checkActor(transaction, MinRevision), e.applyDeletes()) != nil {
		return nil
	}
	return e
}

// cloneIfPrepared returns a transaction that runTransaction may modify.
func (s *Snapshot) cloneIfPrepared(transaction *apiv1.Transaction) *apiv1.Transaction {
	if s.hasPreparedPart(transaction) {
		return transaction.CloneVT()
	}
	return transaction
}

// prepareAndDelete applies the deletes, with the preparation that the revision leaves to the log.
func (e *edit) prepareAndDelete() error {
	isPrepared := e.revision >= Revision3 && e.hasPreparedPart(e.transaction)
	if isPrepared {
		e.resolveTerminatorKinds(e.transaction.Deletes)
	}
	switch err := e.applyDeletes(); {
	case err != nil:
		return err
	case isPrepared:
		return e.preparePuts()
	case e.revision == revisionAuthorityHistory:
		return e.checkAuthority()
	}
	return nil
}

// preparePuts runs between the deletes and the puts. A second run changes no outcome.
func (e *edit) preparePuts() error {
	for _, object := range e.transaction.Puts {
		err := cmp.Or(e.checkSecretUnused(object), e.prepareProviderKeys(object), e.checkWeightSupported(object), e.checkAddressableSupported(object),
			e.checkRouterKeySupported(object.GetEnrollmentKey()), e.preparePlacement(object.GetClusterSettings()), e.checkResumeTimeoutSupported(object.GetService()),
			e.prepareRegionNeighbors(object.GetClusterSettings()))
		if identity := object.GetIdentity(); identity != nil {
			e.keepClaimedAttributes(identity)
			err = cmp.Or(e.checkNotOrphaned(identity), e.checkAttributesClaimed(identity), e.checkStaffOrigin(object))
		}
		if err != nil {
			return locateObjectError(err, object)
		}
	}
	e.extendBlocksToIssuers()
	return e.checkAuthority()
}

func hasWeight(object *apiv1.Object) bool {
	return object.GetTerminator().GetWeight()+object.GetHostSettings().GetWeight() > 0
}

// checkWeightSupported keeps a weight from the controllers of v0.4.1, which would ignore it.
func (e *edit) checkWeightSupported(object *apiv1.Object) error {
	return requireCondition(e.revision >= Revision3 || !hasWeight(object), "weight needs a later release than v0.4.1 on every controller")
}

func (e *edit) checkAuthority() error {
	hasHelpdesk := sync.OnceValue(e.base.hasHelpdesk)
	for _, object := range e.transaction.Puts {
		if identity := object.GetIdentity(); identity != nil {
			if err := e.checkPromotion(identity, hasHelpdesk); err != nil {
				return locateObjectError(err, object)
			}
		}
	}
	return e.checkBlocksRemain()
}

// DryRunPrepared is DryRun after PrepareTransaction. It also returns the state that would result.
func (s *Snapshot) DryRunPrepared(transaction *apiv1.Transaction) (*Snapshot, *apiv1.TransactionResult, error) {
	if s.NeedsPreparation(transaction) && Validate(transaction) == nil {
		if err := s.PrepareTransaction(transaction); err != nil {
			return nil, nil, err
		}
	}
	return s.preview(transaction)
}

// resolveTerminatorKinds lets a delete of a terminator name a host's terminator too.
func (s *Snapshot) resolveTerminatorKinds(references []*apiv1.Reference) {
	for _, reference := range references {
		if reference.Kind == apiv1.Kind_KIND_TERMINATOR && s.terminators.findID(reference.Name) == 0 && s.records.findID(reference.Name) != 0 {
			reference.Kind = apiv1.Kind_KIND_TERMINATOR_RECORD
		}
	}
}

// checkSecretUnused keeps an enrollment token from replacing another, or from hiding an enrollment key.
func (s *Snapshot) checkSecretUnused(object *apiv1.Object) error {
	token, key := object.GetEnrollmentToken(), object.GetEnrollmentKey()
	isUsed := token != nil && (s.EnrollmentToken(token.SecretHash) != nil || s.EnrollmentKey(token.SecretHash) != nil) ||
		key != nil && s.EnrollmentToken(key.SecretHash) != nil
	if isUsed {
		return apierror.New(apierror.Conflict, "secret_hash belongs to an existing enrollment token or key")
	}
	return nil
}

// prepareProviderKeys keeps an export of v0.4.0, which holds jwks, from restoring keys that were replaced.
func (e *edit) prepareProviderKeys(object *apiv1.Object) error {
	provider := object.GetOidcProvider()
	if provider.GetJwks() == "" || object.ReplacesJwks {
		return nil
	}
	stored := e.OIDCProvider(provider.Name)
	hasKeys := stored.GetIssuer() == provider.Issuer && stored.Jwks != ""
	if hasKeys && stored.Jwks == provider.Jwks {
		// The put then keeps the keys of a concurrent replacement.
		provider.Jwks = ""
	} else if hasKeys || stored == nil && e.hasDeletedProvider() || slices.Contains(e.authority.GetReplacedKeySets(), hashKeySet(provider.Jwks)) {
		return apierror.New(apierror.Conflict, "jwks is not the current key set, and may be from an old export; remove that field, or to replace the keys, write it as a mapping and use a command of v0.4.1 or later")
	}
	return nil
}

// hasDeletedProvider covers the deletions of every release, because no ID is used twice. Each cluster epoch skips otherIDsPerEpoch.
func (s *Snapshot) hasDeletedProvider() bool {
	return int(s.lastIDs[apiv1.Kind_KIND_OIDC_PROVIDER]%otherIDsPerEpoch) > s.providers.size()
}

// hasExportedStaffForm reports whether a put leaves the identity's attributes to its ID token.
func hasExportedStaffForm(identity *apiv1.Identity) bool {
	return identity.GetSelfEnrolled() && identity.Staff != nil && len(identity.Attributes) == 0
}

// keepClaimedAttributes completes the exported form of an identity whose attributes came from an ID token.
func (s *Snapshot) keepClaimedAttributes(identity *apiv1.Identity) {
	if !hasExportedStaffForm(identity) {
		return
	}
	if stored, _ := s.IdentityByName(identity.Name); stored.SelfEnrolled && stored.Staff != nil {
		// After a concurrent deletion the ID fails the put, which would otherwise make the attributes permanent.
		identity.Id, identity.Attributes = cmp.Or(identity.Id, uint32(stored.ID)), slices.Clone(stored.Attributes)
	}
}

// checkAttributesClaimed refuses a new attribute for an identity whose every login checks its attributes against the ID token.
func (s *Snapshot) checkAttributesClaimed(identity *apiv1.Identity) error {
	if s.providers.size() == 0 {
		return nil
	}
	stored, _ := s.IdentityByName(identity.Name)
	isNew := func(attribute string) bool {
		return !slices.Contains(stored.Attributes, attribute) && !s.isAttributeGranted(&stored, attribute)
	}
	if !stored.SelfEnrolled || stored.Staff == nil || !slices.ContainsFunc(identity.Attributes, isNew) {
		return nil
	}
	return apierror.New(apierror.Conflict, "its attributes come from OIDC provider %q, so attribute %q would stop its logins; map a claim to it, and let the person enroll again",
		stored.Staff.Provider, identity.Attributes[slices.IndexFunc(identity.Attributes, isNew)])
}

// checkStaffOrigin keeps an export of v0.4.0, which lists the attributes that ID tokens granted, from making them permanent.
func (e *edit) checkStaffOrigin(object *apiv1.Object) error {
	identity := object.GetIdentity()
	isNewStaff := identity.Staff != nil && e.identities.findID(identity.Name) == 0
	if !isNewStaff || len(identity.Attributes) == 0 || object.HasFixedAttributes {
		return nil
	}
	return apierror.New(apierror.Conflict, "should this new staff identity have its attributes whatever its ID token says? "+
		"If so, add `self_enrolled: false` and use a command newer than v0.4.1, or set has_fixed_attributes in the API. "+
		"If the document is from an old export, remove it, and let the person enroll")
}

// checkNotOrphaned refuses a put of an identity that the deletion of its provider would replace with a new one.
func (e *edit) checkNotOrphaned(identity *apiv1.Identity) error {
	if len(e.deleted[apiv1.Kind_KIND_OIDC_PROVIDER]) == 0 {
		return nil
	}
	if stored, _ := e.base.IdentityByName(identity.Name); stored.Staff != nil && e.OIDCProvider(stored.Staff.Provider) == nil {
		return apierror.New(apierror.Conflict, "it belongs to OIDC provider %q, which the transaction deletes with its identities; keep that provider, or delete it first", stored.Staff.Provider)
	}
	return nil
}

func hasRole(identity *apiv1.Identity) bool {
	return identity.GetAdmin() || identity.GetRole() != apiv1.Role_ROLE_UNSPECIFIED
}

// checkPromotion refuses a first role for an identity whose key a helpdesk may hold. A staff identity's key is useless without its ID token.
func (e *edit) checkPromotion(identity *apiv1.Identity, hasHelpdesk func() bool) error {
	if !hasRole(identity) || len(identity.PublicKey) > 0 || identity.Staff != nil {
		return nil
	}
	stored := e.identities.findMessage(e.identities.findID(identity.Name))
	if stored == nil || hasRole(stored) || stored.Staff != nil || stored.GetSelfEnrolled() {
		return nil
	}
	token := e.tokens.rows.Get(e.identityTokens.Get(stored.Id))
	creator, _ := e.base.identities.findIdentity(token.GetCreator().GetId())
	// An expired token is deleted, so the origin of an older key is unknown.
	isOriginKnown := slices.Equal(token.GetRedeemedKey(), stored.PublicKey)
	followsFormerHelpdesks := e.authority != nil && stored.KeyIndex > e.authority.LastHelpdeskIndex
	if len(stored.PublicKey) == 0 || isOriginKnown && creator.Admin || !isOriginKnown && followsFormerHelpdesks && !hasHelpdesk() {
		return nil
	}
	return apierror.New(apierror.Conflict, "a helpdesk may have enrolled it and hold its key; before it gets a role, enroll it again with an admin's token, or give its public_key")
}

func mapsHelpdesk(provider *apiv1.OidcProvider) bool {
	return slices.ContainsFunc(provider.Mappings, func(mapping *apiv1.ClaimMapping) bool { return mapping.Role == apiv1.Role_ROLE_HELPDESK })
}

func (s *Snapshot) hasHelpdesk() bool {
	for provider := range s.OIDCProviders() {
		if mapsHelpdesk(provider) {
			return true
		}
	}
	for id := range s.identities.allIDs() {
		if _, row := s.identities.findRow(id); row.readRole(roleShift) == apiv1.Role_ROLE_HELPDESK {
			return true
		}
	}
	return false
}
