package report

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

const (
	// T20 is measured in quietWindow of referenceScenario.
	referenceScenario = "region-fire"
	quietWindow       = "before_fire"
	headlineWindow    = "after_fire"

	// maxCores is for routers, hosts and controllers at scale 1.
	maxCores = 28
	// maxDeadHostRetries is for a data center's loss at scale 1.
	maxDeadHostRetries       = 5000
	minTimeWithoutController = 5 * time.Minute
)

var referenceGoals = []history.LatencyGoal{
	{Window: headlineWindow, Warm: history.SlowWarmLatency, Cold: history.SlowColdLatency},
	{Window: "one_survivor", Warm: 175 * time.Millisecond, Cold: 300 * time.Millisecond},
	{Window: "after_return", Warm: 175 * time.Millisecond, Cold: 300 * time.Millisecond},
}

// Target compares a figure with its goal. The goals are set for the reference
// scenario at full scale.
type Target struct {
	Name    string `json:"name"`
	Subject string `json:"subject"`
	Goal    string `json:"goal"`
	Figure  string `json:"figure"`
	// Status is met, missed or not_run.
	Status string `json:"status"`
}

// comparison collects the figures of one target.
type comparison struct {
	figures []string
	missed  bool
}

func (c *comparison) add(met bool, format string, arguments ...any) {
	c.figures, c.missed = append(c.figures, fmt.Sprintf(format, arguments...)), c.missed || !met
}

func isWithin(figure *float64, limit float64) bool { return figure != nil && *figure <= limit }

func formatFigure(figure *float64) string {
	if figure == nil {
		return "never"
	}
	return fmt.Sprintf("%.0f ms", *figure)
}

func (r *Report) compareTargets() []Target {
	var targets []Target
	for _, definition := range []struct {
		name, subject, goal string
		compare             func(*comparison)
	}{
		{"T1", "Time to first byte", "p99.9 warm / cold: " + r.describeLatencyGoals() + "; none failed or repeated", r.compareLatency},
		{"T2", "Eligible connects served with 2 survivors, and with 1", "100% in every 10 s window", r.compareThroughput},
		{"T3", "Takeover of all orphaned circuits", "≤ 3 s after the fault", r.compareTakeovers},
		{"T4", "Data gap when a router dies, whichever end sends", "p99 ≤ 250 ms, and ≤ 600 ms for an ingress; no stream lost", r.compareDataGaps},
		{"T5", "Hosting router's start to first reply, without quorum", "p99 ≤ 300 ms", r.compareRouterRestarts},
		{"T6", "Write or linearizable read without quorum", "always under 1 s", r.compareRefusals},
		{"T7", "Peak RSS of the lone survivor", "≤ 2 GiB", r.compareMemory},
		{"T8", "Forced recovery to first write and login", "≤ 2 s, no stream lost", r.compareRecovery},
		{"T18", "A host's first message on an idle stream after a router died", "p99 ≤ 300 ms, and ≤ 1 s after an ingress's reset", r.compareIdlePushes},
		{"T19", "Warm connects while no controller is reachable", "all succeed, for 5 minutes or more", r.compareWithoutController},
		{"T20", "CPU of routers, hosts and controllers in " + quietWindow, "≤ 28 cores at scale 1", r.compareCPU},
		{"T22", "Time to first byte when a data center is lost", "p99.9 warm / cold: 400ms / 600ms in " + headlineWindow + ", and as T1 from 3 s after the loss; " +
			"none failed; at most 5,000 repeated, all for dead hosts; no stream lost, and gap p99 ≤ 600 ms", r.compareDataCenterLoss},
	} {
		var result comparison
		definition.compare(&result)
		status := "met"
		if len(result.figures) == 0 {
			status = "not_run"
		} else if result.missed {
			status = "missed"
		}
		targets = append(targets, Target{definition.name, definition.subject, definition.goal, strings.Join(result.figures, "; "), status})
	}
	return targets
}

