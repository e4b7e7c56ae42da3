package stack

import "iter"

// RunOnTemporary calls function on a stack of at least 16 KiB that is freed when it returns, so that the stack of a
// long-lived caller does not grow. A coroutine switch bypasses the run queue, so the caller may hold a lock.
// A panic of function reaches the caller.
func RunOnTemporary(function func()) {
	resume, stop := iter.Pull(func(func(struct{}) bool) {
		GrowTo16KiB()
		function()
	})
	defer stop()
	resume()
}
