package diagnosis

import (
	"slices"
	"strings"
	"testing"
	"time"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func newAddressableWorld(t *testing.T) *world {
	w := newWorld(t)
	w.apply(&apiv1.Transaction{Revision: 3})
	w.put(&apiv1.Service{Name: "wms", Addressable: true})
	w.devices.RecordHosts(w.state.Snapshot, hostRouter, &wirev1.PresenceReport{Terminators: []*wirev1.Presence{{ServiceId: serviceID, HostId: serverID, Online: true}}})
	return w
}

func TestAddressableServiceHasOrdinaryDiagnosis(t *testing.T) {
	for name, testCase := range map[string]struct {
		applyFault    func(*world)
		expectedCause string
	}{
		"healthy":        {func(*world) {}, ""},
		"dead router":    {func(w *world) { w.killRouters(hostRouter) }, "host_down"},
		"exited host":    {func(w *world) { w.isHosted = false }, "host_down"},
		"disabled host":  {func(w *world) { w.put(&apiv1.HostSettings{Service: "wms", Host: "server", Disabled: true}) }, "host_down"},
		"cut off":        {func(w *world) { w.isCut[hostRouter] = true }, "no_path"},
		"cut off client": {func(w *world) { w.isCut[siteRouter] = true }, "site_cut_off"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newAddressableWorld(t)
			testCase.applyFault(w)
			newView := func() *View { return NewView("c1", w.state, w, w.devices, w.nowMs) }
			for _, service := range []string{"wms", ""} {
				if actual := newView().Explain("scanner", service); actual.Cause != testCase.expectedCause {
					t.Errorf("service=%q: explanation = %v, expected cause %q", service, actual, testCase.expectedCause)
				}
			}
			isHealthy, expectedState := testCase.expectedCause == "" || w.isCut[siteRouter], apiv1.ServiceState_SERVICE_STATE_OFFLINE
			if isHealthy {
				expectedState = apiv1.ServiceState_SERVICE_STATE_ONLINE
			}
			state, summary, verdict := newView().ReadServiceState(serviceID), newView().SummarizeServices()[serviceID], newView().JudgeService(serviceID, 1)
			if state != expectedState || summary.IsReachable != isHealthy || (verdict.Severity == good) != isHealthy {
				t.Errorf("state=%s summary=%+v verdict=%v, expected state=%s", state, summary, verdict, expectedState)
			}
		})
	}
}

func TestLossPredictionCoversAddressableService(t *testing.T) {
	w := newAddressableWorld(t)
	response, err := NewView("c1", w.state, w, w.devices, w.nowMs).PredictLoss(&apiv1.PredictLossRequest{Routers: []string{"center"}}, nil)
	if err != nil || !slices.Equal(response.Items[0].LostServices, []string{"wms"}) {
		t.Errorf("response = %v, error = %v, expected the loss of wms", response, err)
	}
}

func TestDeletedHostIsNotDownWithoutQuorum(t *testing.T) {
	for timeWithQuorum, expected := range map[time.Duration]bool{time.Minute: false, 0: true} {
		w := newWorld(t)
		w.devices.RecordHosts(w.state.Snapshot, siteRouter, &wirev1.PresenceReport{Terminators: []*wirev1.Presence{{ServiceId: serviceID, HostId: scannerID, Online: true}}})
		w.state.Status.Age = 10 * time.Second
		w.nowMs += (timeWithQuorum + w.state.Status.Age).Milliseconds()
		if actual := NewView("c1", w.state, w, w.devices, w.nowMs).IsDegraded(serviceID); actual != expected {
			t.Errorf("time_with_quorum=%s: is_degraded=%t, expected %t", timeWithQuorum, actual, expected)
		}
	}
}

func TestHostWithoutBindPolicyIsNotCalledDown(t *testing.T) {
	w := newAddressableWorld(t)
	w.deletePolicy("bind")
	const expected = "Cannot connect: the configuration does not let the host serve"
	if verdict := w.newConfirmedView().ExplainHost("scanner", "wms", "server").Verdict; verdict.Headline != expected {
		t.Errorf("verdict = %v, expected headline=%q", verdict, expected)
	}
}

func TestNextStepNamesHostOfOfflineAddressableService(t *testing.T) {
	w := newAddressableWorld(t)
	w.isHosted = false
	view := w.newConfirmedView()
	offline := &apiv1.OfflineService{Name: "wms", TerminatorCount: uint32(view.CountHosts(serviceID).Terminators), Hosts: view.DescribeHosts(serviceID, 0, 1)}
	verdict := JudgeNetwork(&apiv1.NetworkSummary{Connectivity: view.SummarizeConnectivity(), OfflineServices: []*apiv1.OfflineService{offline}, OfflineServiceCount: 1})
	if !strings.Contains(verdict.NextStep, "host server") || strings.Contains(verdict.NextStep, "get terminators") {
		t.Errorf("next_step=%q, expected the host, which `get terminators` omits", verdict.NextStep)
	}
}
