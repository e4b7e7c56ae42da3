//go:build !linux

package relay

import "syscall"

// LimitSegmentSize does nothing: only Linux sizes a send buffer by the segment size.
func LimitSegmentSize(_, _ string, _ syscall.RawConn) error { return nil }

func prepareOutgoingSocket(syscall.RawConn) error { return nil }
