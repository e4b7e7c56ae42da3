package egress

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// exitNoticeDelay lets one pass over the accesses serve all listeners that exit together.
const exitNoticeDelay = 250 * time.Millisecond

// announceExits tells each ingress that has used a listener of its exit, or of its successor. An idle circuit would otherwise learn of it only from a controller.
func (e *Egress) announceExits(now clock.Instant) {
	type notice struct {
		binding     ids.Binding
		path        protocol.Path
		incarnation ids.Incarnation
	}
	isTold := map[notice]bool{}
	isGone := func(binding ids.Binding) bool {
		return e.exited[binding] || e.successors[binding] != nil && !e.terminators.Has(binding)
	}
	for _, entry := range e.accesses.Select(func(entry *access) bool { return e.unannouncedExits[entry.binding] && isGone(entry.binding) }) {
		if key := (notice{entry.binding, entry.path, entry.incarnation}); !isTold[key] && entry.path.Len() > 0 {
			isTold[key] = true
			e.replyNoListener(now, &protocol.Header{Path: entry.path, Kind: protocol.KindMessage, Incarnation: entry.incarnation, Binding: entry.binding})
		}
	}
	clear(e.unannouncedExits)
}
