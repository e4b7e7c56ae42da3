package feed

import (
	"bytes"

	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// routerKeyPrefixSize is too long for the holder of an intermediate CA to find another key with the same prefix.
const routerKeyPrefixSize = 16

// TruncateRouterKey returns FeedRecord.key_prefix for publicKey, or nil if that is absent.
func TruncateRouterKey(publicKey []byte) []byte {
	if len(publicKey) < routerKeyPrefixSize {
		return nil
	}
	return publicKey[:routerKeyPrefixSize]
}

// AllowsDirectLink reports whether peer is an edge router with publicKey. One that an announced loss names counts as absent.
func (r *Replica) AllowsDirectLink(peer ids.Router, publicKey []byte) bool {
	listed := r.records.findRow(newKey(routerKind, uint32(peer))).getKeyPrefix()
	isListed := len(listed) > 0 && bytes.Equal(listed, TruncateRouterKey(publicKey))
	return isListed && !r.pending.records[routerKind].contains(uint32(peer))
}
