// Package report turns a history into verdicts, figures and plots.
package report

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/check"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// formatVersion changes when a field of report.json changes its meaning.
const formatVersion = 1

// A run is void beyond either of these. The share does not apply if the scenario is meant to remove endpoints.
const (
	maxIneligibleShare = 0.005
	maxGeneratorLag    = 10 * time.Millisecond
)

// Report is report.json. A null figure falls on a failure, or had no sample.
type Report struct {
	Version  int     `json:"version"`
	Scenario string  `json:"scenario"`
	Seed     uint64  `json:"seed"`
	Scale    float64 `json:"scale"`
	// Failures lists why the run did not pass, apart from VoidReasons.
	Failures    []string       `json:"failures"`
	Void        bool           `json:"void"`
	VoidReasons []string       `json:"void_reasons"`
	Checks      []check.Result `json:"checks"`
	Targets     []Target       `json:"targets"`

	Windows           map[string]Window  `json:"windows"`
	Total             Window             `json:"total"`
	Throughput        []ThroughputWindow `json:"throughput"`
	RepairGap         RepairGap          `json:"repair_gap"`
	Takeover          Takeover           `json:"takeover"`
	Takeovers         []Takeover         `json:"takeovers"`
	RouterRestart     Distribution       `json:"router_restart"`
	Refusal           Distribution       `json:"refusal"`
	Survivor          *Survivor          `json:"lone_survivor"`
	Recovery          *Recovery          `json:"recovery"`
	GeneratorLagP99Ms float64            `json:"generator_lag_p99_ms"`

	TicketCache       bool              `json:"ticket_cache"`
	Loads             map[string]Load   `json:"loads"`
	TotalLoad         Load              `json:"total_load"`
	DataGaps          []DataGap         `json:"data_gaps"`
	FailedConnects    []FailedConnects  `json:"failed_connects"`
	WithoutController WithoutController `json:"without_controller"`
	Transfers         Transfers         `json:"transfers"`
	// SlowConnects counts, for each window, the eligible connects that failed, were repeated or took long.
	SlowConnects map[string]map[SlowCause]int `json:"slow_connects"`

	analysis *check.Analysis
}

// Build judges and measures recorded.
func Build(recorded *history.History) *Report {
	run, analysis := recorded.Run(), check.Analyze(recorded)
	result := &Report{
		Version: formatVersion, Scenario: run.Scenario, Seed: run.Seed, Scale: run.Scale,
		Failures: []string{}, VoidReasons: []string{}, Checks: analysis.RunChecks(),
		Windows: map[string]Window{}, Total: measureWindow(recorded, 0, history.Forever),
		Throughput: measureThroughput(analysis), RepairGap: measureRepairGap(analysis), Takeovers: measureTakeovers(analysis),
		RouterRestart: measureRouterRestarts(analysis), Refusal: measureRefusals(analysis),
		Survivor: measureSurvivor(analysis), Recovery: measureRecovery(analysis), analysis: analysis,
		Loads: map[string]Load{}, TotalLoad: measureLoad(recorded, 0, run.Duration),
		TicketCache: !run.IsTicketCacheOff, DataGaps: measureDataGaps(analysis), FailedConnects: groupFailedConnects(analysis),
		WithoutController: measureWithoutController(recorded), Transfers: countTransfers(recorded), SlowConnects: map[string]map[SlowCause]int{},
	}
	for _, window := range run.Windows {
		result.Windows[window.Name] = measureWindow(recorded, window.Start, window.End)
		result.SlowConnects[window.Name] = countSlowCauses(recorded, window)
		result.Loads[window.Name] = measureLoad(recorded, window.Start, window.End)
	}
	if len(result.Takeovers) > 0 {
		result.Takeover = result.Takeovers[0]
	}
	result.Targets = result.compareTargets()
	result.findVoidReasons()
	result.findFailures()
	return result
}

