package hugepage

import (
	"reflect"
	"runtime"
	"testing"
)

func TestHeapRangeCoversLaterGrowthAndNoGlobals(t *testing.T) {
	grown := make([]byte, 200<<20)
	heap, err := findHeap()
	if err != nil {
		t.Fatal(err)
	}
	if start := reflect.ValueOf(grown).Pointer(); start < heap.start || start+uintptr(len(grown)) > heap.end {
		t.Errorf("heap=%x lacks the allocation at %x", heap, start)
	}
	if global := reflect.ValueOf(&heapAnchor).Pointer(); heap.start <= global && global < heap.end {
		t.Errorf("heap=%x includes the data segment at %x", heap, global)
	}
	runtime.KeepAlive(grown)
}
