package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

// HandleConn serves an accepted connection until it ends, and closes it.
func (t *Transport) HandleConn(secured *tls.Conn) {
	conn := &frameConn{secured: secured}
	defer conn.close()
	if err := t.serveConn(secured, conn); err != nil {
		t.options.Logger.Debug("peer connection ended", "remote_address", secured.RemoteAddr(), "error", err)
	}
}

func (t *Transport) serveConn(secured *tls.Conn, conn *frameConn) error {
	peer, refusal := t.authenticate(secured)
	if refusal != nil && !errors.Is(refusal, errNotMember) {
		return refusal
	}
	_ = secured.SetReadDeadline(time.Now().Add(idleTimeout))
	payload, err := conn.readFrame(maxProofSize)
	if err != nil {
		return err
	}
	_ = secured.SetReadDeadline(time.Time{})
	hello := new(peerv1.Hello)
	if err := hello.UnmarshalVT(payload); err != nil {
		return err
	}
	if hello.Membership != nil {
		t.options.ObserveProof(hello.Membership, refusal == nil && peer.ctx.Err() == nil)
	}
	if refusal != nil {
		t.observeRefusedEpoch(hello.Membership.GetClusterEpoch())
	}
	if refusal != nil || hello.Lane == peerv1.Lane_LANE_MEMBERSHIP {
		return errors.Join(refusal, t.sendFinalProof(conn))
	}
	ctx, cancel := context.WithCancel(peer.ctx)
	defer cancel()
	if err := ctx.Err(); err != nil {
		return err
	}
	context.AfterFunc(ctx, conn.close)
	t.recordAddress(peer, hello.Address)
	switch hello.Lane {
	case peerv1.Lane_LANE_SNAPSHOT:
		return t.sendSnapshot(secured, hello.EpochTag)
	case peerv1.Lane_LANE_CONTROL, peerv1.Lane_LANE_LOG:
	default:
		return fmt.Errorf("unknown lane=%d", hello.Lane)
	}

	if replaced := peer.inbound[hello.Lane].Swap(conn); replaced != nil {
		replaced.close()
	}
	go t.sendKeepalives(ctx, conn, hello.Lane)
	id := ids.Controller(peer.info.Id)
	err = t.receiveMessages(id, conn)
	if peer.inbound[hello.Lane].CompareAndSwap(conn, nil) && hello.Lane == peerv1.Lane_LANE_CONTROL {
		t.options.Disconnected(id)
	}
	return err
}

func (t *Transport) receiveMessages(sender ids.Controller, conn *frameConn) error {
	for {
		payload, err := conn.readFrame(maxFrameSize)
		if err != nil {
			return err
		}
		message := core.Message{Peer: sender, Body: new(peerv1.Message)}
		if err := message.Body.UnmarshalVT(payload); err != nil {
			return err
		}
		if err := t.checkRevision(sender, message.Body.GetStatus()); err != nil {
			return err
		}
		t.observePeerData(message.Body.GetStatus())
		if encoded := message.Body.GetRaft(); encoded != nil {
			message.Raft, message.Body.Body = new(raftpb.Message), nil
			if err := proto.Unmarshal(encoded, message.Raft); err != nil {
				return err
			}
		}
		t.options.Receive(message)
	}
}

// checkRevision refuses the Status of an unsupported release. The core accepts no request or vote of a peer before its Status.
func (t *Transport) checkRevision(sender ids.Controller, status *peerv1.Status) error {
	if status == nil || status.MaxRevision >= t.options.MinRevision {
		return nil
	}
	err := fmt.Errorf("max_revision=%d, expected at least %d", status.MaxRevision, t.options.MinRevision)
	t.olderPeerWarning.Do(func() {
		t.options.Logger.Error("refused a controller older than v0.4.1: stop it, upgrade it, and see `holdfast controller convert --help`",
			"peer_id", sender, "error", err)
	})
	return err
}

func (t *Transport) sendSnapshot(secured *tls.Conn, epochTag uint64) error {
	file, err := t.options.OpenSnapshot(epochTag)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := io.Copy(deadlineConn{secured}, file); err != nil {
		return err
	}
	return secured.Close()
}
