package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
)

func TestLocalFileFaults(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t, "--controllers", "1")
	createToken := func(flags ...string) string {
		return decodeOutput[tokenDocument](c.runAsAdmin(append([]string{"enrollment", "create"}, flags...)...)).Token
	}
	c.applyManifest("[{kind: Identity, name: spare}, {kind: Router, name: spare-router, region: east}]").requireExit(0)

	// A directory in place of the state file fails the last step, after the token is spent.
	spareToken := createToken("--for", "spare")
	runHoldfast(t, "enroll", "--token", spareToken, "--name", "other", "--out", c.resolveIdentity("spare")).requireExit(2).requireOutput("omit the name")
	for path, command := range map[string][]string{
		c.resolveIdentity("spare"):              {"enroll", "--token", spareToken, "--out", c.resolveIdentity("spare")},
		c.resolveIdentity("fleet-1"):            {"enroll", "--token", createToken("--key", "fleet", "--max-uses", "1"), "--name", "fleet-1", "--out", c.resolveIdentity("fleet-1")},
		c.resolvePath("router/credentials.pem"): {"router", "init", "--token", createToken("--for-router", "spare-router"), "--out", c.resolvePath("router"), "--address", "127.0.0.1:7444"},
	} {
		requireNoError(t, os.MkdirAll(path+".state", 0o700))
		runHoldfast(t, command...).requireExit(1).requireOutput("can be repeated")
		runHoldfast(t, command...).requireExit(1).requireOutput("can be repeated")
		// As if the identity file had not been written either.
		requireNoError(t, os.Remove(path))
		requireNoError(t, os.Remove(path+".state"))
		runHoldfast(t, command...).requireExit(0)
		if _, err := os.Stat(path + ".pending"); err == nil {
			t.Errorf("%s.pending remains after the enrollment", path)
		}
		runHoldfast(t, command...).requireExit(2).requireOutput("already exists")
	}
	c.runAs("spare", "login").requireExit(0)

	for _, command := range [][]string{{"cluster", "status"}, {"block", "spare"}, {"backup", "--out", c.resolvePath("backup")}} {
		requireNoError(t, os.WriteFile(c.AdminIdentity+".state", nil, 0o600))
		c.runAsAdmin(command...).requireExit(0).requireOutput("damaged")
	}
	runHoldfast(t, "backup", "verify", c.resolvePath("backup")).requireExit(0).requireOutput("last write at")
}

func TestRenewalIsSavedAfterWriteFailure(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t, "--controllers", "1", "--session-ttl", "5s")
	c.startEchoService()
	// A directory in a file's place fails every write, also for root.
	paths := []string{c.resolveIdentity("scanner"), c.resolvePath("edge-1/credentials.pem"), c.resolvePath("c1/credentials.pem")}
	for _, path := range paths {
		requireNoError(t, os.Rename(path, path+".old"))
		requireNoError(t, os.Mkdir(path, 0o700))
	}
	newRootKey := c.resolvePath("root-key-2.pem")
	c.runAsAdmin("cluster", "rotate-ca", "--root-key", c.resolvePath("root-key.pem"), "--new-root-key", newRootKey).requireExit(0)
	newRoot, err := pki.LoadRoot(newRootKey)
	requireNoError(t, err)
	for _, path := range paths {
		waitUntil(t, 2*convergenceTimeout, "a write of "+path+" fails", func() error {
			return checkCondition(c.isLogged("retrying", path), "no log names the file")
		})
		requireNoError(t, os.Remove(path))
		requireNoError(t, os.Rename(path+".old", path))
	}
	for _, path := range paths {
		waitUntil(t, 2*convergenceTimeout, path+" is under the new root", func() error {
			credentials, err := pki.LoadCredentials(path)
			if err == nil {
				_, err = credentials.WithChain(credentials.Chain, [][]byte{newRoot.Certificate})
			}
			return err
		})
	}
}

// isLogged reports whether one line of any process's log has both message and path.
func (c *cluster) isLogged(message, path string) bool {
	logFiles, _ := filepath.Glob(c.resolvePath("logs/*"))
	for _, logFile := range logFiles {
		content, _ := os.ReadFile(logFile)
		for line := range strings.Lines(string(content)) {
			if strings.Contains(line, message) && strings.Contains(line, path) {
				return true
			}
		}
	}
	return false
}

