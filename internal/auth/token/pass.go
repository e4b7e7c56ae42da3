package token

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
)

const (
	passKeyInfo = "holdfast pass v1"
	// passContentSize covers the controller and the expiry in milliseconds.
	passContentSize = 4 + 8
	// passMACSize is HMAC-SHA-256 truncated to 128 bits.
	passMACSize = 16
	// PassSize is the size of a sealed pass.
	PassSize = passContentSize + passMACSize
)

// Pass tells an egress that a controller lets one ingress reach one listener.
type Pass struct {
	Controller ids.Controller
	Ingress    ids.Router
	Service    ids.Service
	Binding    ids.Binding
	// ExpiresAt is cluster time, and is rounded down to milliseconds.
	ExpiresAt time.Time
}

// PassKey is shared by one controller and one egress. It is safe for concurrent use.
type PassKey struct{ secret []byte }

// DerivePassKey returns the same key at both ends of an X25519 exchange.
func DerivePassKey(own *ecdh.PrivateKey, peerPublic []byte, clusterID string) (*PassKey, error) {
	peer, err := ecdh.X25519().NewPublicKey(peerPublic)
	if err != nil {
		return nil, fmt.Errorf("parse exchange key: %w", err)
	}
	shared, err := own.ECDH(peer)
	if err != nil {
		return nil, fmt.Errorf("X25519: %w", err)
	}
	secret, err := hkdf.Key(sha256.New, shared, []byte(clusterID), passKeyInfo, sha256.Size)
	if err != nil {
		return nil, fmt.Errorf("HKDF: %w", err)
	}
	return &PassKey{secret}, nil
}

// AppendSealed appends the controller, the expiry and the MAC of pass to buffer.
func (k *PassKey) AppendSealed(buffer []byte, pass Pass) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(pass.Controller))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(pass.ExpiresAt.UnixMilli()))
	return append(buffer, k.computeMAC(buffer[start:], pass.Ingress, pass.Service, pass.Binding)...)
}

// Verify reports whether sealed is a pass for ingress, service and binding. The caller checks its expiry.
func (k *PassKey) Verify(sealed []byte, ingress ids.Router, service ids.Service, binding ids.Binding) bool {
	return len(sealed) == PassSize && hmac.Equal(sealed[passContentSize:], k.computeMAC(sealed[:passContentSize], ingress, service, binding))
}

func (k *PassKey) computeMAC(content []byte, ingress ids.Router, service ids.Service, binding ids.Binding) []byte {
	input := append(make([]byte, 0, sha256.Size), content...)
	input = binary.BigEndian.AppendUint32(input, uint32(ingress))
	input = binary.BigEndian.AppendUint32(input, uint32(service))
	input = binary.BigEndian.AppendUint64(input, uint64(binding))
	mac := hmac.New(sha256.New, k.secret)
	mac.Write(input)
	return mac.Sum(input[:0])[:passMACSize]
}

// ParsePass decodes a sealed pass without verifying it.
func ParsePass(sealed []byte) (controller ids.Controller, expiresAt time.Time, ok bool) {
	if len(sealed) != PassSize {
		return 0, time.Time{}, false
	}
	return ids.Controller(binary.BigEndian.Uint32(sealed)), time.UnixMilli(int64(binary.BigEndian.Uint64(sealed[4:]))), true
}
