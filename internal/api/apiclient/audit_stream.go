package apiclient

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	auditRetryInterval = time.Second
	mergedBatchLength  = 1024
	// auditOutageTimeout is how long ReadAudit follows with no stream. It outlasts a change of network, or a restart.
	auditOutageTimeout = 30 * time.Second
)

// AuditHandlers receive the output of ReadAudit, serially. Only HandleEvents is required.
type AuditHandlers struct {
	HandleEvents func([]*apiv1.AuditEvent) error
	// HandleUnreached names controllers whose events are missing from here on. While it
	// follows, ReadAudit retries them, and then delivers what it has missed.
	HandleUnreached func(controllers []string)
	// HandleDeletion says that a controller has deleted events of the requested period, up to a cluster time.
	HandleDeletion func(controller string, untilMs int64)
	// HandleGap takes each sentence of AuditBatch.gaps. Several controllers may send the same.
	HandleGap func(gap string)
}

// auditUpdate is a batch from a source, or the end of its stream.
type auditUpdate struct {
	batch *apiv1.AuditBatch
	err   error
}

// auditSource is the merge's state of one controller's stream.
type auditSource struct {
	endpoint *endpoint
	updates  chan auditUpdate
	// controller is empty until the first batch, except in a source that addSources has added.
	controller string
	// isOpening holds from addSources until the first update.
	isOpening   bool
	isConnected bool
	// denial is set while a controller that has served a stream refuses the next one.
	hasServed bool
	denial    error
	// isReadingStored holds from the first batch until the end of the stored events.
	isReadingStored bool
	// pending holds the stored events that are received and not yet merged.
	pending []*apiv1.AuditEvent
}

// auditQuery is what all streams of one ReadAudit share.
type auditQuery struct {
	*apiv1.ReadAuditRequest
	startedAt time.Time
	// startMs is cluster time at or shortly before startedAt, or 0 until a controller has sent its time.
	startMs atomic.Int64
}

// auditMerge combines the streams of all controllers.
type auditMerge struct {
	query      *auditQuery
	pool       *pool
	handlers   AuditHandlers
	sources    []*auditSource
	members    []string
	failures   []error
	duplicates *duplicateFilter
	// startIndex is the greatest log index that a controller had applied when the first streams opened.
	startIndex uint64
}

// ReadAudit merges the stored events of all reachable controllers in the order of time, and then
// delivers new ones as they arrive. It omits duplicates. If it follows, it also reads controllers that join, and returns when ctx ends, a
// handler fails, a denial has ended the last stream, or it has had no stream for auditOutageTimeout.
func (c *Client) ReadAudit(ctx context.Context, request *apiv1.ReadAuditRequest, handlers AuditHandlers) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	names, handleEvents := c.newNameResolver(), handlers.HandleEvents
	handlers.HandleEvents = func(events []*apiv1.AuditEvent) error {
		names.resolveEvents(ctx, events)
		return handleEvents(events)
	}
	merge := &auditMerge{query: &auditQuery{ReadAuditRequest: request, startedAt: time.Now()}, pool: c.pool, handlers: handlers, duplicates: newDuplicateFilter()}
	endpoints := c.pool.listEndpoints()
	opened := make(chan sourceUpdate, len(endpoints))
	for _, e := range endpoints {
		source := &auditSource{endpoint: e, updates: make(chan auditUpdate, 1)}
		merge.sources = append(merge.sources, source)
		go source.receiveStreams(ctx, merge.query, request, opened)
	}
	if err := merge.awaitSources(ctx, opened); err != nil {
		return err
	}
	if err := merge.deliverStored(ctx, int(request.Filter.GetLimit())); err != nil || !request.Follow {
		return err
	}
	members := make(chan []*apiv1.MemberStatus)
	go c.pollMembers(ctx, func(status *apiv1.ClusterStatus, _ bool) {
		select {
		case members <- status.Members:
		case <-ctx.Done():
		}
	})
	return merge.deliverNew(ctx, opened, members)
}

type sourceUpdate struct {
	source *auditSource
	auditUpdate
}