func TestUnitsRestartAfterEveryExit(t *testing.T) {
	units, _ := filepath.Glob("../../deploy/systemd/*.service")
	if len(units) == 0 {
		t.Fatal("found no unit")
	}
	for _, unit := range units {
		content, err := os.ReadFile(unit)
		requireNoError(t, err)
		text := string(content)
		// systemd refuses Restart=always in a oneshot unit, whose timer starts it again instead.
		timer, _ := os.ReadFile(strings.TrimSuffix(unit, ".service") + ".timer")
		isRepeated := strings.Contains(text, "\nRestart=always\n") || strings.Contains(text, "\nType=oneshot\n") && strings.Contains(string(timer), "\nOnUnitInactiveSec=")
		if strings.Contains(text, "RestartPreventExitStatus") || !isRepeated || !strings.Contains(text, " time-sync.target") {
			t.Errorf("%s: expected Restart=always or a timer, no RestartPreventExitStatus, and time-sync.target", unit)
		}
		// Go lists addresses and interfaces with netlink, also to resolve the zone of a link-local address.
		if !strings.Contains(text, "\nRestrictAddressFamilies=AF_INET AF_INET6 AF_UNIX AF_NETLINK\n") {
			t.Errorf("%s: expected it to permit AF_NETLINK", unit)
		}
		isEarly := strings.Contains(text, "\nBefore=network-pre.target ") && strings.Contains(text, "\nType=notify\n")
		if filepath.Base(unit) == "holdfast-tunnel.service" && (!isEarly || !strings.Contains(text, "\nCapabilityBoundingSet=CAP_NET_ADMIN CAP_NET_BIND_SERVICE\n")) {
			t.Errorf("%s: expected it to be ready before the network, and able to serve port 53", unit)
		}
	}
}

func TestResolveNamesFileOfLargeRefusedWrite(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t, "--controllers", "1")
	var manifest []byte
	for index := range 1000 {
		manifest = fmt.Appendf(manifest, "- {kind: Identity, name: i%d}\n", index)
	}
	path := c.writeFile(strings.Repeat("d", 100)+"*.yaml", string(manifest)+"- {kind: Router, name: r, uplinks: [absent]}")
	apply := []string{"apply", "-f", path, "--request-id", "large"}
	c.runAsAdmin(apply...).requireExit(2).requireOutput(path + ":1001: ")
	c.runAsAdmin("resolve", "large").requireExit(0).requireOutput(path + ":1001: ")
	// As if the refusal had been lost.
	var state map[string]any
	content, err := os.ReadFile(c.AdminIdentity + ".state")
	requireNoError(t, cmp.Or(err, json.Unmarshal(content, &state)))
	state["unknown_requests"], state["checksum"] = []string{"large"}, 0
	delete(state, "unknown_file_aliases")
	delete(state, "settled_requests")
	content, err = json.Marshal(state)
	requireNoError(t, cmp.Or(err, os.WriteFile(c.AdminIdentity+".state", content, 0o600)))
	killNodes(c.Controllers...)
	c.runAsAdmin(apply...).requireOutput("OUTCOME_UNKNOWN")
	c.startNodes(c.Controllers...)
	c.waitForQuorum(c.Controllers...)
	c.runAsAdmin("resolve", "large").requireExit(0).requireOutput(path + ":1001: ")
}

func TestDamagedStateAndCopyDoNotLowerIndex(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t, "--controllers", "3")
	for _, suffix := range []string{".state", ".state.copy"} {
		requireNoError(t, os.WriteFile(c.AdminIdentity+suffix, nil, 0o600))
	}
	killNodes(c.Controllers[1:]...)
	status := decodeOutput[struct {
		Index          uint64 `json:"index"`
		IsIndexUnknown bool   `json:"is_index_unknown"`
	}](c.runAsAdmin("cluster", "status"))
	if status.Index != 0 || !status.IsIndexUnknown {
		t.Errorf("status = %+v, expected an unknown index", status)
	}
	credentials, err := pki.LoadCredentials(c.AdminIdentity)
	requireNoError(t, err)
	if _, isLost := apiclient.LoadIndex(c.AdminIdentity, credentials.ClusterID); !isLost {
		t.Error("the SDK would start with a known index")
	}
	c.runAsAdmin("login").requireExit(0)
	c.runAsAdmin("block", "scanner").requireExit(0)
	c.runAsAdmin("backup", "--out", c.resolvePath("backup")).requireExit(0)
	c.runAsAdmin("get", "services").requireExit(1).requireOutput(c.AdminIdentity + ".state was damaged")
	c.startNodes(c.Controllers[1:]...)
	c.waitForQuorum(c.Controllers...)
	c.runAsAdmin("get", "services").requireExit(0)
}
