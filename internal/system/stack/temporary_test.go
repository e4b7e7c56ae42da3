package stack

import (
	"runtime/debug"
	"testing"
	"unsafe"
)

// useLargeFrame needs more stack than a test's goroutine has.
//
//go:noinline
func useLargeFrame() {
	var frame [100 << 10]byte
	keepFrame(frame[:])
}

func TestRunOnTemporaryDoesNotGrowTheCallersStack(t *testing.T) {
	// A collection may shrink a stack, which also moves it.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	// Growth moves a stack, and so changes the address of marker.
	var marker byte
	callCount := 0
	GrowTo8KiB()
	RunOnTemporary(func() { callCount++ })
	addressBefore := uintptr(unsafe.Pointer(&marker))
	RunOnTemporary(func() {
		useLargeFrame()
		callCount++
	})
	if addressAfter := uintptr(unsafe.Pointer(&marker)); addressAfter != addressBefore || callCount != 2 {
		t.Fatalf("address=%#x call_count=%d, expected address=%#x call_count=2", addressAfter, callCount, addressBefore)
	}
}

func TestRunOnTemporaryPropagatesAPanic(t *testing.T) {
	defer func() {
		if recovered := recover(); recovered != "failure" {
			t.Fatalf("recovered=%v, expected failure", recovered)
		}
	}()
	RunOnTemporary(func() { panic("failure") })
}
