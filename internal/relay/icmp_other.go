//go:build !linux

package relay

import "net"

func enableICMPErrors(net.Conn) {}

// clearErrorQueue counts the one error that the socket has just reported.
func clearErrorQueue(net.Conn) (icmpErrorCount int) { return 1 }
