package store

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/policy"
	"github.com/wirrin-logistics/holdfast/internal/oidc"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// BuildStaffEnrollment verifies an ID token and returns the update that enrolls
// publicKey for its subject. The identity is named after the provider's name
// claim, followed by "+" and deviceName if that is not empty.
func (s *Snapshot) BuildStaffEnrollment(idToken, deviceName string, publicKey []byte, clusterTime time.Time) (*apiv1.Update, error) {
	token, err := oidc.ParseToken(idToken)
	if err != nil {
		return nil, newUnauthenticated(err)
	}
	for provider := range s.OIDCProviders() {
		if !token.IsFrom(provider) {
			continue
		}
		user, err := token.Verify(provider, clusterTime)
		if err != nil {
			return nil, newUnauthenticated(err)
		}
		if user.Name == "" {
			return nil, apierror.New(apierror.Unauthenticated, "ID token lacks a verified value for the name claim of provider %q", provider.Name)
		}
		if deviceName != "" {
			user.Name += "+" + deviceName
		}
		update := &apiv1.Update{Body: &apiv1.Update_EnrollStaff{EnrollStaff: &apiv1.EnrollStaff{
			Name: user.Name, Staff: &apiv1.Staff{Provider: provider.Name, Subject: user.Subject}, Attributes: user.Attributes, PublicKey: publicKey,
		}}}
		return update, validateUpdate(update)
	}
	return nil, apierror.New(apierror.Unauthenticated, "no OIDC provider has the ID token's issuer and audience")
}

// CheckStaffLogin returns nil at once unless identity is staff. Staff need a
// valid ID token for their subject. If an enrollment took their attributes from
// claims, the token must still grant all of them: a login cannot write, so it
// refuses instead, and removal from a group takes effect without quorum.
func (s *Snapshot) CheckStaffLogin(identity *Identity, idToken string, clusterTime time.Time) error {
	if identity.Staff == nil {
		return nil
	}
	if idToken == "" {
		return apierror.New(apierror.Unauthenticated, "identity %q needs an ID token from provider %q to log in", identity.Name, identity.Staff.Provider)
	}
	provider := s.OIDCProvider(identity.Staff.Provider)
	if provider == nil {
		return apierror.New(apierror.Unauthenticated, "OIDC provider %q does not exist", identity.Staff.Provider)
	}
	token, err := oidc.ParseToken(idToken)
	if err != nil {
		return newUnauthenticated(err)
	}
	user, err := token.Verify(provider, clusterTime)
	if err != nil {
		return newUnauthenticated(err)
	}
	if user.Subject != identity.Staff.Subject {
		return apierror.New(apierror.Unauthenticated, "ID token is for another subject than identity %q", identity.Name)
	}
	if identity.SelfEnrolled && !policy.ContainsAll(user.Attributes, identity.Attributes) {
		return apierror.New(apierror.PermissionDenied, "identity %q has attributes %v, but its ID token now grants %v; enroll again", identity.Name, identity.Attributes, user.Attributes)
	}
	return nil
}

func newUnauthenticated(cause error) error {
	return apierror.New(apierror.Unauthenticated, "%v", cause)
}

// validateKeySets runs before a transaction enters the log and not in Apply,
// because its verdict may change with the version of the JOSE library.
func validateKeySets(transaction *apiv1.Transaction) error {
	for _, object := range transaction.Puts {
		if provider := object.GetOidcProvider(); provider != nil {
			if _, err := oidc.ParseKeySet(provider.Jwks); err != nil {
				return locateObjectError(newInvalid("%v", err), object)
			}
		}
	}
	return nil
}
