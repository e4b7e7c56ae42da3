package e2e

import (
	"context"
	"errors"
	"flag"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/sdk"
)

var shouldUseWine = flag.Bool("wine", false, "run the Windows executable under Wine")

// randomLibraryDefinition stands in for bcryptprimitives.dll, which Go's runtime needs and Wine 8 lacks.
const randomLibraryDefinition = "LIBRARY bcryptprimitives.dll\nEXPORTS\nProcessPrng = advapi32.SystemFunction036\n"

func requireCommand(t *testing.T, arguments ...string) {
	t.Helper()
	// Wine's server inherits the output, so a pipe would never end.
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	requireNoError(t, err)
	defer output.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = output, output
	if err := command.Run(); err != nil {
		content, _ := os.ReadFile(output.Name())
		t.Fatalf("%q: %v\n%s", arguments, err, content)
	}
}

// checkPortTableAcrossAccounts runs relayTests under this account and under a second one, which gets a copy of prefix.
// Wine maps an access list to the file's mode, so the kernel enforces it.
func checkPortTableAcrossAccounts(t *testing.T, prefix, relayTests string) {
	if os.Geteuid() != 0 {
		t.Skip("a second account needs root")
	}
	// The parent of t.TempDir is private.
	directory, err := os.MkdirTemp("", "holdfast-wine")
	requireNoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	requireCommand(t, "sh", "-ec", `cd "$0"; chmod 755 .; mkdir second; cp -a "$1" second/prefix; chown -R 65534 second; install "$2" relay.exe`, directory, prefix, relayTests)
	secondAccount := []string{
		"setpriv", "--reuid=65534", "--regid=65534", "--clear-groups",
		"env", "--chdir", directory, "HOME=" + directory + "/second", "TMPDIR=" + directory + "/second", "WINEPREFIX=" + directory + "/second/prefix",
	}
	t.Cleanup(func() {
		requireCommand(t, append(secondAccount, "sh", "-c", "wineserver --kill; wineserver --wait")...)
	})
	table := filepath.Join(directory, "ports")
	runTest := func(account []string, name string) {
		requireCommand(t, append(account, "wine", filepath.Join(directory, "relay.exe"), "-shared-table", "Z:"+table, "-test.run", "^"+name+"$")...)
	}
	runTest(nil, "TestFirstAccountClaimsMachinePort")
	runTest(secondAccount, "TestSecondAccountClaimsOnlyFreeMachinePort")
	requireNoError(t, os.Chmod(table, 0o644))
	runTest(secondAccount, "TestSecondAccountClaimsNoPortOfDeniedTable")
}

func TestWindowsExecutable(t *testing.T) {
	if !*shouldUseWine {
		t.Skip("run `make test-wine`")
	}
	prefix := t.TempDir()
	t.Setenv("WINEPREFIX", prefix)
	t.Setenv("WINEDEBUG", "-all")
	t.Setenv("WINEDLLOVERRIDES", "mscoree,mshtml=")
	// This ends the processes of this prefix only.
	t.Cleanup(func() { _ = exec.Command("sh", "-c", "wineserver --kill; wineserver --wait").Run() })
	c := startDevCluster(t, "--controllers", "1")
	executable, fileTests := c.resolvePath("holdfast.exe"), c.resolvePath("atomicfile.exe")
	requireCommand(t, "env", "GOOS=windows", "CGO_ENABLED=0", "go", "build", "-o", executable, "../../cmd/holdfast")
	requireCommand(t, "env", "GOOS=windows", "CGO_ENABLED=0", "go", "test", "-c", "-o", fileTests, "../../internal/system/atomicfile")
	relayTests := c.resolvePath("relay.exe")
	requireCommand(t, "env", "GOOS=windows", "CGO_ENABLED=0", "go", "test", "-c", "-o", relayTests, "../../internal/relay")
	requireCommand(t, "wine", "wineboot", "--init")
	requireCommand(t, "x86_64-w64-mingw32-ld", "--shared", "--entry=0", "-o", filepath.Join(prefix, "drive_c/windows/system32/bcryptprimitives.dll"),
		c.writeFile("*.def", randomLibraryDefinition))

	requireCommand(t, "wine", fileTests)
	requireCommand(t, "wine", relayTests, "-test.run", "OutsideLinux$")
	t.Run("port table across accounts", func(t *testing.T) { checkPortTableAcrossAccounts(t, prefix, relayTests) })

	c.applyManifest(`
{"kind": "Identity", "name": "windows", "attributes": ["scanner"]}
{"kind": "Policy", "name": "windows-binds", "action": "bind", "identities": {"names": ["windows"]}, "services": {"names": ["wms"]}}
`).requireExit(0)
	identity, target, listen := c.resolveIdentity("windows"), c.ports.NextAddress(), c.ports.NextAddress()
	token := decodeOutput[tokenDocument](c.runAsAdmin("enrollment", "create", "--for", "windows")).Token
	requireCommand(t, "wine", executable, "enroll", "--token", token, "--out", identity)
	startEchoServer(t, target)
	startProcess(t, c.resolvePath("logs/windows-host.log"), "wine", executable, "host", "--identity", identity, "--service", "wms", "--target", target)
	startProcess(t, c.resolvePath("logs/windows-proxy.log"), "wine", executable, "proxy", "--identity", identity, "--service", "wms", "--listen", listen)
	waitForEcho(t, listen)

	// Wine has no query for a socket's send queue, so its host delivers an upload and cannot confirm it.
	client := c.openClient("scanner")
	conn, err := client.DialEarly(t.Context(), "wms", []byte("upload"))
	requireNoError(t, err)
	requireNoError(t, conn.CloseWrite())
	if echo, err := io.ReadAll(conn); err != nil || string(echo) != "upload" {
		t.Errorf("ReadAll = %q, %v; expected the upload and EOF", echo, err)
	}
	requireNoError(t, conn.Close())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := client.Shutdown(ctx); !errors.Is(err, sdk.ErrOutcomeUnknown) || ctx.Err() != nil {
		t.Errorf("Shutdown = %v, expected ErrOutcomeUnknown before its deadline", err)
	}
}
