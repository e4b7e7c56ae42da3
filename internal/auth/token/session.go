// Package token signs and verifies everything that outlives one connection:
// session tokens, statements, key sets, passes, time beacons, login proofs, disk
// counters and cluster epochs. It reads no clock and holds no state.
package token

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

const (
	// MaxSessionLifetime is the greatest session TTL that a cluster can have.
	MaxSessionLifetime = 10 * time.Minute
	// MaxSessionSize bounds an encoded session token, in bytes. It has room for
	// the most attributes that an identity can have. A usual token has 600 bytes.
	MaxSessionSize = 24 << 10
	// MaxListedServices bounds the services that a token lists. Any other needs a Grant.
	MaxListedServices = 256
	// MaxGrantedServices bounds the services that a token and the grants of its login list one by one, and whose tickets
	// an ingress prefetches. The grants list the others as ranges.
	MaxGrantedServices = 4096
	// MaxNonceSize bounds the nonce that a token or a TimeStatement repeats.
	MaxNonceSize = 32

	sessionVersion = 2
	// clockSkewAllowance is how far an issuer's cluster time may be ahead of a verifier's.
	clockSkewAllowance = 2 * time.Second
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

// Session is the content of a session token. Times are cluster time. A token
// rounds IssuedAt down to milliseconds, and ExpiresAt to seconds.
type Session struct {
	ClusterID    string
	IdentityID   ids.Identity
	IdentityName string
	// PublicKey is the device key that the token is bound to.
	PublicKey ed25519.PublicKey
	// Index is the log index that authorized the login.
	Index uint64
	// RecordIndex is one from which the key, the attributes and IsStaff have not changed. It is 0 in a token of v0.4.1.
	RecordIndex uint64
	IssuedAt    time.Time
	ExpiresAt   time.Time
	// ServiceIDs is ascending, and holds services that the identity may dial.
	// IssueSession lists the first MaxListedServices.
	ServiceIDs []ids.Service
	Attributes []string
	IsStaff    bool
	// Nonce repeats the login's. With it, IssuedAt and KeySetHash are as current as a TimeStatement.
	Nonce      []byte
	KeySetHash []byte
	// KeyID is set by ParseSession and VerifySession.
	KeyID KeyID
}

// ListsService reports whether the token allows a dial of service without a grant.
func (s *Session) ListsService(service ids.Service) bool {
	_, isListed := slices.BinarySearch(s.ServiceIDs, service)
	return isListed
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
	RecordIndex  uint64 `json:"ridx,string,omitempty"`
	Confirmation struct {
		Key string `json:"kid"`
	} `json:"cnf"`
	IssuedAtMs int64 `json:"iatms"`
	// Services holds the differences between ascending IDs, as varints.
	Services   []byte   `json:"svc,omitempty"`
	Attributes []string `json:"attr,omitempty"`
	IsStaff    bool     `json:"staff,omitempty"`
	Nonce      []byte   `json:"nonce,omitempty"`
	KeySetHash []byte   `json:"ksh,omitempty"`
}

func encodeServiceIDs(services []ids.Service) ([]byte, error) {
	services = services[:min(len(services), MaxListedServices)]
	encoded := make([]byte, 0, 2*len(services))
	var previous ids.Service
	for _, service := range services {
		if service <= previous {
			return nil, fmt.Errorf("service IDs are not ascending: %d follows %d", service, previous)
		}
		encoded = binary.AppendUvarint(encoded, uint64(service-previous))
		previous = service
	}
	return encoded, nil
}

func decodeServiceIDs(encoded []byte) ([]ids.Service, error) {
	var services []ids.Service
	var service uint64
	for len(encoded) > 0 {
		difference, size := binary.Uvarint(encoded)
		if size <= 0 || difference == 0 || difference > math.MaxUint32-service || len(services) == MaxListedServices {
			return nil, fmt.Errorf("svc is invalid at index %d", len(services))
		}
		service += difference
		services = append(services, ids.Service(service))
		encoded = encoded[size:]
	}
	return services, nil
}

// Expiry is checked by CheckExpiry, against cluster time.
var sessionParser = jwt.NewParser(
	jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}),
	jwt.WithoutClaimsValidation(),
	jwt.WithStrictDecoding(),
)