// receiveStreams sends its first update to opened unless that is nil, and the others to s.updates. It uses no other field but endpoint.
func (s *auditSource) receiveStreams(ctx context.Context, query *auditQuery, attempt *apiv1.ReadAuditRequest, opened chan<- sourceUpdate) {
	send := func(update auditUpdate) {
		if opened != nil {
			opened <- sourceUpdate{s, update}
			opened = nil
			return
		}
		select {
		case s.updates <- update:
		case <-ctx.Done():
		}
	}
	var sequence uint64
	for {
		hasOpened, idToken := false, s.endpoint.identity.getIDToken()
		stream, err := s.endpoint.cluster.ReadAudit(ctx, attempt)
		if err == nil {
			for stream.Receive() {
				hasOpened = true
				if timeMs := stream.Msg().TimeMs; timeMs != 0 {
					query.startMs.CompareAndSwap(0, timeMs-time.Since(query.startedAt).Milliseconds()-1)
				}
				sequence = max(sequence, stream.Msg().Sequence)
				send(auditUpdate{batch: stream.Msg()})
			}
			err = cmp.Or(stream.Err(), io.EOF)
			_ = stream.Close()
		}
		err = describeCallError(err)
		if hasOpened && sequence != 0 && errors.Is(err, apierror.Unauthenticated) {
			// The stream has outlived its ID token or its certificate. The next one presents the current ones.
			attempt = query.newResumption(sequence)
			continue
		}
		if !hasOpened && errors.Is(err, apierror.Unauthenticated) && s.endpoint.identity.replaceIDToken(idToken) {
			continue
		}
		send(auditUpdate{err: err})
		if !query.Follow {
			return
		}
		select {
		case <-time.After(auditRetryInterval):
			attempt = query.newResumption(sequence)
		case <-ctx.Done():
			return
		}
	}
}

// isUnbounded reports whether the period does not depend on startedAt.
func (q *auditQuery) isUnbounded() bool {
	return q.Stored && q.Filter.GetSinceMs() == 0 && q.Filter.GetLimit() == 0
}

// newResumption asks for what a broken stream has missed. sequence is 0 if that stream did not complete its stored events.
func (q *auditQuery) newResumption(sequence uint64) *apiv1.ReadAuditRequest {
	filter := proto.CloneOf(cmp.Or(q.Filter, &apiv1.AuditFilter{}))
	// The limit applies only to the events before startedAt, which the merge has delivered.
	if sequence != 0 || filter.Limit != 0 {
		filter.SinceMs, filter.Limit = 0, 0
	}
	switch startMs := q.startMs.Load(); {
	case sequence != 0 || q.isUnbounded():
	case startMs != 0:
		filter.FromMs, filter.SinceMs = max(filter.FromMs, startMs-filter.SinceMs), 0
	default:
		filter.SinceMs += time.Since(q.startedAt).Milliseconds()
	}
	return &apiv1.ReadAuditRequest{Filter: filter, Stored: true, Follow: true, AfterSequence: sequence}
}

