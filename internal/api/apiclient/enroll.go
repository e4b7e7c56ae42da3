package apiclient

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// enrollmentRetryLimit bounds the retries after an OUTCOME_UNKNOWN. Without an
// IdentityFile, giving up discards the only key that the token may now be bound to.
const (
	enrollmentRetryLimit = 5 * time.Second
	enrollmentRetryDelay = 200 * time.Millisecond
)

// pendingSuffix names the file beside an identity file that holds a pki.PendingKey.
const pendingSuffix = ".pending"

// enrollmentRefusals lists the codes that prove that an attempt enrolled no key.
var enrollmentRefusals = []apierror.Code{
	apierror.InvalidArgument, apierror.Unauthenticated, apierror.PermissionDenied, apierror.Conflict, apierror.NoQuorum,
}

// Enrollment is the input of Enroll.
type Enrollment struct {
	Token string
	// Name is the new identity's name, if Token is a reusable key.
	Name string
	// FallbackName, if set, replaces Name if the staff identity of that name has another key. No key is then replaced.
	FallbackName string
	// ReplacedName is the identity in the file that is overwritten. FallbackName does not protect its key.
	ReplacedName string
	// IDToken is required if Token is for an OIDC provider.
	IDToken string
	// Key is generated if nil. Repeating an enrollment with the same key is safe.
	Key ed25519.PrivateKey
	// IdentityFile, if set, receives the credentials. A generated key is then saved
	// before the token is spent, so repeating an interrupted enrollment is safe too.
	IdentityFile string
	// RequireRouter refuses a token that is not for a router, and leaves it unused.
	RequireRouter bool
}

// Enroll trades a token for the credentials of an identity or router.
func Enroll(ctx context.Context, enrollment Enrollment, options Options) (*pki.Credentials, error) {
	grant, err := apicodec.DecodeGrant(enrollment.Token)
	if err != nil {
		return nil, err
	}
	if grant.OidcProvider != "" && enrollment.IDToken == "" {
		return nil, apierror.New(apierror.InvalidArgument, "this enrollment token needs an ID token from OIDC provider %q: pass --oidc or --id-token-file", grant.OidcProvider)
	}
	if grant.OidcProvider == "" && enrollment.IDToken != "" {
		return nil, apierror.New(apierror.InvalidArgument, "an ID token was given, but this enrollment token is not for an OIDC provider")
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
	if enrollment.Key == nil && enrollment.IdentityFile != "" {
		return c.enrollWithPendingKey(ctx, enrollment, grant)
	}
	if enrollment.Key == nil {
		enrollment.Key = pki.GenerateKey()
	}
	return c.enrollKey(ctx, enrollment, grant)
}

// WouldLoseKey reports whether the enrollment would replace a file that is not empty, and that it did not write itself.
func (e Enrollment) WouldLoseKey() bool {
	info, err := os.Stat(e.IdentityFile)
	return err == nil && info.Size() > 0 && !e.IsInterrupted()
}

// IsInterrupted reports whether IdentityFile was written by an earlier attempt of this enrollment that did not finish.
func (e Enrollment) IsInterrupted() bool {
	grant, grantError := apicodec.DecodeGrant(e.Token)
	pending, pendingError := pki.LoadPendingKey(e.IdentityFile + pendingSuffix)
	stored, storedError := pki.LoadCredentials(e.IdentityFile)
	return cmp.Or(grantError, pendingError, storedError) == nil && stored.Key.Equal(e.deriveKey(pending, grant))
}

func (e Enrollment) deriveKey(pending *pki.PendingKey, grant *apiv1.EnrollmentGrant) ed25519.PrivateKey {
	return pending.DeriveKey(fmt.Sprintf("%x %q %q", grant.Secret, grant.OidcProvider, e.Name))
}

// enrollWithPendingKey keeps the pending key until the identity file is complete.
func (c *Client) enrollWithPendingKey(ctx context.Context, enrollment Enrollment, grant *apiv1.EnrollmentGrant) (*pki.Credentials, error) {
	path := enrollment.IdentityFile + pendingSuffix
	pending, err := pki.LoadPendingKey(path)
	isFirstAttempt := errors.Is(err, fs.ErrNotExist)
	if isFirstAttempt {
		pending = pki.GeneratePendingKey()
		err = pending.Save(path)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; the token was not sent", err)
	}
	enrollment.Key = enrollment.deriveKey(pending, grant)
	credentials, err := c.enrollKey(ctx, enrollment, grant)
	isNeverEnrolled := isFirstAttempt && slices.Contains(enrollmentRefusals, apierror.CodeOf(err))
	if err != nil && !isNeverEnrolled {
		return nil, fmt.Errorf("%w (the key is kept in %s, so the same command can be repeated)", err, path)
	}
	// A leftover file is harmless: it yields another key for any other token.
	_ = os.Remove(path)
	return credentials, err
}

func (c *Client) enrollKey(ctx context.Context, enrollment Enrollment, grant *apiv1.EnrollmentGrant) (*pki.Credentials, error) {
	key := enrollment.Key
	request := &apiv1.EnrollRequest{
		Secret: grant.Secret, Name: enrollment.Name, IdToken: enrollment.IDToken, KeepEnrolledKey: enrollment.FallbackName != "",
		PublicKey: key.Public().(ed25519.PublicKey), ExchangeKey: pki.DeriveExchangeKey(key).PublicKey().Bytes(),
		OidcProvider: grant.OidcProvider, RequireRouter: enrollment.RequireRouter, ReplacedName: enrollment.ReplacedName,
	}
	response, err := c.sendEnrollment(ctx, request)
	if request.KeepEnrolledKey && errors.Is(err, apierror.Conflict) {
		request = proto.CloneOf(request)
		request.Name = enrollment.FallbackName
		response, err = c.sendEnrollment(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	credentials, err := pki.NewCredentials(key, response.Chain, response.Directory.GetRoots())
	if err != nil {
		return nil, apierror.New(apierror.Internal, "issued certificate: %v", err)
	}
	credentials = applyDirectory(credentials, response.Directory, 0)
	if enrollment.IdentityFile == "" {
		return credentials, nil
	}
	if err := credentials.Save(enrollment.IdentityFile); err != nil {
		return nil, err
	}
	state := loadState(enrollment.IdentityFile, credentials.ClusterID)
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
