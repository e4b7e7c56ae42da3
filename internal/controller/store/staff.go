package store

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	"github.com/wirrin-logistics/holdfast/internal/system/textfile"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// BuildStaffEnrollment verifies an ID token and returns the update that enrolls
// publicKey for its subject. The identity is named after the provider's name
// claim at the subject's first enrollment, followed by "+" and deviceName if that is not empty. An empty providerName selects the first that accepts the token.
func (s *Snapshot) BuildStaffEnrollment(providerName, idToken, deviceName string, publicKey []byte, clusterTime time.Time) (*apiv1.Update, error) {
	token, err := oidc.ParseToken(idToken)
	if err != nil {
		return nil, newUnauthenticated(err)
	}
	err = apierror.New(apierror.Unauthenticated, "no OIDC provider of this enrollment has the ID token's %s", token.DescribeOrigin())
	// Providers that share an issuer and an audience may differ in their required claims.
	for provider := range s.OIDCProviders() {
		if !token.IsFrom(provider) || providerName != "" && provider.Name != providerName {
			continue
		}
		user, verifyError := token.Verify(provider, clusterTime)
		if verifyError == nil {
			return s.buildEnrollStaff(provider, user, deviceName, publicKey)
		}
		s.queueExclusion(provider, verifyError)
		err = newUnauthenticated(verifyError)
	}
	return nil, err
}

func (s *Snapshot) buildEnrollStaff(provider *apiv1.OidcProvider, user *oidc.User, deviceName string, publicKey []byte) (*apiv1.Update, error) {
	// v0.2.0 could commit a provider that is not restricted.
	if err := cmp.Or(oidc.CheckRestricted(provider), user.OmittedClaim, user.UnverifiedName); err != nil {
		return nil, newUnauthenticated(err)
	}
	if user.Name == "" {
		return nil, apierror.New(apierror.Unauthenticated, "ID token lacks a verified value for the name claim of provider %q", provider.Name)
	}
	staff, deviceSuffix := &apiv1.Staff{Provider: provider.Name, Subject: user.Subject}, ""
	if deviceName != "" {
		deviceSuffix = "+" + deviceName
	}
	personName := s.selectPersonName(staff, convertNameClaim(user.Name), deviceSuffix)
	if err := cmp.Or(ValidateName("name claim", personName), s.checkPersonName(staff, personName)); err != nil {
		return nil, err
	}
	update := &apiv1.Update{Body: &apiv1.Update_EnrollStaff{EnrollStaff: &apiv1.EnrollStaff{
		Name: personName + deviceSuffix, Staff: staff, Attributes: user.Attributes, PublicKey: publicKey,
		MappedRole: user.Role, Claims: s.newTokenRecord(user).claims,
	}}}
	return update, validateUpdate(update)
}

// VerifyIDToken returns the content of a valid ID token for the subject of a staff identity.
func (s *Snapshot) VerifyIDToken(identity *Identity, idToken string, clusterTime time.Time) (*oidc.User, error) {
	provider := s.OIDCProvider(identity.Staff.Provider)
	switch {
	case idToken == "":
		return nil, apierror.New(apierror.Unauthenticated, "identity %q needs an ID token from provider %q: run `holdfast login --oidc`", identity.Name, identity.Staff.Provider)
	case provider == nil:
		return nil, apierror.New(apierror.Unauthenticated, "OIDC provider %q does not exist", identity.Staff.Provider)
	case clusterTime.IsZero():
		return nil, apierror.New(apierror.NotReady, "the controller cannot check an ID token before it knows cluster time")
	}
	token, err := oidc.ParseToken(idToken)
	if err != nil {
		return nil, newUnauthenticated(err)
	}
	user, err := token.Verify(provider, clusterTime)
	if errors.Is(err, oidc.ErrUnknownKey) {
		s.unknownKeys.RecordRefusal(provider.Name, clusterTime)
	}
	if err != nil {
		s.queueExclusion(provider, err)
		return nil, newUnauthenticated(err)
	}
	if user.Subject != identity.Staff.Subject {
		return nil, apierror.New(apierror.Unauthenticated, "ID token is for another subject than identity %q", identity.Name)
	}
	s.presentedNames.observeName(identity, user).wait()
	return user, nil
}

// ReadKeyRefusals describes the ID tokens of enrolled staff that no key of provider
// has verified at this controller, since the last change to any provider.
func (s *Snapshot) ReadKeyRefusals(provider string) oidc.KeyRefusals {
	return s.unknownKeys.ReadRefusals(provider)
}

