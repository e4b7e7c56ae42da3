package adminapi

import (
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/container/fifo"
	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxHeldEvents bounds the events that wait for the audit log. The newest stay, because a crash loses only the last records.
const maxHeldEvents = 4096

// WriteAuditor records each admin write that this controller applies, whichever controller proposed it.
// So a write has an event whatever has happened to its proposer. It is safe for concurrent use.
type WriteAuditor struct {
	// mutex precedes that of log.
	mutex sync.Mutex
	// log is nil before Attach. Until then held has the events, and replayed those from before EndReplay.
	log      *audit.Log
	held     fifo.Queue[*apiv1.AuditEvent]
	replayed []*apiv1.AuditEvent
}

// NewWriteAuditor must precede the replay of the log into configuration.
func NewWriteAuditor(configuration *store.Store) *WriteAuditor {
	auditor := &WriteAuditor{}
	configuration.ObserveWrites(auditor.observeWrite)
	return auditor
}

func (a *WriteAuditor) observeWrite(write store.AppliedWrite) {
	event := buildAppliedEvent(write)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.log != nil {
		a.log.Record(event, nil)
	} else if a.held.Push(event); a.held.Len() > maxHeldEvents {
		a.held.Pop()
	}
}

// EndReplay marks the writes so far as replayed, which an earlier process has probably recorded.
func (a *WriteAuditor) EndReplay() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for a.held.Len() > 0 {
		a.replayed = append(a.replayed, a.held.Pop())
	}
}

// Attach starts recording to log, and returns the events of the replayed writes.
func (a *WriteAuditor) Attach(log *audit.Log) (replayed []*apiv1.AuditEvent) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for a.held.Len() > 0 {
		log.Record(a.held.Pop(), nil)
	}
	a.log, replayed, a.replayed = log, a.replayed, nil
	return replayed
}
