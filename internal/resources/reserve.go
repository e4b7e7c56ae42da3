// Package resources prepares a process that serves connections, so that a burst of them causes no pause.
// journal/isolation.md has the measurements.
package resources

import (
	"runtime"
	"sync"
)

// heapFloorSize is added to the live heap, from which Go computes the next collection. It is never written, so it takes
// no memory itself. With a heap of 4 MB, a burst is collected many times a second, and each collection delays frames by milliseconds.
const heapFloorSize = 32 << 20

var (
	reserveOnce sync.Once
	heapFloor   []byte
)

// Reserve sets the heap's floor, and starts to grow the descriptor table. It is idempotent.
func Reserve() {
	reserveOnce.Do(func() {
		heapFloor = make([]byte, heapFloorSize)
		runtime.KeepAlive(heapFloor)
		go growDescriptorTable()
	})
}
