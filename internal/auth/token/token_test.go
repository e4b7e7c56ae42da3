package token

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const testCluster = "cluster-a"

var (
	testTime       = time.Unix(1_800_000_000, 0)
	testSigningKey = SigningKey{ID: KeyID{Controller: 3, Key: 2}, Private: newKey(1)}
	testSession    = Session{
		ClusterID: testCluster, IdentityID: 7, IdentityName: `scanner "7"`, PublicKey: getPublicKey(newKey(2)), Index: 1<<60 + 1,
		IssuedAt: testTime, ExpiresAt: testTime.Add(time.Minute), KeyID: testSigningKey.ID,
		ServiceIDs: []ids.Service{1, 300, math.MaxUint32}, Attributes: []string{"dock"}, IsStaff: true, Nonce: []byte{1}, KeySetHash: []byte{2},
	}
)

func newKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func getPublicKey(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

func resolveTestKey(id KeyID) ed25519.PublicKey {
	if id != testSigningKey.ID {
		return nil
	}
	return getPublicKey(testSigningKey.Private)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestSessionVerifiesWithStockLibrary(t *testing.T) {
	encoded := must(IssueSession(testSigningKey, testSession))
	parsed, err := jwt.Parse(encoded, func(*jwt.Token) (any, error) { return getPublicKey(testSigningKey.Private), nil },
		jwt.WithIssuer(testCluster), jwt.WithSubject(testSession.IdentityName), jwt.WithExpirationRequired(),
		jwt.WithTimeFunc(func() time.Time { return testTime }))
	if err != nil || parsed.Header["kid"] != "3.2" {
		t.Fatalf("parsed = %+v, error = %v", parsed, err)
	}
	if session, err := VerifySession(encoded, testCluster, resolveTestKey); err != nil || !reflect.DeepEqual(session, testSession) {
		t.Errorf("session = %+v, error = %v, expected %+v", session, err, testSession)
	}
}

func TestVerifySessionRefusals(t *testing.T) {
	valid := strings.Split(must(IssueSession(testSigningKey, testSession)), ".")
	extended, foreign := testSession, testSession
	extended.ExpiresAt, foreign.ClusterID = testTime.Add(time.Hour), "cluster-b"
	signWith := func(method jwt.SigningMethod, key any) string {
		unsigned := jwt.New(method)
		unsigned.Header["kid"] = testSigningKey.ID.String()
		content := strings.Split(must(unsigned.SigningString()), ".")[0] + "." + valid[1]
		return content + "." + unsigned.EncodeSegment(must(method.Sign(content, key)))
	}
	for name, testCase := range map[string]struct {
		encoded  string
		expected apierror.Code
	}{
		"empty":             {"", apierror.Unauthenticated},
		"oversized":         {strings.Repeat("a", MaxSessionSize+1), apierror.Unauthenticated},
		"other private key": {must(IssueSession(SigningKey{testSigningKey.ID, newKey(9)}, testSession)), apierror.Unauthenticated},
		"uncommitted key":   {must(IssueSession(SigningKey{KeyID{3, 3}, newKey(9)}, testSession)), apierror.UnknownKey},
		"other cluster":     {must(IssueSession(testSigningKey, foreign)), apierror.Unauthenticated},
		"altered claims":    {valid[0] + "." + strings.Split(must(IssueSession(testSigningKey, extended)), ".")[1] + "." + valid[2], apierror.Unauthenticated},
		"algorithm none":    {signWith(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType), apierror.Unauthenticated},
		"public key as MAC": {signWith(jwt.SigningMethodHS256, []byte(getPublicKey(testSigningKey.Private))), apierror.Unauthenticated},
	} {
		if _, err := VerifySession(testCase.encoded, testCluster, resolveTestKey); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, testCase.expected)
		}
	}
}

