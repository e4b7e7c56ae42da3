package e2e

import (
	"bytes"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"
	"time"
)

const (
	cupsBackend = "/usr/lib/cups/backend-available/socket"
	// Each handheld has the site's two routers, and the laptop's when those fail.
	handheldRouterPolicy = `{"kind": "Policy", "name": "handheld-routers", "action": "use_router", "identities": {"any_of": ["handheld"]}, "routers": {"all": true}}`
)

// startHandheld returns a machine with sshd and a printer on its loopback address, and the jobs of that printer.
func (s *site) startHandheld(name string, index int) (*machine, <-chan []byte) {
	handheld := s.newMachine(name, nil, fmt.Sprint("10.99.", 10+index), laptopResolvConf)
	handheld.require("mkdir -p /run/sshd; ssh-keygen -q -t ed25519 -N '' -f " + name + ".key; " +
		"echo " + name + ".ssh.holdfast.internal $(cat " + name + ".key.pub) >> known_hosts")
	sshd, _ := exec.LookPath("sshd")
	handheld.start("sshd-"+name, sshd, "-D", "-e", "-f", "/dev/null", "-h", s.resolvePath(name+".key"), "-o", "AuthorizedKeysFile="+s.resolvePath("ssh-key.pub"),
		"-o", "StrictModes=no", "-o", "PidFile=none", "-o", "ListenAddress=127.0.0.1", "-o", "SetEnv=HANDHELD="+name)
	printer, jobs := handheld.listen("127.0.0.1:9100"), make(chan []byte, 16)
	go func() {
		for conn, err := printer.Accept(); err == nil; conn, err = printer.Accept() {
			if job, _ := io.ReadAll(conn); len(job) > 0 {
				jobs <- job
			}
			conn.Close()
		}
	}()
	return handheld, jobs
}

// formatSSHCommand verifies the handheld's own host key.
func formatSSHCommand(name string) string {
	return "ssh -F /dev/null -i ssh-key -o BatchMode=yes -o UserKnownHostsFile=known_hosts root@" + name + ".ssh.holdfast.internal "
}

func TestUnmodifiedProgramsReachNamedDevicesWithoutQuorum(t *testing.T) {
	for _, program := range []string{"ssh", "sshd", cupsBackend} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is missing: install the Debian packages openssh-server and cups", program)
		}
	}
	if !enterNamespaces(t) {
		return
	}
	s := startSite(t)
	s.applyAddressableManifest()
	s.applyManifest(handheldRouterPolicy).requireExit(0)
	s.waitForVoters(len(s.Controllers))
	killNodes(s.Controllers[:3]...)
	s.laptop.require("ssh-keygen -q -t ed25519 -N '' -f ssh-key")
	first, firstJobs := s.startHandheld("handheld-1", 1)
	second, secondJobs := s.startHandheld("handheld-2", 2)
	firstHost := first.start("handheld-1", binaryPath, "host", "--identity", s.resolveIdentity("handheld-1"), "--router", "edge-3", "--router", "edge-4", "--router", "edge-2",
		"--service", "ssh", "--target", "127.0.0.1:22", "--service", "labels", "--target", "127.0.0.1:9100")
	second.start("handheld-2", binaryPath, "tunnel", "--identity", s.resolveIdentity("handheld-2"), "--serve", "ssh=127.0.0.1:22", "--serve", "labels=127.0.0.1:9100")
	s.startTunnel("tunnel")
	for name, jobs := range map[string]<-chan []byte{"handheld-1": firstJobs, "handheld-2": secondJobs} {
		waitUntil(t, convergenceTimeout, "ssh reaches "+name, func() error { return s.laptop.checkOutput(formatSSHCommand(name)+"printenv HANDHELD", name) })
		s.laptop.require("DEVICE_URI=socket://" + name + ".labels.holdfast.internal:9100/?snmp=false " + cupsBackend + " 1 root label 1 '' job 3>/dev/null 4</dev/null")
		if job, err := receiveWithTimeout(jobs); !bytes.Equal(job, s.job) {
			t.Fatalf("%s has printed %d bytes with error=%v, expected %d", name, len(job), err, len(s.job))
		}
	}
	requireNoError(t, second.checkOutput(formatSSHCommand("handheld-1")+"printenv HANDHELD", "handheld-1"))
	if connections := second.require("ss -Htn state established dst " + clusterIP); strings.Count(connections, "\n") > 2 {
		t.Errorf("the process that dials and hosts has these connections, expected at most 2:\n%s", connections)
	}

	shell := s.laptop.startSession(formatSSHCommand("handheld-1") + "cat")
	requireNoError(t, shell.checkReply("before", "before"))
	killNodes(s.findNode("edge-3"), s.findNode("edge-4"))
	movedAt := time.Now()
	requireNoError(t, shell.checkReply("after", "after"))
	t.Logf("ssh has continued %s after the loss of both routers of its host", time.Since(movedAt).Round(time.Millisecond))

	firstHost.Kill()
	for _, name := range []string{"handheld-1", "handheld-3", "nobody"} {
		startedAt := time.Now()
		output, err := s.laptop.run(formatSSHCommand(name) + "true")
		if t.Logf("ssh to %s has failed after %s: %s", name, time.Since(startedAt).Round(time.Millisecond), output); err == nil {
			t.Errorf("ssh has reached %s", name)
		}
	}
	for _, cause := range []string{`host \"handheld-1\" of service \"ssh\" is offline`, `host \"nobody\" of service \"ssh\" is unknown`} {
		s.waitForLog("tunnel", cause)
	}
}
