// Package wire frames messages on the TLS connections between nodes.
package wire

import (
	"context"
	"net"
	"time"
)

// Protocols are negotiated by ALPN, so one port serves several of them, and a
// later version is offered beside an earlier one.
const (
	ProtocolPeer    = "holdfast-peer/1"
	ProtocolControl = "holdfast-control/1"
	ProtocolLink    = "holdfast-link/1"
	ProtocolEdge    = "holdfast-edge/1"
)

// HandshakeTimeout bounds a TLS handshake.
const HandshakeTimeout = 5 * time.Second

// FrameType says how to decode a frame's payload.
type FrameType uint8

const (
	// FrameMessage holds the protocol's protobuf envelope.
	FrameMessage FrameType = 1
	// FrameSegment holds an 8-byte big-endian channel and a stream segment.
	FrameSegment FrameType = 2
	// FrameRouted holds a source route and a body, on a link.
	FrameRouted FrameType = 3
	// FrameHeartbeat shows that a link works.
	FrameHeartbeat FrameType = 4
)

// MaxSegmentSize bounds a stream segment, header included.
const MaxSegmentSize = 64 << 10

// Network opens TCP connections.
type Network interface {
	Dial(ctx context.Context, address string) (net.Conn, error)
	Listen(address string) (net.Listener, error)
}

// TCP is the real Network. Protocols have their own heartbeats, so TCP
// keepalive is off.
type TCP struct{}

// Dial connects to address.
func (TCP) Dial(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", address)
}

// Listen listens on address.
func (TCP) Listen(address string) (net.Listener, error) {
	return (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", address)
}

// HashCircuit is the term that a circuit adds to a reconciliation digest.
// It is the SplitMix64 finalizer over both inputs, and is not cryptographic.
func HashCircuit(sequence, epoch uint64) uint64 {
	hash := sequence*0x9e3779b97f4a7c15 + epoch
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return hash ^ hash>>31
}
