package sdk_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// startScriptedRouter returns a client of a router that grants the ID token
// "staff" and passes other logins, lookups and opens to answer. A nil answer disconnects.
func startScriptedRouter(t *testing.T, answer func(*wirev1.DeviceMessage) *wirev1.EdgeMessage, options ...sdk.Option) *sdk.Client {
	client := sdk.New(listenScripted(t, answer), options...)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// listenScripted starts that router, and returns the credentials of a device that uses it.
func listenScripted(t *testing.T, answer func(*wirev1.DeviceMessage) *wirev1.EdgeMessage) *pki.Credentials {
	now := time.Now()
	root, err := pki.NewRoot(now)
	requireNoError(t, err)
	issuer, err := root.IssueController(1, "c1", nil, now)
	requireNoError(t, err)
	router, err := issuer.IssueCredentials(pki.RoleRouter, 1, "edge", pki.GenerateKey(), now)
	requireNoError(t, err)
	device, err := issuer.IssueCredentials(pki.RoleIdentity, 1, "device", pki.GenerateKey(), now)
	requireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	welcome := &wirev1.EdgeMessage_Welcome{Welcome: &wirev1.Welcome{Beacon: &wirev1.Beacon{TimeMs: now.UnixMilli()}}}
	go wire.ServeTLS(listener, router.ServerTLS(wire.ProtocolEdge), func(transport *tls.Conn) {
		frames := wire.NewConn(transport, wire.Limits{MaxFrameSize: 1 << 20, MaxQueueSize: 1 << 20})
		defer frames.Close()
		for reply := (&wirev1.EdgeMessage{Body: welcome}); reply != nil && frames.SendMessage(reply) == nil; {
			request := &wirev1.DeviceMessage{}
			if _, payload, err := frames.ReadFrame(); err != nil || request.UnmarshalVT(payload) != nil {
				return
			}
			switch {
			case request.GetLogin().GetIdToken() == "staff":
				reply = &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Login{Login: &wirev1.LoginReply{Token: "token", LifetimeMs: 600_000}}}
			case request.GetLogin() != nil || request.GetLookup() != nil || request.GetOpen() != nil:
				reply = answer(request)
			default:
				reply = &wirev1.EdgeMessage{Body: welcome}
			}
			if reply != nil {
				reply.RequestId = request.RequestId
			}
		}
	})
	device.Routers = []pki.RouterAddress{{Name: "edge", Address: listener.Addr().String()}}
	return device
}

var asStaff = sdk.WithIDTokenSource(func(context.Context) (string, error) { return "staff", nil })

func newErrorMessage(code apierror.Code) *wirev1.EdgeMessage {
	return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Error{Error: apierror.ToProto(code)}}
}

func TestViewIndexNeverFalls(t *testing.T) {
	newView := func(index uint64, name string) *wirev1.EdgeMessage {
		encoded, err := (&wirev1.ServiceView{Services: []*wirev1.ServiceEntry{{Name: name}}}).MarshalVT()
		requireNoError(t, err)
		return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Lookup{Lookup: &wirev1.LookupReply{Index: index, Digest: []byte(name), View: encoded}}}
	}
	replies := make(chan *wirev1.EdgeMessage, 1)
	requests := make(chan *wirev1.LookupRequest, 1)
	client := startScriptedRouter(t, func(request *wirev1.DeviceMessage) *wirev1.EdgeMessage {
		requests <- request.GetLookup()
		return <-replies
	}, asStaff)
	for index, reply := range []*wirev1.EdgeMessage{newView(20, "new"), newErrorMessage(apierror.StaleReplica), newView(10, "old")} {
		replies <- reply
		view, err := client.Services(t.Context())
		if err != nil || view.Index != 20 || view.Services[0].Name != "new" {
			t.Fatalf("after reply %v: view=%+v error=%v, expected the view at index 20", reply, view, err)
		}
		if request := <-requests; index > 0 && (request.MinIndex != 20 || string(request.Digest) != "new") {
			t.Errorf("request=%v, expected min_index=20 and the cached digest", request)
		}
	}
}

func TestLeaseExpiredIsRetriedBriefly(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	client := startScriptedRouter(t, func(*wirev1.DeviceMessage) *wirev1.EdgeMessage {
		requestCount.Add(1)
		return newErrorMessage(apierror.LeaseExpired)
	})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	start := time.Now()
	var dials sync.WaitGroup
	for range 50 {
		dials.Go(func() {
			if _, err := client.Dial(ctx, "echo"); !errors.Is(err, sdk.ErrLeaseExpired) || ctx.Err() != nil {
				t.Errorf("error=%v, expected ErrLeaseExpired before the deadline", err)
			}
		})
		time.Sleep(10 * time.Millisecond)
	}
	dials.Wait()
	if count, limit := requestCount.Load(), 2+int64(2*time.Since(start).Seconds()); count < 2 || count > limit {
		t.Errorf("login_count=%d, expected 2 to %d", count, limit)
	}
}

func TestDenialFromBeforeTheEnrollmentIsRetried(t *testing.T) {
	const enrolledIndex = 20
	for name, options := range map[string][]sdk.Option{"login": nil, "dial": {asStaff}} {
		t.Run(name, func(t *testing.T) {
			// The controller applies one entry for each request, and denies them all.
			var index atomic.Uint64
			index.Store(enrolledIndex - 6)
			device := listenScripted(t, func(request *wirev1.DeviceMessage) *wirev1.EdgeMessage {
				denial := apierror.ToProto(apierror.New(apierror.Unauthenticated, "unknown key").WithIndex(index.Add(1)))
				if open := request.GetOpen(); open != nil {
					return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Close{Close: &wirev1.CloseChannel{Channel: open.Channel, Error: denial}}}
				}
				return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Error{Error: denial}}
			})
			identityFile := filepath.Join(t.TempDir(), "device.pem")
			requireNoError(t, device.Save(identityFile))
			requireNoError(t, os.WriteFile(identityFile+".state", fmt.Appendf(nil, `{"version":1,"cluster_id":%q,"index":%d}`, device.ClusterID, enrolledIndex), 0o600))
			client, err := sdk.Open(t.Context(), identityFile, options...)
			requireNoError(t, err)
			defer client.Close()
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			if _, err := client.Dial(ctx, "echo"); !errors.Is(err, sdk.ErrUnauthenticated) || ctx.Err() != nil || index.Load() < enrolledIndex {
				t.Errorf("error=%v at index=%d, expected ErrUnauthenticated from index=%d on", err, index.Load(), enrolledIndex)
			}
		})
	}
}

func TestDisconnectBeforeRouteLeavesOutcomeUnknown(t *testing.T) {
	opens := make(chan *wirev1.OpenChannel, 100)
	client := startScriptedRouter(t, func(request *wirev1.DeviceMessage) *wirev1.EdgeMessage {
		if opens <- request.GetOpen(); len(opens) > 1 {
			return nil
		}
		refusal := &wirev1.CloseChannel{Channel: request.GetOpen().Channel, Error: apierror.ToProto(apierror.Overloaded)}
		return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Close{Close: refusal}}
	}, asStaff)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if _, err := client.DialEarly(ctx, "echo", []byte("pay once")); !errors.Is(err, sdk.ErrOutcomeUnknown) || len(opens) != 2 {
		t.Errorf("error=%v after %d opens, expected ErrOutcomeUnknown after one refused and one unanswered open", err, len(opens))
	}
}
