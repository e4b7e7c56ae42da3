package secure

import (
	"bytes"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// sessionPair is both ends of a chain of sessions.
type sessionPair struct {
	verifier Verifier
	token    string
	listener ListenerKey
	// deviceSecret and listenerSecret follow the last session.
	deviceSecret, listenerSecret RenewalSecret
}

func newSessionPair(tb testing.TB) *sessionPair {
	return &sessionPair{
		verifier: newValidTrust(tb, &testClock{}).NewVerifier(), listener: GenerateListenerKey(),
		token: mustSucceed(token.IssueSession(getSigningKey(1), token.Session{
			ClusterID: testDevice.ClusterID, PublicKey: testDevice.PublicKey(), IssuedAt: testTime, ExpiresAt: testTime.Add(time.Minute), ServiceIDs: []ids.Service{1},
		})),
	}
}

func (p *sessionPair) startHandshake() *ClientSession {
	return mustSucceed(NewClientSession(testDevice, p.token, nil, p.listener.PublicBytes()))
}

func (p *sessionPair) startRenewal() *ClientSession {
	return mustSucceed(p.deviceSecret.Renew(p.token, nil))
}

// answerHello does the listener's part of a session, and returns its first segment.
func (p *sessionPair) answerHello(session SessionID, message []byte) *Envelope {
	openHello := p.listener.OpenHello
	if _, isRenewal := ParseRenewal(message); isRenewal {
		openHello = p.listenerSecret.OpenHello
	}
	hello := mustSucceed(openHello(session, message))
	mustSucceed(p.verifier.VerifyCaller(hello, 1))
	reply := mustSucceed(hello.Complete())
	p.listenerSecret = hello.DeriveRenewalSecret(testTime)
	reply.PromiseRenewal(&p.listenerSecret)
	return sealSegment(hello.Keys.DeriveKey(1), FromHost, Envelope{Form: FormReply, Handshake: *reply, Counter: 1})
}

func (p *sessionPair) completeSession(client *ClientSession) {
	promised, _ := client.OpenReply(&Workspace{}, 1, p.answerHello(client.ID, client.Hello()))
	p.deviceSecret = *promised
}

func TestRenewalSecretOpensNoEarlierSession(t *testing.T) {
	pair := newSessionPair(t)
	pair.completeSession(pair.startHandshake())
	for range 3 {
		client := pair.startRenewal()
		recorded := client.Hello()
		if pair.completeSession(client); pair.deviceSecret != pair.listenerSecret {
			t.Fatal("the two ends have different secrets")
		}
		_, secretError := pair.listenerSecret.OpenHello(client.ID, recorded)
		if _, keyError := pair.listener.OpenHello(client.ID, recorded); secretError == nil || keyError == nil {
			t.Error("the listener's memory opens a recorded renewal")
		}
	}
}

func TestRestoredListenerAnswersRenewalWithOtherKeys(t *testing.T) {
	pair := newSessionPair(t)
	pair.completeSession(pair.startHandshake())
	client, restored := pair.startRenewal(), *pair
	if first, second := pair.answerHello(client.ID, client.Hello()), restored.answerHello(client.ID, client.Hello()); bytes.Equal(first.Body, second.Body) || pair.listenerSecret == restored.listenerSecret {
		t.Error("both answers to one renewal have the same keys")
	}
}

// Clearing the request gives the reply of a listener of 817368fd, and the reply to a device of that release.
func TestRenewalSaltIsOptional(t *testing.T) {
	pair := newSessionPair(t)
	pair.completeSession(pair.startHandshake())
	client := pair.startRenewal()
	hello := mustSucceed(pair.listenerSecret.OpenHello(client.ID, client.Hello()))
	hello.RequestsRenewal = false
	reply, next := mustSucceed(hello.Complete()), hello.DeriveRenewalSecret(testTime)
	reply.PromiseRenewal(&next)
	promised, _ := client.OpenReply(&Workspace{}, 1, sealSegment(hello.Keys.DeriveKey(1), FromHost, Envelope{Form: FormReply, Handshake: *reply, Counter: 1}))
	if len(*reply) != expirySize || promised == nil || *promised != next {
		t.Errorf("reply_size=%d is_promised=%t, expected only the expiry, and the listener's secret", len(*reply), promised != nil)
	}
}

func TestAlteredRenewalIsInvalid(t *testing.T) {
	pair := newSessionPair(t)
	pair.completeSession(pair.startHandshake())
	client := pair.startRenewal()
	if _, err := pair.listenerSecret.OpenHello(client.ID+1, client.Hello()); err == nil {
		t.Error("a renewal was opened under another session ID")
	}
	for index := range client.Hello() {
		altered := bytes.Clone(client.Hello())
		altered[index] ^= 1
		for _, message := range [][]byte{altered, client.Hello()[:index]} {
			if _, err := pair.listenerSecret.OpenHello(computeSessionID(message[:min(len(message), renewalHeaderSize)]), message); err == nil {
				t.Fatalf("index=%d size=%d: an altered renewal was opened", index, len(message))
			}
		}
	}
}

// A listener of v0.4.1 parses the request as part of the grant, and replies without a promise.
func TestRenewalRequestIsOptional(t *testing.T) {
	signed := token.SignGrantStatement(getSigningKey(1), testDevice.ClusterID, &wirev1.Grant{ServiceId: 1})
	pair := newSessionPair(t)
	parsed := mustSucceed(token.ParseSigned(append([]byte(renewalRequest), token.Encode(signed)...)))
	if _, err := token.VerifyGrantStatement(parsed, testDevice.ClusterID, pair.verifier.keys.resolve); err != nil {
		t.Errorf("a grant behind the request: error = %v", err)
	}
	client := pair.startHandshake()
	hello := mustSucceed(pair.listener.OpenHello(client.ID, client.Hello()))
	reply := mustSucceed(hello.Complete())
	promised, isAuthentic := client.OpenReply(&Workspace{}, 1, sealSegment(hello.Keys.DeriveKey(1), FromHost, Envelope{Form: FormReply, Handshake: *reply, Counter: 1}))
	if !hello.RequestsRenewal || promised != nil || !isAuthentic {
		t.Errorf("requests_renewal=%t is_promised=%t is_authentic=%t", hello.RequestsRenewal, promised != nil, isAuthentic)
	}
	if !hello.parsePermission(appendPermission(nil, pair.token, token.Encode(signed))) || hello.RequestsRenewal {
		t.Error("the grant of a device of v0.4.1 reads as a request")
	}
}

// BenchmarkSession reports each end's time for the cryptography of one session.
func BenchmarkSession(b *testing.B) {
	for name, start := range map[string]func(*sessionPair) *ClientSession{"handshake": (*sessionPair).startHandshake, "renewal": (*sessionPair).startRenewal} {
		b.Run(name, func(b *testing.B) {
			pair := newSessionPair(b)
			pair.completeSession(pair.startHandshake())
			var hostTime time.Duration
			for b.Loop() {
				client, startedAt := start(pair), time.Now()
				reply := pair.answerHello(client.ID, client.Hello())
				hostTime += time.Since(startedAt)
				promised, _ := client.OpenReply(&Workspace{}, 1, reply)
				pair.deviceSecret = *promised
			}
			b.ReportMetric(hostTime.Seconds()*1e6/float64(b.N), "host-µs/op")
			b.ReportMetric((b.Elapsed()-hostTime).Seconds()*1e6/float64(b.N), "device-µs/op")
		})
	}
}

func TestRouterCannotAlterRemoveOrAddPromise(t *testing.T) {
	pair := newSessionPair(t)
	for _, start := range []func() *ClientSession{pair.startHandshake, pair.startRenewal} {
		client := start()
		reply := pair.answerHello(client.ID, client.Hello())
		size := len(reply.Handshake)
		extended := bytes.Clone(reply.Handshake)
		extended[size-expirySize] ^= 1
		for _, handshake := range [][]byte{extended, reply.Handshake[:size-expirySize], append(bytes.Clone(reply.Handshake), extended[size-expirySize:]...)} {
			altered := Envelope{Form: FormReply, Handshake: handshake, Counter: reply.Counter}
			if err := altered.Parse(append(altered.AppendHeader(nil), reply.Body...)); err != nil || isAuthenticReply(client, 1, &altered) {
				t.Errorf("size=%d: expected a well-formed reply that is not authentic: error = %v", len(handshake), err)
			}
		}
		promised, _ := client.OpenReply(&Workspace{}, 1, reply)
		pair.deviceSecret = *promised
	}
}
