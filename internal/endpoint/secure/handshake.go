package secure

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
)

const (
	// publicKeySize is that of an uncompressed P-256 point, and of an encapsulated key.
	publicKeySize = 65
	// maxGrantSize bounds an encoded, signed grant.
	maxGrantSize = 512

	helloInfo   = "holdfast hello v1"
	replyInfo   = "holdfast reply v1"
	renewalInfo = "holdfast renewal v1"
)

var handshakeKEM = hpke.DHKEM(ecdh.P256())

func computeSessionID(encapsulated []byte) SessionID {
	digest := sha256.Sum256(encapsulated)
	return SessionID(binary.BigEndian.Uint64(digest[:]))
}

// exporter is either end of an HPKE context.
type exporter interface {
	Export(exporterContext string, length int) ([]byte, error)
}

func exportSecret(context exporter, label string) secret {
	return secret(mustSucceed(context.Export(label, secretSize)))
}

// buildTranscript returns what the device signs. The exported value depends on the
// listener's key and on the encapsulated one, so the proof is valid for this hello alone.
func buildTranscript(context exporter, content []byte) []byte {
	binding := exportSecret(context, "proof")
	digest := sha256.Sum256(content)
	return append(binding[:], digest[:]...)
}

func (s *SessionKeys) deriveForward(reply exporter) {
	ephemeral := exportSecret(reply, "forward")
	s.forward = secret(mustSucceed(hkdf.Extract(sha256.New, ephemeral[:], s.early[:])))
}

// ClientSession is a device's end of its handshake with one listener, under one token.
type ClientSession struct {
	SessionKeys
	// pending is nil once the handshake is complete.
	pending *pendingHandshake
}

type pendingHandshake struct {
	hello []byte
	// replyKey is nil in a renewal.
	replyKey hpke.PrivateKey
	// origin has only Handshake and deviceKey.
	origin RenewalSecret
}

func checkPermissionSize(sessionToken string, grant []byte) error {
	if len(sessionToken) > token.MaxSessionSize || len(grant) > maxGrantSize {
		return apierror.New(apierror.InvalidArgument, "token size=%d limit=%d, grant size=%d limit=%d",
			len(sessionToken), token.MaxSessionSize, len(grant), maxGrantSize)
	}
	return nil
}

// appendPermission appends the last fields of a hello or a renewal.
func appendPermission(buffer []byte, sessionToken string, grant []byte) []byte {
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(len(grant)))
	return append(append(buffer, grant...), sessionToken...)
}

// NewClientSession starts a handshake with the listener that holds listenerKey. grant may be empty.
func NewClientSession(device *pki.Credentials, sessionToken string, grant, listenerKey []byte) (*ClientSession, error) {
	if err := checkPermissionSize(sessionToken, grant); err != nil {
		return nil, err
	}
	publicKey, err := handshakeKEM.NewPublicKey(listenerKey)
	if err != nil {
		return nil, apierror.New(apierror.Rejected, "the listener's handshake key is invalid: %v", err)
	}
	encapsulated, sender, err := hpke.NewSender(publicKey, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(helloInfo))
	if err != nil {
		return nil, fmt.Errorf("start handshake: %w", err)
	}
	replyKey := mustSucceed(handshakeKEM.GenerateKey())
	content := appendPermission(replyKey.PublicKey().Bytes(), sessionToken, append([]byte(renewalRequest), grant...))
	proof := token.SignHandshake(device.Key, device.ClusterID, buildTranscript(sender, content))
	sealed := mustSucceed(sender.Seal(nil, append(proof, content...)))
	keys := SessionKeys{ID: computeSessionID(encapsulated), early: exportSecret(sender, "early")}
	origin := RenewalSecret{Handshake: keys.ID, deviceKey: [ed25519.PublicKeySize]byte(device.PublicKey())}
	return &ClientSession{SessionKeys: keys, pending: &pendingHandshake{slices.Concat(encapsulated, sealed), replyKey, origin}}, nil
}

// Hello returns the first handshake message, or nil once the handshake is complete.
func (s *ClientSession) Hello() []byte {
	if s.pending == nil {
		return nil
	}
	return s.pending.hello
}

// OpenReply is StreamKey.Open for a FormReply of an incomplete handshake. It completes the handshake if and
// only if the segment is authentic. promised is nil unless the listener keeps a secret for the next session.
func (s *ClientSession) OpenReply(w *Workspace, number uint32, envelope *Envelope) (promised *RenewalSecret, isAuthentic bool) {
	candidate, promise := s.SessionKeys, envelope.Handshake
	if replyKey := s.pending.replyKey; replyKey != nil {
		encapsulated := promise[:min(len(promise), publicKeySize)]
		recipient, err := hpke.NewRecipient(encapsulated, replyKey, hpke.HKDFSHA256(), hpke.ExportOnly(), []byte(replyInfo))
		if err != nil {
			return nil, false
		}
		candidate.deriveForward(recipient)
		promise = promise[publicKeySize:]
	} else if len(promise) >= saltSize {
		candidate.saltForward(promise[:saltSize])
		promise = promise[saltSize:]
	}
	if key := candidate.DeriveKey(number); !key.Open(w, FromHost, envelope) {
		return nil, false
	}
	if len(promise) == expirySize {
		promised = new(s.pending.origin.deriveSuccessor(&candidate))
		promised.ExpiryMs = int64(binary.BigEndian.Uint64(promise))
	}
	*s = ClientSession{SessionKeys: candidate}
	return promised, true
}