// CheckStaffLogin returns nil at once unless identity is staff. Staff need a
// valid ID token for their subject. If an enrollment took their attributes from
// claims, the token must still grant all of them: a login cannot write, so it
// refuses instead, and removal from a group takes effect without quorum.
func (s *Snapshot) CheckStaffLogin(identity *Identity, idToken string, clusterTime time.Time) error {
	if identity.Staff == nil {
		return nil
	}
	user, err := s.VerifyIDToken(identity, idToken, clusterTime)
	if err == nil {
		s.queueRoleChange(identity, user)
	}
	if err != nil || !identity.SelfEnrolled || policy.ContainsAll(user.Attributes, identity.Attributes) {
		return err
	}
	if user.OmittedClaim != nil {
		return newUnauthenticated(user.OmittedClaim)
	}
	return apierror.New(apierror.PermissionDenied, "identity %q has attributes %v, but its ID token now grants %v; enroll again", identity.Name, identity.Attributes, user.Attributes)
}

func newUnauthenticated(cause error) error {
	return apierror.New(apierror.Unauthenticated, "%v", cause)
}

func (e *edit) setProviderKeys(request *apiv1.SetProviderKeys) error {
	provider := e.OIDCProvider(request.Provider).CloneVT()
	if provider == nil {
		return newNotFound(apiv1.Kind_KIND_OIDC_PROVIDER, request.Provider)
	}
	if provider.Issuer != request.Issuer {
		return apierror.New(apierror.Conflict, "provider %q has issuer=%q, but the keys are of issuer=%q", provider.Name, provider.Issuer, request.Issuer)
	}
	provider.Jwks = request.Jwks
	return e.write(apiv1.Kind_KIND_OIDC_PROVIDER, provider)
}

func validateProvider(provider *apiv1.OidcProvider) error {
	for _, mapping := range provider.Mappings {
		grantsSomething := len(mapping.GetAttributes()) > 0 || mapping.GetRole() != apiv1.Role_ROLE_UNSPECIFIED
		if err := cmp.Or(validateText("mapping claim", mapping.GetClaim(), 1, maxTextLength), validateText("mapping value", mapping.GetValue(), 1, maxTextLength),
			requireCondition(grantsSomething, "a mapping has no attributes and no role"), validateAttributes(mapping.GetAttributes()), validateRole(mapping.GetRole())); err != nil {
			return err
		}
	}
	for _, required := range provider.RequiredClaims {
		if err := cmp.Or(validateText("required claim", required.GetClaim(), 1, maxTextLength), validateText("required value", required.GetValue(), 1, maxTextLength)); err != nil {
			return err
		}
	}
	for _, scope := range provider.Scopes {
		if err := validateText("scope", scope, 1, maxTextLength); err != nil {
			return err
		}
	}
	return cmp.Or(ValidateName("name", provider.Name), validateText("issuer", provider.Issuer, 1, maxTextLength),
		validateText("audience", provider.Audience, 1, maxTextLength), validateText("jwks", provider.Jwks, 0, maxJWKSLength),
		validateText("name_claim", provider.NameClaim, 0, maxTextLength), validateAttributes(provider.Attributes),
		validateText("client_secret", provider.ClientSecret, 0, maxTextLength), validateCount("scope_count", len(provider.Scopes), maxAttributes))
}

// validateProviders runs before a transaction enters the log and not in Apply,
// because its verdict may change with the release and with the JOSE library.
func validateProviders(transaction *apiv1.Transaction) error {
	for _, object := range transaction.Puts {
		if provider := object.GetOidcProvider(); provider != nil {
			if err := cmp.Or(validateKeySet(provider.Jwks), oidc.CheckRestricted(provider), checkPastedFields(provider)); err != nil {
				return locateObjectError(newInvalid("%v", err), object)
			}
		}
	}
	for _, update := range transaction.Updates {
		if err := validateKeySet(update.GetSetProviderKeys().GetJwks()); err != nil {
			return newInvalid("%v", err)
		}
	}
	return nil
}

func checkPastedFields(provider *apiv1.OidcProvider) error {
	values := append([]string{provider.Issuer, provider.Audience, provider.NameClaim}, provider.Scopes...)
	for _, mapping := range provider.Mappings {
		values = append(values, mapping.GetClaim(), mapping.GetValue())
	}
	for _, required := range provider.RequiredClaims {
		values = append(values, required.GetClaim(), required.GetValue())
	}
	for _, value := range values {
		if err := textfile.CheckPasted(value); err != nil {
			return fmt.Errorf("%+.64q: %w", value, err)
		}
	}
	return nil
}

func validateKeySet(jwks string) (err error) {
	if jwks != "" {
		_, err = oidc.ParseKeySet(jwks)
	}
	return err
}
