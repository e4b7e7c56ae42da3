package audit

import (
	"context"

	"github.com/wirrin-logistics/holdfast/internal/controller/accesslog"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// RecordMissingWrites records those of events, which are writes in log order, that follow the last one in the access log.
// With no access log it records none, because it cannot tell which an earlier process has recorded.
func (l *Log) RecordMissingWrites(ctx context.Context, events []*apiv1.AuditEvent) error {
	if l.changeWriter == nil || len(events) == 0 {
		return nil
	}
	isStored := map[string]bool{}
	filter := &accesslog.Filter{Types: []string{TypeWrite}, MinTimeMs: events[0].TimeMs}
	err := accesslog.Search(ctx, []*accesslog.Store{l.changeWriter.store}, filter, func(records []accesslog.Record) error {
		for _, event := range l.decodeRecords(records) {
			isStored[event.OperationId] = true
		}
		return nil
	})
	if err != nil {
		return err
	}
	// An earlier one that is absent was deleted for its age, or is counted in an event of type dropped.
	firstMissing := len(events)
	for firstMissing > 0 && !isStored[events[firstMissing-1].OperationId] {
		firstMissing--
	}
	for _, event := range events[firstMissing:] {
		l.Record(event, nil)
	}
	return nil
}
