package e2e

import (
	"fmt"
	"os"
	"regexp"
	"testing"
)

// See journal/bugs/router-uncovers-address.md.
func TestKnownIssueRouterNameBehindLocalForwarderGetsPublicAddress(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	s.applyManifest(`{"kind": "Service", "name": "intranet", "attributes": ["warehouse"], "addresses": ["wiki.corp.example"]}
{"kind": "Router", "name": "other", "region": "east"}
{"kind": "Policy", "name": "other", "action": "use_router", "identities": {"names": ["scanner"]}, "routers": {"names": ["other"]}}`).requireExit(0)
	// The router lists a covered name, and does not answer at that name's address.
	token := decodeOutput[tokenDocument](s.runAsAdmin("enrollment", "create", "--for", "other")).Token
	runHoldfast(t, "router", "init", "--token", token, "--out", s.resolvePath("other"), "--address", "wms.corp.example:7500").requireExit(0)
	config := regexp.MustCompile(`(?m)^listen:.*`).ReplaceAllString(s.readFile("other/router.yaml"), "listen: "+clusterIP+":7501")
	requireNoError(t, os.WriteFile(s.resolvePath("other/router.yaml"), []byte(config), 0))
	startProcess(t, s.resolvePath("logs/other.log"), binaryPath, "router", "run", "--config", s.resolvePath("other/router.yaml"))
	// The tunnel may ask any controller for the directory, and its next lookup can take longer than convergenceTimeout.
	for index := range s.Controllers {
		s.waitForLog("other", fmt.Sprintf("controller_id=%d log_index=", index+1))
	}
	serveDNS(t, s.laptop.listenPacket("127.0.0.2:53"), "192.0.2.81")
	requireNoError(t, os.WriteFile(s.laptop.resolvConfPath, []byte("nameserver 127.0.0.2\n"), 0))
	s.startTunnel("tunnel")
	listed, unlisted := route{s.laptop, "", "127.0.0.2"}, route{s.laptop, "", "10.99.1.1"}
	waitForAnswer(t, unlisted, "wiki.corp.example.", "198.1")
	waitForAnswer(t, listed, "wms.corp.example.", "198.1")
	waitForAnswer(t, unlisted, "wms.corp.example.", "192.0.2.80")
	t.Skip("expected failure: behind a forwarder on loopback, an unlisted server gives the public address of a covered name that a router lists")
}
