package egress

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// exitNoticeDelay lets one pass over the accesses serve all listeners that exit together.
const exitNoticeDelay = 250 * time.Millisecond

func (e *Egress) scheduleExitNotice(now clock.Instant, binding ids.Binding) {
	e.unannouncedExits[binding] = true
	e.Timers.ScheduleBy(&e.exitTimer, now.Add(exitNoticeDelay))
}

// announceExits tells each ingress that has used a listener of its exit, its silence or its successor. An idle circuit would otherwise learn of it only from a controller.
func (e *Egress) announceExits(now clock.Instant) {
	type notice struct {
		binding     ids.Binding
		path        protocol.Path
		incarnation ids.Incarnation
	}
	isTold := map[notice]bool{}
	isGone := func(binding ids.Binding) bool {
		if bound := e.terminators.Get(binding); bound != nil {
			return bound.isUnresponsive
		}
		return e.exited[binding] || e.successors[binding] != nil
	}
	for _, entry := range e.accesses.Select(func(entry *access) bool { return e.unannouncedExits[entry.binding] && isGone(entry.binding) }) {
		if key := (notice{entry.binding, entry.path, entry.incarnation}); !isTold[key] && entry.path.Len() > 0 {
			isTold[key] = true
			e.replyNoListener(now, &protocol.Header{Path: entry.path, Kind: protocol.KindMessage, Incarnation: entry.incarnation, Binding: entry.binding})
		}
	}
	clear(e.unannouncedExits)
}
