package e2e

import (
	"os/exec"
	"strings"
	"testing"
	"time"
)

const sleepManifest = `
{"kind": "Service", "name": "shell", "attributes": ["warehouse"], "resume_timeout_ms": 600000}
{"kind": "Service", "name": "console", "attributes": ["warehouse"], "resume_timeout_ms": 600000}
{"kind": "Service", "name": "kiosk", "attributes": ["warehouse"]}
{"kind": "Terminator", "name": "console", "service": "console", "router": "edge-3", "target": "10.99.2.2:22"}
{"kind": "ClusterSettings", "session_ttl_ms": 30000}
`

// startSSHServer listens on every address of m, and accepts the key in the file ssh-key.
func (m *machine) startSSHServer(sshd string) {
	m.require("mkdir -p /run/sshd; ssh-keygen -q -t ed25519 -N '' -f ssh-key")
	m.start("sshd", sshd, "-D", "-e", "-f", "/dev/null", "-h", m.c.resolvePath("ssh-key"), "-o", "AuthorizedKeysFile="+m.c.resolvePath("ssh-key.pub"),
		"-o", "StrictModes=no", "-o", "PidFile=none")
	m.c.waitForLog("sshd", "Server listening")
}

// The laptop loses its address, so no packet tells it that the routers have closed its connections.
// Its token expires meanwhile, and three of five controllers fail.
func TestSSHSessionsSurviveSleep(t *testing.T) {
	const sleepDuration = 40 * time.Second
	sshd, err := exec.LookPath("/usr/sbin/sshd")
	if err != nil {
		t.Skipf("install the Debian packages openssh-client and openssh-server: %v", err)
	}
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	s.applyManifest(sleepManifest).requireExit(0)
	s.warehouse.startSSHServer(sshd)
	s.startSiteHost("--service", "shell", "--target", "127.0.0.1:22", "--service", "kiosk", "--target", "127.0.0.1:22")
	tunnel := s.startTunnel("tunnel", "--exempt", clusterIP)
	proxy := s.laptop.start("proxy", binaryPath, "proxy", "--identity", s.resolveIdentity("scanner"), "--service", "shell", "--listen", "127.0.0.1:2222")
	ssh := strings.TrimSuffix(sshCommand, "root@shell.site12.example")
	sessions := map[string]*session{}
	for _, target := range []string{"shell.holdfast.internal", "console.holdfast.internal", "-p 2222 127.0.0.1", "kiosk.holdfast.internal"} {
		waitUntil(t, convergenceTimeout, "ssh reaches "+target, func() error { return s.laptop.checkOutput(ssh+target+" echo up", "up") })
		// The server writes its second line while the laptop sleeps.
		sessions[target] = s.laptop.startSession(ssh + target + ` 'read line; echo $line; until test -e /run/asleep; do sleep 0.1; done; echo news; cat'`)
		requireNoError(t, sessions[target].checkReply("before", "before"))
	}

	tunnel.Pause()
	proxy.Pause()
	s.laptop.require("ip address flush dev eth0; ip address add 10.99.1.3/24 dev eth0; ip route add default via 10.99.1.1; touch /run/asleep")
	killNodes(s.Controllers[:3]...)
	time.Sleep(sleepDuration)
	tunnel.Resume()
	proxy.Resume()
	wokeAt := time.Now()

	for _, target := range []string{"shell.holdfast.internal", "console.holdfast.internal", "-p 2222 127.0.0.1"} {
		line, err := receiveWithTimeout(sessions[target].lines)
		requireNoError(t, err)
		requireNoError(t, checkCondition(line == "news", "%s: line=%q, expected what the server wrote during the sleep", target, line))
		requireNoError(t, sessions[target].checkReply("after", "after"))
	}
	resumedAt := time.Now()
	s.laptop.require("read banner < /dev/tcp/shell.holdfast.internal/22")
	t.Logf("resume_ms=%d dial_ms=%d", resumedAt.Sub(wokeAt).Milliseconds(), time.Since(resumedAt).Milliseconds())
	// The dataplane simulation asserts one second. This bound only excludes a wait for the timeout of a dead connection.
	requireNoError(t, checkCondition(time.Since(wokeAt) < 5*time.Second, "the laptop took %s to resume and dial", time.Since(wokeAt)))
	if line, _ := receiveWithTimeout(sessions["kiosk.holdfast.internal"].lines); line == "news" {
		t.Errorf("the session of a service without resume_timeout_ms has survived %s", sleepDuration)
	}
}
