package secure

import (
	"bytes"
	"encoding/binary"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// indexSize is the size of the index in Caller.texts.
const indexSize = 8

// Caller is a device whose token and key a listener has verified. It is immutable.
type Caller struct {
	Identity ids.Identity
	// texts holds the token's index, the name of nameSize bytes, and each attribute after its size in two bytes.
	// One string is a third of the objects that the collector would otherwise mark for each caller.
	nameSize  uint32
	texts     string
	KeyPrefix uint64
	// expiresAtMs is the earlier expiry of the token and the grant, in cluster time.
	expiresAtMs   int64
	tokenExpiryMs int64
	// signers holds the keys of the token and the grant. Without a grant they are equal.
	signers [2]token.KeyID
}

// TokenExpiry returns when the caller's token expires, in cluster time.
func (c *Caller) TokenExpiry() time.Time { return time.UnixMilli(c.tokenExpiryMs) }

// Name returns the identity's name.
func (c *Caller) Name() string { return c.texts[indexSize:][:c.nameSize] }

// Index returns the log index at which the token was issued.
func (c *Caller) Index() uint64 { return binary.BigEndian.Uint64([]byte(c.texts[:indexSize])) }

// Attributes returns the token's attributes in a new slice.
func (c *Caller) Attributes() []string {
	var attributes []string
	input := cryptobyte.String(c.texts[indexSize+c.nameSize:])
	for attribute := cryptobyte.String(nil); input.ReadUint16LengthPrefixed(&attribute); {
		attributes = append(attributes, string(attribute))
	}
	return attributes
}

// encodeTexts returns Caller.texts. token.MaxSessionSize keeps each size within two bytes.
func encodeTexts(session *token.Session) string {
	texts := append(binary.BigEndian.AppendUint64(make([]byte, 0, 128), session.Index), session.IdentityName...)
	for _, attribute := range session.Attributes {
		texts = append(binary.BigEndian.AppendUint16(texts, uint16(len(attribute))), attribute...)
	}
	return string(texts)
}

// VerifyCaller checks that the sender of hello holds the key of a token that,
// by itself or with a grant, allows a dial of service. Call CheckCaller too.
func (v Verifier) VerifyCaller(hello *Hello, service ids.Service) (*Caller, error) {
	session, err := token.VerifySession(hello.Token, v.ClusterID, v.keys.resolve)
	if err != nil {
		return nil, err
	}
	if !token.VerifyHandshake(session.PublicKey, v.ClusterID, hello.transcript, hello.proof) {
		return nil, apierror.New(apierror.Unauthenticated, "the caller does not hold the key of identity=%q", session.IdentityName)
	}
	caller := &Caller{
		Identity:      session.IdentityID,
		KeyPrefix:     token.KeyPrefix(session.PublicKey),
		nameSize:      uint32(len(session.IdentityName)),
		texts:         encodeTexts(&session),
		expiresAtMs:   session.ExpiresAt.UnixMilli(),
		tokenExpiryMs: session.ExpiresAt.UnixMilli(),
		signers:       [2]token.KeyID{session.KeyID, session.KeyID},
	}
	if session.ListsService(service) {
		return caller, nil
	}
	errDenied := apierror.New(apierror.PermissionDenied, "identity=%q presented no permission to dial service_id=%d", session.IdentityName, service)
	if len(hello.grant) == 0 {
		return nil, errDenied
	}
	signed, err := token.ParseSigned(hello.grant)
	if err != nil {
		return nil, err
	}
	grant, err := token.VerifyGrantStatement(signed, v.ClusterID, v.keys.resolve)
	if err != nil {
		return nil, err
	}
	isForCaller := grant.IdentityId == uint32(session.IdentityID) && bytes.Equal(grant.PublicKey, session.PublicKey)
	if !isForCaller || !token.GrantsService(grant, service) {
		return nil, errDenied
	}
	caller.expiresAtMs = min(caller.expiresAtMs, grant.ExpiryMs)
	caller.signers[1] = token.GetSignerID(signed)
	return caller, nil
}

// CheckCaller returns an error unless caller may open a stream now. It does no public-key work.
func (v Verifier) CheckCaller(caller *Caller) error {
	for _, signer := range caller.signers {
		if !v.HasKey(signer) {
			return apierror.New(apierror.UnknownKey, "signing key %s is no longer committed", signer)
		}
	}
	if overdue := v.Now.Sub(time.UnixMilli(caller.expiresAtMs)); overdue >= 0 {
		return apierror.New(apierror.Unauthenticated, "the session token or grant of identity=%q expired %s ago", caller.Name(), overdue.Round(time.Millisecond))
	}
	return nil
}
