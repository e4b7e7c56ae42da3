package routerapi

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
	"github.com/wirrin-logistics/holdfast/test/poll"
)

const (
	testTimeout = 20 * time.Second

	ingressID, egressID             = 1, 2
	firstTransitID, secondTransitID = 3, 4
	deviceID, hostID, otherID       = 1, 2, 3
	serviceID, hostedServiceID      = 1, 2
	incarnationMultiplier           = 1000
)

var (
	testTime    = time.Unix(1_800_000_000, 0)
	routerNames = []string{ingressID: "ingress", egressID: "egress", firstTransitID: "transit-1", secondTransitID: "transit-2"}
)

// fixture is a gateway on loopback with a real store, and a lease that the test sets.
type fixture struct {
	// subscription goes into each later Hello.
	subscription *wirev1.FeedSubscription
	t            *testing.T
	gateway      *Gateway
	store        *store.Store
	controller   *pki.Credentials
	address      string
	status       atomic.Pointer[lease.Status]
	commitIndex  atomic.Uint64
	// readIndex runs each ReadIndex round. It is set before the first.
	readIndex  atomic.Pointer[func() error]
	keys       map[uint32]ed25519.PrivateKey
	routerKeys map[uint32]*pki.Credentials

	mutex     sync.Mutex
	witnessed []*wirev1.DiskCounter
	events    []AuditEvent
	blocks    []*apiv1.PendingBlock
}

func (f *fixture) Status() lease.Status               { return *f.status.Load() }
func (f *fixture) DiskCounter() *wirev1.DiskCounter   { return &wirev1.DiskCounter{Counter: 5} }
func (f *fixture) ClusterEpoch() *wirev1.ClusterEpoch { return nil }

func (f *fixture) ObserveRouter(_ ids.Router, report *wirev1.WitnessReport) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.witnessed = append(f.witnessed, report.GetGreatestCounter())
}

func (f *fixture) ReadProgress() (bool, uint64) { return true, f.commitIndex.Load() }

func (f *fixture) ReadIndex(context.Context) (uint64, error) { return 0, (*f.readIndex.Load())() }

func (f *fixture) ListSigned() []*apiv1.PendingBlock {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.blocks
}

// AcceptBlock treats any block with a signature as valid.
func (f *fixture) AcceptBlock(block *apiv1.PendingBlock) bool {
	if len(block.Signature) == 0 {
		return false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.blocks = append(f.blocks, block)
	return true
}

func (f *fixture) recordAudit(event AuditEvent) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.events = append(f.events, event)
}

