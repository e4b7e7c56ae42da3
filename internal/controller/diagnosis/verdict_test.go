package diagnosis

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/presence"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const scannerName = "site-device-0"

// newScannerFleet lets scannerName dial the services with the attribute granted.
func newScannerFleet(t *testing.T) *fleet {
	f := newFleet(t)
	f.addRouter(&apiv1.Router{Name: "site", Region: "east", Attributes: []string{"site"}}, 0, "east-1", "west-1")
	f.addRouter(&apiv1.Router{Name: "hosting", Region: "west"}, 0, "east-1", "west-1")
	f.addRouter(&apiv1.Router{Name: "remote", Region: "west"}, 0, "west-2")
	f.addDevices("site", 1)
	f.put(&apiv1.Policy{Name: "dial", Action: apiv1.Action_ACTION_DIAL, Identities: &apiv1.Selector{All: true}, Services: &apiv1.Selector{AnyOf: []string{"granted"}}})
	return f
}

func newGrantedService(name string, addresses ...string) *apiv1.Service {
	return &apiv1.Service{Name: name, Attributes: []string{"granted"}, Addresses: addresses}
}

func TestDeviceVerdictUsesEveryService(t *testing.T) {
	addWorking := func(f *fleet) { f.addService(newGrantedService("wms"), "hosting") }
	for _, testCase := range []struct {
		name, expectedHeadline string
		change                 func(*fleet)
		expectedUnreachable    []string
	}{
		{"no grant", "Online, but no policy lets it reach any service", func(*fleet) {}, nil},
		{"a planned service beside a working one", "Online, and can connect", func(f *fleet) {
			addWorking(f)
			f.addService(newGrantedService("planned"))
		}, nil},
		{"only a service that nobody hosts", "Cannot connect: the service has never been hosted", func(f *fleet) { f.addService(newGrantedService("planned")) }, []string{"planned"}},
		{"the only host is cut off", "Cannot connect: there is no path to the host", func(f *fleet) {
			addWorking(f)
			f.cutLinks("hosting")
		}, []string{"wms"}},
		{"the last of 122 is cut off", "Online, but it cannot reach 1 of its 122 services", func(f *fleet) {
			for index := range 121 {
				f.addService(newGrantedService(fmt.Sprintf("service-%d", index)), "hosting")
			}
			f.addService(newGrantedService("zebra"), "remote")
			f.killRouter("west-2")
		}, []string{"zebra"}},
		{"denials, one of them granted since", "Online, but it was denied 1 service", func(f *fleet) {
			addWorking(f)
			f.devices.RecordDenial(scannerName, "wms")
			f.devices.RecordDenial(scannerName, "payroll")
		}, nil},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			f := newScannerFleet(t)
			testCase.change(f)
			actual := f.newView().Explain(scannerName, "")
			isGood := actual.Verdict.Severity == good
			if actual.Verdict.Headline != testCase.expectedHeadline || !slices.Equal(actual.UnreachableServices, testCase.expectedUnreachable) || isGood != (actual.Verdict.NextStep == "") {
				t.Errorf("explanation = %v, expected %q with unreachable services %q", actual, testCase.expectedHeadline, testCase.expectedUnreachable)
			}
		})
	}
}

func TestServiceAndRouterVerdictsShowACutOffHost(t *testing.T) {
	f := newScannerFleet(t)
	f.addService(newGrantedService("wms"), "remote")
	f.killRouter("west-2")
	view, service := f.newView(), ids.Service(f.snapshot.ServiceByName("wms").Id)
	if verdict := view.JudgeService(service, 2); verdict.Headline != "Cut off from other sites, which affects 2 identities" || !strings.Contains(verdict.NextStep, "router remote") {
		t.Errorf("verdict of the service = %v", verdict)
	}
	if verdict := view.JudgeRouter(f.findRouter("remote")); verdict.Headline != "Cut off, which affects 0 devices and 1 service" {
		t.Errorf("verdict of the router = %v", verdict)
	}
}

func TestOneFaultMarksOneRouter(t *testing.T) {
	for expected, change := range map[string]func(*fleet){
		"east-1 offline":   func(f *fleet) { f.killRouter("east-1") },
		"east-1 cut off":   func(f *fleet) { f.cutLinks("east-1") },
		"hosting degraded": func(f *fleet) { f.links[len(f.links)-2].Up = false },
		"site incompatible version": func(f *fleet) {
			f.killRouter("site")
			f.devices.RecordRefusal(presence.Holder{Role: pki.RoleRouter, ID: uint32(f.findRouter("site"))}, "holdfast-control/1")
		},
	} {
		f := newScannerFleet(t)
		change(f)
		var faults []string
		for _, router := range f.newView().Topology().Routers {
			if router.State != "online" {
				faults = append(faults, router.Name+" "+router.State)
			}
		}
		if !slices.Equal(faults, []string{expected}) {
			t.Errorf("faults = %q, expected only %q", faults, expected)
		}
		if nextStep := f.newView().SummarizeConnectivity().NextStep; strings.HasPrefix(nextStep, "Install") != strings.HasSuffix(expected, IncompatibleState) {
			t.Errorf("%s: next step = %q", expected, nextStep)
		}
	}
}

func TestExplainSelectsTheServiceOfADestination(t *testing.T) {
	f := newScannerFleet(t)
	f.addService(newGrantedService("subnet", "*.site12.example", "10.20.0.0/24"), "hosting")
	f.addService(newGrantedService("printer", "printer.site12.example"))
	f.addService(&apiv1.Service{Name: "camera", Addresses: []string{"camera.site12.example", "camera.example"}}, "hosting")
	f.addService(newGrantedService("odd.site12.example:80"), "hosting")
	for target, expected := range map[string][2]string{
		"Printer.site12.example.:9100": {"printer", "never_hosted"},
		"10.20.0.7:80":                 {"subnet", ""},
		"camera.site12.example:80":     {"subnet", ""},
		"camera.example:80":            {"camera", "no_policy"},
		"subnet.holdfast.internal:80":  {"subnet", ""},
		"odd.site12.example:80":        {"odd.site12.example:80", ""},
		"udp://10.20.0.7:161":          {"", "unknown_service"},
		"other.example:80":             {"", "unknown_service"},
	} {
		if actual := f.newView().Explain(scannerName, target); [2]string{actual.Service, actual.Cause} != expected {
			t.Errorf("target=%q: service=%q cause=%q, expected %q", target, actual.Service, actual.Cause, expected)
		}
	}
}
