package token

import (
	"crypto/ed25519"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestSuccessorNeedsSignatureOfNamedHostForSameService(t *testing.T) {
	hostPublicKey, hostKey, _ := ed25519.GenerateKey(nil)
	_, routerKey, _ := ed25519.GenerateKey(nil)
	handshakeKey := []byte("new handshake key")
	binding := protocol.DeriveBinding(hostPublicKey, handshakeKey)
	for name, testCase := range map[string]struct {
		namedKey        []byte
		signer          ed25519.PrivateKey
		service         string
		offeredKey      []byte
		expectedSuccess bool
	}{
		"signed by the host":     {hostPublicKey, hostKey, "wms", handshakeKey, true},
		"signed by a router":     {hostPublicKey, routerKey, "wms", handshakeKey, false},
		"for another service":    {hostPublicKey, hostKey, "mail", handshakeKey, false},
		"another handshake key":  {hostPublicKey, hostKey, "wms", []byte("the router's key"), false},
		"statement names no key": {nil, hostKey, "wms", handshakeKey, false},
	} {
		statement := &wirev1.ListenerStatement{ServiceName: "wms", HostKey: testCase.namedKey, Binding: 1, ExpiryMs: 5}
		proof := SignListener(testCase.signer, testCluster, testCase.service, binding, handshakeKey)
		applied, err := ApplySuccessor(statement, testCluster, &wirev1.Successor{HandshakeKey: testCase.offeredKey, Proof: proof})
		expected := &wirev1.ListenerStatement{ServiceName: "wms", HostKey: hostPublicKey, Binding: uint64(binding), HandshakeKey: handshakeKey, ExpiryMs: 5}
		if (err == nil) != testCase.expectedSuccess || err == nil && !applied.EqualVT(expected) {
			t.Errorf("%s: statement=%v error=%v, expected success=%t", name, applied, err, testCase.expectedSuccess)
		}
	}
}
