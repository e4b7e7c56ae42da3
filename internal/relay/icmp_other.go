//go:build !linux

package relay

import "net"

func enableICMPErrors(net.Conn) {}

func clearErrorQueue(net.Conn) {}
