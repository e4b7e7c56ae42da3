// Package audit distributes audit events to the access log and to subscribers.
// Recording never blocks: a receiver that falls behind loses events, and is told how many.
package audit

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/accesslog"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Event types that do not come from the gateway.
const (
	TypeCircuit    = "circuit"
	TypeWrite      = accesslog.TypeWrite
	TypeEnrollment = "enrollment"
	TypeDenial     = "denial"
	TypeBlock      = "block"
	TypeRecovery   = "recovery"
	TypeBackup     = "backup"
	TypeDropped    = accesslog.TypeDropped
	// TypeGap says that the earlier records of the controller in Target are lost.
	TypeGap = "gap"
)

var (
	// Types lists every type of event.
	Types = []string{
		TypeCircuit, routerapi.AuditLogin, TypeDenial, TypeWrite, TypeEnrollment, routerapi.AuditTakeover, routerapi.AuditRevocation,
		TypeBlock, TypeBackup, TypeRecovery, TypeGap, TypeDropped,
	}
	// changeTypes are stored apart, so that no amount of traffic displaces them.
	changeTypes = []string{TypeWrite, TypeEnrollment, TypeBlock, TypeBackup, TypeRecovery, TypeGap}
)

// Log is safe for concurrent use.
type Log struct {
	controller string
	readStatus func() lease.Status
	// dropCount sums the events that subscribers have lost, and lostCount those that the access log lacks.
	dropCount, lostCount atomic.Uint64
	subscriberCount      atomic.Int32
	// accessWriter and changeWriter are nil unless OpenStores has succeeded.
	accessWriter, changeWriter *writer
	names                      deletedNames

	// mutex is a leaf. It guards the fields below and every queue.
	mutex sync.Mutex
	// sequence is that of the last event. It starts from the wall clock in
	// microseconds, so that it also increases across the loss of a disk.
	sequence      uint64
	subscriptions []*Subscription
}

// New returns the log of the named controller. It stores nothing before OpenStores.
func New(controller string, readStatus func() lease.Status) *Log {
	return &Log{controller: controller, readStatus: readStatus, sequence: uint64(time.Now().UnixMicro())}
}

// ReadTimeMs returns cluster time, or the wall clock while that is unknown.
func (l *Log) ReadTimeMs() int64 {
	if now := l.readStatus().ClusterTime; !now.IsZero() {
		return now.UnixMilli()
	}
	return time.Now().UnixMilli()
}

// Record takes ownership of event, and dates it unless it has a time. outcome is nil on success.
func (l *Log) Record(event *apiv1.AuditEvent, outcome error) {
	if event.TimeMs == 0 {
		event.TimeMs = l.ReadTimeMs()
	}
	if failure := apierror.ToProto(outcome); failure != nil {
		event.ErrorCode = apierror.Code(failure.Code).Error()
		event.Index = max(event.Index, failure.Index)
		if event.Detail != "" {
			event.Detail += ": "
		}
		event.Detail += failure.Message
	}
	// Routers relay a device's text unchecked, and protobuf refuses to encode invalid UTF-8.
	for _, text := range []*string{&event.Actor, &event.Identity, &event.Target, &event.Detail, &event.Service, &event.Host} {
		*text = sanitizeText(*text)
	}
	l.publish(accesslog.AppendRecord(nil, event), l.selectWriter(event.Type))
}

// selectWriter returns nil if events of eventType are not stored. Logins are not, so that they cause no disk write.
func (l *Log) selectWriter(eventType string) *writer {
	switch {
	case eventType == routerapi.AuditLogin:
		return nil
	case slices.Contains(changeTypes, eventType):
		return l.changeWriter
	}
	return l.accessWriter
}

// HasReceiver lets a frequent caller skip building an event of eventType.
func (l *Log) HasReceiver(eventType string) bool {
	return l.selectWriter(eventType) != nil || l.subscriberCount.Load() > 0
}

func sanitizeText(text string) string { return strings.ToValidUTF8(text, "\uFFFD") }

// publish takes ownership of records. destination may be nil.
func (l *Log) publish(records []byte, destination *writer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := l.assignSequences(records)
	if destination != nil && !destination.queue.push(records, count) {
		l.lostCount.Add(count)
	}
	for _, subscription := range l.subscriptions {
		if !subscription.queue.push(records, count) {
			l.dropCount.Add(count)
		}
	}
}

// assignSequences requires mutex.
func (l *Log) assignSequences(records []byte) (count uint64) {
	for record := range accesslog.SplitRecords(records) {
		count++
		record.SetSequence(l.sequence + count)
	}
	l.sequence += count
	return count
}

// Stats counts events since the start.
type Stats struct {
	// DropCount sums what subscribers and the audit file have lost.
	DropCount uint64
	// LostCount is what the access log lacks, because its queue, its disk or a router's queue was full.
	LostCount uint64
	// StoredSize is the bytes of the access log.
	StoredSize int64
}

// Stats returns the current Stats.
func (l *Log) Stats() Stats {
	stats := Stats{DropCount: l.dropCount.Load(), LostCount: l.lostCount.Load()}
	for _, store := range l.listStores() {
		stats.StoredSize += store.Stats().Size
	}
	return stats
}

// queue holds batches of records for one receiver. Log.mutex guards it.
type queue struct {
	capacity int
	batches  [][]byte
	size     int
	// unreportedCount is the number of events dropped since the last take.
	unreportedCount uint64
	ready           chan struct{}
}

func newQueue(capacity int) queue { return queue{capacity: capacity, ready: make(chan struct{}, 1)} }

// push drops records if the queue is full.
func (q *queue) push(records []byte, count uint64) (isAccepted bool) {
	if isAccepted = q.size < q.capacity; isAccepted {
		q.batches = append(q.batches, records)
		q.size += cap(records)
	} else {
		q.unreportedCount += count
	}
	q.signal()
	return isAccepted
}

func (q *queue) signal() {
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

// take empties the queue. The dropped events followed the batches.
func (q *queue) take() (batches [][]byte, droppedCount uint64) {
	batches, droppedCount = q.batches, q.unreportedCount
	q.batches = nil
	q.size = 0
	q.unreportedCount = 0
	return batches, droppedCount
}
