package diagnosis

import (
	"strings"
	"testing"
	"time"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestNextStepNamesTheRouterThatCutsASiteOff(t *testing.T) {
	for _, testCase := range []struct {
		name     string
		change   func(*fleet)
		expected string
	}{
		{"its transit routers are dead", func(f *fleet) { f.killRouter("east-1"); f.killRouter("east-2") }, "routers east-1, east-2, without which router walled has no uplink."},
		{"a working transit router has lost its link", func(f *fleet) { f.killRouter("east-1"); f.cutLinks("walled") }, "router walled."},
		{"its transit routers are dead or cut off", func(f *fleet) { f.killRouter("east-1"); f.cutLinks("east-2") }, "routers east-1, east-2, without"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			f := newFleet(t)
			f.addRouter(&apiv1.Router{Name: "walled", Region: "east", Attributes: []string{"walled"}}, 5, "east-1", "east-2")
			f.addDevices("walled", 1)
			testCase.change(f)
			expected := "Check the power and the uplink of " + testCase.expected
			for _, nextStep := range []string{f.newView().Explain("walled-device-0", "").NextStep, f.newView().JudgeRouter(f.findRouter("walled")).NextStep} {
				if !strings.HasPrefix(nextStep, expected) || !strings.Contains(nextStep, "--router walled") {
					t.Errorf("next step = %q, expected the prefix %q and the devices of router walled", nextStep, expected)
				}
			}
		})
	}
}

func TestDeviceAtForbiddenRouterCountsWhileItsOwnIsOffline(t *testing.T) {
	for isSiteDead, expectedCount := range map[bool]uint32{true: 1, false: 0} {
		w := newWorld(t)
		w.put(&apiv1.Policy{Name: "use", Action: apiv1.Action_ACTION_USE_ROUTER, Identities: &apiv1.Selector{All: true}, Routers: &apiv1.Selector{Names: []string{"site"}}})
		w.reportDevice(serverID, hostRouter, false, 0)
		w.reportDevice(scannerID, siteRouter, false, 0)
		w.reportDevice(scannerID, hostRouter, true, time.Minute)
		// This router is offline in both cases.
		w.put(&apiv1.Router{Name: "spare", PublicKey: newKey(14), ExchangeKey: newKey(14)})
		if isSiteDead {
			w.killRouters(siteRouter)
		}
		view := w.newConfirmedView()
		if _, count := view.CountDevices(); count != expectedCount || view.Topology().Routers[siteRouter].AffectedDeviceCount != expectedCount {
			t.Errorf("is_site_dead=%t: affected_count=%d, expected %d in all and at router site", isSiteDead, count, expectedCount)
		}
	}
}
