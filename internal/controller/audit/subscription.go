package audit

import (
	"context"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/accesslog"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// subscriptionCapacity holds about 8 s of 15,000 circuits a second. Subscribers share the bytes.
	subscriptionCapacity = 16 << 20
	maxSubscribers       = 16
)

// Subscription receives the events recorded after Subscribe.
type Subscription struct {
	log    *Log
	filter accesslog.Filter
	queue  queue
	// sequence is that of the last event before Subscribe, or before the last Receive.
	sequence uint64
}

// Subscribe returns OVERLOADED if there are too many subscribers. filter may be nil.
func (l *Log) Subscribe(filter *apiv1.AuditFilter) (*Subscription, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.subscriptions) >= maxSubscribers {
		return nil, apierror.New(apierror.Overloaded, "the audit stream has its limit of %d subscribers", maxSubscribers)
	}
	subscription := &Subscription{
		log: l, filter: newContentFilter(filter),
		queue: newQueue(subscriptionCapacity), sequence: l.sequence,
	}
	l.subscriptions = append(l.subscriptions, subscription)
	l.subscriberCount.Store(int32(len(l.subscriptions)))
	return subscription, nil
}

// Sequence returns the sequence up to which Receive has returned, filtered or counted every event.
func (s *Subscription) Sequence() uint64 { return s.sequence }

// Receive waits for events. Once ctx has ended it returns those that are queued, then nil.
func (s *Subscription) Receive(ctx context.Context) []*apiv1.AuditEvent {
	for {
		hasEnded := ctx.Err() != nil
		if events := s.takeEvents(); len(events) > 0 || hasEnded {
			return events
		}
		select {
		case <-s.queue.ready:
		case <-ctx.Done():
		}
	}
}

func (s *Subscription) takeEvents() []*apiv1.AuditEvent {
	s.log.mutex.Lock()
	batches, droppedCount := s.queue.take()
	s.sequence = s.log.sequence
	s.log.mutex.Unlock()
	var records []accesslog.Record
	for _, batch := range batches {
		for record := range accesslog.SplitRecords(batch) {
			if _, isMatch := s.filter.Match(record); isMatch {
				records = append(records, record)
			}
		}
	}
	if droppedCount > 0 {
		records = append(records, s.log.encodeDropped(droppedCount, "this subscriber was too slow"))
	}
	return s.log.decodeRecords(records)
}

// queueDropped queues an event of type dropped, with an unknown count, for this subscriber alone.
func (s *Subscription) queueDropped(detail string) {
	notice := s.log.encodeDropped(0, detail)
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	s.queue.push(notice, s.log.assignSequences(notice))
}

// Close stops the delivery of new events.
func (s *Subscription) Close() {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	s.log.subscriptions = slices.DeleteFunc(s.log.subscriptions, func(other *Subscription) bool { return other == s })
	s.log.subscriberCount.Store(int32(len(s.log.subscriptions)))
}

func (l *Log) encodeDropped(count uint64, detail string) accesslog.Record {
	return accesslog.AppendRecord(nil, &apiv1.AuditEvent{TimeMs: l.ReadTimeMs(), Type: TypeDropped, Count: count, Detail: detail})
}

func (l *Log) decodeRecords(records []accesslog.Record) (events []*apiv1.AuditEvent) {
	for _, record := range records {
		event, err := record.Decode()
		if err != nil {
			event = &apiv1.AuditEvent{TimeMs: event.TimeMs, Type: TypeDropped, Count: 1, Detail: "a stored event is invalid: " + err.Error()}
		}
		event.Controller = l.controller
		if event.Type == TypeCircuit {
			event.Identity, event.IdentityNameHash = l.resolveName(event.Identity, apiv1.Kind_KIND_IDENTITY)
			event.Service, event.ServiceNameHash = l.resolveName(event.Service, apiv1.Kind_KIND_SERVICE)
			event.Host, event.HostNameHash = l.resolveName(event.Host, apiv1.Kind_KIND_IDENTITY, apiv1.Kind_KIND_ROUTER)
		}
		events = append(events, event)
	}
	return events
}
