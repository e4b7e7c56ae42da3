//go:build unix && !linux

package transport

import "syscall"

var readSocket, writeSocket = syscall.Read, syscall.Write
