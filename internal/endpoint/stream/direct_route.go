package stream

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// maxOpenTie is the lead of one copy of an open that says nothing about its route, because the host's own scheduling causes as much.
const maxOpenTie = 2 * time.Millisecond

// BreakOpenTie takes the second copy of a host's open, which has come on a cheaper route.
// It makes that route current if the first copy was barely ahead.
func (m *Machine) BreakOpenTie(now clock.Instant, route Route) {
	m.activate()
	defer m.update(now)
	if m.HasEnded() || route == m.route || now.Sub(m.measuredAt) > maxOpenTie {
		return
	}
	if m.counter == 0 {
		m.route = route
		return
	}
	// The client may have taken the route of the first answer.
	m.move(route, m.generation+1)
	m.receiver.requestAck(now)
}
