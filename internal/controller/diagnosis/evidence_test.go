package diagnosis

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestPredictionCountsNoVoterWithStalledDisk(t *testing.T) {
	members := []*apiv1.MemberStatus{
		{Region: "east", Voter: true, Reachable: true}, {Region: "central", Voter: true, Reachable: true},
		{Region: "west", Voter: true, Reachable: true, DiskStalled: true},
	}
	response, err := newFleet(t).newView().PredictLoss(&apiv1.PredictLossRequest{Regions: []string{"east"}}, members)
	if err != nil || response.Items[0].KeepsQuorum {
		t.Errorf("PredictLoss = %v, %v; expected keeps_quorum=false", response, err)
	}
}

// newSiteFleet has a device at router site, and the service app at router depot.
func newSiteFleet(t *testing.T) *fleet {
	f := newFleet(t)
	f.addRouter(&apiv1.Router{Name: "site", Region: "east", Attributes: []string{"site"}}, 10, "east-1")
	f.addRouter(&apiv1.Router{Name: "depot", Region: "east"}, 10, "east-1")
	f.addDevices("site", 1)
	f.addService(&apiv1.Service{Name: "app", Addresses: []string{"10.20.0.7"}, Ports: []string{"tcp/53", "udp/53"}}, "depot")
	f.put(&apiv1.Policy{Name: "dial", Action: apiv1.Action_ACTION_DIAL, Identities: &apiv1.Selector{All: true}, Services: &apiv1.Selector{All: true}})
	f.checkSiteCause("app", "")
	return f
}

func (f *fleet) checkSiteCause(target, expected string) {
	f.Helper()
	if response := f.newView().Explain("site-device-0", target); response.Cause != expected {
		f.Errorf("cause=%q for target=%s, expected %q: %v", response.Cause, target, expected, response.Verdict)
	}
}

func TestDeviceWithoutSessionNeedsConnectedRouter(t *testing.T) {
	f := newSiteFleet(t)
	f.findStatus("site").Connected = false
	f.checkSiteCause("app", "no_controller")
	if devices, _ := f.newView().ListDevices(&apiv1.ListDevicesRequest{}); devices[0].Online {
		t.Errorf("device = %v, expected online=false", devices[0])
	}
	if summary := f.newView().SummarizeConnectivity(); summary.AffectedDeviceCount != 1 {
		t.Errorf("connectivity = %v, expected affected_device_count=1", summary)
	}
}

func TestLossOfEveryUsableRouterIsOutage(t *testing.T) {
	f := newSiteFleet(t)
	f.killRouter("site")
	if verdict := JudgeNetwork(&apiv1.NetworkSummary{Connectivity: f.newView().SummarizeConnectivity()}); verdict.Headline != "Devices cannot connect" {
		t.Errorf("verdict = %v, expected an outage", verdict)
	}
}

func TestSilentRouterNeedsHeardNeighbor(t *testing.T) {
	f := newSiteFleet(t)
	f.findStatus("site").Silence = maxRouterSilence
	f.checkSiteCause("app", "")
	for index := range f.routers {
		f.routers[index].Silence = maxRouterSilence
	}
	f.checkSiteCause("app", "network_down")
}

func TestDestinationNeedsTargetOfItsProtocol(t *testing.T) {
	f := newSiteFleet(t)
	f.checkSiteCause("10.20.0.7:53", "")
	f.checkSiteCause("udp://10.20.0.7:53", "wrong_protocol")
}

// directFleet proposes a direct route, as a ticket does within a region.
type directFleet struct{ *fleet }

func (f directFleet) FindPath(ingress ids.Router, _ ids.Service) ([]ids.Router, error) {
	return []ids.Router{ingress, f.findRouter("depot")}, nil
}

func TestProposedDirectLinkIsNoPath(t *testing.T) {
	f := newSiteFleet(t)
	f.killRouter("east-1")
	view := NewView("c1", f.newView().State, directFleet{f}, f.devices, fleetTimeMs)
	if response := view.Explain("site-device-0", "app"); response.Cause != "direct_link_only" {
		t.Errorf("cause=%q, expected direct_link_only", response.Cause)
	}
}
