//go:build !linux

package clock

import (
	"errors"
	"time"
)

// KernelTimer exists only on Linux.
type KernelTimer struct{}

// NewKernelTimer returns errors.ErrUnsupported.
func NewKernelTimer() (*KernelTimer, error) { return nil, errors.ErrUnsupported }

// Reset does nothing.
func (*KernelTimer) Reset(time.Duration) {}

// Wait returns errors.ErrUnsupported.
func (*KernelTimer) Wait() error { return errors.ErrUnsupported }

// Close does nothing.
func (*KernelTimer) Close() {}
