package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/container/fairtable"
	"github.com/wirrin-logistics/holdfast/internal/wire/netdial"
)

const (
	// A connection has stalled if it closes after minStallSilence without input, or after minStallTimeoutCount consecutive
	// retransmission timeouts. The silence is above the idle interval of a link, and below protocol.CloseTimeout.
	minStallSilence      = 4 * time.Second
	minStallTimeoutCount = 2
	// outageWindow is how long after a stall a failed connect attributes that stall to an outage.
	outageWindow = 10 * time.Second
	// stallLifetime is how long after a stall the new connections to its address have small segments.
	stallLifetime = time.Hour
	maxStallCount = 4096
)

// SegmentSizer gives connections full-size TCP segments, except to an address whose path may drop large packets without an ICMP error.
// On such a path a connection stalls, and yet the next connect succeeds. Detection costs one connection, so it suits only
// a caller that has heartbeats and reconnects. journal/blocked-handshakes.md has the alternatives. It is safe for concurrent use.
type SegmentSizer struct {
	// mutex is a leaf.
	mutex sync.Mutex
	// stalls holds when a full-size connection to each address last stalled.
	stalls *fairtable.Table[struct{}, string, time.Time]
}

// NewSegmentSizer returns a SegmentSizer that knows of no stall.
func NewSegmentSizer() *SegmentSizer {
	return &SegmentSizer{stalls: fairtable.New[struct{}, string, time.Time](maxStallCount)}
}

// WrapDialer returns network with the segment sizes that s selects. Its connections must go to StartTLS.
func (s *SegmentSizer) WrapDialer(network Dialer) Dialer { return sizedDialer{s, network} }

func (s *SegmentSizer) hasStalled(address string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stalledAt, exists := s.stalls.Get(address)
	return exists && time.Since(stalledAt) < stallLifetime
}

func (s *SegmentSizer) recordStall(address string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stalls.Add(struct{}{}, address, time.Now())
}

// recordFailedConnect forgets a recent stall, since the path carries no small packet either.
func (s *SegmentSizer) recordFailedConnect(address string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stalledAt, exists := s.stalls.Get(address); exists && time.Since(stalledAt) < outageWindow {
		s.stalls.Remove(address)
	}
}

type sizedDialer struct {
	sizer   *SegmentSizer
	network Dialer
}

func (d sizedDialer) Dial(ctx context.Context, address string) (net.Conn, error) {
	if d.sizer.hasStalled(address) {
		conn, err := d.network.Dial(ctx, address)
		if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
			d.sizer.recordFailedConnect(address)
		}
		return conn, err
	}
	conn, err := d.network.Dial(netdial.WithFullSegments(ctx), address)
	if err != nil {
		return nil, err
	}
	return observedConn{conn, func() {
		if isStalled(conn) {
			d.sizer.recordStall(address)
		}
	}}, nil
}

// observedConn carries a callback to StartTLS, which unwraps it.
type observedConn struct {
	net.Conn
	beforeClose func()
}
