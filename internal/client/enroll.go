package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// enrollmentRetryLimit bounds the retries after an OUTCOME_UNKNOWN. Giving up
// at once would discard the only key that the token may now be bound to.
const (
	enrollmentRetryLimit = 5 * time.Second
	enrollmentRetryDelay = 200 * time.Millisecond
)

// Enrollment is the input of Enroll.
type Enrollment struct {
	Token string
	// Name is the new identity's name, if Token is a reusable key.
	Name string
	// IDToken is required if Token is for an OIDC provider.
	IDToken string
	// Key is generated if nil. Repeating an enrollment with the same key is safe.
	Key ed25519.PrivateKey
	// IdentityFile, if set, receives the credentials.
	IdentityFile string
}

// Enroll trades a token for the credentials of an identity or router.
func Enroll(ctx context.Context, enrollment Enrollment, options Options) (*pki.Credentials, error) {
	grant, err := apicodec.DecodeGrant(enrollment.Token)
	if err != nil {
		return nil, err
	}
	if grant.OidcProvider != "" && enrollment.IDToken == "" {
		return nil, apierror.New(apierror.InvalidArgument, "this enrollment token needs an ID token from OIDC provider %q", grant.OidcProvider)
	}
	pins := make([]pki.Fingerprint, len(grant.RootFingerprints))
	for index, fingerprint := range grant.RootFingerprints {
		copy(pins[index][:], fingerprint)
	}
	c, err := newClient(grant.Controllers, pki.PinnedClientTLS(pki.ProtocolHTTP2, pins), options)
	if err != nil {
		return nil, err
	}
	defer c.disconnect()
	key := enrollment.Key
	if key == nil {
		key = pki.GenerateKey()
	}
	response, err := c.sendEnrollment(ctx, &apiv1.EnrollRequest{
		Secret: grant.Secret, Name: enrollment.Name, IdToken: enrollment.IDToken,
		PublicKey: key.Public().(ed25519.PublicKey), ExchangeKey: pki.DeriveExchangeKey(key).PublicKey().Bytes(),
	})
	if err != nil {
		return nil, err
	}
	credentials, err := pki.NewCredentials(key, response.Chain, response.Directory.GetRoots())
	if err != nil {
		return nil, apierror.New(apierror.Internal, "issued certificate: %v", err)
	}
	credentials = applyDirectory(credentials, response.Directory)
	if enrollment.IdentityFile == "" {
		return credentials, nil
	}
	if err := credentials.Save(enrollment.IdentityFile); err != nil {
		return nil, err
	}
	state, err := loadState(enrollment.IdentityFile, credentials.ClusterID)
	if err != nil {
		return nil, err
	}
	state.raiseIndex(response.Index)
	return credentials, state.saveError
}

func (c *Client) sendEnrollment(ctx context.Context, request *apiv1.EnrollRequest) (*apiv1.EnrollResponse, error) {
	attempt := func(ctx context.Context, e *endpoint) (*apiv1.EnrollResponse, error) {
		return e.device.Enroll(ctx, request)
	}
	response, firstError := callWithFailover(ctx, c.pool, writePolicy, attempt)
	if !errors.Is(firstError, apierror.OutcomeUnknown) {
		return response, firstError
	}
	ctx, cancel := context.WithTimeout(ctx, enrollmentRetryLimit)
	defer cancel()
	for {
		if response, err := callWithFailover(ctx, c.pool, writePolicy, attempt); err == nil || apicodec.IsCommittedOutcome(err) {
			return response, err
		}
		select {
		case <-ctx.Done():
			return nil, firstError
		case <-time.After(enrollmentRetryDelay):
		}
	}
}
