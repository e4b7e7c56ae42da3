package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

// snapshotIdleTimeout bounds each read and write of a snapshot transfer.
const snapshotIdleTimeout = 5 * time.Second

// dialTLS leaves a revoked issuer to authenticate, which admits its controller only while it is a member of Raft. Its removal may need its vote.
func (t *Transport) dialTLS(ctx context.Context, address string) (*tls.Conn, error) {
	credentials := *t.credentials.Load()
	credentials.RevokedIssuers = nil
	config := credentials.ClientTLS(protocol.Peer, pki.RoleController)
	secured, _, err := transport.DialTimedTLS(ctx, t.options.Network, address, config, dialTimeout)
	return secured, err
}

// dial connects to expected at address and sends hello.
func (t *Transport) dial(expected *link, address string, hello *peerv1.Hello) (*frameConn, *tls.Conn, error) {
	secured, err := t.dialTLS(expected.ctx, address)
	if err != nil {
		return nil, nil, err
	}
	conn := &frameConn{secured: secured}
	actual, err := t.authenticate(secured)
	if errors.Is(err, errNotMember) {
		t.exchangeProofs(conn)
	}
	if err == nil && actual != expected {
		err = fmt.Errorf("address=%s belongs to controller_id=%d, expected %d", address, actual.info.Id, expected.info.Id)
	}
	if err == nil {
		hello.Address = t.options.AdvertiseAddress
		err = conn.sendMessage(hello)
	}
	if err != nil {
		conn.close()
		return nil, nil, err
	}
	return conn, secured, nil
}

func (t *Transport) recordAddress(peer *link, address string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer.announcedAddress = address
}

// selectAddress alternates between the announced, the committed and the relayed address, since any can be outdated.
func (t *Transport) selectAddress(peer *link, failureCount int) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var addresses []string
	for _, address := range []string{peer.announcedAddress, peer.info.Address, peer.relayedAddress} {
		if address != "" && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	if len(addresses) == 0 {
		return ""
	}
	return addresses[failureCount%len(addresses)]
}

func waitForTimeout(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

func (t *Transport) maintainLane(peer *link, lane peerv1.Lane) {
	for failureCount := 0; peer.ctx.Err() == nil; waitForTimeout(peer.ctx, redialDelay) {
		address := t.selectAddress(peer, failureCount)
		if address == "" {
			continue
		}
		hello := &peerv1.Hello{Lane: lane}
		if lane == peerv1.Lane_LANE_CONTROL {
			hello.Membership = t.options.BuildProof()
		}
		conn, _, err := t.dial(peer, address, hello)
		if err != nil {
			if failureCount++; failureCount == 10 && lane == peerv1.Lane_LANE_CONTROL {
				t.options.Logger.Warn("controller is unreachable", "peer", peer.info.Name, "error", err)
			}
			continue
		}
		failureCount = 0
		stop := context.AfterFunc(peer.ctx, conn.close)
		peer.outbound[lane].Store(conn)
		wasAccepted := t.receiveKeepalives(conn)
		peer.outbound[lane].Store(nil)
		conn.close()
		stop()
		// A peer that refuses this controller would otherwise pay for ten handshakes a second.
		if !wasAccepted {
			waitForTimeout(peer.ctx, keepaliveInterval)
		}
	}
}

// discoverPeer finds the controller at address, so that a member with an empty
// disk is not limited to the peers that know where it is.
func (t *Transport) discoverPeer(address string) {
	for ; t.ctx.Err() == nil && t.isJoining() && address != t.options.AdvertiseAddress; waitForTimeout(t.ctx, keepaliveInterval) {
		secured, err := t.dialTLS(t.ctx, address)
		if err != nil {
			continue
		}
		peer, err := t.authenticate(secured)
		_ = secured.NetConn().Close()
		if err == nil {
			t.recordAddress(peer, address)
			return
		}
	}
}

func (t *Transport) isJoining() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.joining
}

// FetchSnapshot passes the snapshot file of a peer to consume, which verifies that it is complete.
func (t *Transport) FetchSnapshot(source ids.Controller, epochTag uint64, consume func(io.Reader) error) error {
	peer := t.findLink(source)
	if peer == nil {
		return fmt.Errorf("controller_id=%d is not a peer", source)
	}
	hello := &peerv1.Hello{Lane: peerv1.Lane_LANE_SNAPSHOT, EpochTag: epochTag}
	conn, secured, err := t.dial(peer, t.selectAddress(peer, 0), hello)
	if err != nil {
		conn, secured, err = t.dial(peer, t.selectAddress(peer, 1), hello)
	}
	if err != nil {
		return err
	}
	defer conn.close()
	defer context.AfterFunc(peer.ctx, conn.close)()
	return consume(deadlineConn{secured})
}

// deadlineConn fails an operation that makes no progress for snapshotIdleTimeout.
type deadlineConn struct{ conn *tls.Conn }

func (c deadlineConn) Read(buffer []byte) (int, error) {
	_ = c.conn.SetReadDeadline(time.Now().Add(snapshotIdleTimeout))
	return c.conn.Read(buffer)
}

func (c deadlineConn) Write(content []byte) (int, error) {
	_ = c.conn.SetWriteDeadline(time.Now().Add(snapshotIdleTimeout))
	return c.conn.Write(content)
}