func TestCheckExpiry(t *testing.T) {
	for remaining, expected := range map[time.Duration]error{
		-time.Second: apierror.Unauthenticated, 0: apierror.Unauthenticated, 1: nil, MaxSessionLifetime: nil, MaxSessionLifetime + 1: apierror.Unauthenticated,
	} {
		if err := CheckExpiry(testTime.Add(remaining), testTime, MaxSessionLifetime); !errors.Is(err, expected) {
			t.Errorf("remaining=%s: error = %v, expected %v", remaining, err, expected)
		}
	}
}

func TestStatementsCoverEveryField(t *testing.T) {
	key, publicKey := testSigningKey.Private, getPublicKey(testSigningKey.Private)
	beacon := SignBeacon(testSigningKey, testCluster, testTime)
	proof := SignLogin(key, testCluster, 4, beacon)
	counter, epoch := &wirev1.DiskCounter{ControllerId: 1, RaftId: 2, Counter: 3}, &wirev1.ClusterEpoch{Number: 1, Id: []byte("id"), SignerId: 2}
	SignDiskCounter(key, testCluster, counter)
	SignClusterEpoch(key, testCluster, epoch)
	if !VerifyBeacon(publicKey, testCluster, beacon) || !VerifyLogin(publicKey, testCluster, 4, beacon, proof) ||
		!VerifyDiskCounter(publicKey, testCluster, counter) || !VerifyClusterEpoch(publicKey, testCluster, epoch) {
		t.Fatal("a valid statement was refused")
	}
	for name, accepted := range map[string]bool{
		"beacon of another cluster": VerifyBeacon(publicKey, "cluster-b", beacon),
		"beacon with another time":  VerifyBeacon(publicKey, testCluster, merge(beacon, &wirev1.Beacon{TimeMs: 1})),
		"beacon with another key":   VerifyBeacon(publicKey, testCluster, merge(beacon, &wirev1.Beacon{KeyId: 9})),
		"missing beacon":            VerifyBeacon(publicKey, testCluster, nil),
		"missing public key":        VerifyBeacon(nil, testCluster, beacon),
		"login at another router":   VerifyLogin(publicKey, testCluster, 5, beacon, proof),
		"login with a later beacon": VerifyLogin(publicKey, testCluster, 4, SignBeacon(testSigningKey, testCluster, testTime.Add(time.Second)), proof),
		"greater counter":           VerifyDiskCounter(publicKey, testCluster, merge(counter, &wirev1.DiskCounter{Counter: 4})),
		"counter of another member": VerifyDiskCounter(publicKey, testCluster, merge(counter, &wirev1.DiskCounter{ControllerId: 4})),
		"counter of another raft":   VerifyDiskCounter(publicKey, testCluster, merge(counter, &wirev1.DiskCounter{RaftId: 4})),
		"counter of another epoch":  VerifyDiskCounter(publicKey, testCluster, merge(counter, &wirev1.DiskCounter{ClusterEpoch: 4})),
		"greater epoch":             VerifyClusterEpoch(publicKey, testCluster, merge(epoch, &wirev1.ClusterEpoch{Number: 2})),
		"rival epoch":               VerifyClusterEpoch(publicKey, testCluster, merge(epoch, &wirev1.ClusterEpoch{Id: []byte("other")})),
	} {
		if accepted {
			t.Errorf("%s: accepted", name)
		}
	}
}

func merge[M proto.Message](original, change M) M {
	result := proto.CloneOf(original)
	proto.Merge(result, change)
	return result
}

func FuzzVerifySession(f *testing.F) {
	valid := must(IssueSession(testSigningKey, testSession))
	f.Add(valid)
	f.Add("e30.e30.")
	f.Fuzz(func(t *testing.T, encoded string) {
		if session, err := VerifySession(encoded, testCluster, resolveTestKey); err == nil && !reflect.DeepEqual(session, testSession) {
			t.Errorf("accepted a session that was never issued: %+v", session)
		}
	})
}

func BenchmarkIssueSession(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		must(IssueSession(testSigningKey, testSession))
	}
}

func BenchmarkVerifySession(b *testing.B) {
	encoded := must(IssueSession(testSigningKey, testSession))
	b.ReportAllocs()
	for b.Loop() {
		must(VerifySession(encoded, testCluster, resolveTestKey))
	}
}
