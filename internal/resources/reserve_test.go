package resources

import (
	"runtime"
	"testing"
)

func TestReserveDelaysTheNextCollection(t *testing.T) {
	Reserve()
	runtime.GC()
	var stats runtime.MemStats
	if runtime.ReadMemStats(&stats); stats.NextGC < heapFloorSize {
		t.Errorf("next_collection_size=%d, expected at least %d", stats.NextGC, heapFloorSize)
	}
}
