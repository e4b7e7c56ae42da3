package adminapi

import (
	"context"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	"github.com/wirrin-logistics/holdfast/internal/controller/console"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxLoadPeriod bounds the part of the access log that one GetLoad decodes.
const maxLoadPeriod = time.Hour

// GetLoad implements ConsoleService. It reads the circuit records and the access log, so a connect counts nothing for it.
func (s *Server) GetLoad(ctx context.Context, request *apiv1.GetLoadRequest) (*apiv1.GetLoadResponse, error) {
	view, err := s.authorizeView(ctx, 0, false)
	if err != nil {
		return nil, err
	}
	if request.SinceMs <= 0 || request.SinceMs > maxLoadPeriod.Milliseconds() {
		return nil, apierror.New(apierror.InvalidArgument, "since_ms=%d must be from 1 to %d", request.SinceMs, maxLoadPeriod.Milliseconds())
	}
	filter := &apiv1.AuditFilter{Types: []string{audit.TypeCircuit}, FromMs: s.Audit.ReadTimeMs() - request.SinceMs}
	usage := s.Gateway.CountUsage(view.MayBeRunning)
	counter := console.NewServiceCounter(view, usage, filter.FromMs, request.ItemizedIngressIds...)
	searched, err := s.searchEvents(ctx, filter, counter.AddEvents)
	if err != nil {
		return nil, err
	}
	if counter.HasDroppedEvents {
		searched.Gaps = append(searched.Gaps, droppedEventsGap)
	}
	services := counter.ListLoads()
	if !counter.IsFullyItemized() {
		searched.Gaps = append(searched.Gaps, "too many circuits to compare between controllers, so those of a few seconds around each change of owner may count twice; choose a shorter period")
	}
	return &apiv1.GetLoadResponse{
		Links: console.ListLinkLoads(view, usage), Services: services, IngressIds: counter.ListIngressIDs(),
		Controllers: searched.Controllers, UnreachedControllers: searched.UnreachedControllers, Gaps: searched.Gaps,
	}, nil
}
