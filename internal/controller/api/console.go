package api

import (
	"context"
	"net/http"

	"github.com/wirrin-logistics/holdfast/internal/controller/console"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (s *Server) newConsoleHandler() http.Handler {
	return checkBeforeBody(console.NewHandler(s, s.GetStatus), func(request *http.Request) error {
		_, err := s.authorizeAdmin(request.Context(), lease.ClusterStatus)
		return err
	})
}

// GetHistory implements ConsoleService.
func (s *Server) GetHistory(ctx context.Context, request *apiv1.GetHistoryRequest) (*apiv1.GetHistoryResponse, error) {
	if _, err := s.authorizeAdmin(ctx, lease.ClusterStatus); err != nil {
		return nil, err
	}
	name := s.ReadCredentials().Name
	return &apiv1.GetHistoryResponse{Histories: []*apiv1.ControllerHistory{s.History.ReadSamples(name, request.AfterMs[name])}}, nil
}

// GetNetwork implements ConsoleService.
func (s *Server) GetNetwork(ctx context.Context, request *apiv1.GetNetworkRequest) (*apiv1.NetworkSummary, error) {
	snapshot, err := s.authorizeRead(ctx, request.MinIndex, false)
	if err != nil {
		return nil, err
	}
	summary := console.SummarizeNetwork(snapshot, s.readPresence(snapshot), s.Gateway.ListLinks())
	summary.Controller = s.ReadCredentials().Name
	return summary, nil
}

// Search implements ConsoleService.
func (s *Server) Search(ctx context.Context, request *apiv1.SearchRequest) (*apiv1.SearchResponse, error) {
	snapshot, err := s.authorizeRead(ctx, request.MinIndex, false)
	if err != nil {
		return nil, err
	}
	return console.Search(snapshot, s.readPresence(snapshot), s.Gateway.IsBlocked, request.Query)
}

func (s *Server) readPresence(snapshot *store.Snapshot) console.Presence {
	return console.Presence{Routers: s.indexRouterPresence(), Terminators: s.listTerminators(snapshot)}
}
