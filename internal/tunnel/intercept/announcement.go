package intercept

import (
	"bytes"
	"crypto/ed25519"
	"encoding/asn1"
	"net/netip"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
)

// announcementHeader starts a datagram. An Ed25519 signature and the DER announcementBody that it covers follow.
const announcementHeader = "holdfast announcement 1\n"

type announcementBody struct {
	// Sequence is the Unix time in microseconds. It grows with each datagram of one gateway, also across restarts unless the clock goes back.
	Sequence int64
	// Source is the datagram's IPv4 source address, so that a copy is invalid on another subnet.
	Source []byte
	// Chain holds the signer's DER certificates, leaf first.
	Chain [][]byte
	// Lines has the format of the lines of Options.NamesFile.
	Lines []byte
}

// announcementSender is a verified signer and its source address.
type announcementSender struct {
	identityID uint32
	source     netip.Addr
}

func signAnnouncement(credentials *pki.Credentials, source netip.Addr, sequence int64, lines []byte) []byte {
	// Marshal fails only for an unsupported type.
	encoded, _ := asn1.Marshal(announcementBody{sequence, source.AsSlice(), credentials.Chain, lines})
	return slices.Concat([]byte(announcementHeader), token.SignAnnouncement(credentials.Key, credentials.ClusterID, encoded), encoded)
}

// verifyAnnouncement returns false unless an identity of the cluster of credentials has signed datagram for source.
func verifyAnnouncement(credentials *pki.Credentials, source netip.Addr, datagram []byte) (sender announcementSender, body announcementBody, isValid bool) {
	signed, hasHeader := bytes.CutPrefix(datagram, []byte(announcementHeader))
	if !hasHeader || len(signed) < ed25519.SignatureSize {
		return sender, body, false
	}
	signature, encoded := signed[:ed25519.SignatureSize], signed[ed25519.SignatureSize:]
	if _, err := asn1.Unmarshal(encoded, &body); err != nil || !bytes.Equal(body.Source, source.AsSlice()) {
		return sender, body, false
	}
	peer, err := credentials.VerifyChain(body.Chain)
	isValid = err == nil && peer.Role == pki.RoleIdentity && token.VerifyAnnouncement(peer.PublicKey, credentials.ClusterID, encoded, signature)
	return announcementSender{peer.ID, source}, body, isValid
}
