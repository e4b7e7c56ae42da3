package router_test

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

func TestShutdownDeliversCompleteUpload(t *testing.T) {
	const uploadSize = 200 << 10
	f := startFixture(t, 0)
	// Only this router has the operating system's sockets, which report their send queue.
	edge := f.StartRouter(f.IssueCredentials(pki.RoleRouter, "edge"))
	// The server's kernel must not take the whole upload.
	config := net.ListenConfig{Control: func(_, _ string, rawConn syscall.RawConn) error {
		return rawConn.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, uploadSize/4)
		})
	}}
	target := must(config.Listen(t.Context(), "tcp", f.Host+":0"))
	defer target.Close()
	f.PutObjects(&apiv1.Terminator{Name: "hosted", Service: "echo", Router: "edge", Target: target.Addr().String()})
	f.WaitForOnlineTerminator()
	credentials := f.IssueCredentials(pki.RoleIdentity, "device")
	credentials.Routers = []pki.RouterAddress{{Name: "edge", Address: edge.Address()}}
	overlay := testcluster.NewClient(t, credentials)
	conn := testcluster.RetryTransient(t, func(ctx context.Context) (*sdk.Conn, error) { return overlay.Dial(ctx, "echo") })
	must(conn.Write(make([]byte, 1+uploadSize)))
	confirmed := make(chan error, 1)
	go func() { confirmed <- errors.Join(conn.Close(), overlay.Shutdown(t.Context())) }()
	// The connections of health checks carry no data.
	var server net.Conn
	for size := 0; size == 0; size, _ = server.Read(make([]byte, 1)) {
		server = must(target.Accept())
		defer server.Close()
	}
	f.WaitUntil("the heartbeat counts the relay", func() bool { return edge.Stats().RelayCount == 1 })
	select {
	case err := <-confirmed:
		t.Fatalf("the client's Shutdown = %v before the server has the upload", err)
	case <-time.After(2 * time.Second):
	}
	stopped := make(chan error, 1)
	go func() { stopped <- edge.Shutdown() }()
	select {
	case err := <-stopped:
		t.Fatalf("Shutdown = %v before the server has read the upload", err)
	case <-time.After(time.Second):
	}
	if size, err := io.Copy(io.Discard, server); err != nil || size != uploadSize {
		t.Errorf("Copy = %d, %v; expected %d bytes and EOF", size, err, uploadSize)
	}
	if err := <-stopped; err != nil {
		t.Errorf("Shutdown = %v, expected nil", err)
	}
}
