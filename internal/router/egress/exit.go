package egress

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// exitNoticeDelay lets one pass over the accesses serve all listeners that exit together.
const exitNoticeDelay = 250 * time.Millisecond

// CloseKind says how a device's connection or a listener has ended.
type CloseKind uint8

const (
	// CloseLocal is a timeout or this router's own close, after which the device may be running.
	CloseLocal CloseKind = iota
	// CloseReset is a TCP reset, from a middlebox or from the kernel of a process that has exited with unread data.
	CloseReset
	// CloseByPeer is the device's own close.
	CloseByPeer
)

// announceExits tells each ingress that has used a listener of its exit. An idle circuit would otherwise learn of it only from a controller.
func (e *Egress) announceExits(now clock.Instant) {
	type notice struct {
		binding     ids.Binding
		path        protocol.Path
		incarnation ids.Incarnation
	}
	isTold := map[notice]bool{}
	for _, entry := range e.accesses.Select(func(entry *access) bool {
		return e.unannouncedExits[entry.binding] && e.closeKinds[entry.binding] == CloseByPeer
	}) {
		if key := (notice{entry.binding, entry.path, entry.incarnation}); !isTold[key] && entry.path.Len() > 0 {
			isTold[key] = true
			e.replyNoListener(now, &protocol.Header{Path: entry.path, Kind: protocol.KindMessage, Incarnation: entry.incarnation, Binding: entry.binding})
		}
	}
	clear(e.unannouncedExits)
}
