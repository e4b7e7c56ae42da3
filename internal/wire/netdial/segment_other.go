//go:build !linux

package netdial

import "syscall"

// limitSegmentSize does nothing, because only Linux is known to take a segment size before a connect.
func limitSegmentSize(string, syscall.RawConn, ControlFunc) {}
