package diagnosis

import (
	"strings"
	"testing"
)

func (w *world) newConfirmedView(heardRouters ...string) *View {
	view := NewView("c1", w.state, w, w.devices, w.nowMs)
	view.ConfirmRouters(heardRouters)
	return view
}

func TestRouterThatAnotherControllerHearsIsNotOffline(t *testing.T) {
	for name, newFixture := range map[string]func(*testing.T) *world{"ordinary": newWorld, "addressable": newAddressableWorld} {
		t.Run(name, func(t *testing.T) {
			w := newFixture(t)
			w.killRouters(hostRouter, transitRouter)
			heard := []string{"center", "core", "site", "deleted"}
			connectivity := w.newConfirmedView(heard...).SummarizeConnectivity()
			const expected = "routers center, core are running, but separated from controller c1 by a partition"
			if !strings.Contains(connectivity.Summary, expected) || strings.Contains(connectivity.Summary, "offline") || connectivity.NextStep != partitionStep {
				t.Errorf("connectivity = %v, expected %q", connectivity, expected)
			}
			if state := w.newConfirmedView(heard...).Topology().Routers[hostRouter].State; state != "cut off" {
				t.Errorf("state=%q, expected cut off", state)
			}
			explanation := w.newConfirmedView(heard...).Explain("scanner", "wms")
			if explanation.Cause != "partition" || explanation.Verdict.Severity != warning || strings.Contains(explanation.String(), "offline") {
				t.Errorf("explanation = %v, expected an uncertain verdict with cause partition", explanation)
			}
			if cause := w.newConfirmedView("core").Explain("scanner", "wms").Cause; cause != "host_down" {
				t.Errorf("cause=%q while no controller hears the host's router, expected host_down", cause)
			}
			w.deletePolicy("bind")
			if cause := w.newConfirmedView(heard...).Explain("scanner", "wms").Cause; cause != "host_down" {
				t.Errorf("cause=%q without a bind policy, expected host_down", cause)
			}
		})
	}
}
