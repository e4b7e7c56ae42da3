package e2e

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// natTimeout is the least with which an idle device never loses its connections.
const natTimeout = time.Minute

const handheldManifest = `
{"kind": "Service", "name": "labels", "attributes": ["warehouse"], "addressable": true, "ports": ["tcp/9100"]}
{"kind": "Identity", "name": "handheld"}
{"kind": "Policy", "name": "handheld-binds", "action": "bind", "identities": {"names": ["handheld"]}, "services": {"names": ["labels"]}}
{"kind": "Policy", "name": "handheld-routers", "action": "use_router", "identities": {"names": ["handheld"]}, "routers": {"names": ["edge-3", "edge-4"]}}
`

// startNAT returns a device behind a gateway that silently drops the packets of a connection after natTimeout without one.
func (s *site) startNAT() (gateway, device *machine) {
	if _, err := s.laptop.run("nft add table probe"); err != nil {
		s.t.Skipf("install the Debian package nftables: %v", err)
	}
	gateway = s.newMachine("gateway", nil, "10.99.3", laptopResolvConf)
	device = s.newMachine("device", gateway, "192.168.50", laptopResolvConf)
	gateway.require(fmt.Sprintf(`nft -f - <<-END
		table ip gateway {
			counter forwarded {}
			chain translate { type nat hook postrouting priority srcnat; oifname eth0 masquerade; }
			chain forward { type filter hook forward priority filter; counter name forwarded; ct state invalid drop; }
			chain input { type filter hook input priority filter; iifname eth0 drop; }
		}
		END
		cd /proc/sys/net; echo 1 > ipv4/ip_forward; echo 0 > netfilter/nf_conntrack_tcp_loose; echo %.0f > netfilter/nf_conntrack_tcp_timeout_established`, natTimeout.Seconds()))
	return gateway, device
}

// measureIdlePackets logs the rate of IP packets in both directions, and requires at most maxRate a minute and no lost
// connection. HOLDFAST_IDLE_DURATION sets how long it measures.
func (s *site) measureIdlePackets(gateway, device *machine, maxRate float64) {
	const settleDuration, listConnections = 15 * time.Second, "ss -Htn state established dst " + clusterIP + " | awk '{print $3, $4}'"
	duration, err := time.ParseDuration(cmp.Or(os.Getenv("HOLDFAST_IDLE_DURATION"), "65s"))
	requireNoError(s.t, err)
	if duration < 5*time.Minute {
		// One login or one measurement of a router has as many packets as a minute's pings.
		maxRate *= 2
	}
	time.Sleep(settleDuration)
	connections := device.require(listConnections)
	gateway.require("nft reset counter gateway forwarded")
	time.Sleep(duration)
	var packetCount float64
	_, counts, _ := strings.Cut(gateway.require("nft list counter gateway forwarded"), "packets")
	_, err = fmt.Sscan(counts, &packetCount)
	requireNoError(s.t, err)
	rate := packetCount / duration.Minutes()
	s.t.Logf("packets_per_minute=%.1f connection_count=%d duration=%s", rate, strings.Count(connections, "\n"), duration)
	later := device.require(listConnections)
	isLost := func(connection string) bool { return !strings.Contains(later, connection) }
	if rate == 0 || rate > maxRate || slices.ContainsFunc(strings.Split(connections, "\n"), isLost) {
		s.t.Errorf("expected at most %.0f packets a minute, and no lost connection. Before:\n%sAfter:\n%s", maxRate, connections, later)
	}
}

func TestIdleTunnelSendsFewPackets(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	gateway, device := s.startNAT()
	s.startSiteHost()
	device.start("tunnel", binaryPath, "tunnel", "--identity", s.resolveIdentity("scanner"))
	s.waitForLog("tunnel", "intercepting")
	waitUntil(t, convergenceTimeout, "a job is printed", func() error { return s.checkPrinting(device, "label.site12.example") })
	s.measureIdlePackets(gateway, device, 12)
	requireNoError(t, s.checkPrinting(device, "label.site12.example"))
}

func TestIdleAddressableHostSendsFewPacketsAndStaysReachable(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	s.applyManifest(handheldManifest).requireExit(0)
	s.enroll("handheld")
	gateway, device := s.startNAT()
	device.listen("127.0.0.1:9100")
	device.start("tunnel", binaryPath, "tunnel", "--identity", s.resolveIdentity("handheld"), "--serve", "labels=127.0.0.1:9100")
	s.waitForLog("tunnel", "hosting service=labels")
	s.measureIdlePackets(gateway, device, 20)
	s.runAs("scanner", "ping", "labels", "--host", "handheld", "--count", "1").requireExit(0)
}
