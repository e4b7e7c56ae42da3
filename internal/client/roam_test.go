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
	if pinned := device.selection.pinned; err == nil || pinned != "" {
		t.Errorf("error=%v pinned=%q, expected a failure and no pinned router", err, pinned)
	}
}
