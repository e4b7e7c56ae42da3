package e2e

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// waitForCircuit returns the only circuit, once accept holds for it.
func (c *cluster) waitForCircuit(description string, accept func(listItem) bool) (circuit listItem) {
	c.t.Helper()
	waitUntil(c.t, convergenceTimeout, description, func() error {
		circuits := c.listItems("circuits")
		if len(circuits) == 1 {
			circuit = circuits[0]
		}
		return checkCondition(len(circuits) == 1 && accept(circuit), "circuits = %+v", circuits)
	})
	return circuit
}

// waitForTransitCircuit returns the circuit that edge-1 opened last. An earlier one is listed for up to 400 ms after its end.
func (c *cluster) waitForTransitCircuit() listItem {
	c.t.Helper()
	// A circuit's ID ends in its ordinal at its ingress.
	idSuffix := "-" + readMetric(c.t, c.findNode("edge-1"), `holdfast_router_circuit_events_total{event="dial_accepted"}`)
	return c.waitForCircuit("the circuit crosses a transit router", func(circuit listItem) bool {
		return strings.HasSuffix(fmt.Sprint(circuit.ID), idSuffix) && circuit.Service == "wms" &&
			len(circuit.Path) >= 3 && circuit.Path[0] == "edge-1" && circuit.Path[len(circuit.Path)-1] == "edge-2"
	})
}

func TestStreamSurvivesLossOfOwnerPathAndBackupPath(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	stream := startStream(t, c.startEchoService().proxyAddress)
	original := c.waitForTransitCircuit()

	c.findNode(original.Owner).Pause()
	current := c.waitForCircuit("another controller owns the circuit", func(circuit listItem) bool {
		return circuit.ID == original.ID && circuit.Owner != original.Owner && circuit.Epoch > original.Epoch
	})
	for range 2 {
		failedTransit := current.Path[1]
		c.findNode(failedTransit).Kill()
		stream.requireProgress("the stream flows without " + failedTransit)
		current = c.waitForCircuit("the path avoids "+failedTransit, func(circuit listItem) bool {
			return circuit.ID == original.ID && !slices.Contains(circuit.Path, failedTransit)
		})
	}

	// The old owner wakes with a record of the circuit on a dead path. With one
	// transit router left the current owner has nothing to command, so any obeyed
	// command would be the old owner's.
	const obeyedMetric = `holdfast_router_circuit_events_total{event="command_obeyed"}`
	obeyedCount := readMetric(t, c.findNode("edge-1"), obeyedMetric)
	c.findNode(original.Owner).Resume()
	c.waitForQuorum(c.findNode(original.Owner))
	for range 10 {
		stream.requireProgress("the stream flows beside the old owner")
		circuits := c.listItems("circuits")
		if len(circuits) != 1 || circuits[0].ID != original.ID || circuits[0].Epoch < current.Epoch ||
			(circuits[0].Epoch == current.Epoch && circuits[0].Owner != current.Owner) || !slices.Equal(circuits[0].Path, current.Path) {
			t.Fatalf("circuits = %+v after %s resumed, expected %+v", circuits, original.Owner, current)
		}
	}
	if count := readMetric(t, c.findNode("edge-1"), obeyedMetric); count != obeyedCount {
		t.Errorf("obeyed command count = %s after %s resumed, expected %s", count, original.Owner, obeyedCount)
	}
}

func readMetric(t *testing.T, source *node, series string) string {
	t.Helper()
	response, err := http.Get("http://" + source.Metrics + "/metrics")
	requireNoError(t, err)
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if value, found := strings.CutPrefix(lines.Text(), series+" "); found {
			return value
		}
	}
	t.Fatalf("%s has no series %s", source.Name, series)
	return ""
}

func TestStreamSurvivesTransitCrashWithNoController(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	stream := startStream(t, c.startEchoService().proxyAddress)
	circuit := c.waitForTransitCircuit()
	killNodes(c.Controllers...)
	stream.requireProgress("the stream flows with no controller")
	c.findNode(circuit.Path[1]).Kill()
	stream.requireProgress("the stream flows on its backup path")
}

func TestProxyConnectsWithEveryControllerPaused(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	service := c.startEchoService()
	startStream(t, service.proxyAddress)
	circuit := c.waitForTransitCircuit()
	pauseNodes(c.Controllers...)
	connects := startWorkload(t, func(uint64) error { return checkEcho(service.proxyAddress) })
	connects.requireProgress("connections open while the controllers seem alive")
	waitUntil(t, convergenceTimeout, "the ingress has no controller", func() error {
		count := readMetric(t, c.findNode("edge-1"), "holdfast_router_controllers_ready")
		return checkCondition(count == "0", "controller count = %s", count)
	})
	connects.requireProgress("connections open with no controller")
	c.findNode(circuit.Path[1]).Kill()
	connects.requireProgress("connections open without their transit router")
}

func TestHostingRecoversWithoutQuorum(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	service := c.startEchoService()
	c.waitForQuorum(c.Controllers...)
	killNodes(c.Controllers[:3]...)
	requireOutage := func() {
		t.Helper()
		if checkEcho(service.proxyAddress) == nil {
			t.Fatal("the service answered with no live terminator")
		}
	}
	hostingRouter := c.findNode("edge-2")

	t.Log("restart the hosting router with an intact data directory")
	hostingRouter.Kill()
	requireOutage()
	c.startNodes(hostingRouter)
	waitForEcho(t, service.proxyAddress)

	t.Log("restart the hosting router with an empty data directory, and the host")
	hostingRouter.Kill()
	service.host.Kill()
	requireNoError(t, os.RemoveAll(hostingRouter.DataDirectory))
	c.startNodes(hostingRouter)
	host := c.startHost(service.target, "--router", "edge-2")
	waitForEcho(t, service.proxyAddress)

	t.Log("move the host to another router")
	host.Kill()
	hostingRouter.Kill()
	c.startHost(service.target, "--router", "edge-3")
	waitForEcho(t, service.proxyAddress)
}

func TestStreamResumesAfterIngressAndEgressCrash(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	host := c.startHost(startEchoServer(t, "127.0.0.1:0").Addr().String(), "--router", "edge-2", "--router", "edge-3")
	c.waitForOnlineTerminators(2)
	stream := startStream(t, c.startProxy("scanner", "--router", "edge-1", "--router", "edge-2", "--router", "edge-3"))
	circuit := c.waitForCircuit("the circuit starts at the preferred router", func(circuit listItem) bool { return circuit.Path[0] == "edge-1" })
	c.waitForQuorum(c.Controllers...)
	killNodes(c.Controllers[:3]...)

	c.findNode(circuit.Path[len(circuit.Path)-1]).Kill()
	stream.requireProgress("the stream flows without its egress")
	c.findNode("edge-1").Pause()
	stream.requireProgress("the stream flows without its ingress")

	host.Kill()
	stream.requireFailure(2*convergenceTimeout, "the stream ends with its host")
	if err := context.Cause(stream.failure); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("stream error = %v, expected ECONNRESET", err)
	}
}