// listLatencyGoals returns the scenario's own goals, or else the reference ones.
func (r *Report) listLatencyGoals() []history.LatencyGoal {
	if goals := r.analysis.Run().LatencyGoals; len(goals) > 0 {
		return goals
	}
	return referenceGoals
}

func (r *Report) describeLatencyGoals() string {
	formatGoal := func(goal time.Duration) string {
		if goal == 0 {
			return "any"
		}
		return goal.String()
	}
	var parts []string
	for _, goal := range r.listLatencyGoals() {
		parts = append(parts, fmt.Sprintf("%s / %s in %s", formatGoal(goal.Warm), formatGoal(goal.Cold), goal.Window))
	}
	return strings.Join(parts, ", ")
}

func (c *comparison) addLatencies(window Window, goal history.LatencyGoal, allowsRetries bool) {
	add := func(name string, latency Latency, goal time.Duration) {
		if latency.Count > 0 && goal > 0 {
			c.add(latency.Failed == 0 && (allowsRetries || latency.SimulatorRetries == 0) && isWithin(latency.P999Ms, toMilliseconds(goal)), "%s p99.9 %s, %d failed and %d repeated of %d",
				name, formatFigure(latency.P999Ms), latency.Failed, latency.SimulatorRetries, latency.Count)
		}
	}
	add(goal.Window+" warm", window.Warm, goal.Warm)
	add(goal.Window+" cold", window.Cold, goal.Cold)
}

// findDataCenterLoss returns when the first fault on a data center starts.
func (r *Report) findDataCenterLoss() (time.Duration, bool) {
	index := slices.IndexFunc(r.analysis.Faults, func(fault history.Fault) bool { return fault.DataCenter })
	if index < 0 {
		return 0, false
	}
	return r.analysis.Faults[index].Start, true
}

func (r *Report) compareLatency(c *comparison) {
	if _, isLost := r.findDataCenterLoss(); isLost {
		return
	}
	for _, goal := range r.listLatencyGoals() {
		c.addLatencies(r.Windows[goal.Window], goal, false)
	}
}

func (r *Report) compareDataCenterLoss(c *comparison) {
	lostAt, isLost := r.findDataCenterLoss()
	if !isLost {
		return
	}
	for _, goal := range r.listLatencyGoals() {
		window := r.Windows[goal.Window]
		for _, interval := range r.analysis.Run().Windows {
			if interval.Name == goal.Window && interval.Start <= lostAt && lostAt < interval.End {
				c.addLatencies(window, history.LatencyGoal{Window: goal.Window, Warm: 400 * time.Millisecond, Cold: 600 * time.Millisecond}, true)
				window = measureWindow(r.analysis.History, lostAt+faultAftermath, interval.End)
				goal.Window += " from 3 s"
			}
		}
		c.addLatencies(window, goal, true)
	}
	warm, cold := r.Total.Warm, r.Total.Cold
	retryCount, deadHostCount := warm.SimulatorRetries+cold.SimulatorRetries, warm.DeadHostRetries+cold.DeadHostRetries
	c.add(warm.Failed+cold.Failed == 0 && retryCount == deadHostCount && float64(retryCount) <= maxDeadHostRetries*r.Scale,
		"in all %d failed and %d repeated, %d for dead hosts", warm.Failed+cold.Failed, retryCount, deadHostCount)
	var gaps []time.Duration
	for _, stream := range r.analysis.Streams {
		for _, interruption := range stream.Interruptions {
			if interruption.At == lostAt {
				gaps = append(gaps, interruption.Gap)
			}
		}
	}
	c.add(r.RepairGap.LostStreamCount == 0, "%d streams lost", r.RepairGap.LostStreamCount)
	if gap := newDistribution(gaps); gap.Count > 0 {
		c.add(isWithin(gap.P99Ms, 600), "gap p99 %s over %d streams", formatFigure(gap.P99Ms), gap.Count)
	}
}

