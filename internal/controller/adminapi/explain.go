package adminapi

import (
	"context"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Explain implements ConfigService. On the local socket it answers at any lease
// age, because an expired lease is one of the causes that it reports.
func (s *Server) Explain(ctx context.Context, request *apiv1.ExplainRequest) (*apiv1.ExplainResponse, error) {
	view, err := s.authorizeView(ctx, request.MinIndex, false)
	if err != nil {
		return nil, err
	}
	view.ConfirmRouters(request.HeardRouters)
	view.ConfirmServices(request.HostedServices)
	return view.ExplainHost(request.Identity, request.Service, request.Host), nil
}
