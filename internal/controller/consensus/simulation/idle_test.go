package simulation

import (
	"testing"
	"time"
)

// An idle cluster writes only renewals, so no checkpoint ever replaces its log file.
func TestIdleLogIsReplaced(t *testing.T) {
	w := newWorld(1, nil)
	w.machines, w.profile.diskLatency = w.machines[:1], time.Millisecond
	m := w.machines[0]
	m.bootstrap()
	m.start()
	w.advance(time.Minute)
	base := m.disk.log.Base
	w.advance(4 * time.Hour)
	if m.disk.log.Base == base || !m.process.readLease().Quorum {
		t.Errorf("the log was not replaced within 4 hours: lease = %+v", m.process.readLease())
	}
}
