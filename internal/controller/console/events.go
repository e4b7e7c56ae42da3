package console

import (
	"context"
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxLaterEventCount leaves room for each circuit of a page to have an open, a loss and an end at several controllers.
const maxLaterEventCount = 10 * pageLength

type eventLister func(context.Context, *apiv1.AuditFilter) (*apiv1.ListEventsResponse, error)

// listWithLaterEvents sets LaterEvents, because a circuit that is open at the filter's cursor may have ended since.
func (list eventLister) listWithLaterEvents(ctx context.Context, filter *apiv1.AuditFilter) (*apiv1.ListEventsResponse, error) {
	response, err := list(ctx, filter)
	if err != nil || filter.Before == nil {
		return response, err
	}
	isUnfinished := map[string]bool{}
	for _, event := range response.Events {
		if event.Circuit != "" {
			isUnfinished[event.Circuit] = true
		}
	}
	for _, event := range response.Events {
		if event.Phase == audit.PhaseEnd {
			delete(isUnfinished, event.Circuit)
		}
	}
	if len(isUnfinished) == 0 {
		return response, nil
	}
	later, err := list(ctx, &apiv1.AuditFilter{
		Types: filter.Types, Subject: filter.Subject, FromMs: filter.Before.TimeMs, Limit: maxLaterEventCount, Circuits: slices.Collect(maps.Keys(isUnfinished)),
	})
	if err != nil {
		return nil, err
	}
	response.LaterEvents = slices.DeleteFunc(later.Events, func(event *apiv1.AuditEvent) bool {
		return !isUnfinished[event.Circuit] || event.Phase == audit.PhaseOpen
	})
	return response, nil
}
