package controller

import (
	"net"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// refreshCredentials makes the credentials follow committed state: the trusted
// roots and this controller's intermediate CA. It also renews the TLS leaf.
// One goroutine at a time calls it.
func (c *Controller) refreshCredentials() error {
	current, snapshot := c.credentials.Load(), c.store.Current()
	now := c.Lease().ClusterTime
	if now.IsZero() {
		now = c.options.Clock.Wall()
	}
	next := *current
	next.Roots = current.SelectRoots(snapshot.Settings().GetRoots())
	next.RevokedIssuers = snapshot.Settings().GetRevokedIssuers()
	if snapshot.Count(apiv1.Kind_KIND_CONTROLLER) > 0 {
		next.MemberIssuers = nil
		for member := range snapshot.Controllers() {
			next.MemberIssuers = append(next.MemberIssuers, member.IssuerKey)
		}
	}
	refreshed, err := c.renewChain(&next, snapshot.Controller(ids.Controller(current.ID)).GetIssuerChain(), now)
	if err != nil {
		return err
	}
	if c.serverTLS.Load() != nil && hasSameCertificates(refreshed, current) {
		return nil
	}
	c.credentials.Store(refreshed)
	c.routerPeers.SetRoots(refreshed.Roots)
	c.serverTLS.Store(refreshed.ControllerServerTLS(protocol.Peer, protocols))
	c.gateway.Load().SetCredentials(refreshed)
	c.node.SetCredentials(refreshed)
	if !equalDER(refreshed.Chain[1:], current.Chain[1:]) {
		// Only a restart with an empty data directory needs the file to be current.
		c.updateSavedCredentials(func(saved *pki.Credentials) bool {
			controllers, membership := saved.Controllers, saved.RaftMembership
			*saved = *refreshed
			saved.Controllers, saved.RaftMembership = controllers, membership
			return true
		})
	}
	return nil
}

// updateSavedCredentials passes update a copy of the saved credentials, and saves it in the background if update returns true.
func (c *Controller) updateSavedCredentials(update func(*pki.Credentials) (isChanged bool)) {
	c.savedMutex.Lock()
	defer c.savedMutex.Unlock()
	if updated := *c.savedCredentials; update(&updated) {
		c.savedCredentials = &updated
		c.saver.Save(&updated)
	}
}

func (c *Controller) renewChain(credentials *pki.Credentials, issuerChain [][]byte, now time.Time) (*pki.Credentials, error) {
	if len(issuerChain) > 0 && !equalDER(issuerChain, credentials.Chain[1:]) && pki.IdentifyIssuerRoot(issuerChain) == pki.IdentifyRoot(credentials.Roots[0]) {
		var err error
		if credentials, err = credentials.WithIssuerChain(issuerChain, now); err != nil {
			return nil, err
		}
	}
	host, _, err := net.SplitHostPort(c.options.Config.AdvertiseAddress)
	if err != nil {
		return nil, err
	}
	return credentials.RenewControllerLeaf(host, now)
}

// buildRotationUpdate commits again a rotation of the CA that this controller has adopted and a restore
// has lost. Going back instead would lock out the devices and routers that have followed the rotation.
func (c *Controller) buildRotationUpdate() *apiv1.Transaction {
	credentials, snapshot := c.credentials.Load(), c.store.Current()
	roots, member := snapshot.Settings().GetRoots(), snapshot.Controller(ids.Controller(credentials.ID))
	// The expected index keeps a controller that is only behind from writing.
	transaction := &apiv1.Transaction{ExpectedIndex: snapshot.Index()}
	switch required := pki.IdentifyRequiredRoot(roots); {
	case member == nil:
		return transaction
	case credentials.HasNewerRoot(roots):
		transaction.Puts = store.Put(&apiv1.ClusterSettings{Roots: credentials.SelectRoots(roots), RenewBeforeMs: c.Lease().ClusterTime.UnixMilli()}).Puts
	case required == 0 || credentials.ReadRootID() != required || pki.IdentifyIssuerRoot(member.IssuerChain) == required:
		return transaction
	}
	transaction.Puts = append(transaction.Puts, store.NewObject(&apiv1.Controller{
		Id: member.Id, Name: member.Name, Region: member.Region, Address: member.Address, IssuerChain: credentials.Chain[1:],
	}))
	return transaction
}

func equalDER(a, b [][]byte) bool { return slices.EqualFunc(a, b, slices.Equal) }

func hasSameCertificates(a, b *pki.Credentials) bool {
	return equalDER(a.Chain, b.Chain) && equalDER(a.Roots, b.Roots) && equalDER(a.RevokedIssuers, b.RevokedIssuers) && equalDER(a.MemberIssuers, b.MemberIssuers)
}
