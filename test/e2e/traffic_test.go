package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/test/launcher"
)

// connectTimeout bounds one connect, from the TCP dial to the echoed reply.
const connectTimeout = 5 * time.Second

func startEchoServer(t *testing.T, address string) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", address)
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				_, _ = io.Copy(conn, conn)
			}()
		}
	}()
	return listener
}

// startHost hosts target as wms.
func (c *cluster) startHost(target string, flags ...string) *launcher.Process {
	c.t.Helper()
	return c.startBackground("host", append([]string{"host", "--identity", c.resolveIdentity("server"), "--service", "wms", "--target", target}, flags...)...)
}

// startProxy returns the local address of wms, once it is listening.
func (c *cluster) startProxy(identity string, flags ...string) string {
	c.t.Helper()
	return c.startListener(identity, append([]string{"proxy", "--service", "wms"}, flags...)...)
}

func (c *cluster) startListener(identity string, arguments ...string) string {
	c.t.Helper()
	address := c.ports.NextAddress()
	c.startBackground("proxy-"+identity, append(arguments, "--identity", c.resolveIdentity(identity), "--listen", address)...)
	waitUntil(c.t, convergenceTimeout, "the proxy listens", func() error {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	return address
}

// echoService is an echo server hosted through edge-2 and proxied through edge-1.
type echoService struct {
	target, proxyAddress string
	host                 *launcher.Process
}

func (c *cluster) startEchoService() echoService {
	c.t.Helper()
	service := echoService{target: startEchoServer(c.t, "127.0.0.1:0").Addr().String()}
	service.host = c.startHost(service.target, "--router", "edge-2")
	service.proxyAddress = c.startProxy("scanner", "--router", "edge-1")
	waitForEcho(c.t, service.proxyAddress)
	return service
}

// checkEcho verifies one exchange on a new connection.
func checkEcho(address string) error {
	conn, err := net.DialTimeout("tcp", address, connectTimeout)
	if err != nil {
		return err
	}
	defer conn.Close()
	return exchangePayload(conn, []byte(rand.Text()), connectTimeout)
}

func waitForEcho(t *testing.T, address string) {
	t.Helper()
	waitUntil(t, convergenceTimeout, "the service answers", func() error { return checkEcho(address) })
}

func exchangePayload(conn net.Conn, payload []byte, timeout time.Duration) error {
	_ = conn.SetDeadline(time.Now().Add(timeout))
	if _, err := conn.Write(payload); err != nil {
		return err
	}
	reply := make([]byte, len(payload))
	if _, err := io.ReadFull(conn, reply); err != nil {
		return err
	}
	return checkCondition(bytes.Equal(reply, payload), "reply = %.16x, expected %.16x", reply, payload)
}

// workload repeats an operation in the background until it first fails.
type workload struct {
	t            *testing.T
	successCount atomic.Uint64
	// failure ends with the operation's error as its cause.
	failure context.Context
}

func startWorkload(t *testing.T, operation func(sequence uint64) error) *workload {
	failure, fail := context.WithCancelCause(t.Context())
	w := &workload{t: t, failure: failure}
	go func() {
		for failure.Err() == nil {
			if err := operation(w.successCount.Load()); err != nil {
				fail(fmt.Errorf("operation %d failed at %s: %w", w.successCount.Load(), time.Now().Format(time.StampMilli), err))
				return
			}
			w.successCount.Add(1)
			time.Sleep(10 * time.Millisecond)
		}
	}()
	return w
}

// startStream sends sequence-checked records over one connection.
func startStream(t *testing.T, address string) *workload {
	t.Helper()
	conn, err := net.Dial("tcp", address)
	requireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	stream := startWorkload(t, func(sequence uint64) error {
		return exchangePayload(conn, bytes.Repeat(binary.BigEndian.AppendUint64(nil, sequence), 128), convergenceTimeout)
	})
	stream.requireProgress("the stream flows")
	return stream
}

// requireProgress requires ten more operations and no failure so far.
func (w *workload) requireProgress(description string) {
	w.t.Helper()
	expectedCount := w.successCount.Load() + 10
	waitUntil(w.t, convergenceTimeout, description, func() error {
		if err := context.Cause(w.failure); err != nil {
			w.t.Fatalf("%s: %v", description, err)
		}
		count := w.successCount.Load()
		return checkCondition(count >= expectedCount, "success count = %d, expected %d", count, expectedCount)
	})
}

func (w *workload) requireFailure(timeout time.Duration, description string) {
	w.t.Helper()
	waitUntil(w.t, timeout, description, func() error {
		return checkCondition(w.failure.Err() != nil, "the workload is still running")
	})
}
