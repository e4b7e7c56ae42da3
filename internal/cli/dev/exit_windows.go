package dev

import "os"

// requestExit kills the process, because Windows has no signal that asks one to exit.
func requestExit(process *os.Process) { _ = process.Kill() }
