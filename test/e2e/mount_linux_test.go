package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
)

// bindMount mounts source at target, which it creates as a file unless it exists.
func (c *cluster) bindMount(source, target, options string) {
	runShell(c.t, fmt.Sprintf("test -e %[2]q || touch %[2]q; mount --bind %[1]q %[2]q; mount -o remount,bind,%[3]s %[2]q", source, target, options))
	c.t.Cleanup(func() { requireNoError(c.t, unix.Unmount(target, unix.MNT_DETACH)) })
}

func TestIdentityFilesThatAreMountPoints(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	c := startDevCluster(t, "--controllers", "1")
	createToken := func(name string) string {
		return decodeOutput[tokenDocument](c.runAsAdmin("enrollment", "create", "--for", name)).Token
	}

	// A read-only file is refused before the token is used, and an empty one is filled.
	token, source := createToken("visitor"), c.writeFile("source-*", "")
	c.bindMount(source, c.resolveIdentity("read-only"), "ro")
	c.bindMount(source, c.resolveIdentity("writable"), "rw")
	runHoldfast(t, "enroll", "--token", token, "--out", c.resolveIdentity("read-only")).requireExit(2).requireOutput("read-only file system")
	runHoldfast(t, "enroll", "--token", token, "--out", c.resolveIdentity("writable")).requireExit(0)
	runHoldfast(t, "--identity", source, "login").requireExit(0)

	backup := c.writeFile("backup-*", "earlier backup")
	c.bindMount(backup, backup, "rw")
	c.runAsAdmin("backup", "--out", backup).requireExit(2).requireOutput("mount its directory")

	// The host's file is read-only. The proxy's is writable, in a read-only directory.
	c.bindMount(c.resolveIdentity("server"), c.resolveIdentity("server"), "ro")
	for _, directory := range []string{"container", "logs/proxy-container"} {
		requireNoError(t, os.Mkdir(c.resolvePath(directory), 0o700))
	}
	requireNoError(t, os.WriteFile(c.resolveIdentity("container/scanner"), nil, 0o600))
	c.bindMount(c.resolvePath("container"), c.resolvePath("container"), "ro")
	c.bindMount(c.resolveIdentity("scanner"), c.resolveIdentity("container/scanner"), "rw")
	c.applyManifest("kind: ClusterSettings\nsession_ttl_ms: 5000\n").requireExit(0)
	c.startHost(startEchoServer(t, "127.0.0.1:0").Addr().String())
	waitForEcho(t, c.startProxy("container/scanner"))
	if !c.isLogged("not writable", c.resolveIdentity("server")) {
		t.Error("the host logged no warning of its read-only identity file")
	}

	before, err := pki.LoadCredentials(c.resolveIdentity("scanner"))
	requireNoError(t, err)
	c.runAsAdmin("cluster", "rotate-ca", "--root-key", c.resolvePath("root-key.pem"), "--new-root-key", c.resolvePath("root-2.pem")).requireExit(0)
	waitUntil(t, convergenceTimeout, "the renewal is saved", func() error {
		after, err := pki.LoadCredentials(c.resolveIdentity("scanner"))
		requireNoError(t, err)
		isComplete := !strings.Contains(c.readFile("scanner.identity"), "redo record")
		return checkCondition(isComplete && after.ReadRootID() != before.ReadRootID(), "the certificate has the old root")
	})
}
