package report

import (
	"cmp"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

const markup = `<script>alert("&")</script>`

// newHistory has 1,000 warm connects in after_fire, with latencies of 1 to 1,000 ms.
func newHistory() *history.History {
	h := &history.History{
		FileCount: 1,
		Runs: []history.Run{{
			Scenario: markup, Duration: 100 * time.Second, SessionTTL: 10 * time.Minute, MaxIsolation: 10 * time.Minute,
			FileCount: 1, RequiredChecks: []string{"P3"},
			Windows:     []history.Window{{Name: headlineWindow, Start: 30 * time.Second, End: 90 * time.Second}},
			Controllers: []history.Controller{{ID: 1, Name: markup}, {ID: 2}, {ID: 3}},
		}},
		Faults: []history.Fault{{Kind: history.FaultPowerOff, Description: markup, Start: 30 * time.Second, End: history.Forever, Controllers: []ids.Controller{1, 2}}},
		Ownerships: []history.Ownership{
			{At: time.Second, Controller: 1, LiveChange: 1000},
			{At: 32 * time.Second, Controller: 1, Orphaned: 1000, LiveChange: -1000},
			{At: 32 * time.Second, Controller: 3, LiveChange: 1000},
		},
		ProcessSamples: []history.ProcessSample{{At: 29 * time.Second, Controller: 3, RSSBytes: 1_000_000}, {At: 40 * time.Second, Controller: 3, RSSBytes: 1_150_000}},
		Writes:         []history.Write{{Value: 1, Start: 40 * time.Second, End: 40*time.Second + 300*time.Millisecond, Code: apierror.NoQuorum}},
	}
	for index := range time.Duration(1000) {
		h.Connects = append(h.Connects, history.Connect{Start: 30*time.Second + index*60*time.Millisecond, Latency: (index + 1) * time.Millisecond})
	}
	h.Connects = append(h.Connects, history.Connect{Start: 90 * time.Second, Latency: time.Hour})
	return h
}

func TestDataCenterLossFigures(t *testing.T) {
	recorded := newHistory()
	recorded.Faults[0].DataCenter = true
	recorded.Connects[0].RepeatCount, recorded.Connects[0].DeadHostRepeatCount = 2, 2
	recorded.Connects[1].RepeatCount = 1
	recorded.Connects[999].Lag = 900 * time.Millisecond
	recorded.MachineSamples = []history.MachineSample{{Start: 40 * time.Second, End: 42 * time.Second, Machine: "m", ProcessorCount: 4, Steal: 3 * time.Second}}
	result := Build(recorded)
	expected := "after_fire warm p99.9 999 ms, 0 failed and 3 repeated of 1000; after_fire from 3 s warm p99.9 1000 ms, 0 failed and 0 repeated of 950; " +
		"in all 0 failed and 3 repeated, 2 for dead hosts"
	if target := result.Targets[len(result.Targets)-1]; target.Status != "missed" || !strings.HasPrefix(target.Figure, expected) {
		t.Errorf("%s = %s: %q, expected a miss with %q", target.Name, target.Status, target.Figure, expected)
	}
	expectedCauses := map[SlowCause]int{causeDeadHostRepeat: 1, causeOtherRepeat: 1, causeGeneratorLag: 1, causeOther: 849}
	if causes := result.SlowConnects[headlineWindow]; !maps.Equal(causes, expectedCauses) {
		t.Errorf("slow connects = %v, expected %v", causes, expectedCauses)
	}
	if load := result.Loads[headlineWindow]; math.Abs(load.StealCores-0.05) > 1e-9 || load.Machines[0].PeakStealCores != 1.5 {
		t.Errorf("machines = %+v, expected 0.05 cores of steal time with a peak of 1.5", load.Machines)
	}
}

func TestFiguresAndTargets(t *testing.T) {
	result := Build(newHistory())
	expected := map[string]string{
		"T1": "missed: after_fire warm p99.9 999 ms, 0 failed and 0 repeated of 1000",
		"T2": "met: worst window with 1: 100.000%",
		"T3": "met: 1000 circuits 2000 ms after the fault, 100 ms after detection",
		"T4": "not_run: ", "T5": "not_run: ", "T8": "not_run: ", "T18": "not_run: ", "T19": "not_run: ", "T20": "not_run: ", "T22": "not_run: ",
		"T6": "met: slowest of 1: 300 ms",
		"T7": "met: 1 MiB with 1000 circuits",
	}
	for _, target := range result.Targets {
		if actual := target.Status + ": " + target.Figure; actual != expected[target.Name] {
			t.Errorf("%s = %q, expected %q", target.Name, actual, expected[target.Name])
		}
	}
	if !result.Passed() {
		t.Errorf("a missed target failed the run: %v %v", result.Failures, result.VoidReasons)
	}
}

func TestRegionTable(t *testing.T) {
	h := newHistory()
	h.Regions = []history.Region{{Name: "east"}, {Name: "west", FirstIdentity: 1, LastIdentity: 5}}
	h.Connects[999].Identity, h.Connects[999].Cold = 5, true
	table, err := formatRegionTable(h)
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{"after_fire east warm 999 0 500 ms 990 ms", "after_fire west cold 1 0 1000 ms", " 30 east warm 17 0 9 ms 17 ms"} {
		if !strings.Contains(strings.Join(strings.Fields(string(table)), " "), expected) {
			t.Errorf("expected %q in:\n%s", expected, table)
		}
	}
}

func TestVerdicts(t *testing.T) {
	changeConnects := func(count int, change func(*history.Connect)) func(*history.History) {
		return func(h *history.History) {
			for index := range count {
				change(&h.Connects[index])
			}
		}
	}
	for _, testCase := range []struct {
		expected string
		change   func(*history.History)
	}{
		{"PASS\n", changeConnects(5, func(connect *history.Connect) { connect.Ineligible = true })},
		{"VOID\n  void: 6 of 1001", changeConnects(6, func(connect *history.Connect) { connect.Ineligible = true })},
		{"PASS\n", func(h *history.History) {
			h.Runs[0].RemovesEndpoints = true
			changeConnects(900, func(connect *history.Connect) { connect.Ineligible = true })(h)
		}},
		{"VOID\n  check P5", changeConnects(11, func(connect *history.Connect) { connect.Lag, connect.WrongReply = time.Second, true })},
		{"VOID\n  void: the generator", changeConnects(11, func(connect *history.Connect) { connect.Lag = 11 * time.Millisecond })},
		{"VOID\n  void: found 0", func(h *history.History) { h.FileCount = 0 }},
		{"VOID\n  void: history file a", func(h *history.History) { h.Truncated = []string{"a"} }},
		{"FAIL\n  check P5", changeConnects(1, func(connect *history.Connect) { connect.WrongReply = true })},
		{"FAIL\n  required check F3", func(h *history.History) { h.Runs[0].RequiredChecks = []string{"F3"} }},
		{"FAIL\n  at 1s: crash", func(h *history.History) { h.Incidents = []history.Incident{{At: time.Second, Description: "crash"}} }},
	} {
		h := newHistory()
		testCase.change(h)
		result := Build(h)
		var summary strings.Builder
		if err := result.WriteSummary(&summary); err != nil {
			t.Fatal(err)
		}
		var brief strings.Builder
		if err := result.WriteBrief(&brief); err != nil || !strings.Contains(brief.String(), testCase.expected) {
			t.Errorf("error = %v, expected %q in:\n%s", err, testCase.expected, &brief)
		}
		if !strings.Contains(summary.String(), testCase.expected) || result.Passed() != (testCase.expected == "PASS\n") {
			t.Errorf("Passed = %t, expected %q in:\n%s", result.Passed(), testCase.expected, &summary)
		}
	}
}

func TestSave(t *testing.T) {
	h, directory := newHistory(), t.TempDir()
	h.Connects[0].Code, h.Connects[1].Code = apierror.NoPath, apierror.NoPath
	if err := Build(h).Save(directory); err != nil {
		t.Fatal(err)
	}
	readFile := func(name string) []byte {
		content, err := os.ReadFile(filepath.Join(directory, name))
		if err != nil {
			t.Fatal(err)
		}
		return content
	}
	var decoded struct {
		Windows map[string]map[string]map[string]*float64
	}
	if err := json.Unmarshal(readFile("report.json"), &decoded); err != nil {
		t.Fatal(err)
	}
	warm := decoded.Windows[headlineWindow]["warm"]
	if tail, present := warm["p999_ms"]; !present || tail != nil || *warm["p99_ms"] != 992 || *warm["failed"] != 2 || *warm["attempted"] != 1000 {
		t.Errorf("expected a null p999_ms, p99_ms=992 and 2 of 1000 failed in %s", readFile("report.json"))
	}
	if err := xml.Unmarshal(readFile("latency.svg"), new(struct{})); err != nil {
		t.Errorf("latency.svg is not XML: %v", err)
	}
	for _, name := range []string{"report.html", "latency.svg"} {
		if content := string(readFile(name)); strings.Contains(content, "<script") || !strings.Contains(content, "&lt;script") || strings.Contains(content, "NaN") {
			t.Errorf("%s has NaN, or does not show the scenario's text as text", name)
		}
	}
}

func TestDataPlaneFigures(t *testing.T) {
	h := newHistory()
	h.Runs[0].Scenario, h.Runs[0].Scale = referenceScenario, 0.01
	h.Runs[0].Windows = append(h.Runs[0].Windows, history.Window{Name: quietWindow, End: 10 * time.Second})
	h.ProcessSamples = []history.ProcessSample{{Process: "access-0.0"}, {Process: "access-0.0", At: 20 * time.Second, CPU: 30 * time.Second}}
	h.Counts = []history.Count{{Start: 30 * time.Second, Counter: dialCounter, Value: 2500}, {Start: 90 * time.Second, Counter: dialCounter, Value: 1}}
	h.Streams = []history.Stream{
		{Kind: history.StreamPush, Interruptions: []history.Interruption{{Position: history.Ingress, Silent: true, Gap: 500 * time.Millisecond}}},
		{Kind: history.StreamIdlePush, Interruptions: []history.Interruption{{Position: history.Egress, Silent: true, Gap: 301 * time.Millisecond}}},
	}
	for index := range 100 {
		h.Connects[index].NoController = true
	}
	h.Connects[50].Code = apierror.Unavailable
	result := Build(h)
	expected := map[string]string{
		"T4":  "met: silent ingress, host sends: p99 500 ms over 1 streams; 0 lost",
		"T18": "missed: silent egress, idle_host sends: p99 301 ms over 1 streams",
		"T19": "missed: 1 of 100 failed, all served for 3.0 s",
		"T20": "missed: 1.50 cores, or 150 at scale 1",
	}
	for _, target := range result.Targets {
		if actual := target.Status + ": " + target.Figure; expected[target.Name] != "" && actual != expected[target.Name] {
			t.Errorf("%s = %q, expected %q", target.Name, actual, expected[target.Name])
		}
	}
	if dials := *result.Loads[headlineWindow].DialsPerConnect; dials != 2.5 {
		t.Errorf("dials per connect = %v, expected 2.5", dials)
	}
}

func TestPageListsEveryFaultAndExplainsFailures(t *testing.T) {
	h, directory := newHistory(), t.TempDir()
	for index := range time.Duration(40) {
		h.Faults = append(h.Faults, history.Fault{
			Kind: history.FaultKill, Description: fmt.Sprintf("kill router-%d", index), Routers: []ids.Router{1},
			Start: index * time.Second, End: (index + 50) * time.Second,
		})
	}
	h.Runs[0].MaxIsolation = 15 * time.Second
	h.Connects[0].Code, h.Connects[999].Code = apierror.NoPath, apierror.LeaseExpired
	if err := Build(h).Save(directory); err != nil {
		t.Fatal(err)
	}
	page, err := os.ReadFile(filepath.Join(directory, "report.html"))
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{"kill router-39", "89.0 s (80)", "Not expected", "Expected: the controllers had been without quorum"} {
		if !strings.Contains(string(page), expected) {
			t.Errorf("expected %q in report.html", expected)
		}
	}
}

func TestChartDrawsNoEffectBeforeItsFault(t *testing.T) {
	h := newHistory()
	h.Connects = nil
	for start := time.Duration(0); start < 40*time.Second; start += 100 * time.Millisecond {
		h.Connects = append(h.Connects, history.Connect{Start: start, Latency: 10 * time.Millisecond})
	}
	fireAt := h.Faults[0].Start
	h.Connects = append(h.Connects, history.Connect{Start: fireAt - time.Millisecond, Latency: 500 * time.Millisecond})
	latency := Build(h).buildCharts()[0]
	// The third line is the warm p99.9. riseX is its last point at the first height.
	var firstY, riseX float64
	for point := range strings.SplitSeq(latency.Lines[2].Path[1:], "L") {
		var x, y float64
		if _, err := fmt.Sscanf(point, "%g %gh0", &x, &y); err != nil {
			t.Fatalf("point %q: %v", point, err)
		}
		if firstY = cmp.Or(firstY, y); y != firstY {
			break
		}
		riseX = x
	}
	if fireX := latency.Markers[0].X; riseX != fireX {
		t.Errorf("the line starts to rise at x=%g, expected the fault's x=%g", riseX, fireX)
	}
}

func TestPageHasTheNarration(t *testing.T) {
	h, directory := newHistory(), t.TempDir()
	h.Narrations = []history.Narration{{At: 50 * time.Second, Text: "Power returns."}, {At: 30 * time.Second, Text: "Fire in <east>."}}
	if err := Build(h).Save(directory); err != nil {
		t.Fatal(err)
	}
	page, err := os.ReadFile(filepath.Join(directory, "report.html"))
	expected := regexp.MustCompile(`30\.0 s \(1\).*Fire in &lt;east&gt;\.\n.*50\.0 s.*Power returns`)
	if err != nil || !expected.Match(page) {
		t.Errorf("error = %v, expected %s in report.html", err, expected)
	}
}
