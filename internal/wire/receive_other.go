//go:build !linux

package wire

import "net"

// socketReader does not buffer. Controllers are supported on Linux only.
type socketReader struct{}

func (*socketReader) attach(net.Conn) {}
func (*socketReader) hasUnread() bool { return false }

func (*socketReader) read(conn net.Conn, output []byte) (int, error) { return conn.Read(output) }
