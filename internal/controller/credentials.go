package controller

import (
	"net"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/ids"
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
	if roots := snapshot.Settings().GetRoots(); len(roots) > 0 {
		next.Roots = roots
	}
	next.RevokedIssuers = snapshot.Settings().GetRevokedIssuers()
	refreshed, err := c.renewChain(&next, snapshot.Controller(ids.Controller(current.ID)).GetIssuerChain(), now)
	if err != nil {
		return err
	}
	if c.serverTLS.Load() != nil && hasSameCertificates(refreshed, current) {
		return nil
	}
	c.credentials.Store(refreshed)
	c.serverTLS.Store(refreshed.ServerTLS(protocols...))
	c.gateway.Load().SetCredentials(refreshed)
	c.node.SetCredentials(refreshed)
	if !equalDER(refreshed.Chain[1:], current.Chain[1:]) {
		// Only a restart with an empty data directory needs the file to be current.
		c.saver.Save(refreshed)
	}
	return nil
}

func (c *Controller) renewChain(credentials *pki.Credentials, issuerChain [][]byte, now time.Time) (*pki.Credentials, error) {
	if len(issuerChain) > 0 && !equalDER(issuerChain, credentials.Chain[1:]) {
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

func equalDER(a, b [][]byte) bool { return slices.EqualFunc(a, b, slices.Equal) }

func hasSameCertificates(a, b *pki.Credentials) bool {
	return equalDER(a.Chain, b.Chain) && equalDER(a.Roots, b.Roots) && equalDER(a.RevokedIssuers, b.RevokedIssuers)
}
