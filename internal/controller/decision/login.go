package decision

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// LoginThroughRouter issues a session for a signed login proof.
func (a *Authority) LoginThroughRouter(state *State, routerID ids.Router, request *wirev1.LoginRequest) (*wirev1.LoginReply, error) {
	identity, err := state.AuthorizeDevice(lease.Login, request.Device, routerID)
	if err != nil {
		return nil, err
	}
	if err := a.verifyBeacon(state, request.Beacon); err != nil {
		return nil, err
	}
	if !token.VerifyLogin(request.Device.PublicKey, a.clusterID, routerID, request.Beacon, request.Signature) {
		return nil, state.NewError(apierror.Unauthenticated, "the login signature of identity %q is invalid", identity.Name)
	}
	reply, err := a.issueSession(state, &identity, request)
	if err != nil {
		return nil, err
	}
	reply.Grants, err = a.signLoginGrants(state, request.Device)
	reply.View = a.readLoginView(state, identity.ID, request)
	return reply, err
}

// LoginWithCertificate issues a session to a device whose TLS handshake with
// this controller proved its key.
func (a *Authority) LoginWithCertificate(state *State, device *wirev1.Device, idToken string) (*wirev1.LoginReply, error) {
	identity, err := state.AuthorizeDevice(lease.Login, device, 0)
	if err != nil {
		return nil, err
	}
	return a.issueSession(state, &identity, &wirev1.LoginRequest{Device: device, IdToken: idToken})
}

// ComputeSessionExpiry returns when a token that is issued in s expires.
func (s *State) ComputeSessionExpiry() time.Time {
	return s.Status.ClusterTime.Add(s.Limits().TokenLifetime()).Truncate(time.Second)
}

func (a *Authority) issueSession(state *State, identity *store.Identity, request *wirev1.LoginRequest) (*wirev1.LoginReply, error) {
	now := state.Status.ClusterTime
	signer, err := a.readSigner(state.Snapshot)
	if err := cmp.Or(checkNonce(request.Nonce), state.AddIndex(state.Snapshot.CheckStaffLogin(identity, request.IdToken, now)), err); err != nil {
		return nil, err
	}
	limits := state.Limits()
	view := state.Snapshot.View(identity.ID)
	session := token.Session{
		ClusterID:    a.clusterID,
		IdentityID:   identity.ID,
		IdentityName: identity.Name,
		PublicKey:    request.Device.PublicKey,
		Index:        state.Snapshot.Index(),
		RecordIndex:  state.Snapshot.Feed().FindRecordIndex(identity.KeyIndex),
		IssuedAt:     now,
		ExpiresAt:    state.ComputeSessionExpiry(),
		ServiceIDs:   protocol.ConvertIDs[ids.Service](view.ServiceIDs[:min(len(view.ServiceIDs), token.MaxListedServices)]),
		Attributes:   identity.Attributes,
		IsStaff:      identity.Staff != nil,
		Nonce:        request.Nonce,
		KeySetHash:   signer.hash,
		KeyID:        signer.key.ID,
	}
	encoded, err := token.IssueSession(signer.key, session)
	if err != nil {
		return nil, err
	}
	a.sessions.put(identity.ID, newCachedSession(digestSession(state, identity, token.HashSession(encoded)), &session, hashServices(view.ServiceIDs)), now.Unix())
	renewBeforeMs := state.Snapshot.Settings().GetRenewBeforeMs()
	return &wirev1.LoginReply{
		Token:            encoded,
		LifetimeMs:       uint32(session.ExpiresAt.Sub(now).Milliseconds()),
		Index:            session.Index,
		LeaseAgeMs:       uint32(state.Status.Age.Milliseconds()),
		LeaseLimitMs:     uint32(limits.LoginLimit().Milliseconds()),
		RenewBeforeMs:    renewBeforeMs,
		RenewCertificate: pki.IsRenewalDue(time.UnixMilli(request.Device.CertificateExpiryMs), now, renewBeforeMs),
		KeySet:           signer.selectUnlessHeld(request.KeySetHash),
	}, nil
}

// RenewThroughRouter issues a new certificate for the enrolled key of the request's device or, if it has none, of the router peer.
// Staff need a valid session token.
func (a *Authority) RenewThroughRouter(state *State, peer pki.Peer, request *wirev1.RenewRequest) (*wirev1.RenewReply, error) {
	if request.Device == nil {
		router, err := state.AuthenticateRouter(peer)
		if err := cmp.Or(state.CheckLease(lease.Login), err); err != nil {
			return nil, err
		}
		return a.issueCertificate(state, pki.Subject{Role: pki.RoleRouter, ID: router.Id, Name: router.Name, PublicKey: router.PublicKey})
	}
	identity, err := state.AuthorizeDevice(lease.Login, request.Device, 0)
	if err != nil {
		return nil, err
	}
	party, _ := a.describeParty(state, &identity, request.Token)
	if err := state.Authorize(&Access{Client: party}, ""); err != nil {
		return nil, err
	}
	return a.issueCertificate(state, newSubject(&identity))
}

// RenewWithCertificate is RenewThroughRouter for a direct caller. Staff need what a login needs.
func (a *Authority) RenewWithCertificate(state *State, device *wirev1.Device, idToken string) (*wirev1.RenewReply, error) {
	identity, err := state.AuthorizeDevice(lease.Login, device, 0)
	if err != nil {
		return nil, err
	}
	if err := state.Snapshot.CheckStaffLogin(&identity, idToken, state.Status.ClusterTime); err != nil {
		return nil, state.AddIndex(err)
	}
	return a.issueCertificate(state, newSubject(&identity))
}

func newSubject(identity *store.Identity) pki.Subject {
	return pki.Subject{Role: pki.RoleIdentity, ID: uint32(identity.ID), Name: identity.Name, PublicKey: identity.PublicKey[:]}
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
	return a.credentials.Load().SelectRoots(snapshot.Settings().GetRoots())
}
