package router_test

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// refusalTimeout is below every idle timeout of a router, so a connection that ends within it was refused.
const refusalTimeout = 3 * time.Second

// fixture is one controller and the running router "transit". The router
// "edge" is its configured neighbor and is not started. Every identity may do everything.
type fixture struct {
	*testcluster.Cluster
	router  *router.Router
	control *throttledNetwork
}

// throttledNetwork counts its dials, and limits its connections to 320 KiB/s while throttled is set.
type throttledNetwork struct {
	transport.TCP
	throttled atomic.Bool
	dialCount atomic.Int64
}

type throttledConn struct {
	*net.TCPConn
	throttled *atomic.Bool
}

func (n *throttledNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.TCP.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	n.dialCount.Add(1)
	return throttledConn{conn.(*net.TCPConn), &n.throttled}, nil
}

// Write takes one TLS record of at most 16 KiB. It never blocks indefinitely,
// because a controller closes a connection that is silent for 5 s.
func (c throttledConn) Write(data []byte) (int, error) {
	if c.throttled.Load() {
		time.Sleep(50 * time.Millisecond)
	}
	return c.TCPConn.Write(data)
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func startFixture(t *testing.T, sessionTTL time.Duration) *fixture {
	t.Parallel()
	f := &fixture{control: &throttledNetwork{}}
	f.Cluster = testcluster.New(t, testcluster.Options{
		Plan: bootstrap.Plan{Objects: testcluster.BuildOpenNetwork().Puts, SessionTTL: sessionTTL},
		Enrolled: []store.Body{
			&apiv1.Router{Name: "transit", Region: "east", Transit: true}, &apiv1.Router{Name: "edge", Region: "east"},
			&apiv1.Identity{Name: "device"}, &apiv1.Identity{Name: "other"},
		},
		IsInMemory: true,
		NewNetwork: func(name string) transport.Network {
			if name == "transit" {
				return f.control
			}
			return transport.TCP{}
		},
		Logger: slog.New(slog.DiscardHandler),
	})
	f.StartControllers()
	f.router = f.StartRouter(f.IssueCredentials(pki.RoleRouter, "transit"))
	f.WaitUntil("the router has a beacon", func() bool {
		probe := f.connectDevice(f.IssueCredentials(pki.RoleIdentity, "device"))
		defer probe.frames.Close()
		return probe.beacon != nil
	})
	return f
}

// dialRouter completes the client's half of a TLS 1.3 handshake, which precedes the router's decision.
func (f *fixture) dialRouter(credentials *pki.Credentials, protocolName string) *tls.Conn {
	presented := *credentials
	presented.ClusterID, presented.Roots = f.Plan.Admin.ClusterID, f.Plan.Admin.Roots
	conn := must(transport.DialTLS(f.Context(), transport.TCP{}, f.router.Address(), presented.ClientTLS(protocolName, pki.RoleRouter)))
	f.Cleanup(func() { _ = conn.NetConn().Close() })
	return conn
}

// device speaks the edge protocol without the SDK's checks and retries.
type device struct {
	fixture       *fixture
	credentials   *pki.Credentials
	secured       *tls.Conn
	frames        *transport.Conn
	beacon        *wirev1.Beacon
	lastRequestID uint64
}

func (f *fixture) connectDevice(credentials *pki.Credentials) *device {
	d := &device{fixture: f, credentials: credentials, secured: f.dialRouter(credentials, protocol.Edge)}
	d.frames = transport.NewConn(d.secured, transport.Limits{MaxFrameSize: 1 << 20, MaxQueueSize: 256 << 20})
	// An overloaded router sends its Load first.
	var welcome *wirev1.Welcome
	for welcome == nil {
		welcome = d.receiveMessage().GetWelcome()
	}
	d.beacon = welcome.Beacon
	return d
}

func (d *device) sendMessage(message *wirev1.DeviceMessage) {
	if err := d.frames.SendMessage(nil, protocol.Flow{}, 0, message); err != nil {
		d.fixture.Fatal(err)
	}
}

func (d *device) receiveMessage() *wirev1.EdgeMessage {
	message := new(wirev1.EdgeMessage)
	_ = d.secured.SetReadDeadline(time.Now().Add(testcluster.WaitTimeout))
	frame, err := d.frames.ReadFrame()
	if err == nil {
		err = frame.DecodeMessage(message)
	}
	if err != nil {
		d.fixture.Fatal(err)
	}
	return message
}

// sendRequest returns the request's reply and its error.
func (d *device) sendRequest(request *wirev1.DeviceMessage) (*wirev1.EdgeMessage, error) {
	d.lastRequestID++
	request.RequestId = d.lastRequestID
	d.sendMessage(request)
	for {
		if reply := d.receiveMessage(); reply.RequestId == request.RequestId {
			return reply, apierror.FromProto(reply.GetError())
		}
	}
}

func (d *device) buildLogin() *wirev1.DeviceMessage {
	routerID := d.fixture.IssueCredentials(pki.RoleRouter, "transit").ID
	signature := token.SignLogin(d.credentials.Key, d.credentials.ClusterID, ids.Router(routerID), d.beacon)
	return &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Login{Login: &wirev1.LoginRequest{Beacon: d.beacon, Signature: signature}}}
}

func (d *device) fetchToken() string {
	return must(d.sendRequest(d.buildLogin())).GetLogin().Token
}

// buildDial presents sessionToken, and returns the request with which a dial starts.
func (d *device) buildDial(sessionToken string) *wirev1.DeviceMessage {
	d.sendMessage(&wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Present{Present: &wirev1.Present{Token: sessionToken}}})
	return &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Resolve{Resolve: &wirev1.Resolve{Service: "echo"}}}
}

func (d *device) buildBind(instance string) *wirev1.DeviceMessage {
	handshakeKey := make([]byte, 65)
	binding := protocol.DeriveBinding(d.credentials.Key.Public().(ed25519.PublicKey), handshakeKey)
	return &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Bind{Bind: &wirev1.BindRequest{
		Service: "echo", Instance: instance, Binding: uint64(binding), HandshakeKey: handshakeKey,
		Proof: token.SignListener(d.credentials.Key, d.credentials.ClusterID, "echo", binding, handshakeKey),
	}}}
}

func (d *device) expectRefusal(description string, request *wirev1.DeviceMessage, expected apierror.Code) {
	d.fixture.Helper()
	if _, err := d.sendRequest(request); apierror.CodeOf(err) != expected {
		d.fixture.Errorf("%s: error=%.200v, expected %v", description, err, expected)
	}
}
