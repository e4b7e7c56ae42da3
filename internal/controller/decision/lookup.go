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

// LookUpWithSession returns the service view, or its next page, of a device behind a router. It does not wait for request.MinIndex.
func (a *Authority) LookUpWithSession(state *State, request *wirev1.LookupRequest) (*wirev1.LookupReply, error) {
	identity, err := state.AuthenticateForLookup(request)
	switch {
	case err != nil:
	case len(request.TokenHash) == 0:
		_, err = a.verifySession(state, &identity, request.Token)
	case !a.hasValidSession(state, &identity, request.TokenHash):
		return &wirev1.LookupReply{NeedsToken: true}, nil
	}
	if err != nil {
		return nil, err
	}
	if request.Position != nil {
		return a.signView(state, identity.ID, state.readViewPage(identity.ID, request.Position, maxViewPageSize)), nil
	}
	reply := state.ReadView(identity.ID, request.Digest)
	if len(reply.View) > maxViewSize {
		return nil, state.NewError(apierror.InvalidArgument, "the list of the services of identity %q has size=%d bytes, above limit=%d: upgrade the device, or narrow its dial policies",
			identity.Name, len(reply.View), maxViewSize)
	}
	return a.signView(state, identity.ID, reply), nil
}

const (
	// maxViewSize is the size of the largest reply to a router. It bounds the view of a device of v0.4.1, which asks for no pages.
	maxViewSize = 4 << 20
	// maxViewPageSize lets a page cross a link of 200 kbit/s within a device's request timeout.
	maxViewPageSize = 256 << 10
	// maxLoginViewSize keeps a login's reply small. A device looks up the rest of a larger view when it needs it.
	maxLoginViewSize = 32 << 10
)

// readLoginView returns nil if request asks for no view, or for a whole one that is too large.
func (a *Authority) readLoginView(state *State, identity ids.Identity, request *wirev1.LoginRequest) *wirev1.LookupReply {
	if !request.WithView {
		return nil
	}
	if request.AcceptsViewPage {
		return a.signView(state, identity, state.readViewPage(identity, nil, maxLoginViewSize))
	}
	if reply := state.ReadView(identity, nil); len(reply.View) <= maxLoginViewSize {
		return a.signView(state, identity, reply)
	}
	return nil
}

func (s *State) readViewPage(identity ids.Identity, held *wirev1.ViewPosition, maxSize int) *wirev1.LookupReply {
	encoded, _ := s.Snapshot.ReadViewPage(identity, held, maxSize).MarshalVT() // The generated encoder has no failure case.
	return &wirev1.LookupReply{Index: s.Snapshot.Index(), Page: encoded}
}

// signView adds the statement to reply, unless the controller has no signing key yet.
func (a *Authority) signView(state *State, identity ids.Identity, reply *wirev1.LookupReply) *wirev1.LookupReply {
	if signer, err := a.readSigner(state.Snapshot); err == nil {
		statement := &wirev1.ViewStatement{IdentityId: uint32(identity), Index: reply.Index, Digest: reply.Digest}
		if len(reply.Page) > 0 {
			statement.PageDigest = token.HashView(reply.Page)
		}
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
