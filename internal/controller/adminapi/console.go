package adminapi

import (
	"context"
	"net/http"

	"github.com/wirrin-logistics/holdfast/internal/controller/console"
	"github.com/wirrin-logistics/holdfast/internal/controller/diagnosis"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/proto/holdfast/v1/apiv1connect"
)

func (s *Server) newConsoleHandler() http.Handler {
	return checkBeforeBody(console.NewHandler(s, s.GetStatus, s.PredictLoss), func(request *http.Request) error {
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
	view, err := s.authorizeView(ctx, request.MinIndex, false)
	if err != nil {
		return nil, err
	}
	view.ConfirmRouters(request.HeardRouters)
	view.ConfirmServices(request.HostedServices)
	return console.SummarizeNetwork(view, request.Offsets), nil
}

// maxSearchRequestSize has room for the presence of three million identities.
const maxSearchRequestSize = 16 << 20

// newSearchHandler reads a request above maxRequestSize only from an operator. Any other is authorized at its min_index alone.
func (s *Server) newSearchHandler() http.Handler {
	newHandler := func(maxSize int) http.Handler {
		_, handler := apiv1connect.NewConsoleServiceHandler(s, s.buildOptions(maxSize))
		return s.limitConcurrency(limitBody(encodeRefusals(handler), int64(maxSize)))
	}
	small, large := newHandler(maxRequestSize), checkBeforeBody(newHandler(maxSearchRequestSize), s.authorizeOperatorBody)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength > maxRequestSize {
			large.ServeHTTP(writer, request)
		} else {
			small.ServeHTTP(writer, request)
		}
	})
}

// Search implements ConsoleService.
func (s *Server) Search(ctx context.Context, request *apiv1.SearchRequest) (*apiv1.SearchResponse, error) {
	view, err := s.authorizeView(ctx, request.MinIndex, false)
	if err != nil {
		return nil, err
	}
	return console.Search(view, request)
}

// DescribeIdentity implements ConsoleService.
func (s *Server) DescribeIdentity(ctx context.Context, request *apiv1.DescribeIdentityRequest) (*apiv1.IdentityDescription, error) {
	view, object, err := s.authorizeDescription(ctx, apiv1.Kind_KIND_IDENTITY, request.Name, request.MinIndex)
	if err != nil {
		return nil, err
	}
	view.ConfirmRouters(request.HeardRouters)
	view.ConfirmServices(request.HostedServices)
	return console.DescribeIdentity(view, object.GetIdentity(), request), nil
}

// DescribeService implements ConsoleService.
func (s *Server) DescribeService(ctx context.Context, request *apiv1.DescribeServiceRequest) (*apiv1.ServiceDescription, error) {
	view, object, err := s.authorizeDescription(ctx, apiv1.Kind_KIND_SERVICE, request.Name, request.MinIndex)
	if err != nil {
		return nil, err
	}
	return console.DescribeService(view, object.GetService(), request.Offsets), nil
}

// DescribeRouter implements ConsoleService.
func (s *Server) DescribeRouter(ctx context.Context, request *apiv1.DescribeRouterRequest) (*apiv1.RouterDescription, error) {
	view, object, err := s.authorizeDescription(ctx, apiv1.Kind_KIND_ROUTER, request.Name, request.MinIndex)
	if err != nil {
		return nil, err
	}
	return console.DescribeRouter(view, object.GetRouter(), request), nil
}

func (s *Server) authorizeDescription(ctx context.Context, kind apiv1.Kind, name string, minIndex uint64) (*diagnosis.View, *apiv1.Object, error) {
	view, err := s.authorizeView(ctx, minIndex, false)
	if err != nil {
		return nil, nil, err
	}
	object := view.Snapshot.Get(kind, name)
	if object == nil {
		return nil, nil, newNotFound(kind, name).WithIndex(view.Snapshot.Index())
	}
	return view, object, nil
}
