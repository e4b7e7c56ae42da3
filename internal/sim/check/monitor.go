package check

import (
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/ingress"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

const (
	// summaryInterval is the longest time that one history.Ownership covers.
	summaryInterval = 100 * time.Millisecond
	// maxRecordedViolations bounds the history of a process with a broken router.
	maxRecordedViolations = 1000
)

// OwnershipMonitor audits the ownership events of one process's routers as they
// happen, and records violations and periodic sums. All events of a circuit
// occur at its ingress, so no process needs another's events.
type OwnershipMonitor struct {
	recorder *history.Recorder

	// mutex follows every router's lock and precedes the recorder's.
	mutex sync.Mutex
	// now is the time of the current event, and openedAt that of the first event in summaries.
	now, openedAt  time.Duration
	summaries      map[ids.Controller]*history.Ownership
	violationCount int
}

// NewOwnershipMonitor returns a monitor that must be closed before recorder is.
func NewOwnershipMonitor(recorder *history.Recorder) *OwnershipMonitor {
	return &OwnershipMonitor{recorder: recorder, summaries: map[ids.Controller]*history.Ownership{}}
}

// Close records the pending sums.
func (m *OwnershipMonitor) Close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.flushSummaries()
}

func (m *OwnershipMonitor) flushSummaries() {
	for _, summary := range m.summaries {
		history.Append(m.recorder, *summary)
	}
	clear(m.summaries)
	m.openedAt = m.now
}

func (m *OwnershipMonitor) beginEvent() {
	if m.now = m.recorder.Now(); m.now < m.openedAt || m.now-m.openedAt >= summaryInterval {
		m.flushSummaries()
	}
}

func (m *OwnershipMonitor) getSummary(controller ids.Controller) *history.Ownership {
	summary := m.summaries[controller]
	if summary == nil {
		summary = &history.Ownership{Controller: controller}
		m.summaries[controller] = summary
	}
	summary.At = m.now
	return summary
}

func (m *OwnershipMonitor) addLive(controller ids.Controller, change int32) {
	m.getSummary(controller).LiveChange += change
}

// RouterObserver watches one start of one router.
type RouterObserver struct {
	monitor *OwnershipMonitor
	auditor OwnershipAuditor
	stopped bool
}

// NewObserver returns an observer whose Observe method is an ingress.Observer.
func (m *OwnershipMonitor) NewObserver() *RouterObserver { return &RouterObserver{monitor: m} }

// Observe audits and counts event.
func (o *RouterObserver) Observe(event ingress.Event) {
	m := o.monitor
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if o.stopped {
		return
	}
	m.beginEvent()
	if err := o.auditor.Audit(event, m.addLive); err != nil && m.violationCount < maxRecordedViolations {
		m.violationCount++
		history.Append(m.recorder, history.OwnershipViolation{At: m.now, Description: err.Error()})
	}
	switch event.Kind {
	case ingress.EventDialAccepted:
		m.getSummary(event.Controller).Accepted++
		m.getSummary(event.Issuer).Authorized++
	case ingress.EventTakeoverStarted:
		m.getSummary(event.Previous).Orphaned += uint32(event.Count)
	case ingress.EventTakeoverAcknowledged:
		m.getSummary(event.Controller).Adopted++
	case ingress.EventCommandObeyed:
		m.getSummary(event.Controller).Obeyed++
	case ingress.EventCommandRejected:
		m.getSummary(event.Controller).Rejected++
	case ingress.EventPathSwitched:
		m.getSummary(event.Controller).Switched++
	}
}

// Stop ends the router's circuits, which die with it, and ignores its later events.
func (o *RouterObserver) Stop() {
	m := o.monitor
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.beginEvent()
	for _, circuit := range o.auditor.circuits {
		m.addLive(circuit.confirmedOwner, -1)
	}
	o.auditor, o.stopped = OwnershipAuditor{}, true
}
