package secure

import (
	"bytes"
	"cmp"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// textSeparator is in no name or attribute that a controller accepts.
const textSeparator = "\x00"

// Caller is a device whose token and key a listener has verified. It is immutable.
type Caller struct {
	Identity  ids.Identity
	KeyPrefix uint64
	// Index is the log index at which the token was issued.
	Index uint64
	// texts joins the name and the attributes. One string is a third of the objects that the collector would otherwise mark for each caller.
	texts string
	// expiresAtMs is the earlier expiry of the token and the grant, in cluster time.
	expiresAtMs int64
	// signers holds the keys of the token and the grant. Without a grant they are equal.
	signers [2]token.KeyID
}

// Name returns the identity's name.
func (c *Caller) Name() string {
	name, _, _ := strings.Cut(c.texts, textSeparator)
	return name
}

// Attributes returns the token's attributes in a new slice.
func (c *Caller) Attributes() []string { return strings.Split(c.texts, textSeparator)[1:] }

// VisitAttributes calls visit with the index and the name of each of the token's attributes. It does not allocate.
func (c *Caller) VisitAttributes(visit func(index int, attribute string)) {
	_, rest, hasMore := strings.Cut(c.texts, textSeparator)
	for index := 0; hasMore; index++ {
		var attribute string
		attribute, rest, hasMore = strings.Cut(rest, textSeparator)
		visit(index, attribute)
	}
}

// VerifyCaller checks that the sender of hello holds the key of a token that,
// by itself or with a grant, allows a dial of service. Call CheckCaller too.
func (v Verifier) VerifyCaller(hello *Hello, service ids.Service) (*Caller, error) {
	if v.Err != nil {
		return nil, v.Err
	}
	session, err := token.VerifySession(hello.Token, v.ClusterID, v.keys.resolve)
	if err != nil {
		return nil, err
	}
	if !hello.provesKey(session.PublicKey, v.ClusterID) {
		return nil, apierror.New(apierror.Unauthenticated, "the caller does not hold the key of identity=%q", session.IdentityName)
	}
	hello.TokenExpiryMs = session.ExpiresAt.UnixMilli()
	caller := &Caller{
		Identity:    session.IdentityID,
		KeyPrefix:   token.KeyPrefix(session.PublicKey),
		Index:       session.Index,
		texts:       strings.Join(append([]string{session.IdentityName}, session.Attributes...), textSeparator),
		expiresAtMs: session.ExpiresAt.UnixMilli(),
		signers:     [2]token.KeyID{session.KeyID, session.KeyID},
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
			return cmp.Or[error](v.Err, apierror.New(apierror.UnknownKey, "signing key %s is no longer committed", signer))
		}
	}
	if overdue := v.Now.Sub(time.UnixMilli(caller.expiresAtMs)); overdue >= 0 {
		return apierror.New(apierror.Unauthenticated, "the session token or grant of identity=%q expired %s ago", caller.Name(), overdue.Round(time.Millisecond))
	}
	return nil
}
