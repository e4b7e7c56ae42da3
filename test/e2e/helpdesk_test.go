package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

const helpdeskManifest = `
kind: Identity
name: desk
role: helpdesk
---
kind: Identity
name: roamer
attributes: [scanner]
`

type diagnosisDocument struct {
	Connectable bool   `json:"connectable"`
	Cause       string `json:"cause"`
	NextStep    string `json:"next_step"`
}

type lossDocument struct {
	Items []struct {
		Loss                 string   `json:"loss"`
		KeepsQuorum          bool     `json:"keeps_quorum"`
		CutOffRouters        []string `json:"cut_off_routers"`
		LostServices         []string `json:"lost_services"`
		DisplacedDeviceCount int      `json:"displaced_device_count"`
	}
}

type auditDocument struct {
	Type          string  `json:"type"`
	Controller    string  `json:"controller"`
	Circuit       string  `json:"circuit"`
	Phase         string  `json:"phase"`
	Identity      string  `json:"identity"`
	Service       string  `json:"service"`
	Host          string  `json:"host"`
	SourceAddress string  `json:"source_address"`
	DurationMs    *uint64 `json:"duration_ms"`
	SentBytes     uint64  `json:"sent_bytes"`
	Reason        string  `json:"reason"`
}

// waitForCause returns once explain gives the helpdesk the expected cause, or none, with each of substrings.
func (c *cluster) waitForCause(identity, expected string, substrings ...string) {
	c.t.Helper()
	waitUntil(c.t, convergenceTimeout, fmt.Sprintf("the cause for %s is %q", identity, expected), func() error {
		result := c.runAs("desk", "explain", identity, "wms")
		found := decodeOutput[diagnosisDocument](result)
		hasSubstrings := !slices.ContainsFunc(substrings, func(substring string) bool { return !strings.Contains(result.Stdout, substring) })
		isConsistent := found.Connectable == (expected == "") && found.Connectable == (found.NextStep == "")
		return checkCondition(found.Cause == expected && isConsistent && hasSubstrings, "explanation = %s, expected %q", result.Stdout, substrings)
	})
}

// searchAudit passes no --output, and expects JSON lines.
func (c *cluster) searchAudit(flags ...string) (events []auditDocument, warnings string) {
	c.t.Helper()
	result := runHoldfast(c.t, append([]string{"audit", "--identity", c.resolveIdentity("desk"), "--no-follow"}, flags...)...).requireExit(0)
	for line := range strings.Lines(result.Stdout) {
		var event auditDocument
		requireNoError(c.t, json.Unmarshal([]byte(line), &event))
		events = append(events, event)
	}
	return events, result.Stderr
}

func startHelpdeskCluster(t *testing.T) *cluster {
	c := startDevCluster(t)
	c.applyManifest(helpdeskManifest).requireExit(0)
	c.enroll("desk")
	c.enroll("roamer")
	c.waitForQuorum(c.Controllers...)
	return c
}

func TestHelpdeskFindsEachCauseWithoutQuorum(t *testing.T) {
	t.Parallel()
	c := startHelpdeskCluster(t)
	killNodes(c.Controllers[:3]...)
	c.waitForCause("scanner", "offline", "never connected", "never had a host")

	service := c.startEchoService()
	c.waitForCause("scanner", "", "edge-1", "server")
	devices := decodeOutput[struct{ Items []map[string]any }](c.runAs("desk", "get", "devices", "scanner")).Items
	expectedFields := []string{"last_seen", "name", "online", "routers", "source_address", "version"}
	if len(devices) != 1 || !slices.Equal(slices.Sorted(maps.Keys(devices[0])), expectedFields) || devices[0]["online"] != true || devices[0]["version"] == "" {
		t.Errorf("devices = %v, expected an online one with a version and the fields %v", devices, expectedFields)
	}
	requireNames(t, c.listItems("devices", "--router", "edge-2"), "server")

	const expectedLoss = "[{all of central false [] [wms] 1}]"
	waitUntil(t, convergenceTimeout, "the loss of the host's region is predicted", func() error {
		predicted := fmt.Sprint(decodeOutput[lossDocument](c.runAs("desk", "cluster", "what-if", "--region", "central")).Items)
		return checkCondition(predicted == expectedLoss, "items = %s, expected %s", predicted, expectedLoss)
	})
	c.runAs("desk", "cluster", "status").requireExit(0).requireOutput("the hosts of service wms are all in one region, central")

	_ = checkEcho(c.startProxy("visitor"))
	c.waitForCause("visitor", "no_policy", "scanners-dial-warehouse")
	if denials, warnings := c.searchAudit("--type", "denial", "--subject", "visitor"); len(denials) == 0 || denials[0].Service != "wms" || !strings.Contains(warnings, "c1, c2, c3") {
		t.Errorf("denials = %+v, warnings = %q, expected a denial of wms, and the controllers that were not reached", denials, warnings)
	}

	// A proxy that has had no connection is online too.
	roamer := c.startBackground("roamer", "proxy", "--identity", c.resolveIdentity("roamer"), "--service", "wms", "--listen", c.ports.NextAddress())
	c.waitForCause("roamer", "")
	roamer.Kill()
	c.waitForCause("roamer", "offline", "last seen")
	c.runAs("desk", "block", "roamer").requireExit(0)
	c.waitForCause("roamer", "blocked")

	service.host.Kill()
	c.waitForCause("scanner", "host_down", "host server is down")
	c.startHost(service.target, "--router", "edge-2")
	c.waitForCause("scanner", "")

	var transits []*node
	for _, router := range c.Routers {
		if router.Transit {
			transits = append(transits, router)
		}
	}
	killNodes(transits...)
	c.waitForCause("scanner", "network_down", "no transit router")
	c.runAs("desk", "cluster", "status", "-o", "table").requireExit(0).requireOutput("FAILING")
	c.startNodes(transits...)
	c.waitForCause("scanner", "")

	c.findNode("edge-1").Kill()
	c.waitForCause("scanner", "site_cut_off", "router edge-1 is offline", `"online": false`)
}

