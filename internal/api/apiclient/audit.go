package apiclient

import (
	"cmp"
	"context"
	"hash/maphash"
	"math"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// duplicateWindow is the least number of circuit events among which a duplicate is found:
	// half a minute of 15,000 circuits a second.
	duplicateWindow = 1 << 20
	// maxBlockSpreadMs bounds the time between the events of one block, or of one denial by the API. The caller chooses the operation ID, and must not hide a later event with it.
	maxBlockSpreadMs = 5000
)

// duplicateFilter finds the circuit events that an ingress has reported twice, because it missed an acknowledgment,
// and the events of one operation that have the same outcome.
type duplicateFilter struct {
	seed maphash.Seed
	// The values are the time of the first event with a key.
	current, previous map[uint64]int64
}

func newDuplicateFilter() *duplicateFilter {
	return &duplicateFilter{seed: maphash.MakeSeed(), current: map[uint64]int64{}}
}

// isDuplicate records event.
func (f *duplicateFilter) isDuplicate(event *apiv1.AuditEvent) bool {
	var key uint64
	switch {
	case event.Circuit != "":
		key = maphash.Comparable(f.seed, [...]string{event.Circuit, event.Phase})
	case event.OperationId != "":
		key = maphash.Comparable(f.seed, [...]string{event.OperationId, event.Type, event.Actor, event.Service, event.ErrorCode, event.Detail})
	default:
		return false
	}
	firstMs, isSeen := f.current[key]
	if !isSeen {
		firstMs, isSeen = f.previous[key]
	}
	isCallerChosen := event.Type == "block" || event.Type == "denial" && event.Router == ""
	if !isSeen || isCallerChosen && max(event.TimeMs-firstMs, firstMs-event.TimeMs) > maxBlockSpreadMs {
		firstMs, isSeen = event.TimeMs, false
	}
	if len(f.current) >= duplicateWindow {
		f.previous = f.current
		f.current = map[uint64]int64{}
	}
	f.current[key] = firstMs
	return isSeen
}

// ListEvents merges the newest stored events of all reachable controllers.
func (c *Client) ListEvents(ctx context.Context, filter *apiv1.AuditFilter) (*apiv1.ListEventsResponse, error) {
	responses, err := gatherResponses(ctx, c.pool, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.ListEventsResponse, error) {
		return e.console.ListEvents(ctx, filter)
	})
	if err != nil {
		return nil, err
	}
	merged := &apiv1.ListEventsResponse{}
	for _, response := range responses {
		merged.Events = append(merged.Events, response.Events...)
		merged.Truncated = merged.Truncated || response.Truncated
		merged.Gaps = mergeNames(merged.Gaps, response.Gaps)
		merged.Controllers = mergeNames(merged.Controllers, response.Controllers)
		merged.UnreachedControllers = mergeNames(merged.UnreachedControllers, response.UnreachedControllers)
	}
	merged.UnreachedControllers = subtractNames(merged.UnreachedControllers, merged.Controllers)
	slices.SortStableFunc(merged.Events, func(a, b *apiv1.AuditEvent) int {
		return cmp.Or(cmp.Compare(a.TimeMs, b.TimeMs), cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.Controller, b.Controller))
	})
	// The oldest copy stays, so that the page before it holds no other.
	merged.Events = slices.DeleteFunc(merged.Events, newDuplicateFilter().isDuplicate)
	slices.Reverse(merged.Events)
	if limit := int(cmp.Or(filter.Limit, apicodec.DefaultEventLimit)); len(merged.Events) > limit {
		merged.Events, merged.Truncated = merged.Events[:limit], true
	}
	c.newNameResolver().resolveEvents(ctx, merged.Events)
	return merged, nil
}

// ListCallers merges the callers that all reachable controllers have recorded.
func (c *Client) ListCallers(ctx context.Context, request *apiv1.ListCallersRequest) (*apiv1.ListCallersResponse, error) {
	// Counting the union takes every controller's names.
	widened := &apiv1.ListCallersRequest{Filter: request.Filter, After: request.After, Limit: apicodec.MaxCallerLimit}
	responses, err := gatherResponses(ctx, c.pool, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.ListCallersResponse, error) {
		return e.console.ListCallers(ctx, widened)
	})
	if err != nil {
		return nil, err
	}
	merged := &apiv1.ListCallersResponse{}
	for _, response := range responses {
		merged.Events = append(merged.Events, response.Events...)
		merged.SpanningCircuits = append(merged.SpanningCircuits, response.SpanningCircuits...)
		merged.SpanningCircuitCount += response.SpanningCircuitCount
		merged.CallerCount = max(merged.CallerCount, response.CallerCount)
		merged.IsCountPartial = merged.IsCountPartial || int(response.CallerCount) > len(response.Events)
		merged.Gaps = mergeNames(merged.Gaps, response.Gaps)
		merged.Controllers = mergeNames(merged.Controllers, response.Controllers)
		merged.UnreachedControllers = mergeNames(merged.UnreachedControllers, response.UnreachedControllers)
	}
	merged.UnreachedControllers = subtractNames(merged.UnreachedControllers, merged.Controllers)
	c.newNameResolver().resolveEvents(ctx, slices.Concat(merged.Events, merged.SpanningCircuits))
	mergeSpanningCircuits(merged)
	untilMs := cmp.Or(request.Filter.GetBefore().GetTimeMs(), math.MaxInt64)
	slices.SortFunc(merged.Events, func(a, b *apiv1.AuditEvent) int {
		return cmp.Or(cmp.Compare(a.Identity, b.Identity), ordered.CompareBools(a.TimeMs >= untilMs, b.TimeMs >= untilMs), cmp.Compare(b.TimeMs, a.TimeMs))
	})
	merged.Events = slices.CompactFunc(merged.Events, func(a, b *apiv1.AuditEvent) bool { return a.Identity == b.Identity })
	merged.CallerCount = max(merged.CallerCount, uint32(len(merged.Events)))
	merged.Events = merged.Events[:min(len(merged.Events), int(min(cmp.Or(request.Limit, apicodec.DefaultCallerLimit), widened.Limit)))]
	return merged, nil
}

// mergeSpanningCircuits keeps the newest event of each circuit, which two controllers may have.
func mergeSpanningCircuits(merged *apiv1.ListCallersResponse) {
	events := merged.SpanningCircuits
	slices.SortFunc(events, func(a, b *apiv1.AuditEvent) int {
		return cmp.Or(cmp.Compare(a.Circuit, b.Circuit), cmp.Compare(b.TimeMs, a.TimeMs))
	})
	distinct := slices.CompactFunc(events, func(a, b *apiv1.AuditEvent) bool { return a.Circuit == b.Circuit })
	merged.SpanningCircuitCount -= uint32(len(events) - len(distinct))
	merged.SpanningCircuits = distinct[:min(len(distinct), apicodec.DefaultEventLimit)]
}

func subtractNames(names, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excluded, name) })
}

// WatchAudit calls handle with each new event, as ReadAudit does.
func (c *Client) WatchAudit(ctx context.Context, handle func(*apiv1.AuditEvent) error) error {
	return c.ReadAudit(ctx, &apiv1.ReadAuditRequest{Follow: true}, AuditHandlers{HandleEvents: func(events []*apiv1.AuditEvent) error {
		for _, event := range events {
			if err := handle(event); err != nil {
				return err
			}
		}
		return nil
	}})
}
