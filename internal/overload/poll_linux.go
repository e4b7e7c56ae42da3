package overload

import (
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// eventFiles holds the syscall.RawConn of idle eventfds. The collector closes those that it drops.
var eventFiles sync.Pool

// awaitPoll returns once Go's poller has delivered an event that it causes. Without a file descriptor it returns at once.
// It makes one raw system call, because an ordinary one wakes the runtime's monitor thread, which then polls every 20 µs for a while.
func awaitPoll() {
	raw, isPooled := eventFiles.Get().(syscall.RawConn)
	if !isPooled {
		fileDescriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
		if err != nil {
			return
		}
		// The only error is that of a nil file.
		raw, _ = os.NewFile(uintptr(fileDescriptor), "eventfd").SyscallConn()
	}
	defer eventFiles.Put(raw)
	isSignaled := false
	// The first call causes the event, and the second follows it. The poller is edge-triggered, so the counter is never read.
	_ = raw.Read(func(fileDescriptor uintptr) (isDone bool) {
		if isSignaled {
			return true
		}
		isSignaled = true
		increment := uint64(1)
		_, _, errno := unix.RawSyscall(unix.SYS_WRITE, fileDescriptor, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
		return errno != 0
	})
}
