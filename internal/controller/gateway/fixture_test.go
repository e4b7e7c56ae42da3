package gateway

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/token"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	testTimeout = 20 * time.Second

	ingressID, egressID                = 1, 2
	firstTransitID, secondTransitID    = 3, 4
	deviceID, hostID, otherID          = 1, 2, 3
	serviceID, hostedServiceID         = 1, 2
	testBinding, incarnationMultiplier = 77, 1000
)

var (
	testTime    = time.Unix(1_800_000_000, 0)
	routerNames = []string{ingressID: "ingress", egressID: "egress", firstTransitID: "transit-1", secondTransitID: "transit-2"}
)

// fixture is a gateway on loopback with a real store, and a lease that the test sets.
type fixture struct {
	t          *testing.T
	gateway    *Gateway
	store      *store.Store
	controller *pki.Credentials
	address    string
	status     atomic.Pointer[lease.Status]
	keys       map[uint32]ed25519.PrivateKey
	routerKeys map[uint32]*pki.Credentials

	mutex     sync.Mutex
	witnessed []*wirev1.DiskCounter
	events    []AuditEvent
}

func (f *fixture) Status() lease.Status               { return *f.status.Load() }
func (f *fixture) DiskCounter() *wirev1.DiskCounter   { return &wirev1.DiskCounter{Counter: 5} }
func (f *fixture) ClusterEpoch() *wirev1.ClusterEpoch { return nil }

func (f *fixture) ObserveRouter(_ ids.Router, report *wirev1.WitnessReport) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.witnessed = append(f.witnessed, report.GetGreatestCounter())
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
		&apiv1.Terminator{Name: "legacy-1", Service: "legacy", Router: "egress", Target: "127.0.0.1:1"},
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
	f.gateway = New(Options{Credentials: f.controller, Store: f.store, Lease: f, Witness: f, Audit: f.recordAudit, Logger: slog.New(slog.DiscardHandler)})
	listener := must(wire.TCP{}.Listen("127.0.0.1:0"))
	f.address = listener.Addr().String()
	go wire.ServeTLS(wire.ReplyListener{Listener: listener}, f.controller.ServerTLS(wire.ProtocolControl), f.gateway.ServeConn)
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
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("timeout waiting until %s", description)
		}
	}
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
	conn     *wire.Conn
	messages chan *wirev1.ControllerMessage
	// skipped holds the messages that receive has passed over.
	skipped       []*wirev1.ControllerMessage
	lastRequestID uint64
}

func (f *fixture) openConnection(credentials *pki.Credentials, incarnation uint64) *testRouter {
	transport := must(wire.DialTLS(f.t.Context(), wire.TCP{}, f.address, credentials.ClientTLS(wire.ProtocolControl, pki.RoleController)))
	router := &testRouter{
		fixture: f, id: credentials.ID, messages: make(chan *wirev1.ControllerMessage, 1024),
		conn: wire.NewConn(transport, wire.Limits{MaxFrameSize: maxFrameSize, MaxQueueSize: maxQueueSize}),
	}
	f.t.Cleanup(router.conn.Close)
	router.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Hello{Hello: &wirev1.Hello{
		Incarnation: incarnation, Address: credentials.Name + ":1", Witness: &wirev1.WitnessReport{GreatestCounter: &wirev1.DiskCounter{Counter: 9}},
	}}})
	go func() {
		defer close(router.messages)
		for {
			_, payload, err := router.conn.ReadFrame()
			message := &wirev1.ControllerMessage{}
			if err != nil || message.UnmarshalVT(payload) != nil {
				return
			}
			if message.GetStatus() != nil {
				router.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Heartbeat{Heartbeat: &wirev1.Heartbeat{}}})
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
	router.readDigest()
	return router
}

// connectNetwork returns an ingress and an egress that two transit routers join.
func (f *fixture) connectNetwork() (ingress, egress *testRouter) {
	f.connectRouter(firstTransitID, ingressID, egressID, secondTransitID)
	f.connectRouter(secondTransitID, ingressID, egressID, firstTransitID)
	ingress, egress = f.connectRouter(ingressID, firstTransitID, secondTransitID), f.connectRouter(egressID, firstTransitID, secondTransitID)
	egress.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Presence{Presence: &wirev1.PresenceReport{Full: true, Terminators: []*wirev1.Presence{
		{ServiceId: serviceID, HostId: hostID, HostKey: getPublicKey(f.keys[hostID]), Instance: "a", Binding: testBinding, Online: true},
		{ServiceId: hostedServiceID, Instance: "legacy-1", Online: true},
	}}}})
	egress.readDigest()
	return ingress, egress
}

func (r *testRouter) send(message *wirev1.RouterMessage) { _ = r.conn.SendMessage(message) }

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

// readDigest also waits until every earlier report has been applied.
func (r *testRouter) readDigest() uint64 {
	return must(r.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Digest{Digest: &wirev1.DigestRequest{BelowEpoch: 1 << 60}}})).GetDigest().Digest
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
	return &wirev1.DialRequest{Device: r.describeDevice(identity), Token: session.Token, Service: service, Sequence: r.lastRequestID, Epoch: 1}
}

func (r *testRouter) sendDial(request *wirev1.DialRequest) (*wirev1.Ticket, error) {
	reply, err := r.call(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Dial{Dial: request}})
	if err != nil {
		return nil, err
	}
	return r.verifyTicket(reply.GetDial().SealedTicket), nil
}

// verifyTicket checks the MAC as the egress would.
func (f *fixture) verifyTicket(sealed []byte) *wirev1.Ticket {
	ticket := must(token.ParseTicket(sealed))
	key := must(token.DeriveTicketKey(f.routerKeys[ticket.EgressId].ExchangeKey(), f.controller.ExchangeKey().PublicKey().Bytes(), f.controller.ClusterID))
	if !key.Verify(sealed) {
		f.t.Fatal("the egress refuses the ticket")
	}
	return ticket
}
