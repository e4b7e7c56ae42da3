package hosting

import (
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/router/egress"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	testRouterID  = 4
	testServiceID = 5
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// fixture is the router, the controller and one client of a Host.
type fixture struct {
	host       *Host
	controller *pki.Credentials
	device     *pki.Credentials
	key        token.SigningKey
	keySet     *wirev1.KeySet
	// tasks runs on one goroutine, with no lock held.
	tasks     chan func()
	presences chan *wirev1.Presence
	unbinds   chan *wirev1.Unbind
	// keysRequestCount is guarded by the Host's lock.
	keysRequestCount int

	// driver guards client and streams, which is indexed by circuit sequence.
	driver  *driver.Driver
	client  *endpoint.Endpoint
	streams []*endpoint.Stream
}

func newFixture(t *testing.T) *fixture {
	now := time.Now()
	f := &fixture{
		tasks: make(chan func(), 1024), presences: make(chan *wirev1.Presence, 16), unbinds: make(chan *wirev1.Unbind, 16),
		controller: must(must(pki.NewRoot(now)).IssueController(1, "east", []string{"localhost"}, now)), driver: driver.New(driver.Config{}),
	}
	f.key = token.SigningKey{ID: token.KeyID{Controller: 1, Key: 1}, Private: f.controller.SigningKey(1)}
	f.keySet = &wirev1.KeySet{Keys: []*wirev1.PublicSigningKey{{ControllerId: 1, KeyId: 1, PublicKey: f.key.Private[32:]}}}
	f.device = must(f.controller.IssueCredentials(pki.RoleIdentity, 2, "scanner", pki.GenerateKey(), now))
	router := must(f.controller.IssueCredentials(pki.RoleRouter, testRouterID, "edge", pki.GenerateKey(), now))
	f.host = New(t.Context(), Options{
		Credentials: func() *pki.Credentials { return router }, Clock: clock.System{}, Network: transport.TCP{},
		Logger: slog.New(slog.DiscardHandler), Egress: f, CallController: f.callController,
		RunStep: func(step func(clock.Instant)) { step(0) },
	})
	go f.host.Run()
	f.client = endpoint.New(endpoint.Config{
		Credentials: func() *pki.Credentials { return f.device }, Clock: clock.System{}, Timers: f.driver.Timers(), Random: rand.New(rand.NewPCG(1, 1)),
	})
	challenge := f.client.Trust().NewChallenge()
	encoded := must(token.IssueSession(f.key, token.Session{
		ClusterID: f.device.ClusterID, IdentityID: 2, IdentityName: "scanner", PublicKey: f.device.PublicKey(), IssuedAt: now, ExpiresAt: now.Add(5 * time.Minute),
		ServiceIDs: []ids.Service{testServiceID}, Nonce: challenge.Nonce, KeySetHash: token.HashKeySet(f.keySet),
	}))
	must(f.client.Trust().AcceptLogin(challenge, encoded, must(token.CertifyKeySet(f.controller, f.keySet))))
	f.client.SetToken(encoded)
	t.Cleanup(f.driver.Close)
	go func() {
		for {
			select {
			case task := <-f.tasks:
				task()
			case <-t.Context().Done():
				return
			}
		}
	}()
	return f
}

func (f *fixture) Bind(_ clock.Instant, _ *egress.Host, serviceName string, presence *wirev1.Presence, _ *wirev1.BindReply) error {
	f.presences <- presence
	return nil
}

func (f *fixture) Unbind(_ clock.Instant, _ *egress.Host, request *wirev1.Unbind) {
	f.unbinds <- request
}

// callController fails the first request for keys.
func (f *fixture) callController(now clock.Instant, call controllers.Call) {
	message := call.Request
	if message.GetKeys() == nil {
		return
	}
	if f.keysRequestCount++; f.keysRequestCount == 1 {
		f.tasks <- func() {
			call.Finish(now, &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Error{Error: apierror.ToProto(apierror.Unavailable)}})
		}
		return
	}
	statement := &wirev1.TimeStatement{Nonce: message.GetKeys().Nonce, TimeMs: time.Now().UnixMilli(), KeySetHash: token.HashKeySet(f.keySet)}
	reply := &wirev1.KeysReply{Time: token.SignTimeStatement(f.key, f.device.ClusterID, statement), KeySet: must(token.CertifyKeySet(f.controller, f.keySet))}
	f.tasks <- func() {
		call.Finish(now, &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Keys{Keys: reply}})
	}
}

