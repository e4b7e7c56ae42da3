// Package audit distributes audit events. Recording never blocks: a subscriber
// that falls behind loses events, and is told how many.
package audit

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Event types that do not come from the gateway.
const (
	TypeWrite      = "write"
	TypeEnrollment = "enrollment"
	TypeDenial     = "denial"
	TypeBlock      = "block"
	TypeRecovery   = "recovery"
	TypeBackup     = "backup"
	TypeDropped    = "dropped"
)

const (
	// queueCapacity holds 12 s of the reference network's peak login rate.
	queueCapacity  = 8192
	maxSubscribers = 16
)

// Log is safe for concurrent use.
type Log struct {
	controller string
	readStatus func() lease.Status
	dropCount  atomic.Uint64

	// mutex serializes the replacement of subscribers, which is copy-on-write.
	mutex       sync.Mutex
	subscribers atomic.Pointer[[]*Subscription]
}

// New returns the log of the named controller.
func New(controller string, readStatus func() lease.Status) *Log {
	log := &Log{controller: controller, readStatus: readStatus}
	log.subscribers.Store(&[]*Subscription{})
	return log
}

// HasSubscribers lets a frequent caller skip building an event.
func (l *Log) HasSubscribers() bool { return len(*l.subscribers.Load()) > 0 }

// DropCount returns the events lost so far, summed over subscribers.
func (l *Log) DropCount() uint64 { return l.dropCount.Load() }

// Record takes ownership of event. outcome is nil on success.
func (l *Log) Record(event *apiv1.AuditEvent, outcome error) {
	l.stampEvent(event)
	if failure := apierror.ToProto(outcome); failure != nil {
		event.ErrorCode, event.Index = apierror.Code(failure.Code).Error(), max(event.Index, failure.Index)
		if event.Detail != "" {
			event.Detail += ": "
		}
		event.Detail += failure.Message
	}
	// Routers relay a device's text unchecked, and protobuf refuses to encode invalid UTF-8.
	for _, text := range []*string{&event.Actor, &event.Target, &event.Detail} {
		*text = strings.ToValidUTF8(*text, "\uFFFD")
	}
	for _, subscription := range *l.subscribers.Load() {
		select {
		case subscription.queue <- event:
		default:
			subscription.unreportedDrops.Add(1)
			l.dropCount.Add(1)
		}
	}
}

func (l *Log) stampEvent(event *apiv1.AuditEvent) *apiv1.AuditEvent {
	event.Controller = l.controller
	if now := l.readStatus().ClusterTime; !now.IsZero() {
		event.TimeMs = now.UnixMilli()
	}
	return event
}

// Subscription receives the events recorded after Subscribe.
type Subscription struct {
	log             *Log
	queue           chan *apiv1.AuditEvent
	unreportedDrops atomic.Uint64
}

// Subscribe returns OVERLOADED if there are too many subscribers.
func (l *Log) Subscribe() (*Subscription, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	current := *l.subscribers.Load()
	if len(current) >= maxSubscribers {
		return nil, apierror.New(apierror.Overloaded, "the audit stream has its limit of %d subscribers", maxSubscribers)
	}
	subscription := &Subscription{log: l, queue: make(chan *apiv1.AuditEvent, queueCapacity)}
	l.subscribers.Store(new(append(slices.Clone(current), subscription)))
	return subscription, nil
}

// Receive returns the next event, which the caller must not modify. Once ctx has
// ended it returns the queued events, then nil.
func (s *Subscription) Receive(ctx context.Context) *apiv1.AuditEvent {
	if count := s.unreportedDrops.Swap(0); count > 0 {
		return s.log.stampEvent(&apiv1.AuditEvent{Type: TypeDropped, Count: count})
	}
	if len(s.queue) > 0 {
		return <-s.queue
	}
	select {
	case event := <-s.queue:
		return event
	case <-ctx.Done():
		return nil
	}
}

// Close stops the delivery of new events.
func (s *Subscription) Close() {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	remaining := slices.DeleteFunc(slices.Clone(*s.log.subscribers.Load()), func(other *Subscription) bool { return other == s })
	s.log.subscribers.Store(&remaining)
}
