//go:build !unix

package admission

import "runtime"

// awaitRound passes through the run queue.
func awaitRound() { runtime.Gosched() }