func (r *Report) compareThroughput(c *comparison) {
	for _, controllerCount := range []int{2, 1} {
		worst, found := 1.0, false
		for _, window := range r.Throughput {
			if window.ControllerCount == controllerCount && controllerCount < len(r.analysis.Run().Controllers) {
				worst, found = min(worst, float64(window.Succeeded)/float64(window.Eligible)), true
			}
		}
		if found {
			c.add(worst == 1, "worst window with %d: %.3f%%", controllerCount, 100*worst)
		}
	}
}

func (r *Report) compareTakeovers(c *comparison) {
	for _, takeover := range r.Takeovers {
		c.add(isWithin(takeover.DurationMs, 3000), "%d circuits %s after the fault, %s after detection",
			takeover.CircuitCount, formatFigure(takeover.DurationMs), formatFigure(takeover.AfterDetectionMs))
	}
}

func (c *comparison) addGap(gap DataGap, limitMs float64) {
	c.add(gap.Failed == 0 && isWithin(gap.P99Ms, limitMs), "%s: p99 %s over %d streams", gap.DescribeCase(), formatFigure(gap.P99Ms), gap.Count)
}

func (r *Report) compareDataGaps(c *comparison) {
	for _, gap := range r.DataGaps {
		switch {
		case gap.Sender == idleHostSender:
		case gap.Position == history.Ingress:
			c.addGap(gap, 600)
		default:
			c.addGap(gap, 250)
		}
	}
	if len(c.figures) > 0 {
		c.add(r.RepairGap.LostStreamCount == 0, "%d lost", r.RepairGap.LostStreamCount)
	}
}

// compareIdlePushes has no goal for a silent ingress, which an idle device cannot notice at once.
func (r *Report) compareIdlePushes(c *comparison) {
	for _, gap := range r.DataGaps {
		switch {
		case gap.Sender != idleHostSender:
		case gap.Position != history.Ingress:
			c.addGap(gap, 300)
		case !gap.Silent:
			c.addGap(gap, 1000)
		}
	}
}

// compareWithoutController meets the target in a shorter outage if no connect failed. The figure states the length.
func (r *Report) compareWithoutController(c *comparison) {
	if connects := r.WithoutController; connects.Count > 0 {
		c.add(connects.Failed == 0 || connects.ServedForMs >= toMilliseconds(minTimeWithoutController),
			"%d of %d failed, all served for %s", connects.Failed, connects.Count, formatSeconds(connects.ServedForMs))
	}
}

func (r *Report) compareCPU(c *comparison) {
	if load := r.Loads[quietWindow]; load.TotalCores > 0 && r.Scenario == referenceScenario {
		cores := load.TotalCores - load.Cores["device"] - load.Cores["admin"]
		c.add(cores <= maxCores*r.Scale, "%.2f cores, or %.0f at scale 1", cores, cores/r.Scale)
	}
}

func (r *Report) compareRouterRestarts(c *comparison) {
	if restarts := r.RouterRestart; restarts.Count > 0 {
		c.add(isWithin(restarts.P99Ms, 300), "p99 %s over %d restarts", formatFigure(restarts.P99Ms), restarts.Count)
	}
}

func (r *Report) compareRefusals(c *comparison) {
	if refusals := r.Refusal; refusals.Count > 0 {
		c.add(isWithin(refusals.MaxMs, 1000), "slowest of %d: %s", refusals.Count, formatFigure(refusals.MaxMs))
	}
}

func (r *Report) compareMemory(c *comparison) {
	if r.Survivor == nil {
		return
	}
	c.add(r.Survivor.PeakRSSBytes <= 2<<30, "%d MiB with %d circuits", r.Survivor.PeakRSSBytes>>20, r.Survivor.CircuitCount)
}

func (r *Report) compareRecovery(c *comparison) {
	if recovery := r.Recovery; recovery != nil {
		c.add(isWithin(recovery.FirstWriteMs, 2000) && isWithin(recovery.FirstLoginMs, 2000) && recovery.LostStreamCount == 0,
			"write %s, login %s, %d streams lost", formatFigure(recovery.FirstWriteMs), formatFigure(recovery.FirstLoginMs), recovery.LostStreamCount)
	}
}
