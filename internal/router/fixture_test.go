package router_test

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/nodeconfig"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/protocol"
	"github.com/wirrin-logistics/holdfast/internal/router"
	"github.com/wirrin-logistics/holdfast/internal/token"
	"github.com/wirrin-logistics/holdfast/internal/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	waitTimeout = 30 * time.Second
	// refusalTimeout is below every idle timeout of a router, so a connection that ends within it was refused.
	refusalTimeout = 3 * time.Second
)

// fixture is one controller and the running router "transit". The router
// "edge" is its configured neighbor and is not started. Every identity may do everything.
type fixture struct {
	t       *testing.T
	plan    *bootstrap.Cluster
	keys    map[string]ed25519.PrivateKey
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

func listenOnLoopback() net.Listener {
	return must(net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+rand.N(250), rand.N(250), 1+rand.N(250))))
}

func reserveAddress() string {
	listener := listenOnLoopback()
	defer listener.Close()
	return listener.Addr().String()
}

func startFixture(t *testing.T, sessionTTL time.Duration) *fixture {
	t.Parallel()
	f := &fixture{t: t, keys: map[string]ed25519.PrivateKey{}, control: &throttledNetwork{}}
	all := &apiv1.Selector{All: true}
	objects := store.Put(
		&apiv1.Service{Name: "echo"},
		&apiv1.Policy{Name: "dial", Action: apiv1.Action_ACTION_DIAL, Identities: all, Services: all},
		&apiv1.Policy{Name: "bind", Action: apiv1.Action_ACTION_BIND, Identities: all, Services: all},
		&apiv1.Policy{Name: "use", Action: apiv1.Action_ACTION_USE_ROUTER, Identities: all, Routers: all},
	).Puts
	for _, body := range []store.Body{
		&apiv1.Router{Name: "transit", Region: "east", Transit: true}, &apiv1.Router{Name: "edge", Region: "east"},
		&apiv1.Identity{Name: "device"}, &apiv1.Identity{Name: "other"},
	} {
		object := store.NewObject(body)
		f.keys[body.GetName()] = pki.GenerateKey()
		bootstrap.SetKey(object, f.keys[body.GetName()])
		objects = append(objects, object)
	}
	member := bootstrap.Member{Name: "c1", Region: "east", Address: reserveAddress()}
	f.plan = must(bootstrap.NewCluster(bootstrap.Plan{Members: []bootstrap.Member{member}, Objects: objects, SessionTTL: sessionTTL}))
	fs, directory, logger := vfs.NewMem(), t.TempDir(), slog.New(slog.DiscardHandler)
	if err := f.plan.WriteGenesis(fs, directory, 0); err != nil {
		t.Fatal(err)
	}
	started := must(controller.Start(controller.Options{
		Config:      nodeconfig.Controller{Node: nodeconfig.Node{ListenAddress: member.Address, DataDirectory: directory}},
		Credentials: f.plan.Controllers[0], FS: fs, Logger: logger,
	}))
	t.Cleanup(started.Close)
	f.waitUntil("the controller has quorum", func() bool { return started.Lease().Quorum })
	f.router = must(router.Start(router.Options{
		Credentials: f.issueCredentials(pki.RoleRouter, "transit"), ListenAddress: reserveAddress(), Network: f.control, Logger: logger,
	}))
	t.Cleanup(func() { _ = f.router.Close() })
	f.waitUntil("the router has a beacon", func() bool {
		probe := f.connectDevice(f.issueCredentials(pki.RoleIdentity, "device"))
		defer probe.frames.Close()
		return probe.beacon != nil
	})
	return f
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (f *fixture) issueCredentials(role pki.Role, name string) *pki.Credentials {
	return must(f.plan.IssueCredentials(role, name, f.keys[name]))
}

func (f *fixture) applyTransaction(transaction *apiv1.Transaction) {
	admin := must(apiclient.New(f.plan.Admin, apiclient.Options{}))
	defer admin.Close()
	request := &apiv1.ApplyRequest{RequestId: apiclient.NewRequestID(), Transaction: transaction}
	f.waitUntil("the transaction is applied", func() bool {
		_, err := admin.Apply(f.t.Context(), request)
		if apierror.CodeOf(err) == apierror.InvalidArgument {
			f.t.Fatal(err)
		}
		return err == nil
	})
}

func (f *fixture) deleteObject(kind apiv1.Kind, name string) {
	f.applyTransaction(&apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: kind, Name: name}}})
}

// dialRouter completes the client's half of a TLS 1.3 handshake, which precedes the router's decision.
func (f *fixture) dialRouter(credentials *pki.Credentials, protocolName string) *tls.Conn {
	presented := *credentials
	presented.ClusterID, presented.Roots = f.plan.Admin.ClusterID, f.plan.Admin.Roots
	conn := must(transport.DialTLS(f.t.Context(), transport.TCP{}, f.router.Address(), presented.ClientTLS(protocolName, pki.RoleRouter)))
	f.t.Cleanup(func() { _ = conn.NetConn().Close() })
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
	d.beacon = d.receiveMessage().GetWelcome().GetBeacon()
	return d
}

func (d *device) sendMessage(message *wirev1.DeviceMessage) {
	if err := d.frames.SendMessage(nil, protocol.Flow{}, 0, message); err != nil {
		d.fixture.t.Fatal(err)
	}
}

func (d *device) receiveMessage() *wirev1.EdgeMessage {
	message := new(wirev1.EdgeMessage)
	_ = d.secured.SetReadDeadline(time.Now().Add(waitTimeout))
	if err := d.frames.ReadMessage(message); err != nil {
		d.fixture.t.Fatal(err)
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
	routerID := d.fixture.issueCredentials(pki.RoleRouter, "transit").ID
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
	d.fixture.t.Helper()
	if _, err := d.sendRequest(request); apierror.CodeOf(err) != expected {
		d.fixture.t.Errorf("%s: error=%.200v, expected %v", description, err, expected)
	}
}
