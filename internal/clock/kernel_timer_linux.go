package clock

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// KernelTimer is a timer whose expiry arrives through Go's poller, like a socket's input. That wakes one
// thread, where a time.Timer wakes about five. It holds a file descriptor, and is safe for concurrent use.
type KernelTimer struct {
	file *os.File
	raw  syscall.RawConn
}

// NewKernelTimer returns a timer that is not set.
func NewKernelTimer() (*KernelTimer, error) {
	fileDescriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(fileDescriptor), "timerfd")
	raw, err := file.SyscallConn()
	return &KernelTimer{file, raw}, err
}

// Reset makes the timer expire after delay. It does nothing after Close.
func (t *KernelTimer) Reset(delay time.Duration) {
	_ = t.raw.Control(func(fileDescriptor uintptr) {
		// A value of 0 would stop the timer.
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fileDescriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

// Wait returns nil once the timer has expired, or an error once it is closed.
func (t *KernelTimer) Wait() error {
	return t.raw.Read(func(fileDescriptor uintptr) (isDone bool) {
		var expiryCount uint64
		_, _, errno := unix.RawSyscall(unix.SYS_READ, fileDescriptor, uintptr(unsafe.Pointer(&expiryCount)), unsafe.Sizeof(expiryCount))
		return errno != unix.EAGAIN
	})
}

// Close releases the file descriptor.
func (t *KernelTimer) Close() { _ = t.file.Close() }
