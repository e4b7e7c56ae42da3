package api

import (
	"bytes"
	"context"
	"errors"
	"net/http"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// state is the input of one request. status is read first, because it vouches
// only for snapshots published before it.
type state struct {
	status   lease.Status
	snapshot *store.Snapshot
}

func (s *Server) readState() state {
	status := s.Node.Lease().Status()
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

// authenticateAdmin decides from this controller's current state.
func (s *Server) authenticateAdmin(ctx context.Context) (store.Identity, error) {
	peer, err := readPeer(ctx)
	if err != nil {
		return store.Identity{}, err
	}
	notReady := s.readState().checkLease(lease.Maintain)
	identity, err := s.Gateway.Authenticate(peer)
	switch {
	case err != nil && notReady != nil:
		// The state may be empty or old, so it proves no denial.
		return identity, notReady
	case err != nil:
		return identity, err
	case !identity.Admin:
		return identity, apierror.New(apierror.PermissionDenied, "identity %q is not an admin", identity.Name)
	case identity.Staff != nil:
		return identity, apierror.New(apierror.PermissionDenied, "staff identity %q cannot act as an admin by certificate alone", identity.Name)
	}
	return identity, nil
}

// authorizeAdmin applies the lease table to operation and requires an admin.
func (s *Server) authorizeAdmin(ctx context.Context, operation lease.Operation) (store.Identity, error) {
	if err := s.readState().checkLease(operation); err != nil {
		return store.Identity{}, err
	}
	identity, err := s.authenticateAdmin(ctx)
	return identity, s.recordDenial(ctx, err)
}

// authorizeWrite requires an admin. The caller must prove quorum itself, which
// is stricter than the lease table. The store checks the admin again.
func (s *Server) authorizeWrite(ctx context.Context) (store.Identity, error) {
	identity, err := s.authenticateAdmin(ctx)
	if _, anonymous := readPeer(ctx); err != nil && anonymous == nil {
		current := s.readState()
		if noQuorum := current.checkLease(lease.Write); noQuorum == nil {
			// The admin may be newer than this controller's state.
			if _, err := s.Node.ReadIndex(ctx); err != nil {
				return identity, err
			}
			identity, err = s.authenticateAdmin(ctx)
		} else if !current.status.Ready {
			return identity, noQuorum
		}
	}
	if err != nil {
		// An index would tell the client that this is the request's committed outcome.
		err = s.recordDenial(ctx, replaceIndex(err, 0))
	}
	return identity, err
}

// prepareRead waits until the state satisfies a read's consistency options.
func (s *Server) prepareRead(ctx context.Context, minIndex uint64, linearizable bool) error {
	if _, err := readPeer(ctx); err != nil {
		return err
	}
	if linearizable {
		if _, err := s.Node.ReadIndex(ctx); err != nil {
			return err
		}
	}
	if err := s.readState().checkLease(lease.LocalRead); err != nil {
		return err
	}
	_, err := s.Gateway.WaitForIndex(ctx, minIndex)
	return err
}

// authorizeRead returns the snapshot for an admin's read.
func (s *Server) authorizeRead(ctx context.Context, minIndex uint64, linearizable bool) (*store.Snapshot, error) {
	if err := s.prepareRead(ctx, minIndex, linearizable); err != nil {
		return nil, err
	}
	if _, err := s.authorizeAdmin(ctx, lease.LocalRead); err != nil {
		return nil, err
	}
	return s.Store.Current(), nil
}

// authorizeDiagnosis is authorizeRead for operations that an operator needs
// during an outage of any length.
func (s *Server) authorizeDiagnosis(ctx context.Context, minIndex uint64) (state, error) {
	if _, err := readPeer(ctx); err != nil {
		return state{}, err
	}
	if _, err := s.Gateway.WaitForIndex(ctx, minIndex); err != nil {
		return state{}, err
	}
	_, err := s.authorizeAdmin(ctx, lease.Maintain)
	return s.readState(), err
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
		s.Audit.Record(&apiv1.AuditEvent{Type: audit.TypeDenial, Actor: peer.Name}, err)
	}
	return err
}
