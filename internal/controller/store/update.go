package store

import (
	"cmp"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (e *edit) applyUpdates() error {
	for _, update := range e.transaction.Updates {
		var err error
		switch body := update.CloneVT().Body.(type) {
		case *apiv1.Update_SetBlocked:
			err = e.setBlocked(body.SetBlocked)
		case *apiv1.Update_SetDraining:
			err = e.setDraining(body.SetDraining)
		case *apiv1.Update_SetSigningKeys:
			err = e.setSigningKeys(body.SetSigningKeys)
		case *apiv1.Update_Enroll:
			err = e.enroll(body.Enroll)
		case *apiv1.Update_EnrollStaff:
			err = e.enrollStaff(body.EnrollStaff)
		case *apiv1.Update_SetMappedRole:
			err = e.setMappedRole(body.SetMappedRole)
		case *apiv1.Update_SetProviderKeys:
			err = e.setProviderKeys(body.SetProviderKeys)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *edit) setDraining(flag *apiv1.SetFlag) error {
	router := e.routers.findByName(flag.Name).CloneVT()
	if router == nil || flag.Id != 0 && flag.Id != router.Id {
		return newNotFound(apiv1.Kind_KIND_ROUTER, flag.Name)
	}
	router.Draining = trueOrNil(flag.Value)
	return e.write(apiv1.Kind_KIND_ROUTER, router)
}

func (e *edit) setSigningKeys(request *apiv1.SetSigningKeys) error {
	controller := e.controllers.findByName(request.Controller).CloneVT()
	if controller == nil {
		return newNotFound(apiv1.Kind_KIND_CONTROLLER, request.Controller)
	}
	controller.SigningKeys = request.Keys
	return e.write(apiv1.Kind_KIND_CONTROLLER, controller)
}

func (e *edit) enroll(request *apiv1.Enroll) error {
	if e.transaction.TimeMs <= 0 {
		return newInvalid("enrollment requires time_ms")
	}
	token, key := e.EnrollmentToken(request.SecretHash), e.EnrollmentKey(request.SecretHash)
	switch expiryMs := cmp.Or(token.GetExpiryMs(), key.GetExpiryMs()); {
	case token == nil && key == nil:
		return apierror.New(apierror.Unauthenticated, "the enrollment token is unknown or expired, or a newer token for its target replaced it")
	case e.transaction.TimeMs >= expiryMs:
		return apierror.New(apierror.Unauthenticated, "the enrollment token expired: expiry_ms=%d time_ms=%d", expiryMs, e.transaction.TimeMs)
	case token != nil:
		return e.redeemToken(token.CloneVT(), request)
	}
	return e.redeemKey(key.CloneVT(), request)
}

func (e *edit) redeemToken(token *apiv1.EnrollmentToken, request *apiv1.Enroll) error {
	target := e.findTable(token.TargetKind).findObject(token.TargetId).CloneVT()
	if target == nil {
		return apierror.New(apierror.Unauthenticated, "the enrollment token's %s was deleted", KindName(token.TargetKind))
	}
	currentKey := readPublicKey(target)
	isRetry := slices.Equal(token.RedeemedKey, request.PublicKey) && slices.Equal(currentKey, request.PublicKey)
	if len(token.RedeemedKey) > 0 && !isRetry {
		return apierror.New(apierror.Unauthenticated, "the enrollment token was already used")
	}
	if err := e.checkTokenAuthority(token, currentKey); err != nil && !isRetry {
		return err
	}
	token.RedeemedKey = request.PublicKey
	if err := e.write(apiv1.Kind_KIND_ENROLLMENT_TOKEN, token); err != nil {
		return err
	}
	router := target.GetRouter()
	if router == nil {
		return e.enrollIdentity(target.GetIdentity(), request.PublicKey)
	}
	if len(request.ExchangeKey) == 0 {
		return newInvalid("enrolling router %q requires exchange_key", router.Name)
	}
	router.PublicKey, router.ExchangeKey = request.PublicKey, request.ExchangeKey
	e.result.Enrolled, e.result.EnrolledId = &apiv1.Reference{Kind: apiv1.Kind_KIND_ROUTER, Name: router.Name}, router.Id
	return e.write(apiv1.Kind_KIND_ROUTER, router)
}

func (e *edit) redeemKey(key *apiv1.EnrollmentKey, request *apiv1.Enroll) (err error) {
	if err := ValidateName("name", request.Name); err != nil {
		return err
	}
	if key.ForRouters {
		return e.redeemRouterKey(key, request)
	}
	identity := e.identities.findMessage(e.identities.findID(request.Name))
	isInScope := identity != nil && !identity.GetAdmin() && identity.Role == nil && identity.Staff == nil && policy.ContainsAll(identity.Attributes, key.Attributes)
	switch keyError := e.checkKeyUsable(key); {
	case isInScope && slices.Equal(identity.PublicKey, request.PublicKey):
		return e.enrollIdentity(identity, request.PublicKey)
	case keyError != nil:
		return keyError
	case key.ClaimExisting && (!isInScope || len(identity.PublicKey) > 0):
		return apierror.New(apierror.PermissionDenied, "enrollment key %q cannot claim identity %q: it must exist, have all of the key's attributes, have no key or role, and be neither admin nor staff",
			key.Name, request.Name)
	case !key.ClaimExisting && identity != nil:
		return apierror.New(apierror.Conflict, "identity %q already exists", request.Name)
	case !key.ClaimExisting:
		if identity, err = e.newSelfEnrolledIdentity(request.Name, key.Attributes); err != nil {
			return err
		}
	}
	key.UseCount++
	if err := e.write(apiv1.Kind_KIND_ENROLLMENT_KEY, key); err != nil {
		return err
	}
	return e.enrollIdentity(identity, request.PublicKey)
}

func (e *edit) checkKeyUsable(key *apiv1.EnrollmentKey) error {
	if err := e.checkKeyCreator(key); err != nil || key.MaxUses == 0 || key.UseCount < key.MaxUses {
		return err
	}
	return apierror.New(apierror.Unauthenticated, "enrollment key %q reached max_uses=%d", key.Name, key.MaxUses)
}

func (e *edit) enrollStaff(request *apiv1.EnrollStaff) error {
	_, err := e.resolveName(apiv1.Kind_KIND_OIDC_PROVIDER, request.Staff.Provider)
	if err != nil {
		return err
	}
	if blocked, found := e.findBlockedIdentity(request.Staff); found && e.revision >= revisionTrackedAuthority {
		return newSubjectBlocked(blocked.Name)
	}
	identity := e.identities.findMessage(e.identities.findID(request.Name))
	switch {
	case identity == nil:
		if e.revision >= Revision3 {
			// Another subject may have taken the name since the proposer checked it.
			if err := e.checkPersonName(request.Staff, TrimDeviceName(request.Name)); err != nil {
				return err
			}
		}
		if identity, err = e.newSelfEnrolledIdentity(request.Name, request.Attributes); err != nil {
			return err
		}
		identity.Staff = request.Staff
	case !identity.Staff.EqualVT(request.Staff):
		return apierror.New(apierror.Conflict, "identity %q exists and does not belong to this subject", request.Name)
	case request.KeepsKey && e.revision >= Revision3 && len(identity.PublicKey) > 0 && !slices.Equal(identity.PublicKey, request.PublicKey):
		return NewDeviceConflict(identity.Name)
	case identity.GetSelfEnrolled():
		identity.Attributes = sortUnique(request.Attributes)
	}
	if err := e.recordEnrollmentToken(identity, request); err != nil {
		return err
	}
	return e.enrollIdentity(identity, request.PublicKey)
}

func (e *edit) newSelfEnrolledIdentity(name string, attributes []string) (*apiv1.Identity, error) {
	id, err := e.assignID(apiv1.Kind_KIND_IDENTITY, name, 0)
	return &apiv1.Identity{Id: id, Name: name, Attributes: sortUnique(attributes), SelfEnrolled: true}, err
}

func (e *edit) enrollIdentity(identity *apiv1.Identity, publicKey []byte) error {
	if identity.GetBlocked() {
		return apierror.New(apierror.PermissionDenied, "identity %q is blocked", identity.Name)
	}
	e.setIdentityKey(identity, publicKey)
	e.result.Enrolled, e.result.EnrolledId = &apiv1.Reference{Kind: apiv1.Kind_KIND_IDENTITY, Name: identity.Name}, identity.Id
	return e.write(apiv1.Kind_KIND_IDENTITY, identity)
}
