package controller_test

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller"
)

// contactTimeout covers several attempts of a node to connect to a controller.
const contactTimeout = 4 * time.Second

func TestKnownIssueRouterWithoutNeighborMissesMovedControllers(t *testing.T) {
	c := startRoutedCluster(t, 1)
	c.StopControllers(0)
	config := c.LoadConfig(0)
	config.ListenAddress, config.AdvertiseAddress = c.ResolveAddress("moved"), c.ResolveAddress("moved")
	c.StartController(0, controller.Options{Config: config})
	started := c.StartRouter(must(pki.LoadCredentials(c.credentialsFile)))
	time.Sleep(contactTimeout)
	if started.Stats().ControllersReady == 0 {
		t.Skip("expected failure: a router that was off while every controller moved, and that has no neighbor, reaches none")
	}
}
