package ingress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// backlogState says what the router's state file holds for the access log.
type backlogState uint8

const (
	// backlogUnread leads to backlogReplaying, and that to backlogEmpty once a controller has acknowledged the earlier start's events.
	backlogUnread backlogState = iota
	backlogReplaying
	backlogEmpty
	// backlogFinal follows SaveBacklog.
	backlogFinal
)

// maintainBacklog queues what an earlier start has saved, and marks the file so that the next start can tell a crash.
func (t *Ingress) maintainBacklog() {
	o := &t.ownership
	if o.backlog == backlogUnread {
		saved := t.pool.Backlog()
		for _, entry := range saved.GetEnded() {
			o.ended = append(o.ended, endedCircuit{EndedCircuit: entry})
		}
		o.droppedCount += saved.GetDroppedCount()
		o.hasCrashed = saved.GetHasCrashed()
		o.backlog = backlogReplaying
		t.pool.SetBacklog(&wirev1.CircuitReport{Ended: saved.GetEnded(), DroppedCount: saved.GetDroppedCount(), HasCrashed: true})
	}
	// The saved events are first in the queue, and a failed report puts its own back.
	hasEarlier := func(entry endedCircuit) bool { return entry.EarlierIncarnation != 0 }
	if o.backlog == backlogReplaying && len(o.unanswered) == 0 && o.droppedCount == 0 && !slices.ContainsFunc(o.ended, hasEarlier) {
		o.backlog = backlogEmpty
		t.pool.SetBacklog(&wirev1.CircuitReport{HasCrashed: true})
	}
}

// DisconnectAndReport closes every device's connection, which ends its circuits, and reports the ended ones at once.
// A stopping router repeats it until isDone: nothing is left, or no controller can take it.
func (t *Ingress) DisconnectAndReport(now clock.Instant) (isDone bool) {
	for _, client := range t.clients.CloneValues() {
		client.conn.Close()
	}
	t.superviseOwner(now)
	o := &t.ownership
	return t.clients.Len() == 0 && (!o.hasQueued() && len(o.unanswered) == 0 || !t.pool.IsAvailable())
}

// SaveBacklog leaves to the next start what no controller has acknowledged.
func (t *Ingress) SaveBacklog() {
	t.maintainBacklog()
	o := &t.ownership
	o.backlog = backlogFinal
	backlog := &wirev1.CircuitReport{DroppedCount: o.droppedCount + uint64(t.circuits.Len()), HasCrashed: o.hasCrashed}
	for _, report := range o.unanswered {
		backlog.Ended = append(backlog.Ended, report.Ended...)
		backlog.DroppedCount += report.DroppedCount
		backlog.HasCrashed = backlog.HasCrashed || report.HasCrashed
	}
	for _, entry := range o.ended {
		backlog.Ended = append(backlog.Ended, entry.EndedCircuit)
	}
	for index, entry := range backlog.Ended {
		if entry.EarlierIncarnation == 0 {
			entry = entry.CloneVT()
			entry.EarlierIncarnation = uint64(t.Incarnation)
			entry.EarlierSequence, entry.Circuit.Sequence = entry.Circuit.Sequence, 0
			backlog.Ended[index] = entry
		}
	}
	t.pool.SetBacklog(backlog)
}
