package endpoint

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestRoutersSeeNoPlaintext(t *testing.T) {
	const marker = "a marker that must stay secret"
	n := newNetwork(t, 1, Config{})
	frames := n.capture()
	client, host := n.connect(DialOptions{EarlyData: []byte(marker), Destination: marker})
	must(host.Write(n.now, []byte(marker)))
	must(client.Write(n.now, []byte(marker)))
	n.run(time.Second)
	if n.readAll(host) != marker+marker || n.readAll(client.Stream) != marker || host.Destination() != marker {
		t.Fatal("the marker did not arrive")
	}
	for _, frame := range *frames {
		if bytes.Contains(frame.body, []byte(marker)) || bytes.Contains(frame.body, []byte(n.clients[0].token[:40])) {
			t.Fatalf("a frame holds plaintext: %q", frame.body)
		}
	}
}

func TestReplayedOpenDeliversNothing(t *testing.T) {
	for name, prepare := range map[string]func(n *network){
		"at once":                  func(*network) {},
		"after the stream is gone": func(n *network) { n.run(time.Minute) },
		"after the session is gone": func(n *network) {
			n.run(15 * time.Minute)
			n.logIn(n.host)
		},
		"after time has gone back": func(n *network) {
			n.run(15 * time.Minute)
			n.now = clock.Instant(time.Hour)
			n.host.trust = secure.NewTrust(n.host.config.Credentials, &n.testCluster)
			n.logIn(n.host)
		},
		"at a restarted or cloned host": func(n *network) { n.startHost(n.host.config) },
	} {
		n := newNetwork(t, 1, Config{})
		frames := n.capture()
		client, _ := n.connect(DialOptions{EarlyData: []byte("print")})
		client.Close(n.now)
		flow, _ := n.connect(DialOptions{Network: NetworkUDP})
		must(flow.Write(n.now, []byte("print")))
		flow.Close(n.now)
		n.logIn(n.clients[0], testServiceID)
		renewed, _ := n.connect(DialOptions{EarlyData: []byte("print")})
		renewed.Close(n.now)
		n.run(time.Second)
		prepare(n)
		for _, frame := range *frames {
			frame.header.Binding = n.listener.Binding()
			frame.header.Sequence += 100
			n.deliver(frame)
		}
		if len(n.accepted) != 3 || n.readAll(n.accepted[0])+n.readAll(n.accepted[1])+n.readAll(n.accepted[2]) != "printprintprint" {
			t.Errorf("%s: accepted_count=%d, expected 3 with their data once", name, len(n.accepted))
		}
	}
}

func TestRefusalIsFinal(t *testing.T) {
	for name, testCase := range map[string]struct {
		refuse   func(n *network) (allow func())
		expected apierror.Code
	}{
		"rejected by the application": {func(n *network) func() {
			accept := n.accept
			n.accept = func(now clock.Instant, incoming *Stream) { _ = incoming.Reject(now, errors.New("busy")) }
			return func() { n.accept = accept }
		}, apierror.Rejected},
		"too many streams": {func(n *network) func() {
			n.host.config.StreamLimit = 0
			return func() { n.host.config.StreamLimit = 1 }
		}, apierror.Overloaded},
		"withheld key set": {func(n *network) func() {
			n.key = testKeys[1]
			n.logIn(n.clients[0], testServiceID)
			return func() {
				if n.keyRefreshCount != 1 {
					t.Errorf("key_refresh_count=%d", n.keyRefreshCount)
				}
				n.logIn(n.host)
			}
		}, apierror.UnknownKey},
		"keys unconfirmed for 20 minutes": {func(n *network) func() {
			n.run(protocol.KeySetLifetime)
			n.logIn(n.clients[0], testServiceID)
			return func() { n.logIn(n.host) }
		}, apierror.UnknownKey},
		"expired token": {func(n *network) func() {
			n.run(token.MaxSessionLifetime)
			return func() {}
		}, apierror.Unauthenticated},
		"service is not listed": {func(n *network) func() {
			n.logIn(n.clients[0], testServiceID+1)
			return func() {}
		}, apierror.PermissionDenied},
		"token of another device": {func(n *network) func() {
			n.clients[0].SetToken(n.clients[1].token)
			return func() {}
		}, apierror.Unauthenticated},
	} {
		n := newNetwork(t, 1, Config{})
		frames := n.capture()
		allow := testCase.refuse(n)
		client := n.dial(DialOptions{EarlyData: []byte("print")})
		if elapsed := n.runUntil(time.Minute, client.HasEnded); elapsed > testRoundTrip+time.Millisecond || !client.IsRefused() || !errors.Is(client.endError, testCase.expected) {
			t.Errorf("%s: elapsed=%s is_refused=%t error = %v, expected %v", name, elapsed, client.IsRefused(), client.endError, testCase.expected)
		}
		allow()
		for _, frame := range *frames {
			n.deliver(frame)
		}
		if len(n.accepted) > 0 {
			t.Errorf("%s: a later copy of the open was accepted", name)
		}
	}
}

