//go:build !linux

package relay

import (
	"net"

	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// socketWatch is never created outside Linux, so each socket's reader waits on a goroutine.
type socketWatch struct{}

func watchSocket(net.Conn, func(*transport.Batch)) *socketWatch { return nil }

func (*socketWatch) stop() {}

func closeConn(conn net.Conn) { conn.Close() }
