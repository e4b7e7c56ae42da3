// Package token signs and verifies everything that outlives one connection:
// session tokens, time beacons, login proofs, tickets, disk counters and
// cluster epochs. It reads no clock and holds no state.
package token

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

const (
	// MaxSessionLifetime is the greatest session TTL that a cluster can have.
	MaxSessionLifetime = 10 * time.Minute
	// MaxSessionSize bounds an encoded session token, in bytes.
	MaxSessionSize = 2048

	sessionVersion = 1
)

// KeyID names one of a controller's signing keys.
type KeyID struct {
	Controller ids.Controller
	Key        uint32
}

// String returns the "kid" of the JWT header and of the JWKS.
func (k KeyID) String() string {
	return strconv.FormatUint(uint64(k.Controller), 10) + "." + strconv.FormatUint(uint64(k.Key), 10)
}

func parseKeyID(text string) (KeyID, error) {
	controllerText, keyText, _ := strings.Cut(text, ".")
	controller, controllerError := strconv.ParseUint(controllerText, 10, 32)
	key, keyError := strconv.ParseUint(keyText, 10, 32)
	if controllerError != nil || keyError != nil {
		return KeyID{}, errors.New("kid is not CONTROLLER.KEY")
	}
	return KeyID{Controller: ids.Controller(controller), Key: uint32(key)}, nil
}

// SigningKey signs session tokens and beacons. Its public half must be
// committed before it is used.
type SigningKey struct {
	ID      KeyID
	Private ed25519.PrivateKey
}

// KeyResolver returns the committed public key with the given ID, or nil.
type KeyResolver func(KeyID) ed25519.PublicKey

// Session is the content of a session token. Times are cluster time, and a
// token rounds them down to seconds.
type Session struct {
	ClusterID    string
	IdentityID   ids.Identity
	IdentityName string
	// PublicKey is the device key that the token is bound to.
	PublicKey ed25519.PublicKey
	// Index is the log index that authorized the login.
	Index     uint64
	IssuedAt  time.Time
	ExpiresAt time.Time
	// KeyID is set by ParseSession and VerifySession.
	KeyID KeyID
}

// sessionClaims holds times as Unix seconds.
type sessionClaims struct {
	// Claims stays nil: the parser requires the interface, and does not validate.
	jwt.Claims `json:"-"`
	Issuer     string `json:"iss"`
	Subject    string `json:"sub"`
	IssuedAt   int64  `json:"iat"`
	ExpiresAt  int64  `json:"exp"`
	Version    int    `json:"ver"`
	IdentityID uint32 `json:"iid"`
	// Index is a string because it exceeds 2^53 in late cluster epochs.
	Index        uint64 `json:"idx,string"`
	Confirmation struct {
		Key string `json:"kid"`
	} `json:"cnf"`
}

// Expiry is checked by CheckExpiry, against cluster time.
var sessionParser = jwt.NewParser(
	jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}),
	jwt.WithoutClaimsValidation(),
	jwt.WithStrictDecoding(),
)

// IssueSession returns session as an EdDSA JWT.
func IssueSession(key SigningKey, session Session) (string, error) {
	claims := &sessionClaims{
		Issuer:     session.ClusterID,
		Subject:    session.IdentityName,
		IssuedAt:   session.IssuedAt.Unix(),
		ExpiresAt:  session.ExpiresAt.Unix(),
		Version:    sessionVersion,
		IdentityID: uint32(session.IdentityID),
		Index:      session.Index,
	}
	encoding := base64.RawURLEncoding
	claims.Confirmation.Key = encoding.EncodeToString(session.PublicKey)
	payload, err := json.Marshal(claims)
	if err != nil {
		return "", err
	}
	// Joining the segments here avoids the library's header map and copies.
	encoded := encoding.AppendEncode(make([]byte, 0, 512), []byte(`{"alg":"EdDSA","kid":"`+key.ID.String()+`","typ":"JWT"}`))
	encoded = encoding.AppendEncode(append(encoded, '.'), payload)
	return string(encoding.AppendEncode(append(encoded, '.'), ed25519.Sign(key.Private, encoded))), nil
}

