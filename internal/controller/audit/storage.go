package audit

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/accesslog"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// writerCapacity holds about a million circuits: a minute of a stalled disk, or the backlog of an outage.
	writerCapacity = 128 << 20
	// writeInterval is the least time between writes.
	writeInterval = 20 * time.Millisecond
	// flushTimeout is how long a search waits for queued events to reach a store.
	flushTimeout = time.Second
	// changeShare is the part of the size that is reserved for changeTypes.
	changeShare = 16
	maxLimit    = 10_000
)

// writer moves a queue into a store.
type writer struct {
	store *accesslog.Store
	queue queue
	// refused holds the batches that the store has no room for. queue is not emptied meanwhile.
	refused [][]byte
	// sequence is that up to which the store has every event that the queue accepted.
	sequence atomic.Uint64
}

// OpenStores must precede every other call but Subscribe. Events reach the disk while RunWriters runs.
func (l *Log) OpenStores(options accesslog.Options) error {
	var writers []*writer
	for _, part := range []struct {
		name string
		size int64
	}{{"access", options.MaxSize - options.MaxSize/changeShare}, {"changes", options.MaxSize / changeShare}} {
		store, err := accesslog.Open(accesslog.Options{
			FS: options.FS, Directory: options.FS.PathJoin(options.Directory, part.name), MaxSize: part.size, Logger: options.Logger,
		})
		if err != nil {
			return err
		}
		l.sequence = max(l.sequence, store.Stats().MaxSequence)
		writers = append(writers, &writer{store: store, queue: newQueue(writerCapacity)})
	}
	l.accessWriter = writers[0]
	l.changeWriter = writers[1]
	for index, subject := range []string{"circuits and denials", "changes"} {
		if w := writers[index]; w.store.HasGap() {
			l.publish(l.encodeDropped(0, "the last "+subject+" before this start may be missing, after a crash or a full or failed disk"), w)
		}
	}
	return nil
}

func (l *Log) listWriters() []*writer {
	if l.accessWriter == nil {
		return nil
	}
	return []*writer{l.accessWriter, l.changeWriter}
}

func (l *Log) listStores() (stores []*accesslog.Store) {
	for _, w := range l.listWriters() {
		stores = append(stores, w.store)
	}
	return stores
}

// RunWriters returns once ctx has ended and the queued events are on disk.
func (l *Log) RunWriters(ctx context.Context) {
	var writers sync.WaitGroup
	for _, w := range l.listWriters() {
		writers.Go(func() { l.runWriter(ctx, w) })
	}
	writers.Wait()
}

func (l *Log) runWriter(ctx context.Context, w *writer) {
	ticker := time.NewTicker(protocol.LogSyncInterval)
	defer ticker.Stop()
	for {
		select {
		case <-w.queue.ready:
			l.writeQueued(w)
			time.Sleep(writeInterval)
		case <-ticker.C:
			w.store.Sync()
			l.writeQueued(w)
		case <-ctx.Done():
			w.store.Sync()
			l.writeQueued(w)
			w.store.Close(len(w.refused) > 0)
			return
		}
	}
}

func (l *Log) writeQueued(w *writer) {
	if w.refused = w.store.Append(w.refused); len(w.refused) > 0 {
		return
	}
	notice := &apiv1.AuditEvent{TimeMs: l.ReadTimeMs(), Type: TypeDropped, Detail: "the access log's disk was too slow, full or failing"}
	l.mutex.Lock()
	batches, droppedCount := w.queue.take()
	if notice.Count = droppedCount; droppedCount > 0 {
		batches = append(batches, accesslog.AppendRecord(nil, notice))
		l.assignSequences(batches[len(batches)-1])
	}
	sequence := l.sequence
	l.mutex.Unlock()
	if w.refused = w.store.Append(batches); len(w.refused) == 0 {
		w.sequence.Store(sequence)
	}
}

