//go:build !unix

package admission

import "runtime"

// awaitRuntimeRound passes through the run queue.
func awaitRuntimeRound() { runtime.Gosched() }
