package token

import (
	"bytes"
	"crypto/ecdh"
	"errors"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

var testPass = Pass{Controller: 1, Ingress: 2, Service: 3, Binding: 4, ExpiresAt: testTime}

func deriveTestKey(ownSeed, peerSeed byte, clusterID string) *PassKey {
	own := must(ecdh.X25519().NewPrivateKey(bytes.Repeat([]byte{ownSeed}, 32)))
	peer := must(ecdh.X25519().NewPrivateKey(bytes.Repeat([]byte{peerSeed}, 32)))
	return must(DerivePassKey(own, peer.PublicKey().Bytes(), clusterID))
}

func TestPassCoversEveryField(t *testing.T) {
	sealed := deriveTestKey(1, 2, testCluster).AppendSealed(nil, testPass)
	egressKey := deriveTestKey(2, 1, testCluster)
	controller, expiresAt, ok := ParsePass(sealed)
	if !ok || controller != 1 || !expiresAt.Equal(testTime) || !egressKey.Verify(sealed, 2, 3, 4) || len(sealed) > protocol.MaxPassSize {
		t.Fatalf("the egress refused or misread pass %x", sealed)
	}
	for name, isAccepted := range map[string]bool{
		"another egress":  deriveTestKey(3, 1, testCluster).Verify(sealed, 2, 3, 4),
		"another cluster": deriveTestKey(2, 1, "cluster-b").Verify(sealed, 2, 3, 4),
		"another ingress": egressKey.Verify(sealed, 9, 3, 4),
		"another service": egressKey.Verify(sealed, 2, 9, 4),
		"another binding": egressKey.Verify(sealed, 2, 3, 9),
	} {
		if isAccepted {
			t.Errorf("%s: accepted", name)
		}
	}
	for bit := range 8 * len(sealed) {
		altered := bytes.Clone(sealed)
		altered[bit/8] ^= 1 << (bit % 8)
		if egressKey.Verify(altered, 2, 3, 4) || egressKey.Verify(sealed[:bit/8], 2, 3, 4) {
			t.Fatalf("accepted a pass that was altered or truncated at bit %d", bit)
		}
	}
}

func TestSignedStatementHasOneKind(t *testing.T) {
	signed := must(ParseSigned(Encode(SignGrantStatement(testSigningKey, testCluster, &wirev1.Grant{IdentityId: 7}))))
	if grant, err := VerifyGrantStatement(signed, testCluster, resolveTestKey); err != nil || grant.IdentityId != 7 {
		t.Fatalf("grant = %v, error = %v", grant, err)
	}
	if _, err := VerifyListenerStatement(signed, testCluster, resolveTestKey); !errors.Is(err, apierror.Unauthenticated) {
		t.Errorf("as a listener statement: error = %v", err)
	}
	if _, err := VerifyGrantStatement(signed, "cluster-b", resolveTestKey); !errors.Is(err, apierror.Unauthenticated) {
		t.Errorf("in another cluster: error = %v", err)
	}
	if _, err := VerifyTimeStatement(nil, testCluster, resolveTestKey); !errors.Is(err, apierror.UnknownKey) {
		t.Errorf("missing statement: error = %v", err)
	}
}

func TestListenerProofCoversEveryField(t *testing.T) {
	key := newKey(4)
	proof := SignListener(key, testCluster, "wms", 5, []byte("key"))
	verify := func(service string, binding ids.Binding, handshakeKey string) bool {
		return VerifyListener(getPublicKey(key), testCluster, service, binding, []byte(handshakeKey), proof)
	}
	if !verify("wms", 5, "key") || verify("erp", 5, "key") || verify("wms", 6, "key") || verify("ms", 5, "keyw") {
		t.Error("the proof is refused for its own listener, or accepted for another")
	}
}

func TestKeySetNeedsCurrentController(t *testing.T) {
	issueController := func() *pki.Credentials {
		return must(must(pki.NewRoot(testTime)).IssueController(1, "east", []string{"localhost"}, testTime))
	}
	controller := issueController()
	device := must(controller.IssueCredentials(pki.RoleIdentity, 7, "scanner", newKey(2), testTime))
	keySet := &wirev1.KeySet{Index: 9, Keys: []*wirev1.PublicSigningKey{{ControllerId: 3, KeyId: 2, PublicKey: getPublicKey(newKey(1))}}}
	certified := must(CertifyKeySet(controller, keySet))
	verified := must(VerifyKeySet(device, certified))
	if !NewKeyResolver(verified)(testSigningKey.ID).Equal(resolveTestKey(testSigningKey.ID)) {
		t.Error("the verified set lacks its key")
	}
	afterRemoval := *device
	afterRemoval.RevokedIssuers = [][]byte{controller.Issuer.PublicKey()}
	for name, testCase := range map[string]struct {
		verifier  *pki.Credentials
		certified *wirev1.CertifiedKeySet
	}{
		"missing":            {device, nil},
		"another cluster":    {device, must(CertifyKeySet(issueController(), keySet))},
		"removed controller": {&afterRemoval, certified},
		"altered keys":       {device, &wirev1.CertifiedKeySet{Chain: certified.Chain, Signature: certified.Signature}},
		"device's chain":     {device, &wirev1.CertifiedKeySet{KeySet: certified.KeySet, Chain: device.Chain, Signature: certified.Signature}},
	} {
		if _, err := VerifyKeySet(testCase.verifier, testCase.certified); !errors.Is(err, apierror.Unauthenticated) {
			t.Errorf("%s: error = %v", name, err)
		}
	}
}

func TestSessionListsBoundedServices(t *testing.T) {
	session := testSession
	session.ServiceIDs = nil
	for service := range ids.Service(MaxListedServices + 1) {
		session.ServiceIDs = append(session.ServiceIDs, service+1)
	}
	parsed := must(ParseSession(must(IssueSession(testSigningKey, session))))
	if !parsed.ListsService(MaxListedServices) || parsed.ListsService(MaxListedServices+1) {
		t.Errorf("listed %d services, expected %d", len(parsed.ServiceIDs), MaxListedServices)
	}
}

func FuzzVerifyPass(f *testing.F) {
	key := deriveTestKey(1, 2, testCluster)
	valid := key.AppendSealed(nil, testPass)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, sealed []byte) {
		if _, _, ok := ParsePass(sealed); key.Verify(sealed, 2, 3, 4) && (!ok || !bytes.Equal(sealed, valid)) {
			t.Errorf("accepted a pass that was never sealed: %x", sealed)
		}
	})
}
