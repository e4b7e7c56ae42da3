package command

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/sim/check"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/report"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
)

const (
	smallFire = "testdata/small-fire.yaml"
	// minStallDuration is about what a client's deadline leaves of check.RefusalLimit.
	minStallDuration = 100 * time.Millisecond
)

// TestMain lets a supervisor start the test binary as its children.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == childCommandName {
		os.Exit(Execute(os.Args[1:], os.Stdout, os.Stderr))
	}
	os.Exit(m.Run())
}

func executeCommand(arguments ...string) (exitCode int, output string) {
	var buffer bytes.Buffer
	exitCode = Execute(arguments, &buffer, &buffer)
	return exitCode, buffer.String()
}

// verifySmallFire checks what holds on any machine. A busy one may void the run.
// It returns an error if a stall of the machine leaves the time of refusals undecided.
func verifySmallFire(t *testing.T, directory string, exitCode int) error {
	t.Helper()
	recorded, err := history.Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	if len(recorded.Incidents) > 0 || len(recorded.Truncated) > 0 || recorded.FileCount != recorded.Runs[0].FileCount {
		t.Fatalf("incidents = %v, truncated = %v, file count = %d of %d", recorded.Incidents, recorded.Truncated, recorded.FileCount, recorded.Runs[0].FileCount)
	}
	isDuringFire := func(start time.Duration) bool { return start > 3*time.Second && start < 8*time.Second }
	for description, holds := range map[string]bool{
		"a connect succeeds without quorum": slices.ContainsFunc(recorded.Connects, func(c history.Connect) bool { return isDuringFire(c.Start) && c.Code == 0 }),
		"no reply is wrong":                 !slices.ContainsFunc(recorded.Connects, func(c history.Connect) bool { return c.WrongReply }),
		"a forbidden dial is denied":        slices.ContainsFunc(recorded.Connects, func(c history.Connect) bool { return c.Code == apierror.PermissionDenied }),
		"a write is refused without quorum": slices.ContainsFunc(recorded.Writes, func(w history.Write) bool { return isDuringFire(w.Start) && w.Code == apierror.NoQuorum }),
		"the restarted router replies":      len(recorded.RouterRestarts) == 1 && recorded.RouterRestarts[0].Replied,
		"every transfer ends intact": len(recorded.Transfers) >= 2 &&
			!slices.ContainsFunc(recorded.Transfers, func(transfer history.Transfer) bool { return transfer.Code != 0 }),
		"every final state is read":    len(recorded.FinalStates) == 3,
		"every fault is recorded once": len(recorded.Faults) == 3,
		"every probe ends intact": len(recorded.Streams) == 14 &&
			!slices.ContainsFunc(recorded.Streams, func(s history.Stream) bool { return s.Code != 0 || s.MessageCount == 0 }),
	} {
		if !holds {
			t.Errorf("expected that %s", description)
		}
	}
	content, err := os.ReadFile(filepath.Join(directory, "report.json"))
	if err != nil {
		t.Fatal(err)
	}
	var result report.Report
	if err := json.Unmarshal(content, &result); err != nil {
		t.Fatal(err)
	}
	if (exitCode == 0) != result.Passed() {
		t.Errorf("exit code = %d, and the verdict is %s", exitCode, result.Verdict())
	}
	reads := result.Checks[1]
	isOnlyLate := reads.Status == check.Fail && !slices.ContainsFunc(reads.Rules, func(rule *check.Rule) bool {
		return rule.Status == check.Fail && !strings.HasSuffix(rule.Name, "answered within 1 s")
	})
	if isOnlyLate && !slices.ContainsFunc(recorded.Reads, func(read history.Read) bool { return isLateWithoutStall(read, recorded.Connects) }) {
		return errors.New("a read was refused late, during a stall of the generator that explains it")
	}
	if reads.Status != check.Pass {
		t.Errorf("P2 = %s, expected pass", reads.Status)
	}
	return nil
}

// isLateWithoutStall reports whether read was refused late, by more than the lag of any of connects during it explains.
// Connects start about minStallDuration apart, so a lag may miss that much of its stall.
func isLateWithoutStall(read history.Read, connects []history.Connect) bool {
	excess := read.End - read.Start - check.RefusalLimit
	return read.Linearizable && read.Code != 0 && excess > 0 && !slices.ContainsFunc(connects, func(c history.Connect) bool {
		overlap := min(read.End, c.Start+c.Lag) - max(read.Start, c.Start)
		return overlap >= max(minStallDuration, excess-minStallDuration)
	})
}