// setLease sets the age, and cluster time as an offset from testTime.
func (f *fixture) setLease(age, elapsed time.Duration) {
	f.status.Store(&lease.Status{Ready: true, AgeKnown: true, Age: age, ClusterTime: testTime.Add(elapsed)})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func getPublicKey(key ed25519.PrivateKey) []byte { return key.Public().(ed25519.PublicKey) }

func selectNames(names ...string) *apiv1.Selector { return &apiv1.Selector{Names: names} }

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{t: t, store: store.New(), keys: map[uint32]ed25519.PrivateKey{}, routerKeys: map[uint32]*pki.Credentials{}}
	f.controller = must(must(pki.NewRoot(testTime)).IssueController(1, "c1", []string{"127.0.0.1"}, testTime))
	f.setLease(0, 0)
	all := &apiv1.Selector{All: true}
	objects := []proto.Message{
		&apiv1.Controller{Id: 1, Name: "c1", Region: "east", Address: "127.0.0.1:1", NodeKey: f.controller.PublicKey(),
			ExchangeKey: f.controller.ExchangeKey().PublicKey().Bytes(), IssuerKey: f.controller.Issuer.PublicKey(), SigningKeys: f.listSigningKeys(1)},
		&apiv1.Service{Id: serviceID, Name: "wms"},
		&apiv1.Service{Id: hostedServiceID, Name: "legacy", CloseOnSessionExpiry: true},
		&apiv1.Terminator{Id: 1, Name: "legacy-1", Service: "legacy", Router: "egress", Target: "127.0.0.1:1"},
		&apiv1.Policy{Name: "dial", Action: apiv1.Action_ACTION_DIAL, Identities: &apiv1.Selector{AnyOf: []string{"device"}}, Services: all},
		&apiv1.Policy{Name: "bind", Action: apiv1.Action_ACTION_BIND, Identities: selectNames("host"), Services: selectNames("wms")},
		&apiv1.Policy{Name: "use-ingress", Action: apiv1.Action_ACTION_USE_ROUTER, Identities: all, Routers: selectNames("ingress")},
		&apiv1.Policy{Name: "use-egress", Action: apiv1.Action_ACTION_USE_ROUTER, Identities: selectNames("host"), Routers: selectNames("egress")},
	}
	for id, name := range map[uint32]string{deviceID: "device", hostID: "host", otherID: "other"} {
		f.keys[id] = pki.GenerateKey()
		objects = append(objects, &apiv1.Identity{Id: id, Name: name, Attributes: []string{name}, PublicKey: getPublicKey(f.keys[id])})
	}
	for id := uint32(ingressID); id <= secondTransitID; id++ {
		credentials := must(f.controller.IssueCredentials(pki.RoleRouter, id, routerNames[id], pki.GenerateKey(), testTime))
		f.routerKeys[id] = credentials
		objects = append(objects, &apiv1.Router{Id: id, Name: routerNames[id], Region: "east", Transit: id >= firstTransitID,
			PublicKey: credentials.PublicKey(), ExchangeKey: credentials.ExchangeKey().PublicKey().Bytes()})
	}
	f.apply(store.Put(objects...))
	f.gateway = New(Options{
		Credentials: f.controller, Store: f.store, Lease: f, Witness: f, Blocks: f, Audit: f.recordAudit, Logger: slog.New(slog.DiscardHandler),
		Incarnation: 1, ReadClock: clock.ReadProcessClock, Observer: ignoringObserver{},
	})
	f.gateway.Start()
	listener := must(transport.TCP{}.Listen("127.0.0.1:0"))
	f.address = listener.Addr().String()
	go transport.ServeTLS(listener, f.controller.ServerTLS(protocol.Control), func(conn *tls.Conn) { f.gateway.Serve(ReadGreeting(conn)) })
	t.Cleanup(func() {
		_ = listener.Close()
		f.gateway.Close()
	})
	return f
}

func (f *fixture) listSigningKeys(keyIDs ...uint32) (keys []*apiv1.SigningKey) {
	for _, id := range keyIDs {
		keys = append(keys, &apiv1.SigningKey{Id: id, PublicKey: getPublicKey(f.controller.SigningKey(id))})
	}
	return keys
}

func (f *fixture) apply(transaction *apiv1.Transaction) {
	index := f.store.Current().Index() + 1
	must(f.store.Apply(index, testTime, must(store.EncodeCommand(transaction))))
	f.store.Publish(index)
}

func newDeletion(kind apiv1.Kind, name string) *apiv1.Transaction {
	return &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: kind, Name: name}}}
}

func (f *fixture) describeDevice(id uint32) *wirev1.Device {
	return &wirev1.Device{IdentityId: id, PublicKey: getPublicKey(f.keys[id]), CertificateExpiryMs: testTime.Add(pki.LeafLifetime).UnixMilli()}
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	poll.Schedule{Timeout: testTimeout, Interval: 5 * time.Millisecond}.RequireCondition(f.t, description, condition)
}

func (f *fixture) expectError(description string, err, expected error) {
	f.t.Helper()
	if !errors.Is(err, expected) {
		f.t.Errorf("%s: error = %v, expected %v", description, err, expected)
	}
}

// testRouter speaks the router's side of the control protocol.
type testRouter struct {
	*fixture
	id       uint32
	conn     *transport.Conn
	messages chan *wirev1.ControllerMessage
	// skipped holds the messages that receive has passed over.
	skipped        []*wirev1.ControllerMessage
	lastRequestID  uint64
	answersWitness atomic.Bool
	// digest is that of the circuits which report has opened.
	digest uint64
}

