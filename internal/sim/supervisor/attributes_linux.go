package supervisor

import "syscall"

// newChildAttributes makes a child die with its supervisor even while it is
// paused, and keeps a terminal's interrupt from reaching it first.
func newChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
