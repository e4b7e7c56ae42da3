//go:build !linux

package hugepage

import "context"

// AdviseHeap does nothing outside Linux.
func AdviseHeap(context.Context) error { return nil }
