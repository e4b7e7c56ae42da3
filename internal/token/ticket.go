package token

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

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
type TicketKey struct{ secret [sha256.Size]byte }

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
	return &TicketKey{[sha256.Size]byte(secret)}, nil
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

// computeMAC is RFC 2104 on the stack. crypto/hmac either allocates, or keeps a
// state for each key and processor that costs more in cache misses than it saves.
func (k *TicketKey) computeMAC(content []byte) [ticketMACSize]byte {
	const innerPad, outerPad, commonTicketSize = 0x36, 0x5c, 192
	var buffer [sha256.BlockSize + commonTicketSize]byte
	inner := sha256.Sum256(append(k.appendPaddedSecret(buffer[:0], innerPad), content...))
	outer := sha256.Sum256(append(k.appendPaddedSecret(buffer[:0], outerPad), inner[:]...))
	return [ticketMACSize]byte(outer[:])
}

// appendPaddedSecret appends one block: the secret and zeros, each byte XORed with pad.
func (k *TicketKey) appendPaddedSecret(buffer []byte, pad byte) []byte {
	padWord := uint64(pad) * 0x0101010101010101
	for offset := 0; offset < sha256.BlockSize; offset += 8 {
		word := padWord
		if offset < len(k.secret) {
			word ^= binary.LittleEndian.Uint64(k.secret[offset:])
		}
		buffer = binary.LittleEndian.AppendUint64(buffer, word)
	}
	return buffer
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
