package adminapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// state is the input of one request. status is read first, because it vouches
// only for snapshots published before it.
type state struct {
	status   lease.Status
	snapshot *store.Snapshot
}

func (s *Server) readState() state {
	status := s.Blocks.Status()
	return state{status, s.Store.Current()}
}

func (s state) limits() lease.Limits {
	return lease.Limits{SessionTTL: s.snapshot.SessionTTL(), MaxIsolation: s.snapshot.MaxIsolation()}
}

func (s state) checkLease(operation lease.Operation) error {
	return lease.Check(operation, s.status, s.limits())
}

func isDenial(err error) bool {
	return errors.Is(err, apierror.Unauthenticated) || errors.Is(err, apierror.PermissionDenied)
}

func replaceIndex(err error, index uint64) error {
	message := apierror.ToProto(err)
	message.Index = index
	return apierror.FromProto(message)
}

// operator is an authenticated caller of the admin API. It is the zero value on the local socket.
type operator struct {
	store.Identity
	actor *apiv1.Actor
	// user is the content of a staff identity's ID token, or nil without a valid one.
	user *oidc.User
}

// authenticateOperator requires the permission of the request's procedure. It
// decides from this controller's current state.
func (s *Server) authenticateOperator(ctx context.Context) (operator, error) {
	if readAccess(ctx).isLocal {
		return operator{}, nil
	}
	peer, err := readPeer(ctx)
	if err != nil {
		return operator{}, err
	}
	current := s.readState()
	identity, err := s.Gateway.Authenticate(peer)
	if err != nil {
		// The state of a controller that is not ready may be empty or old, so it proves no denial.
		return operator{}, cmp.Or(current.checkLease(lease.Maintain), err)
	}
	return s.checkPermission(ctx, identity, current.status.ClusterTime)
}

func (s *Server) checkPermission(ctx context.Context, identity store.Identity, clusterTime time.Time) (operator, error) {
	request, snapshot := readAccess(ctx), s.Store.Current()
	caller := operator{Identity: identity, actor: &apiv1.Actor{Id: uint32(identity.ID), Key: identity.PublicKey[:]}}
	var omittedClaim error
	if identity.Staff != nil {
		if request.idToken == "" {
			return caller, apierror.New(apierror.PermissionDenied, "staff identity %q has no role by certificate alone: run `holdfast login --oidc`, or send an ID token", identity.Name)
		}
		user, err := snapshot.VerifyIDToken(&identity, request.idToken, clusterTime)
		if err != nil {
			return caller, err
		}
		caller.user = user
		caller.actor.Claim = user.RoleClaim
		omittedClaim = cmp.Or(user.OmittedClaim, user.AbsentClaim)
	}
	granted := snapshot.ResolvePermission(caller.actor)
	if granted >= request.required {
		return caller, nil
	}
	denial := apierror.New(apierror.PermissionDenied, "identity %q has role=%s, and this procedure requires %s", identity.Name, granted, request.required)
	if omittedClaim != nil {
		denial.Message += ": " + omittedClaim.Error()
	}
	return caller, denial.WithIndex(snapshot.Index())
}

// authenticateAdmin is authenticateOperator for a caller that needs only the identity.
func (s *Server) authenticateAdmin(ctx context.Context) (store.Identity, error) {
	caller, err := s.authenticateOperator(ctx)
	return caller.Identity, err
}

// checkRequestLease applies the lease table to operation. On the local socket the
// age of the state limits no read, because no revocation concerns its callers.
func (s *Server) checkRequestLease(ctx context.Context, operation lease.Operation) error {
	if readAccess(ctx).isLocal && operation == lease.LocalRead {
		operation = lease.Maintain
	}
	err := s.readState().checkLease(operation)
	if errors.Is(err, apierror.LeaseExpired) {
		return apierror.New(apierror.LeaseExpired, "%s; on the controller's host, pass --data-dir to read from its local socket", apierror.ToProto(err).Message)
	}
	return err
}

// authorizeOperator applies the lease table to operation and requires the permission of the request's procedure.
func (s *Server) authorizeOperator(ctx context.Context, operation lease.Operation) (operator, error) {
	if err := s.checkRequestLease(ctx, operation); err != nil {
		return operator{}, err
	}
	caller, err := s.authenticateOperator(ctx)
	s.recordMappedRole(ctx, caller)
	return caller, s.recordDenial(ctx, err)
}

// authorizeAdmin is authorizeOperator for a caller that needs only the identity.
func (s *Server) authorizeAdmin(ctx context.Context, operation lease.Operation) (store.Identity, error) {
	caller, err := s.authorizeOperator(ctx, operation)
	return caller.Identity, err
}

// recordMappedRole commits a role that differs from the stored one, also for a refused call. It protects the
// person from a helpdesk, and limits their enrollment tokens. The caller's next request repeats a failed attempt.
func (s *Server) recordMappedRole(ctx context.Context, caller operator) {
	if caller.user != nil && s.Store.Current().IsMappedRoleOutdated(&caller.Identity, caller.user) && s.readState().status.Quorum {
		s.commitMappedRole(ctx, caller.Staff, caller.user)
	}
}

// commitMappedRole tries once to store the role of user for every identity of a subject.
func (s *Server) commitMappedRole(ctx context.Context, staff *apiv1.Staff, user *oidc.User) {
	if updates := s.Store.Current().BuildMappedRoleUpdates(staff, user); len(updates) > 0 {
		_, _ = s.Commit(ctx, &apiv1.Transaction{Updates: updates})
	}
}

