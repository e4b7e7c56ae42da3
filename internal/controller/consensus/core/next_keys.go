package core

// Only a controller can derive its signing keys. It announces its next public keys, and each peer stores them. A revocation
// can then commit a usable key for every controller, so that none needs quorum again before it issues sessions.

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

// AnnounceSigningKeys sets Status.next_signing_keys.
func (c *Core) AnnounceSigningKeys(keys *peerv1.NextSigningKeys) { c.nextSigningKeys = keys }

// FindNextSigningKey returns the public key that a peer has announced under keyID, or nil.
func (c *Core) FindNextSigningKey(controller ids.Controller, keyID uint32) []byte {
	keys := c.findNextSigningKeys(controller)
	if offset := keyID - keys.GetFirstKeyId(); keyID >= keys.GetFirstKeyId() && int(offset) < len(keys.GetPublicKeys()) {
		return keys.PublicKeys[offset]
	}
	return nil
}

func (c *Core) findNextSigningKeys(controller ids.Controller) *peerv1.NextSigningKeys {
	for _, keys := range c.disk.metadata.NextSigningKeys {
		if ids.Controller(keys.ControllerId) == controller {
			return keys
		}
	}
	return nil
}

// recordNextSigningKeys ignores keys until the first renewal, because a member with an empty disk has not authenticated sender.
func (c *Core) recordNextSigningKeys(sender *peer, keys *peerv1.NextSigningKeys) {
	metadata := c.disk.metadata
	isOfMember := ids.Controller(keys.GetControllerId()) == sender.id && findController(c.served.Controllers, sender.id) != nil
	if !metadata.Admitted || !isOfMember || keys.EqualVT(c.findNextSigningKeys(sender.id)) {
		return
	}
	isObsolete := func(stored *peerv1.NextSigningKeys) bool {
		return stored.ControllerId == keys.ControllerId || findController(c.served.Controllers, ids.Controller(stored.ControllerId)) == nil
	}
	metadata.NextSigningKeys = append(slices.DeleteFunc(metadata.NextSigningKeys, isObsolete), keys)
	c.markMetadataDirty()
}
