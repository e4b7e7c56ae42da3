package ingress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxEndedCount bounds the ended circuits that wait for a controller's access log.
const maxEndedCount = 1 << 17

type endedCircuit struct {
	*wirev1.EndedCircuit
	// reportedEpoch, openedAt and isOpenAcknowledged are as in circuit.
	reportedEpoch      ids.Epoch
	openedAt           clock.Instant
	isOpenAcknowledged bool
	acknowledgedAt     clock.Instant
}

// endLog holds the ends of circuits until the access log has stored them. A new owner is sent
// all that is unacknowledged, and readers of the access log omit duplicates.
//
//	entries: | acknowledged, and perhaps not stored | in unanswered reports | waiting |
//	                                         acknowledgedCount          sentCount
type endLog struct {
	state                        *controllers.StateStore
	entries                      []endedCircuit
	acknowledgedCount, sentCount int
	// droppedCount and hasCrashed are the gaps that no owner has acknowledged.
	droppedCount uint64
	hasCrashed   bool
	// isReplaying says that state still holds the events of an earlier start.
	isReplaying bool
}

// loadEndLog takes over what an earlier start has saved, and marks state so that the next start can tell a crash.
func loadEndLog(state *controllers.StateStore) endLog {
	saved := state.Backlog()
	l := endLog{state: state, droppedCount: saved.GetDroppedCount(), hasCrashed: saved.GetHasCrashed()}
	for _, entry := range saved.GetEnded() {
		l.entries = append(l.entries, endedCircuit{EndedCircuit: entry, isOpenAcknowledged: !entry.IsOpenUnreported})
	}
	l.isReplaying = len(l.entries) > 0 || l.droppedCount > 0
	state.SetBacklog(&wirev1.CircuitReport{Ended: saved.GetEnded(), DroppedCount: l.droppedCount, HasCrashed: true})
	return l
}

func (l *endLog) hasGap() bool { return l.droppedCount > 0 || l.hasCrashed }

// acknowledge follows the reply to report, which is the oldest unanswered one.
func (l *endLog) acknowledge(now clock.Instant, report *wirev1.CircuitReport) {
	for range report.Ended {
		l.entries[l.acknowledgedCount].isOpenAcknowledged = true
		l.entries[l.acknowledgedCount].acknowledgedAt = now
		l.acknowledgedCount++
	}
	l.droppedCount -= report.DroppedCount
	l.hasCrashed = l.hasCrashed && !report.HasCrashed
	if l.isReplaying && (l.acknowledgedCount == len(l.entries) || l.entries[l.acknowledgedCount].EarlierIncarnation == 0) {
		l.isReplaying = false
		l.state.SetBacklog(&wirev1.CircuitReport{HasCrashed: true})
	}
}

// rewind makes the unacknowledged entries due for a new owner, with each open that is unacknowledged or not older than repeatFrom.
func (l *endLog) rewind(repeatFrom clock.Instant) {
	l.sentCount = l.acknowledgedCount
	for _, entry := range l.entries[l.sentCount:] {
		entry.IsOpenUnreported = !entry.isOpenAcknowledged
		entry.Circuit.IsOpenRepeated = entry.Circuit.IsOpenRepeated || entry.isOpenAcknowledged && entry.openedAt >= repeatFrom
	}
}

// truncate deletes the entries that were acknowledged before storedAt.
func (l *endLog) truncate(storedAt clock.Instant) {
	count := 0
	for count < l.acknowledgedCount && l.entries[count].acknowledgedAt < storedAt {
		count++
	}
	l.entries = slices.Delete(l.entries, 0, count)
	l.acknowledgedCount = l.acknowledgedCount - count
	l.sentCount = l.sentCount - count
}

// SaveBacklog leaves to the next start what no owner has acknowledged. The circuits that are still open get no end.
func (t *CircuitTable) SaveBacklog() {
	l := &t.ends
	backlog := &wirev1.CircuitReport{DroppedCount: l.droppedCount + uint64(t.bySequence.Len()), HasCrashed: l.hasCrashed}
	for _, entry := range l.entries[l.acknowledgedCount:] {
		saved := entry.CloneVT()
		saved.IsOpenUnreported = !entry.isOpenAcknowledged
		if saved.EarlierIncarnation == 0 {
			saved.EarlierIncarnation = uint64(t.Incarnation)
			saved.EarlierSequence = saved.Circuit.Sequence
			saved.Circuit.Sequence = 0
		}
		backlog.Ended = append(backlog.Ended, saved)
	}
	l.isReplaying = false
	l.state.SetBacklog(backlog)
}