func (f *fixture) openConnection(credentials *pki.Credentials, incarnation uint64) *testRouter {
	secured := must(transport.DialTLS(f.t.Context(), transport.TCP{}, f.address, credentials.ClientTLS(protocol.Control, pki.RoleController)))
	router := &testRouter{
		fixture: f, id: credentials.ID, messages: make(chan *wirev1.ControllerMessage, 1<<14),
		conn: transport.NewConn(secured, transport.Limits{MaxFrameSize: maxFrameSize, MaxQueueSize: maxQueueSize}),
	}
	f.t.Cleanup(router.conn.Close)
	router.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Hello{Hello: &wirev1.Hello{
		Incarnation: incarnation, ChangesIndex: 1, Feed: f.subscription, Address: credentials.Name + ":1", Witness: &wirev1.WitnessReport{GreatestCounter: &wirev1.DiskCounter{Counter: 9}},
	}}})
	go func() {
		defer close(router.messages)
		for {
			message := &wirev1.ControllerMessage{}
			if frame, err := router.conn.ReadFrame(); err != nil || frame.DecodeMessage(message) != nil {
				return
			}
			if message.GetStatus() != nil {
				router.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Heartbeat{Heartbeat: &wirev1.Heartbeat{}}})
			}
			if request := message.GetWitness(); request != nil && router.answersWitness.Load() {
				router.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Witness{Witness: &wirev1.WitnessReport{Nonce: request.Nonce}}})
			}
			router.messages <- message
		}
	}()
	return router
}

func (f *fixture) connectRouter(id uint32, peers ...uint32) *testRouter {
	router := f.openConnection(f.routerKeys[id], uint64(id)*incarnationMultiplier)
	report := &wirev1.LinkReport{Full: true}
	for _, peer := range peers {
		report.Links = append(report.Links, &wirev1.LinkState{PeerId: peer, Up: true, RoundTripUs: 500, PeerIncarnation: uint64(peer) * incarnationMultiplier})
	}
	router.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Links{Links: report}})
	router.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Presence{Presence: &wirev1.PresenceReport{Full: true}}})
	router.synchronize()
	return router
}

// connectNetwork returns an ingress and an egress that two transit routers join.
func (f *fixture) connectNetwork() (ingress, egress *testRouter) {
	f.connectRouter(firstTransitID, ingressID, egressID, secondTransitID)
	f.connectRouter(secondTransitID, ingressID, egressID, firstTransitID)
	ingress, egress = f.connectRouter(ingressID, firstTransitID, secondTransitID), f.connectRouter(egressID, firstTransitID, secondTransitID)
	egress.announce(f.newPresence("a"), f.newHostedPresence())
	return ingress, egress
}

func (r *testRouter) send(message *wirev1.RouterMessage) {
	_ = r.conn.SendMessage(nil, protocol.Flow{}, protocol.FlagUrgent, message)
}

// receive returns the first unconsumed message that matches, or nil once the connection has ended.
func (r *testRouter) receive(matches func(*wirev1.ControllerMessage) bool) *wirev1.ControllerMessage {
	r.t.Helper()
	for i, message := range r.skipped {
		if matches(message) {
			r.skipped = append(r.skipped[:i], r.skipped[i+1:]...)
			return message
		}
	}
	for timeout := time.After(testTimeout); ; {
		select {
		case message := <-r.messages:
			if message == nil || matches(message) {
				return message
			}
			r.skipped = append(r.skipped, message)
		case <-timeout:
			r.t.Fatal("timeout waiting for a message")
		}
	}
}

// expectClose waits for the end of the connection and checks its reason.
func (r *testRouter) expectClose(description string, expected error) {
	r.t.Helper()
	r.receive(func(*wirev1.ControllerMessage) bool { return false })
	reason := r.receive(func(message *wirev1.ControllerMessage) bool { return message.GetError() != nil })
	r.expectError(description, apierror.FromProto(reason.GetError()), expected)
}

func (r *testRouter) call(request *wirev1.RouterMessage) (*wirev1.ControllerMessage, error) {
	r.t.Helper()
	r.lastRequestID++
	request.RequestId = r.lastRequestID
	r.send(request)
	reply := r.receive(func(message *wirev1.ControllerMessage) bool { return message.RequestId == request.RequestId })
	if reply == nil {
		r.t.Fatal("the connection ended before the reply")
	}
	return reply, apierror.FromProto(reply.GetError())
}

