package decision

import (
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A router of v0.4.1 has no feed, and opens circuits by a confirmation of each session.

// NewConfirmation requires that state allows the session of id, which expires at sessionExpiryMs or is not in question if that is 0.
func (a *Authority) NewConfirmation(state *State, id ids.Identity, sessionExpiryMs int64) *wirev1.Confirmation {
	identity, _ := state.Snapshot.Identity(id)
	view := state.Snapshot.View(id)
	return &wirev1.Confirmation{
		SessionExpiryMs:    sessionExpiryMs,
		ExpiryMs:           state.ServeDeadlineMs(),
		ServiceIds:         view.ServiceIDs[:min(len(view.ServiceIDs), token.MaxGrantedServices)],
		ServiceNameHashes:  view.NameHashes[:min(len(view.NameHashes), token.MaxGrantedServices)],
		IsComplete:         len(view.ServiceIDs) <= token.MaxGrantedServices,
		IdentityNameHash:   protocol.HashName(identity.Name),
		RequiresSession:    identity.Staff != nil,
		AttributeStatement: a.signAttributes(state, id),
	}
}

// ConfirmSession decides whether ingress may open circuits for a device from its cache.
func (a *Authority) ConfirmSession(state *State, ingress ids.Router, check *wirev1.SessionCheck) (*wirev1.Confirmation, error) {
	identity, err := state.AuthorizeDevice(lease.Dial, check.GetDevice(), ingress)
	if err != nil {
		return nil, err
	}
	var session cachedSession
	if check.Token != "" {
		if session, err = a.verifySession(state, &identity, check.Token); err != nil {
			return nil, err
		}
	}
	return a.NewConfirmation(state, identity.ID, session.expiryMs()), nil
}
