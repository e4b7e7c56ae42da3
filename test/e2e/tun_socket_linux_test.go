package e2e

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/test/launcher"
)

// androidVariable names an android/arm64 executable. It passes into the test's namespaces, as a flag would not.
const androidVariable = "HOLDFAST_ANDROID_BINARY"

// appDirectory is in the test's own /run, and belongs to appUserID.
const appDirectory = "/run/app"

func TestTunnelRunsOnAParentsDevice(t *testing.T) {
	if enterNamespaces(t) {
		checkEmbeddedTunnel(t, binaryPath)
	}
}

func TestAndroidExecutableRunsOnAParentsDevice(t *testing.T) {
	executable := os.Getenv(androidVariable)
	if executable == "" {
		t.Skip("run `make test-android`")
	}
	if enterNamespaces(t) {
		// The executable needs no library, so glibc's loader can stand in for Android's.
		runShell(t, "install -D /usr/aarch64-linux-gnu/lib/ld-linux-aarch64.so.1 /run/android/system/bin/linker64")
		checkEmbeddedTunnel(t, executable, "qemu-aarch64", "-L", "/run/android")
	}
}

// forbidNetlink makes the kernel kill any process that the calling thread starts, if it opens a netlink socket.
func forbidNetlink() error {
	const numberOffset, firstArgumentOffset = 0, 16
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: numberOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_SOCKET, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: firstArgumentOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.AF_NETLINK, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_KILL_PROCESS},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program))); errno != 0 {
		return errno
	}
	return nil
}

// startAsApp runs a program with no privilege, no netlink and an empty /proc.
func (m *machine) startAsApp(logName string, arguments ...string) (process *launcher.Process) {
	script := fmt.Sprintf(`mount -t tmpfs tmpfs /proc; cd /; exec setpriv --reuid %d --regid %[1]d --clear-groups --inh-caps=-all "$@"`, appUserID)
	started := make(chan error)
	go func() {
		// The thread has the filter, so it ends with the goroutine. It outlives the program, which its end would kill.
		runtime.LockOSThread()
		err := forbidNetlink()
		if err == nil {
			process = m.start(logName, append([]string{"unshare", "--mount", "sh", "-ec", script, "sh"}, arguments...)...)
		}
		started <- err
		<-m.c.t.Context().Done()
	}()
	requireNoError(m.c.t, <-started)
	return process
}

