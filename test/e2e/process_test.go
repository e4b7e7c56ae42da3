// Package e2e drives the holdfast binary through its documented interface.
package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

const (
	exitFailure          = 1
	exitInvalidArgument  = 2
	exitNoQuorum         = 3
	exitOutcomeUnknown   = 4
	exitStaleReplica     = 5
	exitPermissionDenied = 6
	exitLeaseExpired     = 7
)

const (
	commandTimeout = 60 * time.Second
	// convergenceTimeout bounds waits for which the product promises no limit.
	convergenceTimeout = 30 * time.Second
	pollInterval       = 100 * time.Millisecond
)

// binaryPath is built from source unless HOLDFAST_BINARY names an installed binary.
var binaryPath = os.Getenv("HOLDFAST_BINARY")

func TestMain(m *testing.M) {
	if binaryPath != "" {
		m.Run()
		return
	}
	directory, err := os.MkdirTemp("", "holdfast-e2e-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "holdfast")
	if output, err := exec.Command("go", "build", "-o", binaryPath, "../../cmd/holdfast").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("go build: %v\n%s", err, output))
	}
	m.Run()
}

// commandResult is the outcome of one run of the binary.
type commandResult struct {
	t              *testing.T
	arguments      []string
	exitCode       int
	stdout, stderr string
	duration       time.Duration
	// isClusterIntact says that the command ran against controllers that the test has never interrupted.
	isClusterIntact bool
}

func runHoldfast(t *testing.T, arguments ...string) commandResult {
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, binaryPath, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	startTime := time.Now()
	_ = command.Run() // The exit code is -1 if the process did not start or was killed.
	return commandResult{t, arguments, command.ProcessState.ExitCode(), stdout.String(), stderr.String(), time.Since(startTime), false}
}

func (r commandResult) checkExit(expected int) error {
	if r.exitCode != expected {
		return fmt.Errorf("holdfast %s: exit code = %d, expected %d\n%.2000s%.2000s",
			strings.Join(r.arguments, " "), r.exitCode, expected, r.stdout, r.stderr)
	}
	return nil
}

var requestIDPattern = regexp.MustCompile(`request_id=([\w-]+)`)

// repeatRefusedWrite does what docs/cli.md tells users to do. Controllers that share a machine lose
// quorum together when its disk or its processors stall for a second, and must then refuse writes.
func (r commandResult) repeatRefusedWrite() commandResult {
	for deadline := time.Now().Add(convergenceTimeout); time.Now().Before(deadline) && (r.exitCode == exitNoQuorum || r.exitCode == exitOutcomeUnknown); {
		r.t.Logf("repeating after %s", r.stderr)
		arguments := r.arguments
		if match := requestIDPattern.FindStringSubmatch(r.stderr); match != nil && !slices.Contains(arguments, "--request-id") {
			arguments = append(slices.Clip(arguments), "--request-id", match[1])
		}
		time.Sleep(pollInterval)
		r = runHoldfast(r.t, arguments...)
	}
	return r
}

// requireExit repeats a write that is expected to succeed only while the test has caused no fault.
func (r commandResult) requireExit(expected int) commandResult {
	r.t.Helper()
	if expected == 0 && r.isClusterIntact {
		r = r.repeatRefusedWrite()
	}
	requireNoError(r.t, r.checkExit(expected))
	return r
}

// requireOutput requires each substring in stdout or stderr.
func (r commandResult) requireOutput(substrings ...string) commandResult {
	r.t.Helper()
	for _, substring := range substrings {
		if !strings.Contains(r.stdout+r.stderr, substring) {
			r.t.Fatalf("holdfast %s: output lacks %q:\n%s%s", strings.Join(r.arguments, " "), substring, r.stdout, r.stderr)
		}
	}
	return r
}

func decodeOutput[Document any](result commandResult) (document Document) {
	result.t.Helper()
	result = result.requireExit(0)
	requireNoError(result.t, json.Unmarshal([]byte(result.stdout), &document))
	return document
}

// process is a background process that a test started or that `dev` reported.
type process struct {
	handle         *os.Process
	wasInterrupted atomic.Bool
}

// startProcess runs arguments until the test ends, appending output to logPath.
func startProcess(t *testing.T, logPath string, arguments ...string) *process {
	t.Helper()
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	requireNoError(t, err)
	defer logFile.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	requireNoError(t, command.Start())
	started := &process{handle: command.Process}
	go func() {
		_ = command.Wait()
	}()
	t.Cleanup(started.stop)
	return started
}

func (p *process) isRunning() bool { return p.handle.Signal(syscall.Signal(0)) == nil }

func (p *process) interrupt(signal syscall.Signal) {
	p.wasInterrupted.Store(true)
	_ = p.handle.Signal(signal)
}

func (p *process) pause()  { p.interrupt(syscall.SIGSTOP) }
func (p *process) resume() { _ = p.handle.Signal(syscall.SIGCONT) }

func (p *process) kill() {
	p.interrupt(syscall.SIGKILL)
	p.waitForExit()
}

// stop sends SIGTERM, and SIGKILL if that has no effect.
func (p *process) stop() {
	p.interrupt(syscall.SIGTERM)
	p.resume()
	if !p.waitForExit() {
		p.kill()
	}
}

func (p *process) waitForExit() bool {
	deadline := time.Now().Add(10 * time.Second)
	for p.isRunning() && time.Now().Before(deadline) {
		time.Sleep(5 * time.Millisecond)
	}
	return !p.isRunning()
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// waitUntil polls check until it returns nil, and fails the test after timeout.
func waitUntil(t *testing.T, timeout time.Duration, description string, check func() error) {
	t.Helper()
	startTime := time.Now()
	for {
		err := check()
		if err == nil {
			t.Logf("%s after %s", description, time.Since(startTime).Round(time.Millisecond))
			return
		}
		if time.Since(startTime) > timeout {
			t.Fatalf("timeout=%s waiting until %s: %v", timeout, description, err)
		}
		time.Sleep(pollInterval)
	}
}

// checkCondition returns an error with the formatted message unless condition holds.
func checkCondition(condition bool, format string, arguments ...any) error {
	if condition {
		return nil
	}
	return fmt.Errorf(format, arguments...)
}