// awaitSources waits for the first update of each source, but only for gatherWindow after one has opened.
func (m *auditMerge) awaitSources(ctx context.Context, opened <-chan sourceUpdate) error {
	var windowEnd <-chan time.Time
collect:
	for range m.sources {
		select {
		case update := <-opened:
			m.applyUpdate(update.source, update.auditUpdate)
			m.startIndex = max(m.startIndex, update.batch.GetIndex())
			update.source.isReadingStored = update.source.isConnected
			if update.source.isConnected && windowEnd == nil {
				windowEnd = time.After(update.source.endpoint.scaleTimeout(2 * gatherWindow))
			}
		case <-windowEnd:
			break collect
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	reached := m.listConnected()
	if len(reached) == 0 {
		return selectFailure(m.failures)
	}
	m.reportUnreached(subtractNames(m.members, reached))
	return nil
}

func (m *auditMerge) listConnected() (controllers []string) {
	for _, source := range m.sources {
		if source.isConnected {
			controllers = append(controllers, source.controller)
		}
	}
	return controllers
}

func (m *auditMerge) reportUnreached(controllers []string) {
	if len(controllers) > 0 && m.handlers.HandleUnreached != nil {
		m.handlers.HandleUnreached(controllers)
	}
}

// applyUpdate records the state of source, and returns the update's events.
func (m *auditMerge) applyUpdate(source *auditSource, update auditUpdate) []*apiv1.AuditEvent {
	batch := update.batch
	source.isReadingStored = source.isReadingStored && batch != nil && batch.Sequence == 0
	wasOpening := source.isOpening
	source.isOpening = false
	if source.denial = nil; source.hasServed && isDenial(update.err) {
		source.denial = update.err
	}
	switch {
	case batch == nil && (source.isConnected || wasOpening):
		source.isConnected = false
		m.failures = []error{update.err}
		m.reportUnreached([]string{source.controller})
	case batch == nil && len(m.failures) < len(m.sources):
		m.failures = append(m.failures, update.err)
	case batch.GetController() != "":
		source.isConnected, source.hasServed = true, true
		source.controller = batch.Controller
		m.members = mergeNames(m.members, batch.Members)
		if m.handlers.HandleGap != nil {
			for _, gap := range batch.Gaps {
				m.handlers.HandleGap(gap)
			}
		}
		if batch.DeletedUntilMs != 0 && m.handlers.HandleDeletion != nil {
			m.handlers.HandleDeletion(batch.Controller, batch.DeletedUntilMs)
		}
	}
	return batch.GetEvents()
}

// deliverStored delivers the last limit events, or all if limit is 0.
func (m *auditMerge) deliverStored(ctx context.Context, limit int) error {
	var merged []*apiv1.AuditEvent
	for {
		oldest, err := m.findOldestSource(ctx)
		if err != nil {
			return err
		}
		if oldest == nil {
			break
		}
		if event := oldest.pending[0]; !m.duplicates.isDuplicate(event) {
			merged = append(merged, event)
		}
		oldest.pending = oldest.pending[1:]
		if limit == 0 && len(merged) == mergedBatchLength {
			if err := m.handlers.HandleEvents(merged); err != nil {
				return err
			}
			merged = nil
		}
	}
	if limit > 0 {
		merged = merged[max(len(merged)-limit, 0):]
	}
	if err := m.handlers.HandleEvents(merged); err != nil || len(m.listConnected()) > 0 {
		return err
	}
	return selectFailure(m.failures)
}

// findOldestSource returns the source whose next stored event is the oldest, or nil if none is left.
func (m *auditMerge) findOldestSource(ctx context.Context) (oldest *auditSource, err error) {
	for _, source := range m.sources {
		for len(source.pending) == 0 && source.isReadingStored {
			select {
			case update := <-source.updates:
				source.pending = m.applyUpdate(source, update)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		if len(source.pending) > 0 && (oldest == nil || source.pending[0].TimeMs < oldest.pending[0].TimeMs) {
			oldest = source
		}
	}
	return oldest, nil
}

func (s *auditSource) forwardUpdates(ctx context.Context, updates chan<- sourceUpdate) {
	for {
		select {
		case update := <-s.updates:
			select {
			case updates <- sourceUpdate{s, update}:
			case <-ctx.Done():
			}
		case <-ctx.Done():
			return
		}
	}
}

// addSources starts a stream from each of members that has none, under its address or an alias.
func (m *auditMerge) addSources(ctx context.Context, members []*apiv1.MemberStatus, updates chan<- sourceUpdate) {
	for _, e := range m.pool.listEndpoints() {
		index := slices.IndexFunc(members, func(member *apiv1.MemberStatus) bool { return member.Address == e.address })
		hasSource := slices.ContainsFunc(m.sources, func(source *auditSource) bool { return source.endpoint.address == e.address })
		if index < 0 || hasSource || slices.Contains(m.listConnected(), members[index].Name) {
			continue
		}
		source := &auditSource{endpoint: e, updates: make(chan auditUpdate, 1), controller: members[index].Name, isOpening: true}
		m.sources = append(m.sources, source)
		go source.receiveStreams(ctx, m.query, m.query.newResumption(0), nil)
		go source.forwardUpdates(ctx, updates)
	}
}

// precedesPeriod reports whether event is that of a write from before the requested period. A controller
// records such an event when it catches up. The time alone is no proof, because cluster time can be stepped back.
func (m *auditMerge) precedesPeriod(event *apiv1.AuditEvent) bool {
	isAppliedWrite := event.Type == "write" && event.ErrorCode == "" && event.OperationId != ""
	if !isAppliedWrite || event.Index > m.startIndex {
		return false
	}
	fromMs := m.query.Filter.GetFromMs()
	if !m.query.isUnbounded() {
		fromMs = max(fromMs, m.query.startMs.Load()-m.query.Filter.GetSinceMs())
	}
	return event.TimeMs < fromMs
}

func (m *auditMerge) deliverNew(ctx context.Context, opened <-chan sourceUpdate, members <-chan []*apiv1.MemberStatus) error {
	updates := make(chan sourceUpdate)
	for _, source := range m.sources {
		go source.forwardUpdates(ctx, updates)
	}
	var outageEnd <-chan time.Time
	for {
		if len(m.listConnected()) > 0 {
			outageEnd = nil
		} else if index := slices.IndexFunc(m.sources, func(source *auditSource) bool { return source.denial != nil }); index >= 0 {
			return m.sources[index].denial
		} else if outageEnd == nil {
			outageEnd = time.After(auditOutageTimeout)
		}
		var update sourceUpdate
		select {
		case <-outageEnd:
			return selectFailure(m.failures)
		case update = <-opened:
		case update = <-updates:
		case current := <-members:
			m.addSources(ctx, current, updates)
			continue
		case <-ctx.Done():
			return ctx.Err()
		}
		events := slices.DeleteFunc(m.applyUpdate(update.source, update.auditUpdate), func(event *apiv1.AuditEvent) bool {
			return m.precedesPeriod(event) || m.duplicates.isDuplicate(event)
		})
		if err := m.handlers.HandleEvents(events); err != nil {
			return err
		}
	}
}
