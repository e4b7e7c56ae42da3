package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"
)

type statusDocument struct {
	Leader           string `json:"leader"`
	Quorum           bool   `json:"quorum"`
	FailureTolerance int    `json:"failure_tolerance"`
	ClusterEpoch     uint64 `json:"cluster_epoch"`
	Lease            struct {
		LoginsStopInMilliseconds int64 `json:"logins_stop_in_ms"`
	} `json:"lease"`
	Members []struct {
		Voter bool `json:"voter"`
		Ready bool `json:"ready"`
	} `json:"members"`
}

// waitForVoters returns once the cluster has exactly voterCount members, all ready and voting.
func (c *cluster) waitForVoters(voterCount int) (status statusDocument) {
	c.t.Helper()
	waitUntil(c.t, convergenceTimeout, fmt.Sprintf("%d voters are ready", voterCount), func() error {
		result := c.runAsAdmin("cluster", "status")
		status = statusDocument{}
		_ = json.Unmarshal([]byte(result.Stdout), &status)
		healthy := status.Quorum && len(status.Members) == voterCount && status.FailureTolerance == (voterCount-1)/2
		for _, member := range status.Members {
			healthy = healthy && member.Voter && member.Ready
		}
		return checkCondition(healthy, "status = %s%s", result.Stdout, result.Stderr)
	})
	return status
}

// newNode describes a node whose files are in the directory that `cluster init`,
// `cluster add` or `router init` wrote for it.
func (c *cluster) newNode(role, name, address string) *node {
	return &node{
		Name: name, API: address, DataDirectory: c.resolvePath(name + "/data"),
		Command: []string{binaryPath, role, "run", "--config", c.resolvePath(name + "/" + role + ".yaml")},
	}
}

func (c *cluster) addController(name, region string) *node {
	c.t.Helper()
	added := c.newNode("controller", name, c.ports.NextAddress())
	c.runAsAdmin("cluster", "add", "--member", name+","+region+","+added.API, "--metrics-listen", "off",
		"--root-key", c.resolvePath("root-key.pem"), "--out", c.directory).requireExit(0)
	c.startNodes(added)
	c.Controllers = append(c.Controllers, added)
	return added
}

func TestClusterInitFormsWorkingCluster(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	arguments := []string{"cluster", "init", "--out", c.directory, "--metrics-listen", "off", "-o", "json"}
	for index, region := range []string{"east", "east", "east", "central", "west"} {
		controller := c.newNode("controller", fmt.Sprintf("c%d", index+1), c.ports.NextAddress())
		c.Controllers = append(c.Controllers, controller)
		arguments = append(arguments, "--member", controller.Name+","+region+","+controller.API)
	}
	c.AdminIdentity = decodeOutput[map[string]string](runHoldfast(t, arguments...))["admin_identity"]
	runHoldfast(t, arguments...).requireExit(exitFailure).requireOutput("already exists")
	runHoldfast(t, "controller", "validate", "--config", c.resolvePath("c1/controller.yaml")).requireExit(0)
	c.startNodes(c.Controllers...)
	c.waitForVoters(5)
	c.runAsAdmin("cluster", "status", "-o", "table").requireExit(0).requireOutput("Warning", "east")

	c.applyManifest(`
{"kind": "Router", "name": "transit-1", "region": "east", "transit": true}
{"kind": "Router", "name": "edge-1", "region": "east"}
{"kind": "Router", "name": "edge-2", "region": "east"}
{"kind": "Policy", "name": "routers", "action": "use_router", "identities": {"all": true}, "routers": {"names": ["edge-1", "edge-2"]}}
`).requireExit(0)
	for _, name := range []string{"transit-1", "edge-1", "edge-2"} {
		router := c.newNode("router", name, c.ports.NextAddress())
		token := decodeOutput[tokenDocument](c.runAsAdmin("enrollment", "create", "--for", name)).Token
		runHoldfast(t, "router", "init", "--token", token, "--out", c.resolvePath(name), "--address", router.API).requireExit(0)
		c.startNodes(router)
	}
	c.applyBaseManifest()
	c.startEchoService()
}

func TestRollingRestartFailsNoConnect(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	service := c.startEchoService()
	workloads := []*workload{startStream(t, service.proxyAddress)}
	for range 3 {
		workloads = append(workloads, startWorkload(t, func(uint64) error { return checkEcho(service.proxyAddress) }))
	}
	for _, controller := range c.Controllers {
		controller.Stop()
		workloads[1].requireProgress("connects succeed without " + controller.Name)
		c.startNodes(controller)
		c.waitForVoters(5)
	}
	for _, workload := range workloads {
		workload.requireProgress("no operation failed")
	}
}

func TestMembershipChanges(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	service := c.startEchoService()
	connects := startWorkload(t, func(uint64) error { return checkEcho(service.proxyAddress) })

	t.Log("a member with an empty disk rejoins")
	wiped := c.Controllers[1]
	wiped.Kill()
	requireNoError(t, os.RemoveAll(wiped.DataDirectory))
	c.startNodes(wiped)
	c.waitForVoters(5)

	t.Log("replace the leader with a new member, leaving the old process running")
	added := c.addController("c6", "west")
	removed := c.findNode(c.waitForVoters(6).Leader)
	c.runAsAdmin("cluster", "remove", removed.Name).requireExit(0)
	c.waitForVoters(5)
	c.runAsAdmin("get", "services", "--controller", removed.API).requireExit(exitPermissionDenied)

	c.runAsAdmin("cluster", "transfer-leader", added.Name).requireExit(0)
	if leader := c.waitForVoters(5).Leader; leader != added.Name {
		t.Errorf("leader = %s, expected %s", leader, added.Name)
	}
	c.createService("after-change", "--controller", added.API).requireExit(0)
	connects.requireProgress("no connect failed")
}

