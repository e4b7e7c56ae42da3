package secure

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

var (
	testTime       = time.Unix(1_800_000_000, 0)
	testController = mustSucceed(mustSucceed(pki.NewRoot(testTime)).IssueController(1, "east", []string{"localhost"}, testTime))
	testDevice     = mustSucceed(testController.IssueCredentials(pki.RoleIdentity, 2, "scanner", pki.GenerateKey(), testTime))
)

type testClock struct {
	clock.System
	now clock.Instant
}

func (c *testClock) Now() clock.Instant { return c.now }

func getSigningKey(id uint32) token.SigningKey {
	return token.SigningKey{ID: token.KeyID{Controller: 1, Key: id}, Private: testController.SigningKey(id)}
}

// answerChallenge returns the reply of a controller whose only key is keyID.
func answerChallenge(challenge Challenge, keyID uint32, now time.Time) *wirev1.KeysReply {
	key := getSigningKey(keyID)
	keySet := &wirev1.KeySet{Index: uint64(keyID), Keys: []*wirev1.PublicSigningKey{{ControllerId: 1, KeyId: keyID, PublicKey: key.Private[32:]}}}
	statement := &wirev1.TimeStatement{Nonce: challenge.Nonce, TimeMs: now.UnixMilli(), KeySetHash: token.HashKeySet(keySet)}
	return &wirev1.KeysReply{Time: token.SignTimeStatement(key, testDevice.ClusterID, statement), KeySet: mustSucceed(token.CertifyKeySet(testController, keySet))}
}

func newValidTrust(tb testing.TB, source *testClock) *Trust {
	trust := NewTrust(func() *pki.Credentials { return testDevice }, source)
	challenge := trust.NewChallenge()
	if trust.IsValid() || trust.AcceptKeys(challenge, answerChallenge(challenge, 1, testTime)) != nil {
		tb.Fatal("trust is valid before its first answer, or refuses it")
	}
	return trust
}

