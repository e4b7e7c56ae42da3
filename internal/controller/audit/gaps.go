package audit

import (
	"context"
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/accesslog"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// RecordGap records why the events that controller has stored until now cannot be read.
func (l *Log) RecordGap(controller, cause string) {
	l.Record(&apiv1.AuditEvent{Type: TypeGap, Target: controller, Detail: cause}, nil)
}

// ListGaps returns a sentence for each gap that reaches into the query's period. Controllers
// that have recorded one removal on the same day return the same sentence.
func (q *Query) ListGaps(ctx context.Context) (gaps []string, err error) {
	filter := &accesslog.Filter{Types: []string{TypeGap}, MinTimeMs: q.filter.MinTimeMs, AfterSequence: q.filter.AfterSequence}
	if q.log.changeWriter == nil {
		return nil, nil
	}
	q.log.awaitWriters(ctx)
	err = accesslog.Search(ctx, []*accesslog.Store{q.log.changeWriter.store}, filter, func(records []accesslog.Record) error {
		for _, event := range q.log.decodeRecords(records) {
			if event.Type == TypeGap {
				gaps = append(gaps, fmt.Sprintf("on %s, controller %s %s", time.UnixMilli(event.TimeMs).UTC().Format(time.DateOnly), event.Target, event.Detail))
			}
		}
		return nil
	})
	return gaps, err
}
