package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestSignalsToTunnelsProcessGroupLeaveUncoveredNamesResolving(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGHUP, syscall.SIGTERM, syscall.SIGQUIT} {
		logName := fmt.Sprint("tunnel-", int(signal))
		// A test under nohup would otherwise pass on its disposition to ignore SIGHUP.
		tunnel := s.laptop.start(logName, "env", "--default-signal", "setsid", binaryPath, "tunnel", "--identity", s.resolveIdentity("scanner"))
		s.waitForLog(logName, "intercepting")
		requireNoError(t, syscall.Kill(-tunnel.PID(), signal))
		tunnel.WaitForExit()
		s.requireLookups(signal.String(), map[string]string{"www.example": "192.0.2.80", "wms.corp.example": ""})
		s.removeTunnel()
	}
}

func TestLastLogLineOfContainerNamesCommandThatRestoresDNS(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	// The end of a PID namespace's first process kills the others.
	container := s.laptop.start("tunnel", "unshare", "--pid", "--fork", binaryPath, "tunnel", "--identity", s.resolveIdentity("scanner"))
	s.waitForLog("tunnel", "intercepting")
	runShell(t, fmt.Sprintf(`kill $(grep -l '^PPid:.%d$' /proc/[0-9]*/status | cut -d / -f 3)`, container.PID()))
	container.WaitForExit()
	s.requireLookups("stopped", map[string]string{"www.example": ""})
	lines := strings.Split(strings.TrimSpace(s.readFile("logs/tunnel.log")), "\n")
	if last := lines[len(lines)-1]; !strings.Contains(last, "every other name") || !strings.Contains(last, "holdfast tunnel --remove") {
		t.Errorf("last log line = %q, expected the loss of DNS and its remedy", last)
	}
	s.removeTunnel()
	s.requireLookups("removed", map[string]string{"www.example": "192.0.2.80"})
}

func TestRemoveDuringResolverRestartLeavesNothingBehind(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	before := s.describeNetwork()
	for attempt := range 12 {
		s.startTunnel(fmt.Sprint("tunnel-", attempt)).Stop()
		killResolverGroup(t)
		waitUntil(t, convergenceTimeout, "the device has gone", func() error { return s.laptop.checkOutput("! ip link show holdfast0", "") })
		// The delay varies which process comes first.
		restarted := s.laptop.start(fmt.Sprint("resolver-", attempt), "sh", "-c",
			fmt.Sprintf("sleep 0.%03d; exec %s tunnel resolver --identity %s", 4*attempt, binaryPath, s.resolveIdentity("scanner")))
		s.removeTunnel()
		s.requireLookups("removed", map[string]string{"wms.corp.example": "192.0.2.80"})
		restarted.Kill()
		if after := s.describeNetwork(); after != before {
			t.Fatalf("attempt=%d: network after --remove:\n%s\nexpected:\n%s", attempt, after, before)
		}
	}
}

func TestTunnelNamesEndedTunnelThatRefusesItsQueries(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	s.startTunnel("ended", "--interface", "holdfast1", "--range", "100.100.0.0/16").Stop()
	killResolverGroup(t)
	const remedy = "holdfast tunnel --remove --interface holdfast1"
	waitUntil(t, convergenceTimeout, "--remove names the other tunnel", func() error {
		return s.laptop.checkOutput(binaryPath+" tunnel --remove", remedy)
	})
	s.startTunnel("running")
	s.waitForLog("running", remedy)
	s.laptop.require(strings.Replace(remedy, "holdfast", binaryPath, 1))
	s.requireLookups("one is removed", map[string]string{"www.example": "192.0.2.80", "wms.corp.example": "198.1"})
}

func TestPackageRemovalWithoutSystemdRemovesTunnel(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	script, err := filepath.Abs("../../deploy/package/preremove.sh")
	requireNoError(t, err)
	s.startTunnel("tunnel").Stop()
	s.laptop.require("mkdir /run/bin; ln -s " + binaryPath + " /run/bin/holdfast")
	s.laptop.require("PATH=/run/bin:$PATH sh " + script + " upgrade")
	s.requireLookups("upgraded", map[string]string{"wms.corp.example": ""})
	s.laptop.require("PATH=/run/bin:$PATH sh " + script + " remove")
	s.requireLookups("removed", map[string]string{"wms.corp.example": "192.0.2.80"})
}
