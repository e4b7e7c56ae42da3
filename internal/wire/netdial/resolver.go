package netdial

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"runtime"
	"syscall"
)

// Resolver is nil, which selects Go's own, except on Android. That has no resolv.conf, so without
// cgo Go would ask 127.0.0.1. This one asks the system's resolver service, as the C library does.
var Resolver = selectResolver(runtime.GOOS, "/dev/socket/dnsproxyd")

func selectResolver(system, socketPath string) *net.Resolver {
	if system != "android" {
		return nil
	}
	return &net.Resolver{Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		service, err := new(net.Dialer).DialContext(ctx, "unix", socketPath)
		if err != nil {
			return nil, err
		}
		return &androidQueryConn{Conn: service}, nil
	}}
}

// androidQueryConn translates one exchange of DNS over TCP to the command resnsend of Android 10 and later.
type androidQueryConn struct {
	net.Conn
	hasReadHeader bool
}

// Write takes a whole query after its 2-byte length.
func (c *androidQueryConn) Write(framed []byte) (int, error) {
	// The zeros select the default network and no flags.
	if _, err := io.WriteString(c.Conn, "resnsend 0 0 "+base64.StdEncoding.EncodeToString(framed[2:])+"\x00"); err != nil {
		return 0, err
	}
	return len(framed), nil
}

// Read skips to the last two bytes of the reply's length, from where both protocols are the same.
func (c *androidQueryConn) Read(buffer []byte) (int, error) {
	if !c.hasReadHeader {
		var result int32
		if err := binary.Read(c.Conn, binary.BigEndian, &result); err != nil {
			return 0, err
		}
		if result < 0 {
			return 0, fmt.Errorf("the system's resolver failed: %w", syscall.Errno(-result))
		}
		if _, err := io.CopyN(io.Discard, c.Conn, 2); err != nil {
			return 0, err
		}
		c.hasReadHeader = true
	}
	return c.Conn.Read(buffer)
}
