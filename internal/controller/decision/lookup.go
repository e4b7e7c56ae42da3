package decision

import (
	"bytes"
	"cmp"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// LookUpWithSession returns the service view of a device behind a router. It does not wait for request.MinIndex.
func (a *Authority) LookUpWithSession(state *State, request *wirev1.LookupRequest) (*wirev1.LookupReply, error) {
	identity, err := state.AuthenticateForLookup(request)
	if err == nil {
		_, err = a.verifySession(state, &identity, request.Token)
	}
	if err != nil {
		return nil, err
	}
	if err := state.CheckViewSize(&identity); err != nil {
		return nil, err
	}
	return a.signView(state, identity.ID, state.ReadView(identity.ID, request.Digest)), nil
}

// maxViewSize is the size of the largest reply to a router.
const maxViewSize = 4 << 20

// CheckViewSize returns an error if a router cannot relay the view of identity.
func (s *State) CheckViewSize(identity *store.Identity) error {
	view := s.Snapshot.View(identity.ID)
	if view == nil {
		return nil
	}
	if encoded, _ := view.Encode(); len(encoded) > maxViewSize {
		return s.NewError(apierror.InvalidArgument, "identity %q may dial %d services, whose list has size=%d bytes, above limit=%d: narrow its dial policies",
			identity.Name, len(view.ServiceIDs), len(encoded), maxViewSize)
	}
	return nil
}

// signView adds the statement to reply, unless the controller has no signing key yet.
func (a *Authority) signView(state *State, identity ids.Identity, reply *wirev1.LookupReply) *wirev1.LookupReply {
	if signer, err := a.readSigner(state.Snapshot); err == nil {
		statement := &wirev1.ViewStatement{IdentityId: uint32(identity), Index: reply.Index, Digest: reply.Digest}
		for controller := range state.Snapshot.Controllers() {
			statement.ControllerAddresses = append(statement.ControllerAddresses, controller.Address)
		}
		reply.Statement = token.Encode(token.SignViewStatement(signer.key, a.clusterID, statement))
	}
	return reply
}

// AuthenticateForLookup checks the lease, request.MinIndex and the device.
func (s *State) AuthenticateForLookup(request *wirev1.LookupRequest) (store.Identity, error) {
	identity, err := s.AuthenticateDevice(request.Device)
	return identity, cmp.Or(s.CheckLease(lease.LocalRead), CheckIndex(s.Snapshot, request.MinIndex), err)
}

// ReadView omits the view if heldDigest is its digest.
func (s *State) ReadView(identity ids.Identity, heldDigest []byte) *wirev1.LookupReply {
	encoded, digest := s.Snapshot.View(identity).Encode()
	reply := &wirev1.LookupReply{Index: s.Snapshot.Index(), Digest: digest}
	if !bytes.Equal(heldDigest, digest) {
		reply.View = encoded
	}
	return reply
}
