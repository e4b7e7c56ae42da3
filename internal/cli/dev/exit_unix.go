//go:build unix

package dev

import (
	"os"
	"syscall"
)

// requestExit also reaches a paused process.
func requestExit(process *os.Process) {
	_ = process.Signal(syscall.SIGTERM)
	_ = process.Signal(syscall.SIGCONT)
}
