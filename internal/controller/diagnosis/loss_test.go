package diagnosis

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// newWarehouses has a site that is restricted to the east, a site with default links, and shared routers in two regions.
func newWarehouses(t *testing.T) *fleet {
	f := newFleet(t)
	f.addRouter(&apiv1.Router{Name: "walled", Region: "east", Attributes: []string{"walled"}, Uplinks: []string{"east-1", "east-2"}}, 5, "east-1", "east-2")
	f.addRouter(&apiv1.Router{Name: "site", Region: "east", Attributes: []string{"site"}}, 5, "east-1", "central-1", "west-1")
	f.addRouter(&apiv1.Router{Name: "shared-east", Region: "east", Attributes: []string{"shared"}}, 50, "east-1", "west-1")
	f.addRouter(&apiv1.Router{Name: "shared-west", Region: "west", Attributes: []string{"shared"}}, 40, "east-2", "west-2")
	for index, router := range []string{"walled", "site", "shared-east", "shared-west"} {
		f.addDevices(router, 1<<index)
	}
	f.addService(&apiv1.Service{Name: "printer"}, "walled")
	f.addService(&apiv1.Service{Name: "billing"}, "shared-east")
	f.addService(&apiv1.Service{Name: "wms"}, "shared-east", "shared-west")
	f.addService(&apiv1.Service{Name: "planned"})
	return f
}

func listMembers(regions ...string) (members []*apiv1.MemberStatus) {
	for _, region := range regions {
		members = append(members, &apiv1.MemberStatus{Region: region, Voter: true, Reachable: true})
	}
	return members
}

func TestPredictLoss(t *testing.T) {
	type request = apiv1.PredictLossRequest
	type sites = []*apiv1.DisplacedSite
	walled := &apiv1.DisplacedSite{Router: "walled", DisplacedDeviceCount: 1, StrandedDeviceCount: 1}
	for _, testCase := range []struct {
		name     string
		change   func(*fleet, []*apiv1.MemberStatus)
		request  *request
		index    int
		expected *apiv1.LossPrediction
	}{
		{"a data center", nil, &request{}, 2, &apiv1.LossPrediction{
			Loss: "controllers and transit routers of east", CutOffRouters: []string{"walled"}, LostServices: []string{"printer"}, DisplacedDeviceCount: 1, StrandedDeviceCount: 1,
			DisplacedSites: sites{walled},
		}},
		{"a whole region", nil, &request{}, 3, &apiv1.LossPrediction{
			Loss: "all of east", LostServices: []string{"billing", "printer"}, DisplacedDeviceCount: 7, StrandedDeviceCount: 3, SaturatedRouters: []string{"shared-west"},
			DisplacedSites: sites{{Router: "site", DisplacedDeviceCount: 2, StrandedDeviceCount: 2}, walled, {Router: "shared-east", DisplacedDeviceCount: 4}},
		}},
		{"a region with a minority", nil, &request{Regions: []string{"central"}}, 0, &apiv1.LossPrediction{Loss: "all of central", KeepsQuorum: true}},
		{"a minority beside a dead controller", func(_ *fleet, members []*apiv1.MemberStatus) { members[0].Reachable = false },
			&request{Regions: []string{"central"}, Routers: []string{"east-1"}}, 0, &apiv1.LossPrediction{Loss: "all of central, router east-1", KeepsQuorum: true}},
		{"a minority beside two dead controllers", func(_ *fleet, members []*apiv1.MemberStatus) {
			members[0].Reachable, members[1].Reachable = false, false
		},
			&request{Regions: []string{"central"}}, 0, &apiv1.LossPrediction{Loss: "all of central"}},
		{"the last working uplink", func(f *fleet, _ []*apiv1.MemberStatus) { f.killRouter("east-2") }, &request{Routers: []string{"west-2"}}, 0, &apiv1.LossPrediction{
			Loss: "router west-2", KeepsQuorum: true, CutOffRouters: []string{"shared-west"}, DisplacedDeviceCount: 8, SaturatedRouters: []string{"shared-east"},
			DisplacedSites: sites{{Router: "shared-west", DisplacedDeviceCount: 8}},
		}},
		{"what is cut off already", func(f *fleet, _ []*apiv1.MemberStatus) { f.cutLinks("walled") },
			&request{Routers: []string{"walled"}}, 0, &apiv1.LossPrediction{Loss: "router walled", KeepsQuorum: true}},
		{"a busy transit router", func(f *fleet, _ []*apiv1.MemberStatus) { f.findStatus("west-1").CPUPercent = 78 },
			&request{Routers: []string{"central-2"}}, 0, &apiv1.LossPrediction{Loss: "router central-2", KeepsQuorum: true, SaturatedRouters: []string{"west-1"}}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			f, members := newWarehouses(t), listMembers("east", "east", "east", "central", "west")
			if testCase.change != nil {
				testCase.change(f, members)
			}
			response, err := f.newView().PredictLoss(testCase.request, members)
			if err != nil || !proto.Equal(response.Items[testCase.index], testCase.expected) {
				t.Errorf("response = %v, error = %v, expected item %d to be %v", response, err, testCase.index, testCase.expected)
			}
		})
	}
}