// synchronize waits until every earlier report of links and presence has been applied.
func (r *testRouter) synchronize() {
	must(r.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Heartbeat{Heartbeat: &wirev1.Heartbeat{}}}))
}

// newPresence returns a listener of the host for the service wms.
func (f *fixture) newPresence(instance string) *wirev1.Presence {
	hostKey, handshakeKey := getPublicKey(f.keys[hostID]), []byte("handshake key of "+instance)
	binding := protocol.DeriveBinding(hostKey, handshakeKey)
	return &wirev1.Presence{
		ServiceId: serviceID, HostId: hostID, HostKey: hostKey, Instance: instance, Binding: uint64(binding), Online: true,
		HandshakeKey: handshakeKey, Proof: token.SignListener(f.keys[hostID], f.controller.ClusterID, "wms", binding, handshakeKey),
	}
}

func (f *fixture) newHostedPresence() *wirev1.Presence {
	handshakeKey := []byte("handshake key of the egress")
	binding := protocol.DeriveBinding(f.routerKeys[egressID].PublicKey(), handshakeKey)
	return &wirev1.Presence{ServiceId: hostedServiceID, TerminatorId: 1, Instance: "legacy-1", Binding: uint64(binding), HandshakeKey: handshakeKey, Online: true}
}

func (r *testRouter) announce(terminators ...*wirev1.Presence) {
	r.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Presence{Presence: &wirev1.PresenceReport{Terminators: terminators}}})
	r.synchronize()
}

// receiveChanges returns the first unconsumed Changes that matches.
func (r *testRouter) receiveChanges(matches func(*wirev1.Changes) bool) *wirev1.Changes {
	r.t.Helper()
	return r.receive(func(message *wirev1.ControllerMessage) bool { return matches(message.GetStatus().GetChanges()) }).GetStatus().Changes
}

func (r *testRouter) newBindRequest() *wirev1.BindRequest {
	presence := r.newPresence("a")
	return &wirev1.BindRequest{Device: r.describeDevice(hostID), Service: "wms", Binding: presence.Binding, HandshakeKey: presence.HandshakeKey, Proof: presence.Proof}
}

func (r *testRouter) sendBind(request *wirev1.BindRequest) (*wirev1.BindReply, error) {
	reply, err := r.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Bind{Bind: request}})
	return reply.GetBind(), err
}

func (r *testRouter) newLoginRequest(identity uint32) *wirev1.LoginRequest {
	beacon := token.SignBeacon(token.SigningKey{ID: token.KeyID{Controller: 1, Key: 1}, Private: r.controller.SigningKey(1)}, r.controller.ClusterID, r.Status().ClusterTime)
	return &wirev1.LoginRequest{Device: r.describeDevice(identity), Beacon: beacon, Signature: token.SignLogin(r.keys[identity], r.controller.ClusterID, ids.Router(r.id), beacon)}
}

func (r *testRouter) sendLogin(request *wirev1.LoginRequest) (*wirev1.LoginReply, error) {
	reply, err := r.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Login{Login: request}})
	return reply.GetLogin(), err
}

func (r *testRouter) newDialRequest(identity uint32, service string) *wirev1.DialRequest {
	session := must(r.sendLogin(r.newLoginRequest(identity)))
	return &wirev1.DialRequest{Device: r.describeDevice(identity), Token: session.Token, Service: service}
}

func (r *testRouter) sendDial(request *wirev1.DialRequest) (*wirev1.DialReply, error) {
	reply, err := r.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Dial{Dial: request}})
	return reply.GetDial(), err
}

func (f *fixture) resolveKey(key token.KeyID) ed25519.PublicKey {
	return f.store.Current().SigningKey(key.Controller, key.Key)
}

// ignoringObserver is an Observer that records nothing.
type ignoringObserver struct{}

func (ignoringObserver) ObserveDevices(ids.Router, *wirev1.DeviceReport)                    {}
func (ignoringObserver) ObserveCircuits(ids.Router, ids.Incarnation, *wirev1.CircuitReport) {}
func (ignoringObserver) ObserveTerminators(ids.Router, *wirev1.PresenceReport)              {}
func (ignoringObserver) ObserveDisconnect(ids.Router, time.Duration)                        {}
