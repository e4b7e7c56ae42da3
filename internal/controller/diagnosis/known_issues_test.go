package diagnosis

import (
	"slices"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
)

// Both hosts are at router site in the east, and also bind through a router in the west.
func TestKnownIssueTwoHostsOfOneRegionCauseNoWarning(t *testing.T) {
	f := newSiteFleet(t)
	f.addDevices("site", 2)
	service := f.addIdentityHost("site")
	second, _ := f.snapshot.IdentityByName("site-device-1")
	f.terminators = append(f.terminators, routing.TerminatorStatus{Service: service, Host: second.ID, Router: f.findRouter("site"), Online: true, Allowed: true})
	hasWarning := func() bool {
		return slices.ContainsFunc(f.newView().ListWarnings(), func(warning string) bool { return strings.Contains(warning, "printer") })
	}
	if !hasWarning() {
		t.Fatal("two hosts at one router cause no warning")
	}
	for _, terminator := range slices.Clone(f.terminators) {
		if terminator.Service == service {
			terminator.Router = f.findRouter("west-1")
			f.terminators = append(f.terminators, terminator)
		}
	}
	if !hasWarning() {
		t.Skip("expected failure: the warning ends once both hosts also use a router of another region")
	}
	t.Error("the known issue no longer shows")
}
