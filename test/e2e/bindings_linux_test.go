package e2e

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

var packageDirectory = flag.String("packages", "", "test the wheel and the jar in this directory, and the C library beside HOLDFAST_BINARY")

const (
	systemPython = "/usr/bin/python3"
	jnaJar       = "/usr/share/java/jna.jar"
	// programTimeout bounds the life of one program in another language.
	programTimeout = 3 * time.Minute
)

func resolveSource(t *testing.T, path string) string {
	absolute, err := filepath.Abs(path)
	requireNoError(t, err)
	return absolute
}

func requirePackages(t *testing.T) {
	if *packageDirectory == "" {
		t.Skip("run `make test-bindings`")
	}
	t.Parallel()
}

// installPython returns the command that runs a file in a new virtual environment with the wheel.
func installPython(t *testing.T) []string {
	environment := t.TempDir()
	wheels, err := filepath.Glob(filepath.Join(*packageDirectory, "holdfast-*.whl"))
	requireNoError(t, err)
	requireCommand(t, systemPython, "-m", "venv", environment)
	requireCommand(t, append([]string{filepath.Join(environment, "bin", "pip"), "install", "--no-index"}, wheels...)...)
	return []string{filepath.Join(environment, "bin", "python")}
}

// installJava returns the command that runs a source file with a copy of the jar.
func installJava(t *testing.T) []string {
	directory := t.TempDir()
	requireCommand(t, "cp", filepath.Join(*packageDirectory, "holdfast.jar"), directory)
	return []string{"java", "-Djna.tmpdir=" + directory, "-cp", filepath.Join(directory, "holdfast.jar") + ":" + jnaJar}
}

// compileC returns an executable that links the library.
func compileC(t *testing.T, source string) string {
	library, executable := filepath.Dir(binaryPath), filepath.Join(t.TempDir(), "program")
	requireCommand(t, "cc", "-I", library, source, "-L", library, "-Wl,-rpath,"+library, "-lholdfast", "-o", executable)
	return executable
}

// newProgram runs outside the checkout, with no HOLDFAST_LIBRARY and no proxy.
func newProgram(t *testing.T, arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), programTimeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir, command.Env = t.TempDir(), []string{"PATH=" + os.Getenv("PATH"), "LANG=C.UTF-8"}
	return command
}

// lineProgram is a running example.
type lineProgram struct {
	t      *testing.T
	input  io.WriteCloser
	output *bufio.Reader
	*exec.Cmd
}

func startLineProgram(t *testing.T, arguments ...string) *lineProgram {
	command := newProgram(t, arguments...)
	command.Stderr = t.Output()
	input, err := command.StdinPipe()
	requireNoError(t, err)
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return &lineProgram{t, input, bufio.NewReader(output), command}
}

func (p *lineProgram) requireLine(expected string) {
	p.t.Helper()
	if line, err := p.output.ReadString('\n'); line != expected+"\n" {
		p.t.Fatalf("%q printed %q with error=%v, expected %q", p.Args, line, err, expected)
	}
}

func (p *lineProgram) requireEcho(line string) {
	p.t.Helper()
	fmt.Fprintln(p.input, line)
	p.requireLine(line)
}

func TestBindingExamplesSurviveLossOfThreeControllers(t *testing.T) {
	requirePackages(t)
	executable := compileC(t, "../../examples/c/echo.c")
	python := append(installPython(t), resolveSource(t, "../../examples/python/echo.py"))
	java := append(installJava(t), resolveSource(t, "../../examples/java/Echo.java"))
	c := startDevCluster(t)
	startHost := func(command []string) *lineProgram {
		host := startLineProgram(t, slices.Concat(command, []string{"host", c.resolveIdentity("server"), "wms"})...)
		host.requireLine("listening")
		return host
	}
	startClients := func() (clients []*lineProgram) {
		for _, command := range [][]string{{executable}, slices.Concat(python, []string{"dial"}), slices.Concat(java, []string{"dial"})} {
			clients = append(clients, startLineProgram(t, slices.Concat(command, []string{c.resolveIdentity("scanner"), "wms"})...))
		}
		return clients
	}
	pythonHost, clients := startHost(python), startClients()
	for _, client := range clients {
		client.requireEcho("before the fire")
	}

	killNodes(c.Controllers[:3]...)
	c.createService("erp").requireExit(exitNoQuorum)
	clients = append(clients, startClients()...)
	for _, client := range clients {
		client.requireEcho("without quorum: ünïcode")
	}
	startHost(java)
	requireNoError(t, pythonHost.Process.Kill())
	for _, client := range clients {
		client.requireEcho("from a host that started without quorum")
		client.input.Close()
		requireNoError(t, client.Wait())
	}
}

func TestBindingBehavesLikeASocket(t *testing.T) {
	requirePackages(t)
	for source, install := range map[string]func(*testing.T) []string{"check_binding.py": installPython, "CheckBinding.java": installJava} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			command := newProgram(t, append(install(t), resolveSource(t, "testdata/bindings/"+source))...)
			c := startDevCluster(t)
			c.applyManifest(`{"kind": "Service", "name": "status", "attributes": ["warehouse"], "addressable": true}`).requireExit(0)
			pauseNodes(c.findNode("edge-3"))
			token := decodeOutput[tokenDocument](c.runAsAdmin("enrollment", "create", "--for", "visitor")).Token
			command.Env = append(command.Env, "SCANNER_IDENTITY="+c.resolveIdentity("scanner"), "SERVER_IDENTITY="+c.resolveIdentity("server"), "VISITOR_TOKEN="+token)
			if output, err := command.CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
		})
	}
}

func TestStandardLibrariesUseHTTPProxy(t *testing.T) {
	requirePackages(t)
	c := startDevCluster(t)
	c.startHost(startHTTPServer(t))
	proxyAddress := c.startListener("scanner", "proxy", "--http")
	waitUntil(t, convergenceTimeout, "curl reaches wms by CONNECT", func() error {
		return checkGreeting(t, "--proxytunnel", "--proxy", proxyAddress, "http://wms/greeting")
	})
	killNodes(c.Controllers[:3]...)
	host, port, err := net.SplitHostPort(proxyAddress)
	requireNoError(t, err)
	for _, arguments := range [][]string{
		{"env", "http_proxy=http://" + proxyAddress, systemPython, "-c", "import sys, urllib.request; print(urllib.request.urlopen(sys.argv[1]).read().decode())"},
		{"java", "-Dhttp.proxyHost=" + host, "-Dhttp.proxyPort=" + port, resolveSource(t, "testdata/bindings/FetchPage.java")},
	} {
		startLineProgram(t, append(arguments, "http://wms/greeting")...).requireLine("hello")
	}
}
