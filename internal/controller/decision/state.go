package decision

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Blocks is an immutable set of identities that are denied without a commit.
type Blocks struct{ sorted []ids.Identity }

// NewBlocks returns the set of identities.
func NewBlocks(identities []ids.Identity) *Blocks {
	return &Blocks{slices.Sorted(slices.Values(identities))}
}

// Contains reports whether id is blocked.
func (b *Blocks) Contains(id ids.Identity) bool {
	_, isFound := slices.BinarySearch(b.sorted, id)
	return isFound
}

// State is everything that one decision depends on.
type State struct {
	Status   lease.Status
	Snapshot *store.Snapshot
	Blocks   *Blocks
	// routerUsers is the Authority's, or nil.
	routerUsers *routerUserCache
}

// Limits returns the committed limits.
func (s *State) Limits() lease.Limits {
	return lease.Limits{SessionTTL: s.Snapshot.SessionTTL(), MaxIsolation: s.Snapshot.MaxIsolation()}
}

// CheckLease applies the degraded-mode table to operation.
func (s *State) CheckLease(operation lease.Operation) error {
	return lease.Check(operation, s.Status, s.Limits())
}

// ServeDeadlineMs returns the cluster time at which the controller stops serving dials unless it
// hears a leader, or 0 if that is unknown. Nothing that it issues is valid for longer.
func (s *State) ServeDeadlineMs() int64 {
	if !s.Status.AgeKnown {
		return 0
	}
	return s.Status.ClusterTime.Add(s.Limits().ServeLimit() - s.Status.Age).UnixMilli()
}

// AgeMs returns the lease age, or -1 if it is unknown.
func (s *State) AgeMs() int64 {
	if !s.Status.AgeKnown {
		return -1
	}
	return s.Status.Age.Milliseconds()
}

// NewError returns an error that was decided at the snapshot's index.
func (s *State) NewError(code apierror.Code, format string, arguments ...any) error {
	return apierror.New(code, format, arguments...).WithIndex(s.Snapshot.Index())
}

// AddIndex returns err with the snapshot's index, if it has a code and no index.
func (s *State) AddIndex(err error) error {
	if coded, ok := errors.AsType[*apierror.Error](err); ok && coded.Index == 0 {
		return coded.WithIndex(s.Snapshot.Index())
	}
	return err
}

// NewDevice describes the holder of a verified client certificate.
func NewDevice(peer pki.Peer) (*wirev1.Device, error) {
	if peer.Role != pki.RoleIdentity {
		return nil, apierror.New(apierror.Unauthenticated, "certificate role is %q, expected %q", peer.Role, pki.RoleIdentity)
	}
	return &wirev1.Device{IdentityId: peer.ID, Name: peer.Name, PublicKey: peer.PublicKey, CertificateExpiryMs: peer.NotAfter.UnixMilli()}, nil
}

// AuthenticateDevice checks a presented key against committed state and blocks.
func (s *State) AuthenticateDevice(device *wirev1.Device) (store.Identity, error) {
	identity, found := s.Snapshot.Identity(ids.Identity(device.GetIdentityId()))
	switch {
	case !found:
		return identity, s.NewError(apierror.Unauthenticated, "identity_id=%d does not exist", device.GetIdentityId())
	case !identity.HasKey(device.PublicKey):
		// An Access holds only a prefix of the key, which does not authenticate.
		return identity, s.NewError(apierror.Unauthenticated, "the key is not the enrolled key of identity %q", identity.Name)
	}
	return identity, cmp.Or(s.Authorize(&Access{Client: NewParty(&identity)}, ""), s.AddIndex(s.checkCertificateExpiry(identity.Name, time.UnixMilli(device.CertificateExpiryMs))))
}

// AuthorizeDevice is AuthenticateDevice, if the lease allows operation. Unless router is 0, the device must also be allowed to use that.
func (s *State) AuthorizeDevice(operation lease.Operation, device *wirev1.Device, router ids.Router) (store.Identity, error) {
	identity, err := s.AuthenticateDevice(device)
	if err == nil && router != 0 {
		err = s.Authorize(&Access{Client: NewParty(&identity), Ingress: router}, "")
	}
	return identity, cmp.Or(s.CheckLease(operation), err)
}

// AuthenticateRouter checks a router's certificate against committed state. A router takes
// a refusal with an index for its removal, so the refusal of an expired certificate has none.
func (s *State) AuthenticateRouter(peer pki.Peer) (*apiv1.Router, error) {
	router := s.Snapshot.Router(ids.Router(peer.ID))
	switch {
	case peer.Role != pki.RoleRouter:
		return nil, s.NewError(apierror.Unauthenticated, "certificate role is %q, expected %q", peer.Role, pki.RoleRouter)
	case router == nil:
		return nil, s.NewError(apierror.Unauthenticated, "router %q does not exist", peer.Name)
	case !bytes.Equal(router.PublicKey, peer.PublicKey):
		return nil, s.NewError(apierror.Unauthenticated, "the key is not the enrolled key of router %q", router.Name)
	}
	return router, s.checkCertificateExpiry(router.Name, peer.NotAfter)
}

// Without cluster time the lease table allows only operations that issue nothing.
func (s *State) checkCertificateExpiry(name string, expiry time.Time) error {
	if now := s.Status.ClusterTime; !now.IsZero() && now.After(expiry) {
		return apierror.New(apierror.Unauthenticated, "the certificate of %q expired at %s", name, expiry.UTC().Format(time.RFC3339))
	}
	return nil
}
