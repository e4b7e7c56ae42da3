package controller

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi"
	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
)

const membershipRetryDelay = time.Second

// serveRouter passes on the epochs in greeting before the gateway can refuse it: a controller
// that a recovery has excluded does not know the routers that were enrolled afterwards.
func (c *Controller) serveRouter(greeting routerapi.Greeting) {
	if greeting.Hello != nil {
		saved := greeting.Peer
		saved.RootID = cmp.Or(pki.RootID(greeting.Hello.SavedRootId), saved.RootID)
		c.api.ObservePeer(saved)
		c.node.ObserveEpochs(greeting.Hello.Witness)
	}
	if greeting.Hello.GetRequestsMembership() {
		greeting.SendMembershipProof(c.node.MembershipProof())
	} else {
		c.gateway.Load().Serve(greeting)
	}
}

// savePeerAddresses keeps the credentials file current, because a start with an empty data directory finds its peers there.
func (c *Controller) savePeerAddresses() {
	c.updateSavedCredentials(func(saved *pki.Credentials) (isOutdated bool) {
		var addresses []string
		for member := range c.store.Current().Controllers() {
			addresses = append(addresses, member.Address)
			isOutdated = isOutdated || member.Id != saved.ID && !slices.Contains(saved.Controllers, member.Address)
		}
		saved.Controllers = addresses
		return isOutdated
	})
}

// saveRaftMembership returns once the credentials file holds membership, or ctx has ended.
// It does not wait for a read-only file, which leaves the controller no storage besides its data directory.
func (c *Controller) saveRaftMembership(ctx context.Context, membership pki.RaftMembership) {
	c.updateSavedCredentials(func(saved *pki.Credentials) bool {
		saved.RaftMembership = membership
		return true
	})
	for path := c.options.Config.CredentialsFile; path != "" && ctx.Err() == nil; {
		c.saver.Flush()
		if stored, err := pki.LoadCredentials(path); err == nil && stored.RaftMembership.Index == membership.Index {
			return
		}
		if err := atomicfile.CheckWritable(path); errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
			return
		}
		select {
		case <-ctx.Done():
		case <-time.After(membershipRetryDelay):
		}
	}
}
