package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

const testDescriptorLimit = 512

// limitDescriptors lowers the limit of the process until the test ends, so the test must not be parallel.
func limitDescriptors(t *testing.T) {
	var original syscall.Rlimit
	mustSucceed(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	mustSucceed(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: testDescriptorLimit, Max: original.Max}))
	t.Cleanup(func() { mustSucceed(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) })
}

func listenLoopback(t *testing.T) net.Listener {
	listener, err := TCP{}.Listen("127.0.0.1:0")
	mustSucceed(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func dialListener(t *testing.T, listener net.Listener) net.Conn {
	conn, err := net.Dial("tcp", listener.Addr().String())
	mustSucceed(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(HandshakeTimeout / 2))
	return conn
}

func TestAcceptedConnectionsLeaveDescriptorsForFiles(t *testing.T) {
	limitDescriptors(t)
	listener := KeepHeadroom(listenLoopback(t))
	var err error
	for err == nil {
		dialListener(t, listener)
		var conn net.Conn
		if conn, err = listener.Accept(); err == nil {
			defer conn.Close()
		}
	}
	if !errors.Is(err, syscall.EMFILE) {
		t.Fatalf("Accept = %v, expected EMFILE", err)
	}
	for range testDescriptorLimit / 32 {
		file, err := os.Open(os.DevNull)
		mustSucceed(t, err)
		defer file.Close()
	}
}

func TestPendingHandshakesFollowDescriptorLimit(t *testing.T) {
	limitDescriptors(t)
	listener := listenLoopback(t)
	go ServeTLS(listener, newServerConfig(t), nil)
	for range testDescriptorLimit / handshakeDivisor {
		dialListener(t, listener)
	}
	if _, err := dialListener(t, listener).Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("Read = %v beyond the share of handshakes, expected EOF", err)
	}
}

func TestPlainConnectionReplacesIdlestOne(t *testing.T) {
	limitDescriptors(t)
	listener := LimitConnections(listenLoopback(t))
	var clients, accepted []net.Conn
	for range testDescriptorLimit/plainConnectionDivisor + 1 {
		clients = append(clients, dialListener(t, listener))
		conn, err := listener.Accept()
		mustSucceed(t, err)
		defer conn.Close()
		accepted = append(accepted, conn)
		_, err = accepted[0].Write([]byte{0})
		mustSucceed(t, err)
	}
	if _, err := clients[1].Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("Read = %v on the idlest connection, expected EOF", err)
	}
}
