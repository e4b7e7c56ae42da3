package bench

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"

	"github.com/prometheus/procfs"
)

const (
	// garbagePerOperation is a little more than the generator allocates for a dial, in bytes.
	garbagePerOperation = 3 << 10
	maxGarbageSize      = 32 << 30
)

func prepareHeap(phases ...phase) {
	var garbageSize uint64
	for _, next := range phases {
		garbageSize += uint64(next.rate*next.duration.Seconds()) * garbagePerOperation
	}
	ReserveHeap(garbageSize)
}

// ReserveHeap lets the generator allocate garbageSize bytes without a collection or a page
// fault, within a third of the available memory. Either delays the
// senders by up to hundreds of milliseconds, which would count as the server's latency.
func ReserveHeap(garbageSize uint64) {
	garbageSize = min(garbageSize, readAvailableMemory()/3, maxGarbageSize)
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	debug.SetGCPercent(generatorGCPercent + int(garbageSize*100/stats.HeapAlloc))
	// The parts are small, so that they take the free ranges that the load would take.
	const partSize = 1 << 20
	var writers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		writers.Go(func() {
			for range garbageSize / partSize / uint64(runtime.GOMAXPROCS(0)) {
				part := make([]byte, partSize)
				for offset := 0; offset < partSize; offset += os.Getpagesize() {
					part[offset] = 1
				}
				runtime.KeepAlive(part)
			}
		})
	}
	writers.Wait()
	runtime.GC()
}

// readAvailableMemory returns 0 if the kernel does not report it.
func readAvailableMemory() uint64 {
	if filesystem, err := procfs.NewDefaultFS(); err == nil {
		if memory, err := filesystem.Meminfo(); err == nil && memory.MemAvailableBytes != nil {
			return *memory.MemAvailableBytes
		}
	}
	return 0
}

// countCollections returns the number of this process's completed garbage collections.
func countCollections() int64 {
	var stats debug.GCStats
	debug.ReadGCStats(&stats)
	return stats.NumGC
}
