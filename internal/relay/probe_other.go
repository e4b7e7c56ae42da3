//go:build !linux

package relay

import (
	"context"
	"errors"
	"net"
)

const hasHalfOpenProbe = false

func dialHalfOpen(context.Context, string, string) (net.Conn, error) {
	return nil, errors.ErrUnsupported
}
