package diagnosis

import (
	"strings"
	"testing"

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