func (f *fixture) HandleHostFrame(_ clock.Instant, _ *egress.Host, flags protocol.Flags, frame []byte) bool {
	var header protocol.Header
	body := must(header.Parse(frame))
	if header.Kind != protocol.KindSegment {
		return true
	}
	f.tasks <- func() {
		f.driver.Lock()
		defer f.driver.Unlock()
		f.streams[header.Sequence].HandleSegment(f.driver.Now(), protocol.RouteFirst, flags, body)
	}
	return true
}

// circuit is the endpoint.Owner of one dial.
type circuit struct {
	*fixture
	header protocol.Header
}

func (c circuit) SendSegment(_ protocol.Route, isOpen bool, flags protocol.Flags, segment []byte) {
	c.header.Kind = protocol.KindSegment
	if isOpen {
		c.header.Kind = protocol.KindOpen
	}
	frame := slices.Concat(c.header.Append(nil), segment)
	c.tasks <- func() { c.host.Send(protocol.Flow{}, protocol.FrameRouted, flags, frame, nil) }
}

func (circuit) HandleAccept(clock.Instant)                     {}
func (circuit) HandleWrite(clock.Instant)                      {}
func (circuit) ComputeRepairDelay(clock.Instant) time.Duration { return 0 }
func (circuit) HandleOverdue(clock.Instant)                    {}
func (circuit) HandleEnd(clock.Instant, error)                 {}

func (f *fixture) dial(presence *wirev1.Presence, earlyData string) *endpoint.Conn {
	f.driver.Lock()
	defer f.driver.Unlock()
	statement := &wirev1.ListenerStatement{Binding: presence.Binding, HandshakeKey: presence.HandshakeKey, ExpiryMs: time.Now().Add(time.Hour).UnixMilli()}
	dialed := must(f.client.Dial(endpoint.DialOptions{Listener: statement, EarlyData: []byte(earlyData)}, circuit{f, protocol.Header{
		Path: must(protocol.NewPath[uint32](testRouterID)), Binding: ids.Binding(presence.Binding),
		Identity: 2, KeyPrefix: token.KeyPrefix(f.device.PublicKey()), Sequence: uint64(len(f.streams)),
	}}))
	f.streams = append(f.streams, dialed)
	dialed.Attach(f.driver.Now(), time.Millisecond)
	return endpoint.NewConn(f.driver, dialed)
}

func (f *fixture) configureTarget(target string, addresses ...string) {
	f.host.Configure(&wirev1.RouterConfig{Hosted: []*wirev1.HostedTerminator{
		{Id: 1, ServiceId: testServiceID, ServiceName: "wms", Name: "legacy", Target: target, Addresses: addresses},
	}})
}