func (r *Report) findVoidReasons() {
	recorded := r.analysis.History
	addReason := func(format string, arguments ...any) {
		r.Void, r.VoidReasons = true, append(r.VoidReasons, fmt.Sprintf(format, arguments...))
	}
	var lags []time.Duration
	for _, connect := range recorded.Connects {
		if connect.Start >= 0 && !recorded.Run().IsOverloaded(connect.Start, connect.Start) {
			lags = append(lags, connect.Lag)
		}
	}
	if lag := newDistribution(lags).P99Ms; lag != nil {
		r.GeneratorLagP99Ms = *lag
	}
	if r.GeneratorLagP99Ms > toMilliseconds(maxGeneratorLag) {
		addReason("the generator's p99 lag is %.1f ms, limit=%s", r.GeneratorLagP99Ms, maxGeneratorLag)
	}
	ineligible, attempted := r.Total.Warm.Ineligible+r.Total.Cold.Ineligible, r.Total.Warm.Attempted+r.Total.Cold.Attempted
	switch {
	case attempted > 0 && ineligible == attempted:
		addReason("all %d connects were ineligible", attempted)
	case !recorded.Run().RemovesEndpoints && float64(ineligible) > maxIneligibleShare*float64(attempted):
		addReason("%d of %d connects were ineligible, limit=%.1f%%", ineligible, attempted, 100*maxIneligibleShare)
	}
	if expected := recorded.Run().FileCount; expected > 0 && recorded.FileCount != expected {
		addReason("found %d history files, expected %d", recorded.FileCount, expected)
	}
	for _, path := range recorded.Truncated {
		addReason("history file %s is truncated", path)
	}
}

func (r *Report) findFailures() {
	for _, result := range r.Checks {
		if result.Status == check.Fail {
			r.Failures = append(r.Failures, "check "+result.Name+" failed")
		}
	}
	for _, name := range r.analysis.Run().RequiredChecks {
		if !slices.ContainsFunc(r.Checks, func(result check.Result) bool { return result.Name == name && result.Status != check.NotRun }) {
			r.Failures = append(r.Failures, "required check "+name+" did not run")
		}
	}
	for _, prediction := range r.analysis.Predictions {
		if prediction.Predicted != prediction.Expected {
			r.Failures = append(r.Failures, fmt.Sprintf("the prediction for the outage at %s is %s, expected %s", prediction.At, prediction.Predicted, prediction.Expected))
		}
	}
	for _, incident := range r.analysis.Incidents {
		r.Failures = append(r.Failures, fmt.Sprintf("at %s: %s", incident.At.Round(time.Millisecond), incident.Description))
	}
}

// Passed reports whether the run is valid, no check failed and every required
// check ran. A missed target does not fail a run.
func (r *Report) Passed() bool { return !r.Void && len(r.Failures) == 0 }

// Save writes report.json, report.html, latency.svg, latency.txt, slow.txt and time.txt to directory.
func (r *Report) Save(directory string) error {
	encoded, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	table, err := formatRegionTable(r.analysis.History)
	if err != nil {
		return err
	}
	slowTable, err := formatSlowTable(r.analysis.History)
	if err != nil {
		return err
	}
	timeTables, err := formatTimeTables(r.analysis)
	if err != nil {
		return err
	}
	charts := r.buildCharts()
	var page, plot bytes.Buffer
	if err := templates.ExecuteTemplate(&page, "report.html.tmpl", pageData{r, charts, r.listFaults(), r.listNarrations()}); err != nil {
		return err
	}
	if err := templates.ExecuteTemplate(&plot, "chart.svg.tmpl", newTimeline(r.analysis.History).addCaptions(charts[0])); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	for name, content := range map[string][]byte{
		"report.json": append(encoded, '\n'), "report.html": page.Bytes(), "latency.svg": plot.Bytes(),
		"latency.txt": table, "slow.txt": slowTable, "time.txt": timeTables,
	} {
		if err := os.WriteFile(filepath.Join(directory, name), content, 0o644); err != nil {
			return err
		}
	}
	return nil
}
