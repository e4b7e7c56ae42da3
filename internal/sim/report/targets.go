package report

import (
	"fmt"
	"strings"
)

// headlineWindow is the window that T1 is measured in.
const headlineWindow = "after_fire"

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
		{"T1", "Time to first byte in " + headlineWindow, "p99.9 ≤ 500 ms, p99 ≤ 250 ms, none failed", r.compareLatency},
		{"T2", "Throughput with 2 survivors, and with 1", "≥ 99.9% in every 10 s window", r.compareThroughput},
		{"T3", "Takeover of all orphaned circuits", "≤ 3 s after detection, ≤ 5 s after the fault", r.compareTakeovers},
		{"T4", "Data gap when a transit router dies", "p99 ≤ 1 s if silent, ≤ 250 ms if reset, no stream lost", r.compareRepairGaps},
		{"T5", "Hosting router's start to first reply, without quorum", "p99 ≤ 1 s", r.compareRouterRestarts},
		{"T6", "Write or linearizable read without quorum", "always under 1 s", r.compareRefusals},
		{"T7", "Peak RSS of the lone survivor", "≤ 2 GiB, ≤ 200 bytes for each added circuit", r.compareMemory},
		{"T8", "Forced recovery to first write and login", "≤ 10 s, no stream lost", r.compareRecovery},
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

func (r *Report) compareLatency(c *comparison) {
	add := func(name string, latency Latency) {
		if latency.Count > 0 {
			c.add(latency.Failed == 0 && isWithin(latency.P999Ms, 500) && isWithin(latency.P99Ms, 250), "%s p99.9 %s, p99 %s, %d of %d failed",
				name, formatFigure(latency.P999Ms), formatFigure(latency.P99Ms), latency.Failed, latency.Count)
		}
	}
	add("warm", r.Windows[headlineWindow].Warm)
	add("cold", r.Windows[headlineWindow].Cold)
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
			c.add(worst >= 0.999, "worst window with %d: %.3f%%", controllerCount, 100*worst)
		}
	}
}

func (r *Report) compareTakeovers(c *comparison) {
	for _, takeover := range r.Takeovers {
		c.add(isWithin(takeover.DurationMs, 5000) && isWithin(takeover.AfterDetectionMs, 3000), "%d circuits %s after the fault, %s after detection",
			takeover.CircuitCount, formatFigure(takeover.DurationMs), formatFigure(takeover.AfterDetectionMs))
	}
}

func (r *Report) compareRepairGaps(c *comparison) {
	add := func(name string, gaps Distribution, limit float64) {
		if gaps.Count > 0 {
			c.add(isWithin(gaps.P99Ms, limit), "%s p99 %s over %d streams", name, formatFigure(gaps.P99Ms), gaps.Count)
		}
	}
	add("silent", r.RepairGap.Silent, 1000)
	add("reset", r.RepairGap.Reset, 250)
	if r.RepairGap.Count > 0 {
		c.add(r.RepairGap.LostStreamCount == 0, "%d lost", r.RepairGap.LostStreamCount)
	}
}

func (r *Report) compareRouterRestarts(c *comparison) {
	if restarts := r.RouterRestart; restarts.Count > 0 {
		c.add(isWithin(restarts.P99Ms, 1000), "p99 %s over %d restarts", formatFigure(restarts.P99Ms), restarts.Count)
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
	if perCircuit := r.Survivor.BytesPerAddedCircuit; perCircuit != nil {
		c.add(*perCircuit <= 200, "%.0f bytes for each added circuit", *perCircuit)
	}
}

func (r *Report) compareRecovery(c *comparison) {
	if recovery := r.Recovery; recovery != nil {
		c.add(isWithin(recovery.FirstWriteMs, 10_000) && isWithin(recovery.FirstLoginMs, 10_000) && recovery.LostStreamCount == 0,
			"write %s, login %s, %d streams lost", formatFigure(recovery.FirstWriteMs), formatFigure(recovery.FirstLoginMs), recovery.LostStreamCount)
	}
}
