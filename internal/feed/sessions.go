package feed

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// clusterID is that of the one record of clusterKind.
const clusterID = 1

// NewClusterRecord returns the record that holds cluster.
func NewClusterRecord(cluster *wirev1.FeedCluster) *wirev1.FeedRecord {
	return &wirev1.FeedRecord{Kind: clusterKind, Id: clusterID, Cluster: cluster}
}

// findCluster returns nil if the table is empty.
func (t *table) findCluster() *wirev1.FeedCluster {
	if found := t.findRow(newKey(clusterKind, clusterID)); found != nil {
		return found.cluster
	}
	return nil
}

func hasLostSigningKey(before, after *wirev1.FeedCluster) bool {
	return slices.ContainsFunc(before.SigningKeys, func(key *wirev1.FeedSigningKey) bool {
		return !slices.ContainsFunc(after.GetSigningKeys(), key.EqualVT)
	})
}

// hasLowerLimit reports whether a lease under before may outlast one under after.
func hasLowerLimit(before, after *wirev1.FeedCluster) bool {
	return after.GetSessionTtlMs() < before.GetSessionTtlMs() || after.GetMaxIsolationMs() < before.GetMaxIsolationMs()
}

// FindSigningKey is a token.KeyResolver.
func (r *Replica) FindSigningKey(id token.KeyID) ed25519.PublicKey {
	for _, key := range r.records.findCluster().GetSigningKeys() {
		if key.ControllerId == uint32(id.Controller) && key.KeyId == id.Key {
			return key.PublicKey
		}
	}
	return nil
}

// SessionTTL returns the greatest lifetime of a new session token, or 0 if r is empty.
func (r *Replica) SessionTTL() time.Duration {
	return time.Duration(r.records.findCluster().GetSessionTtlMs()) * time.Millisecond
}

// LearnSession takes the record of an identity from its verified token.
func (r *Replica) LearnSession(session *token.Session) {
	r.LearnIdentities(&wirev1.IdentityRecords{
		Head: &wirev1.FeedHead{Index: session.Index, ChangeIndex: cmp.Or(session.RecordIndex, session.Index)},
		Records: []*wirev1.IdentityRecord{{
			Id: uint32(session.IdentityID), KeyPrefix: token.KeyPrefix(session.PublicKey), Attributes: session.Attributes, IsStaff: session.IsStaff,
		}},
	})
}

// FindRecord returns the record of id at the replica's index. isValid is false if r cannot derive that.
func (r *Replica) FindRecord(id ids.Identity) (record policy.Identity, isValid bool) {
	known := r.known.findIdentity(uint32(id))
	if known == nil {
		return policy.Identity{}, false
	}
	state := r.findState(uint32(id), known, 0)
	return state.Identity, state.isValid()
}
