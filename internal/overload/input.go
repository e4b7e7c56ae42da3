package overload

import (
	"os"
	"runtime"
)

// AwaitInput returns once the goroutines of the sockets that are readable now, and those that are runnable, have had their turn.
// It waits for a pipe's event, which takes the same path through Go's poller and run queue. Yielding alone is not
// enough, because a saturated process rarely polls, and so has its backlog in the kernel.
func AwaitInput() {
	defer runtime.Gosched()
	reader, writer, err := os.Pipe()
	if err != nil {
		return
	}
	defer reader.Close()
	defer writer.Close()
	// The only error is that of a nil file.
	raw, _ := reader.SyscallConn()
	// The first call causes the event, and the second follows it. Where a pipe cannot be polled, Read fails.
	_ = raw.Read(func(uintptr) (isDone bool) { return writer.Close() != nil })
}
