// Package stack sizes the stack of a new goroutine. Go starts it small, and copies and adjusts every frame each time
// that it doubles, which took 6% of a host's CPU. Growing it while it is empty copies nothing. See journal/host-cost.md.
package stack

// isFrameUsed is never set. It keeps the compiler from removing a frame, which no call then has to clear.
var isFrameUsed bool

// GrowTo8KiB suits a goroutine that connects a socket, or writes through TLS.
//
//go:noinline
func GrowTo8KiB() {
	if isFrameUsed {
		var frame [5 << 10]byte
		keepFrame(frame[:])
	}
}

// GrowTo16KiB suits a goroutine that does public-key work.
//
//go:noinline
func GrowTo16KiB() {
	if isFrameUsed {
		var frame [10 << 10]byte
		keepFrame(frame[:])
	}
}

//go:noinline
func keepFrame(frame []byte) { clear(frame) }
