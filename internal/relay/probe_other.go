//go:build !linux

package relay

import (
	"context"
	"errors"
)

const hasHalfOpenProbe = false

func probeHalfOpen(context.Context, string) error { return errors.ErrUnsupported }
