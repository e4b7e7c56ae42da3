package router_test

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

func TestShutdownDeliversConfirmedUpload(t *testing.T) {
	const uploadSize = 200 << 10
	f := startFixture(t, 0)
	target := must(net.Listen("tcp", f.Host+":0"))
	defer target.Close()
	f.PutObjects(&apiv1.Terminator{Name: "hosted", Service: "echo", Router: "transit", Target: target.Addr().String()})
	f.WaitForOnlineTerminator()
	credentials := f.IssueCredentials(pki.RoleIdentity, "device")
	credentials.Routers = []pki.RouterAddress{{Name: "transit", Address: f.router.Address()}}
	overlay := testcluster.NewClient(t, credentials)
	conn := testcluster.RetryTransient(t, func(ctx context.Context) (*sdk.Conn, error) { return overlay.Dial(ctx, "echo") })
	must(conn.Write(make([]byte, 1+uploadSize)))
	if err := errors.Join(conn.Close(), overlay.Shutdown(t.Context())); err != nil {
		t.Fatal(err)
	}
	// The connections of health checks carry no data.
	var server net.Conn
	for size := 0; size == 0; size, _ = server.Read(make([]byte, 1)) {
		server = must(target.Accept())
		defer server.Close()
	}
	f.WaitUntil("the heartbeat counts the relay", func() bool { return f.router.Stats().RelayCount == 1 })
	stopped := make(chan error, 1)
	go func() { stopped <- f.router.Shutdown() }()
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
