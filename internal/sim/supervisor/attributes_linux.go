package supervisor

import "syscall"

// newChildAttributes makes a child die with its supervisor even while it is
// paused. A session of its own keeps a terminal's interrupt from reaching it
// first, and lets the kernel divide processor time by process and not by thread.
func newChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: true}
}
