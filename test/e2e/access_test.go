package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"
)

type explainDocument struct {
	Allowed     bool     `json:"allowed"`
	Connectable bool     `json:"connectable"`
	Policies    []string `json:"policies"`
}

type blockDocument struct {
	Committed bool `json:"committed"`
}

func TestExplainAndBlockWithoutQuorum(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	if explanation := decodeOutput[explainDocument](c.runAsAdmin("explain", "scanner", "wms")); !explanation.Allowed || explanation.Connectable {
		t.Errorf("explanation with no terminator = %+v, expected allowed and not connectable", explanation)
	}
	service := c.startEchoService()
	stream := startStream(t, service.proxyAddress)
	c.waitForQuorum(c.Controllers...)
	lost, survivors := c.Controllers[:3], c.Controllers[3:]
	killNodes(lost...)

	waitUntil(t, convergenceTimeout, "the scanner's presence is reported", func() error {
		explanation := decodeOutput[explainDocument](c.runAsAdmin("explain", "scanner", "wms"))
		return checkCondition(explanation.Connectable && slices.Equal(explanation.Policies, []string{"scanners-dial-warehouse"}),
			"explanation = %+v, expected connectable through scanners-dial-warehouse", explanation)
	})
	if explanation := decodeOutput[explainDocument](c.runAsAdmin("explain", "visitor", "wms")); explanation.Allowed {
		t.Errorf("explanation for visitor = %+v, expected a denial", explanation)
	}

	c.runAsAdmin("block", "scanner", "-o", "table").requireExit(0).requireOutput("not yet committed")
	requireBlocked := func(controllers []*node) {
		t.Helper()
		for _, controller := range controllers {
			waitUntil(t, convergenceTimeout, controller.Name+" is ready", func() error { return c.runAs("visitor", "login", "--controller", controller.API).checkExit(0) })
			c.runAs("scanner", "login", "--controller", controller.API).requireExit(exitPermissionDenied)
		}
		if checkEcho(service.proxyAddress) == nil {
			t.Fatal("a blocked identity opened a circuit")
		}
	}
	stream.requireFailure(10*time.Second, "the block closes the live circuit")
	requireBlocked(survivors)
	killNodes(survivors...)
	c.startNodes(survivors...)
	requireBlocked(survivors)
	c.runAsAdmin("unblock", "scanner").requireExit(exitNoQuorum)

	c.startNodes(lost...)
	waitUntil(t, convergenceTimeout, "the block is committed", func() error {
		result := c.runAsAdmin("get", "identity", "scanner", "--linearizable")
		return checkCondition(strings.Contains(result.Stdout, `"blocked": true`), "%s%s", result.Stdout, result.Stderr)
	})
	c.waitForQuorum(c.Controllers...)
	requireBlocked(c.Controllers)
	c.runAsAdmin("unblock", "scanner").requireExit(0)
	waitForEcho(t, service.proxyAddress)
	if !decodeOutput[blockDocument](c.runAsAdmin("block", "visitor")).Committed {
		t.Error("a block with quorum was not committed")
	}
}

func TestEnrollmentTokensAndKeys(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	createToken := func(flags ...string) string {
		return decodeOutput[tokenDocument](c.runAsAdmin(append([]string{"enrollment", "create"}, flags...)...)).Token
	}
	enroll := func(token, fileName string, flags ...string) commandResult {
		return runHoldfast(t, append([]string{"enroll", "--token", token, "--out", c.resolveIdentity(fileName)}, flags...)...)
	}

	t.Log("a token is used once, survives an unwritable or existing output path, and replaces the previous key")
	token := createToken("--for", "visitor")
	enroll(token, "absent/visitor").requireExit(exitInvalidArgument)
	enroll(token, "scanner").requireExit(exitInvalidArgument).requireOutput("--overwrite")
	c.runAs("scanner", "login").requireExit(0)
	enroll(token, "replacement").requireExit(0)
	enroll(token, "duplicate").requireExit(exitPermissionDenied)
	enroll(token[:len(token)/4], "truncated").requireExit(exitInvalidArgument)
	c.runAs("replacement", "login").requireExit(0)
	c.waitForQuorum(c.Controllers...)
	c.runAs("visitor", "login").requireExit(exitPermissionDenied)

	t.Log("a key grants its attributes until it is used up or expires")
	key := createToken("--key", "site-12", "--attribute", "scanner", "--max-uses", "2")
	enroll(key, "unnamed").requireExit(exitInvalidArgument).requireOutput("--name")
	enroll(key, "takeover", "--name", "server").requireExit(exitFailure).requireOutput("CONFLICT")
	for _, name := range []string{"device-1", "device-2"} {
		enroll(key, name, "--name", name).requireExit(0)
		requireNames(t, decodeOutput[listDocument](c.runAs(name, "services")).Items, "wms")
	}
	enroll(createToken("--for", "device-1"), "device-1", "--overwrite").requireExit(0)
	c.waitForQuorum(c.Controllers...)
	c.runAs("device-1", "login").requireExit(0)
	enroll(key, "device-3", "--name", "device-3").requireExit(exitPermissionDenied)
	expiredKey := createToken("--key", "expired", "--ttl", "1ms")
	time.Sleep(time.Second)
	enroll(expiredKey, "device-4", "--name", "device-4").requireExit(exitPermissionDenied)
}

func TestKeyHolderGainsAttributeOnlyWithStatedPublicKey(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t, "--controllers", "1")
	token := decodeOutput[tokenDocument](c.runAsAdmin("enrollment", "create", "--key", "fleet")).Token
	runHoldfast(t, "enroll", "--token", token, "--name", "planned", "--out", c.resolveIdentity("planned")).requireExit(0)
	c.applyManifest(`{"kind": "Identity", "name": "planned", "attributes": ["scanner"]}`).requireExit(exitFailure).requireOutput("requires its public_key")
	requireNames(t, decodeOutput[listDocument](c.runAs("planned", "services")).Items)

	stored := decodeOutput[struct {
		Items []struct {
			PublicKey string `json:"public_key"`
		}
	}](c.runAsAdmin("get", "identities", "planned"))
	c.applyManifest(`{"kind": "Identity", "name": "planned", "attributes": ["scanner"], "public_key": "` + stored.Items[0].PublicKey + `"}`).requireExit(0)
	requireNames(t, decodeOutput[listDocument](c.runAs("planned", "services")).Items, "wms")
}

func TestAuditStreamsWritesLoginsAndDenials(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	c.startBackground("audit", "audit", "--identity", c.AdminIdentity, "-o", "json")
	deniedProxy := c.startProxy("visitor")
	waitUntil(t, convergenceTimeout, "the audit stream shows each type", func() error {
		c.createService("audited").requireExit(0)
		c.runAs("scanner", "login").requireExit(0)
		_ = checkEcho(deniedProxy)
		events := c.readFile("logs/audit.log")
		missing := slices.DeleteFunc([]string{`"write","actor":"admin"`, `"login","actor":"scanner"`, `"denial","actor":"visitor"`},
			func(event string) bool { return strings.Contains(events, event) })
		return checkCondition(len(missing) == 0, "events lack %v", missing)
	})
}
