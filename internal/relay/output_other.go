//go:build !linux

package relay

import (
	"net"
	"time"
)

func setMaxBackoff(net.Conn, time.Duration) {}

func getSocketOutputState(*net.TCPConn) OutputState { return outputUnknown }

func isFlushing(net.Conn) bool { return false }

func isSocketOutputDelivered(*net.TCPConn, bool) bool { return true }

func hasReceivedFin(net.Conn) bool { return false }

func isSocketInputTruncated(*net.TCPConn, bool) bool { return false }
