package adminapi

import (
	"cmp"
	"context"
	"math"
	"slices"

	"connectrpc.com/connect"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func newNotFound(kind apiv1.Kind, name string) *apierror.Error {
	return apierror.New(apierror.NotFound, "%s %.256q does not exist", store.KindName(kind), name)
}

// streamedPageLength bounds the objects in one message of ListPages.
const streamedPageLength = 2000

func (s *Server) authorizeList(ctx context.Context, request *apiv1.ListRequest) (*store.Snapshot, error) {
	snapshot, err := s.authorizeRead(ctx, request.MinIndex, request.Linearizable)
	if err != nil {
		return nil, err
	}
	if len(request.Kinds) == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "kinds is empty")
	}
	for index, kind := range request.Kinds {
		if _, known := apiv1.Kind_name[int32(kind)]; !known || kind == apiv1.Kind_KIND_UNSPECIFIED || slices.Contains(request.Kinds[:index], kind) {
			return nil, apierror.New(apierror.InvalidArgument, "kinds[%d]=%s is unknown or repeated", index, kind)
		}
	}
	return snapshot, nil
}

// ListPages implements ConfigService. It sends at least one page for each kind.
func (s *Server) ListPages(ctx context.Context, request *apiv1.ListRequest, stream *connect.ServerStream[apiv1.ListResponse]) error {
	snapshot, err := s.authorizeList(ctx, request)
	if err != nil {
		return encodeError(err)
	}
	if request.Name != "" {
		return encodeError(apierror.New(apierror.InvalidArgument, "name=%.256q, expected none: call List for one object", request.Name))
	}
	for _, kind := range request.Kinds {
		after, remainingCount := request.After, cmp.Or(int(request.Limit), math.MaxInt)
		for hasMore := true; hasMore && remainingCount > 0; {
			page := &apiv1.ListResponse{Index: snapshot.Index()}
			if page.Objects, hasMore = snapshot.List(kind, store.ListOptions{After: after, Limit: min(remainingCount, streamedPageLength)}); hasMore {
				after = store.ObjectName(page.Objects[len(page.Objects)-1])
			}
			remainingCount -= len(page.Objects)
			page.Truncated = hasMore && remainingCount == 0
			if err := stream.Send(page); err != nil {
				return err
			}
		}
	}
	return nil
}

// List implements ConfigService.
func (s *Server) List(ctx context.Context, request *apiv1.ListRequest) (*apiv1.ListResponse, error) {
	snapshot, err := s.authorizeList(ctx, request)
	if err != nil {
		return nil, err
	}
	response := &apiv1.ListResponse{Index: snapshot.Index()}
	for _, kind := range request.Kinds {
		if request.Name == "" {
			objects, more := snapshot.List(kind, store.ListOptions{After: request.After, Limit: int(request.Limit)})
			response.Objects, response.Truncated = append(response.Objects, objects...), response.Truncated || more
		} else if object := snapshot.Get(kind, request.Name); object != nil {
			response.Objects = append(response.Objects, object)
		} else if kind == apiv1.Kind_KIND_IDENTITY {
			if identity, found := snapshot.FindRenamedIdentity(request.Name); found {
				response.Objects = append(response.Objects, snapshot.Get(kind, identity.Name))
			}
		}
	}
	if request.Name != "" && len(response.Objects) == 0 {
		return nil, newNotFound(request.Kinds[0], request.Name).WithIndex(snapshot.Index())
	}
	return response, nil
}
