package supervisor

import (
	"errors"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// newChildAttributes makes a child die with its supervisor even while it is
// paused. A session of its own keeps a terminal's interrupt from reaching it
// first, and lets the kernel divide processor time by process and not by thread.
func newChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: true}
}

// listProcessors returns the processors that this process may use.
func listProcessors() (processors []int, err error) {
	var allowed unix.CPUSet
	err = unix.SchedGetaffinity(0, &allowed)
	for processor := 0; len(processors) < allowed.Count(); processor++ {
		if allowed.IsSet(processor) {
			processors = append(processors, processor)
		}
	}
	return processors, err
}

// startOnProcessors confines command to processors, unless that is nil. A child inherits the affinity of the thread that starts it.
func startOnProcessors(command *exec.Cmd, processors []int) error {
	if processors == nil {
		return command.Start()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var previous, pinned unix.CPUSet
	for _, processor := range processors {
		pinned.Set(processor)
	}
	if err := errors.Join(unix.SchedGetaffinity(0, &previous), unix.SchedSetaffinity(0, &pinned)); err != nil {
		return err
	}
	return errors.Join(command.Start(), unix.SchedSetaffinity(0, &previous))
}