// IssueSession returns session as an EdDSA JWT.
func IssueSession(key SigningKey, session Session) (string, error) {
	if len(session.Nonce) > MaxNonceSize {
		return "", apierror.New(apierror.InvalidArgument, "nonce is too large: size=%d limit=%d", len(session.Nonce), MaxNonceSize)
	}
	services, err := encodeServiceIDs(session.ServiceIDs)
	if err != nil {
		return "", err
	}
	claims := &sessionClaims{
		Issuer:      session.ClusterID,
		Subject:     session.IdentityName,
		IssuedAt:    session.IssuedAt.Unix(),
		ExpiresAt:   session.ExpiresAt.Unix(),
		Version:     sessionVersion,
		IdentityID:  uint32(session.IdentityID),
		Index:       session.Index,
		RecordIndex: session.RecordIndex,
		IssuedAtMs:  session.IssuedAt.UnixMilli(),
		Services:    services,
		Attributes:  session.Attributes,
		IsStaff:     session.IsStaff,
		Nonce:       session.Nonce,
		KeySetHash:  session.KeySetHash,
	}
	encoding := base64.RawURLEncoding
	claims.Confirmation.Key = encoding.EncodeToString(session.PublicKey)
	payload, err := json.Marshal(claims)
	if err != nil {
		return "", err
	}
	// Joining the segments here avoids the library's header map and copies.
	encoded := encoding.AppendEncode(make([]byte, 0, len(payload)*4/3+192), []byte(`{"alg":"EdDSA","kid":"`+key.ID.String()+`","typ":"JWT"}`))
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
	if err != nil || !verifySignature(publicKey, []byte(encoded[:separator]), signature) {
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
	if claims.IssuedAtMs == 0 || claims.ExpiresAt == 0 {
		return Session{}, errors.New("iatms or exp is missing")
	}
	services, err := decodeServiceIDs(claims.Services)
	if err != nil {
		return Session{}, err
	}
	return Session{
		ClusterID:    claims.Issuer,
		IdentityID:   ids.Identity(claims.IdentityID),
		IdentityName: claims.Subject,
		PublicKey:    publicKey,
		Index:        claims.Index,
		RecordIndex:  claims.RecordIndex,
		IssuedAt:     time.UnixMilli(claims.IssuedAtMs),
		ExpiresAt:    time.Unix(claims.ExpiresAt, 0),
		ServiceIDs:   services,
		Attributes:   claims.Attributes,
		IsStaff:      claims.IsStaff,
		Nonce:        claims.Nonce,
		KeySetHash:   claims.KeySetHash,
		KeyID:        keyID,
	}, nil
}

// ComputeMaxLifetime returns the argument of CheckExpiry for a cluster with sessionTTL.
func ComputeMaxLifetime(sessionTTL time.Duration) time.Duration {
	return min(sessionTTL+clockSkewAllowance, MaxSessionLifetime)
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

// CheckSessionTime is CheckExpiry that also refuses a token which is older than maxLifetime, as one can be after session_ttl was lowered.
func CheckSessionTime(issuedAt, expiresAt, now time.Time, maxLifetime time.Duration) error {
	if age := now.Sub(issuedAt); age > maxLifetime && now.Before(expiresAt) {
		return apierror.New(apierror.Unauthenticated, "session token is older than session_ttl allows: age=%s limit=%s", age, maxLifetime)
	}
	return CheckExpiry(expiresAt, now, maxLifetime)
}

// KeyPrefix returns the first 8 bytes of publicKey, big endian, or 0 if it is shorter.
func KeyPrefix(publicKey []byte) uint64 {
	if len(publicKey) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(publicKey)
}