func TestPredictLossRefusesUnknownNames(t *testing.T) {
	for _, request := range []*apiv1.PredictLossRequest{{Regions: []string{"south"}}, {Regions: []string{""}}, {Routers: []string{"east"}}} {
		if _, err := newFleet(t).newView().PredictLoss(request, nil); !errors.Is(err, apierror.NotFound) {
			t.Errorf("request %v: error = %v, expected NOT_FOUND", request, err)
		}
	}
}

func TestWarningsNameWhatDependsOnOneRegion(t *testing.T) {
	f := newWarehouses(t)
	f.addService(&apiv1.Service{Name: "scale", Attributes: []string{singleRegionAttribute}}, "site")
	requireWarnings := func(expected ...string) {
		t.Helper()
		if actual := f.newView().ListWarnings(); !slices.EqualFunc(actual, expected, strings.HasPrefix) {
			t.Errorf("warnings = %q, expected the prefixes %q", actual, expected)
		}
	}
	const restricted = "the `uplinks` setting of router walled names transit routers of one region only, east"
	requireWarnings(restricted, "the hosts of services billing, printer are all in one region, east")
	f.killRouter("west-2")
	f.killRouter("shared-east")
	f.killRouter("walled")
	requireWarnings(restricted, "the working uplinks of router shared-west are all in one region, east", "the hosts of service wms are all in one region, west")
}

// BenchmarkPredictLoss has 2,000 sites of two routers and 150 devices.
func BenchmarkPredictLoss(b *testing.B) {
	f := newFleet(b)
	for index := range 4000 {
		name, region := fmt.Sprintf("edge-%d", index), []string{"east", "central", "west"}[index/2%3]
		f.addRouter(&apiv1.Router{Name: name, Region: region, Attributes: []string{fmt.Sprintf("site-%d", index/2)}}, 5, "east-1", "east-2", "central-1", "central-2", "west-1", "west-2")
		f.addDevices(name, 75)
	}
	b.Run("prediction", func(b *testing.B) {
		for b.Loop() {
			if _, err := f.newView().PredictLoss(&apiv1.PredictLossRequest{}, nil); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("topology", func(b *testing.B) {
		for b.Loop() {
			f.newView().Topology()
		}
	})
	b.Run("warnings", func(b *testing.B) {
		for b.Loop() {
			f.newView().ListWarnings()
		}
	})
}

func TestSoleVoterKeepsQuorumOnlyWithASecondDisk(t *testing.T) {
	for _, isStandbyReachable := range []bool{false, true} {
		members := []*apiv1.MemberStatus{{Region: "east", Voter: true, Reachable: true}, {Region: "east", Standby: true, Reachable: isStandbyReachable}, {Region: "west"}}
		if keepsQuorum := KeepsQuorum(members, []string{"west"}); keepsQuorum != isStandbyReachable {
			t.Errorf("is_standby_reachable=%t: keeps_quorum=%t", isStandbyReachable, keepsQuorum)
		}
	}
}
