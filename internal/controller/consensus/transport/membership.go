package transport

import (
	"cmp"
	"context"
	"time"

	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxProofSize bounds a Hello or a MembershipProof, whose sender may be no member.
const maxProofSize = 1 << 20

// sendKeepalives runs until ctx is done or conn is closed. On LANE_CONTROL it also sends each new MembershipProof.
func (t *Transport) sendKeepalives(ctx context.Context, conn *frameConn, lane peerv1.Lane) {
	var sent *wirev1.MembershipProof
	for ; ctx.Err() == nil && conn.sendKeepalive() == nil; waitForTimeout(ctx, keepaliveInterval) {
		if proof := t.buildMemberProof(); lane == peerv1.Lane_LANE_CONTROL && !proof.EqualVT(sent) {
			sent = proof
			// An error closes the connection.
			_ = conn.sendMessage(proof)
		}
	}
}

// buildMemberProof adds the addresses of the connected peers, because two that have both moved cannot find each other.
func (t *Transport) buildMemberProof() *wirev1.MembershipProof {
	proof, addresses := t.options.BuildProof(), make(map[uint32]string)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, peer := range t.links {
		if peer.inbound[peerv1.Lane_LANE_CONTROL].Load() != nil {
			addresses[uint32(id)] = peer.announcedAddress
		}
	}
	return &wirev1.MembershipProof{ClusterEpoch: proof.ClusterEpoch, Statements: proof.Statements, AnnouncedAddresses: addresses}
}

func (t *Transport) recordRelayedAddresses(addresses map[uint32]string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, peer := range t.links {
		peer.relayedAddress = cmp.Or(addresses[uint32(id)], peer.relayedAddress)
	}
}

// receiveKeepalives reads a dialed connection until it ends, and reports whether the other end accepted it.
func (t *Transport) receiveKeepalives(conn *frameConn) (wasAccepted bool) {
	for {
		isKeepalive, err := t.receiveProof(conn, true)
		if err != nil {
			return wasAccepted
		}
		wasAccepted = wasAccepted || isKeepalive
	}
}

// receiveProof reads one frame of a dialed connection.
func (t *Transport) receiveProof(conn *frameConn, isMember bool) (isKeepalive bool, err error) {
	_ = conn.secured.SetReadDeadline(time.Now().Add(idleTimeout))
	payload, err := conn.readFrame(maxProofSize)
	if err != nil || len(payload) == 0 {
		return err == nil, err
	}
	proof := new(wirev1.MembershipProof)
	if err = proof.UnmarshalVT(payload); err == nil {
		t.options.ObserveProof(proof, isMember)
	}
	if err == nil && isMember {
		t.recordRelayedAddresses(proof.AnnouncedAddresses)
	}
	return false, err
}

// exchangeProofs is for a dialed controller that is no known member. Either end may have missed a change.
func (t *Transport) exchangeProofs(conn *frameConn) {
	if conn.sendMessage(&peerv1.Hello{Lane: peerv1.Lane_LANE_MEMBERSHIP, Address: t.options.AdvertiseAddress, Membership: t.options.BuildProof()}) == nil {
		_, _ = t.receiveProof(conn, false)
	}
}

// sendFinalProof returns once the proof is written, so that the connection may be closed.
func (t *Transport) sendFinalProof(conn *frameConn) error {
	frame, err := AppendMessage(nil, t.options.BuildProof())
	if err == nil {
		_ = conn.secured.SetWriteDeadline(time.Now().Add(idleTimeout))
		_, err = conn.secured.Write(frame)
	}
	return err
}
