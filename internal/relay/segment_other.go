//go:build !linux

package relay

import (
	"net"
	"syscall"
)

// LimitSegmentSize does nothing: only Linux sizes a send buffer by the segment size.
func LimitSegmentSize(_, _ string, _ syscall.RawConn) error { return nil }

func prepareOutgoingSocket(syscall.RawConn) error { return nil }

const canReuseClosedPorts = false

func isInTimeWait(_, _ *net.TCPAddr) bool { return false }

func bindReusablePort(string, syscall.RawConn, uint16) error { return nil }
