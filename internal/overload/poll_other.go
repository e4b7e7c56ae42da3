//go:build !linux

package overload

import "os"

// awaitPoll returns once Go's poller has delivered an event that it causes. Without a file descriptor it returns at once.
func awaitPoll() {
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
