package controller

import (
	"crypto/tls"
	"errors"
	"net"
	"syscall"
	"testing"
)

// The test lowers the limit of its process, so it must not be parallel.
func TestAnonymousConnectionsFollowDescriptorLimit(t *testing.T) {
	const descriptorLimit = 1024
	var original syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original)
	if err := errors.Join(err, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorLimit, Max: original.Max})); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original) }()
	listener := &handoffListener{anonymous: map[net.Conn]struct{}{}}
	for range descriptorLimit {
		conn, _ := net.Pipe()
		listener.admitAnonymous(tls.Server(conn, nil))
	}
	if count := len(listener.anonymous); count != descriptorLimit/anonymousDivisor {
		t.Errorf("connection_count=%d, expected %d", count, descriptorLimit/anonymousDivisor)
	}
}
