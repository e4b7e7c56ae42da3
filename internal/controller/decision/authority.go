// Package decision decides who a device is and what it may do, from one immutable
// snapshot. Nothing in it writes to disk or calls a peer.
package decision

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// IndexWaitTimeout bounds the wait of a read whose min_index is ahead.
const IndexWaitTimeout = 200 * time.Millisecond

// Lease reports the controller's condition without blocking.
type Lease interface {
	Status() lease.Status
}

// Authority is safe for concurrent use.
type Authority struct {
	clusterID   string
	store       *store.Store
	lease       Lease
	credentials atomic.Pointer[pki.Credentials]
	blocks      atomic.Pointer[Blocks]
	sessions    sessionCache
	beacons     sync.Map
	signer      atomic.Pointer[signer]
	// serviceStatements maps a service's ID to its last *Statement, and attributeStatements an ids.Identity to an immutable *attributeStatement.
	serviceStatements, attributeStatements sync.Map
	routerUsers                            routerUserCache
}

// New returns the Authority of the controller that holds credentials.
func New(credentials *pki.Credentials, configuration *store.Store, leaseSource Lease) *Authority {
	authority := &Authority{clusterID: credentials.ClusterID, store: configuration, lease: leaseSource}
	authority.credentials.Store(credentials)
	authority.blocks.Store(&Blocks{})
	return authority
}

// SetCredentials replaces the issuer of certificates. The node key must not change.
func (a *Authority) SetCredentials(credentials *pki.Credentials) { a.credentials.Store(credentials) }

// SetBlocks replaces the set of identities that are blocked without a commit.
func (a *Authority) SetBlocks(identities []ids.Identity) { a.blocks.Store(NewBlocks(identities)) }

// ReadState returns the input of one decision. It takes no lock.
func (a *Authority) ReadState() State {
	// The lease vouches only for snapshots that were published before it was read.
	status := a.lease.Status()
	return State{Status: status, Snapshot: a.store.Current(), Blocks: a.blocks.Load(), routerUsers: &a.routerUsers}
}

// WaitForIndex returns STALE_REPLICA unless the store reaches minIndex within IndexWaitTimeout.
func (a *Authority) WaitForIndex(ctx context.Context, minIndex uint64) error {
	if a.store.Current().Index() >= minIndex {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, IndexWaitTimeout)
	defer cancel()
	for {
		changed := a.store.Changed()
		if err := CheckIndex(a.store.Current(), minIndex); err == nil || ctx.Err() != nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// CheckIndex returns STALE_REPLICA if snapshot is behind minIndex.
func CheckIndex(snapshot *store.Snapshot, minIndex uint64) error {
	if snapshot.Index() < minIndex {
		return apierror.New(apierror.StaleReplica, "the controller is behind: index=%d min_index=%d",
			snapshot.Index(), minIndex).WithIndex(snapshot.Index())
	}
	return nil
}
