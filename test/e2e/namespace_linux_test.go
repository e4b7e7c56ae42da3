package e2e

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/test/launcher"
)

const namespaceVariable = "HOLDFAST_TEST_IN_NAMESPACE"

// enterNamespaces returns true in a copy of the test that has its own network, mount and process
// namespaces. The original waits for that copy and gets false, or skips if it cannot make a TUN device.
func enterNamespaces(t *testing.T) bool {
	if os.Getenv(namespaceVariable) != "" {
		// The empty /run hides the machine's D-Bus and name service cache.
		// Where resolv.conf links into /run, the second command creates its target.
		runShell(t, `mount -t tmpfs tmpfs /run; mkdir -p "$(dirname "$(readlink -m /etc/resolv.conf)")"; test -e /etc/resolv.conf || touch /etc/resolv.conf
			touch /run/no-resolv.conf; mount --bind /run/no-resolv.conf /etc/resolv.conf; ip link set lo up`)
		return true
	}
	t.Parallel()
	unshare := []string{"--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"}
	probe := "test -e /etc/resolv.conf && command -v nsenter && ip tuntap add mode tun probe && ip link add name near type veth peer name far"
	if output, err := exec.Command("unshare", append(unshare, "sh", "-c", probe)...).CombinedOutput(); err != nil {
		t.Skipf("cannot make a TUN device in a network namespace, which needs root, /dev/net/tun, iproute2 and util-linux: %v: %s", err, output)
	}
	// Without setsid, a paused process gets SIGHUP from the kernel if the shell that started the test in the background exits.
	command := exec.CommandContext(t.Context(), "unshare", append(unshare, "setsid", os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")...)
	command.Env = append(os.Environ(), namespaceVariable+"=1", "HOLDFAST_BINARY="+binaryPath, "PATH="+os.Getenv("PATH")+":/usr/sbin",
		"http_proxy=", "https_proxy=", "HTTP_PROXY=", "HTTPS_PROXY=", "no_proxy=", "NO_PROXY=", "all_proxy=", "ALL_PROXY=")
	output, err := command.CombinedOutput()
	t.Logf("in the namespaces:\n%s", output)
	requireNoError(t, err)
	return false
}

func runShell(t *testing.T, script string) {
	t.Helper()
	if output, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", script, err, output)
	}
}

// machine is a network namespace with its own /etc/resolv.conf.
type machine struct {
	c    *cluster
	name string
	// pid is a process that keeps the namespaces.
	pid string
	// resolvConfPath is where the machine's /etc/resolv.conf is seen from outside.
	resolvConfPath string
}

// newMachine connects a machine at SUBNET.2 to SUBNET.1 on parent, or on the test's own network if parent is nil.
func (c *cluster) newMachine(name string, parent *machine, subnet, resolvConf string) *machine {
	c.t.Helper()
	m := &machine{c: c, name: name, resolvConfPath: c.writeFile(name+"-resolv.conf", resolvConf)}
	requireNoError(c.t, os.Chmod(m.resolvConfPath, 0o644))
	holder := startProcess(c.t, c.resolvePath("logs/"+name+".log"), "unshare", "--net", "--mount", "sh", "-ec",
		`mount --bind "$0" /etc/resolv.conf; echo ready; exec sleep 3600`, m.resolvConfPath)
	m.pid = strconv.Itoa(holder.PID())
	c.waitForLog(name, "ready")
	link := fmt.Sprintf("ip link add name %s type veth peer name eth0 netns %s; ip address add %s.1/24 dev %[1]s; ip link set %[1]s up", name, m.pid, subnet)
	if parent == nil {
		runShell(c.t, link)
	} else {
		parent.require(link)
	}
	m.require(fmt.Sprintf("ip link set lo up; ip address add %s.2/24 dev eth0; ip link set eth0 up; ip route add default via %[1]s.1", subnet))
	return m
}

func (c *cluster) waitForLog(name, substring string) {
	c.t.Helper()
	waitUntil(c.t, convergenceTimeout, fmt.Sprintf("%s logs %q", name, substring), func() error {
		log := c.readFile("logs/" + name + ".log")
		return checkCondition(strings.Contains(log, substring), "log = %s", log)
	})
}

func (m *machine) wrapCommand(arguments ...string) []string {
	return append([]string{"nsenter", "--net", "--mount", "--target", m.pid, "--wd=" + m.c.directory, "--"}, arguments...)
}

func (m *machine) newCommand(ctx context.Context, script string) *exec.Cmd {
	arguments := m.wrapCommand("bash", "-ec", script)
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.WaitDelay = time.Second
	return command
}

// run returns the output of a script that runs in the cluster's directory.
func (m *machine) run(script string) (string, error) {
	ctx, cancel := context.WithTimeout(m.c.t.Context(), launcher.CommandTimeout)
	defer cancel()
	output, err := m.newCommand(ctx, script).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s on %s: %w\n%s", script, m.name, err, output)
	}
	return string(output), err
}

func (m *machine) require(script string) string {
	m.c.t.Helper()
	output, err := m.run(script)
	requireNoError(m.c.t, err)
	return output
}

// checkOutput returns an error unless script succeeds and prints substring.
func (m *machine) checkOutput(script, substring string) error {
	output, err := m.run(script)
	if err != nil {
		return err
	}
	return checkCondition(strings.Contains(output, substring), "%s on %s: output lacks %q:\n%s", script, m.name, substring, output)
}

func (m *machine) start(logName string, arguments ...string) *launcher.Process {
	m.c.t.Helper()
	return startProcess(m.c.t, m.c.resolvePath("logs/"+logName+".log"), m.wrapCommand(arguments...)...)
}

// enter calls open on a thread in the machine's network namespace. The sockets that it opens stay there.
func (m *machine) enter(open func() error) {
	m.c.t.Helper()
	result := make(chan error)
	go func() {
		// The thread stays locked, so it ends with the goroutine.
		runtime.LockOSThread()
		namespace, err := os.Open("/proc/" + m.pid + "/ns/net")
		if err == nil {
			defer namespace.Close()
			err = unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET)
		}
		if err == nil {
			err = open()
		}
		result <- err
	}()
	requireNoError(m.c.t, <-result)
}

func (m *machine) listen(address string) (listener net.Listener) {
	m.c.t.Helper()
	m.enter(func() (err error) {
		listener, err = net.Listen("tcp", address)
		return err
	})
	m.c.t.Cleanup(func() { listener.Close() })
	return listener
}

// session is a running program that answers each line of input with a line of output.
type session struct {
	input io.Writer
	lines chan string
}

func (m *machine) startSession(script string) *session {
	m.c.t.Helper()
	command := m.newCommand(m.c.t.Context(), "exec "+script+" 2>&1")
	input, err := command.StdinPipe()
	requireNoError(m.c.t, err)
	output, err := command.StdoutPipe()
	requireNoError(m.c.t, err)
	requireNoError(m.c.t, command.Start())
	s := &session{input: input, lines: make(chan string, 64)}
	go func() {
		defer close(s.lines)
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			s.lines <- scanner.Text()
		}
		_ = command.Wait()
	}()
	return s
}

func (s *session) checkReply(request, expected string) error {
	_, _ = fmt.Fprintln(s.input, request)
	select {
	case line := <-s.lines:
		return checkCondition(line == expected, "reply to %q = %q, expected %q", request, line, expected)
	case <-time.After(convergenceTimeout):
		return fmt.Errorf("no reply to %q within timeout=%s", request, convergenceTimeout)
	}
}
