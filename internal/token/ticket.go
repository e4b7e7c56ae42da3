package token

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"slices"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// MaxTicketSize bounds a sealed ticket, in bytes.
	MaxTicketSize = 4096

	ticketKeyInfo       = "holdfast ticket v1"
	ticketSignatureSize = ed25519.SignatureSize
)

// TicketKey is shared by one controller and one egress. It is safe for concurrent use.
type TicketKey struct {
	private ed25519.PrivateKey
}

// DeriveTicketKey returns the same key at both ends of an X25519 exchange.
func DeriveTicketKey(own *ecdh.PrivateKey, peerPublic []byte, clusterID string) (*TicketKey, error) {
	peer, err := ecdh.X25519().NewPublicKey(peerPublic)
	if err != nil {
		return nil, fmt.Errorf("parse exchange key: %w", err)
	}
	shared, err := own.ECDH(peer)
	if err != nil {
		return nil, fmt.Errorf("X25519: %w", err)
	}
	secret, err := hkdf.Key(sha256.New, shared, []byte(clusterID), ticketKeyInfo, sha256.Size)
	if err != nil {
		return nil, fmt.Errorf("HKDF: %w", err)
	}
	return &TicketKey{private: ed25519.NewKeyFromSeed(secret)}, nil
}

// Seal returns ticket followed by its signature.
func (k *TicketKey) Seal(ticket *wirev1.Ticket) []byte { return k.AppendSealed(nil, ticket) }

// AppendSealed appends the result of Seal to buffer. It allocates only if
// buffer lacks capacity.
func (k *TicketKey) AppendSealed(buffer []byte, ticket *wirev1.Ticket) []byte {
	start, size := len(buffer), ticket.SizeVT()
	buffer = slices.Grow(buffer, size+ticketSignatureSize)[:start+size]
	// Marshaling fails only for required fields, and proto3 has none.
	_, _ = ticket.MarshalToSizedBufferVT(buffer[start:])
	return append(buffer, ed25519.Sign(k.private, buffer[start:])...)
}

// Verify reports whether sealed ends with the signature of its content.
func (k *TicketKey) Verify(sealed []byte) bool {
	if len(sealed) < ticketSignatureSize || len(sealed) > MaxTicketSize {
		return false
	}
	size := len(sealed) - ticketSignatureSize
	return ed25519.Verify(ed25519.PublicKey(k.private[ed25519.SeedSize:]), sealed[:size], sealed[size:])
}

// ParseTicket decodes a sealed ticket without verifying it. The result does not alias sealed.
func ParseTicket(sealed []byte) (*wirev1.Ticket, error) {
	if len(sealed) < ticketSignatureSize || len(sealed) > MaxTicketSize {
		return nil, fmt.Errorf("ticket size=%d is outside [%d, %d]", len(sealed), ticketSignatureSize, MaxTicketSize)
	}
	ticket := &wirev1.Ticket{}
	if err := ticket.UnmarshalVT(sealed[:len(sealed)-ticketSignatureSize]); err != nil {
		return nil, fmt.Errorf("decode ticket: %w", err)
	}
	return ticket, nil
}
