package token

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"hash"
	"slices"
	"sync"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// MaxTicketSize bounds a sealed ticket, in bytes.
	MaxTicketSize = 4096

	ticketKeyInfo = "holdfast ticket v1"
	// ticketMACSize is HMAC-SHA-256 truncated to 128 bits.
	ticketMACSize = 16
)

// TicketKey is shared by one controller and one egress. It is safe for concurrent use.
type TicketKey struct {
	// states holds *macState, so that a MAC does not repeat the key schedule.
	states sync.Pool
}

type macState struct {
	mac hash.Hash
	sum [sha256.Size]byte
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
	key := &TicketKey{}
	key.states.New = func() any { return &macState{mac: hmac.New(sha256.New, secret)} }
	return key, nil
}

// Seal returns ticket followed by its MAC.
func (k *TicketKey) Seal(ticket *wirev1.Ticket) []byte { return k.AppendSealed(nil, ticket) }

// AppendSealed appends the result of Seal to buffer. It allocates only if
// buffer lacks capacity.
func (k *TicketKey) AppendSealed(buffer []byte, ticket *wirev1.Ticket) []byte {
	start, size := len(buffer), ticket.SizeVT()
	buffer = slices.Grow(buffer, size+ticketMACSize)[:start+size]
	// Marshaling fails only for required fields, and proto3 has none.
	_, _ = ticket.MarshalToSizedBufferVT(buffer[start:])
	mac := k.computeMAC(buffer[start:])
	return append(buffer, mac[:]...)
}

// Verify reports whether sealed ends with the MAC of its content.
func (k *TicketKey) Verify(sealed []byte) bool {
	if len(sealed) < ticketMACSize || len(sealed) > MaxTicketSize {
		return false
	}
	size := len(sealed) - ticketMACSize
	expected := k.computeMAC(sealed[:size])
	return hmac.Equal(expected[:], sealed[size:])
}

func (k *TicketKey) computeMAC(content []byte) [ticketMACSize]byte {
	state := k.states.Get().(*macState)
	state.mac.Reset()
	state.mac.Write(content)
	mac := [ticketMACSize]byte(state.mac.Sum(state.sum[:0]))
	k.states.Put(state)
	return mac
}

// ParseTicket decodes a sealed ticket without verifying it. The result does not alias sealed.
func ParseTicket(sealed []byte) (*wirev1.Ticket, error) {
	if len(sealed) < ticketMACSize || len(sealed) > MaxTicketSize {
		return nil, fmt.Errorf("ticket size=%d is outside [%d, %d]", len(sealed), ticketMACSize, MaxTicketSize)
	}
	ticket := &wirev1.Ticket{}
	if err := ticket.UnmarshalVT(sealed[:len(sealed)-ticketMACSize]); err != nil {
		return nil, fmt.Errorf("decode ticket: %w", err)
	}
	return ticket, nil
}