// ParseSession decodes a token without verifying it.
func ParseSession(encoded string) (Session, error) {
	if len(encoded) > MaxSessionSize {
		return Session{}, apierror.New(apierror.Unauthenticated, "session token is too large: size=%d limit=%d", len(encoded), MaxSessionSize)
	}
	var claims sessionClaims
	parsed, _, err := sessionParser.ParseUnverified(encoded, &claims)
	if err != nil {
		return Session{}, apierror.New(apierror.Unauthenticated, "session token is malformed")
	}
	session, err := decodeSession(parsed, &claims)
	if err != nil {
		return Session{}, apierror.New(apierror.Unauthenticated, "session token is malformed: %v", err)
	}
	return session, nil
}

// VerifySession checks a token's signature and cluster. The caller must also
// call CheckExpiry and compare PublicKey with the key that the bearer proved.
// The error is UNKNOWN_KEY if resolveKey returns nil, else UNAUTHENTICATED.
func VerifySession(encoded, clusterID string, resolveKey KeyResolver) (Session, error) {
	session, err := ParseSession(encoded)
	if err != nil {
		return Session{}, err
	}
	if session.ClusterID != clusterID {
		return Session{}, apierror.New(apierror.Unauthenticated, "session token belongs to another cluster")
	}
	publicKey := resolveKey(session.KeyID)
	if publicKey == nil {
		return Session{}, apierror.New(apierror.UnknownKey, "signing key %s is not committed", session.KeyID)
	}
	separator := strings.LastIndexByte(encoded, '.')
	signature, err := sessionParser.DecodeSegment(encoded[separator+1:])
	if err != nil || jwt.SigningMethodEdDSA.Verify(encoded[:separator], signature, publicKey) != nil {
		return Session{}, apierror.New(apierror.Unauthenticated, "session token has an invalid signature")
	}
	return session, nil
}

func decodeSession(parsed *jwt.Token, claims *sessionClaims) (Session, error) {
	if parsed.Method != jwt.SigningMethodEdDSA {
		return Session{}, errors.New("alg is not EdDSA")
	}
	if claims.Version != sessionVersion {
		return Session{}, fmt.Errorf("ver=%d, expected %d", claims.Version, sessionVersion)
	}
	keyText, _ := parsed.Header["kid"].(string)
	keyID, err := parseKeyID(keyText)
	if err != nil {
		return Session{}, err
	}
	publicKey, err := base64.RawURLEncoding.DecodeString(claims.Confirmation.Key)
	if err != nil || len(publicKey) != ed25519.PublicKeySize {
		return Session{}, errors.New("cnf.kid is not an Ed25519 key")
	}
	if claims.IssuedAt == 0 || claims.ExpiresAt == 0 {
		return Session{}, errors.New("iat or exp is missing")
	}
	return Session{
		ClusterID:    claims.Issuer,
		IdentityID:   ids.Identity(claims.IdentityID),
		IdentityName: claims.Subject,
		PublicKey:    publicKey,
		Index:        claims.Index,
		IssuedAt:     time.Unix(claims.IssuedAt, 0),
		ExpiresAt:    time.Unix(claims.ExpiresAt, 0),
		KeyID:        keyID,
	}, nil
}

// CheckExpiry returns UNAUTHENTICATED if expiresAt is not after now, or is more
// than maxLifetime ahead of it. All times are cluster time.
func CheckExpiry(expiresAt, now time.Time, maxLifetime time.Duration) error {
	switch remaining := expiresAt.Sub(now); {
	case remaining <= 0:
		return apierror.New(apierror.Unauthenticated, "session token expired %s ago", remaining.Abs())
	case remaining > maxLifetime:
		return apierror.New(apierror.Unauthenticated, "session token expires too late: remaining=%s limit=%s", remaining, maxLifetime)
	}
	return nil
}

// KeyPrefix returns the first 8 bytes of publicKey, big endian, or 0 if it is shorter.
func KeyPrefix(publicKey []byte) uint64 {
	if len(publicKey) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(publicKey)
}
