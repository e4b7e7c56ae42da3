package diagnosis

import (
	"slices"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Two hosts each bind through router site in the east, and through a router in the west.
func TestRegionOfAHostIsStatedOrThatOfItsNearestRouter(t *testing.T) {
	type locations struct{ atEast, atWest routing.HostLocation }
	measure := func(eastTier, westTier uint32) locations {
		return locations{routing.HostLocation{DistanceTier: eastTier}, routing.HostLocation{DistanceTier: westTier}}
	}
	stated := locations{routing.HostLocation{Region: "east", DistanceTier: 5}, routing.HostLocation{Region: "east", DistanceTier: 1}}
	for name, testCase := range map[string]struct {
		hosts                  [2]locations
		isLost, isPossiblyLost bool
	}{
		"both near the east":      {[2]locations{measure(1, 3), measure(2, 7)}, true, false},
		"one near each":           {[2]locations{measure(1, 6), measure(6, 1)}, false, false},
		"stated against distance": {[2]locations{measure(1, 6), stated}, true, false},
		"equally near":            {[2]locations{measure(1, 6), measure(1, 2)}, false, true},
		"one distance unknown":    {[2]locations{measure(1, 6), measure(0, 6)}, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSiteFleet(t)
			f.addDevices("site", 2)
			service := f.addIdentityHost("site")
			f.terminators = slices.DeleteFunc(f.terminators, func(each routing.TerminatorStatus) bool { return each.Service == service })
			for index, identityName := range []string{"site-device-0", "site-device-1"} {
				identity, _ := f.snapshot.IdentityByName(identityName)
				for router, location := range map[string]routing.HostLocation{"site": testCase.hosts[index].atEast, "west-1": testCase.hosts[index].atWest} {
					f.terminators = append(f.terminators, routing.TerminatorStatus{
						Service: service, Host: identity.ID, Router: f.findRouter(router), Online: true, Allowed: true, Location: location,
					})
				}
			}
			warnings := f.newView().ListWarnings()
			if slices.ContainsFunc(warnings, func(warning string) bool { return strings.Contains(warning, "printer") }) != testCase.isLost {
				t.Errorf("warnings = %q, expected one of service printer=%t", warnings, testCase.isLost)
			}
			response, err := f.newView().PredictLoss(&apiv1.PredictLossRequest{Regions: []string{"east"}}, nil)
			if err != nil {
				t.Fatal(err)
			}
			prediction := response.Items[0]
			if slices.Contains(prediction.LostServices, "printer") != testCase.isLost || slices.Contains(prediction.PossiblyLostServices, "printer") != testCase.isPossiblyLost {
				t.Errorf("prediction = %v, expected lost=%t possibly_lost=%t", prediction, testCase.isLost, testCase.isPossiblyLost)
			}
		})
	}
}
