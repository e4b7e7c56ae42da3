package token

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxMembershipStatements bounds the present and former controllers whose statements a node keeps.
const maxMembershipStatements = 256

// BuildMembership returns the unsigned statement that controllers are the members at index.
func BuildMembership(index uint64, controllers []*wirev1.ControllerInfo) *wirev1.MembershipStatement {
	statement := &wirev1.MembershipStatement{Index: index}
	for _, controller := range controllers {
		statement.Members = append(statement.Members, &wirev1.MemberKeys{Id: controller.Id, NodeKey: controller.NodeKey, IssuerKey: controller.IssuerKey})
	}
	return statement
}

// SignMembership returns a copy of statement that is signed with a controller's node key.
func SignMembership(key ed25519.PrivateKey, clusterID string, statement *wirev1.MembershipStatement) *wirev1.MembershipStatement {
	return &wirev1.MembershipStatement{
		Index: statement.Index, Members: statement.Members,
		SignerKey: key.Public().(ed25519.PublicKey), Signature: ed25519.Sign(key, encodeMembership(clusterID, statement)),
	}
}

func encodeMembership(clusterID string, statement *wirev1.MembershipStatement) []byte {
	var members []byte
	for _, member := range statement.Members {
		members = binary.BigEndian.AppendUint32(members, member.Id)
		for _, key := range [][]byte{member.NodeKey, member.IssuerKey} {
			members = append(binary.AppendUvarint(members, uint64(len(key))), key...)
		}
	}
	return encodeStatement(membershipDomain, clusterID, members, statement.Index)
}

// MergeMemberships returns the latest statement of each signer, in order of index, and does not modify held.
// It drops each statement of received whose signature is wrong. It does not check that a signer is trusted.
func MergeMemberships(clusterID string, held, received []*wirev1.MembershipStatement) []*wirev1.MembershipStatement {
	merged := slices.Clone(held)
	for _, statement := range received[:min(len(received), maxMembershipStatements)] {
		i := slices.IndexFunc(merged, func(other *wirev1.MembershipStatement) bool { return bytes.Equal(other.SignerKey, statement.SignerKey) })
		switch {
		case i >= 0 && merged[i].Index >= statement.Index:
		case !verifySignature(statement.SignerKey, encodeMembership(clusterID, statement), statement.Signature):
		case i >= 0:
			merged[i] = statement
		default:
			merged = append(merged, statement)
		}
	}
	slices.SortFunc(merged, func(a, b *wirev1.MembershipStatement) int {
		return cmp.Or(cmp.Compare(a.Index, b.Index), bytes.Compare(a.SignerKey, b.SignerKey))
	})
	return merged[max(0, len(merged)-maxMembershipStatements):]
}

// TraceMemberships returns those of statements that follow from the trusted one: each has a greater index, and
// its signer is a member in the one before it. statements is a result of MergeMemberships. A member whose issuer
// key is in revokedIssuers cannot sign.
func TraceMemberships(trusted *wirev1.MembershipStatement, statements []*wirev1.MembershipStatement, revokedIssuers [][]byte) []*wirev1.MembershipStatement {
	var chain []*wirev1.MembershipStatement
	for _, statement := range statements {
		isSigner := func(member *wirev1.MemberKeys) bool { return bytes.Equal(member.NodeKey, statement.SignerKey) }
		if statement.Index > trusted.GetIndex() && slices.ContainsFunc(listUnrevoked(trusted, revokedIssuers), isSigner) {
			chain, trusted = append(chain, statement), statement
		}
	}
	return chain
}

// ListAttestedMembers returns the unrevoked members of the last statement of TraceMemberships, or nil if there is none.
func ListAttestedMembers(trusted *wirev1.MembershipStatement, statements []*wirev1.MembershipStatement, revokedIssuers [][]byte) []*wirev1.MemberKeys {
	chain := TraceMemberships(trusted, statements, revokedIssuers)
	if len(chain) == 0 {
		return nil
	}
	return listUnrevoked(chain[len(chain)-1], revokedIssuers)
}

func listUnrevoked(statement *wirev1.MembershipStatement, revokedIssuers [][]byte) []*wirev1.MemberKeys {
	return slices.DeleteFunc(slices.Clone(statement.GetMembers()), func(member *wirev1.MemberKeys) bool {
		return slices.ContainsFunc(revokedIssuers, func(key []byte) bool { return bytes.Equal(key, member.IssuerKey) })
	})
}
