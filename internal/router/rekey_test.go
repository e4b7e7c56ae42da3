package router_test

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/router"
)

func TestLinkReplacesItsKeys(t *testing.T) {
	f := startFixture(t, 0)
	network := &throttledNetwork{}
	edge := must(router.Start(router.Options{
		Credentials: f.IssueCredentials(pki.RoleRouter, "edge"), ListenAddress: f.ResolveAddress("edge"), Network: network, Logger: f.Logger,
		LinkKeyLifetime: 200 * time.Millisecond,
	}))
	defer edge.Close()
	isUp := func() bool { return edge.Stats().LinksUp == 1 && f.router.Stats().LinksUp == 1 }
	f.WaitUntil("the link is up", isUp)
	dialCount := network.dialCount.Load()
	f.WaitUntil("the link is up after three more connections", func() bool { return network.dialCount.Load() >= dialCount+3 && isUp() })
}
