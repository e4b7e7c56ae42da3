package decision

import (
	"bytes"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/token"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// LoginThroughRouter issues a session for a signed login proof.
func (a *Authority) LoginThroughRouter(state *State, routerID ids.Router, request *wirev1.LoginRequest) (*wirev1.LoginReply, error) {
	identity, err := state.authenticateForLogin(request.Device)
	if err != nil {
		return nil, err
	}
	if err := state.Authorize(&Access{Client: NewParty(&identity), Ingress: routerID}, ""); err != nil {
		return nil, err
	}
	if err := a.verifyBeacon(state, request.Beacon); err != nil {
		return nil, err
	}
	if !token.VerifyLogin(request.Device.PublicKey, a.clusterID, routerID, request.Beacon, request.Signature) {
		return nil, state.NewError(apierror.Unauthenticated, "the login signature of identity %q is invalid", identity.Name)
	}
	reply, err := a.issueSession(state, &identity, request.Device, request.IdToken)
	if err == nil && request.WithView {
		reply.View = state.readView(&identity, nil)
	}
	return reply, err
}

// LoginWithCertificate issues a session to a device whose TLS handshake with
// this controller proved its key.
func (a *Authority) LoginWithCertificate(state *State, device *wirev1.Device, idToken string) (*wirev1.LoginReply, error) {
	identity, err := state.authenticateForLogin(device)
	if err != nil {
		return nil, err
	}
	return a.issueSession(state, &identity, device, idToken)
}

func (s *State) authenticateForLogin(device *wirev1.Device) (store.Identity, error) {
	if err := s.CheckLease(lease.Login); err != nil {
		return store.Identity{}, err
	}
	return s.AuthenticateDevice(device)
}

func (a *Authority) issueSession(state *State, identity *store.Identity, device *wirev1.Device, idToken string) (*wirev1.LoginReply, error) {
	if err := state.Snapshot.CheckStaffLogin(identity, idToken, state.Status.ClusterTime); err != nil {
		return nil, err
	}
	key, err := a.selectSigningKey(state.Snapshot)
	if err != nil {
		return nil, err
	}
	now, limits := state.Status.ClusterTime, state.Limits()
	session := token.Session{
		ClusterID:    a.clusterID,
		IdentityID:   identity.ID,
		IdentityName: identity.Name,
		PublicKey:    device.PublicKey,
		Index:        state.Snapshot.Index(),
		IssuedAt:     now,
		ExpiresAt:    now.Add(limits.TokenLifetime()).Truncate(time.Second),
		KeyID:        key.ID,
	}
	encoded, err := token.IssueSession(key, session)
	if err != nil {
		return nil, err
	}
	a.cacheSession(state, digestSession(identity, encoded), &session)
	return &wirev1.LoginReply{
		Token:            encoded,
		LifetimeMs:       uint32(session.ExpiresAt.Sub(now).Milliseconds()),
		Index:            session.Index,
		LeaseAgeMs:       uint32(state.Status.Age.Milliseconds()),
		LeaseLimitMs:     uint32(limits.LoginLimit().Milliseconds()),
		RenewBeforeMs:    state.Snapshot.Settings().GetRenewBeforeMs(),
		RenewCertificate: pki.IsRenewalDue(time.UnixMilli(device.CertificateExpiryMs), now, state.Snapshot.Settings().GetRenewBeforeMs()),
	}, nil
}

// RenewDevice issues a new certificate for a device's enrolled key.
func (a *Authority) RenewDevice(state *State, device *wirev1.Device) (*wirev1.RenewReply, error) {
	identity, err := state.authenticateForLogin(device)
	if err != nil {
		return nil, err
	}
	return a.issueCertificate(state, pki.Subject{Role: pki.RoleIdentity, ID: uint32(identity.ID), Name: identity.Name, PublicKey: device.PublicKey})
}

// RenewRouter issues a new certificate for a router's enrolled key.
func (a *Authority) RenewRouter(state *State, peer pki.Peer) (*wirev1.RenewReply, error) {
	if err := state.CheckLease(lease.Login); err != nil {
		return nil, err
	}
	router, err := state.AuthenticateRouter(peer)
	if err != nil {
		return nil, err
	}
	return a.issueCertificate(state, pki.Subject{Role: pki.RoleRouter, ID: router.Id, Name: router.Name, PublicKey: router.PublicKey})
}

func (a *Authority) issueCertificate(state *State, subject pki.Subject) (*wirev1.RenewReply, error) {
	credentials := a.credentials.Load()
	committed := state.Snapshot.Controller(ids.Controller(credentials.ID)).GetIssuerChain()
	if len(committed) > 0 && !slices.EqualFunc(committed, credentials.Chain[1:], bytes.Equal) {
		return nil, state.NewError(apierror.NotReady, "controller %q has not adopted the rotated CA yet", credentials.Name)
	}
	chain, err := credentials.Issuer.Issue(subject, state.Status.ClusterTime)
	if err != nil {
		return nil, err
	}
	return &wirev1.RenewReply{Chain: chain, Roots: a.ListRoots(state.Snapshot)}, nil
}

// ListRoots returns the DER root certificates that the cluster trusts.
func (a *Authority) ListRoots(snapshot *store.Snapshot) [][]byte {
	if roots := snapshot.Settings().GetRoots(); len(roots) > 0 {
		return roots
	}
	return a.credentials.Load().Roots
}