// awaitWriters waits until the stores have what was recorded before the call, and reports whether they do.
func (l *Log) awaitWriters(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	l.mutex.Lock()
	sequence := l.sequence
	for _, w := range l.listWriters() {
		w.queue.signal()
	}
	l.mutex.Unlock()
	for slices.ContainsFunc(l.listWriters(), func(w *writer) bool { return w.sequence.Load() < sequence }) {
		select {
		case <-time.After(writeInterval / 4):
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// CheckFilter returns INVALID_ARGUMENT for a filter that is out of range. filter may be nil.
func CheckFilter(filter *apiv1.AuditFilter) error {
	for _, name := range filter.GetTypes() {
		if !slices.Contains(Types, name) {
			return apierror.New(apierror.InvalidArgument, "type=%.64q is unknown, expected one of: %s", name, strings.Join(Types, ", "))
		}
	}
	if filter.GetSinceMs() < 0 || filter.GetLimit() > maxLimit || len(filter.GetTypes()) > len(Types) {
		return apierror.New(apierror.InvalidArgument, "since_ms=%d must not be negative, limit=%d must not exceed %d, and type_count=%d must not exceed %d",
			filter.SinceMs, filter.Limit, maxLimit, len(filter.Types), len(Types))
	}
	if count := len(filter.GetCircuits()); count > maxLimit {
		return apierror.New(apierror.InvalidArgument, "circuit_count=%d must not exceed %d", count, maxLimit)
	}
	return nil
}

// newContentFilter converts the fields of filter that do not concern time.
func newContentFilter(filter *apiv1.AuditFilter) accesslog.Filter {
	circuits := map[string]bool{}
	for _, id := range filter.GetCircuits() {
		circuits[id] = true
	}
	return accesslog.Filter{Types: filter.GetTypes(), Subject: filter.GetSubject(), Circuits: circuits}
}

// Query is a search of the stored events.
type Query struct {
	log    *Log
	filter accesslog.Filter
	limit  int
}

// NewQuery selects the events that filter, which may be nil, matches, after afterSequence and up to the
// start of subscription. If that is nil, the query ends at the newest event.
func (l *Log) NewQuery(filter *apiv1.AuditFilter, afterSequence uint64, subscription *Subscription) *Query {
	query := &Query{log: l, filter: newContentFilter(filter), limit: int(filter.GetLimit())}
	query.filter.AfterSequence, query.filter.MinTimeMs = afterSequence, filter.GetFromMs()
	if before := filter.GetBefore(); before != nil {
		query.filter.BeforeTimeMs, query.filter.BeforeSequence = before.TimeMs, before.Sequence
		if l.controller < before.Controller {
			query.filter.BeforeSequence++
		}
	}
	if sinceMs := filter.GetSinceMs(); sinceMs != 0 {
		query.filter.MinTimeMs = max(query.filter.MinTimeMs, l.ReadTimeMs()-sinceMs)
	}
	if subscription != nil {
		query.filter.MaxSequence = subscription.sequence
		return query
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	query.filter.MaxSequence = l.sequence
	return query
}

// Sequence returns the sequence at which the query ends.
func (q *Query) Sequence() uint64 { return q.filter.MaxSequence }

// FindDeletion returns the time up to which events of the query's period are deleted, or 0.
func (q *Query) FindDeletion() (untilMs int64) {
	if q.log.accessWriter == nil {
		return q.log.ReadTimeMs()
	}
	for _, store := range q.listStores() {
		if stats := store.Stats(); q.filter.AfterSequence+1 < stats.DeletedBeforeSequence {
			untilMs = max(untilMs, stats.DeletedUntilMs)
		}
	}
	if untilMs < q.filter.MinTimeMs {
		return 0
	}
	return untilMs
}

// listStores omits a store that holds none of the query's types.
func (q *Query) listStores() (stores []*accesslog.Store) {
	for _, w := range q.log.listWriters() {
		holdsType := func(name string) bool { return name == TypeDropped || q.log.selectWriter(name) == w }
		if len(q.filter.Types) == 0 || slices.ContainsFunc(q.filter.Types, holdsType) {
			stores = append(stores, w.store)
		}
	}
	return stores
}

// Run passes the events to handle, oldest first. If the disk is stalled, a last event of type dropped says so.
func (q *Query) Run(ctx context.Context, handle func([]*apiv1.AuditEvent) error) (err error) {
	isComplete := q.log.awaitWriters(ctx)
	handleRecords := func(records []accesslog.Record) error { return handle(q.log.decodeRecords(records)) }
	if q.limit == 0 {
		err = accesslog.Search(ctx, q.listStores(), &q.filter, handleRecords)
	} else {
		var records []accesslog.Record
		records, err = accesslog.FindNewest(ctx, q.listStores(), &q.filter, q.limit)
		err = cmp.Or(err, handleRecords(records))
	}
	if err != nil || isComplete {
		return err
	}
	return handleRecords([]accesslog.Record{q.log.encodeDropped(0, "this search lacks the newest events, which still wait for the disk")})
}
