package decision

import (
	"bytes"
	"cmp"

	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Lookup returns the service view of a device. It does not wait for request.MinIndex. needsSession is
// false for a device whose TLS handshake with this controller proved its key.
func (a *Authority) Lookup(state *State, request *wirev1.LookupRequest, needsSession bool) (*wirev1.LookupReply, error) {
	identity, err := state.AuthenticateForLookup(request)
	if err == nil && needsSession {
		_, err = a.verifySession(state, &identity, request.Token)
	}
	if err != nil {
		return nil, err
	}
	return state.readView(&identity, request.Digest), nil
}

// AuthenticateForLookup checks the lease, request.MinIndex and the device.
func (s *State) AuthenticateForLookup(request *wirev1.LookupRequest) (store.Identity, error) {
	identity, err := s.AuthenticateDevice(request.Device)
	return identity, cmp.Or(s.CheckLease(lease.LocalRead), CheckIndex(s.Snapshot, request.MinIndex), err)
}

func (s *State) readView(identity *store.Identity, heldDigest []byte) *wirev1.LookupReply {
	encoded, digest := s.Snapshot.View(identity.ID).Encode()
	reply := &wirev1.LookupReply{Index: s.Snapshot.Index(), Digest: digest}
	if !bytes.Equal(heldDigest, digest) {
		reply.View = encoded
	}
	return reply
}
