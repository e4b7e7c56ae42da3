package controller

import (
	"cmp"
	"fmt"
	"os"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi"
	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
)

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

// saveRevokedIssuers lets a start with an empty data directory refuse the removed controllers.
func (c *Controller) saveRevokedIssuers() {
	snapshot := c.store.Current()
	revoked, epoch := snapshot.Settings().GetRevokedIssuers(), consensus.GetEpochNumber(snapshot.Index())
	c.updateSavedCredentials(func(saved *pki.Credentials) bool {
		isOutdated := !equalDER(saved.RevokedIssuers, revoked) || len(revoked) > 0 && saved.RevocationEpoch != epoch
		saved.RevokedIssuers, saved.RevocationEpoch = revoked, epoch
		return isOutdated
	})
}

// saveRaftMembership returns nil once the credentials file holds membership. After an error, saver still repeats the write.
func (c *Controller) saveRaftMembership(membership pki.RaftMembership) error {
	c.updateSavedCredentials(func(saved *pki.Credentials) bool {
		saved.RaftMembership = membership
		return true
	})
	if err := c.checkCredentialsFile(); err != nil || c.options.Config.CredentialsFile == "" {
		return err
	}
	c.saver.Flush()
	stored, err := pki.LoadCredentials(c.options.Config.CredentialsFile)
	if err == nil && stored.RaftMembership.Index != membership.Index {
		return fmt.Errorf("cannot update %s; the controller's log has the cause", c.options.Config.CredentialsFile)
	}
	return err
}

// checkCredentialsFile returns an error if the controller has a credentials file that can keep no change.
func (c *Controller) checkCredentialsFile() error {
	path := c.options.Config.CredentialsFile
	if path == "" {
		return nil
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", path)
	}
	return atomicfile.CheckWritable(path)
}