func TestForcedRecoveryAndReturnToFiveMembers(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	service := c.startEchoService()
	stream := startStream(t, service.proxyAddress)
	lastWrite := decodeOutput[writeDocument](c.createService("before-fire"))
	c.waitForQuorum(c.Controllers...)
	lost, survivors := slices.Clone(c.Controllers[:3]), slices.Clone(c.Controllers[3:])
	recoverCluster := func(flags ...string) commandResult {
		return runHoldfast(t, append([]string{"cluster", "recover", "--data-dir", survivors[0].DataDirectory, "--survivors", "c4,c5"}, flags...)...)
	}
	if recoverCluster("--confirm").ExitCode == 0 {
		t.Fatal("a recovery succeeded while a leader was reachable")
	}

	killNodes(lost...)
	recoverCluster().requireExit(exitInvalidArgument)
	waitUntil(t, convergenceTimeout, "the dry run succeeds", func() error { return recoverCluster("--dry-run").checkExit(0) })
	c.createService("refused").requireExit(exitNoQuorum)
	if status := decodeOutput[statusDocument](c.runAsAdmin("cluster", "status")); status.Quorum || status.Lease.LoginsStopInMilliseconds <= 0 {
		t.Errorf("status = %+v, expected no quorum and a running countdown", status)
	}

	startTime := time.Now()
	recoverCluster("--confirm").requireExit(0).requireOutput("Last adopted write")
	if write := decodeOutput[writeDocument](c.createService("after-fire")); write.Index < 1<<40 || write.Index <= lastWrite.Index {
		t.Errorf("index = %d after recovery, expected a new epoch", write.Index)
	}
	c.runAs("scanner", "login").requireExit(0)
	t.Logf("first write and login %s after the command", time.Since(startTime))
	requireNoError(t, checkEcho(service.proxyAddress))

	t.Log("the old majority returns and accepts no write")
	c.startNodes(lost...)
	for range 10 {
		for _, old := range lost {
			if c.createService("split-brain", "--controller", old.API).ExitCode == 0 {
				t.Fatalf("%s accepted a write in the old epoch", old.Name)
			}
		}
		time.Sleep(300 * time.Millisecond)
	}
	killNodes(lost...)

	t.Log("c1 rejoins with an empty disk, and new members replace c2 and c3")
	c.runAsAdmin("cluster", "remove", "c2").requireExit(0)
	c.runAsAdmin("cluster", "remove", "c3").requireExit(0)
	requireNoError(t, os.RemoveAll(lost[0].DataDirectory))
	c.startNodes(lost[0])
	c.waitForVoters(3)
	newMajority := []*node{lost[0], c.addController("c6", "south"), c.addController("c7", "south")}
	c.waitForVoters(5)
	c.waitForQuorum(survivors...)
	c.runAs("visitor", "login").requireExit(0)
	killNodes(survivors...)
	c.waitForQuorum(newMajority...)
	requireNames(t, c.listItems("services", "--linearizable"), "wms", "before-fire", "after-fire")
	waitForEcho(t, service.proxyAddress)

	t.Log("an identity file has learned the new members at its last login")
	lost[0].Kill()
	c.runAs("visitor", "login").requireExit(0)
	stream.requireProgress("the stream survived the recovery")
}

func TestBackupWithoutQuorumAndRestore(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	service := c.startEchoService()
	c.createService("saved").requireExit(0)
	c.waitForQuorum(c.Controllers...)
	killNodes(c.Controllers[:4]...)
	backupFile := c.resolvePath("backup")
	c.runAsAdmin("backup", "--out", backupFile).requireExit(0)
	runHoldfast(t, "backup", "verify", backupFile).requireExit(0)
	corrupt := []byte(c.readFile("backup"))
	corrupt[len(corrupt)/2] ^= 1
	if runHoldfast(t, "backup", "verify", c.writeFile("corrupt-*", string(corrupt))).ExitCode == 0 {
		t.Error("a corrupt backup was verified")
	}

	killNodes(c.Controllers...)
	restored := c.Controllers[0]
	restore := []string{"restore", "-f", backupFile, "--config", c.resolvePath("c1/controller.yaml"), "--confirm"}
	if runHoldfast(t, restore...).ExitCode == 0 {
		t.Fatal("a restore overwrote a data directory")
	}
	requireNoError(t, os.RemoveAll(restored.DataDirectory))
	runHoldfast(t, restore...).requireExit(0)
	c.startNodes(restored)
	c.waitForQuorum(restored)
	c.createService("after-restore").requireExit(0)
	for _, controller := range c.Controllers[1:] {
		requireNoError(t, os.RemoveAll(controller.DataDirectory))
		c.startNodes(controller)
	}
	c.waitForVoters(5)
	requireNames(t, c.listItems("services"), "wms", "saved", "after-restore")
	waitForEcho(t, service.proxyAddress)
}
