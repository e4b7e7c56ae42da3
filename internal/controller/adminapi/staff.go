package adminapi

import (
	"context"
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/advice"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// keyWarningPeriod is how long the status reports an ID token with an unknown key.
const keyWarningPeriod = 15 * time.Minute

// GetOidcClient implements DeviceService.
func (s *Server) GetOidcClient(ctx context.Context, request *apiv1.GetOidcClientRequest) (*apiv1.OidcClient, error) {
	return decideWithCatchUp(ctx, s, request.MinIndex, func(peer pki.Peer) (*apiv1.OidcClient, error) {
		current := s.readState()
		if err := current.checkLease(lease.LocalRead); err != nil {
			return nil, err
		}
		identity, err := s.Gateway.Authenticate(peer)
		if err != nil {
			return nil, err
		}
		provider := current.snapshot.OIDCProvider(identity.Staff.GetProvider())
		if provider == nil {
			return nil, apierror.New(apierror.InvalidArgument, "identity %q is not a staff identity, and needs no ID token", identity.Name)
		}
		return oidc.DescribeClient(provider), nil
	})
}

// ListProviderWarnings describes each OIDC provider that needs an admin's attention.
func (s *Server) ListProviderWarnings() []string {
	var warnings []string
	current := s.readState()
	for provider := range current.snapshot.OIDCProviders() {
		refusals := current.snapshot.ReadKeyRefusals(provider.Name)
		if provider.Jwks == "" || refusals.Count > 0 && current.status.ClusterTime.Sub(refusals.LastAt) < keyWarningPeriod {
			warnings = append(warnings, fmt.Sprintf("OIDC provider %s signs with a key that is not committed, so its staff cannot log in: run %s",
				provider.Name, advice.FormatCommand("oidc sync %s", provider.Name)))
		}
		if err := oidc.CheckRestricted(provider); err != nil {
			warnings = append(warnings, fmt.Sprintf("OIDC provider %s enrolls nobody: %v", provider.Name, err))
		}
	}
	return warnings
}
