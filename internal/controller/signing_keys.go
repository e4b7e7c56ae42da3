package controller

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	signingKeyRetryDelay = 100 * time.Millisecond
	// announcedKeyCount is the number of revocations that a controller can miss. After a cold start, each peer may ask for one.
	announcedKeyCount = 8
)

// runSigningKeys revokes every signing key when consensus asks for that, and replaces this controller's key after a peer has revoked it.
func (c *Controller) runSigningKeys() {
	var revocation uint64
	for c.lifetime.Err() == nil {
		changed := c.store.Changed()
		var retry <-chan time.Time
		if revocation != 0 || c.lacksSigningKey() {
			if err := c.replaceSigningKeys(c.lifetime, revocation != 0); err != nil {
				changed, retry = nil, time.After(signingKeyRetryDelay)
			} else if revocation != 0 {
				c.node.ConfirmKeyRevocation(revocation)
				revocation = 0
			}
		}
		select {
		case <-c.lifetime.Done():
		case <-changed:
		case <-retry:
		case revocation = <-c.node.KeyRevocations():
		}
	}
}

// lacksSigningKey reports whether this controller is a member, and holds the private half of none of its committed keys.
// After a change of those keys, it announces the next ones.
func (c *Controller) lacksSigningKey() bool {
	credentials := c.credentials.Load()
	member := c.store.Current().Controller(ids.Controller(credentials.ID))
	if member.EqualVT(c.memberWithKey) {
		return false
	}
	if member != nil {
		c.announceNextKeys(credentials, findLastKeyID(member)+1)
	}
	isOwn := func(key *apiv1.SigningKey) bool { return key.EqualVT(deriveSigningKey(credentials, key.Id)) }
	if member == nil || slices.ContainsFunc(member.SigningKeys, isOwn) {
		c.memberWithKey = member
		return false
	}
	return true
}

func (c *Controller) announceNextKeys(credentials *pki.Credentials, firstKeyID uint32) {
	publicKeys := make([][]byte, announcedKeyCount)
	for offset := range publicKeys {
		publicKeys[offset] = deriveSigningKey(credentials, firstKeyID+uint32(offset)).PublicKey
	}
	c.node.AnnounceSigningKeys(firstKeyID, publicKeys)
}

// selectPeerKey returns the next key of peer if that has announced it. Otherwise it returns one whose private half is discarded, which peer replaces.
func (c *Controller) selectPeerKey(peer *apiv1.Controller) *apiv1.SigningKey {
	keyID := findLastKeyID(peer) + 1
	publicKey := c.node.FindNextSigningKey(ids.Controller(peer.Id), keyID)
	if len(publicKey) != ed25519.PublicKeySize {
		publicKey = pki.GenerateKey().Public().(ed25519.PublicKey)
	}
	return &apiv1.SigningKey{Id: keyID, PublicKey: publicKey}
}

func deriveSigningKey(credentials *pki.Credentials, keyID uint32) *apiv1.SigningKey {
	return &apiv1.SigningKey{Id: keyID, PublicKey: credentials.SigningKey(keyID).Public().(ed25519.PublicKey)}
}

// replaceSigningKeys commits a new key for this controller and, if revokesPeers, for each peer.
// A member of v0.4.1 would never replace an unusable one, so peers keep theirs until revision 3.
func (c *Controller) replaceSigningKeys(ctx context.Context, revokesPeers bool) error {
	if _, err := c.node.ReadIndex(ctx); err != nil || !revokesPeers && !c.lacksSigningKey() {
		return err
	}
	credentials, snapshot, transaction := c.credentials.Load(), c.store.Current(), &apiv1.Transaction{}
	for member := range snapshot.Controllers() {
		var key *apiv1.SigningKey
		switch {
		case member.Id == credentials.ID:
			key = deriveSigningKey(credentials, findLastKeyID(member)+1)
		case revokesPeers && snapshot.ActiveRevision() >= store.Revision3:
			key = c.selectPeerKey(member)
		default:
			continue
		}
		update := &apiv1.SetSigningKeys{Controller: member.Name, Keys: []*apiv1.SigningKey{key}}
		transaction.Updates = append(transaction.Updates, &apiv1.Update{Body: &apiv1.Update_SetSigningKeys{SetSigningKeys: update}})
	}
	applied, err := c.api.Commit(ctx, transaction)
	if err == nil {
		c.options.Logger.Info("replaced signing keys", "controller_count", len(transaction.Updates), "index", applied.Index)
	}
	return err
}

func findLastKeyID(member *apiv1.Controller) uint32 {
	if len(member.SigningKeys) == 0 {
		return 0
	}
	return slices.MaxFunc(member.SigningKeys, func(a, b *apiv1.SigningKey) int { return cmp.Compare(a.Id, b.Id) }).Id
}