func checkEmbeddedTunnel(t *testing.T, executable string, emulator ...string) {
	s := startSite(t)
	s.startSiteHost()
	s.warehouse.startEchoServers("10.20.0.5")
	s.applyManifest(`{"kind": "Service", "name": "lan", "attributes": ["warehouse"], "addresses": ["*.site12.example", "10.20.0.0/24"], "ports": ["tcp/7", "udp/7", "tcp/9100"]}`).requireExit(0)
	// The ordinary network has a server at the covered address too, which nothing may reach. The routers' address is covered as well.
	runShell(t, "ip address add 10.20.0.5/32 dev lo")
	decoy, err := net.Listen("tcp", "10.20.0.5:9100")
	requireNoError(t, err)
	defer decoy.Close()
	go func() {
		if _, err := decoy.Accept(); err == nil {
			t.Error("a connection to a covered address took the ordinary network")
		}
	}()
	runShell(t, fmt.Sprintf("install -d -o %d -m 700 %s; install -o %[1]d -m 600 %[3]s %[2]s/identity; install %[4]s %[2]s/libholdfast.so",
		appUserID, appDirectory, s.resolveIdentity("scanner"), executable))
	parent := startVPNParent(s.laptop, filepath.Join(appDirectory, "tunnel.socket"))
	startTunnel := func(logName string) *launcher.Process {
		return s.laptop.startAsApp(logName, append(emulator, appDirectory+"/libholdfast.so", "tunnel", "--identity", appDirectory+"/identity", "--tun-socket", parent.socketPath)...)
	}
	waitForOutput := func(script, substring string) {
		t.Helper()
		waitUntil(t, convergenceTimeout, script, func() error { return s.laptop.checkOutput(script, substring) })
	}
	requireBlocked := func() {
		t.Helper()
		if output, err := s.laptop.run("timeout 1 bash -c 'cat job > /dev/tcp/10.20.0.5/9100' || timeout 1 getent hosts printer.site12.example"); err == nil {
			t.Fatalf("a covered address or name works without the tunnel: %s", output)
		}
	}
	requireExit := func(process *launcher.Process, logName, message string) {
		t.Helper()
		s.waitForLog(logName, message)
		if !process.WaitForExit() {
			t.Fatalf("%s still runs", logName)
		}
	}
	if !s.laptop.startAsApp("netlink", "sh", "-c", "ip link; echo exit_code=$?").WaitForExit() {
		t.Fatal("ip still runs")
	}
	s.waitForLog("netlink", fmt.Sprint("exit_code=", 128+int(syscall.SIGSYS)))

	parent.refusesConfigure.Store(true)
	requireExit(startTunnel("refused"), "refused", `the parent refused request=configure: "operation not permitted"`)
	parent.refusesConfigure.Store(false)

	tunnel := startTunnel("tunnel")
	s.waitForLog("tunnel", "intercepting")
	for _, printer := range []string{"10.20.0.5", "printer.site12.example"} {
		waitUntil(t, convergenceTimeout, "a job reaches "+printer, func() error { return s.checkPrinting(s.laptop, printer) })
	}
	waitForEchoes(t, "through the parent's device", []route{{machine: s.laptop, destination: "10.20.0.5"}})
	requireNoError(t, s.laptop.checkOutput("getent hosts www.example.org", "192.0.2.80"))

	// New routes bring a new device, on which an open connection continues.
	open, err := route{machine: s.laptop, destination: "10.20.0.5"}.dial("tcp", echoPort)
	requireNoError(t, err)
	defer open.Close()
	deviceCount := parent.deviceCount.Load()
	s.applyManifest(`{"kind": "Service", "name": "annex", "attributes": ["warehouse"], "addresses": ["10.30.0.0/24", "fd30::/64"]}`).requireExit(0)
	waitUntil(t, convergenceTimeout, "the parent creates a device", func() error {
		return checkCondition(parent.deviceCount.Load() > deviceCount, "device_count=%d", deviceCount)
	})
	waitForOutput("ip -6 route show table "+vpnTable, "fd30::/64")
	requireNoError(t, exchange(open, 100_000))

	// The next network's name server has a covered address, so only a protected socket reaches it.
	runShell(t, "ip address add 10.20.0.99/32 dev lo")
	nameServer, err := net.ListenPacket("udp", "10.20.0.99:53")
	requireNoError(t, err)
	serveDNS(t, nameServer, "192.0.2.81")
	parent.sendNetwork("10.20.0.99")
	waitForOutput("getent hosts www.example.org", "192.0.2.81")
	if log := s.readFile("logs/tunnel.log"); strings.Contains(log, "another machine") {
		t.Errorf("the device's own address counts as another machine's:\n%s", log)
	}

	tunnel.Kill()
	requireBlocked()
	// A start that reaches no router asks for the saved routes.
	parent.refusesProtect.Store(true)
	refusalCount := parent.refusalCount.Load()
	tunnel = startTunnel("restarted")
	waitUntil(t, convergenceTimeout, "the parent refuses a socket", func() error {
		return checkCondition(parent.refusalCount.Load() > refusalCount, "refusal_count=%d", refusalCount)
	})
	requireNoError(t, s.laptop.checkOutput("ip route show table "+vpnTable, "10.20.0.0/24"))
	parent.refusesProtect.Store(false)
	waitUntil(t, convergenceTimeout, "a job is printed after the restart", func() error { return s.checkPrinting(s.laptop, "printer.site12.example") })

	parent.disconnect()
	requireExit(tunnel, "restarted", "the parent closed its socket")
	requireBlocked()
}
