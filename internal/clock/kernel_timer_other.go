//go:build !linux

package clock

import (
	"errors"
	"time"
)

// KernelTimer exists only on Linux.
type KernelTimer struct{}

// NewKernelTimer returns errors.ErrUnsupported.
func NewKernelTimer(func()) (*KernelTimer, error) { return nil, errors.ErrUnsupported }

func newSuspendTimer(fire func()) RealTimer { return newPollingTimer(fire) }

// Reset does nothing.
func (*KernelTimer) Reset(time.Duration) bool { return false }

// Stop does nothing.
func (*KernelTimer) Stop() bool { return false }