func TestDeliveredStreamIsNeverRefused(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	n.intercept = func(frame *testFrame) bool { return frame.direction == toHost }
	client := n.dial(DialOptions{EarlyData: []byte("print")})
	n.run(time.Second)
	n.accepted[0].Abort(n.now)
	n.run(20 * time.Second)
	n.intercept = nil
	if n.run(5 * time.Second); !client.HasEnded() || client.IsRefused() || len(n.accepted) != 1 {
		t.Errorf("is_refused=%t accepted_count=%d error = %v", client.IsRefused(), len(n.accepted), client.endError)
	}
}

func TestReplayedOpenDoesNotMoveStream(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	client, host := n.connect(DialOptions{})
	frames := n.capture()
	for range 2 {
		client.openCircuit()
		n.run(time.Second)
	}
	n.deliver((*frames)[0])
	must(host.Write(n.now, []byte("push")))
	if n.run(testRoundTrip); n.readAll(client.Stream) != "push" {
		t.Error("the host sent on the circuit of a replayed open")
	}
}

func TestKnownCallerIsCheckedForEachStream(t *testing.T) {
	for expected, change := range map[apierror.Code]func(n *network){
		apierror.Unauthenticated: func(n *network) { n.run(token.MaxSessionLifetime) },
		apierror.UnknownKey: func(n *network) {
			n.key = testKeys[1]
			n.logIn(n.host)
		},
	} {
		n := newNetwork(t, 1, Config{})
		established, host := n.connect(DialOptions{})
		change(n)
		client := n.dial(DialOptions{})
		established.openCircuit()
		must(established.Write(n.now, []byte("resumed")))
		n.run(time.Second)
		if !errors.Is(client.endError, expected) || n.readAll(host) != "resumed" {
			t.Errorf("error = %v, expected %v; the established stream has %v", client.endError, expected, established.Err())
		}
	}
}

func TestGrant(t *testing.T) {
	for name, testCase := range map[string]struct {
		change   *wirev1.Grant
		expected error
	}{
		"valid":            {&wirev1.Grant{}, nil},
		"another service":  {&wirev1.Grant{ServiceId: 9}, apierror.PermissionDenied},
		"another identity": {&wirev1.Grant{IdentityId: 9}, apierror.PermissionDenied},
		"another key":      {&wirev1.Grant{PublicKey: hostCredentials.PublicKey()}, apierror.PermissionDenied},
		"expired":          {&wirev1.Grant{ExpiryMs: 1}, apierror.Unauthenticated},
	} {
		n := newNetwork(t, 1, Config{})
		n.logIn(n.clients[0])
		grant := &wirev1.Grant{IdentityId: 2, PublicKey: clientCredentials[0].PublicKey(), ServiceId: testServiceID, ExpiryMs: n.getTime().UnixMilli() + 5000}
		_ = grant.UnmarshalVT(token.Encode(testCase.change))
		client := n.dial(DialOptions{Grant: token.Encode(token.SignGrantStatement(n.key.SigningKey, testController.ClusterID, grant))})
		n.run(time.Second)
		if !errors.Is(client.endError, testCase.expected) || client.IsAccepted() != (testCase.expected == nil) {
			t.Errorf("%s: error = %v, expected %v", name, client.endError, testCase.expected)
		}
	}
}

func TestCircuitMustCarryCallersLabel(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	established, host := n.connect(DialOptions{})
	n.intercept = func(frame *testFrame) bool {
		frame.header.Identity = 3
		frame.header.KeyPrefix = token.KeyPrefix(clientCredentials[1].PublicKey())
		return true
	}
	established.openCircuit()
	must(established.Write(n.now, []byte("revoked")))
	n.dial(DialOptions{})
	n.logIn(n.clients[0], testServiceID)
	n.dial(DialOptions{})
	if n.run(time.Second); len(n.accepted) != 1 || host.IsReadable() {
		t.Errorf("another identity's circuit carried a stream: accepted_count=%d", len(n.accepted))
	}
}

