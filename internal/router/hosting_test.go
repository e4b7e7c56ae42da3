package router_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

func serveEcho(listener net.Listener) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		go func() {
			defer conn.Close()
			_, _ = io.Copy(conn, conn)
		}()
	}
}

func TestRouterHostedTerminator(t *testing.T) {
	f := startFixture(t, 0)
	target := must(net.Listen("tcp", f.Host+":0"))
	defer target.Close()
	go serveEcho(target)
	f.ApplyTransaction(store.Put(&apiv1.Terminator{Name: "hosted", Service: "echo", Router: "transit", Target: target.Addr().String()}))
	f.WaitForOnlineTerminator()
	credentials := f.IssueCredentials(pki.RoleIdentity, "device")
	credentials.Routers = []pki.RouterAddress{{Name: "transit", Address: f.router.Address()}}
	overlay := testcluster.NewClient(t, credentials)
	defer overlay.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()

	sent := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	conn, idle := must(overlay.DialEarly(ctx, "echo", sent[:100])), must(overlay.Dial(ctx, "echo"))
	go func() {
		_, _ = conn.Write(sent[100:])
		_ = conn.CloseWrite()
	}()
	_ = conn.SetDeadline(time.Now().Add(testcluster.WaitTimeout))
	if received, err := io.ReadAll(conn); err != nil || !bytes.Equal(received, sent) {
		t.Fatalf("received %d of %d bytes, error=%v", len(received), len(sent), err)
	}

	_ = target.Close()
	rejectedContext, cancelRejected := context.WithTimeout(ctx, time.Second)
	defer cancelRejected()
	if _, err := overlay.Dial(rejectedContext, "echo"); !errors.Is(err, sdk.ErrRejected) {
		t.Errorf("dial with the target closed: error=%v, expected ErrRejected", err)
	}

	f.DeleteObject(apiv1.Kind_KIND_TERMINATOR, "hosted")
	_ = idle.SetDeadline(time.Now().Add(testcluster.WaitTimeout))
	if _, err := idle.Read(make([]byte, 1)); !errors.Is(err, sdk.ErrPermissionDenied) {
		t.Errorf("read after the terminator's deletion: error=%v, expected ErrPermissionDenied", err)
	}
	f.WaitUntil("the router holds no circuit", func() bool {
		stats := f.router.Stats()
		return stats.CircuitCount+stats.Terminators == 0
	})
}
