package adminapi

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// memberHistory notices the removal of a controller, whose access log leaves with it.
type memberHistory struct {
	// mutex precedes the audit log's.
	mutex sync.Mutex
	names []string
}

// RecordRemovals records a gap for each controller that has left the configuration since the last call.
func (s *Server) RecordRemovals() {
	s.members.mutex.Lock()
	defer s.members.mutex.Unlock()
	// A controller that catches up passes through removals of long ago.
	if !s.readState().status.Ready {
		return
	}
	current := s.listMemberNames()
	for _, name := range s.members.names {
		if !slices.Contains(current, name) {
			s.Audit.RecordGap(name, "was removed, so the records that it held are missing")
		}
	}
	s.members.names = current
}

func (s *Server) listGaps(ctx context.Context, query *audit.Query) ([]string, error) {
	s.RecordRemovals()
	return query.ListGaps(ctx)
}

// searchEvents passes the stored events of filter to handle, and returns a response that lacks only them.
func (s *Server) searchEvents(ctx context.Context, filter *apiv1.AuditFilter, handle func([]*apiv1.AuditEvent) error) (response *apiv1.ListEventsResponse, err error) {
	name, query := s.ReadCredentials().Name, s.Audit.NewQuery(filter, 0, nil)
	response = &apiv1.ListEventsResponse{
		Controllers: []string{name}, UnreachedControllers: slices.DeleteFunc(s.listMemberNames(), func(member string) bool { return member == name }),
	}
	if response.Gaps, err = s.listGaps(ctx, query); err != nil {
		return nil, err
	}
	if untilMs := query.FindDeletion(); untilMs != 0 {
		response.Gaps = append(response.Gaps, fmt.Sprintf("controller %s has deleted its records up to %s, because access_log_size bounds them",
			name, time.UnixMilli(untilMs).UTC().Format(time.RFC3339)))
	}
	return response, query.Run(ctx, handle)
}

// ListEvents implements ConsoleService.
func (s *Server) ListEvents(ctx context.Context, filter *apiv1.AuditFilter) (*apiv1.ListEventsResponse, error) {
	if err := s.authorizeAudit(ctx, filter); err != nil {
		return nil, err
	}
	limit := int(cmp.Or(filter.Limit, apicodec.DefaultEventLimit))
	filter = proto.CloneOf(filter)
	filter.Limit = uint32(limit + 1)
	var events []*apiv1.AuditEvent
	response, err := s.searchEvents(ctx, filter, func(batch []*apiv1.AuditEvent) error {
		events = append(events, batch...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.Reverse(events)
	response.Events, response.Truncated = events[:min(len(events), limit)], len(events) > limit
	return response, nil
}
