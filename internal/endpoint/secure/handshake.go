package secure

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hpke"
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

	helloInfo = "holdfast hello v1"
	replyInfo = "holdfast reply v1"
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
	// hello and replyKey are nil once the handshake is complete.
	hello    []byte
	replyKey hpke.PrivateKey
}

// NewClientSession starts a handshake with the listener that holds listenerKey. grant may be empty.
func NewClientSession(device *pki.Credentials, sessionToken string, grant, listenerKey []byte) (*ClientSession, error) {
	if len(sessionToken) > token.MaxSessionSize || len(grant) > maxGrantSize {
		return nil, apierror.New(apierror.InvalidArgument, "token size=%d limit=%d, grant size=%d limit=%d",
			len(sessionToken), token.MaxSessionSize, len(grant), maxGrantSize)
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
	content := binary.BigEndian.AppendUint16(replyKey.PublicKey().Bytes(), uint16(len(grant)))
	content = append(append(content, grant...), sessionToken...)
	proof := token.SignHandshake(device.Key, device.ClusterID, buildTranscript(sender, content))
	sealed := mustSucceed(sender.Seal(nil, append(proof, content...)))
	keys := SessionKeys{ID: computeSessionID(encapsulated), early: exportSecret(sender, "early")}
	return &ClientSession{SessionKeys: keys, hello: slices.Concat(encapsulated, sealed), replyKey: replyKey}, nil
}

// Hello returns the first handshake message, or nil once the handshake is complete.
func (s *ClientSession) Hello() []byte { return s.hello }

// OpenReply is StreamKey.Open for a FormReply of an incomplete handshake. It
// completes the handshake if and only if the segment is authentic.
func (s *ClientSession) OpenReply(w *Workspace, number uint32, envelope *Envelope) bool {
	recipient, err := hpke.NewRecipient(envelope.Handshake, s.replyKey, hpke.HKDFSHA256(), hpke.ExportOnly(), []byte(replyInfo))
	if err != nil {
		return false
	}
	candidate := s.SessionKeys
	candidate.deriveForward(recipient)
	if key := candidate.DeriveKey(number); !key.Open(w, FromHost, envelope) {
		return false
	}
	*s = ClientSession{SessionKeys: candidate}
	return true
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

	grant      []byte
	replyKey   []byte
	proof      []byte
	transcript []byte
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
	isValid := input.ReadBytes(&hello.proof, ed25519.SignatureSize) &&
		input.ReadBytes(&hello.replyKey, publicKeySize) &&
		input.ReadUint16LengthPrefixed((*cryptobyte.String)(&hello.grant))
	if !isValid {
		return nil, ErrInvalidSegment
	}
	hello.Token = string(input)
	hello.transcript = buildTranscript(recipient, plaintext[ed25519.SignatureSize:])
	return hello, nil
}

// Reply is the second handshake message.
type Reply [publicKeySize]byte

// Complete derives the forward secret, and returns the reply.
func (h *Hello) Complete() (*Reply, error) {
	replyKey, err := handshakeKEM.NewPublicKey(h.replyKey)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "the caller's reply key is invalid: %v", err)
	}
	reply, sender, err := hpke.NewSender(replyKey, hpke.HKDFSHA256(), hpke.ExportOnly(), []byte(replyInfo))
	if err != nil {
		return nil, fmt.Errorf("answer handshake: %w", err)
	}
	h.Keys.deriveForward(sender)
	return (*Reply)(reply), nil
}
