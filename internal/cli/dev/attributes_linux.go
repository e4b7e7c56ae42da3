package dev

import "syscall"

// childAttributes makes the kernel kill a child when the thread that started
// it exits, so that a killed supervisor leaves no process behind.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
