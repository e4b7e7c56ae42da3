package overload

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxIdleEventFiles covers a node's scheduler and alarm. Further concurrent callers create and close their own.
const maxIdleEventFiles = 2

// idleEventFiles is no sync.Pool, which would keep a descriptor for each processor and concurrent caller until two collections.
var idleEventFiles = make(chan eventFile, maxIdleEventFiles)

// eventFile is an eventfd that Go's poller watches.
type eventFile struct {
	file *os.File
	raw  syscall.RawConn
}

func acquireEventFile() (eventFile, error) {
	select {
	case idle := <-idleEventFiles:
		return idle, nil
	default:
	}
	fileDescriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return eventFile{}, err
	}
	file := os.NewFile(uintptr(fileDescriptor), "eventfd")
	// The only error is that of a nil file.
	raw, _ := file.SyscallConn()
	return eventFile{file, raw}, nil
}

func releaseEventFile(used eventFile) {
	select {
	case idleEventFiles <- used:
	default:
		_ = used.file.Close()
	}
}

// awaitPoll returns once Go's poller has delivered an event that it causes. Without a file descriptor it returns at once.
// It makes one raw system call, because an ordinary one wakes the runtime's monitor thread, which then polls every 20 µs for a while.
func awaitPoll() {
	event, err := acquireEventFile()
	if err != nil {
		return
	}
	defer releaseEventFile(event)
	isSignaled := false
	// The first call causes the event, and the second follows it. The poller is edge-triggered, so the counter is never read.
	_ = event.raw.Read(func(fileDescriptor uintptr) (isDone bool) {
		if isSignaled {
			return true
		}
		isSignaled = true
		increment := uint64(1)
		_, _, errno := unix.RawSyscall(unix.SYS_WRITE, fileDescriptor, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
		return errno != 0
	})
}
