//go:build !unix

package transport

import (
	"errors"
	"net"
	"syscall"
)

// descriptor is never created: these systems have no non-blocking calls on Go's sockets.
type descriptor struct {
	tryWriter
	raw syscall.RawConn
}

func newDescriptor(net.Conn) *descriptor { return nil }

func (*descriptor) read(int) (*buffer, error) { return nil, errors.ErrUnsupported }
