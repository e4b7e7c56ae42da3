package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestOperatorSeesWeightAndSlowHost(t *testing.T) {
	t.Parallel()
	c := startHelpdeskCluster(t)
	service := c.startEchoService()
	c.applyManifest("kind: HostSettings\nservice: wms\nhost: server\nweight: 7\n").requireExit(0)
	c.runAsAdmin("export", "-o", "yaml").requireExit(0).requireOutput("weight: 7")
	c.runAsAdmin("get", "host-settings").requireExit(0).requireOutput(`"weight": 7`)
	c.waitForCause("scanner", "", "with weight 7")

	// The host runs for a tenth of the time until the test ends.
	isDone := make(chan struct{})
	go func() {
		defer close(isDone)
		for t.Context().Err() == nil {
			service.host.Pause()
			time.Sleep(450 * time.Millisecond)
			service.host.Resume()
			time.Sleep(50 * time.Millisecond)
		}
	}()
	t.Cleanup(func() { <-isDone })

	waitUntil(t, convergenceTimeout, "the status, explain and the metrics name the cause", func() error {
		response, err := http.Get("http://" + c.Controllers[0].Metrics + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		metrics, _ := io.ReadAll(response.Body)
		status, explanation := c.runAsAdmin("cluster", "status").Stdout, c.runAs("desk", "explain", "scanner", "wms").Stdout
		isNamed := func(kind, name string) bool {
			sentence := kind + " " + name + " has been avoided for"
			hasMetric := strings.Contains(string(metrics), fmt.Sprintf("holdfast_avoided_delay_ms{kind=%q,name=%q,", kind, name))
			return hasMetric && strings.Contains(status, sentence) && strings.Contains(explanation, sentence)
		}
		// On a machine that is short of CPU the host's router stalls too, and then reports only itself.
		return checkCondition(isNamed("host", "server") || isNamed("router", "edge-2"), "status = %s, explanation = %s, expected an avoided host", status, explanation)
	})
	// A sole host that is slow still serves.
	waitForEcho(t, service.proxyAddress)
}
