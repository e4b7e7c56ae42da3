package endpoint

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/fifo"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

const (
	// tombstoneRetention covers a client's minute of unanswered probes, and then its minute without a circuit.
	tombstoneRetention = 2 * time.Minute
	// maxTombstoneCount bounds a listener's tombstones. The client of a dropped one gets an unknown outcome.
	maxTombstoneCount = 256 << 10
)

// tombstone is what remains of an ended stream whose client may have missed the end. It holds no key.
type tombstone struct {
	// segment is the sealed last acknowledgment or reset.
	segment   string
	createdAt clock.Instant
	identity  ids.Identity
}

// tombstoneTable answers the resumptions of streams that have ended. Its zero value is empty.
type tombstoneTable struct {
	byStream map[secure.StreamID]tombstone
	// streams holds the keys of byStream, oldest first.
	streams fifo.Queue[secure.StreamID]
}

func (t *tombstoneTable) isEmpty() bool { return t.streams.IsEmpty() }

func (t *tombstoneTable) add(id secure.StreamID, added tombstone) {
	if t.streams.Len() == maxTombstoneCount {
		t.removeOldest()
	}
	if t.byStream == nil {
		t.byStream = map[secure.StreamID]tombstone{}
	}
	t.byStream[id] = added
	t.streams.Push(id)
}

func (t *tombstoneTable) hasExpiredEntry(now clock.Instant) bool {
	return !t.isEmpty() && now.Sub(t.byStream[t.streams.Peek()].createdAt) >= tombstoneRetention
}

func (t *tombstoneTable) removeOldest() {
	if delete(t.byStream, t.streams.Pop()); t.isEmpty() {
		// A map never shrinks.
		t.byStream = nil
	}
}

// findSegment returns the last segment of a stream of identity, or nil. The request needs no authentication,
// because routers have carried the same content before, and only the client can read it.
func (t *tombstoneTable) findSegment(id secure.StreamID, identity ids.Identity) []byte {
	if found, exists := t.byStream[id]; exists && found.identity == identity {
		return []byte(found.segment)
	}
	return nil
}

// replaceWithTombstone removes an accepted stream that has ended, and keeps its last segment if the client may need that.
func (l *Listener) replaceWithTombstone(now clock.Instant, host *hostEnd) {
	if final, isNeeded := host.BuildFinalSegment(); isNeeded {
		workspace := host.sealSegment(&final)
		l.tombstones.add(host.id, tombstone{segment: string(workspace.Buffer), createdAt: now, identity: host.caller.Identity})
		workspacePool.Put(workspace)
	}
	l.removeStream(now, host)
}
