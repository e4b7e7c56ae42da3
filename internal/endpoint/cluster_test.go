package endpoint

import (
	"math/rand/v2"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	testService   = "wms"
	testServiceID = 5
)

var (
	testEpoch       = time.Unix(1_800_000_000, 0)
	testController  = must(must(pki.NewRoot(testEpoch)).IssueController(1, "east", []string{"localhost"}, testEpoch))
	hostCredentials = issueCredentials(1, "server")
	// clientCredentials holds identities 2 and 3.
	clientCredentials = []*pki.Credentials{issueCredentials(2, "scanner"), issueCredentials(3, "printer")}
	testKeys          = []*testKey{newTestKey(1), newTestKey(2)}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func issueCredentials(id uint32, name string) *pki.Credentials {
	return must(testController.IssueCredentials(pki.RoleIdentity, id, name, pki.GenerateKey(), testEpoch))
}

// testKey is a signing key and the set that holds only it.
type testKey struct {
	token.SigningKey
	certified *wirev1.CertifiedKeySet
	hash      []byte
}

func newTestKey(id uint32) *testKey {
	private := testController.SigningKey(id)
	keySet := &wirev1.KeySet{Keys: []*wirev1.PublicSigningKey{{ControllerId: 1, KeyId: id, PublicKey: private[32:]}}}
	return &testKey{
		SigningKey: token.SigningKey{ID: token.KeyID{Controller: 1, Key: id}, Private: private},
		certified:  must(token.CertifyKeySet(testController, keySet)),
		hash:       token.HashKeySet(keySet),
	}
}

// testCluster stands for the controllers. It is also every endpoint's clock.
type testCluster struct {
	clock.System
	now clock.Instant
	key *testKey
}

func (c *testCluster) Now() clock.Instant { return c.now }

func (c *testCluster) getTime() time.Time { return testEpoch.Add(time.Duration(c.now)) }

func (c *testCluster) newEndpoint(credentials *pki.Credentials, config Config) *Endpoint {
	config.Credentials = func() *pki.Credentials { return credentials }
	config.Clock = c
	if config.Random == nil {
		config.Random = rand.New(rand.NewPCG(1, 1))
	}
	return New(config)
}

// logIn gives endpoint a token that lists services, and current keys.
func (c *testCluster) logIn(endpoint *Endpoint, services ...ids.Service) {
	credentials := endpoint.config.Credentials()
	challenge := endpoint.Trust().NewChallenge()
	encoded := must(token.IssueSession(c.key.SigningKey, token.Session{
		ClusterID: credentials.ClusterID, IdentityID: ids.Identity(credentials.ID), IdentityName: credentials.Name, PublicKey: credentials.PublicKey(),
		IssuedAt: c.getTime(), ExpiresAt: c.getTime().Add(token.MaxSessionLifetime),
		ServiceIDs: services, Attributes: []string{"dock"}, Nonce: challenge.Nonce, KeySetHash: c.key.hash,
	}))
	must(endpoint.Trust().AcceptLogin(challenge, encoded, c.key.certified))
	endpoint.SetToken(encoded)
}

func (c *testCluster) describeListener(listener *Listener) *wirev1.ListenerStatement {
	return &wirev1.ListenerStatement{
		ServiceId: testServiceID, ServiceName: testService, Binding: uint64(listener.Binding()),
		HandshakeKey: listener.HandshakeKey(), ExpiryMs: c.getTime().Add(20 * time.Minute).UnixMilli(),
	}
}
