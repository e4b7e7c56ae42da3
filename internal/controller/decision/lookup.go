package decision

import (
	"bytes"

	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// LookupWithSession returns the service view of a device that a router relays.
// It does not wait for request.MinIndex.
func (a *Authority) LookupWithSession(state *State, request *wirev1.LookupRequest) (*wirev1.LookupReply, error) {
	identity, err := state.authenticateForLookup(request)
	if err != nil {
		return nil, err
	}
	if _, err := a.verifySession(state, &identity, request.Token); err != nil {
		return nil, err
	}
	return state.readView(&identity, request.Digest), nil
}

// LookupWithCertificate is LookupWithSession for a device whose TLS handshake
// with this controller proved its key. It ignores request.Token.
func (s *State) LookupWithCertificate(request *wirev1.LookupRequest) (*wirev1.LookupReply, error) {
	identity, err := s.authenticateForLookup(request)
	if err != nil {
		return nil, err
	}
	return s.readView(&identity, request.Digest), nil
}

func (s *State) authenticateForLookup(request *wirev1.LookupRequest) (store.Identity, error) {
	if err := s.CheckLease(lease.LocalRead); err != nil {
		return store.Identity{}, err
	}
	if err := CheckIndex(s.Snapshot, request.MinIndex); err != nil {
		return store.Identity{}, err
	}
	return s.AuthenticateDevice(request.Device)
}

func (s *State) readView(identity *store.Identity, heldDigest []byte) *wirev1.LookupReply {
	encoded, digest := s.Snapshot.View(identity.ID).Encode()
	reply := &wirev1.LookupReply{Index: s.Snapshot.Index(), Digest: digest}
	if !bytes.Equal(heldDigest, digest) {
		reply.View = encoded
	}
	return reply
}