func TestRun(t *testing.T) { testcluster.RunUntilConclusive(t, runSmallFire) }

func runSmallFire(t *testing.T) error {
	directory := t.TempDir()
	exitCode, output := executeCommand("run", smallFire, "--output", directory, "--setup-timeout", "2m")
	t.Log(output)
	if exitCode, output := executeCommand("run", smallFire, "--output", directory); exitCode != exitUsage || !strings.Contains(output, "already holds a run") {
		t.Errorf("a second run into the same directory gave exit code %d: %s", exitCode, output)
	}
	return verifySmallFire(t, directory, exitCode)
}

func TestLossIsPredictedAndResetCircuitsAreRedialed(t *testing.T) {
	directory := t.TempDir()
	_, output := executeCommand("run", "testdata/small-loss.yaml", "--output", directory, "--setup-timeout", "2m", "--leak-timeout", "0")
	t.Log(output)
	recorded, err := history.Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	if len(recorded.Incidents) > 0 || len(recorded.Predictions) != 1 {
		t.Fatalf("incidents = %v, predictions = %v", recorded.Incidents, recorded.Predictions)
	}
	const expectedPrefix = "cut_off_routers=[access-east-1 access-east-2] lost_services=[eastern-1 eastern-2] "
	if prediction := recorded.Predictions[0]; prediction.Predicted != prediction.Expected || !strings.HasPrefix(prediction.Expected, expectedPrefix) {
		t.Errorf("prediction = %+v, expected that both start with %q", prediction, expectedPrefix)
	}
	if redialCount, resetCount := len(recorded.Connects), len(recorded.Streams); redialCount == 0 || redialCount > resetCount {
		t.Errorf("%d circuits were redialed, and %d were reset", redialCount, resetCount)
	}
}

func TestWorkersAgreeWithoutCoordination(t *testing.T) {
	if testing.Short() {
		t.Skip("the workers' start time leaves a minute for set-up")
	}
	testcluster.RunUntilConclusive(t, runSmallFireOnWorkers)
}

func runSmallFireOnWorkers(t *testing.T) error {
	directory, host := t.TempDir(), drawLoopbackAddress()
	start := time.Now().Add(time.Minute).Format(time.RFC3339)
	var workers sync.WaitGroup
	for shard := range 2 {
		workers.Go(func() {
			exitCode, output := executeCommand("worker", smallFire, "--shard", fmt.Sprintf("%d/2", shard), "--start-at", start, "--by-region",
				"--hosts", host+","+host, "--listen", host, "--output", filepath.Join(directory, fmt.Sprint(shard)))
			if exitCode != 0 {
				t.Errorf("shard %d gave exit code %d: %s", shard, exitCode, output)
			}
		})
	}
	workers.Wait()
	exitCode, output := executeCommand("report", directory)
	t.Log(output)
	return verifySmallFire(t, directory, exitCode)
}

func TestInvalidInputIsRefused(t *testing.T) {
	start := time.Now().Add(time.Minute).Format(time.RFC3339)
	worker := []string{"worker", smallFire, "--output", t.TempDir(), "--listen", "127.0.0.1", "--hosts", "127.0.0.1"}
	for expected, arguments := range map[string][]string{
		`"output" not set`:    {"run", smallFire},
		"expected on or off":  {"run", smallFire, "--ticket-cache=no"},
		"no such file":        {"plan", "testdata/absent.yaml"},
		"scale=0":             {"plan", smallFire, "--scale", "0"},
		"must be I/N":         append(slices.Clip(worker), "--shard", "1/1", "--start-at", start),
		"within the next":     append(slices.Clip(worker), "--shard", "0/1", "--start-at", "1"),
		"each of 2 shards":    append(slices.Clip(worker), "--shard", "0/2", "--start-at", start),
		"must be at least 4 ": {"plan", smallFire, "--shards", "3", "--dedicated-controllers"},
	} {
		if exitCode, output := executeCommand(arguments...); exitCode != exitUsage || !strings.Contains(output, expected) {
			t.Errorf("%v: exit code = %d, output = %q, expected %d and %q", arguments, exitCode, output, exitUsage, expected)
		}
	}
}
