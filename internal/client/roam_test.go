package client

import (
	"testing"
	"time"
)

func TestFailedRoamsPinNoRouter(t *testing.T) {
	n := newTestNetwork(t, lan, lan, lan)
	n.setState(n.routers[1], routerUnreachable)
	n.setState(n.routers[2], routerUnreachable)
	device := n.newDevice(nil)
	device.logIn()
	device.Roam(n.now, "edge-2", func(error) {})
	_, err := device.await(time.Second, func(done func(error)) Cancel { return device.Roam(n.now, "edge-3", done) })
	// The device would move to a pinned router once that is up.
	n.setState(n.routers[1], routerUp)
	n.setState(n.routers[2], routerUp)
	if n.runFor(2 * time.Minute); err == nil || device.Router() != "edge-1" {
		t.Errorf("error=%v ingress=%q, expected a failure and edge-1", err, device.Router())
	}
}