func startEchoServer(t *testing.T, address string) net.Listener {
	listener := must(net.Listen("tcp", address))
	t.Cleanup(func() { _ = listener.Close() })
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

func expectEcho(t *testing.T, conn *endpoint.Conn, expected string) {
	t.Helper()
	received := make([]byte, len(expected))
	if _, err := io.ReadFull(conn, received); err != nil || string(received) != expected {
		t.Fatalf("received %q, error = %v, expected %q", received, err, expected)
	}
}

func TestRemovedTerminatorKeepsItsStreams(t *testing.T) {
	f := newFixture(t)
	target := startEchoServer(t, "127.0.0.1:0").Addr().String()
	f.configureTarget(target)
	presence := <-f.presences
	conn := f.dial(presence, "early")
	expectEcho(t, conn, "early")

	f.configureTarget(target, "wms.example")
	if len(f.unbinds) > 0 {
		t.Fatal("a change of the service's addresses replaced the listener")
	}
	f.host.Configure(&wirev1.RouterConfig{})
	if unbind := <-f.unbinds; unbind.Binding != presence.Binding || unbind.IsFinished || !unbind.IsDraining {
		t.Fatalf("unbind = %v", unbind)
	}
	if _, err := f.dial(presence, "late").Read(make([]byte, 1)); !errors.Is(err, apierror.Rejected) {
		t.Errorf("a dial after the removal: error = %v", err)
	}
	must(conn.Write([]byte("later")))
	expectEcho(t, conn, "later")
	_ = conn.Close()
	if unbind := <-f.unbinds; !unbind.IsFinished {
		t.Errorf("unbind = %v", unbind)
	}
}

func TestDeadTargetIsOffline(t *testing.T) {
	f := newFixture(t)
	server := startEchoServer(t, "127.0.0.1:0")
	f.configureTarget(server.Addr().String())
	presence := <-f.presences
	_ = server.Close()
	if _, err := f.dial(presence, "print").Read(make([]byte, 1)); !errors.Is(err, apierror.Rejected) {
		t.Errorf("a dial of a dead target: error = %v", err)
	}
	if offline := <-f.presences; !presence.Online || presence.IsUnhealthy || !offline.IsUnhealthy {
		t.Fatalf("announced %v, then %v", presence, offline)
	}
	if _, err := f.dial(presence, "print").Read(make([]byte, 1)); !apierror.HasReason(err, apiv1.ErrorReason_ERROR_REASON_TARGET_UNHEALTHY) {
		t.Errorf("a dial after the failed health check: error = %v, expected reason TARGET_UNHEALTHY", err)
	}
	startEchoServer(t, server.Addr().String())
	if online := <-f.presences; !online.EqualVT(presence) {
		t.Fatalf("announced %v, expected %v", online, presence)
	}
	expectEcho(t, f.dial(presence, "print"), "print")
}

func TestWithdrawnTerminatorResetsStreamsAndReturns(t *testing.T) {
	f := newFixture(t)
	f.configureTarget(startEchoServer(t, "127.0.0.1:0").Addr().String())
	presence := <-f.presences
	conn := f.dial(presence, "early")
	expectEcho(t, conn, "early")
	f.host.SendMessage(protocol.Flow{}, 0, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Unbound{Unbound: &wirev1.Unbind{Binding: presence.Binding}}})
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, stream.ErrReset) {
		t.Errorf("error = %v", err)
	}
	expectEcho(t, f.dial(<-f.presences, "again"), "again")
}

func TestEditedTerminatorFollowsItsServicesAddresses(t *testing.T) {
	f := newFixture(t)
	_, port, _ := net.SplitHostPort(startEchoServer(t, "127.0.0.1:0").Addr().String())
	configure := func(index uint64, hasProxyProtocol bool, address string) {
		f.host.Configure(&wirev1.RouterConfig{Index: index, Hosted: []*wirev1.HostedTerminator{{
			Id: 1, ServiceId: testServiceID, ServiceName: "wms", Name: "site", Forward: true, ProxyProtocol: hasProxyProtocol,
			Addresses: []string{address}, Ports: []string{"tcp/" + port},
		}}})
	}
	configure(1, false, "127.0.0.1")
	conn := f.dial(<-f.presences, "early")
	expectEcho(t, conn, "early")
	configure(2, true, "127.0.0.1")
	<-f.presences
	must(conn.Write([]byte("later")))
	expectEcho(t, conn, "later")
	configure(3, true, "127.0.0.2")
	_ = conn.SetReadDeadline(time.Now().Add(20 * time.Second))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, stream.ErrReset) {
		t.Errorf("Read after the removal of the address: error=%v, expected a reset", err)
	}
}