func TestAccessLogHasEachCircuitOnceAcrossTakeoverAndOutage(t *testing.T) {
	t.Parallel()
	const roundLength = 20
	c := startHelpdeskCluster(t)
	service := c.startEchoService()
	// A client of its own keeps the connections of startEchoService out of the count.
	address := c.ports.NextAddress()
	c.startBackground("roamer", "proxy", "--identity", c.resolveIdentity("roamer"), "--service", "wms", "--listen", address, "--router", "edge-1")
	var lasting net.Conn
	waitUntil(t, convergenceTimeout, "the proxy listens", func() (err error) {
		lasting, err = net.Dial("tcp", address)
		return err
	})
	requireNoError(t, exchangePayload(lasting, make([]byte, 10_000), convergenceTimeout))
	endedCount := 0
	runRound := func() {
		for range roundLength {
			requireNoError(t, checkEcho(address))
		}
		endedCount += roundLength
	}
	// gapCount is the number of events of type dropped in the last search, which no filter hides.
	gapCount := 0
	waitForLog := func(description string) (events []auditDocument) {
		waitUntil(t, convergenceTimeout, description, func() error {
			events, _ = c.searchAudit("--type", "circuit", "--subject", "roamer", "--since", "1h")
			gapCount = len(events)
			events = slices.DeleteFunc(events, func(event auditDocument) bool { return event.Type == "dropped" })
			gapCount -= len(events)
			ends := slices.DeleteFunc(slices.Clone(events), func(event auditDocument) bool { return event.Phase != "end" })
			return checkCondition(len(ends) == endedCount, "the log has %d ends, expected %d", len(ends), endedCount)
		})
		return events
	}
	runRound()
	owner := c.findNode(waitForLog("the first circuits are logged")[0].Controller)

	// A power loss takes what the owner has acknowledged and not synced.
	owner.Kill()
	requireNoError(t, os.RemoveAll(filepath.Join(owner.DataDirectory, "access-log")))
	c.startNodes(owner)
	owner = c.findNode(waitForLog("the ingress has repeated the first circuits")[0].Controller)
	c.waitForQuorum(c.Controllers...)

	// A paused owner acknowledges nothing, and logs its backlog after its successor has.
	owner.Pause()
	runRound()
	waitUntil(t, convergenceTimeout, "another controller owns the circuits", func() error {
		circuits := c.listItems("circuits")
		return checkCondition(len(circuits) > 0 && circuits[0].Owner != owner.Name, "circuits = %v", circuits)
	})
	owner.Resume()
	waitForLog("the circuits of the takeover are logged")

	killNodes(c.Controllers...)
	runRound()
	requireNoError(t, lasting.Close())
	endedCount++
	time.Sleep(time.Second)
	c.startNodes(c.Controllers...)
	c.waitForQuorum(c.Controllers...)
	isSeen, hasLasting := map[string]bool{}, false
	for _, event := range waitForLog("the circuits of the outage are logged") {
		hasEnd := event.DurationMs != nil && event.SentBytes > 0 && event.Reason != ""
		isComplete := event.Identity == "roamer" && event.Service == "wms" && event.Host == "server" && strings.HasPrefix(event.SourceAddress, "127.")
		if !isComplete || hasEnd != (event.Phase == "end") || isSeen[event.Circuit+event.Phase] {
			t.Errorf("event %+v is incomplete or repeated", event)
		}
		isSeen[event.Circuit+event.Phase] = true
		hasLasting = hasLasting || event.SentBytes > 10_000 && *event.DurationMs > 1000 && isSeen[event.Circuit+"open"]
	}
	if gapCount == 0 {
		t.Error("no event of type dropped tells that the controllers were killed")
	}
	if !hasLasting {
		t.Error("the log lacks the open and the end of the circuit that lasted")
	}
	waitForEcho(t, service.proxyAddress)
}
