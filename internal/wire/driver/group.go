package driver

import (
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// groupCount is the number of groups into which a host divides its callers.
const groupCount = 64

// Group is a Driver's lock for the goroutines of some identities. At most one goroutine of a group
// waits for that lock, so hundreds of busy streams of one identity delay another identity by one hold.
type Group struct {
	*Driver
	// turn is held until the Driver's lock is released. A contended sync.Mutex may yield the processor in Unlock,
	// and a goroutine that did so with the Driver's lock would stop all others. See journal/host-lock.md.
	turn sync.Mutex
}

// Lock takes the Driver's lock after the group's earlier waiters.
func (g *Group) Lock() {
	g.turn.Lock()
	g.Driver.Lock()
}

// Unlock is Driver.Unlock, and admits the group's next waiter before it writes.
func (g *Group) Unlock() {
	pending := g.release()
	g.turn.Unlock()
	flushPooled(pending)
}

// GetOrCreateGroup returns the Group of identity. The caller holds the Driver's lock.
func (d *Driver) GetOrCreateGroup(identity ids.Identity) *Group {
	index := int(identity % groupCount)
	for len(d.groups) <= index {
		d.groups = append(d.groups, &Group{Driver: d})
	}
	return d.groups[index]
}

// ReaderGroup is the readers of thousands of connections, of which at most one waits for the Driver's lock. A running reader
// goes first, and so handles the frames of one read together. In order of arrival, each frame would wait for one of every other connection.
type ReaderGroup struct{ turn *spinMutex }

// NewReaderGroup returns a group with no reader.
func NewReaderGroup() *ReaderGroup { return &ReaderGroup{newSpinMutex()} }