// authorizeWrite requires the permission of the request's procedure. The caller must
// prove quorum itself, which is stricter than the lease table. The log checks the actor again.
func (s *Server) authorizeWrite(ctx context.Context) (store.Identity, error) {
	if _, err := readPeer(ctx); err != nil {
		return store.Identity{}, s.recordDenial(ctx, err)
	}
	caller, err := s.authenticateOperator(ctx)
	current := s.readState()
	// A denial may rest on old state, and a grant may predate a block that a peer took during an outage.
	needsConfirmation := err != nil && current.status.FollowsLeader() || err == nil && !s.Blocks.IsSynchronized()
	if needsConfirmation {
		if _, err := s.Node.ReadIndex(ctx); err != nil {
			return caller.Identity, err
		}
		s.Blocks.Synchronize(ctx)
		caller, err = s.authenticateOperator(ctx)
	} else if err != nil {
		// Without quorum, no denial can be confirmed.
		return caller.Identity, cmp.Or(current.checkLease(lease.Write), err)
	}
	s.recordMappedRole(ctx, caller)
	if err != nil {
		// An index would tell the client that this is the request's committed outcome.
		return caller.Identity, s.recordDenial(ctx, replaceIndex(err, 0))
	}
	return caller.Identity, nil
}

// authorizeApplyBody decides whether to read an Apply request. A dry run needs no quorum, but a large write must be refused before its upload.
func (s *Server) authorizeApplyBody(request *http.Request) error {
	if request.ContentLength <= maxRequestSize || request.Header.Get(apicodec.DryRunHeader) != "" {
		if _, err := s.authenticateOperator(request.Context()); err == nil {
			return nil
		}
	}
	_, err := s.authorizeWrite(request.Context())
	return err
}

// setActor makes the log check transaction against the caller's rights. It refuses
// content that no state would permit, so that such content never enters the log.
func (s *Server) setActor(ctx context.Context, identity store.Identity, transaction *apiv1.Transaction) error {
	caller, err := s.checkPermission(ctx, identity, s.readState().status.ClusterTime)
	if err != nil {
		err = replaceIndex(err, 0)
	} else if !identity.Admin {
		_, err = store.ListSupportTargets(transaction)
	}
	if err == nil {
		caller.limitTokenLifetimes(transaction)
	}
	store.SetActor(transaction, caller.actor)
	if transaction.ActorOtherClaims = nil; caller.user != nil {
		transaction.ActorOtherClaims = caller.user.OtherRoleClaims
	}
	return s.recordDenial(ctx, err)
}

// limitTokenLifetimes ends the enrollment tokens of a mapped role with the ID token that grants it.
// The cluster never calls the provider, so it has no proof of the role for any later time.
func (o operator) limitTokenLifetimes(transaction *apiv1.Transaction) {
	if o.user == nil || o.Admin || o.Role == apiv1.Role_ROLE_HELPDESK {
		return
	}
	for _, object := range transaction.Puts {
		if token := object.GetEnrollmentToken(); token != nil {
			token.ExpiryMs = min(token.ExpiryMs, o.user.ExpiresAt.UnixMilli())
		}
	}
}

// requireCertificate keeps an anonymous caller from making the controller wait.
func requireCertificate(ctx context.Context) (err error) {
	if !readAccess(ctx).isLocal {
		_, err = readPeer(ctx)
	}
	return err
}

// prepareRead waits until the state satisfies a read's consistency options.
func (s *Server) prepareRead(ctx context.Context, minIndex uint64, linearizable bool) error {
	if err := requireCertificate(ctx); err != nil {
		return err
	}
	if linearizable {
		if _, err := s.Node.ReadIndex(ctx); err != nil {
			return err
		}
	}
	if err := s.checkRequestLease(ctx, lease.LocalRead); err != nil {
		return err
	}
	err := s.Gateway.WaitForIndex(ctx, minIndex)
	return err
}

// authorizeRead returns the snapshot for an operator's read.
func (s *Server) authorizeRead(ctx context.Context, minIndex uint64, linearizable bool) (*store.Snapshot, error) {
	if err := s.prepareRead(ctx, minIndex, linearizable); err != nil {
		return nil, err
	}
	if _, err := s.authorizeOperator(ctx, lease.LocalRead); err != nil {
		return nil, err
	}
	return s.Store.Current(), nil
}

func (s *Server) authorizeController(request *http.Request) error {
	ctx := request.Context()
	peer, err := readPeer(ctx)
	if err != nil {
		return err
	}
	member := s.Store.Current().Controller(ids.Controller(peer.ID))
	if peer.Role != pki.RoleController || !bytes.Equal(peer.IssuerKey, member.GetIssuerKey()) {
		return s.recordDenial(ctx, apierror.New(apierror.PermissionDenied, "%s %q is not a member of the cluster", peer.Role, peer.Name))
	}
	return nil
}

// recordDenial audits err if it is a denial, and returns it.
func (s *Server) recordDenial(ctx context.Context, err error) error {
	if isDenial(err) {
		peer, _ := readPeer(ctx)
		event := &apiv1.AuditEvent{Type: audit.TypeDenial, Actor: peer.Name}
		if operationID := readAccess(ctx).operationID; operationID != 0 {
			event.OperationId = strconv.FormatUint(operationID, 16)
		}
		s.Audit.Record(event, err)
	}
	return err
}
