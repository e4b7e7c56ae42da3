package apicodec

import (
	"encoding/base64"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// SecretSize is the length of an enrollment secret, in bytes.
	SecretSize = 32
	// grantPrefix holds the version of the enrollment token format.
	grantPrefix = "hf1."
)

// EncodeGrant returns grant as an enrollment token.
func EncodeGrant(grant *apiv1.EnrollmentGrant) (string, error) {
	encoded, err := grant.MarshalVT()
	return grantPrefix + base64.RawURLEncoding.EncodeToString(encoded), err
}

// DecodeGrant parses an enrollment token. Its errors never quote the token.
func DecodeGrant(token string) (*apiv1.EnrollmentGrant, error) {
	text, found := strings.CutPrefix(strings.TrimSpace(token), grantPrefix)
	if !found {
		return nil, apierror.New(apierror.InvalidArgument, "enrollment token does not start with %q", grantPrefix)
	}
	grant := &apiv1.EnrollmentGrant{}
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || grant.UnmarshalVT(encoded) != nil || len(grant.RootFingerprints) == 0 || len(grant.Controllers) == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "enrollment token is truncated or corrupt")
	}
	return grant, nil
}
