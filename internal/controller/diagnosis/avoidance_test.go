package diagnosis

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestStatusAndExplainNameWhatIsAvoided(t *testing.T) {
	const host, router = wirev1.AvoidedKind_AVOIDED_KIND_HOST, wirev1.AvoidedKind_AVOIDED_KIND_ROUTER
	const late, stalls = wirev1.AvoidanceReason_AVOIDANCE_REASON_LATE_ANSWERS, wirev1.AvoidanceReason_AVOIDANCE_REASON_STALLS
	w := newWorld(t)
	w.avoidances = map[ids.Router][]*wirev1.Avoidance{
		hostRouter: {
			{Kind: host, Id: serverID, Reason: late, AgeMs: 90_000, DelayMs: 120},
			{Kind: host, Id: 99, Reason: late},
			{Kind: 99, Id: serverID, Reason: late},
			{Kind: host, Id: serverID, Reason: 99},
		},
		siteRouter: {{Kind: host, Id: serverID, Reason: late, AgeMs: 80_000, DelayMs: 150}, {Kind: router, Id: siteRouter, Reason: stalls, AgeMs: 5000, DelayMs: 60}},
	}
	expected := []string{
		"host server has been avoided for 1m30s, because its answers are late (mean delay 150ms, measured by routers center, site): check its processors, and its line for loss",
		"router site has been avoided for 5s, because its process stalls (mean delay 60ms, measured by router site): check its processors and its CPU quota",
	}
	view := NewView("c1", w.state, w, w.devices, w.nowMs)
	if warnings := view.ListWarnings(); !slices.Equal(warnings, expected) {
		t.Errorf("warnings = %q, expected %q", warnings, expected)
	}
	response := view.Explain("scanner", "wms")
	if !response.Connectable {
		t.Errorf("steps = %v, expected a connection", response.Steps)
	}
	for _, step := range response.Steps {
		if strings.Contains(step.Detail, expected[0]) != (step.Name == "terminator") || strings.Contains(step.Detail, expected[1]) != (step.Name == "path") {
			t.Errorf("step %s = %q, expected the host only in the step terminator, and the ingress only in the step path", step.Name, step.Detail)
		}
	}
}

func TestStatusAndExplainNameSlowRoutersLinksAndControllers(t *testing.T) {
	link := func(peer uint32) *wirev1.Avoidance {
		return &wirev1.Avoidance{Kind: wirev1.AvoidedKind_AVOIDED_KIND_LINK, Id: peer, Reason: wirev1.AvoidanceReason_AVOIDANCE_REASON_LATE_PROBES, AgeMs: 7000, DelayMs: 70}
	}
	w := newWorld(t)
	w.put(&apiv1.Controller{Id: 1, Name: "c1", Address: "127.0.0.1:1", IssuerKey: newKey(21)})
	w.avoidances = map[ids.Router][]*wirev1.Avoidance{
		siteRouter: {{Kind: wirev1.AvoidedKind_AVOIDED_KIND_ROUTER, Id: siteRouter, Reason: wirev1.AvoidanceReason_AVOIDANCE_REASON_SLOW_UPLINKS, AgeMs: 9000, DelayMs: 90}},
		// The link to the slow router is part of that router's report.
		transitRouter: {link(siteRouter), link(hostRouter)},
		hostRouter:    {{Kind: wirev1.AvoidedKind_AVOIDED_KIND_CONTROLLER, Id: 1, Reason: wirev1.AvoidanceReason_AVOIDANCE_REASON_LATE_ANSWERS, AgeMs: 5000, DelayMs: 50}},
	}
	expected := []string{"router site has been avoided for 9s, because the probes on all", "the link to router center has been avoided for 7s", "controller c1 has been avoided for 5s"}
	view := NewView("c1", w.state, w, w.devices, w.nowMs)
	if warnings := view.ListWarnings(); !slices.EqualFunc(warnings, expected, strings.HasPrefix) {
		t.Errorf("warnings = %q, expected the prefixes %q", warnings, expected)
	}
	response := view.Explain("scanner", "wms")
	if steps := fmt.Sprint(response.Steps); !response.Connectable || !strings.Contains(steps, expected[0]) {
		t.Errorf("steps = %s, expected a connection, and the device's router to be named", steps)
	}
}
