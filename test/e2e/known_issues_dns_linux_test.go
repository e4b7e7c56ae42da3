package e2e

import "testing"

// skipIfPublicAddress ends the test of a known issue, which shows if server gives a covered name its public address.
func skipIfPublicAddress(t *testing.T, server route, issue string) {
	t.Helper()
	waitForAnswer(t, server, "wms.corp.example.", "192.0.2.80")
	t.Skip("expected failure: " + issue)
}

func TestKnownIssueFlushedRulesetPassesQueriesAfterBothProcessesEnd(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	s.startTunnel("tunnel").Stop()
	killResolverGroup(t)
	s.laptop.require("nft flush ruleset")
	skipIfPublicAddress(t, route{s.laptop, "", "10.99.1.1"}, "without either process, nft flush ruleset lets every query pass")
}

func TestKnownIssueGatewaysOwnNameServerGivesPublicAddress(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	serveDNS(t, s.laptop.listenPacket("192.168.50.1:53"), "192.0.2.80")
	s.startTunnel("tunnel")
	skipIfPublicAddress(t, route{s.scanner, "", "192.168.50.1"},
		"a recursive or authoritative server on the gateway gives other machines a covered name's public address")
}

func TestKnownIssueGlobalServerWithAllowDowngradeSkipsDNSSEC(t *testing.T) {
	s := startValidatingSite(t, "DNS=10.99.9.9\nDNSSEC=allow-downgrade")
	if s == nil {
		return
	}
	s.requireLookups("without the tunnel", map[string]string{"www.example": "192.0.2.80"})
	s.requireLookups("without the tunnel", map[string]string{"forged.wms.corp.example": ""})
	s.startTunnel("tunnel")
	s.requireLookups("running", map[string]string{"forged.wms.corp.example": "192.0.2.66"})
	t.Skip("expected failure: under DNSSEC=allow-downgrade, a global server's answer for a name below a covered one is not validated")
}

func TestKnownIssueFlushedRulesetLetsBoundSocketSendInClear(t *testing.T) {
	skipWithoutNft(t)
	if !enterNamespaces(t) {
		return
	}
	s := startGatewaySite(t)
	detector := startLeakDetector(t)
	s.startTunnel("tunnel").Stop()
	killResolverGroup(t)
	s.laptop.require("nft flush ruleset")
	conn := s.laptop.dialOnLink(coveredIPv4 + ":9")
	defer conn.Close()
	waitUntil(t, convergenceTimeout, "the known issue shows", func() error {
		_, err := conn.Write([]byte("payload"))
		return checkCondition(detector.hasPayload("payload"), "nothing has arrived: error=%v", err)
	})
	t.Skip("expected failure: without either process, nft flush ruleset lets a socket that is bound to an interface reach a covered address on its link")
}
