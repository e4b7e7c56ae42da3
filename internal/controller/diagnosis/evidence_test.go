package diagnosis

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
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
	f.findStatus("site").Silence = protocol.CloseTimeout
	f.checkSiteCause("app", "")
	for _, silence := range []time.Duration{maxRouterSilence, protocol.CloseTimeout} {
		for index := range f.routers {
			f.routers[index].Silence = silence
		}
		f.checkSiteCause("app", "network_down")
	}
}

func TestDestinationNeedsTargetOfItsProtocol(t *testing.T) {
	f := newSiteFleet(t)
	f.checkSiteCause("10.20.0.7:53", "")
	f.checkSiteCause("udp://10.20.0.7:53", "wrong_protocol")
}

// directFleet proposes a direct route, as a ticket does within a region.
type directFleet struct{ *fleet }

func (f directFleet) FindPath(ingress ids.Router, _ ids.Service, _ string) ([]ids.Router, error) {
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

func TestLinkThatHasNotTimedOutIsNoEvidence(t *testing.T) {
	f := newSiteFleet(t)
	f.findStatus("site").Silence = maxRouterSilence
	f.checkSiteCause("app", "router_silent")
	if outage, _ := f.newView().DescribeOutage(); outage == "" {
		t.Error("outage is empty, although the only usable router is silent")
	}
}

// Until CloseTimeout, a router that has lost only its control connections gives the same evidence as a paused one.
func TestSilentRouterIsNotReportedAsOffline(t *testing.T) {
	for _, router := range []string{"site", "depot"} {
		f := newSiteFleet(t)
		f.findStatus(router).Silence = maxRouterSilence
		view := f.newView()
		network := JudgeNetwork(&apiv1.NetworkSummary{Connectivity: view.SummarizeConnectivity()})
		for _, verdict := range []*apiv1.Verdict{network, view.Explain("site-device-0", "app").Verdict, view.Explain("site-device-0", "").Verdict, view.JudgeRouter(f.findRouter(router))} {
			if text := strings.ToLower(verdict.Headline + verdict.Detail); verdict.Severity == good && verdict != network || strings.Contains(text, "cannot connect") || strings.Contains(text, "offline") {
				t.Errorf("verdict = %v for silent router %s, expected an unconfirmed fault", verdict, router)
			}
		}
		if !view.MayBeRunning(f.findRouter(router), f.findStatus(router).Incarnation) {
			t.Errorf("MayBeRunning(%s) = false, expected true", router)
		}
	}
}

func TestSilenceHidesNoOtherCause(t *testing.T) {
	f := newSiteFleet(t)
	f.findStatus("west-1").Silence = maxRouterSilence
	f.killRouter("site")
	f.checkSiteCause("app", "site_cut_off")
	if f.newView().IsOutageUnconfirmed() {
		t.Error("the outage is unconfirmed, although the only usable router is offline")
	}
}

func TestIsolationOfEveryUsableRouterIsOutage(t *testing.T) {
	f := newSiteFleet(t)
	f.cutLinks("site")
	if outage, _ := f.newView().DescribeOutage(); outage == "" {
		t.Error("outage is empty, although the only usable router has no link")
	}
}

// forbidRouter lets the devices at router site use only router depot.
func (f *fleet) forbidRouter() {
	f.put(&apiv1.Policy{Name: "use-site", Action: apiv1.Action_ACTION_USE_ROUTER, Identities: &apiv1.Selector{All: true}, Routers: &apiv1.Selector{Names: []string{"depot"}}})
}

func TestDeviceAtForbiddenRouterCannotConnect(t *testing.T) {
	f := newSiteFleet(t)
	f.forbidRouter()
	f.checkSiteCause("app", "forbidden_router")
	f.checkSiteCause("", "forbidden_router")
}

// addIdentityHost has site-device-0 host the new service printer through routers.
func (f *fleet) addIdentityHost(routers ...string) ids.Service {
	f.put(&apiv1.Service{Name: "printer"})
	f.put(&apiv1.Policy{Name: "bind", Action: apiv1.Action_ACTION_BIND, Identities: &apiv1.Selector{All: true}, Services: &apiv1.Selector{All: true}})
	identity, _ := f.snapshot.IdentityByName("site-device-0")
	service := ids.Service(f.snapshot.ServiceByName("printer").Id)
	for _, router := range routers {
		f.terminators = append(f.terminators, routing.TerminatorStatus{Service: service, Host: identity.ID, Router: f.findRouter(router), Online: true, Allowed: true})
	}
	return service
}

func TestHostAtForbiddenRouterHasNotWithdrawn(t *testing.T) {
	f := newSiteFleet(t)
	service := f.addIdentityHost("site")
	f.terminators[len(f.terminators)-1].Online = false
	f.forbidRouter()
	if detail := f.newView().DescribeHosts(service, 0, 1)[0].Detail; !strings.Contains(detail, "use_router") {
		t.Errorf("detail=%q, expected the missing use_router policy", detail)
	}
}

func TestHostWithRoutersInTwoRegionsIsInOne(t *testing.T) {
	f := newSiteFleet(t)
	f.addIdentityHost("site", "west-1")
	if warnings := f.newView().ListWarnings(); !slices.ContainsFunc(warnings, func(warning string) bool { return strings.Contains(warning, "service printer") }) {
		t.Errorf("warnings=%q, expected one of service printer", warnings)
	}
	for region, expected := range map[string][]string{"east": {"printer"}, "west": {"printer"}, "central": nil} {
		response, err := f.newView().PredictLoss(&apiv1.PredictLossRequest{Regions: []string{region}}, nil)
		if err != nil || !slices.Equal(response.Items[0].PossiblyLostServices, expected) {
			t.Errorf("PredictLoss(%s) = %v, %v; expected possibly_lost_services=%q", region, response, err, expected)
		}
	}
}

func TestHostAtRouterWithoutControllerIsUnconfirmed(t *testing.T) {
	f := newSiteFleet(t)
	f.findStatus("depot").Connected = false
	f.checkSiteCause("app", "host_unconfirmed")
	view := f.newView()
	if verdict := view.Explain("site-device-0", "app").Verdict; verdict.Severity != warning {
		t.Errorf("verdict = %v, expected a warning, because a dial may work", verdict)
	}
	if counts := view.CountHosts(f.terminators[0].Service); counts.Reachable != 0 {
		t.Errorf("counts = %+v, expected no reachable host", counts)
	}
}

func TestPredictionIncludesHostAtUnheardRouter(t *testing.T) {
	f := newSiteFleet(t)
	f.findStatus("depot").Connected = false
	if response, err := f.newView().PredictLoss(&apiv1.PredictLossRequest{Regions: []string{"east"}}, nil); err != nil || !slices.Contains(response.Items[0].LostServices, "app") {
		t.Errorf("PredictLoss(east) = %v, %v; expected app in lost_services", response, err)
	}
	if warnings := f.newView().ListWarnings(); !slices.ContainsFunc(warnings, func(warning string) bool { return strings.Contains(warning, "service app") }) {
		t.Errorf("warnings=%q, expected one of service app", warnings)
	}
}

func TestIdentityVerdictStatesThatHostIsUnconfirmed(t *testing.T) {
	f := newSiteFleet(t)
	f.addIdentityHost("site")
	f.findStatus("depot").Connected = false
	if verdict := f.newView().Explain("site-device-0", "").Verdict; !strings.Contains(verdict.Headline, "cannot confirm") {
		t.Errorf("verdict = %v, expected the condition that a host is unconfirmed", verdict)
	}
}

func TestServiceThatOtherControllerHearsIsOnline(t *testing.T) {
	f := newSiteFleet(t)
	f.findStatus("depot").Connected = false
	if response := f.newView().Explain("site-device-0", ""); response.UnconfirmedServiceCount != 1 {
		t.Errorf("response = %v, expected unconfirmed_service_count=1", response)
	}
	view, service := f.newView(), f.terminators[0].Service
	view.ConfirmServices([]string{"app", "absent"})
	if verdict := view.Explain("site-device-0", "").Verdict; verdict.Severity != good || view.IsUnconfirmed(service) || view.ReadServiceState(service) != apiv1.ServiceState_SERVICE_STATE_ONLINE {
		t.Errorf("verdict = %v, state=%s, expected that service app is online", verdict, view.ReadServiceState(service))
	}
}

func TestInstancesOfOneIdentityAreSeparateHosts(t *testing.T) {
	f := newSiteFleet(t)
	f.addIdentityHost("site", "west-1")
	f.terminators[len(f.terminators)-1].Instance = "second"
	if warnings := f.newView().ListWarnings(); slices.ContainsFunc(warnings, func(warning string) bool { return strings.Contains(warning, "printer") }) {
		t.Errorf("warnings=%q, expected none of service printer", warnings)
	}
	if response, err := f.newView().PredictLoss(&apiv1.PredictLossRequest{Regions: []string{"west"}}, nil); err != nil || len(response.Items[0].PossiblyLostServices) > 0 {
		t.Errorf("PredictLoss(west) = %v, %v; expected no possibly_lost_services", response, err)
	}
}

func TestOutageAfterRestoreNamesLastEpoch(t *testing.T) {
	const firstIndexOfEpoch = 1 << 40
	f := newFleet(t)
	for router := range f.snapshot.Routers() {
		f.killRouter(router.Name)
	}
	if _, nextStep := f.newView().DescribeOutage(); nextStep != routersDownStep {
		t.Errorf("next_step = %q in cluster epoch 0, expected %q", nextStep, routersDownStep)
	}
	var err error
	if f.snapshot, _, err = f.snapshot.Apply(firstIndexOfEpoch, &apiv1.Transaction{}); err != nil {
		t.Fatal(err)
	}
	if _, nextStep := f.newView().DescribeOutage(); !strings.Contains(nextStep, "--last-epoch") {
		t.Errorf("next_step = %q after a restore, expected --last-epoch", nextStep)
	}
}
