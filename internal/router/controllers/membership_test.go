package controllers

import (
	"crypto/ed25519"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestOnlyKnownMembersCanAttestAController(t *testing.T) {
	keys := map[uint32]ed25519.PrivateKey{1: pki.GenerateKey(), 2: pki.GenerateKey(), 3: pki.GenerateKey(), 4: pki.GenerateKey()}
	listControllers := func(id uint32) []*wirev1.ControllerInfo {
		return []*wirev1.ControllerInfo{{Id: id, NodeKey: keys[id].Public().(ed25519.PublicKey), IssuerKey: []byte{byte(id)}}}
	}
	attest := func(signerID uint32, index uint64, memberID uint32) *wirev1.MembershipStatement {
		return token.SignMembership(keys[signerID], "", token.BuildMembership(index, listControllers(memberID)))
	}
	forged := attest(4, 30, 4)
	forged.SignerKey = listControllers(2)[0].NodeKey
	// Controller 2 is the only member at index 20, and controller 1 was removed before it.
	for name, testCase := range map[string]struct {
		id         ids.Controller
		statements []*wirev1.MembershipStatement
		expected   bool
	}{
		"chain from a member":              {4, []*wirev1.MembershipStatement{attest(3, 40, 4), attest(2, 30, 3)}, true},
		"removed later in the chain":       {3, []*wirev1.MembershipStatement{attest(3, 40, 4), attest(2, 30, 3)}, false},
		"root key alone":                   {4, []*wirev1.MembershipStatement{attest(4, 30, 4)}, false},
		"forged signature":                 {4, []*wirev1.MembershipStatement{forged}, false},
		"attested by a removed controller": {4, []*wirev1.MembershipStatement{attest(1, 30, 4)}, false},
		"attested before its removal":      {1, []*wirev1.MembershipStatement{attest(2, 10, 1)}, false},
	} {
		pool := newWorld(t).pool
		pool.AcceptConfig(&wirev1.RouterConfig{Index: 20, Controllers: listControllers(2)})
		pool.ObserveMembershipProof(&wirev1.MembershipProof{Statements: testCase.statements})
		if actual := pool.IsMember(testCase.id, []byte{byte(testCase.id)}); actual != testCase.expected {
			t.Errorf("%s: IsMember = %t, expected %t", name, actual, testCase.expected)
		}
		if pool.IsMember(testCase.id, []byte("another issuer")) {
			t.Errorf("%s: a certificate of another issuer is accepted", name)
		}
	}
}
