package clock

import (
	"errors"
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

// NewKernelTimer returns a timer that is not set. It calls fire on a goroutine of its own at each expiry, until Stop.
func NewKernelTimer(fire func()) (*KernelTimer, error) {
	return newKernelTimer(unix.CLOCK_MONOTONIC, fire)
}

// newSuspendTimer is as in wakeWatcher. It does not end a suspend.
func newSuspendTimer(fire func()) RealTimer {
	if timer, err := newKernelTimer(unix.CLOCK_BOOTTIME, fire); err == nil {
		return timer
	}
	return newPollingTimer(fire)
}

func newKernelTimer(clockID int, fire func()) (*KernelTimer, error) {
	fileDescriptor, err := unix.TimerfdCreate(clockID, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(fileDescriptor), "timerfd")
	raw, err := file.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	t := &KernelTimer{file, raw}
	go func() {
		for t.wait() == nil {
			fire()
		}
	}()
	return t, nil
}

// Reset makes the timer expire after delay. It returns false after Stop, and then does nothing.
func (t *KernelTimer) Reset(delay time.Duration) bool {
	err := t.raw.Control(func(fileDescriptor uintptr) {
		// A value of 0 would stop the timer.
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fileDescriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
	return err == nil
}

// wait returns nil once the timer has expired, or an error once it is closed.
func (t *KernelTimer) wait() error {
	return t.raw.Read(func(fileDescriptor uintptr) (isDone bool) {
		var expiryCount uint64
		_, _, errno := unix.RawSyscall(unix.SYS_READ, fileDescriptor, uintptr(unsafe.Pointer(&expiryCount)), unsafe.Sizeof(expiryCount))
		return errno != unix.EAGAIN
	})
}

// Stop releases the file descriptor, so unlike that of a time.Timer it is final. It returns false if it was called before.
func (t *KernelTimer) Stop() bool { return t.file.Close() == nil }
