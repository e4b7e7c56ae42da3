//go:build unix && !linux

package transport

import "syscall"

// ReadSocket and WriteSocket take a non-blocking socket.
var ReadSocket, WriteSocket = syscall.Read, syscall.Write
