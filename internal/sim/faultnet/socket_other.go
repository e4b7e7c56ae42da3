//go:build !linux

package faultnet

import "net"

// poller is empty, because the sockets stay with Go's poller.
type poller struct{}

func (*poller) adopt(conn *net.TCPConn) (socket, error) { return conn, nil }
