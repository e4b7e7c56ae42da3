package sdk_test

import (
	"crypto/tls"
	"log/slog"
	"net"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// renewalLog passes on the first log line that reports the outcome of a renewal.
type renewalLog chan string

func (l renewalLog) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "renew") && len(l) == 0 {
		l <- string(line)
	}
	return len(line), nil
}

func TestRouterCannotReplaceRoots(t *testing.T) {
	t.Parallel()
	now := time.Now()
	createIssuer := func(clusterID string) *pki.Credentials {
		root, err := pki.NewRoot(now)
		requireNoError(t, err)
		root.ClusterID = clusterID
		issuer, err := root.IssueController(1, "c1", nil, now)
		requireNoError(t, err)
		return issuer
	}
	issuer, key := createIssuer("cluster"), pki.GenerateKey()
	router, err := issuer.IssueCredentials(pki.RoleRouter, 1, "edge", pki.GenerateKey(), now)
	requireNoError(t, err)
	device, err := issuer.IssueCredentials(pki.RoleIdentity, 1, "device", key, now.Add(-pki.LeafLifetime/2))
	requireNoError(t, err)
	foreign, err := createIssuer("cluster").IssueCredentials(pki.RoleIdentity, 1, "device", key, now)
	requireNoError(t, err)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	go wire.ServeTLS(listener, router.ServerTLS(wire.ProtocolEdge), func(transport *tls.Conn) {
		frames := wire.NewConn(transport, wire.Limits{MaxFrameSize: 1 << 20, MaxQueueSize: 1 << 20})
		defer frames.Close()
		for request, err := new(wirev1.DeviceMessage), error(nil); err == nil; err = frames.ReadMessage(request) {
			reply := &wirev1.EdgeMessage{RequestId: request.RequestId}
			reply.Body = &wirev1.EdgeMessage_Welcome{Welcome: &wirev1.Welcome{Beacon: &wirev1.Beacon{TimeMs: now.UnixMilli()}}}
			if request.GetRenew() != nil {
				reply.Body = &wirev1.EdgeMessage_Renew{Renew: &wirev1.RenewReply{Chain: foreign.Chain, Roots: foreign.Roots}}
			}
			_ = frames.SendMessage(reply)
		}
	})
	device.Routers = []pki.RouterAddress{{Name: "edge", Address: listener.Addr().String()}}
	path, log := filepath.Join(t.TempDir(), "device.pem"), make(renewalLog, 1)
	requireNoError(t, device.Save(path))
	client, err := sdk.Open(t.Context(), path, sdk.WithLogger(slog.New(slog.NewTextHandler(log, nil))))
	requireNoError(t, err)
	defer client.Close()
	requireNoError(t, client.Roam(t.Context(), "edge"))
	select {
	case line := <-log:
		t.Log(line)
	case <-time.After(testTimeout):
		t.Fatal("the client attempted no renewal")
	}
	saved, err := pki.LoadCredentials(path)
	requireNoError(t, err)
	if !reflect.DeepEqual(saved.Roots, device.Roots) {
		t.Error("the identity file trusts the router's root, expected the cluster's")
	}
}