func TestAlteredCopyDoesNotSpoilOpen(t *testing.T) {
	var pending []func()
	offload := func(work func(), done func(clock.Instant)) {
		pending = append(pending, func() {
			work()
			done(clock.Instant(time.Hour + testRoundTrip))
		})
	}
	n := newNetwork(t, 1, Config{Offload: offload})
	n.intercept = func(frame *testFrame) bool {
		if frame.route == protocol.RouteFirst {
			frame.body[200] ^= 1
		}
		return true
	}
	n.dial(DialOptions{})
	n.run(testRoundTrip)
	n.intercept = nil
	for index := 0; index < len(pending); index++ {
		pending[index]()
	}
	if len(n.accepted) != 1 {
		t.Errorf("accepted_count=%d", len(n.accepted))
	}
}

func TestRouterCannotForgeOutcome(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	frames := n.capture()
	other, otherHost := n.connect(DialOptions{})
	otherHost.Close(n.now)
	n.accept = func(now clock.Instant, incoming *Stream) { _ = incoming.Reject(now, nil) }
	refused := n.dial(DialOptions{})
	n.run(time.Second)
	n.intercept = func(*testFrame) bool { return false }
	victim := n.dial(DialOptions{EarlyData: []byte("print")})
	for _, frame := range *frames {
		victim.HandleSegment(n.now, protocol.RouteFirst, 0, frame.body)
	}
	if !other.HasEnded() || !refused.IsRefused() || victim.IsAnswered() || victim.HasEnded() {
		t.Fatal("another stream's acceptance, FIN or refusal took effect")
	}
	victim.HandleSegment(n.now, protocol.RouteFirst, 0, []byte{byte(secure.FormNotice)})
	if _, err := victim.Read(n.now, make([]byte, 1)); victim.IsRefused() || !errors.Is(err, stream.ErrReset) {
		t.Errorf("after a notice: is_refused=%t error = %v", victim.IsRefused(), err)
	}
}

func TestRoutersCloseIsReset(t *testing.T) {
	for name, message := range map[string]*wirev1.CircuitMessage{
		"closed": {Body: &wirev1.CircuitMessage_Closed{Closed: &wirev1.Closed{Sequences: []uint64{1}}}},
		"denied": {Body: &wirev1.CircuitMessage_Denied{Denied: &wirev1.Denied{
			IdentityId: 2, KeyPrefix: token.KeyPrefix(clientCredentials[0].PublicKey()),
			Error: apierror.ToProto(apierror.New(apierror.PermissionDenied, "revoked").WithIndex(7)),
		}}},
	} {
		n := newNetwork(t, 1, Config{})
		_, host := n.connect(DialOptions{})
		n.dialFrom(n.clients[1], DialOptions{})
		n.run(time.Second)
		n.sendMessage(protocol.RouteFirst, message)
		n.run(30 * time.Second)
		if _, err := host.Read(n.now, make([]byte, 1)); !errors.Is(err, stream.ErrReset) || errors.Is(err, io.EOF) || n.accepted[1].HasEnded() {
			t.Errorf("%s: error = %v, and the other identity's stream has %v", name, err, n.accepted[1].Err())
		}
	}
}

func TestDialRefusesExpiredStatementOrKeys(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	options := DialOptions{Listener: n.describeListener(n.listener)}
	n.run(protocol.KeySetLifetime)
	if _, err := n.clients[0].Dial(options, nil); !errors.Is(err, apierror.UnknownKey) {
		t.Errorf("with old keys: error = %v", err)
	}
	n.logIn(n.clients[0], testServiceID)
	if _, err := n.clients[0].Dial(options, nil); !errors.Is(err, apierror.Rejected) {
		t.Errorf("with an old statement: error = %v", err)
	}
}

func FuzzHandleRouted(f *testing.F) {
	seed := newNetwork(f, 1, Config{})
	frames := seed.capture()
	seed.connect(DialOptions{EarlyData: []byte("print")})
	seed.run(time.Minute)
	for _, frame := range *frames {
		f.Add(uint8(frame.header.Kind), frame.body)
	}
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) {
		n := newNetwork(t, 1, Config{})
		client, host := n.connect(DialOptions{})
		header := client.label
		header.Kind = protocol.KindOpen + protocol.Kind(kind-1)%4
		n.deliver(testFrame{direction: toHost, header: header, body: body})
		client.HandleSegment(n.now, protocol.RouteFirst, 0, body)
		n.run(time.Second)
		if n.readAll(host)+n.readAll(client.Stream) != "" || len(n.accepted) != 1 {
			t.Error("a forged frame delivered data or a stream")
		}
	})
}
