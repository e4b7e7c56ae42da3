// Package e2e drives the holdfast binary through its documented interface.
package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/test/launcher"
	"github.com/wirrin-logistics/holdfast/test/poll"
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
	// convergenceTimeout bounds waits for which the product promises no limit.
	convergenceTimeout = 30 * time.Second
	pollInterval       = 100 * time.Millisecond
)

var binaryPath string

// coresPerCluster sets the default of -parallel. Most tests start 11 nodes and assert real deadlines.
// With one cluster for each core, controllers miss heartbeats and lose quorum with no injected fault.
const coresPerCluster = 4

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(2, runtime.GOMAXPROCS(0)/coresPerCluster))); err != nil {
		panic(err)
	}
	var cleanup func()
	binaryPath, cleanup = launcher.PrepareBinary()
	defer cleanup()
	startStallProbes()
	m.Run()
}

// commandResult is the outcome of one run of the binary.
type commandResult struct {
	t         *testing.T
	arguments []string
	launcher.Result
	startedAt clock.Instant
	// isClusterIntact says that the command ran against controllers that the test has never interrupted.
	isClusterIntact bool
}

func runHoldfast(t *testing.T, arguments ...string) commandResult {
	startedAt := clock.ReadProcessClock()
	result, _ := launcher.RunCommand(t.Context(), binaryPath, "", arguments...) // ExitCode reports any failure.
	return commandResult{t: t, arguments: arguments, Result: result, startedAt: startedAt}
}

func (r commandResult) checkExit(expected int) error {
	if r.ExitCode != expected {
		return fmt.Errorf("holdfast %s: exit code = %d, expected %d\n%.2000s%.2000s",
			strings.Join(r.arguments, " "), r.ExitCode, expected, r.Stdout, r.Stderr)
	}
	return nil
}

var requestIDPattern = regexp.MustCompile(`request_id=([\w-]+)`)

// repeatRefusedWrite does what docs/cli.md tells users to do. Controllers that share a machine lose
// quorum together when its disk or its processors stall for a second, and must then refuse writes.
func (r commandResult) repeatRefusedWrite() commandResult {
	for deadline := time.Now().Add(convergenceTimeout); time.Now().Before(deadline) && (r.ExitCode == exitNoQuorum || r.ExitCode == exitOutcomeUnknown); {
		r.t.Logf("repeating after %s", r.Stderr)
		arguments := r.arguments
		if match := requestIDPattern.FindStringSubmatch(r.Stderr); match != nil && !slices.Contains(arguments, "--request-id") {
			arguments = append(slices.Clip(arguments), "--request-id", match[1])
		}
		time.Sleep(pollInterval)
		r = runHoldfast(r.t, arguments...)
	}
	return r
}

// requireExit repeats a write that is expected to succeed only if the test has caused no fault and the machine has stalled.
func (r commandResult) requireExit(expected int) commandResult {
	r.t.Helper()
	if expected == 0 && r.isClusterIntact && hasMachineStalled(r.startedAt) {
		r = r.repeatRefusedWrite()
	}
	requireNoError(r.t, r.checkExit(expected))
	return r
}

// requireOutput requires each substring in stdout or stderr.
func (r commandResult) requireOutput(substrings ...string) commandResult {
	r.t.Helper()
	for _, substring := range substrings {
		if !strings.Contains(r.Stdout+r.Stderr, substring) {
			r.t.Fatalf("holdfast %s: output lacks %q:\n%s%s", strings.Join(r.arguments, " "), substring, r.Stdout, r.Stderr)
		}
	}
	return r
}

func decodeOutput[Document any](result commandResult) (document Document) {
	result.t.Helper()
	result = result.requireExit(0)
	requireNoError(result.t, json.Unmarshal([]byte(result.Stdout), &document))
	return document
}

// startProcess runs arguments until the test ends, appending output to logPath.
func startProcess(t *testing.T, logPath string, arguments ...string) *launcher.Process {
	t.Helper()
	started, err := launcher.StartProcess(logPath, arguments...)
	requireNoError(t, err)
	t.Cleanup(started.Stop)
	return started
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
	if err := (poll.Schedule{Timeout: timeout, Interval: pollInterval}).WaitUntil(check); err != nil {
		t.Fatalf("timeout=%s waiting until %s: %v", timeout, description, err)
	}
	t.Logf("%s after %s", description, time.Since(startTime).Round(time.Millisecond))
}

// checkCondition returns an error with the formatted message unless condition holds.
func checkCondition(condition bool, format string, arguments ...any) error {
	if condition {
		return nil
	}
	return fmt.Errorf(format, arguments...)
}
