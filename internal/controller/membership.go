package controller

import (
	"slices"

	"cmp"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi"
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
	updated, isOutdated := *c.savedCredentials, false
	updated.Controllers = nil
	for member := range c.store.Current().Controllers() {
		updated.Controllers = append(updated.Controllers, member.Address)
		isOutdated = isOutdated || member.Id != updated.ID && !slices.Contains(c.savedCredentials.Controllers, member.Address)
	}
	if isOutdated {
		c.saveCredentials(&updated)
	}
}