func TestTrustIgnoresOldAnswers(t *testing.T) {
	source := &testClock{}
	trust := newValidTrust(t, source)
	early := trust.NewChallenge()
	delayed := answerChallenge(early, 1, testTime)
	source.now = source.now.Add(protocol.KeySetLifetime)
	late := trust.NewChallenge()
	current := answerChallenge(late, 2, testTime.Add(protocol.KeySetLifetime))
	for name, reply := range map[string]*wirev1.KeysReply{
		"replayed answer":  delayed,
		"withheld key set": {Time: current.Time},
		"old key set":      {Time: current.Time, KeySet: delayed.KeySet},
		"empty answer":     {},
	} {
		if trust.AcceptKeys(late, reply) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	if err := trust.AcceptKeys(early, delayed); err != nil || trust.IsValid() || trust.ClusterTime().Before(testTime.Add(protocol.KeySetLifetime)) {
		t.Errorf("after a delayed answer: is_valid=%t time=%s error = %v", trust.IsValid(), trust.ClusterTime(), err)
	}
	if err := errors.Join(trust.AcceptKeys(late, current), trust.AcceptKeys(early, delayed)); err != nil || trust.NewVerifier().HasKey(getSigningKey(1).ID) {
		t.Errorf("an earlier answer restored a removed key: error = %v", err)
	}
}

func TestStaleControllerChangesNoKey(t *testing.T) {
	trust := newValidTrust(t, &testClock{})
	for _, keyID := range []uint32{2, 1} {
		challenge := trust.NewChallenge()
		if err := trust.AcceptKeys(challenge, answerChallenge(challenge, keyID, testTime)); err != nil {
			t.Fatal(err)
		}
	}
	if verifier := trust.NewVerifier(); !verifier.HasKey(getSigningKey(2).ID) || verifier.HasKey(getSigningKey(1).ID) {
		t.Error("a key set from a lesser index has replaced the newer one")
	}
}

func TestVerifyListener(t *testing.T) {
	trust := newValidTrust(t, &testClock{})
	for _, testCase := range []struct {
		service  string
		keyID    uint32
		expected error
	}{{"wms", 1, nil}, {"erp", 1, apierror.Unauthenticated}, {"wms", 2, apierror.UnknownKey}} {
		signed := token.SignListenerStatement(getSigningKey(testCase.keyID), testDevice.ClusterID, &wirev1.ListenerStatement{ServiceName: testCase.service})
		if _, err := trust.VerifyListener("wms", token.Encode(signed)); !errors.Is(err, testCase.expected) {
			t.Errorf("%+v: error = %v", testCase, err)
		}
	}
}

func sealSegment(key StreamKey, direction Direction, envelope Envelope) *Envelope {
	workspace := &Workspace{Buffer: envelope.AppendHeader(nil)}
	headerSize := len(workspace.Buffer)
	workspace.Buffer = append(workspace.Buffer, "content"...)
	key.Seal(workspace, direction, envelope.Counter, headerSize)
	_ = envelope.Parse(workspace.Buffer)
	return &envelope
}

func isAuthenticReply(client *ClientSession, number uint32, envelope *Envelope) bool {
	_, isAuthentic := client.OpenReply(&Workspace{}, number, envelope)
	return isAuthentic
}

func TestListenerKeyDoesNotOpenLaterData(t *testing.T) {
	listener := GenerateListenerKey()
	client := mustSucceed(NewClientSession(testDevice, "token", nil, listener.PublicBytes()))
	recorded := client.Hello()
	host := mustSucceed(listener.OpenHello(client.ID, recorded))
	reply := mustSucceed(host.Complete())
	segment := sealSegment(host.Keys.DeriveKey(1), FromHost, Envelope{Form: FormReply, Handshake: *reply, Counter: 1})
	if isAuthenticReply(client, 2, segment) || !isAuthenticReply(client, 1, segment) || client.pending != nil {
		t.Fatal("the reply completes the handshake for the wrong stream, or not for its own")
	}
	repeated := mustSucceed(listener.OpenHello(client.ID, recorded))
	mustSucceed(repeated.Complete())
	for _, key := range []StreamKey{repeated.Keys.DeriveKey(1), repeated.Keys.DeriveEarlyKey(1)} {
		if key.Open(&Workspace{}, FromHost, segment) {
			t.Error("the listener's key and the recorded hello open later data")
		}
	}
}

func TestProofIsForOneListener(t *testing.T) {
	verifier := newValidTrust(t, &testClock{}).NewVerifier()
	encoded := mustSucceed(token.IssueSession(getSigningKey(1), token.Session{
		ClusterID: testDevice.ClusterID, PublicKey: testDevice.PublicKey(), IssuedAt: testTime, ExpiresAt: testTime.Add(time.Minute),
	}))
	var hellos [2]*Hello
	for index := range hellos {
		listener := GenerateListenerKey()
		client := mustSucceed(NewClientSession(testDevice, encoded, nil, listener.PublicBytes()))
		hellos[index] = mustSucceed(listener.OpenHello(client.ID, client.Hello()))
	}
	hellos[1].proof = hellos[0].proof
	for index, expected := range []error{apierror.PermissionDenied, apierror.Unauthenticated} {
		if _, err := verifier.VerifyCaller(hellos[index], 1); !errors.Is(err, expected) {
			t.Errorf("hello %d: error = %v, expected %v", index, err, expected)
		}
	}
}

func TestSegmentIsForOneDirectionAndCounter(t *testing.T) {
	key := (&SessionKeys{}).DeriveKey(1)
	for _, counter := range []uint64{1, 1<<epochShift - 1, 1 << epochShift, 1 << 40} {
		segment := sealSegment(key, FromClient, Envelope{Form: FormData, Counter: counter})
		if key.Evict(); !key.Open(&Workspace{}, FromClient, segment) || key.Open(&Workspace{}, FromHost, segment) {
			t.Errorf("counter=%d: refused, or accepted when reflected", counter)
		}
		if segment.Counter++; key.Open(&Workspace{}, FromClient, segment) {
			t.Errorf("counter=%d: accepted under the next counter", counter)
		}
	}
}

func TestNumberSetNeverForgets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, limit := range []uint32{300, 100_000} {
		var set NumberSet
		added := map[uint32]bool{}
		for range 1000 {
			number := random.Uint32N(limit)
			set.Add(number)
			added[number] = true
		}
		isExact := limit <= 2*maxRangeCount
		for number := range limit {
			if contains := set.Contains(number); contains != added[number] && (isExact || !contains) || len(*set.others) > maxRangeCount {
				t.Fatalf("limit=%d number=%d contains=%t range_count=%d", limit, number, contains, len(*set.others))
			}
		}
	}
}

func FuzzEnvelope(f *testing.F) {
	listener := GenerateListenerKey()
	client := mustSucceed(NewClientSession(testDevice, "token", nil, listener.PublicBytes()))
	f.Add((&Envelope{Form: FormHello, Stream: StreamID{client.ID, 1}, Handshake: client.Hello(), Counter: 1}).AppendHeader(nil))
	f.Add([]byte{byte(FormRefusal), 1})
	f.Fuzz(func(t *testing.T, segment []byte) {
		var envelope Envelope
		if envelope.Parse(segment) != nil {
			return
		}
		if hello, err := listener.OpenHello(envelope.Stream.Session, envelope.Handshake); err == nil && hello.Token != "token" {
			t.Errorf("opened an altered hello with token=%q", hello.Token)
		}
		if _, isAuthentic := client.OpenRefusal(1, &envelope); isAuthentic || isAuthenticReply(client, 1, &envelope) {
			t.Error("accepted a forged answer")
		}
	})
}

// In a long transfer the data is epochs ahead of its acknowledgments.
func TestDirectionsInDifferentEpochsKeepTheirCiphers(t *testing.T) {
	key, workspace := new(SessionKeys).DeriveKey(1), new(Workspace)
	allocationCount := testing.AllocsPerRun(10, func() {
		workspace.Buffer = workspace.Buffer[:0]
		key.Seal(workspace, FromClient, 3<<epochShift, 0)
		key.Seal(workspace, FromHost, 1, 0)
	})
	// The race detector adds one allocation to each Seal. Deriving a key takes over ten.
	if allocationCount > 2 {
		t.Errorf("allocation_count=%.0f, expected at most 2", allocationCount)
	}
}