// ListenerKey is the key that a listener makes at its start and never stores.
// It is safe for concurrent use.
type ListenerKey struct{ private hpke.PrivateKey }

// GenerateListenerKey returns a random key.
func GenerateListenerKey() ListenerKey { return ListenerKey{mustSucceed(handshakeKEM.GenerateKey())} }

// PublicBytes returns the key that a listener's statement holds.
func (k ListenerKey) PublicBytes() []byte { return k.private.PublicKey().Bytes() }

// Hello is a decrypted first handshake message. Nothing in it is verified.
type Hello struct {
	// Keys is enough for SealRefusal, and complete after Complete.
	Keys  SessionKeys
	Token string
	// TokenExpiryMs is set by VerifyCaller.
	TokenExpiryMs int64
	// IsRenewal says that a RenewalSecret has opened the message, and RequestsRenewal that the device asks for its first, or in a renewal for a salt.
	IsRenewal, RequestsRenewal bool

	grant []byte
	// A renewal has no replyKey, proof or transcript.
	replyKey, proof, transcript []byte
	// origin has opened a renewal. Otherwise it has only the deviceKey that provesKey has accepted.
	origin RenewalSecret
}

// parsePermission is the inverse of appendPermission, and reports whether input is well formed.
func (h *Hello) parsePermission(input cryptobyte.String) bool {
	isValid := input.ReadUint16LengthPrefixed((*cryptobyte.String)(&h.grant))
	h.grant, h.RequestsRenewal = bytes.CutPrefix(h.grant, []byte(renewalRequest))
	h.Token = string(input)
	return isValid
}

// provesKey reports whether the holder of deviceKey has signed the hello, or the one that a renewal descends from.
func (h *Hello) provesKey(deviceKey ed25519.PublicKey, clusterID string) bool {
	if !h.IsRenewal && token.VerifyHandshake(deviceKey, clusterID, h.transcript, h.proof) {
		h.origin.deviceKey = [ed25519.PublicKeySize]byte(deviceKey)
		return true
	}
	return h.IsRenewal && h.origin.IsFor(deviceKey)
}

// OpenHello decrypts the handshake message of session.
func (k ListenerKey) OpenHello(session SessionID, message []byte) (*Hello, error) {
	if len(message) < publicKeySize || computeSessionID(message[:publicKeySize]) != session {
		return nil, ErrInvalidSegment
	}
	recipient, err := hpke.NewRecipient(message[:publicKeySize], k.private, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(helloInfo))
	if err != nil {
		return nil, ErrInvalidSegment
	}
	plaintext, err := recipient.Open(nil, message[publicKeySize:])
	if err != nil {
		return nil, ErrInvalidSegment
	}
	hello := &Hello{Keys: SessionKeys{ID: session, early: exportSecret(recipient, "early")}}
	input := cryptobyte.String(plaintext)
	if !input.ReadBytes(&hello.proof, ed25519.SignatureSize) || !input.ReadBytes(&hello.replyKey, publicKeySize) || !hello.parsePermission(input) {
		return nil, ErrInvalidSegment
	}
	hello.transcript = buildTranscript(recipient, plaintext[ed25519.SignatureSize:])
	return hello, nil
}

// Reply is the second handshake message: an encapsulated key, or in a renewal the salt if that was requested, and then what PromiseRenewal adds.
type Reply []byte

// Complete derives the forward secret, and returns the reply.
func (h *Hello) Complete() (*Reply, error) {
	if h.IsRenewal {
		var salt Reply
		if h.RequestsRenewal {
			salt = make(Reply, saltSize, saltSize+expirySize)
			rand.Read(salt)
			h.Keys.saltForward(salt)
		}
		return &salt, nil
	}
	replyKey, err := handshakeKEM.NewPublicKey(h.replyKey)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "the caller's reply key is invalid: %v", err)
	}
	reply, sender, err := hpke.NewSender(replyKey, hpke.HKDFSHA256(), hpke.ExportOnly(), []byte(replyInfo))
	if err != nil {
		return nil, fmt.Errorf("answer handshake: %w", err)
	}
	h.Keys.deriveForward(sender)
	return new(Reply(reply)), nil
}
